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

// KeptSince returns the earliest time of a list that a node may put back: when the stored configuration last changed, as in
// schema.Configuration. If the last DoubtKept still waits for a node, it is that one's time.
func KeptSince(ctx context.Context, conn *pgx.Conn) (at int64, waits bool, err error) {
	err = conn.QueryRow(ctx, `select coalesce(since, (select (note->>'appliedAt')::int8 from levada.synced where name = $1), 0), since is not null
		from (select (select since from levada.kept_in_doubt, levada.applied where at = resumed and not heard)) waiting`,
		row.Ledger().Name).Scan(&at, &waits)
	return at, waits, err
}

// DoubtKept follows StoreTables in its transaction, if that has withdrawn the kept queries of a backup. It takes the
// backup's KeptSince, and lets RecallKept put back a list that is no older.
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
