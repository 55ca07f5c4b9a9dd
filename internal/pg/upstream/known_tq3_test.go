//go:build knownbugs

package upstream

import "testing"

func TestAPolledTableWithoutAPrimaryKeyTakesUpdatesAfterANewPartition(t *testing.T) {
	f := followOwnServer(t, false, `create table m (id int not null, part int not null, unique (id, part)) partition by list (part);
		create table a partition of m for values in (1)`, tables("m"))
	f.tail.Close()
	f.exec("create table b partition of m for values in (2)", "update m set id = id")
}
