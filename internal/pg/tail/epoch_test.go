package tail_test

import (
	"context"
	"strings"
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/epochs"
	"github.com/levada-sync/levada/internal/pg/harness"
	"github.com/levada-sync/levada/internal/pg/tail"
	"github.com/levada-sync/levada/internal/row"
)

func TestHarmlessDDLChangesNoSchema(t *testing.T) {
	t.Parallel()
	harness.EachRole(t, func(f *harness.Fixture, triggered bool) {
		f.Exec("analyze t") // see levada.unretyped
		for _, ddl := range []string{
			"alter table other add v int default 1", "create temp table scratch (id int)", "create index on other (id)",
			"alter table t add unsynced serial", "alter table t alter secret type text", "create index on t (secret)",
			"vacuum full m", "grant select (v) on m to public",
			"truncate m; insert into m values (1, 1, 'a', 'glad')",
			"cluster m using m_pkey", "reindex table concurrently m", "analyze", "alter table m add check (n > 0)",
			"begin; alter table m add rolled_back int; rollback",
		} {
			before := f.Schema
			f.Exec(ddl, "update m set n = n + 1; update t set v = v || 'x'", "select levada.note()")
			f.CatchUp()
			// Without the event trigger, nothing tells a partition that was rewritten from one that was also loaded unlogged.
			if !triggered && strings.HasPrefix(ddl, "alter table t ") {
				f.Verify()
				m := f.Schema.Table("m")
				if f.Schema.Table("t").Birth == before.Table("t").Birth || m.Revision != 0 || m.Birth != before.Table("m").Birth {
					f.Fatalf("%q should have t backfilled, and no other table: %s", ddl, f.Schema.Text())
				}
			} else if f.Schema.Number != before.Number {
				f.Fatalf("%q led to the schema %s", ddl, f.Schema.Text())
			}
		}
		f.WantSameEpoch()
	})
}

func TestClientsAreToldOfANewDefaultAndKeepTheirRows(t *testing.T) {
	t.Parallel()
	harness.EachRole(t, func(f *harness.Fixture, _ bool) {
		before := f.Schema.Table("m")
		for _, step := range [][2]string{
			{"alter table m alter n set default 5", `{"value":5}`},
			{"create rule noted as on insert to m do also notify m", row.Unforeseen},
			{"drop rule noted on m", `{"value":5}`},
			{"create function six() returns int return 6; alter table m alter n set default six()", row.Unforeseen},
			{"drop function six cascade", row.DefaultNull},
		} {
			f.Exec(step[0], "update m set n = n + 1", "select levada.note()")
			f.CatchUp()
			m := f.Schema.Table("m")
			if string(m.Public().Columns[m.Column("n")].Default) != step[1] || m.Revision != 0 || m.Birth != before.Birth {
				f.Fatalf("%q led to the schema %s", step[0], f.Schema.Text())
			}
		}
		f.Verify()
		f.WantSameEpoch()
	})
}

// Clients are told, since Postgres drops the spaces that end a longer value.
func TestAWiderVarcharKeepsItsRows(t *testing.T) {
	t.Parallel()
	harness.EachRole(t, func(f *harness.Fixture, _ bool) {
		before := f.Schema.Table("m")
		f.Exec("alter table m alter v type varchar(50)", "update m set n = n + 1", "select levada.note()")
		f.CatchUp()
		m := f.Schema.Table("m")
		if m.Columns[m.Column("v")].Fit.Length != 50 || m.Revision != 0 || m.Birth != before.Birth {
			f.Fatalf("it led to the schema %s", f.Schema.Text())
		}
		f.Verify()
		f.WantSameEpoch()
	})
}

func TestLosingTheFootingStartsAnEpoch(t *testing.T) {
	f := harness.Follow(t, pgtest.Database(t, harness.SimpleTable), harness.Tables("t"))
	for _, loss := range []string{
		"alter publication levada set (publish = 'insert')", "alter publication levada drop table levada.synced",
		"alter table levada.ledger alter rejected drop not null", "alter event trigger levada_ddl disable",
	} {
		f.Exec(loss)
		_, err := f.UntilFailure()
		f.WantError(err, pg.ErrEpochEnded)
		f.Exec("alter table levada.ledger alter rejected set not null")
		f.WantNewEpoch(tail.Options{})
	}
}

// Taken for a migration, this would be waited out for ever.
func TestAChangedLedgerIsNamedAsTheReason(t *testing.T) {
	f := harness.Follow(t, pgtest.Database(t, harness.SimpleTable), harness.Tables("t"))
	f.Exec("alter event trigger levada_ddl disable", "alter table levada.ledger alter rejected drop not null")
	f.WantError(f.Tail.Status().State.Check(f.Ctx, pgtest.Connect(t, f.URL)), pg.ErrEpochEnded, "levada.ledger")
}

