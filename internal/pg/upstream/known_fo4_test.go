//go:build knownbugs

package upstream

import "testing"

func TestReindexingAKeyWithoutAConstraintHidesNothing(t *testing.T) {
	f := followOwnServer(t, false, `create table t (id int not null); create unique index on t (id);
		create table p (a varchar(9), b int, primary key (a, b)) partition by list (b); create table p0 partition of p default`, tables("t", "p"))
	f.wantUndisturbed("p", "a wider key", func() { f.exec("alter table p alter a type varchar(20)") })
	f.wantUndisturbed("t", "a concurrent reindex", func() {
		f.tail.Close()
		f.exec("reindex table concurrently t")
		f.retail(TailOptions{})
	})
}
