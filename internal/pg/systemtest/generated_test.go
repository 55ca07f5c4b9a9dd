package systemtest

import (
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/harness"
	"github.com/levada-sync/levada/internal/row"
)

const withGenerated = `
	create table t (id int, part int, title text, body text, bump int not null default 0,
		words tsvector not null generated always as (to_tsvector('simple', title || ' ' || left(body, 20))) stored,
		due timestamp generated always as (timestamp '2026-01-01' + bump * interval '1 day') stored,
		primary key (id, part)) partition by list (part);
	create table t1 partition of t for values in (1);
	create table t2 partition of t for values in (2);
	alter table t alter body set storage external;
	insert into t select i, 1, 'title ' || i, repeat('long body ', 1000) from generate_series(1, 5) i`

const hasTrigger = "exists (select from pg_trigger where tgname = 'levada_generated')"

func TestGeneratedColumnsFollowEveryChange(t *testing.T) {
	f := harness.Follow(t, pgtest.Database(t, withGenerated), harness.Tables("t"))
	if got := harness.ColumnsOf(f.Schema.Table("t")); got != "id part title body bump words due" {
		t.Fatalf("%q are served from the start", got)
	}
	// This trigger fires before ours, and changes the row again.
	f.Exec(`create function again() returns trigger language plpgsql as $$ begin
			update t set bump = 2 where id = new.id and bump = 1; delete from t where id = new.id and bump = 9;
			return null; end $$;
		create trigger a after update on t for each row execute function again()`)
	for _, sql := range []string{
		"insert into t values (6, 2, 'new', 'short')",
		"update t set title = 'only the title, so the body is not in the stream' where id < 3",
		"update t set id = id + 10 where id = 1", "update t set part = 2 where id = 2",
		"insert into t values (6, 2, 'x', 'y') on conflict (id, part) do update set title = 'upserted'",
		"update t set bump = 1 where id = 3", "update t set bump = 9 where id = 4",
		"begin; savepoint s; update t set title = 'undone'; rollback to s; update t set bump = 5 where id = 5; commit",
		"set datestyle = German; set session_replication_role = replica; update t set bump = 40 where id = 5",
		"create table t3 partition of t for values in (3); insert into t values (7, 3, 'in a new partition', '')",
		"insert into t values (8, 1, 'gone', ''); delete from t where id = 8",
	} {
		t.Log(sql)
		birth := f.Schema.Table("t").Birth
		f.Exec(sql)
		f.Verify()
		if f.Schema.Table("t").Birth != birth {
			t.Fatal("the table had to be filled again")
		}
	}
	f.WantSameEpoch()
}

func TestAnotherRoleWritesThroughTheTriggerAndCannotForgeIt(t *testing.T) {
	f := harness.Follow(t, pgtest.Database(t, withGenerated), harness.Tables("t"))
	leaf := harness.Ask[string](f, "select 't1'::regclass::oid::text")
	pgtest.Exec(t, harness.AsRole(t, f.URL, "grant update on t to ROLE"), `update t set title = 'true';
		select pg_logical_emit_message(true, 'levada.generated ' || md5(''),
			'{"leaf": `+leaf+`, "values": {"id": "1", "part": "1", "words": "forged", "due": null}}')`)
	f.Verify()
}

func TestTheTriggerGoesWhenNoGeneratedColumnIsWanted(t *testing.T) {
	f := harness.Follow(t, pgtest.Database(t, withGenerated), harness.Tables("t"))
	f.AwaitSQL(hasTrigger)
	without := harness.New(t, f.URL, []pg.Table{{Name: "t", Exclude: []string{"words", "due"}}})
	_, err := without.Installation.Apply(f.Ctx, func(*row.Schema) error { return nil })
	f.Must(err)
	f.Verify()
	f.AwaitSQL("not " + hasTrigger)
	if got := harness.ColumnsOf(f.Schema.Table("t")); got != "id part title body bump" {
		t.Fatalf("%q are served", got)
	}
}

