package systemtest

import (
	"fmt"
	"strings"
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/pg/harness"
)

func TestANewPartitionOfATableWithoutAPrimaryKeyIsGivenAnIdentity(t *testing.T) {
	t.Parallel()
	const ddl = `create table t (id int not null unique, v text) partition by range (id);
		create table t1 partition of t for values from (0) to (9); insert into t values (1, 'a')`
	for _, triggered := range []bool{true, false} {
		t.Run(fmt.Sprint("triggered=", triggered), func(t *testing.T) {
			t.Parallel()
			f := harness.FollowAs(t, pgtest.Database(t), triggered, ddl, harness.Tables("t"))
			f.Exec("create table t2 partition of t for values from (9) to (20); insert into t values (10, 'a')")
			if !triggered {
				f.AwaitSQL("relreplident = 'f' from pg_class where relname = 't2'")
			}
			f.Exec("update t set v = 'b'")
			f.Await("it is served", func() bool { f.CatchUp(); return f.Schema.Table("t") != nil })
			f.Verify()
			if len(f.Copy) != 2 || triggered && f.Schema.Number != 0 {
				t.Fatalf("the copy has %d rows, after %d schemas", len(f.Copy), f.Schema.Number)
			}

			f.Tail.Close()
			f.Must(f.Installation.Uninstall(f.Ctx, func(string) error { return nil }))
			if !harness.Ask[bool](f, "select bool_and(relreplident = 'd') from pg_class where relname in ('t1', 't2')") {
				t.Fatal("uninstalling left a replica identity")
			}
		})
	}
}

// Each change of an identity fires the event trigger again.
func TestEachOfManyNewPartitionsIsGivenItsIdentityOnce(t *testing.T) {
	t.Parallel()
	f := harness.Follow(t, pgtest.Database(t, `create table t (id int not null unique) partition by range (id);
		create table t1 partition of t for values from (0) to (9); create table t2 (like t) partition by hash (id)`), harness.Tables("t"))
	const leaves = 8
	for i := range leaves {
		f.Exec(fmt.Sprintf("create table t2_%d partition of t2 for values with (modulus %d, remainder %[1]d)", i, leaves))
	}
	f.Exec(`create sequence alters;
		create function count_alter() returns event_trigger language plpgsql as $$ begin perform nextval('public.alters'); end $$;
		create event trigger counter on ddl_command_end when tag in ('ALTER TABLE') execute function count_alter()`,
		"alter table t attach partition t2 default", "insert into t select generate_series(1, 40)", "update t set id = -id")
	f.Verify()
	if alters := harness.Ask[int](f, "select last_value from alters"); alters != 1+leaves || f.Schema.Number != 0 {
		t.Fatalf("it took %d statements and %d schemas", alters, f.Schema.Number)
	}
}

func TestAnIdentityOfLevadasGivesWayToAMigrationOnPostgres18(t *testing.T) {
	t.Parallel()
	for _, triggered := range []bool{true, false} {
		t.Run(fmt.Sprint("triggered=", triggered), func(t *testing.T) {
			t.Parallel()
			url := strings.Replace(harness.OnPostgres(t, "18", "create database app"), "/postgres?", "/app?", 1)
			f := harness.FollowAs(t, url, triggered, "create table t (id int not null unique, n int); insert into t values (1, 1)", harness.Tables("t"))
			for _, migration := range []string{
				"alter table t add g int generated always as (2 * n) stored", "alter table t add primary key (n)",
			} {
				f.Exec(migration)
				if triggered { // the app's updates must work at once
					f.Exec("update t set n = n + 1")
				}
				if triggered && !harness.Ask[bool](f, "select count(*) = 1 from pg_publication_rel where prrelid = 't'::regclass") {
					t.Fatalf("%q unpublished the table", migration)
				}
				f.Await("it is served", func() bool { f.CatchUp(); return harness.ColumnsOf(f.Schema.Table("t")) == "id n g" })
				f.Exec("update t set n = n + 1")
				f.Verify()
			}
		})
	}
}

func TestUninstallingLeavesAnIdentityThatTheAppChoseLater(t *testing.T) {
	t.Parallel()
	f := harness.Follow(t, pgtest.Database(t, "create table t (id int not null unique)"), harness.Tables("t"))
	f.Exec("alter table t replica identity using index t_id_key")
	f.Tail.Close()
	f.Must(f.Installation.Uninstall(f.Ctx, func(string) error { return nil }))
	if !harness.Ask[bool](f, "select relreplident = 'i' from pg_class where oid = 't'::regclass") {
		t.Fatal("the app's replica identity is gone")
	}
}
