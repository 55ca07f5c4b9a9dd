package upstream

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
)

// holdSlotAt makes the test binary a tailer, so that a test can kill or freeze it.
const holdSlotAt = "LEVADA_TEST_HOLD_SLOT"

func holdSlot(url string) error {
	db, err := New(url, tables("t"), nil)
	if err != nil {
		return err
	}
	tail, err := db.Tail(context.Background(), TailOptions{})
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
	f := follow(t, pgtest.Database(t, simpleTable), tables("t"))
	for _, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGSTOP} {
		f.tail.Close()
		holder := exec.CommandContext(f.ctx, os.Args[0])
		holder.Env, holder.Stderr = append(os.Environ(), holdSlotAt+"="+f.url), t.Output()
		output, _ := holder.StdoutPipe()
		f.must(holder.Start())
		_, err := bufio.NewReader(output).ReadString('\n')
		f.must(err)

		f.must(holder.Process.Signal(signal))
		start, epoch := time.Now(), f.tail.Epoch().ID
		f.exec("update t set v = repeat(md5(v), 500000)") // more than the frozen holder's socket takes
		f.retail(TailOptions{})
		if took := time.Since(start); took > 5*time.Second || f.tail.Epoch().ID != epoch {
			t.Fatalf("after %v, the slot was ours in %v, in the epoch %s", signal, took, f.tail.Epoch().ID)
		}
		t.Logf("%v: %v", signal, time.Since(start))
		_ = holder.Process.Signal(syscall.SIGCONT)
		_ = holder.Wait() // once awake, it must find out and exit
		f.must(f.ctx.Err())
		f.verify()
	}
}

func TestSlowCallerKeepsTheSlot(t *testing.T) {
	t.Parallel()
	f := follow(t, pgtest.Database(t, simpleTable), tables("t"))
	f.db.silence = 3 * time.Second // shorter than the caller's pause
	f.retail(TailOptions{})
	f.exec(`do $$ begin for i in 3..1000 loop
		insert into t values (i, repeat(md5(i::text), 1000)); commit; end loop; end $$`)
	f.awaitSQL(fmt.Sprintf(`exists (select from pg_stat_replication
		where pid = %d and reply_time > backend_start + 2 * interval '%s')`, f.tail.stream.PID, holderTimeout))
	if !f.tail.Buffered() {
		t.Fatal("nothing is buffered")
	}
	f.verify()
}

func TestTailGivesUpOnASilentPostgres(t *testing.T) {
	t.Parallel()
	f := follow(t, pgtest.Database(t, simpleTable), tables("t"))
	f.db.silence = time.Second
	f.retail(TailOptions{})
	sender := int(f.tail.stream.PID)
	isIdle := func() bool {
		return ask[bool](f, "select count(*) > 0 from pg_stat_activity where pid = $1 and wait_event_type in ('Client', 'Activity')", sender)
	}
	// One that is stopped amid its work looks like one that is still at work, for which a Tail waits.
	f.await("the sender has stopped while it was idle", func() bool {
		if !isIdle() {
			return false
		}
		if f.must(syscall.Kill(sender, syscall.SIGSTOP)); isIdle() {
			return true
		}
		f.must(syscall.Kill(sender, syscall.SIGCONT))
		return false
	})
	_, err := f.untilFailure()
	f.must(syscall.Kill(sender, syscall.SIGCONT))
	f.wantError(err, os.ErrDeadlineExceeded)
	f.db.silence = silenceTimeout
	f.wantSameEpoch()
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
	f := follow(t, pgtest.Database(t, simpleTable), tables("t"))
	f.tail.Close()
	f.db.silence = time.Hour
	f.db.connector.config.DialFunc = watching(func(ctx context.Context, network, addr string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, addr)
		return &forgetful{Conn: conn}, err
	})
	for name, connOf := range map[string]func() net.Conn{
		"stream":  func() net.Conn { return f.tail.stream.Socket },
		"fence":   func() net.Conn { return f.tail.guard.fence.control.conn.PgConn().Conn() },
		"watcher": func() net.Conn { return f.tail.guard.watcher.PgConn().Conn() },
	} {
		f.wantSameEpoch()
		watched(connOf()).Conn.(*forgetful).forgotten.Store(true)
		start := time.Now()
		_, err := f.untilFailure()
		f.wantError(err, errSilent)
		t.Logf("%s: %v", name, time.Since(start))
	}
	f.wantSameEpoch()
}

