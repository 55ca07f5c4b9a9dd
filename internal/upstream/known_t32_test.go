//go:build knownbugs

package upstream

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/localpg"
	"github.com/levada-sync/levada/internal/localpg/pgtest"
)

// Each write holds the ledger for 5 s, and one begins every second.
func TestAnUpgradeGetsPastWritesOfFiveSecondsThatOverlap(t *testing.T) {
	f, _ := followServer(t, localpg.Options{})
	f.tail.Close()
	f.exec("update levada.meta set version = version - 1")
	ctx, stop := context.WithCancel(f.ctx)
	var writers sync.WaitGroup
	defer writers.Wait()
	defer stop()
	for i := range 5 {
		conn := pgtest.Connect(t, f.url)
		writers.Go(func() {
			for pause := i + 1; ctx.Err() == nil; pause = 5 {
				_, err := conn.Exec(ctx, fmt.Sprintf("select from levada.ledger; select pg_sleep(%d)", pause))
				if err != nil && ctx.Err() == nil {
					t.Error(err)
					return
				}
			}
		})
	}
	f.awaitSQL("count(*) = 5 from pg_stat_activity where wait_event = 'PgSleep'")
	for began := time.Now(); time.Since(began) < 10*time.Second; { // as a node does
		if _, err := f.db.Install(f.ctx); sqlState(err) != lockNotAvailable {
			f.must(err)
			return
		}
	}
	t.Fatal("the upgrade never got past the slow writes")
}
