//go:build knownbugs

package systemtest

import (
	"testing"

	"github.com/levada-sync/levada/internal/pg/harness"
)

func TestATableIsServedWhileAPartitionIsBeingCreatedAfterItHasLostAnother(t *testing.T) {
	f := harness.FollowOwnServer(t, false, harness.Partitioned, harness.PartitionedColumns)
	f.Exec("drop table t2")
	f.Verify()
	wantServedWhileCreating(f)
}
