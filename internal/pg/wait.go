package pg

import (
	"context"
	"sync/atomic"
	"time"
)

// Repeat calls step at once and then at each interval, until it fails or the context ends.
func Repeat(ctx context.Context, interval time.Duration, step func() error) error {
	for tick := time.Tick(interval); ; {
		if err := step(); err != nil {
			return err
		}
		select {
		case <-tick:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// Pause returns early if the context ends.
func Pause(ctx context.Context, d time.Duration) {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
}

// Patience is a time limit that doubles whenever a try has used it up, and halves after one that was quick. With a fixed
// limit, a server that needs longer would be given the same work again and again, and a new login each time. Any goroutine
// may use it.
type Patience struct {
	Least     time.Duration
	doublings atomic.Int32
}

// Try calls step within the present limit.
func (p *Patience) Try(ctx context.Context, step func(context.Context) error) error {
	const mostDoublings = 3
	began, doublings := time.Now(), p.doublings.Load()
	limit := p.Least << doublings
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	err := step(ctx)
	if took := time.Since(began); took >= limit {
		p.doublings.Store(min(doublings+1, mostDoublings))
	} else if took < limit/4 {
		p.doublings.Store(max(doublings-1, 0))
	}
	return err
}
