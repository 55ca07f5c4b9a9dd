package upstream

import (
	"bytes"
	"context"
	"net"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
)

func TestASilentConnectionOfACopyIsGivenUpWithinFiveSeconds(t *testing.T) {
	f := follow(t, pgtest.Database(t, simpleTable), tables("t"))
	f.verify()
	silenced := make(chan time.Time, 1)
	swallow := func(c *hookedConn, data []byte) (int, error) {
		if bytes.Contains(data, []byte("to stdout")) && c.marked.CompareAndSwap(false, true) {
			silenced <- time.Now()
		}
		if c.marked.Load() {
			return len(data), nil
		}
		return c.Conn.Write(data)
	}
	db := newFixture(t, f.url, tables("t")).db
	db.connector.config.DialFunc = watching(func(ctx context.Context, network, addr string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, addr)
		return &hookedConn{Conn: conn, write: swallow, closed: make(chan struct{})}, err
	})
	_, err := db.Copy(f.ctx, f.tail.Epoch().ID, CopyOptions{})
	f.wantError(err, errSilent)
	if took := time.Since(<-silenced); took > 5*time.Second {
		t.Fatalf("a silent connection was kept for %v", took.Round(time.Second/10))
	}
}
