package engine

import (
	"sync/atomic"
	"time"
)

// turnstile keeps no more workers awake than the lock lets work. About half of a small patch is made under the lock, so in
// a burst of them any worker but the first few only spins, on a core that the senders or another node could use.
//
// The lock guards all but queued.
type turnstile struct {
	queued atomic.Int32 // workers that have run a batch, and wait for the lock
	most   int          // workers, until then
	until  time.Duration
}

const (
	// fewestWorkers are always let through, so that one long slice keeps no other task waiting.
	fewestWorkers = 2
	// Only about a quarter of a load is under the lock. So many workers meet there often, but none is in vain.
	fewestForLoads = 4
	// boundFor is how long a bound lasts. The next tasks may be of another kind.
	boundFor = 5 * time.Millisecond
)

// pass takes the lock. It reports whether the worker had to wait, and another is still waiting behind it.
func (t *turnstile) pass(mu *spinLock) (jammed bool) {
	if mu.TryLock() {
		return false
	}
	t.queued.Add(1)
	mu.Lock()
	return t.queued.Add(-1) > 0
}

// sendsAway reports whether a worker that has met a jam is to wait for work, as if there were none. The one behind it goes on.
func (t *turnstile) sendsAway(now time.Duration, awake int, loadsWait bool) bool {
	if awake <= fewestWorkers || loadsWait && awake <= fewestForLoads {
		return false
	}
	t.most, t.until = awake-1, now+boundFor
	return true
}

// admits returns how many of some workers may be awake.
func (t *turnstile) admits(now time.Duration, workers int) int {
	if now < t.until {
		return min(workers, t.most)
	}
	return workers
}
