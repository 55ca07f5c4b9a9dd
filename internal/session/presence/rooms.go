// Package presence owns rooms of passing state: who is in each, and the latest small value of each member.
//
// Nothing here is stored or queued. A change only marks its room. The room then tells all that has changed in one text,
// which is encoded once for all its sockets on this node, and in another for the other nodes. Whoever misses a text gets
// the whole room instead. All that is known lasts only while its source keeps speaking, so any fault heals by itself.
//
// Any goroutine may call anything. One lock guards it all, and is never owned while the engine or the Bus is called.
package presence

import (
	"context"
	"slices"
	"sync"
	"time"
)

const (
	// leastGap is the time between two texts of a room. A change waits for it at most twice: on its own node and on another.
	leastGap = 25 * time.Millisecond
	// Seats and other nodes show that they are alive every callGap, and are forgotten after a lease of silence.
	callGap, lease = 2 * time.Second, 7 * time.Second
	// linger is how long a member outlasts its socket, so that one who moves to another node is not seen to leave.
	linger = 2 * time.Second
	// longestDoubt is how long a seat stays while its gate is worked out again.
	longestDoubt = time.Second
	// sweepGap is how often those times are checked, and leastSleep how often anything is.
	sweepGap, leastSleep = 500 * time.Millisecond, 4 * time.Millisecond
)

// Bus carries a room's texts between nodes. It may lose or repeat any.
type Bus interface {
	Publish(room string, text []byte)
	// Subscribe passes on what other nodes publish.
	Subscribe(room string, hear func(text []byte)) (stop func())
}

// Config is what Rooms need of their node.
type Config struct {
	Bus Bus // nil if there can be no other node
	// Cores is how much all rooms together may take to send their texts, at the scheduler's prices. Beyond that, each busy
	// room gets an equal part, and its texts are further apart.
	Cores float64
	// Stale reports that the node has heard too little from Postgres to know who may be in a room.
	Stale func() bool
}

// Rooms is all the rooms that one node's clients are in.
type Rooms struct {
	config Config
	wake   chan struct{}

	mu       sync.Mutex
	byName   map[string]*room
	visitors map[*Visitor]struct{} // those that have seats
	marked   []*room               // those that have something to tell
	forBus   []func()              // what Run does once it has let go of the lock
	sweepAt  time.Time
	stale    bool

	seats, frames, bytes, refusals int64

	// The engine gives verdicts under its own lock, so it must not wait for mu.
	verdictsMu sync.Mutex
	verdicts   map[*seat]verdict
}

// New returns Rooms that do nothing until Run.
func New(config Config) *Rooms {
	return &Rooms{
		config: config, wake: make(chan struct{}, 1), byName: map[string]*room{}, visitors: map[*Visitor]struct{}{},
	}
}

// Run serves the rooms until the context ends.
func (rs *Rooms) Run(ctx context.Context) {
	for {
		var due <-chan time.Time
		if next := rs.step(); !next.IsZero() {
			due = time.After(time.Until(next))
		}
		time.Sleep(leastSleep)
		select {
		case <-ctx.Done():
			return
		case <-rs.wake:
		case <-due:
		}
	}
}

func (rs *Rooms) wakeUp() {
	select {
	case rs.wake <- struct{}{}:
	default:
	}
}

// step does all that is due. It returns when more will be, or zero if nobody is present.
func (rs *Rooms) step() (next time.Time) {
	stale := rs.config.Stale()
	rs.mu.Lock()
	rs.stale = stale
	now := time.Now()
	for s, v := range rs.takeVerdicts() {
		s.judge(v, now)
	}
	if !now.Before(rs.sweepAt) {
		rs.sweep(now)
	}
	if len(rs.visitors)+len(rs.byName) > 0 {
		next = rs.sweepAt
	}
	busy := float64(len(rs.marked))
	rs.marked = slices.DeleteFunc(rs.marked, func(r *room) bool {
		if r.quietUntil.After(now) {
			next = earlier(next, r.quietUntil)
			return false
		}
		r.quietUntil = now.Add(max(leastGap, time.Duration(float64(r.tell(now))*busy/rs.config.Cores)))
		return true
	})
	forBus := rs.forBus
	rs.forBus = nil
	rs.mu.Unlock()
	for _, call := range forBus {
		call()
	}
	return next
}

func earlier(a, b time.Time) time.Time {
	if b.Before(a) {
		return b
	}
	return a
}

func (rs *Rooms) sweep(now time.Time) {
	rs.sweepAt = now.Add(sweepGap)
	for v := range rs.visitors {
		v.sweep(now)
	}
	for _, r := range rs.byName {
		r.sweep(now)
	}
}

func (rs *Rooms) putVerdict(s *seat, v verdict) {
	rs.verdictsMu.Lock()
	defer rs.verdictsMu.Unlock()
	if rs.verdicts == nil {
		rs.verdicts = map[*seat]verdict{}
	}
	if v != (verdict{}) || rs.verdicts[s].refusal == nil { // a doubt must not undo a refusal
		rs.verdicts[s] = v
	}
	rs.wakeUp()
}

func (rs *Rooms) takeVerdicts() (taken map[*seat]verdict) {
	rs.verdictsMu.Lock()
	defer rs.verdictsMu.Unlock()
	taken, rs.verdicts = rs.verdicts, nil
	return taken
}

// Stats returns counters for the operator.
func (rs *Rooms) Stats() map[string]int64 {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	return map[string]int64{
		"presence_rooms": int64(len(rs.byName)), "presence_seats": rs.seats,
		"presence_frames": rs.frames, "presence_bytes": rs.bytes, "presence_refusals": rs.refusals,
	}
}
