package upstream

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/row"
)

// These tests are about migrations that change a table's rows where the stream, or the event trigger, does not show it.

// followOwnServer is for a test whose open transactions would hold up the slots of others.
// ownDatabase returns the URL of a database on a server of its own.
func ownDatabase(t *testing.T) string {
	server := pgtest.Server(t, localpg.Options{})
	pgtest.Exec(t, server.URL("postgres"), "create database app")
	return server.URL("app")
}

func followOwnServer(t *testing.T, triggered bool, ddl string, tables []Table) *fixture {
	return followAs(t, ownDatabase(t), triggered, ddl, tables)
}

func followAs(t *testing.T, url string, triggered bool, ddl string, tables []Table) *fixture {
	if !triggered {
		url = asRole(t, url, grantEnough)
	}
	pgtest.Exec(t, url, ddl)
	return follow(t, url, tables)
}

// wantHidden fails if the next version still serves a column. No tailer may have run since the migration, or it could
// have been backfilled by now.
func (f *fixture) wantHidden(table, column string) {
	f.Helper()
	end := f.heartbeat()
	f.retail(TailOptions{})
	for f.version < end {
		_, err := f.step()
		f.must(err)
	}
	if t := f.schema.Table(table); t != nil && t.Column(column) >= 0 {
		f.Fatalf("%s.%s is still served", table, column)
	}
}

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
			f := followAs(t, pgtest.Database(t), triggered, ddl, tables("t", "c"))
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
				f.exec(migration)
				f.verify()
			}
			f.wantSameEpoch()
		})
	}
}

// The commits before a late note have the columns of the note before it, which is no reason for a backfill.
func TestDroppingAColumnHidesNoOtherWithoutTheEventTrigger(t *testing.T) {
	t.Parallel()
	f := followAs(t, pgtest.Database(t), false, migrated, tables("m"))
	f.tail.Close()
	f.exec("update m set v = 'b'", "alter table m drop n", "update m set v = 'c'")
	f.retail(TailOptions{})
	f.verify()
	if f.schema.Number != 1 {
		t.Fatalf("it took %d schemas", f.schema.Number)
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
			f := followAs(t, pgtest.Database(t), triggered, ddl, tables("t"))
			for _, migration := range []string{
				"alter type parts drop attribute y, add attribute z int", "alter type mood rename value 'sad' to 'blue'",
				"alter table other add b int", "drop domain flag cascade", "alter type parts add attribute w int",
			} {
				t.Log(migration)
				f.tail.Close()
				poller := &ddlPoller{conn: pgtest.Connect(t, f.url)}
				var late []lateNote
				if !triggered {
					f.must(poller.vouch(f.ctx, &segment{position: f.heartbeat()}, &late))
				}
				f.exec(migration)
				if !triggered { // a look that goes by the stamp of the one before
					f.must(poller.vouch(f.ctx, &segment{position: 1}, &late))
				}
				if ask[bool](f, "select bool_or(levada.table_shape(note->'wanted') <> note->'shape') from levada.synced") {
					t.Fatal("it was not noted")
				}
				f.wantHidden("t", "v")
				f.verify()
			}
		})
	}
}

func TestAPartitionIsGoneFromTheCommitThatBeginsToDetachIt(t *testing.T) {
	t.Parallel()
	f := followOwnServer(t, true, partitioned, partitionedColumns)
	f.tail.Close()
	reader, detacher, done := pgtest.Connect(t, f.url), pgtest.Connect(t, f.url), make(chan error, 1)
	_, err := reader.Exec(f.ctx, "begin; select from t")
	f.must(err)
	go func() {
		_, err := detacher.Exec(f.ctx, "alter table t\nDETACH partition t1\nconcurrently")
		done <- err
	}()
	f.awaitSQL("bool_or(inhdetachpending) from pg_inherits")
	f.retail(TailOptions{})
	f.catchUp()
	if !ask[bool](f, "select exists (table t1)") {
		t.Fatal("the partition has no rows to lose")
	}
	// Where a session can avoid the triggers, a note that is made while no tailer looks may cover up another migration.
	if hidden := f.schema.Table("t") == nil; !hidden || !ask[bool](f, "select levada.avoidable()") {
		f.wantSameKeys("t")
	}
	_, err = reader.Exec(f.ctx, "commit")
	f.must(err)
	f.must(<-done)
	f.verify()
	f.wantSameEpoch()
}

