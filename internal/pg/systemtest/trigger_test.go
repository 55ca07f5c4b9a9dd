package systemtest

import (
	"strings"
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/harness"
)

const watchedTables = `
create type mood as enum ('glad'); create domain feeling as mood; create type spare as enum ('a');
create type pair as (id int, a int);
create schema side; create sequence numbers;
create table target (id int primary key);
create table a (id int primary key, v text, feelings feeling[], n int default nextval('numbers'), target int references target);
create index a_v on a (v);
create table tree (id int primary key, v text) partition by range (id);
create table branch partition of tree for values from (0) to (100) partition by range (id);
create table leaf partition of branch for values from (0) to (10);
create table outer_tree (id int primary key) partition by range (id);
create table part partition of outer_tree for values from (0) to (10);
create table typed of pair (primary key (id));
create table side.b (id int primary key);
create table other (id int primary key, s spare); create index other_s on other (s)`

// The triggers choose which tables to look at from the command, so each kind of command could be one that they miss.
func TestTheTriggersLookAtTheTablesThatADDLChangesAndAtNoOthers(t *testing.T) {
	t.Parallel()
	f := harness.New(t, pgtest.Database(t, watchedTables), harness.Tables("a", "tree", "part", "typed", "side.b"))
	f.Install()
	f.Tail.Close() // so that only the triggers make notes

	// try runs a DDL, and rolls it back. It counts the shapes that the triggers read, and the notes that they made.
	try := func(ddl string) (looks, notes int, stale []string) {
		conn := pgtest.Connect(t, f.URL)
		defer pg.HangUp(conn)
		const numbers = "select sum((note->>'number')::int) from levada.synced"
		before := harness.Ask[int](f, numbers)
		_, err := conn.Exec(f.Ctx, "begin; set local track_functions = 'all'; "+ddl+"; set constraints all immediate")
		f.Must(err)
		f.Must(conn.QueryRow(f.Ctx, "select coalesce(pg_stat_get_xact_function_calls('levada.table_shape'::regproc), 0)").
			Scan(&looks))
		f.Must(conn.QueryRow(f.Ctx, "select ("+numbers+`), array(select name from levada.synced
			where levada.table_shape(note->'wanted') <> note->'shape' union all select reason from levada.ended)`).
			Scan(&notes, &stale))
		return looks, notes - before, stale
	}
	for ddl := range strings.SplitSeq(`create table c (id int); alter table c add v text; comment on table c is 'x'; drop table c
		alter table other add v int; create index on other (v); drop index other_s; drop table other
		alter type spare add value 'b'; create type fresh as enum (); drop type spare cascade
		create function f() returns int return 1; drop function f; drop table if exists nothing
		create view w as select * from a; grant select on a to public; create schema more; create temp table c (id int)`, "\n") {
		if looks, _, stale := try(ddl); looks > 0 || len(stale) > 0 {
			t.Errorf("%s: read %d shapes, and left %q behind", ddl, looks, stale)
		}
	}
	for ddl := range strings.SplitSeq(`alter table a add w int
		alter table a rename v to w
		alter table a drop v
		alter table a rename to gone
		alter table a set schema side
		drop table a
		alter table a rename to gone; alter table other rename to a
		drop table a; create table a (id int primary key)
		create unique index on a (n)
		drop index a_v
		drop table target cascade
		drop sequence numbers cascade
		alter type mood add value 'sad'
		alter type mood rename value 'glad' to 'happy'
		drop type mood cascade
		alter type pair add attribute b int cascade
		create table twig partition of branch for values from (10) to (20)
		alter table branch detach partition leaf
		alter table leaf replica identity full
		drop table leaf
		alter table outer_tree add v int
		create index on outer_tree (id desc)
		create table heir () inherits (a)
		alter schema side rename to aside
		drop schema side cascade
		alter publication levada drop table a`, "\n") {
		if _, notes, stale := try(ddl); notes == 0 || len(stale) > 0 {
			t.Errorf("%s: made %d notes, and left %q behind", ddl, notes, stale)
		}
	}
}

func TestAPrimaryKeyIsSwappedInOneTransaction(t *testing.T) {
	t.Parallel()
	f := harness.Follow(t, pgtest.Database(t, `create table t (id int primary key, v text);
		insert into t select n, 'a' from generate_series(1, 50) n`), harness.Tables("t"))
	f.Exec(`begin; update t set v = 'b' where id < 10; alter table t add uid uuid; alter table t drop constraint t_pkey;
		update t set uid = gen_random_uuid(); delete from t where id = 7; alter table t add primary key (uid); commit`,
		"update t set v = 'c' where id > 40")
	f.Await("the table is served under its new key", func() bool {
		f.CatchUp()
		served := f.Schema.Table("t")
		return served != nil && served.Columns[served.Key[0]].Name == "uid"
	})
	f.Verify()
	f.WantSameEpoch()
}
