package upstream

import (
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/row"
)

// These tests are about migrations above READ COMMITTED, whose event triggers have only the transaction's snapshot.

const isolated = `
create type mood as enum ('sad', 'glad');
create table a (id int primary key, k int); insert into a values (1, 1);
create table b (id int primary key, k int); insert into b values (1, 1);
create table late (id int primary key, k int, moods mood[]); insert into late values (1, 1, '{sad}');
create table p (id int primary key) partition by range (id)`

func TestAMigrationWithAnOldSnapshotHidesWhatItCouldNotSee(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ table, ddl string }{
		{"p", "drop table p1"},
		{"p", "alter table p detach partition p1"},
		{"late", "alter table late alter k type int using k * 100"},
		{"late", relabel("sad", "blue")},
	} {
		t.Run(c.ddl, func(t *testing.T) {
			t.Parallel()
			f := follow(t, pgtest.Database(t, isolated), tables("a", "p"))
			old := f.open("set transaction isolation level repeatable read; select 1")
			f.exec("create table p1 partition of p default; insert into p values (1)")
			_, err := newFixture(t, f.url, tables("a", "p", "late")).db.Installation.Apply(f.ctx, func(*row.Schema) error { return nil })
			f.must(err)
			f.verify()
			f.tail.Close()
			f.goOn(old, c.ddl+"; commit")
			f.wantOnlyHidden(c.table, "a")
		})
	}
}

// wantOnlyHidden opens the next Tail, and checks that the commits so far hide one table and spare another.
func (f *fixture) wantOnlyHidden(hidden, spared string) {
	f.Helper()
	after := f.heartbeat()
	f.retail(TailOptions{})
	for f.version < after {
		_, err := f.step()
		f.must(err)
	}
	if f.schema.Table(hidden) != nil || f.schema.Table(spared) == nil {
		f.Fatalf("after the migration, the schema is %s", f.schema.Text())
	}
	f.wantSameEpoch()
}

// wantNoBackfill runs migrations, and checks that each column of the tables a and b is served at every version.
func (f *fixture) wantNoBackfill(migrate func()) {
	f.Helper()
	f.catchUp()
	migrate()
	for end := f.heartbeat(); f.version < end; {
		_, err := f.step()
		f.must(err)
		for _, name := range []string{"a", "b"} {
			if t := f.schema.Table(name); t == nil || len(t.Lacks) > 0 {
				f.Fatalf("%s is being backfilled: %s", name, f.schema.Text())
			}
		}
	}
	f.wantSameEpoch()
}

func TestAnOrdinaryMigrationWithAnOldSnapshotNeedsNoBackfill(t *testing.T) {
	t.Parallel()
	f := follow(t, pgtest.Database(t, isolated), tables("a", "b"))
	f.wantNoBackfill(func() {
		old := f.open("set transaction isolation level repeatable read; select 1")
		f.exec("alter table a add c int")
		f.goOn(old, `alter table b add c int default 1; savepoint s; alter table b add d int; release s; update b set d = 2;
			alter table b add e int; create index on a (k); comment on table a is 'x'; grant select on a to public;
			create temp table a (id int); drop table a; create table child (a int references a); drop table late; commit`)
	})
}

const serializable = "set transaction isolation level serializable; "

func TestSerializableMigrationsOfTwoTablesMayOverlap(t *testing.T) {
	t.Parallel()
	for _, major := range []string{"default", "17"} {
		t.Run(major, func(t *testing.T) {
			t.Parallel()
			f := followIsolated(t, major)
			f.exec("vacuum analyze levada.synced")
			f.wantNoBackfill(func() {
				first := f.open(serializable + "alter table a add c int unique")
				second := f.open(serializable + "alter table b add c int unique")
				f.goOn(first, "commit")
				f.goOn(second, "commit")

				f.goOn(second, "begin; "+serializable+"create temp table scratch (id int)")
				f.goOn(first, "begin; "+serializable+"alter table a add d int; commit")
				f.goOn(second, "alter table b add d int; commit")
			})
		})
	}
}

