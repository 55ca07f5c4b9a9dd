package upstream

import (
	"fmt"
	"reflect"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/pg/failover"
)

const largeTables = `create table t (id int primary key, n int, v text, twice int generated always as (2 * n) stored);
	alter table t alter v set storage external;
	create table other (id int primary key, n int)`

// session is a connection with an open transaction.
type session struct {
	f    *fixture
	conn *pgx.Conn
}

func (f *fixture) begin(statements ...string) session {
	s := session{f, pgtest.Connect(f, f.url)}
	s.exec("begin")
	s.exec(statements...)
	return s
}

func (s session) exec(statements ...string) {
	s.f.Helper()
	for _, statement := range statements {
		_, err := s.conn.Exec(s.f.ctx, statement)
		s.f.must(err)
	}
}

func insertRange(table string, from, to int) string {
	return fmt.Sprintf("insert into %s (id, n) select i, i from generate_series(%d, %d) i", table, from, to)
}

// spillSoon has Postgres treat these tests' transactions as it does far larger ones.
const spillSoon = "alter role all set logical_decoding_work_mem = '256kB'"

func followLarge(t *testing.T, triggered bool) *fixture {
	server := pgtest.Server(t, localpg.Options{})
	pgtest.Exec(t, server.URL("postgres"), spillSoon, "create database app")
	f := followAs(t, server.URL("app"), triggered, largeTables, tables("t", "other"))
	f.verify()
	return f
}

func TestLaterCommitsPassOpenTransactions(t *testing.T) {
	eachMode(t, func(t *testing.T, triggered bool) {
		f := followLarge(t, triggered)
		first, second := f.begin(insertRange("t", 1, 20_000)), f.begin(insertRange("other", 1, 30_000))
		f.exec("insert into other values (0, 0)")
		f.catchUp()
		if len(f.copy) != 1 {
			t.Fatalf("%d rows are shown", len(f.copy))
		}
		second.exec("rollback")
		f.catchUp()
		first.exec("update t set id = -id, v = "+large+" where id <= 100", "update t set id = id - 1000, n = 0 where id < 0", "commit")
		f.catchUp()
		f.exec("update t set n = 7 where id = 5000") // Postgres does not describe the table again
		f.verify()
	})
}

func TestARollbackToASavepointTakesBackItsRows(t *testing.T) {
	t.Parallel()
	f := followLarge(t, true)
	s := f.begin(insertRange("t", 1, 10_000), "savepoint a", insertRange("other", 1, 10_000),
		"savepoint b", "update t set n = -n", "release b")
	f.catchUp()
	s.exec("rollback to a", "update t set n = 1 where id < 5", insertRange("other", 1, 3), "commit")
	f.verify()
}

func TestSmallRollbacksInALargeTransaction(t *testing.T) {
	t.Parallel()
	f := followLarge(t, true)
	s := f.begin(insertRange("t", 1, 10_000))
	f.catchUp()
	s.exec(`do $$ begin for i in 1..2000 loop begin
		insert into t (id, n) select -10 * i - j, j from generate_series(0, 9) j;
		if i % 3 = 0 then raise 'no'; end if;
	exception when raise_exception then end; end loop; end $$`)
	f.catchUp()
	s.exec("commit")
	f.verify()
}

// After a restart, Postgres reads again what an open transaction has written.
func TestRowsThatAreRolledBackAfterARestartAreNeverShown(t *testing.T) {
	t.Parallel()
	f := followLarge(t, true)
	s := f.begin("insert into other values (0, 0)", "savepoint a", insertRange("other", 1, 10_000),
		"savepoint b", insertRange("other", 10_001, 20_000))
	f.catchUp()
	f.tail.Confirm(f.version)
	f.retail(TailOptions{})
	s.exec(insertRange("other", 20_001, 30_000))
	f.catchUp()
	s.exec("rollback to a", "insert into other values (-1, 0)", "commit")
	if f.verify(); len(f.copy) != 2 {
		t.Fatalf("%d rows are shown", len(f.copy))
	}
}

func TestARowThatCannotBeReadEndsNothingIfItIsRolledBack(t *testing.T) {
	t.Parallel()
	server := pgtest.Server(t, localpg.Options{})
	pgtest.Exec(t, server.URL("postgres"), "create database app template template0 locale_provider libc locale 'C' encoding WIN1252")
	f := followAs(t, server.URL("app"), true, "create table t (id int primary key, n int, v text)", tables("t"))
	s := f.begin("insert into t values (0, 0, chr(129))", insertRange("t", 1, 10_000))
	f.exec("insert into t values (-1)")
	if f.catchUp(); len(f.copy) != 1 {
		t.Fatalf("%d rows are shown", len(f.copy))
	}
	s.exec("rollback")
	f.verify()
}

