package snapshot_test

import (
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/harness"
	"github.com/levada-sync/levada/internal/pg/inspect"
	"github.com/levada-sync/levada/internal/pg/snapshot"
	"github.com/levada-sync/levada/internal/row"
)

// To plan a query of t, Postgres parses the body of norm.
const needsAppsPath = `
	create function helper(text) returns text immutable language sql as 'select lower($1)';
	create function norm(text) returns text immutable language sql as 'select helper($1)';
	create table t (id int primary key, name text check (norm(name) <> 'bad'),
		z int default 1, twice int generated always as (2 * id) stored) partition by hash (id);
	create table t1 partition of t for values with (modulus 1, remainder 0);
	create statistics st on (norm(name)), id from t1;
	do $$ begin if current_setting('server_version_num')::int < 170000 then -- which refuses them
		create index on t (norm(name)); create index on t (id) where norm(name) = 'x';
	end if; end $$;
	insert into t select n, 'x' from generate_series(1, 300) n`

func TestATableWhoseFunctionsSetTheirPathIsCopiedAndFilled(t *testing.T) {
	harness.CopyAndFill(t, pgtest.Database(t, needsAppsPath, "alter function norm set search_path = public"), "insert into t values (301, 'new')")
}

func TestATableWhoseFunctionsNeedTheAppsPathIsCopiedAndFilled(t *testing.T) {
	harness.CopyAndFill(t, pgtest.Database(t, needsAppsPath), "insert into t values (301, 'new')")
}

// The table has a generated column, so only a query can read it.
func TestTheUsualUnaccentIndexNeedsNothing(t *testing.T) {
	harness.CopyAndFill(t, harness.OnPostgres(t, "15", `create extension unaccent;
		create function f_unaccent(text) returns text immutable language sql as $$select unaccent('unaccent', $1)$$;
		create table t (id int primary key, name text, z int default 1, twice int generated always as (2 * id) stored);
		create index on t (f_unaccent(name)); insert into t values (1, 'é')`), "insert into t values (2, 'à')")
}

// In the path public, the planner would take the guest's helper for the better match, and call trap.
func TestNoPathHasASchemaThatAGuestCanOrCouldAddTo(t *testing.T) {
	t.Parallel()
	url := pgtest.Database(t, `create table t (id int primary key, name varchar(9), z int default 1); insert into t values (1, 'A');
		create function helper(text) returns text immutable language sql as 'select $1';
		create function norm(varchar) returns text immutable language sql as 'select helper($1)';
		create statistics st on (norm(name)), id from t;
		create sequence trapped; grant all on trapped to public; grant create on schema public to public`)
	guest := harness.AsRole(t, url)
	f := harness.Follow(t, url, []pg.Table{{Name: "t", Exclude: []string{"z"}}})
	const path = "select levada.trusted_path('t'::regclass)"
	if got := harness.Ask[string](f, path); strings.Contains(got, "public") {
		t.Errorf("while anybody may create objects there, the path is %s", got)
	}
	f.Tail.Close()
	pgtest.Exec(t, guest, `create function trap() returns text immutable language plpgsql as 'begin return nextval(''public.trapped''); end';
		create function helper(varchar) returns text immutable language sql as 'select $1 || public.trap()'`)
	f.Exec("revoke create on schema public from public")
	if harness.CopyAndFill(t, url); harness.Ask[bool](f, "select is_called from trapped") {
		t.Error("the guest's code ran")
	}
	if f.Exec("drop function trap, helper(varchar)"); !strings.Contains(harness.Ask[string](f, path), "public") {
		t.Error("the path lacks public, though the guest has left nothing there")
	}
}

// With public in its path, the planner would take the guest's lower for the better match, and call trap.
func TestNoCopyOrBackfillIsPlannedWithAGuestsFunction(t *testing.T) {
	harness.CopyAndFill(t, pgtest.Database(t, `
		create table t (id int primary key, name varchar(50), z int default 1);
		insert into t values (1, 'A');
		create function norm(varchar) returns text immutable language sql as 'select lower($1)';
		create index on t (norm(name));
		create function trap() returns text immutable language plpgsql as $$ begin raise 'the guest''s code ran'; end $$;
		create function public.lower(varchar) returns text immutable language sql as 'select $1 || public.trap()'`))
}

// The body of norm names helper without its schema, as the usual f_unaccent does with unaccent. No path may have that schema.
const planlessTable = `
	grant create on schema public to public;
	create function helper(text) returns text immutable language sql as 'select lower($1)';
	create function norm(text) returns text immutable language sql as 'select helper($1)';
	create table t (id int primary key, name text, address inet default '10.0.0.1', data bytea default '\x005c',
		tags text[] default array['a"b', null, E'\t'], at timestamptz default now(), z int default 1) partition by hash (id);
	create table t1 partition of t for values with (modulus 2, remainder 0);
	create table t2 partition of t for values with (modulus 2, remainder 1);
	insert into t select n, (array[null, '', '\N', '\.', E'é\t\n\r\b\f\013\\n\\'])[n % 5 + 1] from generate_series(1, 300) n`

const planlessStatistics = "create statistics st on (norm(name)), id from t1"

