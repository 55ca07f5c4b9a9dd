package gateway

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/levada-sync/levada/internal/engine/sched"
	"github.com/levada-sync/levada/internal/session/admit"
	"github.com/levada-sync/levada/internal/sys/clock"
	"github.com/levada-sync/levada/protocol"
)

// The scheduler shares out all that the engine does for a client, so the gateway sets no limit on opening queries or on
// refreshing tokens. This file limits the two things that cannot wait in the scheduler's queue:
//
//   - Reading and decoding messages, which comes before there is a task. It is counted at the scheduler's prices.
//   - Writes, which are Postgres's work, and each of which is a commit that every node must follow.
//
// Both are limited in one way. A user has a small rate of its own. Beyond that it draws on a pool, which the users who
// need it share in turns. A socket that has to wait is not read meanwhile, so TCP slows its client down.

func uptime() time.Duration { return clock.Uptime() }

// rate is the speed and the size of a token bucket. For reading, a token is a second of one core.
type rate struct{ perSecond, burst float64 }

var (
	// A socket's own rate lets a quiet device go on while another client of its user floods the node.
	socketReading = rate{perSecond: 1.0 / 10_000, burst: 0.001} // five short messages a second, and 50 at once
	userReading   = rate{perSecond: 1.0 / 1000, burst: 0.03}    // 40 KB a second, and over 1 MiB at once
	pooledReading = rate{perSecond: 1.0 / 10, burst: 0.1}

	// A client that has been offline can send all that it has without the pool.
	userWriting = rate{perSecond: 5, burst: protocol.MaxPendingWrites}
	// skimming is in bytes of the hellos that have to be decoded to find their token, and then have no good one.
	skimming = rate{perSecond: 1 << 20, burst: 1 << 20}
)

func (r rate) refill(tokens float64) time.Duration {
	return time.Duration(tokens / r.perSecond * float64(time.Second))
}

// tryTake takes tokens from a bucket only if it has them.
func (r rate) tryTake(b *sched.Bucket, tokens float64) bool {
	now := uptime()
	if b.Owed(now)+r.refill(tokens) > r.refill(r.burst) {
		return false
	}
	b.Borrow(now, r.refill(tokens))
	return true
}

// pool is a token bucket that lends what it does not have. Any goroutine may use it.
type pool struct {
	rate rate

	mu     sync.Mutex
	bucket sched.Bucket
}

// borrow takes tokens, or gives them back if the number is negative. It returns how long the pool is then overdrawn.
func (p *pool) borrow(tokens float64) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := uptime()
	p.bucket.Borrow(now, p.rate.refill(tokens))
	return p.bucket.Owed(now) - p.rate.refill(p.rate.burst)
}

// pools is what all of a node's users share.
type pools struct {
	reading, writing, skimming pool
	throttled                  atomic.Int64 // how often a socket has had to wait for one
}

// longestLoan is how much of a pool's time one user borrows at once. Everybody who comes later waits for that, and a
// write of many operations would otherwise take seconds.
const longestLoan = 300 * time.Millisecond

// userQuota is shared by all of a user's sockets.
type userQuota struct {
	mu                         sync.Mutex
	reading, writing, visiting sched.Bucket

	// turn is taken by the one socket that waits for a pool, so more sockets give a user no larger part of it.
	turn   chan struct{} // made under mu, when a socket first needs it
	queue  admit.User
	unsent atomic.Int64 // bytes of patches that wait for its sockets
	large  Budget       // its part of the memory for large messages
}

// meter charges one socket's user. Its methods wait if they have to, and report false if the socket has closed meanwhile.
type meter struct {
	pools *pools
	input *input
	user  *userQuota // nil until the token; the handshake bounds what a stranger costs
	own   sched.Bucket
}

func (m *meter) payToRead(cost time.Duration) bool {
	return m.user == nil || socketReading.tryTake(&m.own, cost.Seconds()) ||
		m.pay(userReading, &m.user.reading, &m.pools.reading, cost.Seconds())
}

// payToVisit charges a new socket for the reading that it has of its own, beyond so many free ones in a joinWindow.
func (m *meter) payToVisit(free int) bool {
	burst := float64(free) * socketReading.burst
	own := rate{perSecond: burst / joinWindow.Seconds(), burst: burst}
	return m.pay(own, &m.user.visiting, &m.pools.reading, socketReading.burst)
}

func (m *meter) payToWrite(writes int) bool {
	return m.pay(userWriting, &m.user.writing, &m.pools.writing, float64(writes))
}

func (m *meter) pay(own rate, bucket *sched.Bucket, shared *pool, tokens float64) bool {
	m.user.mu.Lock()
	paid := own.tryTake(bucket, tokens)
	if !paid && m.user.turn == nil {
		m.user.turn = make(chan struct{}, 1)
	}
	m.user.mu.Unlock()
	if paid {
		return true
	}
	defer m.input.rest()()
	ctx := m.input.socket.ctx
	select {
	case m.user.turn <- struct{}{}:
		defer func() { <-m.user.turn }()
	case <-ctx.Done():
		return false
	}
	for throttled := false; tokens > 0; {
		slice := min(tokens, shared.rate.perSecond*longestLoan.Seconds())
		wait := shared.borrow(slice)
		if wait > 0 && !throttled {
			throttled = true
			m.pools.throttled.Add(1)
		}
		if !pause(ctx, wait) {
			shared.borrow(-slice) // or a user could keep the pool overdrawn by hanging up, without ever waiting
			return false
		}
		tokens -= slice
	}
	return true
}
