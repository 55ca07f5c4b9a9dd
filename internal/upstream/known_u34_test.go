//go:build knownbugs

package upstream

import (
	"testing"

	"github.com/levada-sync/levada/internal/localpg/pgtest"
)

// The new column, which is not synced, explains the partition's new file.
func TestAnUnloggedLoadIsNoticedBesideARewrite(t *testing.T) {
	f := followAs(t, pgtest.Database(t), false, partitioned, partitionedColumns)
	f.exec("alter table t1 set unlogged; insert into t values (99, 1); alter table t1 set logged; alter table t add n serial")
	f.verify()
}
