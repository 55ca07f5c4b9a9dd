package tail_test

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/harness"
	"github.com/levada-sync/levada/internal/pg/schema"
	"github.com/levada-sync/levada/internal/pg/tail"
	"github.com/levada-sync/levada/internal/row"
)

func TestAMigrationThatIsUndoneInItsTransactionIsFollowed(t *testing.T) {
	t.Parallel()
	const (
		ddl = `create type mood as enum ('sad', 'glad'); create type pair as (x int);
			create table t (id int primary key, m mood, ms mood[], a text, b text,
				g text generated always as (id) stored, n int, h int generated always as (n) stored) partition by range (id);
			create table t1 partition of t for values from (0) to (3);
			create table t2 partition of t for values from (3) to (9) partition by range (id);
			create table t2a partition of t2 default;
			insert into t values (1, 'sad', '{sad}', 'a', 'b'), (4, 'sad', '{sad}', 'a', 'b');
			create table c (id int primary key, p pair); insert into c values (1, row(1))`
		columns = "alter table t rename a to x; alter table t rename b to a; alter table t rename x to b;"
		labels  = "alter type mood rename value 'sad' to 'x'; alter type mood rename value 'glad' to 'sad';" +
			"alter type mood rename value 'x' to 'glad';"
	)
	for _, triggered := range []bool{true, false} {
		t.Run(fmt.Sprint("triggered=", triggered), func(t *testing.T) {
			t.Parallel()
			f := harness.FollowAs(t, pgtest.Database(t), triggered, ddl, harness.Tables("t", "c"))
			for _, migration := range []string{
				"alter table t detach partition t2; update t2 set a = 'new'; insert into t2 values (15);" +
					"alter table t attach partition t2 for values from (3) to (20)",
				"alter table t1 set unlogged; insert into t values (2); alter table t1 set logged",
				columns + "update t set id = id;" + columns,
				"alter table t rename b to x; alter table t add b text; update t set id = id;" +
					"alter table t drop b; alter table t rename x to b",
				labels + "update t set id = id;" + labels,
				"alter table t disable trigger levada_generated; update t set n = 7;" +
					"alter table t enable always trigger levada_generated",
				strings.NewReplacer(" a ", " g ", " a;", " g;", " b ", " h ", " b;", " h;").
					Replace(columns + "update t set n = 8;" + columns),
				"alter type pair add attribute y int; update c set id = id; alter type pair drop attribute y",
			} {
				t.Log(migration)
				f.Exec(migration)
				f.Verify()
			}
			f.WantSameEpoch()
		})
	}
}

// The commits before a late note have the columns of the note before it, which is no reason for a backfill.
func TestDroppingAColumnHidesNoOtherWithoutTheEventTrigger(t *testing.T) {
	t.Parallel()
	f := harness.FollowAs(t, pgtest.Database(t), false, harness.Migrated, harness.Tables("m"))
	f.Tail.Close()
	f.Exec("update m set v = 'b'", "alter table m drop n", "update m set v = 'c'")
	f.Retail(tail.Options{})
	f.Verify()
	if f.Schema.Number != 1 {
		t.Fatalf("it took %d schemas", f.Schema.Number)
	}
}