// Postgres chooses at which read or write it reports a conflict, so this test makes the trigger fail by hand.
func TestASerializationFailureInTheTriggerCostsOnlyItsTable(t *testing.T) {
	t.Parallel()
	for _, function := range []string{"tables_changed(names text[])", "tables_near(relations oid[])"} {
		t.Run(function, func(t *testing.T) {
			t.Parallel()
			f := follow(t, pgtest.Database(t, isolated), tables("a", "b"))
			f.tail.Close()
			f.goOn(f.open(serializable+"alter table a add c int"), `create or replace function levada.`+function+` returns text[]
				language plpgsql as 'begin raise serialization_failure; end';
				alter table a alter k type int using k * 100; commit`)
			f.wantOnlyHidden("a", "b")
		})
	}
}

// No trigger notes the first change. The old snapshot then shows the table's old file beside the column's new stamp, and a
// note of that would split the rewrite into two harmless halves.
func TestNoNoteIsMadeFromACatalogThatHasChangedSinceTheSnapshot(t *testing.T) {
	t.Parallel()
	for _, major := range []string{"default", "17"} {
		t.Run(major, func(t *testing.T) {
			t.Parallel()
			f := followIsolated(t, major)
			f.tail.Close()
			old := f.open("set transaction isolation level repeatable read; select 1")
			f.exec("vacuum full a")
			f.goOn(old, "alter table a alter k type int using k * 100; commit")
			f.wantSameEpoch()
		})
	}
}

// followIsolated follows the tables a and b on a major version of Postgres, or on the "default" one.
func followIsolated(t *testing.T, major string) *fixture {
	if major == "default" {
		return follow(t, pgtest.Database(t, isolated), tables("a", "b"))
	}
	return follow(t, onPostgres(t, major, isolated), tables("a", "b"))
}

// The GRANT replaces rows of the catalog that the migration's snapshot still shows.
func TestAMigrationThatGetsNoNoteIsStillHiddenAndMayUpdate(t *testing.T) {
	t.Parallel()
	const keyed = "create table t (id int primary key, k int); insert into t values (1, 1)"
	for name, c := range map[string]struct{ table, ddl string }{
		"a new key": {keyed, "alter table t drop constraint t_pkey; update t set k = 2; alter table t add primary key (k)"},
		"a rewrite": {keyed, "alter table t alter k type int using k * 100"},
		"a new partition": {`create table t (id int not null unique, k int) partition by range (id);
			create table t0 partition of t for values from (0) to (10)`,
			"create table t1 partition of t for values from (10) to (20); insert into t values (10, 1); update t set k = 2"},
		"a dropped trigger": {`create table t (id int primary key, k int, v int generated always as (k * 2) stored);
			insert into t values (1, 1)`, "drop trigger levada_generated on t; update t set k = 5"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := follow(t, pgtest.Database(t, isolated+"; "+c.table), tables("a", "t"))
			f.tail.Close()
			old := f.open("set transaction isolation level repeatable read; select 1")
			f.exec("grant select on t to public")
			f.goOn(old, c.ddl+"; commit")
			f.wantOnlyHidden("t", "a")
		})
	}
}

func TestAnOldSnapshotMayRelabelAnEnumOfAnArrayThatItCannotSee(t *testing.T) {
	t.Parallel()
	f := follow(t, pgtest.Database(t, isolated), tables("a", "b"))
	old := f.open("set transaction isolation level repeatable read; select 1")
	f.exec("alter table b add moods mood[] default '{sad}'")
	f.verify()
	f.tail.Close()
	f.goOn(old, relabel("sad", "blue")+"; commit")
	f.wantOnlyHidden("b", "a")
}

// Each trigger adds the new index to levada.watched, on a page of its index that the other has read.
func TestASerializableMigrationThatFailsBesideAnotherSucceedsWhenRetried(t *testing.T) {
	t.Parallel()
	f := follow(t, pgtest.Database(t, isolated), tables("a", "b"))
	const migration = serializable + "create index on b (k)"
	first, second := f.open(serializable+"create index on a (k)"), f.open(migration)
	f.goOn(first, "create index on a (k, id); commit")
	if _, err := second.Exec(f.ctx, "commit"); sqlState(err) != "40001" {
		t.Fatalf("the second migration gave %v, and no serialization failure", err)
	}
	f.goOn(f.open(migration), "commit")
	f.verify()
	f.wantSameEpoch()
}
