package upstream

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
)

// eachWayOfNoting runs a test with the event triggers, with polling, and with both.
func eachWayOfNoting(t *testing.T, ddl string, synced []Table, test func(*fixture)) {
	t.Parallel()
	for name, start := range map[string]func(*testing.T) *fixture{
		"triggers": func(t *testing.T) *fixture { return followOwnServer(t, true, ddl, synced) },
		"polling":  func(t *testing.T) *fixture { return followOwnServer(t, false, ddl, synced) },
		"both":     func(t *testing.T) *fixture { return follow(t, onPostgres(t, "17", ddl), synced) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(start(t))
		})
	}
}

// wantUndisturbed fails if any of a table is backfilled because of a step.
func (f *fixture) wantUndisturbed(table, what string, step func()) {
	f.Helper()
	birth := f.schema.Table(table).Birth
	step()
	f.exec("select levada.note()")
	if f.verify(); f.schema.Table(table).Birth != birth {
		f.Errorf("%s was backfilled after %s", table, what)
	}
}

func TestAWriterOfAPartitionThatIsBeingDetachedDisturbsNoOtherTable(t *testing.T) {
	const ddl = `create table %[1]s (id int primary key) partition by range (id);
		create table %[1]s0 partition of %[1]s for values from (0) to (10);
		create table %[1]s1 partition of %[1]s for values from (10) to (20); insert into %[1]s values (1), (11);`
	eachWayOfNoting(t, fmt.Sprintf(ddl, "a")+fmt.Sprintf(ddl, "b"), tables("a", "b"), func(f *fixture) {
		f.wantUndisturbed("b", "a partition left a", func() {
			writer := f.open("insert into a values (2)")
			finish := f.meanwhile(pgtest.Connect(f, f.url), "alter table a detach partition a0 concurrently")
			f.awaitSQL("exists (select from pg_inherits where inhdetachpending)")
			f.catchUp()
			f.goOn(writer, "commit")
			finish()
		})
	})
}

// Only the partitions of wide have TOAST tables.
const upkept = `create table narrow (id int primary key) partition by range (id);
	create table wide (id int primary key, v text) partition by range (id);
	do $$ declare t text; begin foreach t in array '{narrow,wide}'::text[] loop execute format('
		create table %1$s0 partition of %1$s for values from (0) to (10);
		create table %1$s1 partition of %1$s for values from (10) to (20); insert into %1$s values (1), (11);
		alter table %1$s add n int default 7; alter table %1$s alter n drop default', t); end loop; end $$`

func TestUpkeepThatGivesATableANewFileHidesNothing(t *testing.T) {
	eachWayOfNoting(t, upkept, tables("narrow", "wide"), func(f *fixture) {
		for _, table := range []string{"narrow", "wide"} {
			for _, upkeep := range []string{"vacuum full %s0", "cluster %s1 using %[1]s1_pkey", "truncate %s0"} {
				sql := fmt.Sprintf(upkeep, table)
				f.wantUndisturbed(table, sql, func() {
					f.tail.Close() // or it may look in the instant between the commit and the release of its lock
					f.exec(sql)
					f.retail(TailOptions{})
				})
			}
		}
		f.wantUndisturbed("wide", "a reload", func() { f.exec("truncate wide1; insert into wide values (12)") })
	})
}

// The table and its index then have consecutive files, as after TRUNCATE.
func TestARewriteInABorrowedTablespaceIsNotTakenForATruncation(t *testing.T) {
	t.Parallel()
	f := follow(t, onPostgres(t, "17", upkept, "alter role all set allow_in_place_tablespaces = on"), tables("narrow"))
	f.tail.Close()
	const move = "set local event_triggers = off; alter table narrow0 set tablespace %s; alter index narrow0_pkey set tablespace %[1]s"
	f.exec("create tablespace spare location ''",
		"set local event_triggers = off; alter table narrow0 set unlogged; update narrow0 set n = 8; alter table narrow0 set logged",
		fmt.Sprintf(move, "spare"), fmt.Sprintf(move, "pg_default"), "drop tablespace spare")
	f.retail(TailOptions{})
	f.verify()
}

const archived = `create table t (id int primary key, votes int, title text); insert into t values (1, 1, 'a');
	alter table t add archived bool default false; alter table t alter archived drop default;`

