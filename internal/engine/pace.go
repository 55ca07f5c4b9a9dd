package engine

import (
	"maps"
	"slices"
	"sync"
	"time"
)

// A user may spend a 2,000th of a core on compiling, and be 10 ms of that ahead. All users who want more share an
// eighth of a core. The loop's own work for a query is no more than its compilation, so this bounds that too.
const (
	userShare  = 2000
	userBurst  = 10 * time.Millisecond * userShare
	mostOwed   = 10 * userBurst
	heavyShare = 8
	heavyBurst = time.Second

	// Time is billed in lots, so that ordinary users are seldom even looked up. A query counts for no more than its
	// weight can explain, since the process may have been kept from running.
	compileLot    = 2 * time.Millisecond
	timeForWeight = 100 * time.Nanosecond

	// A query is large beyond so many bytes, or once it is parsed, beyond so much weight.
	largeBytes  = 2 << 10
	largeWeight = 16 << 10
	// An arrival that has been in the pacer's line for this long lets the next arrival go ahead.
	turnInLine = 20 * time.Millisecond
)

// pacer is the line for large compilations, and for all those of users who compile much. One runs at a time: Go shares
// its cores equally among the goroutines that can run, so hundreds at once would keep ticks and beats waiting for
// seconds. Whoever owes least goes first.
type pacer struct {
	mu      sync.Mutex
	paid    map[string]time.Time // when each user will have paid for what it has compiled
	heavy   time.Time            // likewise, for what they have all spent beyond their own shares
	swept   time.Time
	line    []*place
	running *place
	alarm   *time.Timer
}

type place struct {
	user   string
	called chan struct{}
}

// enter takes a place, which must be left whether or not it was called.
func (p *pacer) enter(user string) *place {
	p.mu.Lock()
	defer p.mu.Unlock()
	taken := &place{user, make(chan struct{})}
	p.line = append(p.line, taken)
	p.advance()
	return taken
}

func (p *pacer) leave(taken *place) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if i := slices.Index(p.line, taken); i >= 0 {
		p.line = slices.Delete(p.line, i, i+1)
	} else if taken == p.running {
		p.running = nil
	}
	p.advance()
}

func (p *pacer) advance() {
	switch rest := p.call(time.Now()); {
	case rest <= 0:
	case p.alarm == nil:
		p.alarm = time.AfterFunc(rest, func() { p.leave(nil) })
	default:
		p.alarm.Reset(rest)
	}
}

// call lets the next in line run if it may, or returns how long it has to wait for the share of heavy users.
func (p *pacer) call(now time.Time) (rest time.Duration) {
	if p.running != nil || len(p.line) == 0 {
		return 0
	}
	next, least := 0, mostOwed+1
	for i, waiting := range p.line {
		if owed := p.owed(now, waiting.user); owed < least {
			next, least = i, owed
		}
	}
	if rest := max(p.heavy.Sub(now), 0) - heavyBurst; least > userBurst && rest > 0 {
		return rest
	}
	p.running = p.line[next]
	p.line = slices.Delete(p.line, next, next+1)
	close(p.running.called)
	return 0
}

func (p *pacer) owed(now time.Time, user string) time.Duration { return max(p.paid[user].Sub(now), 0) }

// bill reports whether the user is now beyond its own share.
func (p *pacer) bill(now time.Time, user string, spent time.Duration) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.paid == nil {
		p.paid = map[string]time.Time{}
	}
	if now.Sub(p.swept) > userBurst {
		p.swept = now
		maps.DeleteFunc(p.paid, func(_ string, paid time.Time) bool { return paid.Before(now) })
	}
	owed := min(p.owed(now, user)+spent*userShare, mostOwed)
	p.paid[user] = now.Add(owed)
	if owed > userBurst {
		p.heavy = now.Add(max(p.heavy.Sub(now), 0) + spent*heavyShare)
	}
	return owed > userBurst
}
