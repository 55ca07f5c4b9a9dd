package tail_test

import (
	"fmt"
	"strings"
	"syscall"
	"testing"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/epochs"
	"github.com/levada-sync/levada/internal/pg/failover"
	"github.com/levada-sync/levada/internal/pg/harness"
	"github.com/levada-sync/levada/internal/pg/inspect"
	"github.com/levada-sync/levada/internal/pg/install"
	"github.com/levada-sync/levada/internal/pg/tail"
)

func say(f *harness.Fixture, word failover.Word, replicas ...string) {
	f.Helper()
	_, err := install.Standbys(f.Ctx, f.DB, map[failover.Word][]string{word: replicas})
	f.Must(err)
}

func wantAskedToRun(f *harness.Fixture, want string) {
	f.Helper()
	needs, err := inspect.Needs(f.Ctx, f.Installation)
	f.Must(err)
	var got string
	for _, need := range needs {
		if need.Kind == epochs.StandbysNeedKind {
			got = need.Command
		}
	}
	if got != want {
		f.Fatalf("the operator is asked to run %q, not %q", got, want)
	}
}

func TestCommitsWaitForAnAsynchronousStandbyUntilItIsRemoved(t *testing.T) {
	t.Parallel()
	for replica, settings := range map[string]map[string]string{
		"spare":      nil,
		"name:spare": {"primary_slot_name": ""},
	} {
		f, primary := harness.FollowServer(t, localpg.Options{})
		standby := pgtest.Standby(t, primary, "spare", localpg.Options{Settings: settings})
		f.AwaitSQL("count(*) = 1 from levada.replica where servers > 0")
		say(f, failover.MayPromote, replica)
		f.CatchUp()

		standby.Kill()
		f.AwaitSQL(harness.NoPhysicalSender)
		f.WantHeldBack("--forget " + replica)
		f.Must(standby.Restart(f.Ctx))
		f.Verify()

		standby.Kill()
		f.AwaitSQL(harness.NoPhysicalSender)
		f.Tail.Confirm(f.Version)
		f.Retail(tail.Options{}) // another tailer knows of the standby too
		f.WantHeldBack("--forget " + replica)
		say(f, failover.Unsaid, replica)
		f.Verify()
	}
}

// A cluster manager empties the setting when it loses the standby, which wakes every commit that was waiting.
func TestCommitsStillWaitForAStandbyThatIsNoLongerSynchronous(t *testing.T) {
	t.Parallel()
	f, primary := harness.FollowServer(t, localpg.Options{})
	standby := withStandby(f, primary, nil)
	f.AwaitSQL("count(*) = 1 from levada.replica where servers > 0")
	before := commitAlone(f, standby)
	awaitStuck(f)
	f.Set("synchronous_standby_names", "")
	f.AwaitSQL(harness.NoPhysicalSender)
	f.WantHeldBack("a standby is away")
	if passed := f.Tail.Status().Fenced; passed > before {
		t.Fatalf("delivered up to %d, though the standby has at most %d", passed, before)
	}
}

func TestAnOperatorMayChooseNotToWaitForAStandby(t *testing.T) {
	t.Parallel()
	f, primary := harness.FollowServer(t, localpg.Options{})
	f.Use(harness.New(t, f.URL, harness.Tables("t")).DB)
	f.DB.FailoverMayLoseWrites = true
	f.WantSameEpoch()
	standby := pgtest.Standby(t, primary, "spare", localpg.Options{})
	f.AwaitSQL("count(*) = 1 from levada.replica where servers > 0")
	standby.Kill()
	f.Exec("insert into t values (3)")
	f.Verify()
}

