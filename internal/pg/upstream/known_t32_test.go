//go:build knownbugs

package upstream

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
)

// Each write holds the ledger for 5 s, and one begins every second.
func TestAnUpgradeThatAltersTheLedgerGetsPastWritesOfFiveSecondsThatOverlap(t *testing.T) {
	f, _ := followServer(t, localpg.Options{})
	f.tail.Close()
	f.exec("update levada.meta set version = version - 1", "alter table levada.ledger drop retired") // as an older build had it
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

// A mutator begins while the upgrade watches an earlier one, and writes once the upgrade queues for the ledger.
// Where mutators always overlap, nearly every attempt meets such a mutator.
func TestAnUpgradeThatAltersTheLedgerGetsPastAMutatorThatWritesAGeneratedColumn(t *testing.T) {
	f := followOwnServer(t, true, `create table t (id int primary key, n int, twice int generated always as (2 * n) stored);
		insert into t values (1, 1)`, tables("t"))
	f.tail.Close()
	f.exec("update levada.meta set version = version - 1", // as an older build had them
		"alter table levada.meta drop copied", "alter table levada.ledger drop retired")
	earlier, mutator := f.open("select from levada.ledger"), pgtest.Connect(t, f.url)
	upgraded := make(chan error, 1)
	go func() {
		_, err := f.db.Install(f.ctx)
		upgraded <- err
	}()
	f.awaitSQL("exists (select from pg_stat_activity where wait_event = 'PgSleep')")
	f.goOn(mutator, "begin; set local deadlock_timeout = '1h'; select from levada.ledger")
	f.goOn(earlier, "commit")
	f.awaitSQL("exists (select from pg_locks where relation = 'levada.ledger'::regclass and not granted)")
	f.goOn(mutator, "update t set n = 2; commit")
	if err := <-upgraded; err != nil {
		t.Fatalf("a short mutator defeated the upgrade: %v", err)
	}
}
