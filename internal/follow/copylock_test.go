package follow

import (
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/levada-sync/levada/internal/changelog"
	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/pg/upstream"
)

// The test is the other node. It has the turn for a while, and goes without ever having a copy.
func TestNoCopyIsAwaitedFromANodeThatIsGone(t *testing.T) {
	w, ctx := newWorld(t, 1), t.Context()
	f, err := Open(Config{Dir: t.TempDir(), Upstream: database(w.url), Log: w.connect(), Logger: testLogger(t)})
	must(t, err)
	defer f.Close()
	current, err := f.awaitPostgres(ctx)
	must(t, err)
	r, err := f.newReplacement(current, ErrNewEpoch)
	must(t, err)

	leave, err := database(w.url).TryLockCopy(ctx, func() {})
	must(t, err)
	await(t, "the node to be refused the turn", func() bool {
		_, obstacle, err := r.step(ctx)
		must(t, err)
		return errors.Is(obstacle, upstream.ErrCopyBusy)
	})
	leave()
	await(t, "the node to copy", func() bool {
		releaseCopyLock, obstacle, err := r.step(ctx)
		must(t, err)
		if releaseCopyLock != nil {
			releaseCopyLock()
		} else if obstacle == nil {
			t.Fatalf("it would ask %d times more", r.pollsLeft)
		}
		return releaseCopyLock != nil
	})
}

// It has a server of its own, since its open transaction would hold up every other test's copy.
func TestANodeThatIsCutOffFromTheLogGivesUpItsTurn(t *testing.T) {
	t.Parallel()
	w := startWorld(t, pgtest.Server(t, localpg.Options{}).URL("postgres"), 3)
	await(t, "an epoch", func() bool { return w.number("select count(id) from levada.epoch") == 1 })
	open := pgtest.Connect(t, w.url)
	_, err := open.Exec(t.Context(), "begin; select pg_current_xact_id()")
	must(t, err)
	only := "nats://" + w.servers[0].role.Listen
	log, err := changelog.Connect(changelog.Config{URLs: only, Secret: clusterSecret, Logger: testLogger(t)})
	must(t, err)
	t.Cleanup(log.Close)
	startNode(t, w.url, t.TempDir(), log)
	await(t, "its copy to begin", func() bool {
		return w.number(`select count(*) from pg_replication_slots where slot_name like 'levada\_copy\_%'`) > 0
	})
	w.servers[0].kill()
	_, err = open.Exec(t.Context(), "commit")
	must(t, err)
	w.current()
}

func TestATurnOutlastsAChangeOfTailersButNoCut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var silentChecks, unlocked atomic.Bool
		defer holdCopyLock(func() { unlocked.Store(true) }, func() bool { return !silentChecks.Load() })()
		for range 3 {
			silentChecks.Store(true)
			time.Sleep(4 * time.Second)
			silentChecks.Store(false)
			time.Sleep(time.Minute)
		}
		if unlocked.Load() {
			t.Fatal("the turn ended while a tailer was heard")
		}
		silentChecks.Store(true)
		time.Sleep(6 * time.Second)
		if !unlocked.Load() {
			t.Fatal("the turn goes on")
		}
	})
}
