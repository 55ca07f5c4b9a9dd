package tail_test

import (
	"bytes"
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/harness"
	"github.com/levada-sync/levada/internal/pg/tail"
)

func followHooked(t *testing.T, write func(c *harness.HookedConn, data []byte) (int, error)) *harness.Fixture {
	f := harness.Follow(t, pgtest.Database(t, harness.SimpleTable), harness.Tables("t"))
	f.Tail.Close()
	f.DB.Config.DialFunc = pg.Watching(func(ctx context.Context, network, addr string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, addr)
		return &harness.HookedConn{Conn: conn, OnWrite: write, Closed: make(chan struct{})}, err
	})
	f.Retail(tail.Options{})
	return f
}

// The reconciler's writes return only after their answers have come, as on a busy machine. It then has nothing to ask
// until it compares the catalog, which is later than pg.SuspectAfter (T40).
func TestAnIdleConnectionIsNotSilentAfterASlowWrite(t *testing.T) {
	t.Parallel()
	var compared atomic.Bool
	f := followHooked(t, func(c *harness.HookedConn, data []byte) (int, error) {
		if bytes.Contains(data, []byte("select levada.adopt_locale()")) {
			c.Marked.Store(true)
		}
		if c.Marked.Load() {
			defer time.Sleep(100 * time.Millisecond)
			compared.CompareAndSwap(false, bytes.Contains(data, []byte("select levada.note()")))
		}
		return c.Conn.Write(data)
	})
	for !compared.Load() {
		_, err := f.Step()
		f.Must(err)
	}
}

// A long statement fills the socket's buffer if a firewall has forgotten the connection, so its answer is never awaited.
func TestATailEndsWhenAWriteNeverDoes(t *testing.T) {
	t.Parallel()
	f := followHooked(t, func(c *harness.HookedConn, data []byte) (int, error) {
		if c.Marked.Load() {
			<-c.Closed
		}
		return c.Conn.Write(data)
	})
	pg.Watched(f.Tail.Guard().Watcher().PgConn().Conn()).Conn.(*harness.HookedConn).Marked.Store(true)
	_, err := f.UntilFailure()
	f.WantError(err, pg.ErrSilent)
}
