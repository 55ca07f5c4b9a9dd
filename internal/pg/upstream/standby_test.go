package upstream

import (
	"fmt"
	"strings"
	"syscall"
	"testing"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/pg/failover"
)

// wantHeldBack makes a commit, and checks that the Tail has read it and looked for a standby that has it, again and again.
func (f *fixture) wantHeldBack(obstacle string) {
	f.Helper()
	before := ask[uint64](f, "select pg_current_wal_insert_lsn() - '0/0'")
	f.exec("insert into t select max(id) + 1 from t")
	for range 3 {
		now := ask[string](f, "select clock_timestamp()::text")
		f.awaitSQL(fmt.Sprintf("query_start > '%s' and query like '%%jsonb_agg%%' from pg_stat_activity where pid = %d",
			now, f.tail.guard.fence.control.conn.PgConn().PID()))
	}
	if passed := f.tail.guard.fence.passage().version; passed > before {
		f.Fatalf("delivered up to %d, though no standby has more than %d", passed, before)
	}
	standbys, err := f.db.Standbys(f.ctx, nil)
	if f.must(err); !strings.Contains(standbys.Obstacle(), obstacle) {
		f.Fatalf("the operator is told %q", standbys.Obstacle())
	}
}

func (f *fixture) say(word failover.Word, replicas ...string) {
	f.Helper()
	_, err := f.db.Standbys(f.ctx, map[failover.Word][]string{word: replicas})
	f.must(err)
}

func (f *fixture) wantAskedToRun(want string) {
	f.Helper()
	needs, err := f.db.Needs(f.ctx)
	f.must(err)
	var got string
	for _, need := range needs {
		if need.Kind == standbysNeedKind {
			got = need.Command
		}
	}
	if got != want {
		f.Fatalf("the operator is asked to run %q, not %q", got, want)
	}
}

const standbyFollows = "synchronous and exists (select from levada.replica where servers > 0 and not presumed) from levada.epoch"

const noPhysicalSender = "count(*) = 0 from pg_stat_activity where backend_type = 'walsender' and datid is null"

func TestCommitsWaitForAnAsynchronousStandbyUntilItIsRemoved(t *testing.T) {
	t.Parallel()
	for replica, settings := range map[string]map[string]string{
		"spare":      nil,
		"name:spare": {"primary_slot_name": ""},
	} {
		f, primary := followServer(t, localpg.Options{})
		standby := pgtest.Standby(t, primary, "spare", localpg.Options{Settings: settings})
		f.awaitSQL("count(*) = 1 from levada.replica where servers > 0")
		f.say(failover.MayPromote, replica)
		f.catchUp()

		standby.Kill()
		f.awaitSQL(noPhysicalSender)
		f.wantHeldBack("--forget " + replica)
		f.must(standby.Restart(f.ctx))
		f.verify()

		standby.Kill()
		f.awaitSQL(noPhysicalSender)
		f.tail.Confirm(f.version)
		f.retail(TailOptions{}) // another tailer knows of the standby too
		f.wantHeldBack("--forget " + replica)
		f.say(failover.Unsaid, replica)
		f.verify()
	}
}

// A cluster manager empties the setting when it loses the standby, which wakes every commit that was waiting.
func TestCommitsStillWaitForAStandbyThatIsNoLongerSynchronous(t *testing.T) {
	t.Parallel()
	f, primary := followServer(t, localpg.Options{})
	standby := f.withStandby(primary, nil)
	f.awaitSQL("count(*) = 1 from levada.replica where servers > 0")
	before := f.commitAlone(standby)
	f.awaitStuck()
	f.set("synchronous_standby_names", "")
	f.awaitSQL(noPhysicalSender)
	f.wantHeldBack("a standby is away")
	if passed := f.tail.guard.fence.passage().version; passed > before {
		t.Fatalf("delivered up to %d, though the standby has at most %d", passed, before)
	}
}

