//go:build knownbugs

package upstream

import "testing"

func TestATableIsServedWhileAPartitionIsBeingCreated(t *testing.T) {
	f := followOwnServer(t, false, partitioned, partitionedColumns)
	f.open("create table t3 partition of t for values in (3)")
	f.catchUp()
	if f.schema.Table("t") == nil {
		t.Fatal("the table is hidden before the migration has committed")
	}
}
