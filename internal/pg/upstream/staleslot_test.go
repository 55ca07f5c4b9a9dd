package upstream

import (
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg"
)

// A former primary keeps its own slot while it is a standby, and has it again after a switchover back.
func TestASlotOfAnEarlierEpochIsReplaced(t *testing.T) {
	t.Parallel()
	f, _ := followServer(t, localpg.Options{})
	f.exec("select pg_copy_logical_replication_slot(" + slotNameSQL + ", 'kept')")
	f.exec("insert into levada.ended (reason) values ('a test')")
	first := f.tail.Epoch().ID
	f.retail(TailOptions{})
	if f.tail.Epoch().ID == first {
		t.Fatal("the epoch went on")
	}
	f.recopy()
	f.tail.Close()
	f.awaitSQL("not bool_or(active) from pg_replication_slots")
	f.exec("select pg_drop_replication_slot(" + slotNameSQL + ")")
	f.exec("select pg_copy_logical_replication_slot('kept', " + slotNameSQL + ")")
	f.exec("select pg_drop_replication_slot('kept')")
	f.wantGap(TailOptions{})
}
