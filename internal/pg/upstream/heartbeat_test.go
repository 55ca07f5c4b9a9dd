package upstream

import (
	"testing"
	"time"
)

// A node takes a commit without ops for a heartbeat, and believes its time, unless it is marked.
func TestAMigrationOfUnsyncedColumnsCannotPassForAHeartbeat(t *testing.T) {
	f := followOwnServer(t, true, migrated, []Table{{Name: "m", Columns: []string{"id", "n"}}})
	f.exec("select pg_replication_origin_create('far')", "select pg_replication_origin_session_setup('far')",
		"select pg_replication_origin_xact_setup('1/1', now() - interval '3 days'); alter table m add unsynced int")
	marked := 0
	for end := f.heartbeat(); f.version < end; {
		tx, err := f.step()
		f.must(err)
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