func TestAChangeInsideACompositeTypeHidesItsColumnAtOnce(t *testing.T) {
	t.Parallel()
	const ddl = `create type mood as enum ('sad', 'glad'); create table other (a int); create domain flag as bool;
		create type parts as (x int, m mood, o other, f flag, y int);
		create table t (id int primary key, v parts, vs parts[]);
		insert into t select 1, p, array[p] from cast(row(1, 'sad', row(7), true, 2) as parts) c,
			lateral (select row(c.*)::parts p) r`
	for _, triggered := range []bool{true, false} {
		t.Run(fmt.Sprint("triggered=", triggered), func(t *testing.T) {
			t.Parallel()
			f := harness.FollowAs(t, pgtest.Database(t), triggered, ddl, harness.Tables("t"))
			for _, migration := range []string{
				"alter type parts drop attribute y, add attribute z int", "alter type mood rename value 'sad' to 'blue'",
				"alter table other add b int", "drop domain flag cascade", "alter type parts add attribute w int",
			} {
				t.Log(migration)
				f.Tail.Close()
				var look schema.CatalogLook
				looker := pgtest.Connect(t, f.URL)
				if !triggered {
					_, err := look.Vouch(f.Ctx, looker, f.Heartbeat(), nil)
					f.Must(err)
				}
				f.Exec(migration)
				if !triggered { // a look that goes by the stamp of the one before
					_, err := look.Vouch(f.Ctx, looker, 1, nil)
					f.Must(err)
				}
				if harness.Ask[bool](f, "select bool_or(levada.table_shape(note->'wanted') <> note->'shape') from levada.synced") {
					t.Fatal("it was not noted")
				}
				f.WantHidden("t", "v")
				f.Verify()
			}
		})
	}
}

func TestAPartitionIsGoneFromTheCommitThatBeginsToDetachIt(t *testing.T) {
	t.Parallel()
	f := harness.FollowOwnServer(t, true, harness.Partitioned, harness.PartitionedColumns)
	f.Tail.Close()
	reader, detacher, done := pgtest.Connect(t, f.URL), pgtest.Connect(t, f.URL), make(chan error, 1)
	_, err := reader.Exec(f.Ctx, "begin; select from t")
	f.Must(err)
	go func() {
		_, err := detacher.Exec(f.Ctx, "alter table t\nDETACH partition t1\nconcurrently")
		done <- err
	}()
	f.AwaitSQL("bool_or(inhdetachpending) from pg_inherits")
	f.Retail(tail.Options{})
	f.CatchUp()
	if !harness.Ask[bool](f, "select exists (table t1)") {
		t.Fatal("the partition has no rows to lose")
	}
	// Where a session can avoid the triggers, a note that is made while no tailer looks may cover up another migration.
	if hidden := f.Schema.Table("t") == nil; !hidden || !harness.Ask[bool](f, "select levada.avoidable()") {
		f.WantSameKeys("t")
	}
	_, err = reader.Exec(f.Ctx, "commit")
	f.Must(err)
	f.Must(<-done)
	f.Verify()
	f.WantSameEpoch()
}

func TestAnEventTriggerOfTheAppsMayFillANewColumn(t *testing.T) {
	t.Parallel()
	f := harness.Follow(t, pgtest.Database(t, harness.Migrated), harness.Tables("m"))
	f.Exec(`create function fill() returns event_trigger language plpgsql as $$ begin update m set added = 2; end $$;
		create event trigger before_levada on ddl_command_end when tag in ('ALTER TABLE') execute function fill()`,
		"alter table m add added int default 1", "drop event trigger before_levada")
	f.Verify()
}

// keepFollowing applies what comes until the reconciler has had several turns, which is time for a small backfill.
func keepFollowing(f *harness.Fixture, each func(row.Transaction)) {
	defer func(ctx context.Context) { f.Ctx = ctx }(f.Ctx)
	var cancel func()
	f.Ctx, cancel = context.WithTimeout(f.Ctx, 8*tail.ReconcileInterval)
	defer cancel()
	for tx, err := f.Step(); err == nil; tx, err = f.Step() {
		each(tx)
	}
}

func TestABackfillOutlastsAWriterThatIsOpenAcrossAlterType(t *testing.T) {
	t.Parallel()
	const reuse = "alter type mood rename value 'sad' to 'blue'; alter type mood rename value 'glad' to 'sad'"
	for name, c := range map[string]struct{ columns, value, migration string }{
		"a label":          {"v mood, primary key (id)", "'sad'", reuse},
		"a label in a key": {"v mood, primary key (id, v)", "'sad'", reuse},
		"an attribute":     {"v pair, primary key (id)", "row(1, 2)", "alter type pair add attribute z int"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := harness.FollowOwnServer(t, true, `create type mood as enum ('sad', 'glad'); create type pair as (x int, y int);
				create table t (id int, `+c.columns+`); insert into t values (1, `+c.value+`)`, harness.Tables("t"))
			writer := pgtest.Connect(t, f.URL)
			_, err := writer.Exec(f.Ctx, "begin; insert into t values (2, "+c.value+")")
			f.Must(err)
			f.Exec(c.migration)
			keepFollowing(f, func(row.Transaction) {})
			_, err = writer.Exec(f.Ctx, "commit")
			f.Must(err)
			f.Verify()
			f.WantSameEpoch()
		})
	}
}

