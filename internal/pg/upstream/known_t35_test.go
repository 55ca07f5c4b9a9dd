//go:build knownbugs

package upstream

import (
	"fmt"
	"testing"
	"time"
)

func TestANewPartitionOfALargeTableHoldsUpNoOtherTable(t *testing.T) {
	f := followOwnServer(t, false, `create table other (id int primary key);
		create table ev (id int, day int, a text, b text, c text, d text, primary key (id, day)) partition by list (day);
		do $$ begin for i in 1..1000 loop execute format('create table ev%s partition of ev for values in (%1$s)', i); end loop; end $$`,
		tables("ev", "other"))
	f.catchUp()
	f.exec("create table ev0 partition of ev for values in (0)")
	for id := range 5 {
		began := time.Now()
		f.exec(fmt.Sprintf("insert into other values (%d)", id))
		f.catchUp()
		if took := time.Since(began); took > time.Second {
			t.Fatalf("after a new partition, a commit to another table took %v", took)
		}
	}
}
