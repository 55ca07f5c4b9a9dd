package install

import (
	"context"
	"encoding/json"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/pg/schema"
	"github.com/levada-sync/levada/internal/query/declare"
	"github.com/levada-sync/levada/internal/row"
)

// A restore takes back what the operator has said of former queries. The nodes' folders have the latest list.

// AppliedAt returns when the stored configuration last changed, as in schema.Configuration, or 0 if there is none.
func AppliedAt(ctx context.Context, conn *pgx.Conn) (at int64, err error) {
	err = conn.QueryRow(ctx, "select coalesce((select (note->>'appliedAt')::int8 from levada.synced where name = $1), 0)",
		row.Ledger().Name).Scan(&at)
	return at, err
}

// DoubtKept follows StoreTables in its transaction, if that has withdrawn the kept queries of a backup. It takes the
// backup's AppliedAt, and lets RecallKept put back a list that is no older.
func DoubtKept(ctx context.Context, conn *pgx.Conn, since int64) error {
	_, err := conn.Exec(ctx, `insert into levada.kept_in_doubt (since, resumed) select $1, at from levada.applied
		on conflict (one) do update set since = excluded.since, resumed = excluded.resumed, heard = false`, since)
	return err
}

// RecallKept takes the last schema that a node has had from this database, or nil.
func RecallKept(ctx context.Context, conn *pgx.Conn, had *row.Schema) error {
	var c schema.Configuration
	if had == nil || json.Unmarshal(had.Stored, &c) != nil { // an earlier release made the schema
		return nil
	}
	_, err := conn.Exec(ctx, "select levada.recall_kept($1, $2)", keptOf(had), c.AppliedAt)
	return err
}

func keptOf(s *row.Schema) []declare.Kept {
	return append([]declare.Kept{}, declare.KeptIn(s.KeptQueries)...)
}

// KeptNow returns the queries that are kept.
func KeptNow(ctx context.Context, conn *pgx.Conn) (kept []declare.Kept, err error) {
	err = conn.QueryRow(ctx, "select levada.unexpired(note->'kept') from levada.synced where name = $1", row.Ledger().Name).Scan(&kept)
	return kept, err
}
