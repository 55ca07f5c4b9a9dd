package tail_test

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/epochs"
	"github.com/levada-sync/levada/internal/pg/harness"
	"github.com/levada-sync/levada/internal/pg/restore"
	"github.com/levada-sync/levada/internal/pg/tail"
)

// holdSlotAt makes the test binary a tailer, so that a test can kill or freeze it.
const holdSlotAt = "LEVADA_TEST_HOLD_SLOT"

func holdSlot(url string) error {
	db, err := pg.New(url, harness.Tables("t"), nil)
	if err != nil {
		return err
	}
	tail, err := tail.NewSource(db).Tail(context.Background(), tail.Options{})
	if err != nil {
		return err
	}
	fmt.Println("holding")
	for {
		if _, err := tail.Next(context.Background()); err != nil {
			return err
		}
	}
}

func TestSlotIsTakenFromAKilledOrFrozenHolder(t *testing.T) {
	t.Parallel()
	f := harness.Follow(t, pgtest.Database(t, harness.SimpleTable), harness.Tables("t"))
	for _, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGSTOP} {
		f.Tail.Close()
		holder := exec.CommandContext(f.Ctx, os.Args[0])
		holder.Env, holder.Stderr = append(os.Environ(), holdSlotAt+"="+f.URL), t.Output()
		output, _ := holder.StdoutPipe()
		f.Must(holder.Start())
		_, err := bufio.NewReader(output).ReadString('\n')
		f.Must(err)

		f.Must(holder.Process.Signal(signal))
		start, epoch := time.Now(), f.Tail.Epoch().ID
		f.Exec("update t set v = repeat(md5(v), 500000)") // more than the frozen owner's socket takes
		f.Retail(tail.Options{})
		if took := time.Since(start); took > 5*time.Second || f.Tail.Epoch().ID != epoch {
			t.Fatalf("after %v, the slot was ours in %v, in the epoch %s", signal, took, f.Tail.Epoch().ID)
		}
		t.Logf("%v: %v", signal, time.Since(start))
		_ = holder.Process.Signal(syscall.SIGCONT)
		_ = holder.Wait() // once awake, it must find out and exit
		f.Must(f.Ctx.Err())
		f.Verify()
	}
}

func TestSlowCallerKeepsTheSlot(t *testing.T) {
	t.Parallel()
	f := harness.Follow(t, pgtest.Database(t, harness.SimpleTable), harness.Tables("t")).WithRealLease()
	f.Source.SetSilence(3 * time.Second) // shorter than the caller's pause
	f.Retail(tail.Options{})
	f.Exec(`do $$ begin for i in 3..1000 loop
		insert into t values (i, repeat(md5(i::text), 1000)); commit; end loop; end $$`)
	f.AwaitSQL(fmt.Sprintf(`exists (select from pg_stat_replication
		where pid = %d and reply_time > backend_start + 2 * interval '%s')`, f.Tail.Status().Sender, f.DB.LockTimeout()))
	if !f.Tail.Buffered() {
		t.Fatal("nothing is buffered")
	}
	f.Verify()
}

// forgetful is a connection that a firewall may forget, after which nothing crosses it in either direction.
type forgetful struct {
	net.Conn
	forgotten atomic.Bool
}

func (c *forgetful) Write(data []byte) (int, error) {
	if c.forgotten.Load() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func (c *forgetful) Read(into []byte) (int, error) {
	for {
		n, err := c.Conn.Read(into)
		if !c.forgotten.Load() || errors.Is(err, net.ErrClosed) || errors.Is(err, os.ErrDeadlineExceeded) {
			return n, err
		}
		time.Sleep(time.Millisecond)
	}
}

// The stream's own patience is made so long that only asking Postgres can end these Tails.
func TestATailEndsWhenAFirewallForgetsOneOfItsConnections(t *testing.T) {
	t.Parallel()
	f := harness.Follow(t, pgtest.Database(t, harness.SimpleTable), harness.Tables("t")).WithRealLease()
	f.Tail.Close()
	f.Source.SetSilence(time.Hour)
	f.DB.Config.DialFunc = pg.Watching(func(ctx context.Context, network, addr string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, addr)
		return &forgetful{Conn: conn}, err
	})
	for name, connOf := range map[string]func() net.Conn{
		"stream":  func() net.Conn { return f.Tail.Stream().Socket },
		"fence":   func() net.Conn { return f.Tail.Guard().Fence().Control().Conn.PgConn().Conn() },
		"watcher": func() net.Conn { return f.Tail.Guard().Watcher().PgConn().Conn() },
	} {
		f.WantSameEpoch()
		pg.Watched(connOf()).Conn.(*forgetful).forgotten.Store(true)
		start := time.Now()
		_, err := f.UntilFailure()
		f.WantError(err, pg.ErrSilent)
		t.Logf("%s: %v", name, time.Since(start))
	}
	f.WantSameEpoch()
}

