//go:build knownbugs

package upstream

import (
	"strings"
	"syscall"
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/row"
)

// The standby serves only to catch the migration's process between its commit's record and its becoming visible. That
// process then gets no time, as on a starved machine, and no standby is waited for any more.
func TestNoCommitPassesAMigrationWhoseProcessStallsInItsCommit(t *testing.T) {
	f, release := commitUnseen(t, false, migratedTables, "alter table m alter n type int using n + 1")
	pid := ask[int](f, "select pid from pg_stat_activity where wait_event = 'SyncRep' and query like '%alter table m %'")
	f.must(syscall.Kill(pid, syscall.SIGSTOP))
	resume := func() { f.must(syscall.Kill(pid, syscall.SIGCONT)) }
	defer resume()
	pgtest.Exec(t, strings.Replace(f.url, "app@", "postgres@", 1),
		"alter system reset synchronous_standby_names", "select pg_reload_conf()")
	f.awaitSQL("current_setting('synchronous_standby_names') = ''")

	f.exec("update t set v = 'later'")
	f.keepFollowing(func(tx row.Transaction) {
		if len(tx.Ops) > 0 && f.schema.Number == 0 {
			t.Errorf("version %d is after the migration's commit, and has the old values", tx.Version)
		}
	})
	resume()
	release()
	f.verify()
}
