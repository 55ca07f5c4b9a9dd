package snapshot_test

import (
	"bytes"
	"context"
	"net"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/harness"
	"github.com/levada-sync/levada/internal/pg/snapshot"
)

func TestASilentConnectionOfACopyIsGivenUpWithinFiveSeconds(t *testing.T) {
	f := harness.Follow(t, pgtest.Database(t, harness.SimpleTable), harness.Tables("t"))
	f.Verify()
	silenced := make(chan time.Time, 1)
	swallow := func(c *harness.HookedConn, data []byte) (int, error) {
		if bytes.Contains(data, []byte("to stdout")) && c.Marked.CompareAndSwap(false, true) {
			silenced <- time.Now()
		}
		if c.Marked.Load() {
			return len(data), nil
		}
		return c.Conn.Write(data)
	}
	db := harness.New(t, f.URL, harness.Tables("t")).DB
	db.Config.DialFunc = pg.Watching(func(ctx context.Context, network, addr string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, addr)
		return &harness.HookedConn{Conn: conn, OnWrite: swallow, Closed: make(chan struct{})}, err
	})
	_, err := snapshot.Copy(f.Ctx, db, f.Tail.Epoch().ID, snapshot.CopyOptions{})
	f.WantError(err, pg.ErrSilent)
	if took := time.Since(<-silenced); took > 5*time.Second {
		t.Fatalf("a silent connection was kept for %v", took.Round(time.Second/10))
	}
}
