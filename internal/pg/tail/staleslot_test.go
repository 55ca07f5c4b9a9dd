package tail_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/harness"
	"github.com/levada-sync/levada/internal/pg/tail"
)

// A former primary keeps its own slot while it is a standby, and has it again after a switchover back.
func TestASlotOfAnEarlierEpochIsReplaced(t *testing.T) {
	t.Parallel()
	f, _ := harness.FollowServer(t, localpg.Options{})
	f.Exec("select pg_copy_logical_replication_slot(" + pg.SlotNameSQL + ", 'kept')")
	f.Exec("insert into levada.ended (reason) values ('a test')")
	first := f.Tail.Epoch().ID
	f.Retail(tail.Options{})
	if f.Tail.Epoch().ID == first {
		t.Fatal("the epoch went on")
	}
	f.Recopy()
	f.Tail.Close()
	f.AwaitSQL("not bool_or(active) from pg_replication_slots")
	f.Exec("select pg_drop_replication_slot(" + pg.SlotNameSQL + ")")
	f.Exec("select pg_copy_logical_replication_slot('kept', " + pg.SlotNameSQL + ")")
	f.Exec("select pg_drop_replication_slot('kept')")
	f.WantGap(tail.Options{})
}

func TestASlotFromBeforeTheOldestSchemaIsReplacedWithinItsEpoch(t *testing.T) {
	t.Parallel()
	f, _ := harness.FollowServer(t, localpg.Options{})
	f.Exec("select pg_copy_logical_replication_slot("+pg.SlotNameSQL+", 'kept')", "alter table t add n int")
	f.CatchUp()
	f.AwaitSQL("count(*) > 1 from levada.revision where not partial")
	loseSlot(f, "delete from levada.revision where version = 0", // as a tailer does after many more migrations
		"select pg_copy_logical_replication_slot('kept', "+pg.SlotNameSQL+")", "select pg_drop_replication_slot('kept')")
	f.WantGap(tail.Options{})
}

func TestAFormerPrimaryLosesItsSlotOnceItIsAStandby(t *testing.T) {
	f, old := switchOver(t, false)
	f.Use(harness.New(t, strings.Replace(f.URL, "@", fmt.Sprintf("@127.0.0.1:%d,", old.Port()), 1), harness.Tables("t")).DB)
	f.WantSameEpoch()
	f.URL = old.URL("postgres")
	f.AwaitSQL("count(*) = 0 from pg_replication_slots where slot_type = 'logical'")
}
