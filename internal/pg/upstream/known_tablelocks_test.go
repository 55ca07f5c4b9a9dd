//go:build knownbugs

package upstream

import (
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
)

// O450: each of a long row of migrations begins before the last has ended. A table that the mint holds while it waits is
// one that the migration cannot take without a deadlock.
func TestAMintNeverHoldsATableForLongWhileItWaitsForAnother(t *testing.T) {
	f, holder, finish := mintBehind(t,
		"do $$ begin execute format('alter database %I set deadlock_timeout = 50', current_database()); end $$")
	next, held, other := pgtest.Connect(f, f.url), "z", "a"
	f.goOn(next, "begin")
	for turn := 0; turn < 30 && !t.Failed(); turn++ {
		f.awaitSQL("exists (" + queueSQL(held) + ")")
		for begun := time.Now(); ; time.Sleep(10 * time.Millisecond) {
			f.goOn(next, "rollback")
			if _, err := next.Exec(f.ctx, "begin; lock table "+other+" nowait"); err == nil {
				break
			} else if time.Since(begun) > 5*time.Second {
				t.Error("the mint holds one table while it waits for another")
				break
			}
		}
		f.goOn(next, "rollback")
		if t.Failed() {
			break
		}
		f.goOn(next, "begin; lock table "+other+" in share update exclusive mode")
		f.goOn(holder, "commit; begin")
		holder, next, held, other = next, holder, other, held
	}
	f.goOn(next, "rollback")
	f.goOn(holder, "rollback")
	finish()
}