func TestAnOperatorMayChooseNotToWaitForAStandby(t *testing.T) {
	t.Parallel()
	f, primary := followServer(t, localpg.Options{})
	f.db = newFixture(t, f.url, tables("t")).db
	f.db.FailoverMayLoseWrites = true
	f.wantSameEpoch()
	standby := pgtest.Standby(t, primary, "spare", localpg.Options{})
	f.awaitSQL("count(*) = 1 from levada.replica where servers > 0")
	standby.Kill()
	f.exec("insert into t values (3)")
	f.verify()
}

func TestBackupsAndStandbysThatAreBeingSeededAreNotWaitedFor(t *testing.T) {
	t.Parallel()
	f, _ := followServer(t, localpg.Options{})
	f.exec("select pg_create_physical_replication_slot('seeding', true), pg_create_physical_replication_slot('backup', true)")
	conn, err := pgconn.Connect(f.ctx, f.url+"&replication=true&application_name=pg_basebackup")
	f.must(err)
	defer hangUp(conn)
	from, err := pglogrepl.ParseLSN(ask[string](f, "select pg_current_wal_flush_lsn()::text"))
	f.must(err)
	f.must(pglogrepl.StartReplication(f.ctx, conn, "backup", from,
		pglogrepl.StartReplicationOptions{Mode: pglogrepl.PhysicalReplication}))
	f.must(failover.Record(f.ctx, pgtest.Connect(t, f.url), false))
	if names := ask[[]string](f, "select array(select name from levada.replica where servers > 0)"); len(names) > 0 {
		t.Fatalf("took %q for standbys", names)
	}
	f.exec("insert into t values (3)")
	f.verify()
}

func TestAStandbyThatIsAwayAtTheFirstStartIsWaitedFor(t *testing.T) {
	t.Parallel()
	primary := pgtest.Server(t, localpg.Options{})
	f := newFixture(t, primary.URL("postgres"), tables("t"))
	f.exec("create table t (id int primary key)", "insert into t values (1)",
		"select pg_create_physical_replication_slot('spare', true)")
	standbys, err := f.db.Standbys(f.ctx, nil)
	if f.must(err); standbys.Obstacle() == "" {
		t.Errorf("before the installation, the operator is told only %q", standbys)
	}
	f.install()
	f.retail(TailOptions{})
	f.wantHeldBack("--forget spare")
}

func TestARoleThatMayNotSeeAStandbysProgressGoesByItsSlot(t *testing.T) {
	t.Parallel()
	primary := pgtest.Server(t, localpg.Options{})
	pgtest.Exec(t, primary.URL("postgres"), "create role app login replication", "create database app owner app")
	url := strings.Replace(primary.URL("app"), "postgres@", "app@", 1)
	pgtest.Exec(t, url, "create table t (id int primary key)", "insert into t values (1)")
	f := follow(t, url, tables("t"))

	slotted := pgtest.Standby(t, primary, "backup", localpg.Options{}) // which is a likely name for a standby too
	f.awaitSQL("count(*) = 1 from levada.replica where servers > 0")
	f.exec("insert into t values (2)")
	f.verify()

	pgtest.Standby(t, primary, "bare", localpg.Options{Settings: map[string]string{"primary_slot_name": ""}})
	f.awaitSQL("count(*) = 2 from levada.replica where servers > 0")
	slotted.Kill()
	f.awaitSQL("not active from pg_replication_slots where slot_name = 'backup'")
	f.wantHeldBack("GRANT pg_monitor")
	pgtest.Exec(t, primary.URL("postgres"), "grant pg_monitor to app")
	f.wantHeldBack("--forget backup")
	f.must(slotted.Restart(f.ctx))
	f.verify()
}

func TestAStandbyThatCameAndWentWhileNoTailerRanIsWaitedFor(t *testing.T) {
	t.Parallel()
	f, primary := followServer(t, localpg.Options{})
	f.exec("select pg_create_physical_replication_slot('seeding', true)")
	f.must(failover.Record(f.ctx, pgtest.Connect(t, f.url), false))
	f.tail.Close()
	pgtest.Standby(t, primary, "spare", localpg.Options{}).Kill()
	f.awaitSQL(noPhysicalSender)
	f.retail(TailOptions{})
	f.wantHeldBack("run levada standbys --forget spare; or")
}

