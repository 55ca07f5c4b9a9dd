package restore_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/harness"
	"github.com/levada-sync/levada/internal/pg/inspect"
	"github.com/levada-sync/levada/internal/pg/restore"
	"github.com/levada-sync/levada/internal/pg/seal"
	"github.com/levada-sync/levada/internal/pg/tail"
)

// sealedTables has one table that a rule lets clients write, one for a mutator to write, and one that only the app writes.
func sealedTables() []pg.Table {
	list := harness.Tables("item", "event", "rate")
	list[0].Rules = json.RawMessage(`{"write": true}`)
	return list
}

func followSealed(t *testing.T, triggered bool) (f *harness.Fixture) {
	t.Parallel()
	if triggered {
		f = harness.Follow(t, pgtest.Database(t, harness.SealedDDL), sealedTables())
	} else {
		f = harness.FollowOwnServer(t, false, harness.SealedDDL, sealedTables())
	}
	f.Exec(harness.BeginWrite + "insert into event values (1)")
	f.CatchUp()
	return f
}

// rejectionsWait reports whether a write would wait that has failed, perhaps for lack of a table.
func rejectionsWait(f *harness.Fixture) bool {
	return f.Waits("select levada.expect_tables(may_be_gone => false)")
}

func awaitClosed(f *harness.Fixture, table string) {
	f.Helper()
	f.Await(table+" is closed", func() bool {
		f.CatchUp()
		return f.Schema.Table(table) == nil && f.Schema.Lacks[table].Passing && f.Tail.Status().State.Entries[table].Note.Suspended
	})
}

// With the tailer stopped and no event trigger, only the write's own check can notice.
func TestWritesWaitFromARestoreUntilResume(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		restore string
		expires bool
	}{
		"of a table that a rule lets clients write": {harness.ReplaceItem, true},
		"of one that a mutator wrote":               {harness.ReplaceEvent, true},
		"by renaming":                               {"alter table item rename to old; create table item (like old including all)", true},
		"that pauses after a commit":                {"drop publication levada; " + harness.ReplaceItem + "; create index on item (n); commit", true},
		"of the ledger too":                         {harness.ReplaceAll + harness.ReplaceFence, false},
		"of the ledger, but not of the fence":       {harness.ReplaceAll, true},
		"of the ledger, but not of every table":     {harness.ReplaceItem + "; " + harness.ReplaceLedger, true},
		"of only rows, Levada's too":                {"create table saved as table levada.seal; truncate levada.seal, item, event; insert into levada.seal table saved", true},
		"that gives the ledger its former OID": {
			"alter table levada.ledger rename to lost; create table levada.ledger (like levada.lost including defaults); drop table report.item; " +
				harness.ReplaceItem + "; " + harness.ReplaceEvent + "; " + harness.ReplaceRate + harness.ReplaceFence +
				"; alter table levada.ledger add primary key (client); select levada.set_arrivals(1)" +
				"; update levada.seal set place = '1 1', ledger = 'levada.ledger'::regclass", false},
		"into another database": {"update levada.seal set place = '1 1'", false},
	} {
		for _, triggered := range []bool{true, false} {
			t.Run(fmt.Sprint(name, ", triggered ", triggered), func(t *testing.T) {
				f := followSealed(t, triggered)
				f.Tail.Close()
				f.Exec(c.restore)
				if !f.WritesWait() {
					t.Fatal("a write was let in")
				}
				needs, err := inspect.Needs(f.Ctx, f.Installation)
				if f.Must(err); !slices.ContainsFunc(needs, func(n pg.Need) bool { return n.Kind == "resume" }) {
					t.Errorf("the operator is told %v", needs)
				}
				var word restore.Ending
				if word.Whole = !c.expires && strings.Contains(c.restore, "rename to lost"); word.Whole { // a dump that looks whole
					_, err := f.Resume(restore.Ending{})
					if f.WantError(err, restore.ErrWholeOrNot); !f.WritesWait() {
						t.Fatal("a write was let in")
					}
				}
				f.WantResumed(word, c.expires)
				f.WantResumed(restore.Ending{}, false)
				if f.WantNewEpoch(tail.Options{}); len(f.Schema.Lacks) > 0 {
					t.Errorf("these are not served: %v", f.Schema.Lacks)
				}
			})
		}
	}
}

