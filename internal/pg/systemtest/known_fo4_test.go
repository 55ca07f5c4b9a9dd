//go:build knownbugs

package systemtest

import (
	"testing"

	"github.com/levada-sync/levada/internal/pg/harness"
	"github.com/levada-sync/levada/internal/pg/tail"
)

func TestReindexingAKeyWithoutAConstraintHidesNothing(t *testing.T) {
	f := harness.FollowOwnServer(t, false, `create table t (id int not null); create unique index on t (id);
		create table p (a varchar(9), b int, primary key (a, b)) partition by list (b); create table p0 partition of p default`, harness.Tables("t", "p"))
	f.WantUndisturbed("p", "a wider key", func() { f.Exec("alter table p alter a type varchar(20)") })
	f.WantUndisturbed("t", "a concurrent reindex", func() {
		f.Tail.Close()
		f.Exec("reindex table concurrently t")
		f.Retail(tail.Options{})
	})
}
