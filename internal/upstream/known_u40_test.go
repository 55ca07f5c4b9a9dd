//go:build knownbugs

package upstream

import (
	"testing"

	"github.com/levada-sync/levada/internal/localpg/pgtest"
)

// Nobody writes to the partition while it is attached, so neither the stream nor the catalog has a trace of it.
func TestAPartitionThatIsOnlyAttachedBetweenTwoLooksIsNoticed(t *testing.T) {
	f := followAs(t, pgtest.Database(t), false, partitioned, partitionedColumns)
	f.tail.Close()
	f.exec("create table t3 (like t); insert into t3 values (1, 3); alter table t attach partition t3 for values in (3)")
	during := f.heartbeat()
	f.exec("drop table t3")
	f.retail(TailOptions{})
	for f.version < during {
		_, err := f.step()
		f.must(err)
	}
	if f.schema.Table("t") != nil && len(f.copy) != 21 {
		t.Fatal("a version lacks the rows of a partition")
	}
}