func TestBackupsAndStandbysThatAreBeingSeededAreNotWaitedFor(t *testing.T) {
	t.Parallel()
	f, _ := harness.FollowServer(t, localpg.Options{})
	f.Exec("select pg_create_physical_replication_slot('seeding', true), pg_create_physical_replication_slot('backup', true)")
	conn, err := pgconn.Connect(f.Ctx, f.URL+"&replication=true&application_name=pg_basebackup")
	f.Must(err)
	defer pg.HangUp(conn)
	from, err := pglogrepl.ParseLSN(harness.Ask[string](f, "select pg_current_wal_flush_lsn()::text"))
	f.Must(err)
	f.Must(pglogrepl.StartReplication(f.Ctx, conn, "backup", from,
		pglogrepl.StartReplicationOptions{Mode: pglogrepl.PhysicalReplication}))
	f.Must(failover.Record(f.Ctx, pgtest.Connect(t, f.URL), false))
	if names := harness.Ask[[]string](f, "select array(select name from levada.replica where servers > 0)"); len(names) > 0 {
		t.Fatalf("took %q for standbys", names)
	}
	f.Exec("insert into t values (3)")
	f.Verify()
}

func TestAStandbyThatIsAwayAtTheFirstStartIsWaitedFor(t *testing.T) {
	t.Parallel()
	primary := pgtest.Server(t, localpg.Options{})
	f := harness.New(t, primary.URL("postgres"), harness.Tables("t"))
	f.Exec("create table t (id int primary key)", "insert into t values (1)",
		"select pg_create_physical_replication_slot('spare', true)")
	standbys, err := install.Standbys(f.Ctx, f.DB, nil)
	if f.Must(err); standbys.Obstacle() == "" {
		t.Errorf("before the installation, the operator is told only %q", standbys)
	}
	f.Install()
	f.Retail(tail.Options{})
	f.WantHeldBack("--forget spare")
}

func TestARoleThatMayNotSeeAStandbysProgressGoesByItsSlot(t *testing.T) {
	t.Parallel()
	primary := pgtest.Server(t, localpg.Options{})
	pgtest.Exec(t, primary.URL("postgres"), "create role app login replication", "create database app owner app")
	url := strings.Replace(primary.URL("app"), "postgres@", "app@", 1)
	pgtest.Exec(t, url, "create table t (id int primary key)", "insert into t values (1)")
	f := harness.Follow(t, url, harness.Tables("t"))

	slotted := pgtest.Standby(t, primary, "backup", localpg.Options{}) // which is a likely name for a standby too
	f.AwaitSQL("count(*) = 1 from levada.replica where servers > 0")
	f.Exec("insert into t values (2)")
	f.Verify()

	pgtest.Standby(t, primary, "bare", localpg.Options{Settings: map[string]string{"primary_slot_name": ""}})
	f.AwaitSQL("count(*) = 2 from levada.replica where servers > 0")
	slotted.Kill()
	f.AwaitSQL("not active from pg_replication_slots where slot_name = 'backup'")
	f.WantHeldBack("GRANT pg_monitor")
	pgtest.Exec(t, primary.URL("postgres"), "grant pg_monitor to app")
	f.WantHeldBack("--forget backup")
	f.Must(slotted.Restart(f.Ctx))
	f.Verify()
}

func TestAStandbyThatCameAndWentWhileNoTailerRanIsWaitedFor(t *testing.T) {
	t.Parallel()
	f, primary := harness.FollowServer(t, localpg.Options{})
	f.Exec("select pg_create_physical_replication_slot('seeding', true)")
	f.Must(failover.Record(f.Ctx, pgtest.Connect(t, f.URL), false))
	f.Tail.Close()
	pgtest.Standby(t, primary, "spare", localpg.Options{}).Kill()
	f.AwaitSQL(harness.NoPhysicalSender)
	f.Retail(tail.Options{})
	f.WantHeldBack("run levada standbys --forget spare; or")
}

func TestASlotThatWasFirstUsedWhileNoTailerRanIsWaitedFor(t *testing.T) {
	t.Parallel()
	f, _ := harness.FollowServer(t, localpg.Options{})
	f.Exec("select pg_create_physical_replication_slot('spare')")
	f.Must(failover.Record(f.Ctx, pgtest.Connect(t, f.URL), false))
	f.Tail.Close()
	// This is how a standby leaves the slot: idle, and with a place in the WAL.
	f.Exec("select pg_drop_replication_slot('spare')")
	f.Exec("select pg_create_physical_replication_slot('spare', true)")
	f.Retail(tail.Options{})
	f.WantHeldBack("run levada standbys --forget spare; or")
}

