package schema

import (
	"context"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/cell"
	"github.com/levada-sync/levada/internal/row"
)

func storedShapes(ctx context.Context, conn *pgx.Conn) ([]Note, error) {
	var stored []pg.WantedTable
	err := conn.QueryRow(ctx, `select jsonb_agg(note->'wanted') from levada.synced where note->'wanted' <> 'null'`).Scan(&stored)
	if err != nil || stored == nil {
		return nil, err
	}
	notes, _, err := ReadShapes(ctx, conn, stored)
	return notes, err
}

// The tables and rules are stored in the app's database, so a restore or a failover can bring back earlier ones. Those
// may have been tightened since for good reason. The later ones may have been loosened because a migration removed a
// secret, which is now back. Only the operator knows, so a node that finds this closes the tables that differ, and only
// a levada apply opens them.

// Configuration is the tables and rules of a state, and when and where they were applied. It is row.Schema.Stored.
type Configuration struct {
	AppliedAt int64                     `json:"applied_at"` // 1 if by an earlier release, which is later than any backup of that
	AppliedIn string                    `json:"applied_in"` // as levada.place
	Tables    map[string]pg.WantedTable `json:"tables"`
}

func (s *State) configuration() *Configuration {
	c := &Configuration{Tables: map[string]pg.WantedTable{}}
	for name, e := range s.Entries {
		if name == row.Ledger().Name {
			c.AppliedAt, c.AppliedIn = e.Note.AppliedAt, e.Note.AppliedIn
		} else if e.Note.Wanted != nil {
			c.Tables[name] = *e.Note.Wanted
		}
	}
	return c
}

// FirstOwnOrderVersion is the earliest pg.InstallVersion in which text of an ICU collation is sorted only if the
// configuration asks for Levada's order, and in which no rule may depend on that order.
const FirstOwnOrderVersion = 27

// WithKeptOrder returns a file's tables as they are to be stored. Where the file chooses no order of text, a table has
// the one that the upgrade kept for it, or is going to.
func WithKeptOrder(ctx context.Context, conn *pgx.Conn, file []pg.WantedTable) ([]pg.WantedTable, error) {
	var kept []string
	var early bool
	err := conn.QueryRow(ctx, `select exists (select from levada.meta where version < $1), array(
		select name from levada.synced where note @> '{"kept_order": true, "wanted": {"levada_order": true}}')`,
		FirstOwnOrderVersion).Scan(&early, &kept)
	if err == nil && early {
		kept, err = StoredInOwnOrder(ctx, conn)
	}
	tables := slices.Clone(file)
	for i, t := range tables {
		tables[i].LevadaOrder = t.LevadaOrder || !t.PostgresOrder && slices.Contains(kept, t.Name)
	}
	return tables, err
}

// StoredInOwnOrder returns the stored tables whose text an earlier installation sorted without being asked to.
func StoredInOwnOrder(ctx context.Context, conn *pgx.Conn) (names []string, _ error) {
	notes, err := storedShapes(ctx, conn)
	for _, n := range notes {
		r := n.Prepared().Reading(nil)
		if len(r.Fatal) == 0 && slices.ContainsFunc(r.Table.Columns, func(c row.Column) bool {
			return c.Type.Unmatched != "" && n.Shape.Named(c.Name).Type.Locale.Provider == cell.ProviderICU
		}) {
			names = append(names, n.Wanted.Name)
		}
	}
	return names, err
}
