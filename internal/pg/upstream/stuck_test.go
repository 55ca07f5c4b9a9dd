package upstream

import (
	"errors"
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg"
)

// untilGivenUp takes the slot again after each failure, as a tailer does, until a Tail has given it up.
func (f *fixture) untilGivenUp() {
	f.Helper()
	for failures := 0; ; failures++ {
		var err error
		var tail *Tail
		f.await("the slot is free", func() bool {
			tail, err = f.db.Tail(f.ctx, TailOptions{})
			return !errors.Is(err, ErrSlotBusy)
		})
		for err == nil {
			_, err = tail.Next(f.ctx)
		}
		if givenUp := errors.Is(err, ErrRestart); givenUp && failures > 0 {
			return
		} else if givenUp || failures > 10 {
			f.Fatalf("after %d failures: %v", failures, err)
		}
	}
}

// For one commit, Postgres cannot send an integer, or sends too little of it.
func TestACommitThatNeverDecodesLeavesAGap(t *testing.T) {
	t.Parallel()
	for name, send := range map[string]string{
		"in Postgres":   "4000000000",
		"in the tailer": "boolsend",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, _ := followServer(t, localpg.Options{})
			f.awaitSQL("exists (select from levada.mark)")
			f.catchUp()
			f.tail.Close()
			f.exec("update pg_type set typsend = '" + send + `' where typname = 'int4'; insert into t values (9);
				update pg_type set typsend = 'int4send' where typname = 'int4'`)
			f.untilGivenUp()
			f.wantGap(TailOptions{})
		})
	}
}