func TestAnEventTriggerOfTheAppsMayFillANewColumn(t *testing.T) {
	t.Parallel()
	f := follow(t, pgtest.Database(t, migrated), tables("m"))
	f.exec(`create function fill() returns event_trigger language plpgsql as $$ begin update m set added = 2; end $$;
		create event trigger before_levada on ddl_command_end when tag in ('ALTER TABLE') execute function fill()`,
		"alter table m add added int default 1", "drop event trigger before_levada")
	f.verify()
}

// keepFollowing applies what comes until the reconciler has had several turns, which is time for a small backfill.
func (f *fixture) keepFollowing(each func(row.Transaction)) {
	defer func(ctx context.Context) { f.ctx = ctx }(f.ctx)
	var cancel func()
	f.ctx, cancel = context.WithTimeout(f.ctx, 8*reconcileInterval)
	defer cancel()
	for tx, err := f.step(); err == nil; tx, err = f.step() {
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
			f := followOwnServer(t, true, `create type mood as enum ('sad', 'glad'); create type pair as (x int, y int);
				create table t (id int, `+c.columns+`); insert into t values (1, `+c.value+`)`, tables("t"))
			writer := pgtest.Connect(t, f.url)
			_, err := writer.Exec(f.ctx, "begin; insert into t values (2, "+c.value+")")
			f.must(err)
			f.exec(c.migration)
			f.keepFollowing(func(row.Transaction) {})
			_, err = writer.Exec(f.ctx, "commit")
			f.must(err)
			f.verify()
			f.wantSameEpoch()
		})
	}
}

// commitUnseen runs sql as a commit that is in the stream and on the standby, but that no snapshot shows until release.
func commitUnseen(t *testing.T, triggered bool, tables []Table, sql string) (f *fixture, release func()) {
	primary := pgtest.Server(t, localpg.Options{})
	url := primary.URL("postgres")
	pgtest.Exec(t, url,
		"create role app login replication; grant create on database postgres to app; grant all on schema public to app")
	standby := pgtest.Standby(t, primary, "second", localpg.Options{})
	pgtest.Exec(t, url, "alter system set synchronous_standby_names = 'second'", "select pg_reload_conf()", "checkpoint")
	if !triggered {
		url = strings.Replace(url, "postgres@", "app@", 1)
	}
	pgtest.Exec(t, url, migrated)
	f = follow(t, url, tables)
	pgtest.Exec(t, standby.URL("postgres"), "select pg_wal_replay_pause()")
	newFixture(t, standby.URL("postgres"), nil).awaitSQL("pg_get_wal_replay_pause_state() = 'paused'")
	conn, done := pgtest.Connect(t, url), make(chan error, 1)
	pid := conn.PgConn().PID()
	go func() {
		_, err := conn.Exec(t.Context(), "set synchronous_commit = remote_apply; "+sql)
		done <- err
	}()
	f.awaitSQL(fmt.Sprintf("wait_event is not distinct from 'SyncRep' from pg_stat_activity where pid = %d", pid))
	return f, func() {
		pgtest.Exec(t, standby.URL("postgres"), "select pg_wal_replay_resume()")
		f.must(<-done)
	}
}

func TestABackfillOutlastsACommitThatNoSnapshotShowsYet(t *testing.T) {
	t.Parallel()
	f, release := commitUnseen(t, true, []Table{{Name: "m", Columns: []string{"id", "n"}}}, "insert into m values (2, 2)")
	_, err := newFixture(t, f.url, tables("m")).db.Installation.Apply(f.ctx, func(*row.Schema) error { return nil })
	f.must(err)
	f.keepFollowing(func(row.Transaction) {})
	release()
	f.verify()
}

