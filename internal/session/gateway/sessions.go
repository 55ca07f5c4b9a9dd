package gateway

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/levada-sync/levada/internal/engine/sched"
	"github.com/levada-sync/levada/internal/session/admit"
	"github.com/levada-sync/levada/protocol"
)

const (
	fullRetry = 2 * time.Second
	// joinWindow is the time in which one user may join as often as it may have sockets. A join may read and write a record
	// in Postgres, and each new socket has a little reading of its own.
	joinWindow = 2 * time.Minute
)

// sessionTable lists the sessions that have shown a token, and counts each user's sockets and joins against the limits.
// Invariant: a session's index is its place in sessions, plus one. Any goroutine may use the table.
type sessionTable struct {
	limit, perUser int
	signedOutLimit int

	mu        sync.Mutex
	sessions  []*session
	signedOut int // of the sessions
	users     map[string]usage
	swept     time.Time
	draining  bool
}

type usage struct {
	sockets int
	joins   sched.Bucket
	quota   *userQuota
}

func (u *usage) joinsOwed() time.Duration { return u.joins.Owed(uptime()) }

// newSessionTable leaves some connections over, so that a full node can still say that it is full.
func newSessionTable(l Limits) *sessionTable {
	return &sessionTable{
		limit: l.Connections - min(l.Connections/4, 256), perUser: l.SocketsPerUser,
		signedOutLimit: cmp.Or(l.SignedOutSockets, l.Connections/2), users: map[string]usage{},
	}
}

func (t *sessionTable) add(c *session, user string) *protocol.Error {
	t.mu.Lock()
	defer t.mu.Unlock()
	u, perUser := t.users[user], t.perUser
	// The last quarter of the sockets is kept for users who have few, and so is that of the signed-out clients' share.
	if len(t.sessions) > t.limit*3/4 || c.credentials.who.SignedOut && t.signedOut > t.signedOutLimit*3/4 {
		perUser = max(perUser/8, min(perUser, 8))
	}
	switch {
	case t.draining:
		return c.server.redirect(errDraining)
	case len(t.sessions) >= t.limit: // another node probably has room; if none has, the client's back-off grows
		return c.server.redirect(admit.Overloaded(admit.LeastRetry, "this node has as many sockets as it may (%d)", t.limit))
	case c.credentials.who.SignedOut && t.signedOut >= t.signedOutLimit:
		return admit.Overloaded(fullRetry, "this node has as many signed-out clients as it may (%d)", t.signedOutLimit)
	case u.sockets >= perUser:
		return admit.Overloaded(fullRetry, "this user has as many sockets on this node as one may (%d)", perUser)
	case u.joinsOwed() > joinWindow:
		return admit.Overloaded(u.joinsOwed()-joinWindow+admit.LeastRetry, "this user connects too often")
	}
	u.sockets++
	if c.credentials.who.SignedOut {
		t.signedOut++
	}
	if u.quota == nil {
		u.quota = new(userQuota)
	}
	t.sessions, t.users[user] = append(t.sessions, c), u
	c.index, c.reader.meter.user = len(t.sessions), u.quota
	return nil
}

func (t *sessionTable) countJoin(user string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	u := t.users[user]
	u.joins.Borrow(uptime(), joinWindow/time.Duration(t.perUser))
	t.users[user] = u
}

func (t *sessionTable) remove(c *session, user string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if c.index == 0 {
		return
	}
	last := t.sessions[len(t.sessions)-1]
	t.sessions[c.index-1], last.index = last, c.index
	t.sessions, c.index = slices.Delete(t.sessions, len(t.sessions)-1, len(t.sessions)), 0
	u := t.users[user]
	u.sockets--
	if c.credentials.who.SignedOut {
		t.signedOut--
	}
	t.users[user] = u
	if time.Since(t.swept) > joinWindow/8 {
		t.swept = time.Now()
		maps.DeleteFunc(t.users, func(_ string, u usage) bool { return u.sockets == 0 && u.joinsOwed() == 0 })
	}
}

func (t *sessionTable) size() int {
	t.mu.Lock()
	defer t.mu.Unlock()
	return len(t.sessions)
}

func (t *sessionTable) hasRoom() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return !t.draining && len(t.sessions) < t.limit
}

func (t *sessionTable) isDraining() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.draining
}

// startDraining returns every session that there will ever be.
func (t *sessionTable) startDraining() []*session {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.draining = true
	return slices.Clone(t.sessions)
}

func (t *sessionTable) appendAll(all []*session) []*session {
	t.mu.Lock()
	defer t.mu.Unlock()
	return append(all, t.sessions...)
}

// anyOne returns a session that is being served and has not been asked to move lately, or nil.
func (t *sessionTable) anyOne() *session {
	t.mu.Lock()
	defer t.mu.Unlock()
	start := rand.IntN(len(t.sessions) + 1)
	for i := range t.sessions {
		c := t.sessions[(start+i)%len(t.sessions)]
		if c.joined.Load() && !c.socket.isClosed() && !c.isAskedToMove() {
			return c
		}
	}
	return nil
}
