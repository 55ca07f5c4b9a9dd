package systemtest

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/harness"
	"github.com/levada-sync/levada/internal/pg/snapshot"
	"github.com/levada-sync/levada/internal/pg/tail"
	"github.com/levada-sync/levada/internal/row"
)

func manyTables(count int) (ddl string, list []pg.Table) {
	for i := range count {
		ddl += fmt.Sprintf("create table t%d (id int primary key, v text); insert into t%[1]d values (1, 'a');", i)
		list = append(list, harness.Tables(fmt.Sprint("t", i))...)
	}
	return ddl, list
}

func TestAMigrationSendsAndRecordsOnlyItsTable(t *testing.T) {
	t.Parallel()
	ddl, list := manyTables(60)
	f := harness.Follow(t, pgtest.Database(t, ddl), list)
	f.Exec("alter table levada.revision add check (version = 0 or partial) not valid") // so that none is made whole
	for i := range 3 {
		f.Exec(fmt.Sprintf("alter table t%d add n int default 7", i))
		amendments := 0
		for _, op := range f.CatchUp() {
			if op.Kind == row.Migrate {
				amendments += strings.Count(string(op.Row), `"key"`)
			}
		}
		recorded := harness.Ask[[]string](f, `select array(select jsonb_object_keys(state::jsonb->'Changed'))
			from levada.revision order by version desc limit 1`)
		if amendments != 1 || fmt.Sprint(recorded) != fmt.Sprintf("[t%d]", i) {
			t.Fatalf("%d tables were sent, and these recorded: %v", amendments, recorded)
		}
	}
	want := f.Tail.Status().State.Text()
	f.Tail.Confirm(f.Version)
	if f.Retail(tail.Options{}); f.Tail.Status().State.Text() != want {
		t.Error("the next tailer has another state")
	}
	f.Exec("alter table levada.revision drop constraint revision_check", "alter table t9 drop v")
	f.Verify()
	f.AwaitSQL("(select not partial from levada.revision order by version desc limit 1)")
	f.Verify()
}

func TestALookReadsOnlyTheShapesThatMayHaveChanged(t *testing.T) {
	t.Parallel()
	ddl, list := manyTables(40)
	f := harness.Follow(t, pgtest.Database(t, ddl), list)
	f.Tail.Close()
	conn := pgtest.Connect(t, f.URL)
	look := func() (shapes int) {
		const calls = "select coalesce(pg_stat_get_xact_function_calls('levada.table_shape'::regproc), 0)"
		var before int
		_, err := conn.Exec(f.Ctx, "begin; set local track_functions = 'pl'")
		f.Must(err)
		f.Must(conn.QueryRow(f.Ctx, calls).Scan(&before))
		_, err = conn.Exec(f.Ctx, "select levada.note()")
		f.Must(err)
		f.Must(conn.QueryRow(f.Ctx, calls).Scan(&shapes))
		_, err = conn.Exec(f.Ctx, "commit")
		f.Must(err)
		return shapes - before
	}
	look()
	f.Exec("alter table t1 add n int", "grant select on t2 to public", "create table other (id int)", "create type mood as enum ()")
	if first, second := look(), look(); first != 1 || second != 0 {
		t.Errorf("two looks read %d and %d shapes; want that of t2, once", first, second)
	}
}

