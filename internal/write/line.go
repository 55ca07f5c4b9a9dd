package write

import (
	"context"
	"slices"
	"sync"
	"time"
)

type sinceKey struct{}

// waitingSince marks the context of a batch, so that none of its attempts goes behind those of a later one.
func waitingSince(ctx context.Context, since time.Time) context.Context {
	return context.WithValue(ctx, sinceKey{}, since)
}

func sinceOf(ctx context.Context) time.Time {
	if since, ok := ctx.Value(sinceKey{}).(time.Time); ok {
		return since
	}
	return time.Now()
}

// line lets in a number of attempts that may change, the oldest first. Any goroutine may use it.
type line struct {
	formed chan struct{} // signalled when an attempt has to wait

	mu           sync.Mutex
	limit, taken int
	waiting      []*waiter // by since
}

type waiter struct {
	since time.Time
	let   chan struct{}
}

func newLine(limit int) *line { return &line{limit: limit, formed: make(chan struct{}, 1)} }

func (l *line) acquire(ctx context.Context) error {
	l.mu.Lock()
	if l.taken < l.limit {
		l.taken++
		l.mu.Unlock()
		return nil
	}
	since := sinceOf(ctx)
	w := &waiter{since, make(chan struct{})}
	at, _ := slices.BinarySearchFunc(l.waiting, since, func(other *waiter, since time.Time) int {
		return other.since.Compare(since.Add(1)) | 1 // after those of the same age
	})
	l.waiting = slices.Insert(l.waiting, at, w)
	l.mu.Unlock()
	select {
	case l.formed <- struct{}{}:
	default:
	}
	select {
	case <-w.let:
		return nil
	case <-ctx.Done():
	}
	l.change(func() {
		if i := slices.Index(l.waiting, w); i >= 0 {
			l.waiting = slices.Delete(l.waiting, i, i+1)
		} else {
			l.taken--
		}
	})
	return ctx.Err()
}

func (l *line) release() { l.change(func() { l.taken-- }) }

func (l *line) setLimit(limit int) { l.change(func() { l.limit = limit }) }

// change lets in those who fit afterwards.
func (l *line) change(change func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for change(); l.taken < l.limit && len(l.waiting) > 0; l.taken++ {
		close(l.waiting[0].let)
		l.waiting[0], l.waiting = nil, l.waiting[1:]
	}
}

func (l *line) counts() (limit, taken, waiting int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.limit, l.taken, len(l.waiting)
}