// Any of them may be promoted. Without slots, both have the name that Postgres gives by default.
func TestCommitsWaitForEachOfSeveralStandbys(t *testing.T) {
	t.Parallel()
	for replica, slots := range map[string]bool{"behind": true, "name:walreceiver": false} {
		f, primary := harness.FollowServer(t, localpg.Options{})
		var options localpg.Options
		if !slots {
			options.Settings = map[string]string{"primary_slot_name": "", "primary_conninfo": primary.URL("postgres")}
		}
		pgtest.Standby(t, primary, "ahead", options)
		behind := pgtest.Standby(t, primary, "behind", options)
		f.AwaitSQL("coalesce(sum(servers), 0) = 2 from levada.replica where servers > 0")
		if !slots {
			say(f, failover.MayPromote, replica+"=2")
		}
		f.CatchUp()
		const oneSender = "count(*) = 1 from pg_stat_activity where backend_type = 'walsender' and datid is null"

		behind.Kill()
		f.AwaitSQL(oneSender)
		f.WantHeldBack("--forget " + replica)
		f.Must(behind.Restart(f.Ctx))
		f.Verify()

		behind.Kill()
		f.AwaitSQL(oneSender)
		f.WantHeldBack("--forget " + replica)
		say(f, failover.Unsaid, replica)
		f.Verify()
	}
}

func TestAStandbyThatIsGivenASlotIsAlsoAwaitedWithoutItUntilTheOperatorSpeaks(t *testing.T) {
	t.Parallel()
	f, primary := harness.FollowServer(t, localpg.Options{})
	bare := localpg.Options{Settings: map[string]string{"primary_slot_name": ""}}
	standby := pgtest.Standby(t, primary, "spare", bare)
	f.AwaitSQL("count(*) = 1 from levada.replica where servers > 0")
	wantAskedToRun(f, "levada standbys --may-promote name:spare")
	standby.Kill()
	f.AwaitSQL(harness.NoPhysicalSender)
	f.Exec("select pg_drop_replication_slot('spare')")
	standby = pgtest.Standby(t, primary, "spare", localpg.Options{})
	f.AwaitSQL("count(*) = 2 from levada.replica where servers > 0")
	f.WantHeldBack("--forget name:spare;")
	say(f, failover.Unsaid, "name:spare")
	f.Verify()
	standby.Kill()
	f.AwaitSQL(harness.NoPhysicalSender)
	f.WantHeldBack("--forget spare;")
	wantAskedToRun(f, "levada standbys --may-promote spare")
	say(f, failover.Never, "spare")
	wantAskedToRun(f, "")
	f.Verify()
}

func TestTheOperatorCanSpeakBeforeTheFirstStartAndWhileCommitsWait(t *testing.T) {
	t.Parallel()
	primary := pgtest.Server(t, localpg.Options{})
	f := harness.New(t, primary.URL("postgres"), harness.Tables("t"))
	f.Exec("create table t (id int primary key)", "select pg_create_physical_replication_slot('archive', true)")
	say(f, failover.Never, "archive")
	f.Install()
	f.Recopy()
	f.Verify()

	commitAlone(f, withStandby(f, primary, nil))
	awaitStuck(f)
	say(f, failover.Never, "reports")
	wantAskedToRun(f, "")
}

func TestAStandbyThatWasListedAsAwaitedStaysSoThoughNoTailerSawIt(t *testing.T) {
	t.Parallel()
	f, primary := harness.FollowServer(t, localpg.Options{})
	f.Tail.Close()
	standby := pgtest.Standby(t, primary, "spare", localpg.Options{})
	f.AwaitSQL("count(*) = 1 from pg_stat_replication where state = 'streaming' and replay_lsn is not null and application_name = 'spare'")
	say(f, failover.MayPromote, "spare")
	standby.Kill()
	f.AwaitSQL(harness.NoPhysicalSender)
	f.Exec("select pg_drop_replication_slot('spare')")
	f.Retail(tail.Options{})
	f.WantHeldBack("--forget spare")
}

