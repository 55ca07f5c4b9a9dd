package engine

import (
	"maps"
	"sync"
	"time"
)

// A user may spend a 300th of a core on compiling, and be 100 ms of that ahead. All users who want more share an eighth
// of a core. The loop's own work for a query is no more than its compilation, so this bounds that too.
const (
	userShare  = 300
	userBurst  = 100 * time.Millisecond * userShare
	heavyShare = 8
	heavyBurst = time.Second

	// Time is billed in lots, so that ordinary users are seldom even looked up. A query counts for no more than its
	// weight can explain, since the process may have been kept from running.
	compileLot    = 2 * time.Millisecond
	timeForWeight = 100 * time.Nanosecond

	// A query is large beyond so many bytes, or once it is parsed, beyond so much weight.
	largeBytes  = 2 << 10
	largeWeight = 16 << 10
	// An arrival that has been compiling large ones for this long lets the next in line go ahead.
	turnForLarge = 20 * time.Millisecond
)

// pacer knows when each user that compiles much will have paid for it.
type pacer struct {
	large sync.Mutex

	mu    sync.Mutex
	paid  map[string]time.Time
	heavy time.Time // likewise, for what they have all spent beyond their own shares
	swept time.Time
}

// run returns the time that a compilation took. Large ones run one at a time: Go shares its cores equally among the
// goroutines that can run, so hundreds at once would keep ticks and beats waiting for seconds.
func (p *pacer) run(large bool, compile func() (weight int)) time.Duration {
	if large {
		p.large.Lock()
		defer p.large.Unlock()
	}
	began := time.Now()
	most := time.Duration(compile()) * timeForWeight
	return min(time.Since(began), most)
}

// bill returns how long the user must wait.
func (p *pacer) bill(now time.Time, user string, spent time.Duration) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.paid == nil {
		p.paid = map[string]time.Time{}
	}
	if now.Sub(p.swept) > userBurst {
		p.swept = now
		maps.DeleteFunc(p.paid, func(_ string, paid time.Time) bool { return paid.Before(now) })
	}
	if owed := max(p.paid[user].Sub(now), 0) + spent*userShare; owed <= userBurst {
		p.paid[user] = now.Add(owed)
		return 0
	}
	owed := max(p.heavy.Sub(now), 0) + spent*heavyShare
	p.heavy = now.Add(owed)
	return owed - heavyBurst
}
