package upstream

import (
	"context"
	"fmt"
	"testing"

	"github.com/levada-sync/levada/internal/localpg/pgtest"
)

const migrated = `
	create type mood as enum ('sad', 'glad');
	create table m (id int primary key, n int, v varchar(5), mood mood); insert into m values (1, 1, 'a', 'sad');
	create table other (id int);` + partitioned

var migratedTables = append(tables("m"), partitionedColumns...)

// eachRole runs a test with the event trigger, and as a role that may not create it.
func eachRole(t *testing.T, test func(f *fixture, triggered bool)) {
	for _, triggered := range []bool{true, false} {
		t.Run(fmt.Sprint("triggered=", triggered), func(t *testing.T) {
			t.Parallel()
			url := pgtest.Database(t)
			if !triggered {
				url = asRole(t, url, grantEnough)
			}
			pgtest.Exec(t, url, migrated)
			f := follow(t, url, migratedTables)
			if f.tail.epoch.shape.Triggered != triggered {
				t.Fatal("the event trigger is not as the test needs")
			}
			test(f, triggered)
		})
	}
}

func TestMigrationEndsTheEpochBeforeAnyLaterChange(t *testing.T) {
	t.Parallel()
	eachRole(t, func(f *fixture, triggered bool) {
		for _, migration := range []string{
			"alter table m add added int default 7",
			"alter table m alter n type int using n + 1",
			"alter table m alter n type bigint",
			"alter table m drop added, add added int",
			"alter table m rename added to renamed",
			"alter table m alter n set not null",
			"alter table m add address inet",
			"alter table m drop constraint m_pkey, add primary key (id, n)",
			"create index concurrently on m (v)",
			"alter type mood rename value 'sad' to 'blue'",
			"alter type mood add value 'calm' before 'glad'",
			"alter table m rename to old; create table m (like old including all); insert into m table old",
			"alter publication levada drop table m; update m set n = n + 1; alter publication levada add table m",
			"alter table t alter v type text using v || '!'",
			"truncate t2a",
			`create table t3 (like t); insert into t3 values (99, 3);
				alter table t attach partition t3 for values in (3)`,
			"alter table t detach partition t1",
			"drop table t3",
		} {
			f.Log(migration)
			f.exec(migration)
			after := ask[uint64](f, "select pg_current_wal_insert_lsn() - '0/0'")
			if triggered {
				f.exec("update m set v = 'x'; update t set v = 'x'")
			}
			ops, err := f.untilFailure()
			if f.wantError(err, ErrEpochEnded); len(ops) > 0 || triggered && f.version > after {
				f.Fatalf("went on to %+v", ops)
			}
			_, err = f.db.CurrentEpoch(f.ctx)
			f.wantError(err, ErrNoEpoch)
			f.wantNewEpoch(TailOptions{})
		}
	})
}

func TestNoChangeOfAMigratedTableIsDelivered(t *testing.T) {
	t.Parallel()
	eachRole(t, func(f *fixture, _ bool) {
		for _, migration := range [][]string{
			{"alter table m alter n type int using n + 1", "update m set v = 'x'"},
			{"alter table m add added int default 1; update m set v = 'y'"},
			{"alter type mood add value 'calm'", "update m set mood = 'calm'"},
			{"create table t3 partition of t for values in (3); insert into t values (1, 3)"},
			{"alter table m rename v to w; update m set w = 'z'; alter table m rename w to v"},
		} {
			f.exec("update m set n = n + 1")
			f.catchUp()
			f.exec(migration...)
			ops, err := f.untilFailure()
			if f.wantError(err, ErrEpochEnded); len(ops) > 0 {
				f.Fatalf("after %q went on to %+v", migration, ops)
			}
			f.wantNewEpoch(TailOptions{})
		}
	})
}

func TestHarmlessDDLKeepsTheEpoch(t *testing.T) {
	t.Parallel()
	eachRole(t, func(f *fixture, _ bool) {
		for _, ddl := range []string{
			"alter table other add v int default 1", "create temp table scratch (id int)", "create index on other (id)",
			"alter table t add unsynced serial", "alter table t alter secret type text", "create index on t (secret)",
			"alter table m alter n set default 5", "vacuum full m", "grant select (v) on m to public",
			"truncate m; insert into m values (1, 1, 'a', 'glad')", "alter table m alter v type varchar(50)",
			"cluster m using m_pkey", "reindex table concurrently m", "analyze", "alter table m add check (n > 0)",
			"begin; alter table m add rolled_back int; rollback",
		} {
			f.Log(ddl)
			f.exec(ddl, "update m set n = n + 1; update t set v = v || 'x'")
			f.catchUp()
			f.compareCatalog()
		}
		f.wantSameEpoch()
	})
}

// compareCatalog does at once what the Tail does at an interval.
func (f *fixture) compareCatalog() {
	conn, err := f.db.connect(f.ctx, "control", nil)
	f.must(err)
	defer hangUp(conn)
	f.must(f.tail.guard.compareCatalog(f.ctx, conn, true))
}