func TestLostPublicationStartsAnEpoch(t *testing.T) {
	f := harness.Follow(t, pgtest.Database(t, harness.SimpleTable), harness.Tables("t"))
	f.Tail.Close()
	f.Exec("drop publication levada", "update t set v = v || 'x'")
	f.WantNewEpoch(tail.Options{})
}

func TestTableThatLosesItsKeyIsNoLongerPublished(t *testing.T) {
	f := harness.Follow(t, pgtest.Database(t, harness.SimpleTable), harness.Tables("t"))
	f.Exec("alter table t drop constraint t_pkey")
	f.AwaitSQL("not exists (select from pg_publication_rel where prrelid = 't'::regclass)")
	f.Exec("update t set v = 'x'")
	f.Verify()
	if f.Schema.Table("t") != nil || !f.Schema.Lacks["t"].Passing {
		t.Fatalf("the schema is %s", f.Schema.Text())
	}
	f.Exec("alter table t add primary key (id)")
	f.WantSameEpoch()
	if len(f.Copy) != 2 {
		t.Fatalf("%d rows came back", len(f.Copy))
	}
}

// Postgres 18 refuses to update a published table whose replica identity has a column that is not in the stream.
func TestPublishingNeverBreaksTheAppsUpdates(t *testing.T) {
	f := harness.New(t, pgtest.Database(t, harness.SimpleTable, `alter table t add secret text,
		add twice int generated always as (2 * id) stored, replica identity full`),
		[]pg.Table{{Name: "t", Columns: []string{"id", "v"}}})
	if _, err := f.Installation.Install(f.Ctx); err != nil {
		f.WantError(err, pg.ErrSetup, "REPLICA IDENTITY DEFAULT")
		f.Exec("alter table t replica identity default")
	}
	f.Install()
	f.Recopy()
	f.Exec("update t set v = 'x', secret = 'y'", "delete from t where id = 1")
	f.Verify()
	f.Exec("alter table t alter v type varchar(9)", "alter table t drop v")
}

// Minting waits for open transactions, and the stream will not have the notes that they make.
func TestMintingCanBeAbandonedAndMissesNothingInFlight(t *testing.T) {
	f := harness.New(t, pgtest.Database(t, harness.Migrated), harness.MigratedTables)
	_, err := f.Installation.Install(f.Ctx)
	f.Must(err)
	const waiting = "count(*) = 1 from pg_replication_slots where database = current_database()"
	open := pgtest.Connect(t, f.URL)
	tailAround := func(before string, during func(cancel func())) error {
		_, err := open.Exec(f.Ctx, before)
		f.Must(err)
		ctx, cancel := context.WithCancel(f.Ctx)
		defer cancel()
		result := make(chan error)
		go func() {
			_, err := f.Source.Tail(ctx, tail.Options{})
			result <- err
		}()
		f.AwaitSQL(waiting)
		_, err = epochs.Current(f.Ctx, f.DB)
		f.WantError(err, epochs.ErrNoEpoch)
		during(cancel)
		return <-result
	}
	f.WantError(tailAround("begin; update m set n = 2", func(cancel func()) { cancel() }), context.Canceled)
	f.AwaitSQL("not (select " + waiting + ") and not exists (select from pg_locks where locktype = 'advisory' " +
		"and database = (select oid from pg_database where datname = current_database()))")
	f.WantError(tailAround("select", func(func()) {
		_, err := open.Exec(f.Ctx, "alter type mood add value 'calm'; commit")
		f.Must(err)
	}), pg.ErrEpochEnded)
	f.Retail(tail.Options{})
	f.Recopy()
	f.Verify()
	if len(f.Tail.Epoch().Schema.Table("m").Type(3).Labels) != 3 {
		t.Fatal("the epoch lacks the new label")
	}
}

func TestRewritingATableForAnUnsyncedColumnChangesNoSchemaWithoutTheEventTrigger(t *testing.T) {
	t.Parallel()
	f := harness.FollowAs(t, pgtest.Database(t), false, harness.Migrated, []pg.Table{{Name: "m", Columns: []string{"id", "v"}}})
	f.Exec("alter table m add unsynced serial", "select levada.note()", "alter table m alter mood type text", "select levada.note()")
	f.Verify()
	if f.Schema.Number != 0 {
		t.Fatalf("it led to the schema %s", f.Schema.Text())
	}
}
