package admin

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/levada-sync/levada/internal/changelog"
	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/inspect"
)

const (
	askPatience = 3 * time.Second
	// Well under farBehind, so that a status which finds the nodes behind also knows if the tailer is gone.
	slotLife = farBehind / 2
)

// cached asks another process for a value at most once in its life, however many are looking.
type cached[T any] struct {
	life  time.Duration
	fetch func(context.Context) (T, error)

	fetching sync.Mutex
	last     atomic.Pointer[fetched[T]]
}

type fetched[T any] struct {
	value T
	err   error
	at    time.Time
}

func (c *cached[T]) get() (T, error) {
	c.fetching.Lock()
	defer c.fetching.Unlock()
	last := c.last.Load()
	if last == nil || time.Since(last.at) > c.life {
		ctx, cancel := context.WithTimeout(context.Background(), askPatience)
		defer cancel()
		value, err := c.fetch(ctx)
		last = &fetched[T]{value, err, time.Now()}
		c.last.Store(last)
	}
	return last.value, last.err
}

// peek returns the value if somebody has asked for it lately, and otherwise the zero value.
func (c *cached[T]) peek(within time.Duration) (value T) {
	if last := c.last.Load(); last != nil && time.Since(last.at) < within {
		return last.value
	}
	return value
}

func cachedStream(log *changelog.Log) *cached[*changelog.Stream] {
	return &cached[*changelog.Stream]{life: slotLife, fetch: log.Stream}
}

// cachedSlot gives nil if Levada has no slot.
func cachedSlot(db *pg.DB) *cached[*inspect.Slot] {
	return &cached[*inspect.Slot]{life: slotLife, fetch: func(ctx context.Context) (*inspect.Slot, error) {
		slots, err := inspect.Slots(ctx, db)
		for _, slot := range slots {
			if slot.Ours {
				return &slot, nil
			}
		}
		return nil, err
	}}
}
