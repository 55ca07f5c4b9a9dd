package engine

import (
	"maps"
	"sync"
	"time"
)

// One user may spend a fiftieth of a core on compiling, and be a second of that ahead. The loop's own work for a query
// is no more than its compilation, so this bounds that too.
const (
	compileShare = 50
	compileBurst = time.Second * compileShare

	// Time is billed in lots, so that ordinary users are never even looked up. One sample counts only so far, since
	// the process may have been kept from running.
	compileLot    = 2 * time.Millisecond
	longestSample = 50 * time.Millisecond
)

// pacer knows when each user that compiles much will have paid for it.
type pacer struct {
	mu    sync.Mutex
	paid  map[string]time.Time
	swept time.Time
}

// bill returns how long the user must wait.
func (p *pacer) bill(now time.Time, user string, spent time.Duration) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.paid == nil {
		p.paid = map[string]time.Time{}
	}
	if now.Sub(p.swept) > compileBurst {
		p.swept = now
		maps.DeleteFunc(p.paid, func(_ string, paid time.Time) bool { return paid.Before(now) })
	}
	owed := max(p.paid[user].Sub(now), 0) + spent*compileShare
	p.paid[user] = now.Add(owed)
	return owed - compileBurst
}
