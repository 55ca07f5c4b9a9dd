//go:build knownbugs

package upstream

import (
	"testing"

	"github.com/levada-sync/levada/internal/localpg/pgtest"
)

// Two indexes of one table can be built at once. So without Levada the second commits at once, and the first never waits.
func TestLevadaAddsNoDeadlockToTwoMigrations(t *testing.T) {
	f := followOwnServer(t, true, migrated+"; create table step (n int); insert into step values (0)", tables("m"))
	first, second, done := pgtest.Connect(t, f.url), pgtest.Connect(t, f.url), make(chan error, 1)
	_, err := first.Exec(f.ctx, "begin; create index one on m (n)")
	f.must(err)
	go func() {
		_, err := second.Exec(f.ctx, "begin; update step set n = n + 1; create index two on m (v); commit")
		done <- err
	}()
	_, err = first.Exec(f.ctx, "select pg_sleep(2); update step set n = n + 1; commit")
	if other := <-done; err != nil || other != nil {
		t.Errorf("a migration failed: %v, %v", err, other)
	}
}