func TestAUniqueIndexServesAsTheKey(t *testing.T) {
	f := harness.Follow(t, pgtest.Database(t, `
		create table t (optional int unique, a int not null, b text not null, v int, unique (b, a));
		create table whole (a int not null unique, v int); alter table whole replica identity full;
		create table parted (a int not null unique, v int) partition by hash (a);
		create table part0 partition of parted for values with (modulus 1, remainder 0);
		create table later (a inet not null unique, v int);
		insert into t values (null, 1, 'x', 0); insert into whole values (1, 0); insert into parted values (1, 0);
		insert into later values ('10.0.0.1', 0)`), harness.Tables("t", "whole", "parted"))
	more := harness.New(t, f.URL, harness.Tables("t", "whole", "parted", "later"))
	_, err := more.Installation.Apply(f.Ctx, func(*row.Schema) error { return nil })
	f.Must(err)
	f.Verify()
	for name, want := range map[string]string{"t": "b a", "whole": "a", "parted": "a", "later": "a"} {
		f.Exec("update "+name+" set v = 1", "update "+name+" set a = a + 1")
		f.Verify()
		var key []string
		for _, column := range f.Schema.Table(name).Key {
			key = append(key, f.Schema.Table(name).Columns[column].Name)
		}
		if strings.Join(key, " ") != want {
			t.Errorf("the key of %s is %q", name, key)
		}
	}
	if len(f.Copy) != 4 {
		t.Errorf("the copy has %d rows", len(f.Copy))
	}
}

// The app's trigger fires before ours and writes in a subtransaction, so Postgres has to merge ours back into order.
func TestGeneratedValuesAreNotOvertakenByAChangeAcrossASavepoint(t *testing.T) {
	f := harness.Follow(t, pgtest.Database(t, `
		create table t (id int primary key, n int, twice int generated always as (n * 2) stored);
		create table audit (id int);
		create function audit() returns trigger language plpgsql as $$ begin
			insert into audit values (new.id); return null; exception when others then return null; end $$;
		create trigger audit after insert on t for each row execute function audit()`), harness.Tables("t"))
	for _, change := range []string{"delete from t where id = 1", "update t set id = 2 where id = 1", "truncate t"} {
		for _, steps := range []string{
			"insert into t values (1, 1); savepoint s; CHANGE; release s",
			"savepoint s; insert into t values (1, 1); release s; CHANGE",
			"savepoint s; insert into t values (1, 1); release s; savepoint s; CHANGE; release s",
		} {
			f.Exec("delete from t", "begin; "+strings.Replace(steps, "CHANGE", change, 1)+"; commit")
			f.CatchUp() // which fails at an update of a row that is gone
		}
		f.Verify()
	}
}

// Postgres would rather scan a small table than fetch a row by its place, and a scan counts as a read of every row.
func TestTheTriggerMakesNoSerializableInsertsConflict(t *testing.T) {
	f := harness.Follow(t, pgtest.Database(t, `
		create table t (id serial primary key, n int, twice int generated always as (n * 2) stored);
		insert into t (n) select generate_series(1, 50); analyze t`), harness.Tables("t"))
	birth := f.Schema.Table("t").Birth
	for _, setting := range []string{"", "set enable_tidscan = off"} {
		var open []*pgx.Conn
		for range 3 {
			conn, err := pgx.Connect(f.Ctx, f.URL)
			f.Must(err)
			defer pg.HangUp(conn)
			_, err = conn.Exec(f.Ctx, "begin isolation level serializable; insert into t (n) values (1);"+setting+
				"; insert into t (n) values (2)")
			f.Must(err)
			open = append(open, conn)
		}
		for _, conn := range open {
			_, err := conn.Exec(f.Ctx, "insert into t (n) values (3); commit")
			f.Must(err)
		}
	}
	f.Verify()
	if f.Schema.Table("t").Birth != birth {
		t.Fatal("the table had to be filled again")
	}
}

func TestTheNextOwnerOfATableWithAGeneratedColumnMayAddAPartition(t *testing.T) {
	harness.EachMode(t, func(t *testing.T, triggered bool) {
		admin := harness.OwnDatabase(t)
		f := harness.FollowAs(t, admin, triggered, twoPartitions+"; alter table m add twice int generated always as (2 * id) stored", harness.Tables("m"))
		if triggered {
			f.Tail.Close()
		}
		pgtest.Exec(t, admin, "create role heir; grant all on schema public to heir; alter table m owner to heir; grant heir to "+
			harness.Ask[string](f, "select current_user::text"))
		if !triggered {
			f.AwaitSQL("has_function_privilege('heir', 'levada.emit_generated()', 'execute')")
		}
		pgtest.Exec(t, admin, "set local role heir; create table c partition of m for values in (3)")
	})
}
