//go:build knownbugs

package tail_test

import (
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/epochs"
	"github.com/levada-sync/levada/internal/pg/harness"
)

func TestASlotThatIsBeingMadeSpillsNoSmallTransaction(t *testing.T) {
	f := harness.Follow(t, harness.OnPostgres(t, "18", jobTables), harness.Tables("part"))
	f.Tail.Close()
	f.AwaitSQL("not bool_or(active) from pg_replication_slots")
	f.Exec("select pg_drop_replication_slot(" + pg.SlotNameSQL + ")")
	conn := pgtest.Connect(t, f.URL)
	makeSlotAround(f, func() error { return epochs.CreateSlot(f.Ctx, conn) }, mostOfTheMemory, "commit")
	if n := harness.Ask[int](f, "select sum(spill_count)::int from pg_stat_replication_slots"); n > 0 {
		t.Errorf("the new slot spilled %d times", n)
	}
}