func TestAnOpenTransactionThatTheDiskRefusesHoldsUpNoCommit(t *testing.T) {
	t.Parallel()
	f := followLarge(t, true)
	f.retail(TailOptions{SpoolDir: t.TempDir() + "/missing"})
	s := f.begin(insertRange("other", 1, 20_000))
	f.exec("insert into other values (0, 0)")
	if f.catchUp(); len(f.copy) != 1 {
		t.Fatalf("%d rows are shown", len(f.copy))
	}
	s.exec("rollback")
	f.verify()
}

func TestMigrationsAndTruncationsInAndBesideAnOpenTransaction(t *testing.T) {
	eachMode(t, func(t *testing.T, triggered bool) {
		f := followLarge(t, triggered)
		s := f.begin(insertRange("t", 1, 10_000))
		f.catchUp()
		f.exec("alter table other add beside int")
		s.exec("update t set n = 0", "commit")
		f.verify()

		s = f.begin("update t set n = 1", "alter table t add inside int", "update t set inside = id")
		f.catchUp()
		s.exec("commit")
		f.verify()

		s = f.begin("alter table t drop inside", "update t set n = 2")
		f.catchUp()
		s.exec("rollback", "update t set inside = 0 where id = 1")
		f.verify()

		s = f.begin("update t set n = 3", "truncate t", insertRange("t", 5000, 15_000))
		f.catchUp()
		s.exec("commit")
		f.verify()

		f.exec("alter table t add filled uuid default gen_random_uuid()") // the backfill runs beside the next
		s = f.begin("update t set n = 4 where id > 7000")
		f.catchUp()
		s.exec("commit")
		f.verify()
	})
}

func TestASecondTailGivesTheSameOpsOfALargeCommit(t *testing.T) {
	t.Parallel()
	f := followLarge(t, true)
	second := f.second()
	f.catchUp()
	s := f.begin(insertRange("t", 1, 10_000), "savepoint a", "delete from t where id > 100")
	second.catchUp()
	s.exec("rollback to a", "update t set n = 1 where id < 9000", "commit")
	if first, again := f.catchUp(), second.catchUp(); !reflect.DeepEqual(first, again) {
		t.Errorf("the first Tail gave %d ops, and the second %d", len(first), len(again))
	}
}

func TestALargeCommitWaitsForTheStandby(t *testing.T) {
	t.Parallel()
	f, primary := followServer(t, localpg.Options{})
	standby := pgtest.Standby(t, primary, "spare", localpg.Options{})
	f.awaitSQL("count(*) = 1 from levada.replica where servers > 0")
	f.say(failover.MayPromote, "spare")
	s := f.begin("insert into t select i, 'v' from generate_series(10, 20000) i")
	f.catchUp()
	standby.Kill()
	s.exec("commit")
	f.wantHeldBack("spare")
	for f.tail.Buffered() {
		if tx, _ := f.tail.Next(f.ctx); len(tx.Ops) > 0 {
			t.Fatal("rows were given")
		}
	}
}

// Jobs that load data commonly do these things too.
func TestAJobsOwnTablesAndATruncationBesideItsRows(t *testing.T) {
	eachMode(t, func(t *testing.T, triggered bool) {
		f := followLarge(t, triggered)
		for _, beside := range []string{
			"create temp table scratch as select 1 id; create index on scratch (id); drop table scratch",
			"create table unsynced (id int primary key); insert into unsynced values (1); drop table unsynced",
			"analyze other", "lock other", "truncate other",
		} {
			t.Log(beside)
			f.exec("delete from other")
			f.verify()
			f.begin(beside, insertRange("other", 1, 10_000), beside, insertRange("other", 10_001, 20_000), "commit")
			f.catchUp()
		}
		f.verify()
	})
}

func TestAClientsLargeWriteComesWithItsLedgerRow(t *testing.T) {
	t.Parallel()
	f := followLarge(t, true)
	s := f.begin("insert into levada.ledger (client, last) values ('c', 1)", insertRange("other", 1, 20_000))
	if f.catchUp(); len(f.copy) != 0 || ask[int](f, "select count(*) from levada.written") != 0 {
		t.Fatal("the write has had an effect before its commit")
	}
	s.exec("commit")
	f.catchUp()
	if written := ask[string](f, "select string_agg(name, ' ') from levada.written"); written != "other" {
		t.Errorf("clients are known to have written %q", written)
	}
	f.verify()
}
