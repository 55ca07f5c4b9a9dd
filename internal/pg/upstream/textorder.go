package upstream

import (
	"context"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/row"
)

// firstOwnOrderVersion is the earliest installVersion in which text of an ICU collation is sorted only if the
// configuration asks for Levada's order, and in which no rule may depend on that order.
const firstOwnOrderVersion = 27

// upgradeTextOrder keeps the sorted lists of an earlier installation working: each stored table that had Levada's order
// now asks for it. Its note says "kept_order", so that a file which is as old cannot take that back.
func upgradeTextOrder(ctx context.Context, conn *pgx.Conn, in *Installation, why occasion) error {
	lacking, err := storedInOwnOrder(ctx, conn)
	if err != nil {
		return err
	}
	if why != resuming { // which ends the epoch
		if err := endEpochOfAnotherOrder(ctx, conn); err != nil {
			return err
		}
	}
	_, err = conn.Exec(ctx, `select levada.renote(name,
			jsonb_build_object('kept_order', true, 'wanted', note->'wanted' || '{"levada_order": true}'), false)
		from levada.synced where name = any ($1)`, lacking)
	return err
}

// withKeptOrder returns a file's tables as they are to be stored. Where the file chooses no order of text, a table has
// the one that the upgrade kept for it, or is going to.
func withKeptOrder(ctx context.Context, conn *pgx.Conn, file []wantedTable) ([]wantedTable, error) {
	var kept []string
	var early bool
	err := conn.QueryRow(ctx, `select exists (select from levada.meta where version < $1), array(
		select name from levada.synced where note @> '{"kept_order": true, "wanted": {"levada_order": true}}')`,
		firstOwnOrderVersion).Scan(&early, &kept)
	if err == nil && early {
		kept, err = storedInOwnOrder(ctx, conn)
	}
	tables := slices.Clone(file)
	for i, t := range tables {
		tables[i].LevadaOrder = t.LevadaOrder || !t.PostgresOrder && slices.Contains(kept, t.Name)
	}
	return tables, err
}

// storeTables stores a file's tables, and returns the names of the app's for which anything changed.
func storeTables(ctx context.Context, conn *pgx.Conn, file []wantedTable) (changed []string, _ error) {
	tables, err := withKeptOrder(ctx, conn, file)
	if err == nil {
		var batch pgx.Batch // one transaction
		batch.Queue("select array(select name from levada.want($1) name where name <> $2)", tables, row.Ledger().Name).
			QueryRow(func(r pgx.Row) error { return r.Scan(&changed) })
		batch.Queue(outdateStartsSQL)
		err = conn.SendBatch(ctx, &batch).Close()
	}
	return changed, err
}

// endEpochOfAnotherOrder ends an epoch whose nodes and devices took the place of curly quotes from Postgres's ICU.
// Processes of this release would sort the same rows otherwise.
func endEpochOfAnotherOrder(ctx context.Context, conn *pgx.Conn) error {
	var id string
	err := conn.QueryRow(ctx, `select coalesce(max(id), '') from levada.epoch, levada.revision r
		where jsonb_path_exists(r.state::jsonb, '$.** ? (@.Collated == true && @.Locale.QuotesApart == true)')`).Scan(&id)
	if err != nil || id == "" {
		return err
	}
	return endEpoch(ctx, conn, id, "an upgrade changed the order of curly quotes")
}

// storedInOwnOrder returns the stored tables whose text an earlier installation sorted without being asked to.
func storedInOwnOrder(ctx context.Context, conn *pgx.Conn) (names []string, _ error) {
	notes, err := storedShapes(ctx, conn)
	for _, n := range notes {
		r := n.prepared().read(nil)
		if len(r.fatal) == 0 && slices.ContainsFunc(r.table.Columns, func(c row.Column) bool {
			return c.Type.Unmatched != "" && n.Shape.named(c.Name).Type.Locale.Provider == providerICU
		}) {
			names = append(names, n.Wanted.Name)
		}
	}
	return names, err
}
