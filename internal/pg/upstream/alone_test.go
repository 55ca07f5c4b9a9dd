package upstream

import (
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
)

func TestNoTailerTakesTheSlotDuringASlowChange(t *testing.T) {
	t.Parallel()
	f := follow(t, pgtest.Database(t, simpleTable), tables("t"))
	f.tail.Close()
	var tailed error
	f.must(f.db.Installation.Alone(f.ctx, time.Minute, func() error {
		err := f.outlastAnIdleHolder()
		var tail *Tail
		if tail, tailed = f.db.Tail(f.ctx, TailOptions{}); tailed == nil {
			tail.Close()
		}
		return err
	}))
	f.wantError(tailed, ErrSlotBusy)
}

// outlastAnIdleHolder returns once Postgres has ended a new session with the timeout of one that has the slot's lock.
func (f *fixture) outlastAnIdleHolder() error {
	idle, err := f.db.connector.connect(f.ctx, "clock", settings{"idle_session_timeout": holderTimeout})
	if err == nil {
		defer hangUp(idle)
		_, _ = idle.WaitForNotification(f.ctx)
	}
	return err
}
