package write

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// issueClock dates new client ids. The ledger refuses an id from before its horizon, which can never go back, even if a
// clock that ran ahead has put it in the future. So ids are dated after the horizon. Any goroutine may use it.
type issueClock struct {
	latest  atomic.Pointer[horizon]
	tried   chan struct{} // closed once Postgres has been asked, with whatever result
	doubted chan struct{}
}

type horizon struct{ at, read time.Time }

// IssueTime returns the time of a new client id. Run must have been started.
func (w *Writer) IssueTime(ctx context.Context) time.Time {
	select {
	case <-w.issues.tried:
	case <-ctx.Done():
	}
	now := time.Now()
	if h := w.issues.latest.Load(); h != nil && h.at.Add(now.Sub(h.read)).After(now) {
		return h.at.Add(now.Sub(h.read))
	}
	return now
}

// doubt has the horizon read again, since it may have moved.
func (c *issueClock) doubt() {
	select {
	case c.doubted <- struct{}{}:
	default:
	}
}

func (w *Writer) watchHorizon(ctx context.Context) {
	c := &w.issues
	tried := sync.OnceFunc(func() { close(c.tried) })
	for ctx.Err() == nil {
		var again <-chan time.Time
		if at, err := w.Keeper.Horizon(ctx); err == nil {
			c.latest.Store(&horizon{at, time.Now()})
		} else {
			again = time.After(slowestRetry)
		}
		tried()
		select {
		case <-ctx.Done():
		case <-c.doubted:
		case <-again:
		}
	}
}
