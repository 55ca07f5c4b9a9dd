package restore

import (
	"context"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/pg/install"
	"github.com/levada-sync/levada/internal/pg/restore/idskip"
	"github.com/levada-sync/levada/internal/pg/seal"
	"github.com/levada-sync/levada/internal/query/declare"
)

// hearNodes waits for a node to say what the restore has undone. It does so before it follows the new epoch, since only a
// renewed seal lets it write. One that comes later is heard all the same, and can have writes wait again.
//
// If it knows of another skip, the sequences move again. So does the epoch, since that is when the nodes take note.
func (r Ending) hearNodes(ctx context.Context, conn *pgx.Conn, ids idskip.Plan, done *Outcome) (err error) {
	for {
		if done.Unheard, err = awaitNode(ctx, conn, len(done.Withdrawn) > 0, r.NodePatience); err != nil {
			return err
		}
		if s, err := seal.Read(ctx, conn); err != nil {
			return err
		} else if !s.Lost || s.Foreign() {
			return reportKept(ctx, conn, &done.Changes)
		}
		if _, err := ids.Skip(ctx, conn); err != nil {
			return err
		}
		err = commit(ctx, conn, func() error {
			if _, err := conn.Exec(ctx, seal.EndEpochSQL); err != nil {
				return err
			}
			return seal.Accept(ctx, conn)
		})
		if err != nil {
			return err
		}
	}
}

// awaitNode waits only if a sequence has been moved, or a query has been withdrawn that a node may know to be kept.
func awaitNode(ctx context.Context, conn *pgx.Conn, withdrew bool, patience time.Duration) (unheard bool, _ error) {
	const pause = 50 * time.Millisecond
	for end := time.Now().Add(patience); ; time.Sleep(pause) {
		err := conn.QueryRow(ctx, `select exists (select from levada.skips where moved and not heard)
			or $1 and exists (select from levada.kept_in_doubt, levada.applied where at = resumed and not heard)`, withdrew).Scan(&unheard)
		if !unheard || err != nil || !time.Now().Before(end) {
			return unheard, err
		}
	}
}

// reportKept takes the queries that a node has put back out of those that were withdrawn.
func reportKept(ctx context.Context, conn *pgx.Conn, c *declare.Changes) error {
	kept, err := install.KeptNow(ctx, conn)
	for _, k := range kept {
		if !slices.ContainsFunc(c.Kept, func(known declare.Kept) bool { return known.Label == k.Label }) {
			c.Kept, c.Dated = append(c.Kept, k), append(c.Dated, k)
			c.Withdrawn = slices.DeleteFunc(c.Withdrawn, func(label string) bool { return label == k.Label })
		}
	}
	return err
}
