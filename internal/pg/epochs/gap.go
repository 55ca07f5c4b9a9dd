package epochs

import (
	"context"

	"github.com/levada-sync/levada/internal/pg"
)

// GapAfter reports whether a slot was lost after a version. It fails as CheckCopy does unless the epoch is current.
func GapAfter(ctx context.Context, db *pg.DB, epoch string, version uint64) (bool, error) {
	conn, err := db.Connect(ctx, "control", nil)
	if err != nil {
		return false, err
	}
	defer pg.HangUp(conn)
	e, err := Check(ctx, db, conn, epoch)
	return err == nil && version < e.Began, err
}
