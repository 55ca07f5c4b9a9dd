package tail_test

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
	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/harness"
	"github.com/levada-sync/levada/internal/pg/inspect"
)

// switchOver stops the tailer, and makes the old primary a standby. It streams from the new one only if it follows.
func switchOver(t *testing.T, follows bool) (f *harness.Fixture, old *localpg.Server) {
	t.Parallel()
	f, old = followPostgres17(t)
	next := pgtest.Standby(t, old, "next", localpg.Options{Settings: pgtest.SlotSync(t, old)})
	f.AwaitSQL(harness.StandbyFollows)
	awaitSlotOn(f, next)
	f.AwaitSQL("count(*) = 1 from levada.slot_host")
	if follows {
		f.Exec("alter system set primary_conninfo = '" + next.URL("postgres") + "'")
	}
	f.CatchUp()
	f.Tail.Close()
	old.Shutdown()
	f.Must(next.Promote(f.Ctx))
	f.Must(os.WriteFile(filepath.Join(old.DataDir(), "standby.signal"), nil, 0o644))
	f.Must(old.Restart(f.Ctx))
	f.URL = next.URL("postgres")
	return f, old
}

func followTheNewPrimaryAlone(f *harness.Fixture) {
	f.Use(harness.New(f.TB, f.URL, harness.Tables("t")).DB)
	say(f, "never", "name:walreceiver")
	f.WantSameEpoch()
}

func slotNeed(f *harness.Fixture) (need pg.Need, found bool) {
	needs, err := inspect.Needs(f.Ctx, f.Installation)
	f.Must(err)
	if i := slices.IndexFunc(needs, func(n pg.Need) bool { return n.Kind == "slot" }); i >= 0 {
		return needs[i], true
	}
	return need, false
}

func TestASlotThatIsLeftOnAStandbyOutsideTheURLIsDropped(t *testing.T) {
	f, old := switchOver(t, true)
	followTheNewPrimaryAlone(f)
	f.AwaitSQL("count(*) = 0 from levada.slot_host where timeline = 1")
	if need, found := slotNeed(f); found {
		t.Error(need)
	}
	if f.URL = old.URL("postgres"); !harness.Ask[bool](f, "select count(plugin) = 0 from pg_replication_slots") {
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
			f.Exec("set synchronous_commit = local; update levada.slot_host set " + change)
			followTheNewPrimaryAlone(f)
			need, found := slotNeed(f)
			for ; !found; need, found = slotNeed(f) {
				time.Sleep(50 * time.Millisecond)
			}
			onStandby, rest, _ := strings.Cut(need.Command, " on that standby")
			_, rest, _ = strings.Cut(rest, "then ")
			f.Exec(strings.TrimSuffix(rest, " on the primary"))
			if need, found := slotNeed(f); found {
				t.Error(need)
			}
			f.URL = old.URL("postgres")
			f.Exec(onStandby)
			f.AwaitSQL("count(plugin) = 0 from pg_replication_slots")
		})
	}
}
