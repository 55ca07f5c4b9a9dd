package install

import (
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/pg/epochs"
	"github.com/levada-sync/levada/internal/pg/schema"
)

// upgradeTextOrder keeps the sorted lists of an earlier installation working: each stored table that had Levada's order
// now asks for it. Its note says "kept_order", so that a file which is as old cannot take that back.
func upgradeTextOrder(ctx context.Context, conn *pgx.Conn, restored bool) error {
	lacking, err := schema.StoredInOwnOrder(ctx, conn)
	if err != nil {
		return err
	}
	if !restored { // a restore ends the epoch anyway
		if err := endEpochOfAnotherOrder(ctx, conn); err != nil {
			return err
		}
	}
	_, err = conn.Exec(ctx, `select levada.renote(name,
			jsonb_build_object('kept_order', true, 'wanted', note->'wanted' || '{"levada_order": true}'), false)
		from levada.synced where name = any ($1)`, lacking)
	return err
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
	return epochs.End(ctx, conn, id, "an upgrade changed the order of curly quotes")
}