func TestNoCommitPassesAMigrationThatWaitsForAStandby(t *testing.T) {
	t.Parallel()
	for _, migration := range []string{
		"alter table m alter n type int using n + 1", "alter type mood rename value 'sad' to 'blue'",
	} {
		t.Run(migration, func(t *testing.T) {
			t.Parallel()
			f, release := commitUnseen(t, false, migratedTables, migration)
			f.exec("update t set v = 'later'")
			f.keepFollowing(func(tx row.Transaction) {
				if len(tx.Ops) > 0 && f.schema.Number == 0 {
					t.Errorf("version %d is after the migration's commit, and has the old values", tx.Version)
				}
			})
			release()
			f.verify()
		})
	}
}

func TestVacuumFullOfTheWholeDatabaseChangesNoSchema(t *testing.T) {
	t.Parallel()
	f := followOwnServer(t, true, migrated, migratedTables)
	f.exec("vacuum full", "select levada.note()")
	f.verify()
	if f.schema.Number != 0 && !f.tail.epoch.polled || f.schema.Table("m").Revision != 0 { // see leafShape.Unwatched
		t.Fatalf("it led to the schema %s", f.schema.Text())
	}
	f.exec("alter table m alter n type int using n + 1; update m set v = 'x'; alter table m alter n type int using n + 1")
	f.verify()
	f.wantSameEpoch()
}

// The second waits for the table while the first has the note's row, which the second will want too.
func TestTwoMigrationsOfOneTableAtOnceEndNoEpoch(t *testing.T) {
	t.Parallel()
	f := followOwnServer(t, true, migrated+"; create index on m (n) where n > 0", tables("m"))
	first, second, done := pgtest.Connect(t, f.url), pgtest.Connect(t, f.url), make(chan error, 1)
	_, err := first.Exec(f.ctx, "begin; select from levada.synced where name = 'm' for no key update")
	f.must(err)
	go func() {
		_, err := second.Exec(f.ctx, "alter table m add a int")
		done <- err
	}()
	f.awaitSQL("exists (select from pg_stat_activity where wait_event_type in ('Lock', 'Timeout') and query like 'alter table m%')")
	_, err = first.Exec(f.ctx, "alter type mood add value 'calm'; commit")
	f.must(err)
	f.must(<-done)
	f.verify()
	f.wantSameEpoch()
}

// A copy with the schema before would take the backfill's rows for those of a table that it lacks.
func TestACopyWaitsForTheTailerToFollowATruncatedPartition(t *testing.T) {
	t.Parallel()
	f := follow(t, pgtest.Database(t, partitioned), partitionedColumns)
	f.tail.Close()
	f.exec("truncate t1") // which its bounds prune, under the same schema
	f.recopy()
	f.exec("truncate t2a")
	_, _, _, err := f.snapshot()
	f.wantError(err, errMigrating)
	f.wantSameEpoch()
}

// The second's snapshot is older than the first's note, so it cannot write its own.
func TestAMigrationThatCannotBeNotedCostsOnlyItsTable(t *testing.T) {
	t.Parallel()
	f := followOwnServer(t, true, migrated, migratedTables)
	second := pgtest.Connect(t, f.url)
	_, err := second.Exec(f.ctx, "begin isolation level repeatable read; select 1")
	f.must(err)
	f.exec("create index on m (n)")
	f.tail.Close()
	_, err = second.Exec(f.ctx, "alter table m alter n type int using n + 1; commit")
	f.must(err)
	f.wantHidden("m", "n")
	if f.schema.Table("t") == nil {
		t.Fatal("another table is hidden")
	}
	f.verify()
	if served := columnsOf(f.schema.Table("m")); served != "id n v mood" {
		t.Fatalf("%q are served", served)
	}
	f.wantSameEpoch()
}

// The new column, which is not synced, would explain the partition's new file.
func TestAnUnloggedLoadIsNoticedBesideARewrite(t *testing.T) {
	t.Parallel()
	f := followAs(t, pgtest.Database(t), false, partitioned, partitionedColumns)
	f.exec("alter table t1 set unlogged; insert into t values (99, 1); alter table t1 set logged; alter table t add n serial")
	f.verify()
}

