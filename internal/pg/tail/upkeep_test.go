package tail_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/harness"
	"github.com/levada-sync/levada/internal/pg/install"
	"github.com/levada-sync/levada/internal/pg/schema"
	"github.com/levada-sync/levada/internal/pg/tail"
)

func TestAWriterOfAPartitionThatIsBeingDetachedDisturbsNoOtherTable(t *testing.T) {
	const ddl = `create table %[1]s (id int primary key) partition by range (id);
		create table %[1]s0 partition of %[1]s for values from (0) to (10);
		create table %[1]s1 partition of %[1]s for values from (10) to (20); insert into %[1]s values (1), (11);`
	harness.EachWayOfNoting(t, fmt.Sprintf(ddl, "a")+fmt.Sprintf(ddl, "b"), harness.Tables("a", "b"), func(f *harness.Fixture) {
		f.WantUndisturbed("b", "a partition left a", func() {
			writer := f.Open("insert into a values (2)")
			finish := f.Meanwhile(pgtest.Connect(f, f.URL), "alter table a detach partition a0 concurrently")
			f.AwaitSQL("exists (select from pg_inherits where inhdetachpending)")
			f.CatchUp()
			f.GoOn(writer, "commit")
			finish()
		})
	})
}

func TestUpkeepThatGivesATableANewFileHidesNothing(t *testing.T) {
	harness.EachWayOfNoting(t, harness.Upkept, harness.Tables("narrow", "wide"), func(f *harness.Fixture) {
		for _, table := range []string{"narrow", "wide"} {
			for _, upkeep := range []string{"vacuum full %s0", "cluster %s1 using %[1]s1_pkey", "truncate %s0"} {
				sql := fmt.Sprintf(upkeep, table)
				f.WantUndisturbed(table, sql, func() {
					f.Tail.Close() // or it may look in the instant between the commit and the release of its lock
					f.Exec(sql)
					f.Retail(tail.Options{})
				})
			}
		}
		f.WantUndisturbed("wide", "a reload", func() { f.Exec("truncate wide1; insert into wide values (12)") })
	})
}

// The table and its index then have consecutive files, as after TRUNCATE.
func TestARewriteInABorrowedTablespaceIsNotTakenForATruncation(t *testing.T) {
	t.Parallel()
	f := harness.Follow(t, harness.OnPostgres(t, "17", harness.Upkept, "alter role all set allow_in_place_tablespaces = on"), harness.Tables("narrow"))
	f.Tail.Close()
	const move = "set local event_triggers = off; alter table narrow0 set tablespace %s; alter index narrow0_pkey set tablespace %[1]s"
	f.Exec("create tablespace spare location ''",
		"set local event_triggers = off; alter table narrow0 set unlogged; update narrow0 set n = 8; alter table narrow0 set logged",
		fmt.Sprintf(move, "spare"), fmt.Sprintf(move, "pg_default"), "drop tablespace spare")
	f.Retail(tail.Options{})
	f.Verify()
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
		for _, url := range []string{pgtest.Database(t, harness.Archived+"analyze t"), harness.OnPostgres(t, "18", harness.Archived+"analyze t")} {
			if got := strings.Join(harness.Follow(t, url, harness.Tables("t")).BackfilledIn("t", c.migration), " "); got != c.want {
				t.Errorf("%s: backfilled %q", c.migration, got)
			}
		}
	}
}

func TestARewriteIsNotTakenForUpkeep(t *testing.T) {
	harness.EachWayOfNoting(t, harness.Upkept, harness.Tables("narrow", "wide"), func(f *harness.Fixture) {
		unseen := ""
		if f.Tail.Status().Epoch.Triggered && f.Tail.Status().Epoch.Polled {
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
				f.Tail.Close()
				f.Exec(unseen+fmt.Sprintf(migration, table), "vacuum full "+table)
				f.Retail(tail.Options{})
				f.Verify()
			}
		}
	})
}

// catchUpPromptly allows as long as Postgres takes for a thousand short statements. That is under 5 s on an idle machine, and
// grows with the load on a busy one.
func catchUpPromptly(f *harness.Fixture) {
	f.Helper()
	conn := pgtest.Connect(f, f.URL)
	var counting sync.WaitGroup
	defer counting.Wait()
	ctx, cancel := context.WithCancel(f.Ctx)
	defer cancel()
	counting.Go(func() {
		defer cancel()
		for i := 0; i < 1000 && ctx.Err() == nil; i++ {
			_, _ = conn.Exec(context.WithoutCancel(ctx), "select pg_sleep(0.004)") // a failure only shortens the time
		}
	})
	defer func(whole context.Context) { f.Ctx = whole }(f.Ctx)
	tail := f.Tail
	f.Ctx = ctx
	if f.CatchUp(); f.Tail != tail {
		f.Fatal("the tailer had to start again")
	}
}

