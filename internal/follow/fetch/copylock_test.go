package fetch

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/levada-sync/levada/internal/changelog"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/dev/logtest"
	"github.com/levada-sync/levada/internal/follow/feed"
	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/epochs"
	"github.com/levada-sync/levada/internal/pg/install"
	"github.com/levada-sync/levada/internal/pg/snapshot"
	"github.com/levada-sync/levada/internal/store"
)

func TestATurnOutlastsAChangeOfTailersButNoCut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var silentChecks, unlocked atomic.Bool
		defer keepLock(func() { unlocked.Store(true) }, func() bool { return !silentChecks.Load() })()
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

// The test is the other node. It has the turn for a while, and goes without ever having a copy.
func TestNoCopyIsAwaitedFromANodeThatIsGone(t *testing.T) {
	ctx, url, logger := t.Context(), pgtest.Database(t), logtest.New(t)
	pgtest.Exec(t, url, "create table item (id int8 primary key)")
	database := func() *pg.DB {
		db, err := pg.New(url, []pg.Table{{Name: "item"}}, nil)
		must(t, err)
		return db
	}
	_, err := install.New(database()).Install(ctx)
	must(t, err)
	server, err := changelog.StartServer(changelog.ServerConfig{Dir: t.TempDir(), Logger: logger})
	must(t, err)
	t.Cleanup(server.Close)
	log, err := changelog.Connect(changelog.Config{Server: server, Logger: logger})
	must(t, err)
	t.Cleanup(log.Close)
	var tailer sync.WaitGroup
	t.Cleanup(tailer.Wait)
	tailer.Go(func() {
		changelog.RunTailer(ctx, changelog.TailerConfig{Log: log, Installation: install.New(database())})
	})

	config := Config{Dir: t.TempDir(), Upstream: database(), Log: log, Began: func(store.Origin) {}, Logger: logger}
	config.Copy, err = store.Open(config.Dir)
	must(t, err)
	defer config.Copy.Close()
	var origin store.Origin
	await(t, "an epoch", func() bool {
		origin.Epoch, err = epochs.Current(ctx, config.Upstream)
		return err == nil
	})
	r, err := New(config).newSearch(origin, nil, feed.ErrNewEpoch)
	must(t, err)

	leave, err := snapshot.TryLockCopy(ctx, database(), func() {})
	must(t, err)
	await(t, "the node to be refused the turn", func() bool {
		_, obstacle, err := r.step(ctx)
		must(t, err)
		return errors.Is(obstacle, snapshot.ErrCopyBusy)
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

func TestMain(m *testing.M) { pgtest.Main(m) }

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func await(t testing.TB, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(2 * time.Minute); !done(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting for %s", what)
		}
	}
}
