package upstream

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
)

// wantHeldBack makes a commit, and checks that the Tail has read it and looked for a standby that has it, again and again.
func (f *fixture) wantHeldBack(obstacle string) {
	f.Helper()
	before := ask[uint64](f, "select pg_current_wal_insert_lsn() - '0/0'")
	f.exec("insert into t select max(id) + 1 from t")
	for range 3 {
		now := ask[string](f, "select clock_timestamp()::text")
		f.awaitSQL(fmt.Sprintf("query_start > '%s' and query like '%%jsonb_agg%%' from pg_stat_activity where pid = %d",
			now, f.tail.guard.barriers.conn.PgConn().PID()))
	}
	if decoded := f.tail.decoded.Load(); decoded > before {
		f.Fatalf("delivered up to %d, though no standby has more than %d", decoded, before)
	}
	standbys, err := f.db.Standbys(f.ctx)
	if f.must(err); !strings.Contains(standbys.Obstacle(), obstacle) {
		f.Fatalf("the operator is told %q", standbys.Obstacle())
	}
}

const noPhysicalSender = "count(*) = 0 from pg_stat_activity where backend_type = 'walsender' and datid is null"

func TestCommitsWaitForAnAsynchronousStandbyUntilItIsRemoved(t *testing.T) {
	t.Parallel()
	for removal, settings := range map[string]map[string]string{
		"SELECT pg_drop_replication_slot('spare')":        nil,
		"DELETE FROM levada.standby WHERE name = 'spare'": {"primary_slot_name": ""},
	} {
		f, primary := followServer(t, localpg.Options{})
		standby := pgtest.Standby(t, primary, "spare", localpg.Options{Settings: settings})
		f.awaitSQL("count(*) = 1 from levada.standby")
		f.catchUp()

		standby.Kill()
		f.awaitSQL(noPhysicalSender)
		f.wantHeldBack(removal)
		f.must(standby.Restart(f.ctx))
		f.verify()

		standby.Kill()
		f.awaitSQL(noPhysicalSender)
		f.tail.Confirm(f.version)
		f.retail(TailOptions{}) // another tailer knows of the standby too
		f.wantHeldBack(removal)
		f.exec(removal)
		f.verify()
	}
}

// A cluster manager empties the setting when it loses the standby, which wakes every commit that was waiting.
func TestCommitsStillWaitForAStandbyThatIsNoLongerSynchronous(t *testing.T) {
	t.Parallel()
	f, primary := followServer(t, localpg.Options{})
	standby := f.withStandby(primary, nil)
	f.awaitSQL("count(*) = 1 from levada.standby")
	before := f.commitAlone(standby)
	f.awaitSQL("count(*) >= 2 from pg_stat_activity where wait_event = 'SyncRep'")
	f.set("synchronous_standby_names", "")
	f.awaitSQL(noPhysicalSender)
	f.wantHeldBack("every standby is away")
	if decoded := f.tail.decoded.Load(); decoded > before {
		t.Fatalf("delivered up to %d, though the standby has at most %d", decoded, before)
	}
}