func TestUpkeepNeverNeedsResume(t *testing.T) {
	t.Parallel()
	for _, triggered := range []bool{true, false} {
		t.Run(fmt.Sprint("triggered ", triggered), func(t *testing.T) {
			f := followSealed(t, triggered)
			conn := pgtest.Connect(t, f.URL+"&application_name=pg_restore")
			for _, sql := range []string{
				"drop index public.item_n", "alter table item drop spare", "truncate item", "alter table item alter n type bigint",
				"cluster item using item_pkey", "drop table report.item", harness.ReplaceRate, "drop table event_1",
				"create table event_1 partition of event for values in (1)", "alter table event detach partition event_1",
				"alter table item rename to away; alter table away rename to item",
				"create table event_2 partition of event for values in (2)",
				"ALTER TABLE ONLY public.item DROP CONSTRAINT item_pkey, ADD PRIMARY KEY (id, n)",
				"create table report.visit (id int, n bigint, constraint visited foreign key (id, n) references item)",
				"ALTER TABLE ONLY report.visit DROP CONSTRAINT visited", "drop table report.visit",
			} {
				if f.GoOn(conn, harness.DumpHeader+sql); f.WritesWait() {
					t.Fatalf("writes wait after %q", sql)
				}
				f.Verify()
			}
			if f.WantSameEpoch(); len(f.Schema.Lacks) > 0 {
				t.Errorf("these are not served: %v", f.Schema.Lacks)
			}
		})
	}
}

func TestRetiringATableStopsNoOtherWriteAndNeedsOnlyAnApply(t *testing.T) {
	t.Parallel()
	for name, sql := range map[string]string{
		"dropped":        "drop table item",
		"renamed":        "alter table item rename to thing",
		"moved":          "drop table report.item; alter table item set schema report",
		"left as a view": "alter table item rename to thing; create view item as table thing",
	} {
		for _, triggered := range []bool{true, false} {
			t.Run(fmt.Sprint(name, ", triggered ", triggered), func(t *testing.T) {
				f := followSealed(t, triggered)
				f.Exec(sql)
				awaitClosed(f, "item")
				f.Exec(harness.ReplaceRate)
				f.AwaitSQL("relation = 'rate'::regclass from levada.sealed where name = 'rate'")
				if f.WritesWait() {
					t.Error("other writes wait")
				}
				if !rejectionsWait(f) {
					t.Error("a write that needs the table would be rejected")
				}
				needs, err := inspect.Needs(f.Ctx, f.Installation)
				if f.Must(err); len(needs) != 1 || needs[0].Command != "levada apply" {
					t.Errorf("the operator is told %v", needs)
				}
				_, err = harness.New(t, f.URL, sealedTables()[1:]).Installation.Apply(f.Ctx, harness.AnySchema)
				if f.Must(err); f.WritesWait() || rejectionsWait(f) {
					t.Error("writes still wait")
				}
				f.WantSameEpoch()
			})
		}
	}
}

func TestATableThatARestoreMakesFirstIsClosedAsWell(t *testing.T) {
	f := followSealed(t, true)
	f.Exec("drop table item", "drop table rate", "create table rate (id int)", "create table item (id int)")
	f.Exec("alter table rate add primary key (id)")
	awaitClosed(f, "rate")
}

func TestAMigrationThatIsTakenBackNeedsNoResume(t *testing.T) {
	f := followSealed(t, true)
	if f.Exec("alter table item rename to old; create table item (like old including all)"); !f.WritesWait() {
		t.Error("a write was let in")
	}
	if f.Exec("drop table item; alter table old rename to item"); f.WritesWait() {
		t.Error("writes still wait")
	}
}

func TestATableThatAMutatorWroteStaysSealedAfterAMigration(t *testing.T) {
	f := followSealed(t, true)
	f.Exec(harness.ReplaceEvent)
	f.WantResumed(restore.Ending{Migrated: true}, false)
	if f.Exec(harness.ReplaceEvent); !f.WritesWait() {
		t.Error("a write was let in")
	}
}

func TestWritesWaitAfterThePartitionOfADumpHasBeenAttached(t *testing.T) {
	t.Parallel()
	const attach = "create table event_1 (id int not null); alter table event attach partition event_1 for values in "
	for _, triggered := range []bool{true, false} {
		t.Run(fmt.Sprint("triggered ", triggered), func(t *testing.T) {
			f := followSealed(t, triggered)
			f.Exec("drop table event_1; " + attach + "(2)")
			if f.AwaitSQL("count(*) = 2 from levada.sealed_part"); f.WritesWait() {
				t.Error("writes wait for a partition with other bounds")
			}
			f.Exec("drop table event_1; " + attach + "(1)")
			if awaitClosed(f, "event"); !f.WritesWait() {
				t.Error("a write was let in")
			}
			f.WantResumed(restore.Ending{}, true)
		})
	}
}

