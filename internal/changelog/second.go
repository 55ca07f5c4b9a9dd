package changelog

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/levada-sync/levada/internal/upstream"
)

const (
	vacancy = 2*presenceGap + pulseGap // without a word from a second tailer, after which a standby applies
	// One on the first's machine waits this much longer, so that it gets the job only if nobody else wants it.
	nearHandicap = 3 * presenceGap
	mostReapply  = time.Minute
)

// runSecond takes the second tailer's job whenever it is vacant and another process holds the slot. It learns both from
// the log, so while the job is filled the standbys cost Postgres nothing.
func (t *tailer) runSecond(ctx context.Context) {
	for pause := presenceGap; t.awaitVacancy(ctx); {
		began := time.Now()
		err := t.holdSecond(ctx)
		pause = min(2*pause, mostReapply)
		if time.Since(began) > settled {
			pause = presenceGap
		}
		switch {
		case ctx.Err() != nil, errors.Is(err, upstream.ErrSlotBusy):
			pause = presenceGap
		case errors.Is(err, errRelieved), errors.Is(err, upstream.ErrEpochEnded):
			t.Log.logger.Info("this process is no longer the second tailer", "reason", err)
		default:
			t.Log.logger.Warn("this process cannot be the second tailer", "error", err)
		}
		sleep(ctx, pause)
	}
}

func (t *tailer) awaitVacancy(ctx context.Context) bool {
	patience := vacancy + rand.N(presenceGap)
	for since := time.Now(); sleep(ctx, pulseGap); {
		now, h := time.Now(), t.hearing.get()
		since = later(since, h.second)
		if t.holding.Load() || now.Sub(h.first.advanced) > vacancy {
			since = now
		}
		if waited := now.Sub(since); waited > patience+nearHandicap || waited > patience && !h.first.near {
			return true
		}
	}
	return false
}

func (t *tailer) holdSecond(ctx context.Context) error {
	options, covers := t.options(), t.hearing.get().first.run
	tail, err := t.Upstream.SecondTail(ctx, options)
	if err != nil {
		return err
	}
	defer tail.Close()
	if tail.Epoch().ID != options.SeenEpoch {
		return errors.New("the log carries another epoch than Postgres is in")
	}
	r := t.newRun(tail)
	r.second, r.covers = true, covers
	t.Log.logger.Info("this process is now the second tailer", "epoch", r.epoch)
	return t.Log.publish(ctx, r, t.BatchGap)
}
