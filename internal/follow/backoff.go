package follow

import (
	"context"
	"math/rand/v2"
	"time"
)

const (
	// convergeWithin is how soon after a fault has ended every client must be current.
	convergeWithin = 30 * time.Second

	leastPause = 50 * time.Millisecond
	// The first try after a fault may only find an error that the store has kept, and sleep can add half to a pause. So
	// two pauses take at most three times mostPause, which leaves half of the time for catching up and for the clients.
	mostPause = convergeWithin / 2 / 3
)

// backoff is the pause between tries. It doubles, so that a failure which repeats cannot swamp Postgres.
type backoff struct{ last, most time.Duration }

// wait reports whether the context is still live.
func (b *backoff) wait(ctx context.Context) bool {
	b.last = min(max(2*b.last, leastPause), b.most)
	return sleep(ctx, b.last)
}

func (b *backoff) reset() { b.last = 0 }

// sleep waits for about d, so that nodes do not act in step, and reports whether the context is still live.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d/2 + rand.N(d)):
		return true
	case <-ctx.Done():
		return false
	}
}
