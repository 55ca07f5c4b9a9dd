//go:build knownbugs

package upstream

import "testing"

func TestARewriteForOneColumnHidesNoOther(t *testing.T) {
	f := followOwnServer(t, true, `create table t (id int primary key, votes int); insert into t values (1, 1);
		alter table t add archived bool default false; alter table t alter archived drop default`, tables("t"))
	id := func() uint32 { return f.schema.Table("t").Columns[f.schema.Table("t").Column("archived")].ID }
	before := id()
	f.exec("alter table t alter votes type bigint")
	if f.verify(); id() != before {
		t.Error("a column that had not changed was backfilled")
	}
}
