//go:build knownbugs

package upstream

import (
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
)

// Jobs keep one table or the other locked, each time for longer than a mint's brief wait. Nothing is synced meanwhile.
func TestAMintSoonEndsThoughJobsKeepTablesLockedForLong(t *testing.T) {
	f, holder, finish := mintBehind(t,
		"do $$ begin execute format('alter database %I set deadlock_timeout = 50', current_database()); end $$")
	next, held, other := pgtest.Connect(f, f.url), "z", "a"
	for turn := 0; ; turn++ {
		f.awaitSQL("exists (" + queueSQL(held) + ")")
		_, err := next.Exec(f.ctx, "begin; set local lock_timeout = '2 s'; lock table "+other+" in share update exclusive mode")
		f.goOn(holder, "commit")
		if sqlState(err) == lockNotAvailable {
			break
		}
		f.must(err)
		if turn == 10 {
			t.Error("the mint has waited for ten jobs in a row")
			break
		}
		holder, next, held, other = next, holder, other, held
	}
	f.goOn(next, "rollback")
	finish()
}
