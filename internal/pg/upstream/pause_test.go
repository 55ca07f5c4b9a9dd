package upstream

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
)

func (f *fixture) pause() { f.Helper(); f.must(Pause(f.ctx, f.db, time.Minute)) }

func TestAPauseStopsWritesButNotDeliveryUntilAnyResume(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		r       Resumption
		expires bool
	}{"plain": {Resumption{}, true}, "whole": {Resumption{Whole: true}, false}, "migrated": {Resumption{Migrated: true}, false}} {
		t.Run(name, func(t *testing.T) {
			f := followSealed(t, true)
			f.pause()
			if f.pause(); !f.writesWait() {
				t.Error("a write was let in")
			}
			f.exec("insert into item values (1)")
			f.verify()
			needs, err := f.db.Needs(f.ctx)
			if f.must(err); len(needs) != 1 || needs[0].Command != "levada resume" {
				t.Errorf("the operator is told %v", needs)
			}
			f.wantResumed(c.r, c.expires)
			f.wantResumed(Resumption{}, false)
		})
	}
}

func TestNoWriteCommitsOnceAPauseHasReturned(t *testing.T) {
	f := followSealed(t, true)
	underWay, early := f.open("select levada.expect_seal()"), pgtest.Connect(t, f.url)
	f.goOn(early, "begin isolation level repeatable read; select 1")
	paused := make(chan error, 1)
	go func() { paused <- Pause(f.ctx, f.db, time.Minute) }()
	f.awaitSQL("count(*) > 0 from pg_locks where relation = 'levada.ledger'::regclass and not granted")
	if len(paused) > 0 {
		t.Fatal("it has not waited for a write")
	}
	f.goOn(underWay, "insert into levada.ledger values ('c', 1); commit")
	f.must(<-paused)
	if _, err := early.Exec(f.ctx, beginWrite); sqlState(err) != lockNotAvailable {
		t.Errorf("a write whose snapshot is from before the pause ended with %v", err)
	}
}

func TestAResumeThatFailsHalfwayLeavesWritesWaitingAndTheNextStartsOneGeneration(t *testing.T) {
	t.Parallel()
	for name, restore := range map[string]string{
		"of rows":                 "update levada.seal set paused = true",
		"of a table":              replaceItem,
		"without the schema":      "drop schema levada cascade",
		"of the last release":     "update levada.meta set version = 31; " + replaceAll + replaceFence,
		"of one that had no seal": "drop table levada.seal, levada.sealed cascade; update levada.meta set version = 26; " + replaceAll,
	} {
		t.Run(name, func(t *testing.T) {
			f := followSealed(t, true)
			f.tail.Close()
			f.exec(restore)
			killed := errors.New("killed")
			_, err := Resumption{CheckRules: anySchema, InstallLedger: func(context.Context) error { return killed }}.Resume(f.ctx, f.db)
			if f.wantError(err, killed); !f.writesWait() {
				t.Error("a write was let in")
			}
			f.wantResumed(Resumption{}, true)
			f.wantResumed(Resumption{}, false)
		})
	}
}

func TestTwoResumesAtOnceStartOneGeneration(t *testing.T) {
	f := followSealed(t, true)
	f.pause()
	started := make(chan bool)
	for range 2 {
		go func() {
			expired, err := f.resume(Resumption{})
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
	f, primary := followServer(t, localpg.Options{})
	standby := pgtest.Standby(t, primary, "spare", localpg.Options{})
	f.awaitSQL(standbyFollows)
	const state = "select concat(paused, generation) from levada.seal"
	for _, command := range []func(time.Duration) error{
		func(patience time.Duration) error { return Pause(f.ctx, f.db, patience) },
		func(patience time.Duration) error {
			_, err := f.resume(Resumption{StandbyPatience: patience})
			return err
		},
	} {
		standby.Kill()
		err := command(0)
		f.wantError(err, err, "run this again")
		done := ask[string](f, state)
		f.must(standby.Restart(f.ctx))
		if f.must(command(time.Minute)); ask[string](f, state) != done {
			t.Error("the repeat has changed the pause or the generation")
		}
	}
}

func TestResumeTakesNamesThatAreNoUTF8(t *testing.T) {
	t.Parallel()
	f := follow(t, pgtest.DatabaseWith(t, "template template0 encoding 'SQL_ASCII' locale 'C' locale_provider libc", sealedDDL,
		`do $$ begin execute format('create table %I (id serial)', convert_from('\xe9', 'SQL_ASCII')); end $$`), sealedTables())
	f.tail.Close()
	f.exec(replaceAll)
	f.wantResumed(Resumption{SkipIDs: 1}, true)
}