func TestMigrationWhileNoTailerRuns(t *testing.T) {
	t.Parallel()
	eachRole(t, func(f *fixture, _ bool) {
		f.tail.Close()
		f.exec("alter table m alter n type int using n + 1")
		_, _, err := f.snapshot()
		f.wantError(err, ErrEpochEnded, "public.m was rewritten")
		f.wantNewEpoch(TailOptions{})
	})
}

func TestOtherTablesStartAnEpochOnlyOnceTheSlotIsFree(t *testing.T) {
	f := follow(t, pgtest.Database(t, simpleTable, "create table u (id int primary key)"), tables("t"))
	before, err := f.db.Identity(f.ctx)
	f.must(err)
	wider := newFixture(t, f.url, tables("u", "t")).db
	after, err := wider.Install(f.ctx)
	f.must(err)
	_, err = wider.Tail(f.ctx, TailOptions{})
	f.wantError(err, ErrSlotBusy)
	f.verify()

	f.db = wider
	if f.wantNewEpoch(TailOptions{}); f.tail.Epoch().Schema.Table("u") == nil || after.Database != before.Database {
		t.Fatal("want the new table, and the old identity")
	}
	f.db = newFixture(t, f.url, tables("t", "u")).db
	f.wantSameEpoch()
}

func TestLostSlotOrPublicationStartsAnEpoch(t *testing.T) {
	f := follow(t, pgtest.Database(t, simpleTable), tables("t"))
	for _, loss := range []string{"select pg_drop_replication_slot(" + slotNameSQL + ")", "drop publication levada"} {
		f.tail.Close()
		f.exec(loss, "update t set v = v || 'x'")
		f.wantNewEpoch(TailOptions{})
	}
}

func TestTableThatLosesItsKeyIsNoLongerPublished(t *testing.T) {
	f := follow(t, pgtest.Database(t, simpleTable), tables("t"))
	f.exec("alter table t drop constraint t_pkey")
	_, err := f.untilFailure()
	f.wantError(err, ErrEpochEnded, "the definition of t changed")
	_, err = f.db.Tail(f.ctx, TailOptions{})
	f.wantError(err, ErrSetup, "ADD PRIMARY KEY")
	f.exec("update t set v = 'x'", "alter table t add primary key (id)")
	f.wantNewEpoch(TailOptions{})
}

// Postgres 18 refuses to update a published table whose replica identity has a column that is not in the stream.
func TestPublishingNeverBreaksTheAppsUpdates(t *testing.T) {
	f := newFixture(t, pgtest.Database(t, simpleTable, `alter table t add secret text,
		add twice int generated always as (2 * id) stored, replica identity full`),
		[]Table{{Name: "t", Columns: []string{"id", "v"}}})
	if _, err := f.db.Install(f.ctx); err != nil {
		f.wantError(err, ErrSetup, "REPLICA IDENTITY DEFAULT")
		f.exec("alter table t replica identity default")
	}
	f.install()
	f.recopy()
	f.exec("update t set v = 'x', secret = 'y'", "delete from t where id = 1")
	f.verify()
	f.exec("alter table t alter v type varchar(9)", "alter table t drop v")
}

// Minting waits for open transactions, and the event trigger of one that began before it had no epoch to compare with.
func TestMintingCanBeAbandonedAndMissesNothingInFlight(t *testing.T) {
	f := newFixture(t, pgtest.Database(t, migrated), migratedTables)
	_, err := f.db.Install(f.ctx)
	f.must(err)
	const waiting = "count(*) = 1 from pg_replication_slots where database = current_database()"
	open := pgtest.Connect(t, f.url)
	tailAround := func(before string, during func(cancel func())) error {
		_, err := open.Exec(f.ctx, before)
		f.must(err)
		ctx, cancel := context.WithCancel(f.ctx)
		defer cancel()
		result := make(chan error)
		go func() {
			_, err := f.db.Tail(ctx, TailOptions{})
			result <- err
		}()
		f.awaitSQL(waiting)
		_, err = f.db.CurrentEpoch(f.ctx)
		f.wantError(err, ErrNoEpoch)
		during(cancel)
		return <-result
	}
	f.wantError(tailAround("begin; update m set n = 2", func(cancel func()) { cancel() }), context.Canceled)
	f.awaitSQL("not (select " + waiting + ") and not exists (select from pg_locks where locktype = 'advisory' " +
		"and database = (select oid from pg_database where datname = current_database()))")
	f.wantError(tailAround("alter type mood add value 'calm'", func(func()) {
		_, err := open.Exec(f.ctx, "commit")
		f.must(err)
	}), ErrEpochEnded)
	f.retail(TailOptions{})
	f.recopy()
	if f.verify(); len(f.tail.Epoch().Schema.Table("m").Type(3).Labels) != 3 {
		t.Fatal("the epoch lacks the new label")
	}
}