// The served table would lack the row until the new column had been backfilled, and the update would not find it.
func TestAnUnloggedLoadHidesItsTableBesideANewColumn(t *testing.T) {
	t.Parallel()
	f := followAs(t, pgtest.Database(t), false, partitioned, tables("t"))
	f.exec("alter table t1 set unlogged; insert into t values (99, 1); alter table t1 set logged; alter table t add n serial;" +
		"update t set v = 'loaded' where id = 99")
	f.verify()
}

// Levada's role may not see what a superuser's session waits for.
func TestNoCommitPassesAnotherRolesMigrationThatWaitsForAStandby(t *testing.T) {
	t.Parallel()
	f, release := commitUnseen(t, false, migratedTables, "insert into other values (1)")
	admin, done := newFixture(t, strings.Replace(f.url, "app@", "postgres@", 1), nil), make(chan error, 1)
	conn := pgtest.Connect(t, admin.url)
	go func() {
		_, err := conn.Exec(t.Context(), "set synchronous_commit = remote_apply; alter table m alter n type int using n + 1")
		done <- err
	}()
	admin.awaitSQL("exists (select from pg_stat_activity where wait_event = 'SyncRep' and query like '%alter table m%')")
	f.exec("update t set v = 'later'")
	f.keepFollowing(func(tx row.Transaction) {
		if len(tx.Ops) > 0 && f.schema.Number == 0 {
			t.Errorf("version %d is after the migration's commit, and has the old values", tx.Version)
		}
	})
	release()
	f.must(<-done)
	f.verify()
}

func TestATableIsHiddenWhileItHasAPartitionThatNoLookSaw(t *testing.T) {
	t.Parallel()
	f := followAs(t, pgtest.Database(t), false, migrated, migratedTables)
	f.tail.Close()
	f.exec("create table t3 partition of t for values in (3)", "insert into t values (1, 3)")
	during := f.heartbeat()
	f.exec("drop table t3")
	f.retail(TailOptions{})
	for f.version < during {
		_, err := f.step()
		f.must(err)
	}
	if f.schema.Table("t") != nil || f.schema.Table("m") == nil {
		t.Fatalf("the schema is %s", f.schema.Text())
	}
	f.await("it is served", func() bool { f.catchUp(); return f.schema.Table("t") != nil })
	f.verify()
	f.wantSameEpoch()
}

// It stays published until a tailer takes it out.
func TestATableThatIsNoLongerSyncedIsNotTakenForAPartition(t *testing.T) {
	t.Parallel()
	for _, triggered := range []bool{true, false} {
		f := followAs(t, pgtest.Database(t), triggered, partitioned+"; create table u (like t including all)", tables("t", "u"))
		birth := f.schema.Table("t").Birth
		f.tail.Close()
		f.exec("insert into u values (1, 1)", "alter table u rename to old", "insert into old values (2, 1)",
			"select levada.note()", "select levada.renote('u', '{}', false)", "insert into old values (3, 1)")
		f.retail(TailOptions{})
		f.verify()
		if served := f.schema.Table("t"); served == nil || served.Birth != birth {
			t.Fatal("the partitioned table was hidden")
		}
	}
}

func TestAnEventTriggerThatWasOffForAMomentEndsTheEpoch(t *testing.T) {
	t.Parallel()
	f := follow(t, pgtest.Database(t, partitioned), partitionedColumns)
	f.exec(`alter event trigger levada_ddl disable;
		alter table t1 set unlogged; insert into t values (99, 1); alter table t1 set logged;
		alter event trigger levada_ddl enable always`)
	f.wantNewEpoch(TailOptions{})
}

// Once the first column is dropped, the excluded one has the place that the second had.
func TestAnExcludedColumnIsNotTakenForTheOneThatHadItsPlace(t *testing.T) {
	t.Parallel()
	f := followAs(t, pgtest.Database(t), false, "create table t (id int primary key, a text, v text, hash text);"+
		"insert into t values (1, 'a', 'v', 'secret')", []Table{{Name: "t", Exclude: []string{"hash"}}})
	const swap = "alter table t rename v to x; alter table t rename hash to v; alter table t rename x to hash;"
	f.exec("alter table t drop a;" + swap + "update t set id = id;" + swap)
	f.verify()
}
