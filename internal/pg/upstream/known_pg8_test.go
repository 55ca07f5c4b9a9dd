//go:build knownbugs

package upstream

import "testing"

func TestATriggerReadsNoOtherPartitionWhenOneIsDropped(t *testing.T) {
	f := followOwnServer(t, true, partitioned, partitionedColumns)
	if calls := f.callsFor("drop table t1", "levada.cells"); calls > 0 {
		t.Errorf("for one dropped partition, the trigger read %d", calls)
	}
}
