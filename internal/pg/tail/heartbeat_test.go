package tail_test

import (
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/harness"
)

// A node takes a commit without ops for a heartbeat, and believes its time, unless it is marked.
func TestAMigrationOfUnsyncedColumnsCannotPassForAHeartbeat(t *testing.T) {
	f := harness.FollowOwnServer(t, true, harness.Migrated, []pg.Table{{Name: "m", Columns: []string{"id", "n"}}})
	f.Exec("select pg_replication_origin_create('far')", "select pg_replication_origin_session_setup('far')",
		"select pg_replication_origin_xact_setup('1/1', now() - interval '3 days'); alter table m add unsynced int")
	marked := 0
	for end := f.Heartbeat(); f.Version < end; {
		tx, err := f.Step()
		f.Must(err)
		if len(tx.Ops) == 0 && tx.Version != 0 && tx.NoHeartbeat != (time.Since(tx.Time) > 24*time.Hour) {
			t.Fatalf("a commit without ops has the time %v, and its mark is %t", tx.Time, tx.NoHeartbeat)
		}
		if tx.NoHeartbeat {
			marked++
		}
	}
	if marked == 0 {
		t.Error("the migration did not come as a commit without ops")
	}
}