// backfilledIn returns the columns of a table whose cells a migration costs.
func (f *fixture) backfilledIn(table, migration string) (names []string) {
	before := f.schema.Table(table)
	f.exec(migration)
	f.verify()
	for i, c := range f.schema.Table(table).Columns {
		if c.ID != before.Columns[i].ID {
			names = append(names, c.Name)
		}
	}
	return names
}

func TestARewriteForOneColumnHidesNoOther(t *testing.T) {
	t.Parallel()
	const both = "alter table t alter votes type bigint, alter archived type bool using not archived"
	const analyzes = `create function analyzes() returns event_trigger language plpgsql as $$ begin analyze public.t; end $$;
		create event trigger before_ours on ddl_command_end when tag in ('ALTER TABLE') execute function analyzes();`
	for _, c := range []struct{ migration, want string }{
		{"alter table t alter votes type bigint", "votes"},
		{both, "votes archived"},
		{analyzes + "alter table t alter archived type bool using not archived", "archived"},
	} {
		for _, url := range []string{pgtest.Database(t, archived+"analyze t"), onPostgres(t, "18", archived+"analyze t")} {
			if got := strings.Join(follow(t, url, tables("t")).backfilledIn("t", c.migration), " "); got != c.want {
				t.Errorf("%s: backfilled %q", c.migration, got)
			}
		}
	}
}

func TestARewriteIsNotTakenForUpkeep(t *testing.T) {
	eachWayOfNoting(t, upkept, tables("narrow", "wide"), func(f *fixture) {
		unseen := ""
		if f.tail.epoch.triggered && f.tail.epoch.polled {
			unseen = "set local event_triggers = off; "
		}
		for _, table := range []string{"narrow", "wide"} {
			for _, migration := range []string{
				"alter table %s alter n type int using n + 1",
				"alter table %s0 set unlogged; insert into %[1]s values (2); alter table %[1]s0 set logged",
				"alter table %s0 set unlogged; truncate %[1]s0; alter table %[1]s0 set logged",
				"truncate %s0; insert into %[1]s values (3); alter table %[1]s0 set unlogged; truncate %[1]s0; alter table %[1]s0 set logged",
				"truncate %s0; alter table %[1]s0 set unlogged; insert into %[1]s values (4); alter table %[1]s0 set logged",
			} {
				f.tail.Close()
				f.exec(unseen+fmt.Sprintf(migration, table), "vacuum full "+table)
				f.retail(TailOptions{})
				f.verify()
			}
		}
	})
}

// catchUpPromptly allows as long as Postgres takes for a thousand short statements. That is under 5 s on an idle machine, and
// grows with the load on a busy one.
func (f *fixture) catchUpPromptly() {
	f.Helper()
	conn := pgtest.Connect(f, f.url)
	var counting sync.WaitGroup
	defer counting.Wait()
	ctx, cancel := context.WithCancel(f.ctx)
	defer cancel()
	counting.Go(func() {
		defer cancel()
		for i := 0; i < 1000 && ctx.Err() == nil; i++ {
			_, _ = conn.Exec(context.WithoutCancel(ctx), "select pg_sleep(0.004)") // a failure only shortens the time
		}
	})
	defer func(whole context.Context) { f.ctx = whole }(f.ctx)
	tail := f.tail
	f.ctx = ctx
	if f.catchUp(); f.tail != tail {
		f.Fatal("the tailer had to start again")
	}
}

func TestAHiddenMigrationBesideAnOpenOneHoldsUpNoOtherTable(t *testing.T) {
	t.Parallel()
	for _, ending := range []string{"commit", "rollback"} {
		t.Run(ending, func(t *testing.T) {
			t.Parallel()
			f := follow(t, onPostgres(t, "17", migrated), migratedTables)
			second, open := f.second(), f.open("create index on m (n, v)")
			f.exec("set local event_triggers = off; " + relabel("sad", "blue"))
			for _, reader := range []*fixture{f, second} {
				if reader.catchUpPromptly(); reader.schema.Table("m") != nil || reader.schema.Table("t") == nil {
					t.Fatalf("the schema is %s", reader.schema.Text())
				}
			}
			f.retail(TailOptions{})
			f.exec("update t set v = 'later'")
			f.catchUp()
			f.goOn(open, ending)
			f.verify()
			if second.catchUp(); f.schema.Table("m") == nil || string(second.schema.Text()) != string(f.schema.Text()) {
				t.Fatalf("the tailers have come to %s and %s", f.schema.Text(), second.schema.Text())
			}
		})
	}
}

