//go:build knownbugs

package systemtest

import (
	"testing"

	"github.com/levada-sync/levada/internal/pg/harness"
)

func TestAMigrationMayTurnReadOnlyBeforeItCommits(t *testing.T) {
	harness.EachWayOfNoting(t, twoPartitions, harness.Tables("m"), func(f *harness.Fixture) {
		for _, migration := range []string{
			"create table m3 partition of m for values in (3); insert into m values (5, 3); set transaction read only",
			"create table m4 (like m including all); alter table m attach partition m4 for values in (4); set local transaction_read_only = on",
			"alter table m add v text default 'detach it concurrently'; set transaction read only",
			"create table m5 partition of m for values in (5); savepoint s; set transaction read only; set constraints all immediate; " +
				"release s; insert into m values (5, 5)",
		} {
			f.GoOn(f.Open(migration), "commit")
			f.Exec("select levada.note()")
			f.Verify()
			f.WantSameKeys("m")
		}
	})
}
