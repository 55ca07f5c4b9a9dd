package tail_test

import (
	"fmt"
	"reflect"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/pg/failover"
	"github.com/levada-sync/levada/internal/pg/harness"
	"github.com/levada-sync/levada/internal/pg/tail"
)

const largeTables = `create table t (id int primary key, n int, v text, twice int generated always as (2 * n) stored);
	alter table t alter v set storage external;
	create table other (id int primary key, n int)`

// session is a connection with an open transaction.
type session struct {
	f    *harness.Fixture
	conn *pgx.Conn
}

func begin(f *harness.Fixture, statements ...string) session {
	s := session{f, pgtest.Connect(f, f.URL)}
	s.exec("begin")
	s.exec(statements...)
	return s
}

func (s session) exec(statements ...string) {
	s.f.Helper()
	for _, statement := range statements {
		_, err := s.conn.Exec(s.f.Ctx, statement)
		s.f.Must(err)
	}
}

func insertRange(table string, from, to int) string {
	return fmt.Sprintf("insert into %s (id, n) select i, i from generate_series(%d, %d) i", table, from, to)
}

func followLarge(t *testing.T, triggered bool) *harness.Fixture {
	server := pgtest.Server(t, localpg.Options{})
	pgtest.Exec(t, server.URL("postgres"), harness.SpillSoon, "create database app")
	f := harness.FollowAs(t, server.URL("app"), triggered, largeTables, harness.Tables("t", "other"))
	f.Verify()
	return f
}

func TestLaterCommitsPassOpenTransactions(t *testing.T) {
	harness.EachMode(t, func(t *testing.T, triggered bool) {
		f := followLarge(t, triggered)
		first, second := begin(f, insertRange("t", 1, 20_000)), begin(f, insertRange("other", 1, 30_000))
		f.Exec("insert into other values (0, 0)")
		f.CatchUp()
		if len(f.Copy) != 1 {
			t.Fatalf("%d rows are shown", len(f.Copy))
		}
		second.exec("rollback")
		f.CatchUp()
		first.exec("update t set id = -id, v = "+large+" where id <= 100", "update t set id = id - 1000, n = 0 where id < 0", "commit")
		f.CatchUp()
		f.Exec("update t set n = 7 where id = 5000") // Postgres does not describe the table again
		f.Verify()
	})
}

func TestARollbackToASavepointTakesBackItsRows(t *testing.T) {
	t.Parallel()
	f := followLarge(t, true)
	s := begin(f, insertRange("t", 1, 10_000), "savepoint a", insertRange("other", 1, 10_000),
		"savepoint b", "update t set n = -n", "release b")
	f.CatchUp()
	s.exec("rollback to a", "update t set n = 1 where id < 5", insertRange("other", 1, 3), "commit")
	f.Verify()
}

func TestSmallRollbacksInALargeTransaction(t *testing.T) {
	t.Parallel()
	f := followLarge(t, true)
	s := begin(f, insertRange("t", 1, 10_000))
	f.CatchUp()
	s.exec(`do $$ begin for i in 1..2000 loop begin
		insert into t (id, n) select -10 * i - j, j from generate_series(0, 9) j;
		if i % 3 = 0 then raise 'no'; end if;
	exception when raise_exception then end; end loop; end $$`)
	f.CatchUp()
	s.exec("commit")
	f.Verify()
}

// After a restart, Postgres reads again what an open transaction has written.
func TestRowsThatAreRolledBackAfterARestartAreNeverShown(t *testing.T) {
	t.Parallel()
	f := followLarge(t, true)
	s := begin(f, "insert into other values (0, 0)", "savepoint a", insertRange("other", 1, 10_000),
		"savepoint b", insertRange("other", 10_001, 20_000))
	f.CatchUp()
	f.Tail.Confirm(f.Version)
	f.Retail(tail.Options{})
	s.exec(insertRange("other", 20_001, 30_000))
	f.CatchUp()
	s.exec("rollback to a", "insert into other values (-1, 0)", "commit")
	if f.Verify(); len(f.Copy) != 2 {
		t.Fatalf("%d rows are shown", len(f.Copy))
	}
}

