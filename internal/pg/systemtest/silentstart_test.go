package systemtest

import (
	"bytes"
	"context"
	"net"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/harness"
	"github.com/levada-sync/levada/internal/pg/install"
	"github.com/levada-sync/levada/internal/pg/snapshot"
	"github.com/levada-sync/levada/internal/pg/tail"
)

func TestASilentConnectionHoldsUpNoStartAndNoCopy(t *testing.T) {
	t.Parallel()
	f := harness.Follow(t, pgtest.Database(t, harness.SimpleTable), harness.Tables("t"))
	f.Tail.Close()
	losing := func(statement string) *pg.DB {
		db := harness.New(t, f.URL, harness.Tables("t")).DB
		db.Patience = 200 * time.Millisecond
		swallow := func(c *harness.HookedConn, data []byte) (int, error) {
			if c.Marked.CompareAndSwap(false, bytes.Contains(data, []byte(statement))); c.Marked.Load() {
				return len(data), nil
			}
			return c.Conn.Write(data)
		}
		db.Config.DialFunc = pg.Watching(func(ctx context.Context, network, addr string) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(ctx, network, addr)
			return &harness.HookedConn{Conn: conn, OnWrite: swallow, Closed: make(chan struct{})}, err
		})
		return db
	}
	_, err := install.New(losing("from levada.meta")).Install(f.Ctx)
	f.WantError(err, pg.ErrSilent)
	_, err = tail.NewSource(losing("pg_try_advisory_lock")).Tail(f.Ctx, tail.Options{})
	f.WantError(err, pg.ErrSilent)

	f.Retail(tail.Options{})
	f.Verify()
	_, err = snapshot.Copy(f.Ctx, losing("to stdout"), f.Tail.Epoch().ID, snapshot.CopyOptions{})
	f.WantError(err, pg.ErrSilent)

	// One that waits for a Postgres that is at work is left alone.
	conn, err := losing("no such statement").Connect(f.Ctx, "control", nil)
	f.Must(err)
	defer pg.HangUp(conn)
	_, err = conn.Exec(f.Ctx, "select pg_sleep(3)")
	f.Must(err)
}
