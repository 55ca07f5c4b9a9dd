package inspect

import (
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/install"
	"github.com/levada-sync/levada/internal/pg/schema"
)

// Candidate is a table as Survey found it.
type Candidate struct {
	Name    string
	Problem string   // why it cannot be synced, with the fix; empty if it can
	Columns []string // those that can be synced
	Key     []string
	Waiting []string // columns that an installation in this database does not sync
	LeftOut []string // the other columns
}

// Survey says what could be synced of the named tables, or without names of every table in the schema public. It
// ignores the tables that the pg.DB was made with, and changes nothing.
func Survey(ctx context.Context, db *pg.DB, names []string) ([]Candidate, error) {
	conn, err := db.Connect(ctx, "control", nil)
	if err != nil {
		return nil, pg.ExplainConnect(err)
	}
	defer pg.HangUp(conn)
	if err := install.InstallForNow(ctx, conn); err != nil {
		return nil, err
	}
	if len(names) == 0 {
		oids, err := publicTables(ctx, conn)
		if err != nil || len(oids) == 0 {
			return nil, err
		}
		names = slices.Sorted(maps.Keys(oids))
	}
	sources := make([]pg.WantedTable, len(names))
	for i, name := range names {
		sources[i] = pg.NewWantedTable(pg.Table{Name: name})
	}
	notes, _, err := schema.ReadShapes(ctx, conn, sources)
	candidates := make([]Candidate, len(notes))
	for i, n := range notes {
		r := n.Prepared().Reading(nil)
		c := Candidate{Name: n.Wanted.Name, Problem: strings.Join(r.Fatal, "; "), Key: r.Shape.Key}
		for _, column := range r.Table.Columns {
			c.Columns = append(c.Columns, column.Name)
		}
		for _, column := range n.Shape.Columns {
			if n.Waits(column.Name) {
				c.Waiting = append(c.Waiting, column.Name)
			} else if !slices.Contains(c.Columns, column.Name) {
				c.LeftOut = append(c.LeftOut, column.Name)
			}
		}
		candidates[i] = c
	}
	return candidates, err
}

// PublicTables returns the OIDs of the app's tables in the schema public, by name. It leaves out partitions, and the
// tables of extensions.
func PublicTables(ctx context.Context, db *pg.DB) (map[string]int64, error) {
	conn, err := db.Connect(ctx, "control", nil)
	if err != nil {
		return nil, pg.ExplainConnect(err)
	}
	defer pg.HangUp(conn)
	return publicTables(ctx, conn)
}

func publicTables(ctx context.Context, conn *pgx.Conn) (oids map[string]int64, err error) {
	err = conn.QueryRow(ctx, `select coalesce(jsonb_object_agg(relname, oid::int8), '{}') from pg_class c
		where relnamespace::regnamespace::text = 'public' and relkind in ('r', 'p') and not relispartition
			and not exists (select from pg_depend where (classid, objid, deptype) = (c.tableoid, c.oid, 'e'))`).Scan(&oids)
	return oids, err
}
