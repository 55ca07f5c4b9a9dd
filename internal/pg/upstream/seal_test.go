package upstream

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/pg/seal"
)

const (
	sealedDDL = `create table item (id int primary key, n int, spare int); create index item_n on item (n);
		create table event (id int primary key) partition by list (id); create table event_1 partition of event for values in (1);
		create table rate (id int primary key); create schema report; create table report.item (id int primary key)`

	dumpHeader    = "set check_function_bodies = false; set xmloption = content; set row_security = off; "
	dropTriggers  = "drop event trigger if exists levada_ddl, levada_start, levada_drop, levada_rewrite"
	replaceLedger = "alter table levada.ledger rename to lost; create table levada.ledger (like levada.lost including all)"
	replaceItem   = "drop table item; create table item (id int primary key, n int)"
	replaceEvent  = "drop table event; create table event (id int primary key)"
	replaceRate   = "drop table rate; create table rate (id int primary key)"
	replaceAll    = "drop table report.item; " + replaceItem + "; " + replaceEvent + "; " + replaceRate + "; " + replaceLedger // its key comes last
	replaceFence  = "; alter table levada.fence rename to stayed; create table levada.fence (like levada.stayed including all)"
	noRows        = "; delete from levada.filled" // as in a dump from before the first
	secretSQL     = "select secret::text from levada.meta"

	// beginWrite is what a mutator's claim does, as far as the seal goes.
	beginWrite = "select levada.expect_seal(), set_config('levada.mutating', 'on', true); insert into levada.ledger values (gen_random_uuid(), 1); "
)

// sealedTables has one table that a rule lets clients write, one for a mutator to write, and one that only the app writes.
func sealedTables() []Table {
	list := tables("item", "event", "rate")
	list[0].Rules = json.RawMessage(`{"write": true}`)
	return list
}

func followSealed(t *testing.T, triggered bool) (f *fixture) {
	t.Parallel()
	if triggered {
		f = follow(t, pgtest.Database(t, sealedDDL), sealedTables())
	} else {
		f = followOwnServer(t, false, sealedDDL, sealedTables())
	}
	f.exec(beginWrite + "insert into event values (1)")
	f.catchUp()
	return f
}

func (f *fixture) writesWait() bool { return f.waits(beginWrite) }

// rejectionsWait reports whether a write would wait that has failed, perhaps for lack of a table.
func (f *fixture) rejectionsWait() bool {
	return f.waits("select levada.expect_tables(may_be_gone => false)")
}

func (f *fixture) waits(sql string) bool {
	f.Helper()
	_, err := pgtest.Connect(f, f.url).Exec(f.ctx, sql)
	if sqlState(err) != lockNotAvailable {
		f.must(err)
	}
	return err != nil
}

func (f *fixture) resume(r Resumption) (expired bool, err error) {
	r.CheckRules, r.InstallLedger = anySchema, func(context.Context) error { return nil }
	done, err := r.Resume(f.ctx, f.db)
	return done.NewGeneration != "", err
}

func (f *fixture) wantResumed(r Resumption, wantExpired bool) {
	f.Helper()
	secret := ask[string](f, secretSQL)
	expired, err := f.resume(r)
	f.must(err)
	if changed := ask[string](f, secretSQL) != secret; expired != wantExpired || changed != wantExpired {
		f.Errorf("the ids are said to have expired: %t; the secret has changed: %t", expired, changed)
	}
	if f.writesWait() {
		f.Fatal("writes still wait")
	}
}

func (f *fixture) awaitClosed(table string) {
	f.Helper()
	f.await(table+" is closed", func() bool {
		f.catchUp()
		return f.schema.Table(table) == nil && f.schema.Lacks[table].Passing && f.tail.state.Load().Entries[table].Note.Held
	})
}

