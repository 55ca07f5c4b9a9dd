package tail_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/epochs"
	"github.com/levada-sync/levada/internal/pg/harness"
	"github.com/levada-sync/levada/internal/pg/tail"
)

const jobTables = `create table part (id int primary key) partition by range (id);
	create table part_0 partition of part for values from (0) to (10);
	create table part_1 (like part including all);
	create table scrap (line text); create table report (line text)`

// Postgres learns of the other session's migration in the midst of rows that are rolled back. Were it asked to send open
// transactions, it would forget the migration together with those rows.
func TestARollbackToASavepointBesideAMigrationLosesNothing(t *testing.T) {
	t.Parallel()
	for migration, write := range map[string]string{
		"alter table part attach partition part_1 for values from (10) to (20)": "insert into part values (11)",
		"truncate report": "insert into report values ('failed')",
	} {
		t.Run(migration, func(t *testing.T) {
			t.Parallel()
			f := harness.FollowOwnServer(t, true, jobTables, harness.Tables("part"))
			job := f.Open("insert into part values (1); savepoint attempt; insert into scrap values ('first')")
			f.Exec(migration)
			f.CatchUp()
			f.Tail.Close()
			f.GoOn(job, "insert into scrap select repeat('x', 200) from generate_series(1, 5000); rollback to attempt")
			f.GoOn(job, write+"; commit")
			f.WantSameEpoch()
		})
	}
}

// With little memory, Postgres writes each subtransaction to a file, in a time that grows by the square of their number.
func TestASavepointForEachRowIsDecodedInPostgresOwnMemory(t *testing.T) {
	t.Parallel()
	f, _ := harness.FollowServer(t, localpg.Options{})
	f.Exec("create table scrap (n int)", `do $$ begin for i in 1..10000 loop
		begin insert into scrap values (i); exception when unique_violation then end; end loop; end $$`)
	f.CatchUp()
	f.AwaitSQL("total_bytes > 1e6 from pg_stat_replication_slots where slot_name = " + pg.SlotNameSQL)
	if n := harness.Ask[int](f, "select spill_count + stream_count from pg_stat_replication_slots where slot_name = "+pg.SlotNameSQL); n > 0 {
		t.Errorf("Postgres made room %d times", n)
	}
}

func TestAJobWhoseSavepointsOutgrowTheDecodingMemoryGetsMoreForAWhile(t *testing.T) {
	t.Parallel()
	for _, major := range []string{"default", "17"} {
		t.Run(major, func(t *testing.T) {
			t.Parallel()
			options := localpg.Options{Settings: map[string]string{"logical_decoding_work_mem": "8MB"}}
			if major != "default" {
				options.Bin = harness.PostgresBin(t, major)
			}
			server := pgtest.Server(t, options)
			pgtest.Exec(t, server.URL("postgres"), "create database app")
			f := harness.FollowAs(t, server.URL("app"), false, jobTables, harness.Tables("part"))
			raised := func() bool {
				f.CatchUp()
				f.Tail.Confirm(f.Version)
				return f.Tail.Spills().Had() != nil
			}
			const rows = `do $$ begin for i in 1..%d loop
				begin insert into scrap values (i); exception when unique_violation then end; end loop; end $$`
			f.CatchUp()
			job := f.Open(fmt.Sprintf(rows, 70000))
			f.Await("the stream has more memory", func() bool { f.GoOn(job, fmt.Sprintf(rows, 1000)); return raised() })
			f.GoOn(job, "insert into part values (1); commit")
			f.Await("the stream has given it back", func() bool {
				pgtest.Exec(t, server.URL("app"), "checkpoint") // at which the slot can move on
				return !raised()
			})
			f.Exec("insert into scrap select generate_series(1, 200000)") // which is rightly spilled
			f.Verify()
			if f.Source.WorkMem().Load() != nil {
				t.Error("a job without savepoints got more memory")
			}
		})
	}
}

func TestAnEarlierReleaseNeitherTakesTheSlotNorDeliversAsTheSecond(t *testing.T) {
	t.Parallel()
	f, _ := harness.FollowServer(t, localpg.Options{})
	second := followSecond(f)
	f.Exec("update levada.meta set version = version + 1", "insert into t values (3)")
	wantRefusal := func(err error) {
		if err == nil || !strings.Contains(err.Error(), "a later release") {
			t.Fatalf("it ended with %v", err)
		}
	}
	for _, tail := range []*tail.Tail{f.Tail, second.Tail} {
		_, err := tail.Next(f.Ctx)
		for err == nil {
			_, err = tail.Next(f.Ctx)
		}
		wantRefusal(err)
	}
	f.AwaitSQL("not bool_or(active) from pg_replication_slots")
	_, err := f.Source.Tail(f.Ctx, tail.Options{})
	wantRefusal(err)
}

const mostOfTheMemory = "insert into scrap select repeat('x', 200) from generate_series(1, 500)"

// Postgres 18 discards a transaction that outgrows its memory and has already aborted, and then says so of each savepoint.
func TestALargeJobWithSavepointsThatRollsBackDoesNotBreakTheStream(t *testing.T) {
	t.Parallel()
	f := harness.Follow(t, harness.OnPostgres(t, "18", harness.SpillSoon, jobTables), harness.Tables("part"))
	f.Tail.Close()
	begin(f, mostOfTheMemory, "savepoint attempt", mostOfTheMemory, "rollback")
	f.Exec("insert into part values (2)")
	f.WantSameEpoch()
}

func TestMakingASlotBesideSuchAJobDoesNotCrashPostgres(t *testing.T) {
	t.Parallel()
	for name, makeSlot := range map[string]func(*harness.Fixture, *pgx.Conn) error{
		"a copy's":     func(f *harness.Fixture, _ *pgx.Conn) error { _, _, _, err := f.Snapshot(); return err },
		"the tailer's": func(f *harness.Fixture, conn *pgx.Conn) error { return epochs.CreateSlot(f.Ctx, conn) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := harness.Follow(t, harness.OnPostgres(t, "18", harness.SpillSoon, jobTables), harness.Tables("part"))
			f.Tail.Close()
			if name == "the tailer's" {
				f.AwaitSQL("not bool_or(active) from pg_replication_slots")
				f.Exec("select pg_drop_replication_slot(" + pg.SlotNameSQL + ")")
			}
			conn := pgtest.Connect(t, f.URL)
			makeSlotAround(f, func() error { return makeSlot(f, conn) }, mostOfTheMemory, "savepoint attempt", mostOfTheMemory, "rollback")
		})
	}
}

// A slot waits twice for the transactions that are open, and then decodes what has happened during the second wait.
func makeSlotAround(f *harness.Fixture, makeSlot func() error, job ...string) {
	const line = "insert into report values ('open')"
	awaited := func(open *pgx.Conn) {
		f.AwaitSQL(fmt.Sprintf("bool_or(%d = any (pg_blocking_pids(pid))) from pg_stat_activity", open.PgConn().PID()))
	}
	first, made := f.Open(line), make(chan error, 1)
	go func() { made <- makeSlot() }()
	awaited(first)
	second := f.Open(line)
	f.GoOn(first, "commit")
	awaited(second)
	begin(f, job...)
	f.GoOn(second, "commit")
	f.Must(<-made)
}