func TestAFirstCopyWaitsForAnAsynchronousStandby(t *testing.T) {
	t.Parallel()
	f, _ := harness.FollowServer(t, localpg.Options{})
	say(f, failover.MayPromote, "name:away")
	copied := make(chan error, 1)
	go func() {
		_, _, _, err := f.Snapshot()
		copied <- err
	}()
	for range 3 {
		f.AwaitSQL("count(*) > 0 from pg_stat_activity where application_name = 'levada-copy' and query like '%''senders''%' " +
			"and query_start > '" + harness.Ask[string](f, "select clock_timestamp()::text") + "'")
	}
	say(f, failover.Unsaid, "name:away")
	f.Must(<-copied)
}

func TestAFailoverSlotOnAnAwaitedStandbyKeepsTheEpoch(t *testing.T) {
	t.Parallel()
	for name, await := range map[string]func(*harness.Fixture, *localpg.Server){
		"by the operator's word": func(f *harness.Fixture, _ *localpg.Server) { say(f, failover.MayPromote, "second") },
		"by synchronized_standby_slots": func(f *harness.Fixture, primary *localpg.Server) {
			f.Set("synchronized_standby_slots", "second")
			reports := pgtest.Standby(f.TB, primary, "reports", localpg.Options{})
			f.AwaitSQL("count(*) = 2 from levada.replica where servers > 0")
			reports.Kill()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, primary := followPostgres17(t)
			standby := pgtest.Standby(t, primary, "second", localpg.Options{Settings: pgtest.SlotSync(t, primary)})
			await(f, primary)
			f.AwaitSQL("synchronous from levada.epoch")
			wantAskedToRun(f, "")
			awaitSlotOn(f, standby)
			f.Exec("insert into t values (3)")
			f.CatchUp()
			standby.Kill()
			f.Exec("insert into t values (666)")
			primary.Kill()
			_, _ = f.UntilFailure() // it ends with the primary
			f.Must(standby.Restart(f.Ctx))
			f.Must(standby.Promote(f.Ctx))
			f.URL = standby.URL("postgres")
			f.Use(harness.New(t, f.URL, harness.Tables("t")).DB)
			f.WantSameEpoch()
			wantAskedToRun(f, "")
		})
	}
}

// After a failover, a copy can be mended only if Postgres has the revision of its schema.
func TestAMigrationWaitsUntilTheStandbysHaveItsRevision(t *testing.T) {
	t.Parallel()
	f, primary := harness.FollowServer(t, localpg.Options{})
	standby := pgtest.Standby(t, primary, "spare", localpg.Options{})
	f.AwaitSQL(harness.StandbyFollows)
	f.CatchUp()
	second, blocker := followSecond(f), pgtest.Connect(t, f.URL)
	_, err := blocker.Exec(f.Ctx, "begin; lock levada.revision in share mode")
	f.Must(err)
	f.Exec("create index on t (v)")
	migrated := harness.Ask[uint64](f, "select pg_current_wal_flush_lsn() - '0/0'")
	f.AwaitSQL(fmt.Sprintf("flush_lsn - '0/0' >= %d from pg_stat_replication where application_name = 'spare'", migrated))
	var receiver int
	f.Must(pgtest.Connect(t, standby.URL("postgres")).QueryRow(f.Ctx, "select pid from pg_stat_wal_receiver").Scan(&receiver))
	f.Must(syscall.Kill(receiver, syscall.SIGSTOP))
	defer syscall.Kill(receiver, syscall.SIGCONT)
	_, err = blocker.Exec(f.Ctx, "commit")
	f.Must(err)
	f.AwaitSQL("max(version) > 0 from levada.revision")
	version := harness.Ask[uint64](f, "select max(version) from levada.revision")
	for _, reader := range []*harness.Fixture{f, second} {
		if reader.WantHeldBack(""); reader.Tail.Status().Fenced >= version {
			t.Errorf("it was delivered; by the second tailer: %v", reader == second)
		}
	}
}