func TestAnOperatorMayChooseNotToWaitForAStandby(t *testing.T) {
	t.Parallel()
	f, primary := followServer(t, localpg.Options{})
	f.db = newFixture(t, f.url, tables("t")).db
	f.db.FailoverMayLoseWrites = true
	f.wantSameEpoch()
	standby := pgtest.Standby(t, primary, "spare", localpg.Options{})
	f.awaitSQL("count(*) = 1 from levada.standby")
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
	f.must(recordStandbys(f.ctx, pgtest.Connect(t, f.url)))
	if names := ask[[]string](f, "select array(select name from levada.standby)"); len(names) > 0 {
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
	standbys, err := f.db.Standbys(f.ctx)
	if f.must(err); standbys.Obstacle() == "" {
		t.Errorf("before the installation, the operator is told only %q", standbys)
	}
	f.install()
	f.retail(TailOptions{})
	f.wantHeldBack("pg_drop_replication_slot('spare')")
}

func TestARoleThatMayNotSeeAStandbysProgressGoesByItsSlot(t *testing.T) {
	t.Parallel()
	primary := pgtest.Server(t, localpg.Options{})
	pgtest.Exec(t, primary.URL("postgres"), "create role app login replication", "create database app owner app")
	url := strings.Replace(primary.URL("app"), "postgres@", "app@", 1)
	pgtest.Exec(t, url, "create table t (id int primary key)", "insert into t values (1)")
	f := follow(t, url, tables("t"))

	slotted := pgtest.Standby(t, primary, "backup", localpg.Options{}) // which is a likely name for a standby too
	f.awaitSQL("count(*) = 1 from levada.standby")
	f.exec("insert into t values (2)")
	f.verify()

	pgtest.Standby(t, primary, "bare", localpg.Options{Settings: map[string]string{"primary_slot_name": ""}})
	f.awaitSQL("count(*) = 2 from levada.standby")
	slotted.Kill()
	f.awaitSQL("not active from pg_replication_slots where slot_name = 'backup'")
	f.wantHeldBack("GRANT pg_read_all_stats")
	pgtest.Exec(t, primary.URL("postgres"), "grant pg_read_all_stats to app")
	f.wantHeldBack("pg_drop_replication_slot('backup')")
	f.must(slotted.Restart(f.ctx))
	f.verify()
}

func TestAStandbyThatCameAndWentWhileNoTailerRanIsWaitedFor(t *testing.T) {
	t.Parallel()
	f, primary := followServer(t, localpg.Options{})
	f.exec("select pg_create_physical_replication_slot('seeding', true)")
	f.must(recordStandbys(f.ctx, pgtest.Connect(t, f.url)))
	f.tail.Close()
	pgtest.Standby(t, primary, "spare", localpg.Options{}).Kill()
	f.awaitSQL(noPhysicalSender)
	f.retail(TailOptions{})
	f.wantHeldBack("run SELECT pg_drop_replication_slot('spare'), or")
}

func TestASlotThatWasFirstUsedWhileNoTailerRanIsWaitedFor(t *testing.T) {
	t.Parallel()
	f, _ := followServer(t, localpg.Options{})
	f.exec("select pg_create_physical_replication_slot('spare')")
	f.must(recordStandbys(f.ctx, pgtest.Connect(t, f.url)))
	f.tail.Close()
	// This is how a standby leaves the slot: idle, and with a place in the WAL.
	f.exec("select pg_drop_replication_slot('spare')")
	f.exec("select pg_create_physical_replication_slot('spare', true)")
	f.retail(TailOptions{})
	f.wantHeldBack("run SELECT pg_drop_replication_slot('spare'), or")
}

// Any of them may be promoted. Without slots, both have the name that Postgres gives by default.
func TestCommitsWaitForEachOfSeveralStandbys(t *testing.T) {
	t.Parallel()
	for removal, slots := range map[string]bool{
		"SELECT pg_drop_replication_slot('behind')":             true,
		"DELETE FROM levada.standby WHERE name = 'walreceiver'": false,
	} {
		f, primary := followServer(t, localpg.Options{})
		var options localpg.Options
		if !slots {
			options.Settings = map[string]string{"primary_slot_name": "", "primary_conninfo": primary.URL("postgres")}
		}
		pgtest.Standby(t, primary, "ahead", options)
		behind := pgtest.Standby(t, primary, "behind", options)
		f.awaitSQL("coalesce(sum(servers), 0) = 2 from levada.standby")
		f.catchUp()
		const oneSender = "count(*) = 1 from pg_stat_activity where backend_type = 'walsender' and datid is null"

		behind.Kill()
		f.awaitSQL(oneSender)
		f.wantHeldBack(removal)
		f.must(behind.Restart(f.ctx))
		f.verify()

		behind.Kill()
		f.awaitSQL(oneSender)
		f.wantHeldBack(removal)
		f.exec(removal)
		f.verify()
	}
}

// That is what the operator is told to do if the role may not see how far a standby has come.
func TestAStandbyThatIsGivenASlotIsNotAlsoAwaitedWithoutIt(t *testing.T) {
	t.Parallel()
	f, primary := followServer(t, localpg.Options{})
	bare := localpg.Options{Settings: map[string]string{"primary_slot_name": ""}}
	standby := pgtest.Standby(t, primary, "spare", bare)
	f.awaitSQL("count(*) = 1 from levada.standby")
	standby.Kill()
	f.awaitSQL(noPhysicalSender)
	f.exec("select pg_drop_replication_slot(slot_name) from pg_replication_slots where slot_name = 'spare'")
	standby = pgtest.Standby(t, primary, "spare", localpg.Options{})
	f.awaitSQL("count(*) = 1 from levada.standby where slot")
	if !ask[bool](f, "select count(*) = 1 from levada.standby") {
		t.Fatal("one server counts as two, and commits wait for ever")
	}
	f.verify()
	standby.Kill()
	f.awaitSQL(noPhysicalSender)
	f.wantHeldBack("pg_drop_replication_slot('spare')")
}

// Cluster managers run pg_basebackup under the name of the server that it seeds, and such a role sees little but names.
func TestABackupUnderAnotherNameIsNoStandby(t *testing.T) {
	t.Parallel()
	primary := pgtest.Server(t, localpg.Options{})
	pgtest.Exec(t, primary.URL("postgres"), "create role app login replication", "create database app owner app")
	url := strings.Replace(primary.URL("app"), "postgres@", "app@", 1)
	pgtest.Exec(t, url, "create table t (id int primary key)")
	f := follow(t, url, tables("t"))
	f.tail.Close()
	conn, err := pgconn.Connect(f.ctx, primary.URL("app")+"&replication=true&application_name=cluster-2")
	f.must(err)
	defer hangUp(conn)
	f.must(conn.Exec(f.ctx, "CREATE_REPLICATION_SLOT pg_basebackup_123 TEMPORARY PHYSICAL RESERVE_WAL").Close())
	from, err := pglogrepl.ParseLSN(ask[string](f, "select pg_current_wal_flush_lsn()::text"))
	f.must(err)
	f.must(pglogrepl.StartReplication(f.ctx, conn, "pg_basebackup_123", from,
		pglogrepl.StartReplicationOptions{Mode: pglogrepl.PhysicalReplication}))
	f.must(recordStandbys(f.ctx, pgtest.Connect(t, f.url)))
	if names := ask[[]string](f, "select array(select name from levada.standby)"); len(names) > 0 {
		t.Fatalf("took %q for standbys", names)
	}
}

// A standby whose machine has lost power leaves a sender behind, which was last answered by that machine's clock.
func TestStandbysOfOneNameAreCountedWhateverTheirClocksSay(t *testing.T) {
	t.Parallel()
	for _, skew := range []time.Duration{time.Hour, -time.Hour} {
		f, primary := followServer(t, localpg.Options{Settings: map[string]string{"wal_sender_timeout": "0"}})
		f.tail.Close()
		flushed := func() pglogrepl.LSN {
			return pglogrepl.LSN(ask[uint64](f, "select pg_current_wal_flush_lsn() - '0/0'"))
		}
		answer := func(conn *pgconn.PgConn) {
			at := flushed()
			f.must(pglogrepl.SendStandbyStatusUpdate(f.ctx, conn,
				pglogrepl.StandbyStatusUpdate{WALWritePosition: at, ClientTime: time.Now().Add(skew)}))
			f.awaitSQL(fmt.Sprintf("flush_lsn = '%s' and state = 'streaming' from pg_stat_replication where pid = %d", at, conn.PID()))
		}
		connect := func() *pgconn.PgConn {
			conn, err := pgconn.Connect(f.ctx, primary.URL("postgres")+"&replication=true&application_name=spare")
			f.must(err)
			t.Cleanup(func() { hangUp(conn) })
			slot := fmt.Sprint("temporary", conn.PID())
			f.must(conn.Exec(f.ctx, "CREATE_REPLICATION_SLOT "+slot+" TEMPORARY PHYSICAL").Close())
			f.must(pglogrepl.StartReplication(f.ctx, conn, slot, flushed(),
				pglogrepl.StartReplicationOptions{Mode: pglogrepl.PhysicalReplication}))
			answer(conn)
			return conn
		}
		control := pgtest.Connect(t, f.url)
		want := func(servers int, alive ...*pgconn.PgConn) {
			for range 2 {
				f.exec("insert into t select max(id) + 1 from t", "checkpoint")
				for _, conn := range alive {
					answer(conn)
				}
				f.must(recordStandbys(f.ctx, control))
			}
			if got := ask[int](f, "select servers from levada.standby"); got != servers {
				t.Fatalf("with clocks that are off by %v, %d servers count as %d", skew, servers, got)
			}
		}
		want(1, connect())
		back := connect()
		want(1, back)
		want(2, back, connect())
	}
}
