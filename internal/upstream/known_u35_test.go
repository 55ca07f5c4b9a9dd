//go:build knownbugs

package upstream

import (
	"strings"
	"testing"

	"github.com/levada-sync/levada/internal/localpg/pgtest"
	"github.com/levada-sync/levada/internal/row"
)

// Levada's role may not see what a superuser's session waits for.
func TestNoCommitPassesAnotherRolesMigrationThatWaitsForAStandby(t *testing.T) {
	f, release := commitUnseen(t, false, migratedTables, "insert into other values (1)")
	admin, done := newFixture(t, strings.Replace(f.url, "app@", "postgres@", 1), nil), make(chan error, 1)
	conn := pgtest.Connect(t, admin.url)
	go func() {
		_, err := conn.Exec(t.Context(), "set synchronous_commit = remote_apply; alter table m alter n type int using n + 1")
		done <- err
	}()
	admin.awaitSQL("exists (select from pg_stat_activity where wait_event = 'SyncRep' and query like '%alter table m%')")
	f.exec("update t set v = 'later'")
	f.keepFollowing(func(tx row.Transaction) {
		if len(tx.Ops) > 0 && f.schema.Number == 0 {
			t.Errorf("version %d is after the migration's commit, and has the old values", tx.Version)
		}
	})
	release()
	f.must(<-done)
	f.verify()
}