func TestAStampChangesWheneverItsShapeDoes(t *testing.T) {
	t.Parallel()
	f := harness.Follow(t, pgtest.Database(t, `create schema app; create schema lib; create type lib.mood as enum ('a');
		create domain lib.inner_count as int; create domain tally as lib.inner_count; create type pair as (a int, b lib.mood);
		create type span as range (subtype = lib.inner_count); create collation alike from "C"; create extension citext schema lib;
		create function noop() returns trigger language plpgsql as 'begin return new; end';
		create table parent (id int primary key);
		create table app.t (id int primary key, n int, m lib.mood[], c tally, p pair, s span, v text collate alike, ci lib.citext)
			partition by range (id);
		create table app.t1 partition of app.t for values from (0) to (10)`), harness.Tables("app.t"))
	f.Tail.Close()
	f.Exec(harness.DropTriggers,
		"create or replace function levada.triggered() returns boolean language sql stable return true", "select levada.note()")
	for _, ddl := range []string{
		"alter publication levada drop table app.t",
		"alter table app.t add w text", "alter table app.t alter n set default 1", "alter table app.t alter n set not null",
		"alter table app.t add foreign key (n) references parent", "create index on app.t (n)", "truncate app.t1",
		"create table app.t2 partition of app.t for values from (10) to (20)", "alter table app.t2 rename to t3",
		"alter table app.t3 set schema lib", "alter table app.t1 replica identity full", "alter table app.t1 set unlogged",
		"alter table app.t detach partition app.t1", "alter type lib.mood add value 'b'", "alter type lib.mood rename to humour",
		"alter domain tally set default 5", "alter type span rename to stretch", "alter type pair add attribute c int",
		"alter type pair rename to couple", "alter schema lib rename to library", "alter extension citext set schema public",
		"create trigger fill before insert on app.t for each row execute function noop()", "alter function noop set schema levada",
		"create rule r as on insert to app.t do also notify t",
		"vacuum full pg_attribute", "alter schema app rename to gone", "alter schema gone rename to app",
	} {
		f.Exec(ddl)
		const differs = "select levada.table_shape(note->'wanted') <> note->'shape' from levada.synced where name = 'app.t'"
		if !harness.Ask[bool](f, differs) {
			t.Fatalf("%q changes no shape, so it tests nothing", ddl)
		}
		if f.Exec("select levada.note()"); harness.Ask[bool](f, differs) {
			t.Fatalf("no look has noticed %q", ddl)
		}
		if ddl != "alter schema app rename to gone" && harness.Ask[bool](f, "select 'app.t' in (select name from levada.restamped())") {
			t.Fatalf("after %q the table is looked at for ever", ddl)
		}
	}
}

// Postgres's table of locks has room for some thousands.
func TestACopyLocksOnlyTheTablesThatItIsReading(t *testing.T) {
	t.Parallel()
	const count, workers = 60, 4
	ddl, list := manyTables(count)
	f := harness.Follow(t, pgtest.Database(t, ddl), list)
	var mu sync.Mutex
	most := 0
	_, err := snapshot.Copy(f.Ctx, f.DB, f.Tail.Epoch().ID, snapshot.CopyOptions{Workers: workers, Sink: func(int, *row.Table, row.Row) error {
		mu.Lock()
		defer mu.Unlock()
		most = max(most, harness.Ask[int](f, `select count(*) from pg_locks join pg_class c on c.oid = relation and relname ~ '^t\d'
			where database = (select oid from pg_database where datname = current_database())`))
		return nil
	}})
	if f.Must(err); most == 0 || most > 3*workers {
		t.Errorf("it had %d locks on %d tables and their indexes", most, count)
	}
}

func TestACopyEndsThoughMigrationsQueueBehindIt(t *testing.T) {
	t.Parallel()
	const count = 6
	ddl, list := manyTables(count)
	f := harness.Follow(t, pgtest.Database(t, ddl), list)
	var truncated []func()
	var rows atomic.Int64
	var mu sync.Mutex
	_, err := snapshot.Copy(f.Ctx, f.DB, f.Tail.Epoch().ID, snapshot.CopyOptions{Workers: 4, Sink: func(_ int, table *row.Table, _ row.Row) error {
		mu.Lock()
		defer mu.Unlock()
		truncated = append(truncated, f.Meanwhile(pgtest.Connect(t, f.URL), "truncate "+table.Name))
		rows.Add(1)
		return nil
	}})
	if f.Must(err); rows.Load() != count {
		t.Errorf("it copied %d of %d rows", rows.Load(), count)
	}
	for _, done := range truncated {
		done()
	}
}
