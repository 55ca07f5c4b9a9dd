package changelog

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/tail"
)

const (
	// After this long without a keepalive from a second tailer, a standby applies for the job.
	vacantAfter = 2*standbyKeepaliveGap + keepaliveGap
	// A standby on the first tailer's machine waits this much longer, so that it gets the job only if no other wants
	// it.
	sameMachineDelay = 3 * standbyKeepaliveGap
	mostReapply      = time.Minute
)

// runSecond takes the second tailer's job whenever it is vacant and another process has the slot. It learns both from
// the log, so while the job is filled the standbys cost Postgres nothing.
func (t *tailer) runSecond(ctx context.Context) {
	for pause := standbyKeepaliveGap; t.awaitVacancy(ctx); {
		began := time.Now()
		err := t.readAsSecond(ctx)
		pause = min(2*pause, mostReapply)
		if time.Since(began) > handBackAfter {
			pause = standbyKeepaliveGap
		}
		switch {
		case ctx.Err() != nil, errors.Is(err, pg.ErrSlotBusy):
			pause = standbyKeepaliveGap
		case errors.Is(err, errRelieved), errors.Is(err, pg.ErrEpochEnded), errors.Is(err, tail.ErrRestart):
			t.Log.logger.Info("this process is no longer the second tailer", "reason", err)
		default:
			t.Log.logger.Warn("this process cannot be the second tailer", "error", err)
		}
		sleep(ctx, pause)
	}
}

func (t *tailer) awaitVacancy(ctx context.Context) bool {
	timeout := vacantAfter + rand.N(standbyKeepaliveGap)
	for since := time.Now(); sleep(ctx, keepaliveGap); {
		now, h := time.Now(), t.monitor.get()
		since = later(since, h.second)
		if t.owning.Load() || now.Sub(h.first.advanced) > vacantAfter {
			since = now
		}
		if waited := now.Sub(since); waited > timeout+sameMachineDelay || waited > timeout && !h.first.near {
			return true
		}
	}
	return false
}

func (t *tailer) readAsSecond(ctx context.Context) error {
	options, covers := t.options(), t.monitor.get().first.tenure
	tail, err := t.source.Second(ctx, options)
	if err != nil {
		return err
	}
	defer tail.Close()
	if tail.Epoch().ID != options.SeenEpoch {
		return errors.New("the log carries another epoch than Postgres is in")
	}
	r := t.newTenure(tail)
	r.second, r.covers = true, covers
	t.Log.logger.Info("this process is now the second tailer", "epoch", r.epoch)
	return t.Log.publish(ctx, r, t.BatchGap)
}
