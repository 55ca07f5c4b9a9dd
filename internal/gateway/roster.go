package gateway

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/levada-sync/levada/protocol"
)

const (
	fullRetry = 2 * time.Second
	// joinWindow is the time in which one user may join as often as it may have sockets. Each join opens views, so a
	// client that kept reconnecting would otherwise escape the rate of opens.
	joinWindow = 2 * time.Minute
)

// roster is the sessions that have shown a token, and what each user has had of the node.
type roster struct {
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
	joins   rate
	rates   *userRates
}

// newRoster leaves some connections over, so that a full node can still say that it is full.
func newRoster(l Limits) *roster {
	return &roster{
		limit: l.Connections - min(l.Connections/4, 256), perUser: l.SocketsPerUser,
		signedOutLimit: cmp.Or(l.SignedOutSockets, l.Connections/2), users: map[string]usage{},
	}
}

func (r *roster) add(c *session, user string) *protocol.Error {
	r.mu.Lock()
	defer r.mu.Unlock()
	u, perUser := r.users[user], r.perUser
	// The last quarter of the sockets is kept for users who have few, and so is that of the signed-out clients' share.
	if len(r.sessions) > r.limit*3/4 || c.who.SignedOut && r.signedOut > r.signedOutLimit*3/4 {
		perUser = max(perUser/8, min(perUser, 8))
	}
	switch {
	case r.draining:
		return c.server.redirect(errDraining)
	case len(r.sessions) >= r.limit: // another node probably has room; if none has, the client's back-off grows
		return c.server.redirect(overloaded(leastRetry, "this node has as many sockets as it may (%d)", r.limit))
	case c.who.SignedOut && r.signedOut >= r.signedOutLimit:
		return overloaded(fullRetry, "this node has as many signed-out clients as it may (%d)", r.signedOutLimit)
	case u.sockets >= perUser:
		return overloaded(fullRetry, "this user has as many sockets on this node as one may (%d)", perUser)
	case u.joins.owed() > joinWindow:
		return overloaded(u.joins.owed()-joinWindow+leastRetry, "this user connects too often")
	}
	u.sockets++
	if c.who.SignedOut {
		r.signedOut++
	}
	if u.rates == nil {
		u.rates = &userRates{joining: make(chan struct{}, joiningForUser)}
	}
	r.sessions, r.users[user] = append(r.sessions, c), u
	c.place, c.userRates = len(r.sessions), u.rates
	return nil
}

func (r *roster) countJoin(user string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	u := r.users[user]
	u.joins.charge(joinWindow / time.Duration(r.perUser))
	r.users[user] = u
}

func (r *roster) remove(c *session, user string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if c.place == 0 {
		return
	}
	last := r.sessions[len(r.sessions)-1]
	r.sessions[c.place-1], last.place = last, c.place
	r.sessions, c.place = slices.Delete(r.sessions, len(r.sessions)-1, len(r.sessions)), 0
	u := r.users[user]
	u.sockets--
	if c.who.SignedOut {
		r.signedOut--
	}
	r.users[user] = u
	if time.Since(r.swept) > joinWindow/8 {
		r.swept = time.Now()
		maps.DeleteFunc(r.users, func(_ string, u usage) bool { return u.sockets == 0 && u.joins.owed() == 0 })
	}
}

func (r *roster) size() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return len(r.sessions)
}

func (r *roster) hasRoom() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return !r.draining && len(r.sessions) < r.limit
}

// startDraining returns every session that there will ever be.
func (r *roster) startDraining() []*session {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.draining = true
	return slices.Clone(r.sessions)
}

func (r *roster) appendAll(all []*session) []*session {
	r.mu.Lock()
	defer r.mu.Unlock()
	return append(all, r.sessions...)
}

// anyOne returns a session that is being served and has not been asked to move lately, or nil.
func (r *roster) anyOne() *session {
	r.mu.Lock()
	defer r.mu.Unlock()
	start := rand.IntN(len(r.sessions) + 1)
	for i := range r.sessions {
		c := r.sessions[(start+i)%len(r.sessions)]
		asked := time.Duration(c.askedAt.Load())
		if c.joined.Load() && !c.socket.isClosed() && (asked == 0 || time.Since(processStart)-asked > slowestReminder) {
			return c
		}
	}
	return nil
}

func overloaded(retry time.Duration, format string, args ...any) *protocol.Error {
	err := protocol.Errorf(protocol.Overloaded, format, args...)
	err.RetryMS = retry.Milliseconds()
	return err
}