func TestOnlyAnAttachedPartitionCountsAsOne(t *testing.T) {
	t.Parallel()
	for _, major := range []string{"15", "17", "18"} {
		t.Run(major, func(t *testing.T) {
			t.Parallel()
			url := pgtest.Database(t, harness.SimpleTable)
			if major != "15" {
				url = harness.OnPostgres(t, major, harness.SimpleTable)
			}
			f := harness.Follow(t, url, harness.Tables("t"))
			for i, columns := range []string{
				"k int", "id bigserial, k int default 1, primary key (id, k)", "id int generated always as identity, k int not null",
				"twice int generated always as (k * 2) stored, k int check (k > 0), note text collate \"C\" references other",
			} {
				parent := fmt.Sprint("parent", i)
				f.Exec(fmt.Sprintf(`create table if not exists other (id text primary key);
					create table %s (%s) partition by list (k); create table %[1]s_made partition of %[1]s for values in (1);
					create table %[1]s_attached (like %[1]s including constraints including generated including defaults);
					alter table %[1]s attach partition %[1]s_attached for values in (2)`, parent, columns))
				got := harness.Ask[string](f, "select string_agg(relation::regclass::text, ' ') from levada.parts('"+parent+"'::regclass) where attached")
				if got != parent+"_attached" {
					t.Errorf("with the columns (%s), these count as attached: %s", columns, got)
				}
			}
		})
	}
}

func TestEveryTableThatARestoreReplacesIsClosedAndLeftAlone(t *testing.T) {
	t.Parallel()
	for _, triggered := range []bool{true, false} {
		t.Run(fmt.Sprint("triggered ", triggered), func(t *testing.T) {
			f := followSealed(t, triggered)
			f.Exec(harness.ReplaceItem, harness.ReplaceRate)
			_, err := f.Installation.Apply(f.Ctx, harness.AnySchema)
			f.Must(err)
			awaitClosed(f, "item")
			awaitClosed(f, "rate")
			if harness.Ask[bool](f, "select count(*) > 0 from pg_publication_tables where tablename in ('item', 'rate')") || f.Schema.Table("event") == nil {
				t.Error("a replaced table was published, or another was closed")
			}
			f.Tail.Close()
			f.Exec("drop publication levada")
			f.Await("the slot is free", func() bool {
				_, err = f.Source.Tail(f.Ctx, tail.Options{})
				return !errors.Is(err, pg.ErrSlotBusy)
			})
			f.WantError(err, seal.ErrBroken, "item, rate")
			f.Exec("create publication levada") // as the dump does
			f.WantResumed(restore.Ending{Migrated: true}, false)
			f.WantNewEpoch(tail.Options{})
		})
	}
}

func TestAPublicationThatWasMadeDuringARestoreGivesWayToTheDumps(t *testing.T) {
	f := followSealed(t, true)
	f.Exec(harness.DropTriggers, "drop publication levada")
	f.WantNewEpoch(tail.Options{})
	f.Tail.Close()
	f.Exec("drop schema levada cascade")
	for _, next := range []string{"create publication levada", "alter publication levada add table item"} {
		f.Await("a tailer has looked", func() bool {
			_, err := f.Source.Tail(f.Ctx, tail.Options{})
			return errors.Is(err, pg.ErrSetup)
		})
		f.Exec(next)
	}
}

func TestResumeRefusesWhatIsPlainlyWrong(t *testing.T) {
	f := followSealed(t, true)
	f.Tail.Close()
	for _, step := range []struct {
		sql, says string
		allWait   bool
	}{
		{"drop table item", "there is no table", false},
		{"create table item (id int)", "no primary key", true},
		{"alter table item add primary key (id); alter table levada.meta drop constraint meta_pkey", "lacks its keys", true},
		{"alter table levada.meta add primary key (one); " + harness.ReplaceLedger, "leave out --migrated", true},
	} {
		f.Exec(step.sql)
		_, err := f.Resume(restore.Ending{Migrated: true})
		if s, _ := seal.ReadFrom(f.Ctx, f.DB); err == nil || !s.Broken() || f.WritesWait() != step.allWait || !rejectionsWait(f) {
			t.Fatalf("it resumed after %q", step.sql)
		}
		f.WantError(err, err, step.says)
	}
}

func TestResumeTakesAFileThatLacksAFormerTable(t *testing.T) {
	t.Parallel()
	for _, migrated := range []bool{false, true} {
		t.Run(fmt.Sprint("migrated ", migrated), func(t *testing.T) {
			f := followSealed(t, true)
			f.Exec(harness.ReplaceItem, "drop table rate")
			f.Use(harness.New(t, f.URL, sealedTables()[:2]).DB)
			f.WantResumed(restore.Ending{Migrated: migrated}, !migrated)
		})
	}
}