// Had Levada queued for its lock, the error would be a timeout of Postgres's.
func TestLevadaDoesNotQueueForATableThatALongTransactionUses(t *testing.T) {
	t.Parallel()
	const ddl = `create table plain (id int primary key); create table keyless (id int not null unique);
		create table computed (id int primary key, twice int generated always as (2 * id) stored)`
	wantOutwaited := func(f *fixture, err error) {
		if f.Helper(); sqlState(err) != lockNotAvailable || !strings.Contains(err.Error(), "a long transaction") {
			f.Fatalf("got %v", err)
		}
	}
	for table, use := range map[string]string{"keyless": "select from keyless", "computed": "insert into computed values (1)"} {
		t.Run(table, func(t *testing.T) {
			t.Parallel()
			f := followOwnServer(t, true, ddl, tables("plain"))
			f.tail.Close()
			f.db.Wanted.sources = append(f.db.Wanted.sources, newWantedTable(tables(table)[0]))
			f.must(WithConn(f.ctx, f.db, func(conn *pgx.Conn) error {
				_, err := storeTables(f.ctx, conn, f.db.Wanted.sources)
				return err
			}))
			long, conn := f.open(use), pgtest.Connect(t, f.url)
			notes, err := readNotes(f.ctx, conn)
			f.must(err)
			wantOutwaited(f, prepare(f.ctx, conn, notes, true))
			if table == "keyless" {
				wantOutwaited(f, setIdentities(f.ctx, conn, notes))
			} else {
				wantOutwaited(f, (&reconciler{Tail: &Tail{running: f.ctx}, conn: conn}).add(&notes[1]))
			}
			f.goOn(long, "commit")
			f.retail(TailOptions{})
			f.await("the table is served", func() bool { f.catchUp(); return f.schema.Table(table) != nil })
			f.verify()
		})
	}
}

func TestATriggerReadsThePartitionsOnceForEachStatement(t *testing.T) {
	t.Parallel()
	f := followOwnServer(t, true, partitioned, partitionedColumns)
	for _, ddl := range []string{"create table t3 partition of t for values in (3)", "drop table t1"} {
		if calls := f.callsFor(ddl, "levada.leaves"); calls != 1 {
			t.Errorf("%s: it read them %d times", ddl, calls)
		}
	}
}

// callsFor counts how often the event triggers call a function for a migration.
func (f *fixture) callsFor(ddl, function string) (calls int) {
	migration := f.open("set local track_functions = 'pl'; " + ddl + "; set constraints all immediate")
	defer f.goOn(migration, "commit")
	f.must(migration.QueryRow(f.ctx, "select pg_stat_get_xact_function_calls($1::text::regproc)", function).Scan(&calls))
	return calls
}

// Every delivery waits for that look.
func TestALookReadsThePartitionsOnceToNoteANewOne(t *testing.T) {
	t.Parallel()
	f := followOwnServer(t, false, partitioned, partitionedColumns)
	if calls := f.callsToNoteANewPartition("levada.leaves"); calls != 1 {
		t.Errorf("it read them %d times", calls)
	}
	f.wantSameEpoch()
}

// callsToNoteANewPartition counts the same for a tailer's look at the catalog, where there are no event triggers.
func (f *fixture) callsToNoteANewPartition(function string) (calls int) {
	f.verify()
	f.tail.Close()
	f.awaitSQL("count(*) = 1 from pg_stat_activity where usename = current_user")
	look := pgtest.Connect(f, f.url+"&user=postgres")
	f.goOn(look, "select levada.note()") // so that it has no other table to read
	f.exec("create table t3 partition of t for values in (3)")
	f.goOn(look, "begin; set local track_functions = 'pl'; select levada.note()")
	f.must(look.QueryRow(f.ctx, "select pg_stat_get_xact_function_calls($1::text::regproc)", function).Scan(&calls))
	f.goOn(look, "commit")
	return calls
}
