package epochs

import (
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/pg"
)

// GapAfter reports whether a slot was lost after a version. It fails as CheckCopy does unless the epoch is current.
func GapAfter(ctx context.Context, db *pg.DB, epoch string, version uint64) (gap bool, err error) {
	err = pg.WithConn(ctx, db, func(conn *pgx.Conn) error {
		e, err := Check(ctx, db, conn, epoch)
		gap = err == nil && version < e.Began
		return err
	})
	return gap, err
}