// commitUnseen runs sql as a commit that is in the stream and on the standby, but that no snapshot shows until release.
func commitUnseen(t *testing.T, triggered bool, tables []pg.Table, sql string) (f *harness.Fixture, release func()) {
	primary := pgtest.Server(t, localpg.Options{})
	url := primary.URL("postgres")
	pgtest.Exec(t, url,
		"create role app login replication; grant create on database postgres to app; grant all on schema public to app")
	standby := pgtest.Standby(t, primary, "second", localpg.Options{})
	pgtest.Exec(t, url, "alter system set synchronous_standby_names = 'second'", "select pg_reload_conf()", "checkpoint")
	if !triggered {
		url = strings.Replace(url, "postgres@", "app@", 1)
	}
	pgtest.Exec(t, url, harness.Migrated)
	f = harness.Follow(t, url, tables)
	pgtest.Exec(t, standby.URL("postgres"), "select pg_wal_replay_pause()")
	harness.New(t, standby.URL("postgres"), nil).AwaitSQL("pg_get_wal_replay_pause_state() = 'paused'")
	conn, done := pgtest.Connect(t, url), make(chan error, 1)
	pid := conn.PgConn().PID()
	go func() {
		_, err := conn.Exec(t.Context(), "set synchronous_commit = remote_apply; "+sql)
		done <- err
	}()
	f.AwaitSQL(fmt.Sprintf("wait_event is not distinct from 'SyncRep' from pg_stat_activity where pid = %d", pid))
	return f, func() {
		pgtest.Exec(t, standby.URL("postgres"), "select pg_wal_replay_resume()")
		f.Must(<-done)
	}
}

func TestABackfillOutlastsACommitThatNoSnapshotShowsYet(t *testing.T) {
	t.Parallel()
	f, release := commitUnseen(t, true, []pg.Table{{Name: "m", Columns: []string{"id", "n"}}}, "insert into m values (2, 2)")
	_, err := harness.New(t, f.URL, harness.Tables("m")).Installation.Apply(f.Ctx, func(*row.Schema) error { return nil })
	f.Must(err)
	keepFollowing(f, func(row.Transaction) {})
	release()
	f.Verify()
}

func TestNoCommitPassesAMigrationThatWaitsForAStandby(t *testing.T) {
	t.Parallel()
	for _, migration := range []string{
		"alter table m alter n type int using n + 1", "alter type mood rename value 'sad' to 'blue'",
	} {
		t.Run(migration, func(t *testing.T) {
			t.Parallel()
			f, release := commitUnseen(t, false, harness.MigratedTables, migration)
			f.Exec("update t set v = 'later'")
			keepFollowing(f, func(tx row.Transaction) {
				if len(tx.Ops) > 0 && f.Schema.Number == 0 {
					t.Errorf("version %d is after the migration's commit, and has the old values", tx.Version)
				}
			})
			release()
			f.Verify()
		})
	}
}

func TestVacuumFullOfTheWholeDatabaseChangesNoSchema(t *testing.T) {
	t.Parallel()
	f := harness.FollowOwnServer(t, true, harness.Migrated, harness.MigratedTables)
	f.Exec("vacuum full", "select levada.note()")
	f.Verify()
	if f.Schema.Number != 0 && !f.Tail.Status().Epoch.Polled || f.Schema.Table("m").Revision != 0 { // see schema.LeafShape.Unwatched
		t.Fatalf("it led to the schema %s", f.Schema.Text())
	}
	f.Exec("alter table m alter n type int using n + 1; update m set v = 'x'; alter table m alter n type int using n + 1")
	f.Verify()
	f.WantSameEpoch()
}

