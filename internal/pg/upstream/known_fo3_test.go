//go:build knownbugs

package upstream

import (
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
)

func TestASlotThatIsBeingMadeSpillsNoSmallTransaction(t *testing.T) {
	f := follow(t, onPostgres(t, "18", jobTables), tables("part"))
	f.tail.Close()
	f.awaitSQL("not bool_or(active) from pg_replication_slots")
	f.exec("select pg_drop_replication_slot(" + slotNameSQL + ")")
	conn := pgtest.Connect(t, f.url)
	f.makeSlotAround(func() error { return createSlot(f.ctx, conn) }, mostOfTheMemory, "commit")
	if n := ask[int](f, "select sum(spill_count)::int from pg_stat_replication_slots"); n > 0 {
		t.Errorf("the new slot spilled %d times", n)
	}
}