func TestAFillGoesOnAfterAFirewallHasForgottenItsConnection(t *testing.T) {
	t.Parallel()
	f := follow(t, pgtest.Database(t, simpleTable, "insert into t select generate_series(100, 200)"), tables("t"))
	f.tail.Close()
	f.db.connector.config.DialFunc = watching(func(ctx context.Context, network, addr string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, addr)
		return &forgetful{Conn: conn}, err
	})
	f.wantSameEpoch()
	watched(f.tail.guard.reconciler.PgConn().Conn()).Conn.(*forgetful).forgotten.Store(true)
	f.exec("alter table t add r float8 default random()")
	start := time.Now()
	_, err := f.untilFailure()
	f.wantError(err, errSilent)
	t.Logf("given up after %v", time.Since(start))
	f.wantSameEpoch()
	if columns := columnsOf(f.schema.Table("t")); !strings.Contains(columns, " r") {
		t.Errorf("the new column never came: %s", columns)
	}
}

func followServer(t testing.TB, options localpg.Options) (*fixture, *localpg.Server) {
	server := pgtest.Server(t, options)
	pgtest.Exec(t, server.URL("postgres"), simpleTable)
	return follow(t, server.URL("postgres"), tables("t")), server
}

func (f *fixture) set(name, value string) {
	f.exec(fmt.Sprintf("alter system set %s = '%s'", name, value), "select pg_reload_conf()")
	f.awaitSQL(fmt.Sprintf("current_setting('%s') = '%s'", name, value))
}

func TestEpochSurvivesRestartsAndCrashes(t *testing.T) {
	t.Parallel()
	f, server := followServer(t, localpg.Options{})
	for i, stop := range []func(){server.Shutdown, server.Kill, server.Kill} {
		f.exec(fmt.Sprintf("insert into t values (%d)", 10+i))
		f.catchUp()
		f.tail.Confirm(f.version)
		f.exec(fmt.Sprintf("insert into t values (%d)", 20+i))
		start := time.Now()
		stop()
		if time.Since(start) > 20*time.Second {
			t.Fatal("the tail held up the shutdown")
		}
		if _, err := f.untilFailure(); errors.Is(err, ErrEpochEnded) {
			t.Fatal(err)
		}
		f.must(server.Restart(f.ctx))
		f.wantSameEpoch()
	}
}

func TestInvalidatedSlotLeavesAGap(t *testing.T) {
	t.Parallel()
	f, _ := followServer(t, localpg.Options{Settings: map[string]string{"max_slot_wal_keep_size": "1MB"}})
	f.tail.Close()
	f.await("the slot is lost", func() bool {
		f.exec("update t set v = v || 'x'", "select pg_switch_wal()", "checkpoint")
		return ask[bool](f, "select wal_status = 'lost' from pg_replication_slots")
	})
	f.wantGap(TailOptions{})
}

