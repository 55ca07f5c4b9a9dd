//go:build knownbugs

package upstream

import "testing"

func TestATriggerReadsOnlyTheNewPartition(t *testing.T) {
	f := followOwnServer(t, true, partitioned, partitionedColumns)
	if calls := f.callsForANewPartition("levada.cells"); calls > 1 {
		t.Errorf("for one new partition, the trigger read %d", calls)
	}
}
