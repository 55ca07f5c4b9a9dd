package upstream

import (
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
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
			f := followOwnServer(t, true, jobTables, tables("part"))
			job := f.open("insert into part values (1); savepoint attempt; insert into scrap values ('first')")
			f.exec(migration)
			f.catchUp()
			f.tail.Close()
			f.goOn(job, "insert into scrap select repeat('x', 200) from generate_series(1, 5000); rollback to attempt")
			f.goOn(job, write+"; commit")
			f.wantSameEpoch()
		})
	}
}

// With little memory, Postgres writes each subtransaction to a file, in a time that grows by the square of their number.
func TestASavepointForEachRowIsDecodedInPostgresOwnMemory(t *testing.T) {
	t.Parallel()
	f, _ := followServer(t, localpg.Options{})
	f.exec("create table scrap (n int)", `do $$ begin for i in 1..10000 loop
		begin insert into scrap values (i); exception when unique_violation then end; end loop; end $$`)
	f.catchUp()
	f.awaitSQL("total_bytes > 1e6 from pg_stat_replication_slots where slot_name = " + slotNameSQL)
	if n := ask[int](f, "select spill_count + stream_count from pg_stat_replication_slots where slot_name = "+slotNameSQL); n > 0 {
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
				options.Bin = postgresBin(t, major)
			}
			server := pgtest.Server(t, options)
			pgtest.Exec(t, server.URL("postgres"), "create database app")
			f := followAs(t, server.URL("app"), false, jobTables, tables("part"))
			raised := func() bool {
				f.catchUp()
				f.tail.Confirm(f.version)
				return f.tail.spills.had != nil
			}
			const rows = `do $$ begin for i in 1..%d loop
				begin insert into scrap values (i); exception when unique_violation then end; end loop; end $$`
			f.catchUp()
			job := f.open(fmt.Sprintf(rows, 70000))
			f.await("the stream has more memory", func() bool { f.goOn(job, fmt.Sprintf(rows, 1000)); return raised() })
			f.goOn(job, "insert into part values (1); commit")
			f.await("the stream has given it back", func() bool {
				pgtest.Exec(t, server.URL("app"), "checkpoint") // at which the slot can move on
				return !raised()
			})
			f.exec("insert into scrap select generate_series(1, 200000)") // which is rightly spilled
			f.verify()
			if f.db.past.workMem.Load() != nil {
				t.Error("a job without savepoints got more memory")
			}
		})
	}
}

func TestALargeTransactionThatIsSpilledWithItsSavepointsGetsNoMoreMemory(t *testing.T) {
	const memory = 64 << 20
	var w spillWatch
	for i, look := range []struct {
		spilled
		heard  int64
		futile bool
	}{
		{spilled{0, 0}, 1, false},
		{spilled{10000, 1 << 20}, 1, false},
		{spilled{30000, 3 << 20}, 1, false},
		{spilled{50001, memory}, 1, false},
		{spilled{50001, memory}, 5, false},
		{spilled{50011, memory + 1000}, 6, false}, // and from here on, one savepoint at a time
		{spilled{50021, memory + 2000}, 7, true},
	} {
		if w.futile(look.spilled, look.heard, int64(i+1), memory) != look.futile {
			t.Errorf("look %d did not find futile=%t", i+1, look.futile)
		}
	}
}

func TestAnEarlierReleaseNeitherTakesTheSlotNorDeliversAsTheSecond(t *testing.T) {
	t.Parallel()
	f, _ := followServer(t, localpg.Options{})
	second := f.second()
	f.exec("update levada.meta set version = version + 1", "insert into t values (3)")
	wantRefusal := func(err error) {
		if err == nil || !strings.Contains(err.Error(), "a later release") {
			t.Fatalf("it ended with %v", err)
		}
	}
	for _, tail := range []*Tail{f.tail, second.tail} {
		_, err := tail.Next(f.ctx)
		for err == nil {
			_, err = tail.Next(f.ctx)
		}
		wantRefusal(err)
	}
	f.awaitSQL("not bool_or(active) from pg_replication_slots")
	_, err := f.db.Tail(f.ctx, TailOptions{})
	wantRefusal(err)
}

const mostOfTheMemory = "insert into scrap select repeat('x', 200) from generate_series(1, 500)"

// Postgres 18 discards a transaction that outgrows its memory and has already aborted, and then says so of each savepoint.
func TestALargeJobWithSavepointsThatRollsBackDoesNotBreakTheStream(t *testing.T) {
	t.Parallel()
	f := follow(t, onPostgres(t, "18", spillSoon, jobTables), tables("part"))
	f.tail.Close()
	f.begin(mostOfTheMemory, "savepoint attempt", mostOfTheMemory, "rollback")
	f.exec("insert into part values (2)")
	f.wantSameEpoch()
}

func TestMakingASlotBesideSuchAJobDoesNotCrashPostgres(t *testing.T) {
	t.Parallel()
	for name, makeSlot := range map[string]func(*fixture, *pgx.Conn) error{
		"a copy's":     func(f *fixture, _ *pgx.Conn) error { _, _, _, err := f.snapshot(); return err },
		"the tailer's": func(f *fixture, conn *pgx.Conn) error { return createSlot(f.ctx, conn) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := follow(t, onPostgres(t, "18", spillSoon, jobTables), tables("part"))
			f.tail.Close()
			if name == "the tailer's" {
				f.awaitSQL("not bool_or(active) from pg_replication_slots")
				f.exec("select pg_drop_replication_slot(" + slotNameSQL + ")")
			}
			conn := pgtest.Connect(t, f.url)
			f.makeSlotAround(func() error { return makeSlot(f, conn) }, mostOfTheMemory, "savepoint attempt", mostOfTheMemory, "rollback")
		})
	}
}

// A slot waits twice for the transactions that are open, and then decodes what has happened during the second wait.
func (f *fixture) makeSlotAround(makeSlot func() error, job ...string) {
	const line = "insert into report values ('open')"
	awaited := func(open *pgx.Conn) {
		f.awaitSQL(fmt.Sprintf("bool_or(%d = any (pg_blocking_pids(pid))) from pg_stat_activity", open.PgConn().PID()))
	}
	first, made := f.open(line), make(chan error, 1)
	go func() { made <- makeSlot() }()
	awaited(first)
	second := f.open(line)
	f.goOn(first, "commit")
	awaited(second)
	f.begin(job...)
	f.goOn(second, "commit")
	f.must(<-made)
}