func TestAFillGoesOnAfterAFirewallHasForgottenItsConnection(t *testing.T) {
	t.Parallel()
	f := harness.Follow(t, pgtest.Database(t, harness.SimpleTable, "insert into t select generate_series(100, 200)"), harness.Tables("t"))
	f.Tail.Close()
	f.DB.Config.DialFunc = pg.Watching(func(ctx context.Context, network, addr string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, addr)
		return &forgetful{Conn: conn}, err
	})
	f.WantSameEpoch()
	pg.Watched(f.Tail.Guard().Reconciler().PgConn().Conn()).Conn.(*forgetful).forgotten.Store(true)
	f.Exec("alter table t add r float8 default random()")
	start := time.Now()
	_, err := f.UntilFailure()
	f.WantError(err, pg.ErrSilent)
	t.Logf("given up after %v", time.Since(start))
	f.WantSameEpoch()
	if columns := harness.ColumnsOf(f.Schema.Table("t")); !strings.Contains(columns, " r") {
		t.Errorf("the new column never came: %s", columns)
	}
}

func TestEpochSurvivesRestartsAndCrashes(t *testing.T) {
	t.Parallel()
	f, server := harness.FollowServer(t, localpg.Options{})
	for i, stop := range []func(){server.Shutdown, server.Kill, server.Kill} {
		f.Exec(fmt.Sprintf("insert into t values (%d)", 10+i))
		f.CatchUp()
		f.Tail.Confirm(f.Version)
		f.Exec(fmt.Sprintf("insert into t values (%d)", 20+i))
		start := time.Now()
		stop()
		if time.Since(start) > 20*time.Second {
			t.Fatal("the tail held up the shutdown")
		}
		if _, err := f.UntilFailure(); errors.Is(err, pg.ErrEpochEnded) {
			t.Fatal(err)
		}
		f.Must(server.Restart(f.Ctx))
		f.WantSameEpoch()
	}
}

func TestInvalidatedSlotLeavesAGap(t *testing.T) {
	t.Parallel()
	f, _ := harness.FollowServer(t, localpg.Options{Settings: map[string]string{"max_slot_wal_keep_size": "1MB"}})
	f.Tail.Close()
	f.Await("the slot is lost", func() bool {
		f.Exec("update t set v = v || 'x'", "select pg_switch_wal()", "checkpoint")
		return harness.Ask[bool](f, "select wal_status = 'lost' from pg_replication_slots")
	})
	f.WantGap(tail.Options{})
}

