package pg

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/pg/failover"
)

// ErrMoved ends work on one server, so that the next attempt uses the one that new connections reach.
var ErrMoved = errors.New("the upstream's address now leads to another Postgres server")

// WatchAddress notices that the database's name has moved to a new primary while the old one runs on.
func (db *DB) WatchAddress(ctx context.Context, history uint64) error {
	return Repeat(ctx, addressInterval, func() error {
		ctx, cancel := context.WithTimeout(ctx, SilenceTimeout)
		defer cancel()
		conn, err := db.Connect(ctx, "control", nil)
		if err != nil {
			return nil // which shows no other server
		}
		defer HangUp(conn)
		var reached uint64
		err = conn.QueryRow(ctx, "select "+HistorySQL).Scan(&reached)
		if err != nil || reached == history {
			return nil
		}
		return ErrMoved
	})
}

// AwaitUnlessMoved returns once the awaited standbys of the connection's server, which has that history, have a position.
// A former primary's never will, so the wait also ends when the address leads elsewhere.
func AwaitUnlessMoved(ctx context.Context, db *DB, conn *pgx.Conn, history, position uint64) error {
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	defer time.AfterFunc(addressInterval, func() { end(db.WatchAddress(ctx, history)) }).Stop()
	err := failover.Await(ctx, conn, db.FailoverMayLoseWrites, position, failover.Forever)
	return cmp.Or(context.Cause(ctx), err)
}

const addressInterval = 2 * time.Second
