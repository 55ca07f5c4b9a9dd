//go:build knownbugs

package upstream

import "testing"

func TestALookReadsOnlyTheNewPartition(t *testing.T) {
	f := followOwnServer(t, false, partitioned, partitionedColumns)
	if calls := f.callsToNoteANewPartition("levada.cells"); calls > 1 {
		t.Errorf("for one new partition, the look read %d", calls)
	}
}
