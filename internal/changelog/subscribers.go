package changelog

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/nats-io/nats.go"
)

const (
	presenceInterval = time.Second // each subscriber reports its presence about this often
	countGap         = presenceInterval / 4

	// What live batches may cost the log's servers in a second, for all subscribers together. Each message is a packet.
	liveMessages = 20_000
	liveBytes    = 500 << 20
	mostBatchGap = 100 * time.Millisecond
)

// subscribers estimates how many processes receive each live batch. The estimate rises at once and falls slowly. Any
// goroutine may use it.
type subscribers struct{ answers, size atomic.Int64 }

func (a *subscribers) count(ctx context.Context, l *Log) error {
	subscription, err := l.general.Subscribe(presenceSubject, func(*nats.Msg) { a.answers.Add(1) })
	if err != nil {
		return err
	}
	defer subscription.Unsubscribe()
	for began := time.Now(); sleep(ctx, countGap); began = time.Now() {
		a.estimate(time.Since(began))
	}
	return ctx.Err()
}

func (a *subscribers) estimate(took time.Duration) {
	a.size.Store(max(a.answers.Swap(0)*int64(presenceInterval)/int64(took), a.size.Load()*31/32))
}

// gap returns the least time between two batches that are not full.
func (a *subscribers) gap() time.Duration {
	return min(time.Duration(a.size.Load())*time.Second/liveMessages, mostBatchGap)
}

// cost returns how long the servers are given to deliver so many bytes to every subscriber.
func (a *subscribers) cost(bytes int) time.Duration {
	return time.Duration(float64(a.size.Load()) * float64(bytes) / liveBytes * float64(time.Second))
}
