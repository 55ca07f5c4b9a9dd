package upstream

import (
	"bytes"
	"context"
	"net"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
)

func TestASilentConnectionHoldsUpNoStartAndNoCopy(t *testing.T) {
	t.Parallel()
	f := follow(t, pgtest.Database(t, simpleTable), tables("t"))
	f.tail.Close()
	losing := func(statement string) *DB {
		db := newFixture(t, f.url, tables("t")).db
		db.connector.patience = 200 * time.Millisecond
		swallow := func(c *hookedConn, data []byte) (int, error) {
			if c.marked.CompareAndSwap(false, bytes.Contains(data, []byte(statement))); c.marked.Load() {
				return len(data), nil
			}
			return c.Conn.Write(data)
		}
		db.connector.config.DialFunc = watching(func(ctx context.Context, network, addr string) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(ctx, network, addr)
			return &hookedConn{Conn: conn, write: swallow, closed: make(chan struct{})}, err
		})
		return db
	}
	_, err := losing("from levada.meta").Installation.Install(f.ctx)
	f.wantError(err, errSilent)
	_, err = losing("pg_try_advisory_lock").Tail(f.ctx, TailOptions{})
	f.wantError(err, errSilent)

	f.retail(TailOptions{})
	f.verify()
	_, err = losing("to stdout").Copy(f.ctx, f.tail.Epoch().ID, CopyOptions{})
	f.wantError(err, errSilent)

	// One that waits for a Postgres that is at work is left alone.
	conn, err := losing("no such statement").connector.connect(f.ctx, "control", nil)
	f.must(err)
	defer hangUp(conn)
	_, err = conn.Exec(f.ctx, "select pg_sleep(3)")
	f.must(err)
}
