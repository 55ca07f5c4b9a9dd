package upstream

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/row"
)

const migrated = `
	create type mood as enum ('sad', 'glad');
	create table m (id int primary key, n int, v varchar(5), mood mood); insert into m values (1, 1, 'a', 'sad');
	create table other (id int);` + partitioned

var migratedTables = append(tables("m"), partitionedColumns...)

// eachRole runs a test as the role that the manual asks for, with the event triggers and without.
func eachRole(t *testing.T, test func(f *fixture, triggered bool)) {
	for _, triggered := range []bool{true, false} {
		t.Run(fmt.Sprint("triggered=", triggered), func(t *testing.T) {
			t.Parallel()
			admin := newFixture(t, ownDatabase(t), nil)
			url := asRole(t, admin.url, grantEnough)
			if triggered {
				admin.must(Setup(admin.ctx, admin.db))
			}
			pgtest.Exec(t, url, migrated)
			f := follow(t, url, migratedTables)
			if f.tail.epoch.triggered != triggered {
				t.Fatal("the event trigger is not as the test needs")
			}
			test(f, triggered)
		})
	}
}

func TestHarmlessDDLChangesNoSchema(t *testing.T) {
	t.Parallel()
	eachRole(t, func(f *fixture, triggered bool) {
		f.exec("analyze t") // see levada.unretyped
		for _, ddl := range []string{
			"alter table other add v int default 1", "create temp table scratch (id int)", "create index on other (id)",
			"alter table t add unsynced serial", "alter table t alter secret type text", "create index on t (secret)",
			"vacuum full m", "grant select (v) on m to public",
			"truncate m; insert into m values (1, 1, 'a', 'glad')", "alter table m alter v type varchar(50)",
			"cluster m using m_pkey", "reindex table concurrently m", "analyze", "alter table m add check (n > 0)",
			"begin; alter table m add rolled_back int; rollback",
		} {
			before := f.schema
			f.exec(ddl, "update m set n = n + 1; update t set v = v || 'x'", "select levada.note()")
			f.catchUp()
			// Without the event trigger, nothing tells a partition that was rewritten from one that was also loaded unlogged.
			if !triggered && strings.HasPrefix(ddl, "alter table t ") {
				f.verify()
				m := f.schema.Table("m")
				if f.schema.Table("t").Birth == before.Table("t").Birth || m.Revision != 0 || m.Birth != before.Table("m").Birth {
					f.Fatalf("%q should have t backfilled, and no other table: %s", ddl, f.schema.Text())
				}
			} else if f.schema.Number != before.Number {
				f.Fatalf("%q led to the schema %s", ddl, f.schema.Text())
			}
		}
		f.wantSameEpoch()
	})
}

func TestClientsAreToldOfANewDefaultAndKeepTheirRows(t *testing.T) {
	t.Parallel()
	eachRole(t, func(f *fixture, _ bool) {
		before := f.schema.Table("m")
		for _, step := range [][2]string{
			{"alter table m alter n set default 5", `{"value":5}`},
			{"create rule noted as on insert to m do also notify m", row.Unforeseen},
			{"drop rule noted on m", `{"value":5}`},
			{"create function six() returns int return 6; alter table m alter n set default six()", row.Unforeseen},
			{"drop function six cascade", row.DefaultNull},
		} {
			f.exec(step[0], "update m set n = n + 1", "select levada.note()")
			f.catchUp()
			m := f.schema.Table("m")
			if string(m.Public().Columns[m.Column("n")].Default) != step[1] || m.Revision != 0 || m.Birth != before.Birth {
				f.Fatalf("%q led to the schema %s", step[0], f.schema.Text())
			}
		}
		f.verify()
		f.wantSameEpoch()
	})
}

