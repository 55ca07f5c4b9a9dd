package systemtest

import (
	"cmp"
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/harness"
	"github.com/levada-sync/levada/internal/row"
)

func TestAMigrationWithAnOldSnapshotHidesWhatItCouldNotSee(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ table, ddl string }{
		{"p", "drop table p1"},
		{"p", "alter table p detach partition p1"},
		{"late.k", "alter table late alter k type int using k * 100"},
		{"late.moods", harness.Relabel("sad", "blue")},
	} {
		t.Run(c.ddl, func(t *testing.T) {
			t.Parallel()
			f := harness.Follow(t, pgtest.Database(t, harness.Isolated), harness.Tables("a", "p"))
			old := f.Open("set transaction isolation level repeatable read; select 1")
			f.Exec("create table p1 partition of p default; insert into p values (1)")
			_, err := harness.New(t, f.URL, harness.Tables("a", "p", "late")).Installation.Apply(f.Ctx, func(*row.Schema) error { return nil })
			f.Must(err)
			f.Verify()
			f.Tail.Close()
			f.GoOn(old, c.ddl+"; commit")
			f.WantOnlyHidden(c.table, "a")
		})
	}
}

func TestAnOrdinaryMigrationWithAnOldSnapshotNeedsNoBackfill(t *testing.T) {
	t.Parallel()
	f := harness.Follow(t, pgtest.Database(t, harness.Isolated), harness.Tables("a", "b"))
	f.WantNoBackfill(func() {
		old := f.Open("set transaction isolation level repeatable read; select 1")
		f.Exec("alter table a add c int")
		f.GoOn(old, `alter table b add c int default 1; savepoint s; alter table b add d int; release s; update b set d = 2;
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
			f.Exec("vacuum analyze levada.synced")
			f.WantNoBackfill(func() {
				first := f.Open(serializable + "alter table a add c int unique")
				second := f.Open(serializable + "alter table b add c int unique")
				f.GoOn(first, "commit")
				f.GoOn(second, "commit")

				f.GoOn(second, "begin; "+serializable+"create temp table scratch (id int)")
				f.GoOn(first, "begin; "+serializable+"alter table a add d int; commit")
				f.GoOn(second, "alter table b add d int; commit")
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
			f := harness.Follow(t, pgtest.Database(t, harness.Isolated), harness.Tables("a", "b"))
			f.Tail.Close()
			f.GoOn(f.Open(serializable+"alter table a add c int"), `create or replace function levada.`+function+` returns text[]
				language plpgsql as 'begin raise serialization_failure; end';
				alter table a alter k type int using k * 100; commit`)
			f.WantOnlyHidden("a.k", "b")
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
			f.Tail.Close()
			old := f.Open("set transaction isolation level repeatable read; select 1")
			f.Exec("vacuum full a")
			f.GoOn(old, "alter table a alter k type int using k * 100; commit")
			f.WantSameEpoch()
		})
	}
}

// followIsolated follows the tables a and b on a major version of Postgres, or on the "default" one.
func followIsolated(t *testing.T, major string) *harness.Fixture {
	if major == "default" {
		return harness.Follow(t, pgtest.Database(t, harness.Isolated), harness.Tables("a", "b"))
	}
	return harness.Follow(t, harness.OnPostgres(t, major, harness.Isolated), harness.Tables("a", "b"))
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
			f := harness.Follow(t, pgtest.Database(t, harness.Isolated+"; "+c.table), harness.Tables("a", "t"))
			f.Tail.Close()
			old := f.Open("set transaction isolation level repeatable read; select 1")
			f.Exec("grant select on t to public")
			f.GoOn(old, c.ddl+"; commit")
			f.WantOnlyHidden(cmp.Or(map[string]string{"a rewrite": "t.k"}[name], "t"), "a")
		})
	}
}

func TestAnOldSnapshotMayRelabelAnEnumOfAnArrayThatItCannotSee(t *testing.T) {
	t.Parallel()
	f := harness.Follow(t, pgtest.Database(t, harness.Isolated), harness.Tables("a", "b"))
	old := f.Open("set transaction isolation level repeatable read; select 1")
	f.Exec("alter table b add moods mood[] default '{sad}'")
	f.Verify()
	f.Tail.Close()
	f.GoOn(old, harness.Relabel("sad", "blue")+"; commit")
	f.WantOnlyHidden("b.moods", "a")
	f.Verify()
}

// Each trigger adds the new index to levada.watched, on a page of its index that the other has read.
func TestASerializableMigrationThatFailsBesideAnotherSucceedsWhenRetried(t *testing.T) {
	t.Parallel()
	f := harness.Follow(t, pgtest.Database(t, harness.Isolated), harness.Tables("a", "b"))
	const migration = serializable + "create index on b (k)"
	first, second := f.Open(serializable+"create index on a (k)"), f.Open(migration)
	f.GoOn(first, "create index on a (k, id); commit")
	if _, err := second.Exec(f.Ctx, "commit"); pg.SQLState(err) != "40001" {
		t.Fatalf("the second migration gave %v, and no serialization failure", err)
	}
	f.GoOn(f.Open(migration), "commit")
	f.Verify()
	f.WantSameEpoch()
}