// With the tailer stopped and no event trigger, only the write's own check can notice.
func TestWritesWaitFromARestoreUntilResume(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		restore string
		expires bool
	}{
		"of a table that a rule lets clients write": {replaceItem, true},
		"of one that a mutator wrote":               {replaceEvent, true},
		"by renaming":                               {"alter table item rename to old; create table item (like old including all)", true},
		"that pauses after a commit":                {"drop publication levada; " + replaceItem + "; create index on item (n); commit", true},
		"of the ledger too":                         {replaceAll + replaceFence + noRows, false},
		"of the ledger, but not of a table's rows":  {replaceAll + replaceFence, true},
		"of the ledger, but not of the fence":       {replaceAll + noRows, true},
		"of the ledger, but not of every table":     {replaceItem + "; " + replaceLedger, true},
		"of only rows, Levada's too":                {"create table saved as table levada.seal; truncate levada.seal, item, event; insert into levada.seal table saved", true},
		"into another database":                     {"update levada.seal set place = '1 1'", false},
	} {
		for _, triggered := range []bool{true, false} {
			t.Run(fmt.Sprint(name, ", triggered ", triggered), func(t *testing.T) {
				f := followSealed(t, triggered)
				f.tail.Close()
				f.exec(c.restore)
				if !f.writesWait() {
					t.Fatal("a write was let in")
				}
				needs, err := f.db.Needs(f.ctx)
				if f.must(err); !slices.ContainsFunc(needs, func(n Need) bool { return n.Kind == "resume" }) {
					t.Errorf("the operator is told %v", needs)
				}
				f.wantResumed(Resumption{}, c.expires)
				f.wantResumed(Resumption{}, false)
				if f.wantNewEpoch(TailOptions{}); len(f.schema.Lacks) > 0 {
					t.Errorf("these are not served: %v", f.schema.Lacks)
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
			conn := pgtest.Connect(t, f.url+"&application_name=pg_restore")
			for _, sql := range []string{
				"drop index public.item_n", "alter table item drop spare", "truncate item", "alter table item alter n type bigint",
				"cluster item using item_pkey", "drop table report.item", replaceRate, "drop table event_1",
				"create table event_1 partition of event for values in (1)", "alter table event detach partition event_1",
				"alter table item rename to away; alter table away rename to item",
				"create table event_2 partition of event for values in (2)",
				"ALTER TABLE ONLY public.item DROP CONSTRAINT item_pkey, ADD PRIMARY KEY (id, n)",
				"create table report.visit (id int, n bigint, constraint visited foreign key (id, n) references item)",
				"ALTER TABLE ONLY report.visit DROP CONSTRAINT visited", "drop table report.visit",
			} {
				if f.goOn(conn, dumpHeader+sql); f.writesWait() {
					t.Fatalf("writes wait after %q", sql)
				}
				f.verify()
			}
			if f.wantSameEpoch(); len(f.schema.Lacks) > 0 {
				t.Errorf("these are not served: %v", f.schema.Lacks)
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
				f.exec(sql)
				f.awaitClosed("item")
				f.exec(replaceRate)
				f.awaitSQL("relation = 'rate'::regclass from levada.sealed where name = 'rate'")
				if f.writesWait() {
					t.Error("other writes wait")
				}
				if !f.rejectionsWait() {
					t.Error("a write that needs the table would be rejected")
				}
				needs, err := f.db.Needs(f.ctx)
				if f.must(err); len(needs) != 1 || needs[0].Command != "levada apply" {
					t.Errorf("the operator is told %v", needs)
				}
				_, err = newFixture(t, f.url, sealedTables()[1:]).db.Installation.Apply(f.ctx, anySchema)
				if f.must(err); f.writesWait() || f.rejectionsWait() {
					t.Error("writes still wait")
				}
				f.wantSameEpoch()
			})
		}
	}
}

func TestATableThatARestoreMakesFirstIsClosedAsWell(t *testing.T) {
	f := followSealed(t, true)
	f.exec("drop table item", "drop table rate", "create table rate (id int)", "create table item (id int)")
	f.exec("alter table rate add primary key (id)")
	f.awaitClosed("rate")
}

func TestAMigrationThatIsTakenBackNeedsNoResume(t *testing.T) {
	f := followSealed(t, true)
	if f.exec("alter table item rename to old; create table item (like old including all)"); !f.writesWait() {
		t.Error("a write was let in")
	}
	if f.exec("drop table item; alter table old rename to item"); f.writesWait() {
		t.Error("writes still wait")
	}
}

func TestATableThatAMutatorWroteStaysSealedAfterAMigration(t *testing.T) {
	f := followSealed(t, true)
	f.exec(replaceEvent)
	f.wantResumed(Resumption{Migrated: true}, false)
	if f.exec(replaceEvent); !f.writesWait() {
		t.Error("a write was let in")
	}
}

func TestWritesWaitAfterThePartitionOfADumpHasBeenAttached(t *testing.T) {
	t.Parallel()
	const attach = "create table event_1 (id int not null); alter table event attach partition event_1 for values in "
	for _, triggered := range []bool{true, false} {
		t.Run(fmt.Sprint("triggered ", triggered), func(t *testing.T) {
			f := followSealed(t, triggered)
			f.exec("drop table event_1; " + attach + "(2)")
			if f.awaitSQL("count(*) = 2 from levada.sealed_part"); f.writesWait() {
				t.Error("writes wait for a partition with other bounds")
			}
			f.exec("drop table event_1; " + attach + "(1)")
			if f.awaitClosed("event"); !f.writesWait() {
				t.Error("a write was let in")
			}
			f.wantResumed(Resumption{}, true)
		})
	}
}

func TestOnlyAnAttachedPartitionCountsAsOne(t *testing.T) {
	t.Parallel()
	for _, major := range []string{"15", "17", "18"} {
		t.Run(major, func(t *testing.T) {
			t.Parallel()
			url := pgtest.Database(t, simpleTable)
			if major != "15" {
				url = onPostgres(t, major, simpleTable)
			}
			f := follow(t, url, tables("t"))
			for i, columns := range []string{
				"k int", "id bigserial, k int default 1, primary key (id, k)", "id int generated always as identity, k int not null",
				"twice int generated always as (k * 2) stored, k int check (k > 0), note text collate \"C\" references other",
			} {
				parent := fmt.Sprint("parent", i)
				f.exec(fmt.Sprintf(`create table if not exists other (id text primary key);
					create table %s (%s) partition by list (k); create table %[1]s_made partition of %[1]s for values in (1);
					create table %[1]s_attached (like %[1]s including constraints including generated including defaults);
					alter table %[1]s attach partition %[1]s_attached for values in (2)`, parent, columns))
				got := ask[string](f, "select string_agg(relation::regclass::text, ' ') from levada.parts('"+parent+"'::regclass) where attached")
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
			f.exec(replaceItem, replaceRate)
			_, err := f.db.Installation.Apply(f.ctx, anySchema)
			f.must(err)
			f.awaitClosed("item")
			f.awaitClosed("rate")
			if ask[bool](f, "select count(*) > 0 from pg_publication_tables where tablename in ('item', 'rate')") || f.schema.Table("event") == nil {
				t.Error("a replaced table was published, or another was closed")
			}
			f.tail.Close()
			f.exec("drop publication levada")
			f.await("the slot is free", func() bool {
				_, err = f.db.Tail(f.ctx, TailOptions{})
				return !errors.Is(err, ErrSlotBusy)
			})
			f.wantError(err, seal.ErrBroken, "item, rate")
			f.exec("create publication levada") // as the dump does
			f.wantResumed(Resumption{Migrated: true}, false)
			f.wantNewEpoch(TailOptions{})
		})
	}
}

func TestAPublicationThatWasMadeDuringARestoreGivesWayToTheDumps(t *testing.T) {
	f := followSealed(t, true)
	f.exec(dropTriggers, "drop publication levada")
	f.wantNewEpoch(TailOptions{})
	f.tail.Close()
	f.exec("drop schema levada cascade")
	for _, next := range []string{"create publication levada", "alter publication levada add table item"} {
		f.await("a tailer has looked", func() bool {
			_, err := f.db.Tail(f.ctx, TailOptions{})
			return errors.Is(err, ErrSetup)
		})
		f.exec(next)
	}
}

func TestResumeRefusesWhatIsPlainlyWrong(t *testing.T) {
	f := followSealed(t, true)
	f.tail.Close()
	for _, step := range []struct {
		sql, says string
		allWait   bool
	}{
		{"drop table item", "there is no table", false},
		{"create table item (id int)", "no primary key", true},
		{"alter table item add primary key (id); alter table levada.meta drop constraint meta_pkey", "lacks its keys", true},
		{"alter table levada.meta add primary key (one); " + replaceLedger, "leave out --migrated", true},
	} {
		f.exec(step.sql)
		_, err := f.resume(Resumption{Migrated: true})
		if s, _ := ReadSeal(f.ctx, f.db); err == nil || !s.Broken() || f.writesWait() != step.allWait || !f.rejectionsWait() {
			t.Fatalf("it resumed after %q", step.sql)
		}
		f.wantError(err, err, step.says)
	}
}

func TestResumeTakesAFileThatLacksAFormerTable(t *testing.T) {
	t.Parallel()
	for _, migrated := range []bool{false, true} {
		t.Run(fmt.Sprint("migrated ", migrated), func(t *testing.T) {
			f := followSealed(t, true)
			f.exec(replaceItem, "drop table rate")
			f.db = newFixture(t, f.url, sealedTables()[:2]).db
			f.wantResumed(Resumption{Migrated: migrated}, !migrated)
		})
	}
}

func TestResumeTellsClientsOfARestoreOfRowsIfAskedTo(t *testing.T) {
	f := followSealed(t, true)
	f.exec("drop table event_1; create table event_1 partition of event for values in (1)")
	f.wantResumed(Resumption{RowsOnly: true}, true)
}

func TestAWriteThatBeganBeforeItsTableWasReplacedDoesNotCommit(t *testing.T) {
	t.Parallel()
	for _, more := range []int{0, 5000} {
		t.Run(fmt.Sprint(more, " more tables"), func(t *testing.T) {
			f := followSealed(t, false)
			f.tail.Close()
			f.exec(fmt.Sprintf("insert into levada.sealed select n, 'public.rate', 'rate'::regclass, true from generate_series(1, %d) n", more))
			writes := map[string]*pgx.Conn{}
			for _, end := range []string{
				"insert into item values (1); commit",              // a mutator
				"select levada.expect_sealed('item')",              // a row operation
				"select levada.expect_tables(may_be_gone => true)", // a rejection
			} {
				writes[end] = pgtest.Connect(t, f.url)
				f.goOn(writes[end], "begin isolation level serializable; "+beginWrite)
			}
			const early = "set constraints all immediate; "
			writes[early+"commit"] = pgtest.Connect(t, f.url)
			f.goOn(writes[early+"commit"], "begin; "+beginWrite+early)
			f.exec(replaceItem)
			for end, conn := range writes {
				if _, err := conn.Exec(f.ctx, end); sqlState(err) != lockNotAvailable {
					t.Errorf("%q ended with %v", end, err)
				}
			}
		})
	}
}

func TestAnUpgradeSealsWhatTheNotesHold(t *testing.T) {
	f := followSealed(t, false)
	f.tail.Close()
	const earlier = "drop table levada.seal, levada.sealed cascade; update levada.meta set version = 26"
	secret := ask[string](f, secretSQL)
	for _, meanwhile := range []string{"select", replaceItem} {
		f.exec(earlier, meanwhile)
		_, err := f.db.Installation.Install(f.ctx)
		if f.must(err); f.writesWait() != (meanwhile == replaceItem) || ask[string](f, secretSQL) != secret {
			t.Errorf("after %q, the upgrade has made the wrong seal or another secret", meanwhile)
		}
	}
	f.exec(earlier, replaceLedger, replaceItem, replaceEvent)
	_, err := f.db.Installation.Install(f.ctx)
	f.wantError(err, seal.ErrBroken)
	f.wantResumed(Resumption{}, true)
}

// The look has judged the table by the former seal, and has yet to write that down.
func TestALookThatIsUnderWayDoesNotBreakARenewedSeal(t *testing.T) {
	t.Parallel()
	f := followOwnServer(t, false, "create table t (id int primary key)", tables("t"))
	f.tail.Close()
	look, renewer, renewed := f.open("select levada.lock_vouched()"), f.open("select"), make(chan error, 1)
	pid := renewer.PgConn().PID()
	go func() {
		err := seal.Renew(f.ctx, renewer)
		if err == nil {
			_, err = renewer.Exec(f.ctx, "commit")
		}
		renewed <- err
	}()
	f.await("the renewal waits or has ended", func() bool {
		return len(renewed) > 0 || ask[bool](f, "select pg_blocking_pids($1) <> '{}'", pid)
	})
	f.goOn(look, "update levada.sealed set replaced = true; commit")
	if f.must(<-renewed); ask[bool](f, "select bool_or(replaced) from levada.sealed") {
		t.Error("the table waits for another levada resume")
	}
}

// Without event triggers, a tailer seals the partitions while migrations go on.
func TestAPartitionThatIsRestoredWhileOthersAreSealedIsNotAccepted(t *testing.T) {
	f := followSealed(t, false)
	f.tail.Close()
	gate, look, sealed := f.open("lock levada.sealed_part in share mode"), pgtest.Connect(t, f.url), make(chan error, 1)
	pid := look.PgConn().PID()
	go func() {
		_, err := look.Exec(f.ctx, "select levada.seal_parts(s) from levada.sealed s")
		sealed <- err
	}()
	f.await("the look waits", func() bool { return ask[bool](f, "select pg_blocking_pids($1) <> '{}'", pid) })
	f.exec("drop table event_1; create table event_1 (id int not null); alter table event attach partition event_1 for values in (1)")
	f.goOn(gate, "commit")
	if f.must(<-sealed); !f.waits("select levada.expect_no_restorer()") {
		t.Error("the restored partition was sealed")
	}
}
