package idskip

import (
	"context"
	"encoding/json"

	"github.com/jackc/pgx/v5"
)

// A restore takes back the earlier skips too, so the next would end on the ids that were given after one of those. The
// nodes' folders outlive it, and each has a copy of levada.skips.

// record takes where a skip has ended, and how many earlier ones it knew. A node may have told of a further one meanwhile.
func record(ctx context.Context, conn *pgx.Conn, reached map[string]int64, known int) error {
	return pgx.BeginFunc(ctx, conn, func(tx pgx.Tx) error {
		var err error
		if len(reached) > 0 {
			_, err = tx.Exec(ctx, `insert into levada.skips as s (ids, reached) values (jsonb_build_array(gen_random_uuid()), $1)
				on conflict (one) do update set ids = s.ids || excluded.ids,
					reached = s.reached || case jsonb_array_length(s.ids) when $2 then $1
						else (select jsonb_object_agg(key, greatest(value, s.reached->key)) from jsonb_each($1)) end,
					undone = case jsonb_array_length(s.ids) when $2 then '{}' else s.undone end`, reached, known)
		}
		if err == nil {
			_, err = tx.Exec(ctx, "update levada.skips set moved = $1, heard = false, counted = $2", len(reached) > 0, known+1)
		}
		return err
	})
}

// Recall gives Postgres a node's copy, which is nil if it has none of this database, and returns the next. If the last
// Plan.Skip did not know all of that, writes wait for another.
func Recall(ctx context.Context, conn *pgx.Conn, known json.RawMessage) (next json.RawMessage, err error) {
	err = conn.QueryRow(ctx, "select levada.recall_skips($1)", []byte(known)).Scan(&next)
	return next, err
}
