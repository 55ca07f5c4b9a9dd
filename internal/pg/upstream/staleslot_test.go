package upstream

import (
	"fmt"
	"strings"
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

func TestASlotFromBeforeTheOldestSchemaIsReplacedWithinItsEpoch(t *testing.T) {
	t.Parallel()
	f, _ := followServer(t, localpg.Options{})
	f.exec("select pg_copy_logical_replication_slot("+slotNameSQL+", 'kept')", "alter table t add n int")
	f.catchUp()
	f.awaitSQL("count(*) > 1 from levada.revision where not partial")
	f.loseSlot("delete from levada.revision where version = 0", // as a tailer does after many more migrations
		"select pg_copy_logical_replication_slot('kept', "+slotNameSQL+")", "select pg_drop_replication_slot('kept')")
	f.wantGap(TailOptions{})
}

func TestAFormerPrimaryLosesItsSlotOnceItIsAStandby(t *testing.T) {
	f, old := switchOver(t, false)
	f.db = newFixture(t, strings.Replace(f.url, "@", fmt.Sprintf("@127.0.0.1:%d,", old.Port()), 1), tables("t")).db
	f.wantSameEpoch()
	f.url = old.URL("postgres")
	f.awaitSQL("count(*) = 0 from pg_replication_slots where slot_type = 'logical'")
}
