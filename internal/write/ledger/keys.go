package ledger

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"
)

// A write's key is kept for KeyRetention at least, unless its user has had MostKeys later ones. See sql/14-keys.sql.
const (
	KeyRetention = 24 * time.Hour
	MostKeys     = 100_000

	trimEvery = 1000
)

// TrimKeys precedes a write that has a key, and now and then deletes its user's keys beyond MostKeys. The draw is the
// node's, so no user can avoid it.
func (k Keeper) TrimKeys(ctx context.Context, user, owner string) error {
	if rand.N(trimEvery) != 0 {
		return nil
	}
	_, err := k.Ask(ctx, user, KeysBeyond(owner, MostKeys))
	return err
}

// KeysBeyond deletes all but an owner's latest keys. It waits for no row.
func KeysBeyond(owner string, most int) Statement {
	return Statement{
		SQL: `DELETE FROM levada.keyed WHERE owner = $1 AND name = ANY(ARRAY(
			SELECT name FROM levada.keyed WHERE owner = $1
				AND at < (SELECT at FROM levada.keyed WHERE owner = $1 ORDER BY at DESC OFFSET $2::int - 1 LIMIT 1)
			FOR UPDATE SKIP LOCKED))`,
		Args: [][]byte{[]byte(owner), decimal(most)},
	}
}

// collectKeys goes by both Postgres's clock and the node's. The oldest rows mostly come first in the table, so it needs no index.
func (k Keeper) collectKeys(ctx context.Context) error {
	return k.inBatches(ctx, Statement{
		SQL: fmt.Sprintf(`WITH gone AS (DELETE FROM levada.keyed WHERE ctid = ANY(ARRAY(
			SELECT ctid FROM levada.keyed WHERE at < least(now(), $2) - $1::interval LIMIT %d FOR UPDATE SKIP LOCKED
		)) RETURNING 1) SELECT count(*) FROM gone`, collectBatch),
		Args: [][]byte{interval(KeyRetention), time.Now().UTC().AppendFormat(nil, time.RFC3339Nano)},
	})
}