func TestResumeTellsClientsOfARestoreOfRowsIfAskedTo(t *testing.T) {
	f := followSealed(t, true)
	f.Exec("drop table event_1; create table event_1 partition of event for values in (1)")
	f.WantResumed(restore.Ending{RowsOnly: true}, true)
}

func TestAWriteThatBeganBeforeItsTableWasReplacedDoesNotCommit(t *testing.T) {
	t.Parallel()
	for _, more := range []int{0, 5000} {
		t.Run(fmt.Sprint(more, " more tables"), func(t *testing.T) {
			f := followSealed(t, false)
			f.Tail.Close()
			f.Exec(fmt.Sprintf("insert into levada.sealed select n, 'public.rate', 'rate'::regclass, true from generate_series(1, %d) n", more))
			writes := map[string]*pgx.Conn{}
			for _, end := range []string{
				"insert into item values (1); commit",              // a mutator
				"select levada.expect_sealed('item')",              // a row operation
				"select levada.expect_tables(may_be_gone => true)", // a rejection
			} {
				writes[end] = pgtest.Connect(t, f.URL)
				f.GoOn(writes[end], "begin isolation level serializable; "+harness.BeginWrite)
			}
			const early = "set constraints all immediate; "
			writes[early+"commit"] = pgtest.Connect(t, f.URL)
			f.GoOn(writes[early+"commit"], "begin; "+harness.BeginWrite+early)
			f.Exec(harness.ReplaceItem)
			for end, conn := range writes {
				if _, err := conn.Exec(f.Ctx, end); pg.SQLState(err) != pg.LockNotAvailable {
					t.Errorf("%q ended with %v", end, err)
				}
			}
		})
	}
}

func TestAnUpgradeSealsWhatTheNotesHold(t *testing.T) {
	f := followSealed(t, false)
	f.Tail.Close()
	const earlier = "drop table levada.seal, levada.sealed cascade; update levada.meta set version = 26"
	secret := harness.Ask[string](f, harness.SecretSQL)
	for _, meanwhile := range []string{"select", harness.ReplaceItem} {
		f.Exec(earlier, meanwhile)
		_, err := f.Installation.Install(f.Ctx)
		if f.Must(err); f.WritesWait() != (meanwhile == harness.ReplaceItem) || harness.Ask[string](f, harness.SecretSQL) != secret {
			t.Errorf("after %q, the upgrade has made the wrong seal or another secret", meanwhile)
		}
	}
	f.Exec(earlier, harness.ReplaceLedger, harness.ReplaceItem, harness.ReplaceEvent)
	_, err := f.Installation.Install(f.Ctx)
	f.WantError(err, seal.ErrBroken)
	f.WantResumed(restore.Ending{}, true)
}

// The look has judged the table by the former seal, and has yet to write that down.
func TestALookThatIsUnderWayDoesNotBreakARenewedSeal(t *testing.T) {
	t.Parallel()
	f := harness.FollowOwnServer(t, false, "create table t (id int primary key)", harness.Tables("t"))
	f.Tail.Close()
	look, renewer, renewed := f.Open("select levada.lock_vouched()"), f.Open("select"), make(chan error, 1)
	pid := renewer.PgConn().PID()
	go func() {
		err := seal.Renew(f.Ctx, renewer)
		if err == nil {
			_, err = renewer.Exec(f.Ctx, "commit")
		}
		renewed <- err
	}()
	f.Await("the renewal waits or has ended", func() bool {
		return len(renewed) > 0 || harness.Ask[bool](f, "select pg_blocking_pids($1) <> '{}'", pid)
	})
	f.GoOn(look, "update levada.sealed set replaced = true; commit")
	if f.Must(<-renewed); harness.Ask[bool](f, "select bool_or(replaced) from levada.sealed") {
		t.Error("the table waits for another levada resume")
	}
}

// Without event triggers, a tailer seals the partitions while migrations go on.
func TestAPartitionThatIsRestoredWhileOthersAreSealedIsNotAccepted(t *testing.T) {
	f := followSealed(t, false)
	f.Tail.Close()
	gate, look, sealed := f.Open("lock levada.sealed_part in share mode"), pgtest.Connect(t, f.URL), make(chan error, 1)
	pid := look.PgConn().PID()
	go func() {
		_, err := look.Exec(f.Ctx, "select levada.seal_parts(s) from levada.sealed s")
		sealed <- err
	}()
	f.Await("the look waits", func() bool { return harness.Ask[bool](f, "select pg_blocking_pids($1) <> '{}'", pid) })
	f.Exec("drop table event_1; create table event_1 (id int not null); alter table event attach partition event_1 for values in (1)")
	f.GoOn(gate, "commit")
	if f.Must(<-sealed); !f.Waits("select levada.expect_no_restorer()") {
		t.Error("the restored partition was sealed")
	}
}
