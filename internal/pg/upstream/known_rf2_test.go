//go:build knownbugs

package upstream

import (
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
)

// A node whose disk hangs takes the lock, and never begins its scan.
func TestANodeMayCopyBesideOneThatHangsBeforeItsScan(t *testing.T) {
	f := follow(t, pgtest.Database(t, "create table t (id int primary key)"), tables("t"))
	unlock, err := f.db.TryLockCopy(f.ctx)
	f.must(err)
	defer unlock()
	f.await("a second node has the lock", func() bool {
		unlock, err := f.db.TryLockCopy(f.ctx)
		if err == nil {
			unlock()
		}
		return err == nil
	})
}