// A disk that is put back has the old system id, timeline, slot and epoch. Only the lost commits can tell.
func TestDiskPutBackStartsAnEpoch(t *testing.T) {
	t.Parallel()
	f, server := harness.FollowServer(t, localpg.Options{})
	putBack := func() tail.Options {
		saved := t.TempDir() + "/data"
		server.Shutdown()
		f.Must(exec.Command("cp", "-a", server.DataDir(), saved).Run())
		f.Must(server.Restart(f.Ctx))
		f.WantSameEpoch()
		f.Exec("create table filler as select generate_series(1, 5000)", "update t set v = 'lost'", "drop table filler")
		f.CatchUp()
		server.Kill()
		f.Must(errors.Join(os.RemoveAll(server.DataDir()), exec.Command("mv", saved, server.DataDir()).Run()))
		f.Must(server.Restart(f.Ctx))
		return tail.Options{SeenEpoch: f.Tail.Epoch().ID, SeenVersion: f.Version}
	}
	f.WantNewEpoch(putBack())

	seen := putBack()
	f.WantError(epochs.CheckCopy(f.Ctx, f.DB, seen.SeenEpoch, "", seen.SeenVersion), pg.ErrEpochEnded)
	f.WantNewEpoch(tail.Options{})

	seen = putBack()
	f.Exec("create table past_it as select generate_series(1, 20000)", "update t set v = 'new'")
	f.Retail(seen)
	ops, err := f.UntilFailure()
	f.WantError(err, pg.ErrEpochEnded)
	if len(ops) > 0 {
		t.Fatalf("went on to %+v", ops)
	}
	f.WantNewEpoch(tail.Options{})
}

func TestClonedDatabaseHasItsOwnEpoch(t *testing.T) {
	t.Parallel()
	server := pgtest.Server(t, localpg.Options{})
	url, err := server.CreateDatabase(t.Context(), "original")
	if err != nil {
		t.Fatal(err)
	}
	pgtest.Exec(t, url, harness.SimpleTable)
	f := harness.Follow(t, url, harness.Tables("t"))
	f.Tail.Close()
	pgtest.Exec(t, server.URL("postgres"), "create database clone template original")
	f.URL = server.URL("clone")
	f.Use(harness.New(t, f.URL, harness.Tables("t")).DB)
	_, err = epochs.Current(f.Ctx, f.DB)
	f.WantError(err, epochs.ErrNoEpoch, "restored or copied")
	f.WantResumed(restore.Ending{}, false)
	f.WantNewEpoch(tail.Options{})
}

func TestTailStopsRatherThanCountAsAStandby(t *testing.T) {
	t.Parallel()
	f, _ := harness.FollowServer(t, localpg.Options{})
	f.Set("synchronous_standby_names", "*")
	_, err := f.UntilFailure()
	f.WantError(err, pg.ErrSetup, "list the real standbys")
	_, err = f.Source.Tail(f.Ctx, tail.Options{})
	f.WantError(err, pg.ErrSetup, "list the real standbys")
}

// withStandby gives the server a synchronous standby, and the fixture a URL that names both.
func withStandby(f *harness.Fixture, primary *localpg.Server, settings map[string]string) *localpg.Server {
	standby := pgtest.Standby(f.TB, primary, "second", localpg.Options{Settings: settings})
	f.Set("synchronous_standby_names", "second")
	f.Exec("checkpoint") // commits begin to wait only once the checkpointer has read the setting
	f.AwaitSQL("synchronous from levada.epoch")
	both := strings.Replace(f.URL, "@", fmt.Sprintf("@127.0.0.1:%d,", standby.Port()), 1)
	f.Use(harness.New(f.TB, both, harness.Tables("t")).DB)
	f.WantSameEpoch()
	return standby
}

// commitAlone makes a commit that only the primary has, and waits until the tailer has been sent it.
func commitAlone(f *harness.Fixture, standby *localpg.Server) (before uint64) {
	standby.Kill()
	before = harness.Ask[uint64](f, "select pg_current_wal_insert_lsn() - '0/0'")
	f.Exec("set synchronous_commit = local", "insert into t values (666)")
	f.AwaitSQL(fmt.Sprintf("sent_lsn - '0/0' >= %d from pg_stat_replication where pid = %d",
		harness.Ask[uint64](f, "select pg_current_wal_lsn() - '0/0'"), f.Tail.Status().Sender))
	return before
}

// awaitStuck returns once the Tail's fence waits for a synchronous standby.
func awaitStuck(f *harness.Fixture) {
	f.Helper()
	f.AwaitFencer("wait_event = 'SyncRep'")
}