// A disk that is put back has the old system id, timeline, slot and epoch. Only the lost commits can tell.
func TestDiskPutBackStartsAnEpoch(t *testing.T) {
	t.Parallel()
	f, server := followServer(t, localpg.Options{})
	putBack := func() TailOptions {
		saved := t.TempDir() + "/data"
		server.Shutdown()
		f.must(exec.Command("cp", "-a", server.DataDir(), saved).Run())
		f.must(server.Restart(f.ctx))
		f.wantSameEpoch()
		f.exec("create table filler as select generate_series(1, 5000)", "update t set v = 'lost'", "drop table filler")
		f.catchUp()
		server.Kill()
		f.must(errors.Join(os.RemoveAll(server.DataDir()), exec.Command("mv", saved, server.DataDir()).Run()))
		f.must(server.Restart(f.ctx))
		return TailOptions{SeenEpoch: f.tail.Epoch().ID, SeenVersion: f.version}
	}
	f.wantNewEpoch(putBack())

	seen := putBack()
	f.wantError(f.db.CheckCopy(f.ctx, seen.SeenEpoch, "", seen.SeenVersion), ErrEpochEnded)
	f.wantNewEpoch(TailOptions{})

	seen = putBack()
	f.exec("create table past_it as select generate_series(1, 20000)", "update t set v = 'new'")
	f.retail(seen)
	ops, err := f.untilFailure()
	f.wantError(err, ErrEpochEnded)
	if len(ops) > 0 {
		t.Fatalf("went on to %+v", ops)
	}
	f.wantNewEpoch(TailOptions{})
}

func TestClonedDatabaseHasItsOwnEpoch(t *testing.T) {
	t.Parallel()
	server := pgtest.Server(t, localpg.Options{})
	url, err := server.CreateDatabase(t.Context(), "original")
	if err != nil {
		t.Fatal(err)
	}
	pgtest.Exec(t, url, simpleTable)
	f := follow(t, url, tables("t"))
	f.tail.Close()
	pgtest.Exec(t, server.URL("postgres"), "create database clone template original")
	f.url = server.URL("clone")
	f.db = newFixture(t, f.url, tables("t")).db
	_, err = f.db.CurrentEpoch(f.ctx)
	f.wantError(err, ErrNoEpoch, "restored or copied")
	f.wantResumed(Resumption{}, false)
	f.wantNewEpoch(TailOptions{})
}

func TestTailStopsRatherThanCountAsAStandby(t *testing.T) {
	t.Parallel()
	f, _ := followServer(t, localpg.Options{})
	f.set("synchronous_standby_names", "*")
	_, err := f.untilFailure()
	f.wantError(err, ErrSetup, "list the real standbys")
	_, err = f.db.Tail(f.ctx, TailOptions{})
	f.wantError(err, ErrSetup, "list the real standbys")
}

// withStandby gives the server a synchronous standby, and the fixture a URL that names both.
func (f *fixture) withStandby(primary *localpg.Server, settings map[string]string) *localpg.Server {
	standby := pgtest.Standby(f.TB, primary, "second", localpg.Options{Settings: settings})
	f.set("synchronous_standby_names", "second")
	f.exec("checkpoint") // commits begin to wait only once the checkpointer has read the setting
	f.awaitSQL("synchronous from levada.epoch")
	both := strings.Replace(f.url, "@", fmt.Sprintf("@127.0.0.1:%d,", standby.Port()), 1)
	f.db = newFixture(f.TB, both, tables("t")).db
	f.wantSameEpoch()
	return standby
}

// commitAlone makes a commit that only the primary has, and waits until the tailer has been sent it.
func (f *fixture) commitAlone(standby *localpg.Server) (before uint64) {
	standby.Kill()
	before = ask[uint64](f, "select pg_current_wal_insert_lsn() - '0/0'")
	f.exec("set synchronous_commit = local", "insert into t values (666)")
	f.awaitSQL(fmt.Sprintf("sent_lsn - '0/0' >= %d from pg_stat_replication where pid = %d",
		ask[uint64](f, "select pg_current_wal_lsn() - '0/0'"), f.tail.stream.PID))
	return before
}

// awaitStuck returns once the Tail's fence waits for a synchronous standby.
func (f *fixture) awaitStuck() {
	f.Helper()
	f.awaitSQL(fmt.Sprint("(wait_event = 'SyncRep') is true from pg_stat_activity where pid = ", f.tail.guard.fence.control.conn.PgConn().PID()))
}