func TestASlotThatWasFirstUsedWhileNoTailerRanIsWaitedFor(t *testing.T) {
	t.Parallel()
	f, _ := followServer(t, localpg.Options{})
	f.exec("select pg_create_physical_replication_slot('spare')")
	f.must(failover.Record(f.ctx, pgtest.Connect(t, f.url), false))
	f.tail.Close()
	// This is how a standby leaves the slot: idle, and with a place in the WAL.
	f.exec("select pg_drop_replication_slot('spare')")
	f.exec("select pg_create_physical_replication_slot('spare', true)")
	f.retail(TailOptions{})
	f.wantHeldBack("run levada standbys --forget spare; or")
}

// Any of them may be promoted. Without slots, both have the name that Postgres gives by default.
func TestCommitsWaitForEachOfSeveralStandbys(t *testing.T) {
	t.Parallel()
	for replica, slots := range map[string]bool{"behind": true, "name:walreceiver": false} {
		f, primary := followServer(t, localpg.Options{})
		var options localpg.Options
		if !slots {
			options.Settings = map[string]string{"primary_slot_name": "", "primary_conninfo": primary.URL("postgres")}
		}
		pgtest.Standby(t, primary, "ahead", options)
		behind := pgtest.Standby(t, primary, "behind", options)
		f.awaitSQL("coalesce(sum(servers), 0) = 2 from levada.replica where servers > 0")
		if !slots {
			f.say(failover.MayPromote, replica+"=2")
		}
		f.catchUp()
		const oneSender = "count(*) = 1 from pg_stat_activity where backend_type = 'walsender' and datid is null"

		behind.Kill()
		f.awaitSQL(oneSender)
		f.wantHeldBack("--forget " + replica)
		f.must(behind.Restart(f.ctx))
		f.verify()

		behind.Kill()
		f.awaitSQL(oneSender)
		f.wantHeldBack("--forget " + replica)
		f.say(failover.Unsaid, replica)
		f.verify()
	}
}

func TestAStandbyThatIsGivenASlotIsAlsoAwaitedWithoutItUntilTheOperatorSpeaks(t *testing.T) {
	t.Parallel()
	f, primary := followServer(t, localpg.Options{})
	bare := localpg.Options{Settings: map[string]string{"primary_slot_name": ""}}
	standby := pgtest.Standby(t, primary, "spare", bare)
	f.awaitSQL("count(*) = 1 from levada.replica where servers > 0")
	f.wantAskedToRun("levada standbys --may-promote name:spare")
	standby.Kill()
	f.awaitSQL(noPhysicalSender)
	f.exec("select pg_drop_replication_slot('spare')")
	standby = pgtest.Standby(t, primary, "spare", localpg.Options{})
	f.awaitSQL("count(*) = 2 from levada.replica where servers > 0")
	f.wantHeldBack("--forget name:spare;")
	f.say(failover.Unsaid, "name:spare")
	f.verify()
	standby.Kill()
	f.awaitSQL(noPhysicalSender)
	f.wantHeldBack("--forget spare;")
	f.wantAskedToRun("levada standbys --may-promote spare")
	f.say(failover.Never, "spare")
	f.wantAskedToRun("")
	f.verify()
}

func TestTheOperatorCanSpeakBeforeTheFirstStartAndWhileCommitsWait(t *testing.T) {
	t.Parallel()
	primary := pgtest.Server(t, localpg.Options{})
	f := newFixture(t, primary.URL("postgres"), tables("t"))
	f.exec("create table t (id int primary key)", "select pg_create_physical_replication_slot('archive', true)")
	f.say(failover.Never, "archive")
	f.install()
	f.recopy()
	f.verify()

	f.commitAlone(f.withStandby(primary, nil))
	f.awaitStuck()
	f.say(failover.Never, "reports")
	f.wantAskedToRun("")
}

