//go:build knownbugs

package systemtest

import (
	"testing"

	"github.com/levada-sync/levada/internal/pg/harness"
)

func TestATableIsServedWhileAPartitionIsBeingCreatedAfterAnotherWasDropped(t *testing.T) {
	f := harness.FollowOwnServer(t, false, harness.Partitioned+";"+twoPartitions, harness.PartitionedColumns)
	f.Exec("drop table a")
	wantServedWhileCreating(f)
}
