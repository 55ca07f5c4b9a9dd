//go:build knownbugs

package upstream

import "testing"

func TestATableIsServedWhileAPartitionIsBeingCreatedAfterAnotherWasDropped(t *testing.T) {
	f := followOwnServer(t, false, partitioned+";"+twoPartitions, partitionedColumns)
	f.exec("drop table a")
	f.wantServedWhileCreating()
}