func TestAStandbyThatWasListedAsAwaitedStaysSoThoughNoTailerSawIt(t *testing.T) {
	t.Parallel()
	f, primary := followServer(t, localpg.Options{})
	f.tail.Close()
	standby := pgtest.Standby(t, primary, "spare", localpg.Options{})
	f.awaitSQL("count(*) = 1 from pg_stat_replication where state = 'streaming' and replay_lsn is not null and application_name = 'spare'")
	f.say(failover.MayPromote, "spare")
	standby.Kill()
	f.awaitSQL(noPhysicalSender)
	f.exec("select pg_drop_replication_slot('spare')")
	f.retail(TailOptions{})
	f.wantHeldBack("--forget spare")
}

func TestAFirstCopyWaitsForAnAsynchronousStandby(t *testing.T) {
	t.Parallel()
	f, _ := followServer(t, localpg.Options{})
	f.say(failover.MayPromote, "name:away")
	copied := make(chan error, 1)
	go func() {
		_, _, _, err := f.snapshot()
		copied <- err
	}()
	for range 3 {
		f.awaitSQL("count(*) > 0 from pg_stat_activity where application_name = 'levada-copy' and query like '%''senders''%' " +
			"and query_start > '" + ask[string](f, "select clock_timestamp()::text") + "'")
	}
	f.say(failover.Unsaid, "name:away")
	f.must(<-copied)
}

func TestAFailoverSlotOnAnAwaitedStandbyKeepsTheEpoch(t *testing.T) {
	t.Parallel()
	for name, await := range map[string]func(*fixture, *localpg.Server){
		"by the operator's word": func(f *fixture, _ *localpg.Server) { f.say(failover.MayPromote, "second") },
		"by synchronized_standby_slots": func(f *fixture, primary *localpg.Server) {
			f.set("synchronized_standby_slots", "second")
			reports := pgtest.Standby(f.TB, primary, "reports", localpg.Options{})
			f.awaitSQL("count(*) = 2 from levada.replica where servers > 0")
			reports.Kill()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, primary := followPostgres17(t)
			standby := pgtest.Standby(t, primary, "second", localpg.Options{Settings: pgtest.SlotSync(t, primary)})
			await(f, primary)
			f.awaitSQL("synchronous from levada.epoch")
			f.wantAskedToRun("")
			f.awaitSlotOn(standby)
			f.exec("insert into t values (3)")
			f.catchUp()
			standby.Kill()
			f.exec("insert into t values (666)")
			primary.Kill()
			_, _ = f.untilFailure() // it ends with the primary
			f.must(standby.Restart(f.ctx))
			f.must(standby.Promote(f.ctx))
			f.url = standby.URL("postgres")
			f.db = newFixture(t, f.url, tables("t")).db
			f.wantSameEpoch()
			f.wantAskedToRun("")
		})
	}
}

// After a failover, a copy can be repaired only if Postgres has the revision of its schema.
func TestAMigrationWaitsUntilTheStandbysHaveItsRevision(t *testing.T) {
	t.Parallel()
	f, primary := followServer(t, localpg.Options{})
	standby := pgtest.Standby(t, primary, "spare", localpg.Options{})
	f.awaitSQL(standbyFollows)
	f.catchUp()
	second, blocker := f.second(), pgtest.Connect(t, f.url)
	_, err := blocker.Exec(f.ctx, "begin; lock levada.revision in share mode")
	f.must(err)
	f.exec("create index on t (v)")
	migrated := ask[uint64](f, "select pg_current_wal_flush_lsn() - '0/0'")
	f.awaitSQL(fmt.Sprintf("flush_lsn - '0/0' >= %d from pg_stat_replication where application_name = 'spare'", migrated))
	var receiver int
	f.must(pgtest.Connect(t, standby.URL("postgres")).QueryRow(f.ctx, "select pid from pg_stat_wal_receiver").Scan(&receiver))
	f.must(syscall.Kill(receiver, syscall.SIGSTOP))
	defer syscall.Kill(receiver, syscall.SIGCONT)
	_, err = blocker.Exec(f.ctx, "commit")
	f.must(err)
	f.awaitSQL("max(version) > 0 from levada.revision")
	version := ask[uint64](f, "select max(version) from levada.revision")
	for _, reader := range []*fixture{f, second} {
		if reader.wantHeldBack(""); reader.tail.guard.fence.passage().version >= version {
			t.Errorf("it was delivered; by the second tailer: %v", reader == second)
		}
	}
}
