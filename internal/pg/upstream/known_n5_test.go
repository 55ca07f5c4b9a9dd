//go:build knownbugs

package upstream

import (
	"context"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
)

func TestAFormerPrimaryThatRunsOnWithAQuorumDeliversNothing(t *testing.T) {
	f, old := followServer(t, localpg.Options{})
	next := pgtest.Standby(t, old, "a", localpg.Options{})
	pgtest.Standby(t, old, "b", localpg.Options{})
	f.set("synchronous_standby_names", "ANY 1 (a, b)")
	f.awaitSQL("count(*) = 2 from levada.replica where servers > 0")
	f.must(next.Promote(f.ctx))
	ctx, cancel := context.WithTimeout(f.ctx, 30*time.Second)
	defer cancel()
	promoted := ask[uint64](f, "select pg_current_wal_insert_lsn() - '0/0'")
	for tx, err := f.tail.Next(ctx); err == nil; tx, err = f.tail.Next(ctx) {
		if tx.Version > promoted {
			t.Fatal("the former primary is believed")
		}
	}
}
