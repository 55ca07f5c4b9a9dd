//go:build knownbugs

package upstream

import (
	"testing"

	"github.com/levada-sync/levada/internal/localpg/pgtest"
)

// A mutator begins while the upgrade watches an earlier one, and writes once the upgrade queues for the ledger.
// Where mutators always overlap, nearly every attempt meets such a mutator.
func TestAnUpgradeGetsPastAMutatorThatWritesAGeneratedColumn(t *testing.T) {
	f := followOwnServer(t, true, `create table t (id int primary key, n int, twice int generated always as (2 * n) stored);
		insert into t values (1, 1)`, tables("t"))
	f.tail.Close()
	f.exec("update levada.meta set version = version - 1")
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
