package gateway

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/levada-sync/levada/protocol"
)

// budget is the memory that large messages share.
type budget struct{ used atomic.Int64 }

// share is what one session has taken of a budget.
type share struct {
	budget *budget
	user   *budget // what all sessions of its user have taken; nil before the token
	bytes  int
}

// grow reports whether there is room for that many more bytes. The second half of the clients' budget is kept for users
// who hold little, so a user who never finishes its messages cannot keep those of others from being read.
func (s *share) grow(bytes int) bool {
	before := s.charged()
	s.bytes += bytes
	more := s.charged() - before
	if more == 0 {
		return true
	}
	most := int64(largeMessageBytes)
	if s.user != nil && s.user.used.Add(more) > modestUserBytes {
		most /= 2
	}
	return s.budget.used.Add(more) <= most
}

func (s *share) charged() int64 { return int64(max(s.bytes-smallMessageBytes, 0)) }

func (s *share) release() {
	if charged := s.charged(); charged > 0 {
		if s.budget.used.Add(-charged); s.user != nil {
			s.user.used.Add(-charged)
		}
	}
	s.bytes = 0
}

// moveTo reports whether the other budget has room for the share, as that of a user.
func (s *share) moveTo(b, user *budget) bool {
	bytes := s.bytes
	s.release()
	s.budget, s.user = b, user
	return s.grow(bytes)
}

// handOver empties the share, and returns the function that releases its bytes. Any goroutine may call that, more than once.
func (s *share) handOver() (release func()) {
	taken := *s
	s.bytes = 0
	return sync.OnceFunc(taken.release)
}

func errNoMemory() error {
	return overloaded(fullRetry, "this node is reading too many large messages")
}

// rate is when what has been done so far will have been paid for, counted from the start of the process.
type rate time.Duration

// rateBurst is how far a socket may be ahead of its rates.
const rateBurst = 10 * time.Second

var processStart = time.Now()

func (r rate) owed() time.Duration { return max(time.Duration(r)-time.Since(processStart), 0) }

// charge returns what is owed afterwards.
func (r *rate) charge(cost time.Duration) time.Duration {
	now := rate(time.Since(processStart))
	*r = max(*r, now) + rate(cost)
	return time.Duration(*r - now)
}

// flow is a kind of thing whose rate is limited.
type flow uint8

const (
	messages flow = iota
	opens
	writes
	tokens
	flowCount
)

// socketsAtFullRate is how many sockets' worth of each rate one user has, however many sockets it opens.
const socketsAtFullRate = 8

// joiningForUser keeps a user with many sockets from filling the line ahead of everyone else.
const joiningForUser = 4

// userRates is shared by all of a user's sockets.
type userRates struct {
	mu            sync.Mutex
	rates         [flowCount]rate
	bytes, writes rate   // its own parts of the pools
	large         budget // its part of the memory for large messages

	joining chan struct{} // has a place for each socket that is in line, or joining the engine
}

func (u *userRates) charge(f flow, cost time.Duration) time.Duration {
	if u == nil { // a stranger
		return 0
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.rates[f].charge(cost / socketsAtFullRate)
}

// throttle charges for n things and, if the socket or its user is too far ahead, waits. Meanwhile nothing is read, so
// TCP slows the client down. It reports false if the socket has closed.
func (c *session) throttle(f flow, n int) bool {
	l := &c.server.cfg.Limits
	perSecond := [...]int{l.MessagesPerSecond, l.OpensPerSecond, l.WritesPerSecond, l.TokensPerSecond}[f]
	cost := time.Duration(n) * time.Second / time.Duration(perSecond)
	wait := max(c.rates[f].charge(cost), c.userRates.charge(f, cost)) - rateBurst
	if wait > 0 {
		c.server.counters.throttled.Add(1)
	}
	return c.input.rest(wait)
}

// pool is a rate for all users together. Each has a small one to itself, and draws on the pool only beyond that.
type pool struct {
	ownCost, ownBurst time.Duration // of one thing, and how far a user may be ahead
	cost              time.Duration

	mu   sync.Mutex
	rate rate
}

// poolBurst is short, since a hello is refused for as long as it is used up.
const poolBurst = time.Second

// Decoding takes a core at some tens of megabytes a second, so a pool of bytes is about a tenth of a core.
func newBytePool() *pool {
	const ownCost = time.Second / (32 << 10)
	return &pool{ownCost: ownCost, ownBurst: ownCost << 20, cost: time.Second / (4 << 20)}
}

// Only bad hellos use this one up, so it can be smaller.
func newSkimPool() *pool { return &pool{cost: time.Second / (1 << 20)} }

// Each write is a commit that every node must follow, even if it is rejected. So users who write much have together
// what one of them may have alone. A client that has been offline can send all that it has without the pool.
func newWritePool(l Limits) *pool {
	const ownShare = 20 // of a socket's rate
	each := time.Second / time.Duration(l.WritesPerSecond)
	return &pool{
		ownCost: each * ownShare, ownBurst: each * ownShare * protocol.MaxPendingWrites, cost: each / socketsAtFullRate,
	}
}

// charge returns how long the sender must wait. One that will not wait is not charged then.
func (p *pool) charge(n int, willWait bool) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	wait := p.rate.owed() - poolBurst
	if wait <= 0 || willWait {
		p.rate.charge(time.Duration(n) * p.cost)
	}
	return wait
}

func (p *pool) refund(n int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.rate -= rate(time.Duration(n) * p.cost)
}

// draw charges one of the user's own rates if that has room, and otherwise the pool.
func (u *userRates) draw(own *rate, p *pool, n int, willWait bool) time.Duration {
	u.mu.Lock()
	defer u.mu.Unlock()
	if cost := time.Duration(n) * p.ownCost; own.owed()+cost <= p.ownBurst {
		own.charge(cost)
		return 0
	}
	return p.charge(n, willWait)
}

func (c *session) chargeBytes(n int, willWait bool) time.Duration {
	return c.userRates.draw(&c.userRates.bytes, c.server.sharedBytes, n, willWait)
}

// throttleWrites is throttle, and then holds the user to what is left for all.
func (c *session) throttleWrites(n int) bool {
	if !c.throttle(writes, n) {
		return false
	}
	wait := c.userRates.draw(&c.userRates.writes, c.server.sharedWrites, n, true)
	if wait > 0 {
		c.server.counters.throttled.Add(1)
	}
	return c.input.rest(wait)
}