func (f *fixture) failOver(primary, standby *localpg.Server) {
	before := f.commitAlone(standby)
	f.awaitStuck()
	primary.Kill()
	if ops, _ := f.untilFailure(); f.version > before {
		f.Fatalf("delivered %+v, which the standby lacks", ops)
	}
	f.must(standby.Restart(f.ctx))
	f.must(standby.Promote(f.ctx))
	f.url = standby.URL("postgres")
	f.exec("insert into t values (4)")
	_, err := f.db.CurrentEpoch(f.ctx)
	f.wantError(err, ErrNoEpoch)
}

func TestNothingIsShownBeforeTheStandbyHasIt(t *testing.T) {
	t.Parallel()
	f, primary := followServer(t, localpg.Options{})
	standby := f.withStandby(primary, nil)
	before := f.commitAlone(standby)
	f.awaitStuck()
	f.exec("select pg_cancel_backend(pid) from pg_stat_activity where wait_event = 'SyncRep'")
	if ops, _ := f.untilFailure(); f.version > before {
		t.Fatalf("a cancelled wait let through %+v", ops)
	}

	copied := make(chan error, 1)
	go func() {
		_, _, _, err := f.snapshot()
		copied <- err
	}()
	f.awaitSQL("count(*) > 0 from pg_stat_activity where wait_event = 'SyncRep' and application_name = 'levada-copy'")
	f.must(standby.Restart(f.ctx))
	f.must(<-copied)
	f.wantSameEpoch()
}

func TestFailoverWithoutTheSlotStartsAnEpoch(t *testing.T) {
	t.Parallel()
	f, primary := followServer(t, localpg.Options{})
	standby := f.withStandby(primary, nil)
	f.exec("insert into t values (3)")
	f.catchUp()
	f.failOver(primary, standby)
	f.wantNewEpoch(TailOptions{})
	if len(f.copy) != 4 {
		t.Fatalf("%d rows", len(f.copy))
	}
}

// followPostgres17 installs that in the checkout if need be.
func followPostgres17(t *testing.T) (*fixture, *localpg.Server) {
	script := exec.Command("../../../scripts/postgres.sh", "17")
	script.Stderr = t.Output()
	bin, err := script.Output()
	if err != nil {
		t.Fatal(err)
	}
	return followServer(t, localpg.Options{Bin: strings.TrimSpace(string(bin))})
}

func followWithFailoverSlot(t *testing.T) (f *fixture, primary, standby *localpg.Server) {
	f, primary = followPostgres17(t)
	standby = f.withStandby(primary, pgtest.SlotSync(t, primary))
	f.awaitSlotOn(standby)
	return f, primary, standby
}

func (f *fixture) awaitSlotOn(standby *localpg.Server) {
	onStandby := newFixture(f.TB, standby.URL("postgres"), nil)
	f.await("the standby has the slot", func() bool {
		f.exec("select pg_log_standby_snapshot()")
		f.catchUp()
		f.tail.Confirm(f.version)
		return ask[bool](onStandby, "select exists (select from pg_replication_slots where synced and not temporary)")
	})
}

func TestFailoverSlotKeepsTheEpochUnlessCommitsWereLost(t *testing.T) {
	t.Parallel()
	f, primary, standby := followWithFailoverSlot(t)
	f.exec("insert into t values (3)")
	f.catchUp()
	f.failOver(primary, standby)
	f.wantSameEpoch()
	if len(f.copy) != 4 {
		t.Fatalf("%d rows", len(f.copy))
	}

	f, primary, standby = followWithFailoverSlot(t)
	f.tail.Close()
	f.db.FailoverMayLoseWrites = true
	f.wantSameEpoch()
	standby.Kill()
	f.set("synchronous_standby_names", "") // as a cluster manager does when it loses the standby
	f.exec("insert into t values (666)")
	f.catchUp()
	primary.Kill()
	f.must(standby.Restart(f.ctx))
	f.must(standby.Promote(f.ctx))
	f.url = standby.URL("postgres")
	f.exec("create table past_it as select generate_series(1, 20000)")
	f.wantNewEpoch(TailOptions{SeenEpoch: f.tail.Epoch().ID, SeenVersion: f.version})
}
