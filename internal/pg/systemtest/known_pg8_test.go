//go:build knownbugs

package systemtest

import (
	"testing"

	"github.com/levada-sync/levada/internal/pg/harness"
)

func TestATriggerReadsNoOtherPartitionWhenOneIsDropped(t *testing.T) {
	f := harness.FollowOwnServer(t, true, harness.Partitioned, harness.PartitionedColumns)
	if calls := f.CallsFor("drop table t1", "levada.cells"); calls > 0 {
		t.Errorf("for one dropped partition, the trigger read %d", calls)
	}
}