// The second waits for the table while the first has the note's row, which the second will want too.
func TestTwoMigrationsOfOneTableAtOnceEndNoEpoch(t *testing.T) {
	t.Parallel()
	f := harness.FollowOwnServer(t, true, harness.Migrated+"; create index on m (n) where n > 0", harness.Tables("m"))
	first, second, done := pgtest.Connect(t, f.URL), pgtest.Connect(t, f.URL), make(chan error, 1)
	_, err := first.Exec(f.Ctx, "begin; select from levada.synced where name = 'm' for no key update")
	f.Must(err)
	go func() {
		_, err := second.Exec(f.Ctx, "alter table m add a int")
		done <- err
	}()
	f.AwaitSQL("exists (select from pg_stat_activity where wait_event_type in ('Lock', 'Timeout') and query like 'alter table m%')")
	_, err = first.Exec(f.Ctx, "alter type mood add value 'calm'; commit")
	f.Must(err)
	f.Must(<-done)
	f.Verify()
	f.WantSameEpoch()
}

// A copy with the schema before would take the backfill's rows for those of a table that it lacks.
func TestACopyWaitsForTheTailerToFollowATruncatedPartition(t *testing.T) {
	t.Parallel()
	f := harness.Follow(t, pgtest.Database(t, harness.Partitioned), harness.PartitionedColumns)
	f.Tail.Close()
	if !harness.Ask[bool](f, "select levada.avoidable()") { // otherwise every new file needs a note
		f.Exec("truncate t1") // which its bounds prune, under the same schema
		f.Recopy()
	}
	f.Exec("truncate t2a")
	_, _, _, err := f.Snapshot()
	f.WantError(err, schema.ErrMigrating)
	f.WantSameEpoch()
}

// The second's snapshot is older than the first's note, so it cannot write its own.
func TestAMigrationThatCannotBeNotedCostsOnlyItsTable(t *testing.T) {
	t.Parallel()
	f := harness.FollowOwnServer(t, true, harness.Migrated, harness.MigratedTables)
	second := pgtest.Connect(t, f.URL)
	_, err := second.Exec(f.Ctx, "begin isolation level repeatable read; select 1")
	f.Must(err)
	f.Exec("create index on m (n)")
	f.Tail.Close()
	_, err = second.Exec(f.Ctx, "alter table m alter n type int using n + 1; commit")
	f.Must(err)
	f.WantHidden("m", "n")
	if f.Schema.Table("t") == nil {
		t.Fatal("another table is hidden")
	}
	f.Verify()
	if served := harness.ColumnsOf(f.Schema.Table("m")); served != "id n v mood" {
		t.Fatalf("%q are served", served)
	}
	f.WantSameEpoch()
}

// The new column, which is not synced, would explain the partition's new file.
func TestAnUnloggedLoadIsNoticedBesideARewrite(t *testing.T) {
	t.Parallel()
	f := harness.FollowAs(t, pgtest.Database(t), false, harness.Partitioned, harness.PartitionedColumns)
	f.Exec("alter table t1 set unlogged; insert into t values (99, 1); alter table t1 set logged; alter table t add n serial")
	f.Verify()
}

// The served table would lack the row until the new column had been backfilled, and the update would not find it.
func TestAnUnloggedLoadHidesItsTableBesideANewColumn(t *testing.T) {
	t.Parallel()
	f := harness.FollowAs(t, pgtest.Database(t), false, harness.Partitioned, harness.Tables("t"))
	f.Exec("alter table t1 set unlogged; insert into t values (99, 1); alter table t1 set logged; alter table t add n serial;" +
		"update t set v = 'loaded' where id = 99")
	f.Verify()
}

