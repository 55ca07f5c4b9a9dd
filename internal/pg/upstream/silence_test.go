package upstream

import (
	"bytes"
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
)

// hookedConn is a connection whose writes a test makes for it.
type hookedConn struct {
	net.Conn
	write  func(c *hookedConn, data []byte) (int, error)
	marked atomic.Bool
	closed chan struct{}
	once   sync.Once
}

func (c *hookedConn) Write(data []byte) (int, error) { return c.write(c, data) }

func (c *hookedConn) Close() error {
	c.once.Do(func() { close(c.closed) })
	return c.Conn.Close()
}

func followHooked(t *testing.T, write func(c *hookedConn, data []byte) (int, error)) *fixture {
	f := follow(t, pgtest.Database(t, simpleTable), tables("t"))
	f.tail.Close()
	f.db.connector.config.DialFunc = watching(func(ctx context.Context, network, addr string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, addr)
		return &hookedConn{Conn: conn, write: write, closed: make(chan struct{})}, err
	})
	f.retail(TailOptions{})
	return f
}

// The reconciler's writes return only after their answers have come, as on a busy machine. It then has nothing to ask
// until it compares the catalog, which is later than suspectAfter (T40).
func TestAnIdleConnectionIsNotSilentAfterASlowWrite(t *testing.T) {
	t.Parallel()
	var compared atomic.Bool
	f := followHooked(t, func(c *hookedConn, data []byte) (int, error) {
		if bytes.Contains(data, []byte("select levada.adopt_locale()")) {
			c.marked.Store(true)
		}
		if c.marked.Load() {
			defer time.Sleep(100 * time.Millisecond)
			compared.CompareAndSwap(false, bytes.Contains(data, []byte("select levada.note()")))
		}
		return c.Conn.Write(data)
	})
	for !compared.Load() {
		_, err := f.step()
		f.must(err)
	}
}

// A long statement fills the socket's buffer if a firewall has forgotten the connection, so its answer is never awaited.
func TestATailEndsWhenAWriteNeverDoes(t *testing.T) {
	t.Parallel()
	f := followHooked(t, func(c *hookedConn, data []byte) (int, error) {
		if c.marked.Load() {
			<-c.closed
		}
		return c.Conn.Write(data)
	})
	watched(f.tail.guard.watcher.PgConn().Conn()).Conn.(*hookedConn).marked.Store(true)
	_, err := f.untilFailure()
	f.wantError(err, errSilent)
}
