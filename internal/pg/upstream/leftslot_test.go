package upstream

import (
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
)

// switchOver stops the tailer, and makes the old primary a standby. It streams from the new one only if it follows.
func switchOver(t *testing.T, follows bool) (f *fixture, old *localpg.Server) {
	t.Parallel()
	f, old = followPostgres17(t)
	next := pgtest.Standby(t, old, "next", localpg.Options{Settings: pgtest.SlotSync(t, old)})
	f.awaitSQL(standbyFollows)
	f.awaitSlotOn(next)
	f.awaitSQL("count(*) = 1 from levada.slot_host")
	if follows {
		f.exec("alter system set primary_conninfo = '" + next.URL("postgres") + "'")
	}
	f.catchUp()
	f.tail.Close()
	old.Shutdown()
	f.must(next.Promote(f.ctx))
	f.must(os.WriteFile(filepath.Join(old.DataDir(), "standby.signal"), nil, 0o644))
	f.must(old.Restart(f.ctx))
	f.url = next.URL("postgres")
	return f, old
}

func (f *fixture) followTheNewPrimaryAlone() {
	f.db = newFixture(f.TB, f.url, tables("t")).db
	f.say("never", "name:walreceiver")
	f.wantSameEpoch()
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
	f, old := switchOver(t, true)
	f.followTheNewPrimaryAlone()
	f.awaitSQL("count(*) = 0 from levada.slot_host where timeline = 1")
	if need, found := f.slotNeed(); found {
		t.Error(need)
	}
	if f.url = old.URL("postgres"); !ask[bool](f, "select count(plugin) = 0 from pg_replication_slots") {
		t.Error("the standby keeps the slot")
	}
}

func TestASlotThatIsLeftOutOfReachIsReportedWithCommandsThatEndIt(t *testing.T) {
	stranger := httptest.NewServer(http.NotFoundHandler())
	t.Cleanup(stranger.Close)
	_, port, _ := net.SplitHostPort(stranger.Listener.Addr().String())
	for name, change := range map[string]string{"behind a proxy": "direct = false", "where the login fails": "port = " + port} {
		t.Run(name, func(t *testing.T) {
			f, old := switchOver(t, true)
			f.exec("set synchronous_commit = local; update levada.slot_host set " + change)
			f.followTheNewPrimaryAlone()
			need, found := f.slotNeed()
			for ; !found; need, found = f.slotNeed() {
				time.Sleep(50 * time.Millisecond)
			}
			onStandby, rest, _ := strings.Cut(need.Command, " on that standby")
			_, rest, _ = strings.Cut(rest, "then ")
			f.exec(strings.TrimSuffix(rest, " on the primary"))
			if need, found := f.slotNeed(); found {
				t.Error(need)
			}
			f.url = old.URL("postgres")
			f.exec(onStandby)
			f.awaitSQL("count(plugin) = 0 from pg_replication_slots")
		})
	}
}