// Levada's role may not see what a superuser's session waits for.
func TestNoCommitPassesAnotherRolesMigrationThatWaitsForAStandby(t *testing.T) {
	t.Parallel()
	f, release := commitUnseen(t, false, harness.MigratedTables, "insert into other values (1)")
	admin, done := harness.New(t, strings.Replace(f.URL, "app@", "postgres@", 1), nil), make(chan error, 1)
	conn := pgtest.Connect(t, admin.URL)
	go func() {
		_, err := conn.Exec(t.Context(), "set synchronous_commit = remote_apply; alter table m alter n type int using n + 1")
		done <- err
	}()
	admin.AwaitSQL("exists (select from pg_stat_activity where wait_event = 'SyncRep' and query like '%alter table m%')")
	f.Exec("update t set v = 'later'")
	keepFollowing(f, func(tx row.Transaction) {
		if len(tx.Ops) > 0 && f.Schema.Number == 0 {
			t.Errorf("version %d is after the migration's commit, and has the old values", tx.Version)
		}
	})
	release()
	f.Must(<-done)
	f.Verify()
}

func TestATableIsHiddenWhileItHasAPartitionThatNoLookSaw(t *testing.T) {
	t.Parallel()
	f := harness.FollowAs(t, pgtest.Database(t), false, harness.Migrated, harness.MigratedTables)
	f.Tail.Close()
	f.Exec("create table t3 partition of t for values in (3)", "insert into t values (1, 3)")
	during := f.Heartbeat()
	f.Exec("drop table t3")
	f.Retail(tail.Options{})
	for f.Version < during {
		_, err := f.Step()
		f.Must(err)
	}
	if f.Schema.Table("t") != nil || f.Schema.Table("m") == nil {
		t.Fatalf("the schema is %s", f.Schema.Text())
	}
	f.Await("it is served", func() bool { f.CatchUp(); return f.Schema.Table("t") != nil })
	f.Verify()
	f.WantSameEpoch()
}

// It stays published until a tailer takes it out.
func TestATableThatIsNoLongerSyncedIsNotTakenForAPartition(t *testing.T) {
	t.Parallel()
	for _, triggered := range []bool{true, false} {
		f := harness.FollowAs(t, pgtest.Database(t), triggered, harness.Partitioned+"; create table u (like t including all)", harness.Tables("t", "u"))
		birth := f.Schema.Table("t").Birth
		f.Tail.Close()
		f.Exec("insert into u values (1, 1)", "alter table u rename to old", "insert into old values (2, 1)",
			"select levada.note()", "select levada.renote('u', '{}', false)", "insert into old values (3, 1)")
		f.Retail(tail.Options{})
		f.Verify()
		if served := f.Schema.Table("t"); served == nil || served.Birth != birth {
			t.Fatal("the partitioned table was hidden")
		}
	}
}

func TestAnEventTriggerThatWasOffForAMomentEndsTheEpoch(t *testing.T) {
	t.Parallel()
	f := harness.Follow(t, pgtest.Database(t, harness.Partitioned), harness.PartitionedColumns)
	f.Exec(`alter event trigger levada_ddl disable;
		alter table t1 set unlogged; insert into t values (99, 1); alter table t1 set logged;
		alter event trigger levada_ddl enable always`)
	f.WantNewEpoch(tail.Options{})
}

// Once the first column is dropped, the excluded one has the place that the second had.
func TestAnExcludedColumnIsNotTakenForTheOneThatHadItsPlace(t *testing.T) {
	t.Parallel()
	f := harness.FollowAs(t, pgtest.Database(t), false, "create table t (id int primary key, a text, v text, hash text);"+
		"insert into t values (1, 'a', 'v', 'secret')", []pg.Table{{Name: "t", Exclude: []string{"hash"}}})
	const swap = "alter table t rename v to x; alter table t rename hash to v; alter table t rename x to hash;"
	f.Exec("alter table t drop a;" + swap + "update t set id = id;" + swap)
	f.Verify()
}
