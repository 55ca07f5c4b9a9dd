package changelog

import (
	"context"
	"sync"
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
//
// A node says with its presence how far apart its ticks are. Batches that come sooner than any node takes them only wake every
// subscriber in vain.
type subscribers struct {
	answers, size atomic.Int64

	mu    sync.Mutex
	wants [2 * presenceInterval / countGap]time.Duration // the least gap that was wanted in each of the latest counts, or 0
}

// WantBatchesEvery tells the tailers that this process has no use for live batches that are closer together.
func (l *Log) WantBatchesEvery(gap time.Duration) { l.wantedGap.Store(int64(gap)) }

// presence is empty unless the process has said what it wants. It is then one byte, of milliseconds.
func (l *Log) presence() []byte {
	if gap := time.Duration(l.wantedGap.Load()); gap > 0 {
		return []byte{byte(min(max(gap, time.Millisecond), mostBatchGap).Milliseconds())}
	}
	return nil
}

func (a *subscribers) hear(presence []byte) {
	if a.answers.Add(1); len(presence) > 0 {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.wants[0] = leastWanted(a.wants[0], time.Duration(presence[0])*time.Millisecond)
	}
}

func leastWanted(gaps ...time.Duration) (least time.Duration) {
	for _, gap := range gaps {
		if gap > 0 && (least == 0 || gap < least) {
			least = gap
		}
	}
	return least
}

func (a *subscribers) count(ctx context.Context, l *Log) error {
	subscription, err := l.general.Subscribe(presenceSubject, func(m *nats.Msg) { a.hear(m.Data) })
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
	a.mu.Lock()
	defer a.mu.Unlock()
	copy(a.wants[1:], a.wants[:])
	a.wants[0] = 0
}

// gap returns the least time between two batches that are not full.
func (a *subscribers) gap() time.Duration {
	a.mu.Lock()
	defer a.mu.Unlock()
	return min(max(time.Duration(a.size.Load())*time.Second/liveMessages, leastWanted(a.wants[:]...)), mostBatchGap)
}

// cost returns how long the servers are given to deliver so many bytes to every subscriber.
func (a *subscribers) cost(bytes int) time.Duration {
	return time.Duration(float64(a.size.Load()) * float64(bytes) / liveBytes * float64(time.Second))
}
