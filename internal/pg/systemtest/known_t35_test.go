//go:build knownbugs

package systemtest

import (
	"testing"

	"github.com/levada-sync/levada/internal/pg/harness"
)

func TestALateNoteHasOnlyTheNewPartition(t *testing.T) {
	f := harness.FollowOwnServer(t, false, harness.Partitioned, harness.PartitionedColumns)
	f.Exec("create table t3 partition of t for values in (3)", "select levada.note()")
	f.CatchUp()
	if n := harness.Ask[int](f, "select max(jsonb_array_length(note->'shape'->'leaves')) from levada.late"); n > 1 {
		t.Errorf("for one new partition, the look wrote %d", n)
	}
}
