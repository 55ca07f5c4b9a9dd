package write

import (
	"context"
	"errors"
	"sync"
	"time"
)

// One process of Postgres takes all logins in turn, and forks even for a caller that has given up. If each waiting write dialled
// by itself, the nodes would keep that queue longer than anybody's timeout for good, and no tailer would get through it either.
const (
	loginsAtOnce = 2
	// After a failure, attempts fail alike for so long without asking. It is the log that takes a node to another history.
	afterRefusal, afterOtherHistory = 250 * time.Millisecond, 2 * time.Second
)

// logins paces a pool's new connections. Any goroutine may use it.
type logins struct {
	turns semaphore

	mu      sync.Mutex
	failure error  // of the latest
	history uint64 // that it wanted
	until   time.Time
}

// try calls login in its turn, unless one for the same history of Postgres has just failed.
func (l *logins) try(ctx context.Context, history uint64, login func() error) error {
	if err := l.turns.acquire(ctx); err != nil {
		return err
	}
	defer l.turns.release()
	if err := l.recentFailure(history); err != nil {
		return err
	}
	err := login()
	if ctx.Err() != nil {
		return err
	}
	pause := afterRefusal
	if errors.Is(err, errOtherHistory) {
		pause = afterOtherHistory
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.failure, l.history, l.until = err, history, time.Now().Add(pause)
	return err
}

func (l *logins) recentFailure(history uint64) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.history != history || time.Now().After(l.until) {
		return nil
	}
	return l.failure
}
