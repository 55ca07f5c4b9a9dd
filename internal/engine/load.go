package engine

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/levada-sync/levada/internal/group"
)

const mostCarried = 2 * time.Second

// share is a part of a loop's time. It is averaged over about two seconds, so that one slow tick moves nobody.
type share struct {
	bits    atomic.Uint64
	carried time.Duration // work is reported when it ends, so what is longer than a review is spread over the next
}

func (s *share) get() float64 { return math.Float64frombits(s.bits.Load()) }

func (s *share) add(used int64, elapsed time.Duration) {
	s.carried += time.Duration(used)
	counted := min(s.carried, elapsed)
	s.carried = min(s.carried-counted, mostCarried)
	latest := float64(counted) / float64(elapsed)
	s.bits.Store(math.Float64bits(s.get() + (latest-s.get())/6))
}

func (l *loop) load() float64 { return l.loadShare.get() }

func (l *loop) measure(elapsed time.Duration) {
	busy := l.busy.Load()
	l.loadShare.add(l.loaded.Swap(0), elapsed)
	l.busyShare.add(busy-l.busyBefore, elapsed)
	l.busyBefore = busy
}

// backlog returns how far the loop is behind the copy.
func (l *loop) backlog() time.Duration {
	if reached := l.reached.Load(); reached != 0 && len(l.ticks) > 0 {
		return max(time.Duration(l.latest.Load()-reached), 0)
	}
	return 0
}

// mayCompile reports whether a message that has this weight so far may go on. It spares the compiling of queries that
// would only be refused, and bounds what messages hold while their users wait for their share of a core.
func (c *crew) mayCompile(weight int) bool {
	most := 0
	for _, l := range c.all() {
		most = max(most, int(l.weightRoom.Load()))
	}
	return weight <= most && c.compiling.Load() <= group.MaxWeight
}
