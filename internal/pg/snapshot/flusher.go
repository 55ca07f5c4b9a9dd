package snapshot

import (
	"context"
	"sync"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/pg"
)

// flusher makes a snapshot safe to read. A snapshot shows asynchronous commits, which a backend's crash can take back with no
// sign in the history. Any goroutine may flush.
type flusher struct {
	mu   sync.Mutex
	conn *pgx.Conn // nil until it is needed
}

// flush returns once every commit before the call is on Postgres's disk.
func (f *flusher) flush(ctx context.Context, k *pg.DB) (err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.conn == nil {
		if f.conn, err = k.Connect(ctx, "copy", pg.Settings{"synchronous_commit": "local"}); err != nil {
			return err
		}
	}
	_, err = f.conn.Exec(ctx, "select pg_logical_emit_message(true, $1, '')", pg.BarrierPrefix)
	return err
}

func (f *flusher) close() {
	if f.conn != nil {
		pg.HangUp(f.conn)
	}
}
