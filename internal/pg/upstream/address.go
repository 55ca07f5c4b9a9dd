package upstream

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/pg/failover"
)

// errMoved ends work on one server, so that the next attempt uses the one that new connections reach.
var errMoved = errors.New("the upstream's address now leads to another Postgres server")

// watchAddress notices that the database's name has moved to a new primary while the old one runs on.
func (c *connector) watchAddress(ctx context.Context, history uint64) error {
	return repeat(ctx, addressInterval, func() error {
		ctx, cancel := context.WithTimeout(ctx, silenceTimeout)
		defer cancel()
		conn, err := c.connect(ctx, "control", nil)
		if err != nil {
			return nil // which shows no other server
		}
		defer hangUp(conn)
		var reached uint64
		err = conn.QueryRow(ctx, "select "+HistorySQL).Scan(&reached)
		if err != nil || reached == history {
			return nil
		}
		return errMoved
	})
}

// awaitUnlessMoved returns once the awaited standbys of the connection's server, which has that history, have a position.
// A former primary's never will, so the wait also ends when the address leads elsewhere.
func awaitUnlessMoved(ctx context.Context, db *DB, conn *pgx.Conn, history, position uint64) error {
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	defer time.AfterFunc(addressInterval, func() { end(db.connector.watchAddress(ctx, history)) }).Stop()
	err := failover.Await(ctx, conn, db.FailoverMayLoseWrites, position, failover.Forever)
	return cmp.Or(context.Cause(ctx), err)
}
