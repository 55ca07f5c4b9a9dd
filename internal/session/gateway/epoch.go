package gateway

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"
	timerate "golang.org/x/time/rate"

	"github.com/levada-sync/levada/internal/follow"
	"github.com/levada-sync/levada/internal/pg/epochs"
)

// epochCheck shares one question to Postgres among all the clients that were waiting when it was asked. An older answer
// will not do: the client may come from an epoch that began since.
type epochCheck struct {
	ask      func(ctx context.Context, epoch string) (walEnd uint64, err error)
	patience time.Duration
	warnings timerate.Sometimes

	lock   *semaphore.Weighted // guards the rest
	id     string
	asked  time.Time
	walEnd uint64
	err    error
}

func newEpochCheck(cfg Config) *epochCheck {
	return &epochCheck{
		ask: cfg.ConfirmEpoch, patience: cfg.patience.epoch, warnings: timerate.Sometimes{Interval: time.Minute}, lock: semaphore.NewWeighted(1),
	}
}

func newPrimaryCheck(cfg Config) *epochCheck {
	check := newEpochCheck(cfg)
	if cfg.ConfirmPrimary != nil {
		check.ask = cfg.ConfirmPrimary
	}
	return check
}

// isForeign reports whether a client may have followed a promoted standby of this node's Postgres. Each promotion begins a
// higher timeline.
func (s *standing) isForeign(line string) bool {
	return epochs.TimelineOf(line) > epochs.TimelineOf(s.history.Line)
}

// outlasts reports whether a client that was welcomed to the node may still join it. A new line is no reason to refuse.
func (s *standing) outlasts(now follow.History) bool {
	now.Line = s.history.Line
	return now == s.history
}

func (e *epochCheck) confirm(ctx context.Context, id string) (walEnd uint64, err error) {
	arrived := time.Now()
	if err := e.lock.Acquire(ctx, 1); err != nil {
		return 0, err
	}
	defer e.lock.Release(1)
	if e.id != id || !e.asked.After(arrived) {
		// Others will use the answer, so it must not depend on this client staying.
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), e.patience)
		defer cancel()
		e.id, e.asked = id, time.Now()
		e.walEnd, e.err = e.ask(ctx, id)
	}
	return e.walEnd, e.err
}
