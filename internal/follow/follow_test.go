package follow

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/changelog"
	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/pg/install"
	"github.com/levada-sync/levada/internal/store"
)

func TestAloneCopiesFollowsAndContinuesFromDisk(t *testing.T) {
	t.Parallel()
	w, dir := installedWorld(t, pgtest.Database(t)), t.TempDir()
	w.write(5 * time.Millisecond)
	n, stop := w.alone(dir)
	n.awaitCount(1)
	n.awaitCount(w.grow(1))
	n.want(0, 1, 0)
	stop()

	missed := w.grow(20000)
	n, _ = w.alone(dir)
	if s := n.awaitCount(w.grow(1)); s.begunAt < missed {
		t.Errorf("began with %d rows, though there were %d before it started", s.begunAt, missed)
	}
	n.want(0, 0, 0)
}

func TestPostgresRestartOnlyDelaysTicks(t *testing.T) {
	t.Parallel()
	postgres := pgtest.Server(t, localpg.Options{})
	w := installedWorld(t, postgres.URL("postgres"))
	n, _ := w.alone(t.TempDir())
	n.awaitCount(1)
	for _, stop := range []func(){postgres.Shutdown, postgres.Kill} {
		n.awaitCount(w.grow(1))
		stop()
		await(t, "the node to know that it is behind", func() bool { return n.Behind() > time.Second })
		must(t, postgres.Restart(t.Context()))
		n.awaitCount(w.grow(1))
		await(t, "the node to know that it is current", func() bool { return n.Behind() < time.Second })
	}
	n.want(0, 1, 0)
}

func TestFailoverToASynchronousStandbyTakesNothingBack(t *testing.T) {
	t.Parallel()
	primary := pgtest.Server(t, localpg.Options{})
	standby := pgtest.Standby(t, primary, "spare", localpg.Options{})
	url := fmt.Sprintf("postgres://postgres@127.0.0.1:%d,127.0.0.1:%d/postgres", primary.Port(), standby.Port())
	pgtest.Exec(t, url, "alter system set synchronous_standby_names = 'spare'", "select pg_reload_conf()")
	w := installedWorld(t, url)
	n, _ := w.alone(t.TempDir())
	n.awaitCount(1)
	safe := n.awaitCount(w.grow(1))

	standby.Shutdown()
	pgtest.Exec(t, url, "set synchronous_commit = local; select grow(1000)")
	await(t, "the node to fall behind", func() bool { return n.Behind() > 2*time.Second })
	primary.Kill()
	if shown := n.state().count; shown != safe.count {
		t.Fatalf("showed %d rows, of which the standby has %d", shown, safe.count)
	}
	must(t, standby.Restart(t.Context()))
	must(t, standby.Promote(t.Context()))
	if s := n.awaitCount(w.grow(1)); s.count != safe.count+1 || s.epoch != safe.epoch || len(s.ends) > 0 {
		t.Errorf("%d rows in epoch %s, after %d in %s, having ended for %v", s.count, s.epoch, safe.count, safe.epoch, s.ends)
	}
}

func TestStaleTailerCannotEndAnEpoch(t *testing.T) {
	w := newWorld(t, 1)
	bus := w.connect().Bus()
	live, err := bus.SubscribeSync("levada.live")
	must(t, err)
	stale, err := live.NextMsg(time.Minute)
	must(t, err)
	must(t, live.Unsubscribe())
	n := w.current()
	pgtest.Exec(t, w.url, "insert into levada.ended (reason) values ('a test')")
	await(t, "the new epoch", func() bool { s := n.state(); return s.running && len(s.ends) == 1 })
	for began := time.Now(); time.Since(began) < 2500*time.Millisecond; {
		must(t, bus.Publish(stale.Subject, stale.Data))
		n.awaitCount(w.grow(1))
	}
	n.want(1, 2, 0)
}

func TestWrongFolderDatabaseOrLogIsRefused(t *testing.T) {
	w := newWorld(t, 1)
	n, other := w.current(), installedWorld(t, pgtest.Database(t))
	w.awaitConfirmed(n.state().version) // so the stream exists
	if _, err := Open(Config{Dir: n.dir}); !errors.Is(err, store.ErrLocked) {
		t.Errorf("a folder in use: %v", err)
	}
	n.stop()
	astray := startNode(t, other.url, n.dir, w.connect())
	if err := <-astray.done; !errors.Is(err, ErrWrongDatabase) {
		t.Errorf("another database's folder: %v", err)
	}
	astray.stop()
	if err := <-startNode(t, other.url, t.TempDir(), w.connect()).done; !errors.Is(err, changelog.ErrWrongLog) {
		t.Errorf("a node on another database's log: %v", err)
	}
	err := changelog.RunTailer(t.Context(), changelog.TailerConfig{Log: w.connect(), Installation: install.New(database(other.url))})
	if !errors.Is(err, changelog.ErrWrongLog) {
		t.Errorf("a tailer on another database's log: %v", err)
	}
	n = w.restart(n)
	n.awaitCount(w.grow(1))
	n.want(0, 0, 0)
}

func ruin(t *testing.T, dir string) {
	must(t, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		return os.WriteFile(path, []byte("rubbish"), 0o600)
	}))
}

func TestAloneOutlivesARuinedLog(t *testing.T) {
	t.Parallel()
	w, dir := installedWorld(t, pgtest.Database(t)), t.TempDir()
	n, stop := w.alone(dir)
	w.awaitConfirmed(n.awaitCount(1).version)
	stop()
	ruin(t, dir+"/log")
	n, _ = w.alone(dir)
	w.awaitConfirmed(n.awaitCount(w.grow(1)).version)
	n.want(0, 0, 0)
}

func TestPrivateLogIsRefusedBesideAnotherTailer(t *testing.T) {
	w := newWorld(t, 1)
	w.current()
	server, err := changelog.StartServer(changelog.ServerConfig{Dir: t.TempDir(), Logger: testLogger(t)})
	must(t, err)
	defer server.Close()
	log, err := changelog.Connect(changelog.Config{Server: server, Logger: testLogger(t)})
	must(t, err)
	defer log.Close()
	err = changelog.RunTailer(t.Context(), changelog.TailerConfig{Log: log, Installation: install.New(database(w.url))})
	if !errors.Is(err, changelog.ErrTailerElsewhere) {
		t.Fatal(err)
	}
}

func TestDamagedCopyIsReplacedByACheckpoint(t *testing.T) {
	w := newWorld(t, 1)
	w.write(5 * time.Millisecond)
	source, n := w.current(), w.current()
	n.ReportDamage(errors.New("a read failed"))
	await(t, "a new run", func() bool { s := n.state(); return s.running && len(s.ends) == 1 })
	n.awaitCount(w.grow(1))
	n.want(1, 0, 2)

	n.stop()
	ruin(t, n.dir)
	n = w.restart(n)
	n.awaitCount(w.grow(1))
	n.want(0, 0, 1)
	source.want(0, 1, 0)
}

func TestARestartKeepsTheCopy(t *testing.T) {
	w := newWorld(t, 1)
	n := w.current()
	n.Restart(errors.New("the sink has failed"))
	await(t, "a new run", func() bool { s := n.state(); return s.running && len(s.ends) == 1 })
	n.awaitCount(w.grow(1))
	n.want(1, 1, 0)
}