func TestARowThatCannotBeReadEndsNothingIfItIsRolledBack(t *testing.T) {
	t.Parallel()
	server := pgtest.Server(t, localpg.Options{})
	pgtest.Exec(t, server.URL("postgres"), "create database app template template0 locale_provider libc locale 'C' encoding WIN1252")
	f := harness.FollowAs(t, server.URL("app"), true, "create table t (id int primary key, n int, v text)", harness.Tables("t"))
	s := begin(f, "insert into t values (0, 0, chr(129))", insertRange("t", 1, 10_000))
	f.Exec("insert into t values (-1)")
	if f.CatchUp(); len(f.Copy) != 1 {
		t.Fatalf("%d rows are shown", len(f.Copy))
	}
	s.exec("rollback")
	f.Verify()
}

func TestMigrationsAndTruncationsInAndBesideAnOpenTransaction(t *testing.T) {
	harness.EachMode(t, func(t *testing.T, triggered bool) {
		f := followLarge(t, triggered)
		s := begin(f, insertRange("t", 1, 10_000))
		f.CatchUp()
		f.Exec("alter table other add beside int")
		s.exec("update t set n = 0", "commit")
		f.Verify()

		s = begin(f, "update t set n = 1", "alter table t add inside int", "update t set inside = id")
		f.CatchUp()
		s.exec("commit")
		f.Verify()

		s = begin(f, "alter table t drop inside", "update t set n = 2")
		f.CatchUp()
		s.exec("rollback", "update t set inside = 0 where id = 1")
		f.Verify()

		s = begin(f, "update t set n = 3", "truncate t", insertRange("t", 5000, 15_000))
		f.CatchUp()
		s.exec("commit")
		f.Verify()

		f.Exec("alter table t add filled uuid default gen_random_uuid()") // the backfill runs beside the next
		s = begin(f, "update t set n = 4 where id > 7000")
		f.CatchUp()
		s.exec("commit")
		f.Verify()
	})
}

func TestASecondTailGivesTheSameOpsOfALargeCommit(t *testing.T) {
	t.Parallel()
	f := followLarge(t, true)
	second := followSecond(f)
	f.CatchUp()
	s := begin(f, insertRange("t", 1, 10_000), "savepoint a", "delete from t where id > 100")
	second.CatchUp()
	s.exec("rollback to a", "update t set n = 1 where id < 9000", "commit")
	if first, again := f.CatchUp(), second.CatchUp(); !reflect.DeepEqual(first, again) {
		t.Errorf("the first Tail gave %d ops, and the second %d", len(first), len(again))
	}
}

func TestOnlyTheEndOfALargeCommitWaitsForTheStandby(t *testing.T) {
	t.Parallel()
	f, primary := harness.FollowServer(t, localpg.Options{})
	standby := pgtest.Standby(t, primary, "spare", localpg.Options{})
	f.AwaitSQL("count(*) = 1 from levada.replica where servers > 0")
	say(f, failover.MayPromote, "spare")
	s := begin(f, "insert into t select i, 'v' from generate_series(10, 100000) i")
	f.CatchUp()
	standby.Kill()
	s.exec("commit")
	f.WantHeldBack("spare")
	for f.Tail.Buffered() {
		if tx, _ := f.Tail.Next(f.Ctx); len(tx.Ops) > 0 && !tx.More {
			t.Fatal("the commit was ended")
		}
	}
}

// Jobs that load data commonly do these things too.
func TestAJobsOwnTablesAndATruncationBesideItsRows(t *testing.T) {
	harness.EachMode(t, func(t *testing.T, triggered bool) {
		f := followLarge(t, triggered)
		for _, beside := range []string{
			"create temp table scratch as select 1 id; create index on scratch (id); drop table scratch",
			"create table unsynced (id int primary key); insert into unsynced values (1); drop table unsynced",
			"analyze other", "lock other", "truncate other",
		} {
			t.Log(beside)
			f.Exec("delete from other")
			f.Verify()
			begin(f, beside, insertRange("other", 1, 10_000), beside, insertRange("other", 10_001, 20_000), "commit")
			f.CatchUp()
		}
		f.Verify()
	})
}

func TestAClientsLargeWriteComesWithItsLedgerRow(t *testing.T) {
	t.Parallel()
	f := followLarge(t, true)
	s := begin(f, "insert into levada.ledger (client, last) values ('c', 1)", insertRange("other", 1, 20_000))
	if f.CatchUp(); len(f.Copy) != 0 || harness.Ask[int](f, "select count(*) from levada.written") != 0 {
		t.Fatal("the write has had an effect before its commit")
	}
	s.exec("commit")
	f.CatchUp()
	if written := harness.Ask[string](f, "select string_agg(name, ' ') from levada.written"); written != "other" {
		t.Errorf("clients are known to have written %q", written)
	}
	f.Verify()
}