func TestAHiddenMigrationBesideAnOpenOneHoldsUpNoOtherTable(t *testing.T) {
	t.Parallel()
	for _, ending := range []string{"commit", "rollback"} {
		t.Run(ending, func(t *testing.T) {
			t.Parallel()
			f := harness.Follow(t, harness.OnPostgres(t, "17", harness.Migrated), harness.MigratedTables)
			second, open := followSecond(f), f.Open("create index on m (n, v)")
			f.Exec("set local event_triggers = off; " + harness.Relabel("sad", "blue"))
			for _, reader := range []*harness.Fixture{f, second} {
				if catchUpPromptly(reader); reader.Schema.Table("m") != nil || reader.Schema.Table("t") == nil {
					t.Fatalf("the schema is %s", reader.Schema.Text())
				}
			}
			f.Retail(tail.Options{})
			f.Exec("update t set v = 'later'")
			f.CatchUp()
			f.GoOn(open, ending)
			f.Verify()
			if second.CatchUp(); f.Schema.Table("m") == nil || string(second.Schema.Text()) != string(f.Schema.Text()) {
				t.Fatalf("the tailers have come to %s and %s", f.Schema.Text(), second.Schema.Text())
			}
		})
	}
}

// Had Levada queued for its lock, the error would be a timeout of Postgres's.
func TestLevadaDoesNotQueueForATableThatALongTransactionUses(t *testing.T) {
	t.Parallel()
	const ddl = `create table plain (id int primary key); create table keyless (id int not null unique);
		create table computed (id int primary key, twice int generated always as (2 * id) stored)`
	wantOutwaited := func(f *harness.Fixture, err error) {
		if f.Helper(); pg.SQLState(err) != pg.LockNotAvailable || !strings.Contains(err.Error(), "a long transaction") {
			f.Fatalf("got %v", err)
		}
	}
	for table, use := range map[string]string{"keyless": "select from keyless", "computed": "insert into computed values (1)"} {
		t.Run(table, func(t *testing.T) {
			t.Parallel()
			f := harness.FollowOwnServer(t, true, ddl, harness.Tables("plain"))
			f.Tail.Close()
			f.DB.Wanted = append(f.DB.Wanted, pg.NewWantedTable(harness.Tables(table)[0]))
			f.Must(pg.WithConn(f.Ctx, f.DB, func(conn *pgx.Conn) error {
				_, err := install.StoreTables(f.Ctx, conn, f.DB.Wanted, install.Unattended(false), install.Reassign{})
				return err
			}))
			long, conn := f.Open(use), pgtest.Connect(t, f.URL)
			notes, err := schema.ReadNotes(f.Ctx, conn)
			f.Must(err)
			wantOutwaited(f, schema.Prepare(f.Ctx, conn, notes, true))
			if table == "keyless" {
				wantOutwaited(f, schema.SetIdentities(f.Ctx, conn, notes))
			} else {
				wantOutwaited(f, tail.Publish(f.Ctx, conn, &notes[1]))
			}
			f.GoOn(long, "commit")
			f.Retail(tail.Options{})
			f.Await("the table is served", func() bool { f.CatchUp(); return f.Schema.Table(table) != nil })
			f.Verify()
		})
	}
}

func TestATriggerReadsThePartitionsOnceForEachStatement(t *testing.T) {
	t.Parallel()
	f := harness.FollowOwnServer(t, true, harness.Partitioned, harness.PartitionedColumns)
	for _, ddl := range []string{"create table t3 partition of t for values in (3)", "drop table t1"} {
		if calls := f.CallsFor(ddl, "levada.leaves"); calls != 1 {
			t.Errorf("%s: it read them %d times", ddl, calls)
		}
	}
}

// Every delivery waits for that look.
func TestALookReadsThePartitionsOnceToNoteANewOne(t *testing.T) {
	t.Parallel()
	f := harness.FollowOwnServer(t, false, harness.Partitioned, harness.PartitionedColumns)
	if calls := f.CallsToNoteANewPartition("levada.leaves"); calls != 1 {
		t.Errorf("it read them %d times", calls)
	}
	f.WantSameEpoch()
}