func TestLosingTheFootingStartsAnEpoch(t *testing.T) {
	f := follow(t, pgtest.Database(t, simpleTable), tables("t"))
	for _, loss := range []string{
		"alter publication levada set (publish = 'insert')", "alter publication levada drop table levada.synced",
		"alter table levada.ledger alter rejected drop not null", "alter event trigger levada_ddl disable",
	} {
		f.exec(loss)
		_, err := f.untilFailure()
		f.wantError(err, ErrEpochEnded)
		f.exec("alter table levada.ledger alter rejected set not null")
		f.wantNewEpoch(TailOptions{})
	}
}

// Taken for a migration, this would be waited out for ever.
func TestAChangedLedgerIsNamedAsTheReason(t *testing.T) {
	f := follow(t, pgtest.Database(t, simpleTable), tables("t"))
	f.exec("alter event trigger levada_ddl disable", "alter table levada.ledger alter rejected drop not null")
	f.wantError(f.tail.state.Load().check(f.ctx, pgtest.Connect(t, f.url)), ErrEpochEnded, "levada.ledger")
}

func TestLostPublicationStartsAnEpoch(t *testing.T) {
	f := follow(t, pgtest.Database(t, simpleTable), tables("t"))
	f.tail.Close()
	f.exec("drop publication levada", "update t set v = v || 'x'")
	f.wantNewEpoch(TailOptions{})
}

func TestTableThatLosesItsKeyIsNoLongerPublished(t *testing.T) {
	f := follow(t, pgtest.Database(t, simpleTable), tables("t"))
	f.exec("alter table t drop constraint t_pkey")
	f.awaitSQL("not exists (select from pg_publication_rel where prrelid = 't'::regclass)")
	f.exec("update t set v = 'x'")
	f.verify()
	if f.schema.Table("t") != nil || !f.schema.Lacks["t"].Passing {
		t.Fatalf("the schema is %s", f.schema.Text())
	}
	f.exec("alter table t add primary key (id)")
	f.wantSameEpoch()
	if len(f.copy) != 2 {
		t.Fatalf("%d rows came back", len(f.copy))
	}
}

// Postgres 18 refuses to update a published table whose replica identity has a column that is not in the stream.
func TestPublishingNeverBreaksTheAppsUpdates(t *testing.T) {
	f := newFixture(t, pgtest.Database(t, simpleTable, `alter table t add secret text,
		add twice int generated always as (2 * id) stored, replica identity full`),
		[]Table{{Name: "t", Columns: []string{"id", "v"}}})
	if _, err := f.db.Installation.Install(f.ctx); err != nil {
		f.wantError(err, ErrSetup, "REPLICA IDENTITY DEFAULT")
		f.exec("alter table t replica identity default")
	}
	f.install()
	f.recopy()
	f.exec("update t set v = 'x', secret = 'y'", "delete from t where id = 1")
	f.verify()
	f.exec("alter table t alter v type varchar(9)", "alter table t drop v")
}

// Minting waits for open transactions, and the stream will not have the notes that they make.
func TestMintingCanBeAbandonedAndMissesNothingInFlight(t *testing.T) {
	f := newFixture(t, pgtest.Database(t, migrated), migratedTables)
	_, err := f.db.Installation.Install(f.ctx)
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
	f.wantError(tailAround("select", func(func()) {
		_, err := open.Exec(f.ctx, "alter type mood add value 'calm'; commit")
		f.must(err)
	}), ErrEpochEnded)
	f.retail(TailOptions{})
	f.recopy()
	f.verify()
	if len(f.tail.Epoch().Schema.Table("m").Type(3).Labels) != 3 {
		t.Fatal("the epoch lacks the new label")
	}
}

func TestRewritingATableForAnUnsyncedColumnChangesNoSchemaWithoutTheEventTrigger(t *testing.T) {
	t.Parallel()
	f := followAs(t, pgtest.Database(t), false, migrated, []Table{{Name: "m", Columns: []string{"id", "v"}}})
	f.exec("alter table m add unsynced serial", "select levada.note()", "alter table m alter mood type text", "select levada.note()")
	f.verify()
	if f.schema.Number != 0 {
		t.Fatalf("it led to the schema %s", f.schema.Text())
	}
}
