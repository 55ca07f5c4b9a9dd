//go:build knownbugs

package upstream

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
)

func TestASlotThatIsLeftOnAStandbyOutsideTheURLIsDroppedOrReported(t *testing.T) {
	f, old := followPostgres17(t)
	next := pgtest.Standby(t, old, "next", localpg.Options{Settings: pgtest.SlotSync(t, old)})
	f.awaitSQL(standbyFollows)
	f.awaitSlotOn(next)
	f.exec("alter system set primary_conninfo = '" + next.URL("postgres") + "'")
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
	f.url = old.URL("postgres")
	for range 15 {
		if needs, _ := f.db.Needs(f.ctx); len(needs) > 0 || ask[bool](f, "select count(plugin) = 0 from pg_replication_slots") {
			return
		}
		time.Sleep(time.Second)
	}
	t.Error("the standby keeps the slot, and nobody is told")
}
