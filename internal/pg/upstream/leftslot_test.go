package upstream

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
)

// switchOver makes the old primary a standby of a new one, which alone is in the URL. Before that, it runs some SQL.
func switchOver(t *testing.T, before string) (f *fixture, oldURL string) {
	t.Parallel()
	f, old := followPostgres17(t)
	next := pgtest.Standby(t, old, "next", localpg.Options{Settings: pgtest.SlotSync(t, old)})
	f.awaitSQL(standbyFollows)
	f.awaitSlotOn(next)
	f.awaitSQL("count(*) = 1 from levada.slot_host")
	f.exec("alter system set primary_conninfo = '" + next.URL("postgres") + "'")
	f.exec(before)
	f.catchUp()
	f.tail.Close()
	old.Shutdown()
	f.must(next.Promote(f.ctx))
	f.must(os.WriteFile(filepath.Join(old.DataDir(), "standby.signal"), nil, 0o644))
	f.must(old.Restart(f.ctx))
	f.url = next.URL("postgres")
	f.db = newFixture(t, f.url, tables("t")).db
	f.say("never", "name:walreceiver")
	f.wantSameEpoch()
	return f, old.URL("postgres")
}

func (f *fixture) slotNeed() (need Need, found bool) {
	needs, err := f.db.Needs(f.ctx)
	f.must(err)
	if i := slices.IndexFunc(needs, func(n Need) bool { return n.Kind == "slot" }); i >= 0 {
		return needs[i], true
	}
	return need, false
}

func TestASlotThatIsLeftOnAStandbyOutsideTheURLIsDropped(t *testing.T) {
	f, old := switchOver(t, "select")
	f.awaitSQL("count(*) = 0 from levada.slot_host where timeline = 1")
	if need, found := f.slotNeed(); found {
		t.Error(need)
	}
	if f.url = old; !ask[bool](f, "select count(plugin) = 0 from pg_replication_slots") {
		t.Error("the standby keeps the slot")
	}
}

func TestASlotThatIsLeftOutOfReachIsReportedWithCommandsThatEndIt(t *testing.T) {
	f, old := switchOver(t, "update levada.slot_host set direct = false") // as behind a proxy
	need, found := f.slotNeed()
	for ; !found && f.ctx.Err() == nil; need, found = f.slotNeed() {
		time.Sleep(50 * time.Millisecond)
	}
	onStandby, rest, _ := strings.Cut(need.Command, " on that standby")
	_, rest, _ = strings.Cut(rest, "then ")
	f.exec(strings.TrimSuffix(rest, " on the primary"))
	if need, found := f.slotNeed(); found {
		t.Error(need)
	}
	f.url = old
	f.exec(onStandby)
	f.awaitSQL("count(plugin) = 0 from pg_replication_slots")
}
