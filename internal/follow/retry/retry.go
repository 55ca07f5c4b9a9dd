// Package retry has the pauses and time limits with which a node waits for Postgres, the log and other nodes. It keeps no state.
package retry

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/levada-sync/levada/internal/pg"
)

const (
	// AskTimeout bounds one question to Postgres.
	AskTimeout = 5 * time.Second
	// ProgressEvery is how often a long wait is reported.
	ProgressEvery = 5 * time.Second

	// convergeWithin is how soon after a fault has ended every client must be current.
	convergeWithin = 30 * time.Second

	leastPause = 50 * time.Millisecond
	// MostPause is the longest pause. The first try after a fault may only find an error that the store has kept, and Sleep
	// can add half to a pause. So two pauses take at most three times MostPause, which leaves half of the time for
	// catching up and for the clients.
	MostPause = convergeWithin / 2 / 3
)

// Backoff is the pause between tries. It doubles, so that a failure which repeats cannot swamp Postgres.
type Backoff struct {
	Most time.Duration
	last time.Duration
}

// Wait reports whether the context is still live.
func (b *Backoff) Wait(ctx context.Context) bool {
	b.last = min(max(2*b.last, leastPause), b.Most)
	return Sleep(ctx, b.last)
}

// Reset makes the next pause the shortest.
func (b *Backoff) Reset() { b.last = 0 }

// Sleep waits for about d, so that nodes do not act in step, and reports whether the context is still live.
func Sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d/2 + rand.N(d)):
		return true
	case <-ctx.Done():
		return false
	}
}

// Ask asks Postgres until it answers.
func Ask(ctx context.Context, logger *slog.Logger, ask func(context.Context) error) error {
	logged, patience := time.Now(), pg.Patience{Least: AskTimeout}
	for pause := (Backoff{Most: time.Second}); ; {
		err := patience.Try(ctx, ask)
		if err == nil {
			return nil
		}
		if time.Since(logged) > ProgressEvery {
			logger.Warn("waiting for Postgres", "error", err)
			logged = time.Now()
		}
		if !pause.Wait(ctx) {
			return context.Cause(ctx)
		}
	}
}

// NowAndThen calls report about every ProgressEvery, until it is stopped.
func NowAndThen(report func()) (stop func()) {
	ctx, stop := context.WithCancel(context.Background())
	go func() {
		for Sleep(ctx, ProgressEvery) {
			report()
		}
	}()
	return stop
}