func failOver(f *harness.Fixture, primary, standby *localpg.Server) {
	before := commitAlone(f, standby)
	awaitStuck(f)
	primary.Kill()
	if ops, _ := f.UntilFailure(); f.Version > before {
		f.Fatalf("delivered %+v, which the standby lacks", ops)
	}
	f.Must(standby.Restart(f.Ctx))
	f.Must(standby.Promote(f.Ctx))
	f.URL = standby.URL("postgres")
	f.Exec("insert into t values (4)")
	_, err := epochs.Current(f.Ctx, f.DB)
	f.WantError(err, epochs.ErrNoEpoch)
}

func TestNothingIsShownBeforeTheStandbyHasIt(t *testing.T) {
	t.Parallel()
	f, primary := harness.FollowServer(t, localpg.Options{})
	standby := withStandby(f, primary, nil)
	before := commitAlone(f, standby)
	awaitStuck(f)
	f.Exec("select pg_cancel_backend(pid) from pg_stat_activity where wait_event = 'SyncRep'")
	if ops, _ := f.UntilFailure(); f.Version > before {
		t.Fatalf("a cancelled wait let through %+v", ops)
	}

	copied := make(chan error, 1)
	go func() {
		_, _, _, err := f.Snapshot()
		copied <- err
	}()
	f.AwaitSQL("count(*) > 0 from pg_stat_activity where wait_event = 'SyncRep' and application_name = 'levada-copy'")
	f.Must(standby.Restart(f.Ctx))
	f.Must(<-copied)
	f.WantSameEpoch()
}

func TestFailoverWithoutTheSlotStartsAnEpoch(t *testing.T) {
	t.Parallel()
	f, primary := harness.FollowServer(t, localpg.Options{})
	standby := withStandby(f, primary, nil)
	f.Exec("insert into t values (3)")
	f.CatchUp()
	failOver(f, primary, standby)
	f.WantNewEpoch(tail.Options{})
	if len(f.Copy) != 4 {
		t.Fatalf("%d rows", len(f.Copy))
	}
}

// followPostgres17 installs that in the checkout if need be.
func followPostgres17(t *testing.T) (*harness.Fixture, *localpg.Server) {
	script := exec.Command("../../../scripts/postgres.sh", "17")
	script.Stderr = t.Output()
	bin, err := script.Output()
	if err != nil {
		t.Fatal(err)
	}
	return harness.FollowServer(t, localpg.Options{Bin: strings.TrimSpace(string(bin))})
}

func followWithFailoverSlot(t *testing.T) (f *harness.Fixture, primary, standby *localpg.Server) {
	f, primary = followPostgres17(t)
	standby = withStandby(f, primary, pgtest.SlotSync(t, primary))
	awaitSlotOn(f, standby)
	return f, primary, standby
}

func awaitSlotOn(f *harness.Fixture, standby *localpg.Server) {
	onStandby := harness.New(f.TB, standby.URL("postgres"), nil)
	f.Await("the standby has the slot", func() bool {
		f.Exec("select pg_log_standby_snapshot()")
		f.CatchUp()
		f.Tail.Confirm(f.Version)
		return harness.Ask[bool](onStandby, "select exists (select from pg_replication_slots where synced and not temporary)")
	})
}

func TestFailoverSlotKeepsTheEpochUnlessCommitsWereLost(t *testing.T) {
	t.Parallel()
	f, primary, standby := followWithFailoverSlot(t)
	f.Exec("insert into t values (3)")
	f.CatchUp()
	failOver(f, primary, standby)
	f.WantSameEpoch()
	if len(f.Copy) != 4 {
		t.Fatalf("%d rows", len(f.Copy))
	}

	f, primary, standby = followWithFailoverSlot(t)
	f.Tail.Close()
	f.DB.FailoverMayLoseWrites = true
	f.WantSameEpoch()
	standby.Kill()
	f.Set("synchronous_standby_names", "") // as a cluster manager does when it loses the standby
	f.Exec("insert into t values (666)")
	f.CatchUp()
	primary.Kill()
	f.Must(standby.Restart(f.Ctx))
	f.Must(standby.Promote(f.Ctx))
	f.URL = standby.URL("postgres")
	f.Exec("create table past_it as select generate_series(1, 20000)")
	f.WantNewEpoch(tail.Options{SeenEpoch: f.Tail.Epoch().ID, SeenVersion: f.Version})
}
