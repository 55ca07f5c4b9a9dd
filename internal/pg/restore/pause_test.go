package restore_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/harness"
	"github.com/levada-sync/levada/internal/pg/inspect"
	"github.com/levada-sync/levada/internal/pg/restore"
	"github.com/levada-sync/levada/internal/pg/restore/idskip"
)

func pause(f *harness.Fixture) { f.Helper(); f.Must(restore.Pause(f.Ctx, f.DB, time.Minute)) }

func TestAPauseStopsWritesButNotDeliveryUntilAnyResume(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		r       restore.Ending
		expires bool
	}{"plain": {restore.Ending{}, true}, "whole": {restore.Ending{Whole: true}, false}, "migrated": {restore.Ending{Migrated: true}, false}} {
		t.Run(name, func(t *testing.T) {
			f := followSealed(t, true)
			pause(f)
			if pause(f); !f.WritesWait() {
				t.Error("a write was let in")
			}
			f.Exec("insert into item values (1)")
			f.Verify()
			needs, err := inspect.Needs(f.Ctx, f.Installation)
			if f.Must(err); len(needs) != 1 || needs[0].Command != "levada resume" {
				t.Errorf("the operator is told %v", needs)
			}
			f.WantResumed(c.r, c.expires)
			f.WantResumed(restore.Ending{}, false)
		})
	}
}

func TestNoWriteCommitsOnceAPauseHasReturned(t *testing.T) {
	f := followSealed(t, true)
	underWay, early := f.Open("select levada.expect_seal()"), pgtest.Connect(t, f.URL)
	f.GoOn(early, "begin isolation level repeatable read; select 1")
	paused := make(chan error, 1)
	go func() { paused <- restore.Pause(f.Ctx, f.DB, time.Minute) }()
	f.AwaitSQL("count(*) > 0 from pg_locks where relation = 'levada.ledger'::regclass and not granted")
	if len(paused) > 0 {
		t.Fatal("it has not waited for a write")
	}
	f.GoOn(underWay, "insert into levada.ledger values ('c', 1); commit")
	f.Must(<-paused)
	if _, err := early.Exec(f.Ctx, harness.BeginWrite); pg.SQLState(err) != pg.LockNotAvailable {
		t.Errorf("a write whose snapshot is from before the pause ended with %v", err)
	}
}

func TestAResumeThatFailsHalfwayLeavesWritesWaitingAndTheNextStartsOneGeneration(t *testing.T) {
	t.Parallel()
	for name, restoring := range map[string]string{
		"of rows":                 "update levada.seal set paused = true",
		"of a table":              harness.ReplaceItem,
		"without the schema":      "drop schema levada cascade",
		"of the last release":     "update levada.meta set version = 31; " + harness.ReplaceAll + harness.ReplaceFence,
		"of one that had no seal": "drop table levada.seal, levada.sealed cascade; update levada.meta set version = 26; " + harness.ReplaceAll,
	} {
		t.Run(name, func(t *testing.T) {
			f := followSealed(t, true)
			f.Tail.Close()
			f.Exec(restoring)
			killed := errors.New("killed")
			_, err := restore.Ending{CheckRules: harness.AnySchema, InstallLedger: func(context.Context) error { return killed }}.End(f.Ctx, f.DB)
			if f.WantError(err, killed); !f.WritesWait() {
				t.Error("a write was let in")
			}
			f.WantResumed(restore.Ending{}, true)
			f.WantResumed(restore.Ending{}, false)
		})
	}
}

func TestTwoResumesAtOnceStartOneGeneration(t *testing.T) {
	f := followSealed(t, true)
	pause(f)
	started := make(chan bool)
	for range 2 {
		go func() {
			expired, err := f.Resume(restore.Ending{})
			if err != nil {
				t.Error(err)
			}
			started <- expired
		}()
	}
	if first, second := <-started, <-started; first == second {
		t.Error("both or neither have started one")
	}
}

func TestPauseAndResumeFailUntilTheAwaitedStandbyHasThem(t *testing.T) {
	t.Parallel()
	f, primary := harness.FollowServer(t, localpg.Options{})
	standby := pgtest.Standby(t, primary, "spare", localpg.Options{})
	f.AwaitSQL(harness.StandbyFollows)
	const state = "select concat(paused, generation) from levada.seal"
	for _, command := range []func(time.Duration) error{
		func(patience time.Duration) error { return restore.Pause(f.Ctx, f.DB, patience) },
		func(patience time.Duration) error {
			_, err := f.Resume(restore.Ending{StandbyPatience: patience})
			return err
		},
	} {
		standby.Kill()
		err := command(0)
		f.WantError(err, err, "run this again")
		done := harness.Ask[string](f, state)
		f.Must(standby.Restart(f.Ctx))
		if f.Must(command(time.Minute)); harness.Ask[string](f, state) != done {
			t.Error("the repeat has changed the pause or the generation")
		}
	}
}

func TestResumeTakesNamesThatAreNoUTF8(t *testing.T) {
	t.Parallel()
	f := harness.Follow(t, pgtest.DatabaseWith(t, "template template0 encoding 'SQL_ASCII' locale 'C' locale_provider libc", harness.SealedDDL,
		`do $$ begin execute format('create table %I (id serial)', convert_from('\xe9', 'SQL_ASCII')); end $$`), sealedTables())
	f.Tail.Close()
	f.Exec(harness.ReplaceAll)
	f.WantResumed(restore.Ending{SkipIDs: idskip.Margins{Usual: 1}}, true)
}
