package upstream

import (
	"fmt"
	"strings"
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
)

func TestANewPartitionOfATableWithoutAPrimaryKeyIsGivenAnIdentity(t *testing.T) {
	t.Parallel()
	const ddl = `create table t (id int not null unique, v text) partition by range (id);
		create table t1 partition of t for values from (0) to (9); insert into t values (1, 'a')`
	for _, triggered := range []bool{true, false} {
		t.Run(fmt.Sprint("triggered=", triggered), func(t *testing.T) {
			t.Parallel()
			f := followAs(t, pgtest.Database(t), triggered, ddl, tables("t"))
			f.exec("create table t2 partition of t for values from (9) to (20); insert into t values (10, 'a')")
			if !triggered {
				f.awaitSQL("relreplident = 'f' from pg_class where relname = 't2'")
			}
			f.exec("update t set v = 'b'")
			f.await("it is served", func() bool { f.catchUp(); return f.schema.Table("t") != nil })
			f.verify()
			if len(f.copy) != 2 || triggered && f.schema.Number != 0 {
				t.Fatalf("the copy has %d rows, after %d schemas", len(f.copy), f.schema.Number)
			}

			f.tail.Close()
			f.must(f.db.Installation.Uninstall(f.ctx, func(string) error { return nil }))
			if !ask[bool](f, "select bool_and(relreplident = 'd') from pg_class where relname in ('t1', 't2')") {
				t.Fatal("uninstalling left a replica identity")
			}
		})
	}
}

// Each change of an identity fires the event trigger again.
func TestEachOfManyNewPartitionsIsGivenItsIdentityOnce(t *testing.T) {
	t.Parallel()
	f := follow(t, pgtest.Database(t, `create table t (id int not null unique) partition by range (id);
		create table t1 partition of t for values from (0) to (9); create table t2 (like t) partition by hash (id)`), tables("t"))
	const leaves = 8
	for i := range leaves {
		f.exec(fmt.Sprintf("create table t2_%d partition of t2 for values with (modulus %d, remainder %[1]d)", i, leaves))
	}
	f.exec(`create sequence alters;
		create function count_alter() returns event_trigger language plpgsql as $$ begin perform nextval('public.alters'); end $$;
		create event trigger counter on ddl_command_end when tag in ('ALTER TABLE') execute function count_alter()`,
		"alter table t attach partition t2 default", "insert into t select generate_series(1, 40)", "update t set id = -id")
	f.verify()
	if alters := ask[int](f, "select last_value from alters"); alters != 1+leaves || f.schema.Number != 0 {
		t.Fatalf("it took %d statements and %d schemas", alters, f.schema.Number)
	}
}

func TestAnIdentityOfLevadasGivesWayToAMigrationOnPostgres18(t *testing.T) {
	t.Parallel()
	for _, triggered := range []bool{true, false} {
		t.Run(fmt.Sprint("triggered=", triggered), func(t *testing.T) {
			t.Parallel()
			url := strings.Replace(onPostgres(t, "18", "create database app"), "/postgres?", "/app?", 1)
			f := followAs(t, url, triggered, "create table t (id int not null unique, n int); insert into t values (1, 1)", tables("t"))
			for _, migration := range []string{
				"alter table t add g int generated always as (2 * n) stored", "alter table t add primary key (n)",
			} {
				f.exec(migration)
				if triggered { // the app's updates must work at once
					f.exec("update t set n = n + 1")
				}
				if triggered && !ask[bool](f, "select count(*) = 1 from pg_publication_rel where prrelid = 't'::regclass") {
					t.Fatalf("%q unpublished the table", migration)
				}
				f.await("it is served", func() bool { f.catchUp(); return columnsOf(f.schema.Table("t")) == "id n g" })
				f.exec("update t set n = n + 1")
				f.verify()
			}
		})
	}
}

func TestUninstallingLeavesAnIdentityThatTheAppChoseLater(t *testing.T) {
	t.Parallel()
	f := follow(t, pgtest.Database(t, "create table t (id int not null unique)"), tables("t"))
	f.exec("alter table t replica identity using index t_id_key")
	f.tail.Close()
	f.must(f.db.Installation.Uninstall(f.ctx, func(string) error { return nil }))
	if !ask[bool](f, "select relreplident = 'i' from pg_class where oid = 't'::regclass") {
		t.Fatal("the app's replica identity is gone")
	}
}