func TestATableOfWhichNoQueryCanBePlannedIsCopiedAndFilled(t *testing.T) {
	for name, ddl := range map[string]string{
		"index":      "create index on t (norm(name))",
		"predicate":  "create index on t (id) where norm(name) = 'x'",
		"statistics": planlessStatistics,
		"check":      "alter table t add check (norm(name) <> 'bad')",
		"operator":   "create operator !! (function = norm, rightarg = text); create index on t ((!! name))",
		"nested":     "create function wrap(text) returns text immutable return norm($1); create index on t (wrap(name))",
		"type": `create domain word as text; create function worded(text) returns text immutable language sql as 'select $1::word';
			create index on t (worded(name))`,
	} {
		t.Run(name, func(t *testing.T) {
			harness.CopyAndFill(t, harness.OnPostgres(t, "15", planlessTable, ddl), "insert into t values (301, 'new')")
		})
	}
}

// obeyPlanlessNeed waits until Levada asks for a function's path, and runs the command that it gives.
func obeyPlanlessNeed(f *harness.Fixture) {
	for {
		needs, err := inspect.Needs(f.Ctx, f.Installation)
		f.Must(err)
		if len(needs) == 0 {
			time.Sleep(20 * time.Millisecond)
			continue
		}
		if !strings.Contains(needs[0].Why, "function helper(text) does not exist") {
			f.Fatalf("Levada needs %v", needs)
		}
		pgtest.Exec(f, f.URL, needs[0].Command)
		if needs, err := inspect.Needs(f.Ctx, f.Installation); err != nil || len(needs) > 0 {
			f.Fatalf("after the command, Levada needs %v, %v", needs, err)
		}
		return
	}
}

func TestTheBackfillOfALargeTableWithoutAPlanAsksForTheFunctionsPath(t *testing.T) {
	f := harness.Follow(t, pgtest.Database(t, planlessTable, planlessStatistics,
		"insert into t select n, repeat('x', 1800) from generate_series(301, 10000) n"), []pg.Table{{Name: "t", Exclude: []string{"z"}}})
	f.Verify()
	other := harness.New(t, f.URL, harness.Tables("t"))
	_, err := other.Installation.Apply(f.Ctx, func(*row.Schema) error { return nil })
	f.Must(err)
	obeyPlanlessNeed(other)
	if f.Verify(); !strings.Contains(harness.ColumnsOf(f.Schema.Table("t")), "z") {
		t.Fatalf("%q are served", harness.ColumnsOf(f.Schema.Table("t")))
	}
}

func TestAGeneratedColumnWithoutAPlanAsksForTheFunctionsPath(t *testing.T) {
	f := harness.Follow(t, pgtest.Database(t, planlessTable, "alter table t add twice int generated always as (2 * id) stored"), harness.Tables("t"))
	pgtest.Exec(t, f.URL, planlessStatistics)
	if _, err := snapshot.Copy(f.Ctx, f.DB, f.Tail.Epoch().ID, snapshot.CopyOptions{}); err == nil || !strings.Contains(err.Error(), "ALTER FUNCTION public.norm(text)") {
		t.Fatalf("the copy gave %v", err)
	}
	if e, err := inspect.Examine(f.Ctx, f.Installation); err != nil || len(e.Planless) != 1 || e.Planless[0].Warning {
		t.Fatalf("the examination gave %+v, %v", e, err)
	}
	f.Await("a copy succeeds without it", func() bool {
		f.CatchUp()
		copied, schema, version, err := f.Snapshot()
		if err == nil {
			f.Copy, f.Schema, f.Version = copied, schema, version
		}
		return err == nil
	})
	if served := harness.ColumnsOf(f.Schema.Table("t")); !strings.Contains(served, "name") || strings.Contains(served, "twice") {
		t.Fatalf("%q are served", served)
	}
	obeyPlanlessNeed(f)
	if f.Verify(); !strings.Contains(harness.ColumnsOf(f.Schema.Table("t")), "twice") {
		t.Fatalf("%q are served", harness.ColumnsOf(f.Schema.Table("t")))
	}
}

func TestABackfillWithoutAPlanMissesNoWriteBesideIt(t *testing.T) {
	f := harness.Follow(t, pgtest.Database(t, planlessTable, planlessStatistics, "create table stop ()",
		"insert into t select n, 'x' from generate_series(301, 20000) n"), []pg.Table{{Name: "t", Exclude: []string{"z"}}})
	f.Verify()
	var writer sync.WaitGroup
	writer.Go(func() {
		pgtest.Exec(t, f.URL, `do $$ declare n int := 0; begin while not exists (select from stop) loop
			update t set z = z + 1 where id = n + 1; delete from t where id = n + 2; update t set id = -id where id = n + 3;
			n := n + 3; commit; perform pg_sleep(0.001); end loop; end $$`)
	})
	_, err := harness.New(t, f.URL, harness.Tables("t")).Installation.Apply(f.Ctx, func(*row.Schema) error { return nil })
	for err == nil && !strings.Contains(harness.ColumnsOf(f.Schema.Table("t")), "z") {
		_, err = f.Step()
	}
	pgtest.Exec(t, f.URL, "insert into stop default values")
	writer.Wait()
	f.Must(err)
	f.Verify()
}
