package gateway

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/levada-sync/levada/protocol"
)

const (
	longestDrainGap = 2 * time.Millisecond // a node with few clients closes one this often
	shedGap         = 20 * time.Millisecond
	fullRetry       = 2 * time.Second
)

// roster is the sessions that have shown a token.
type roster struct {
	limit, perUser int
	toShed         atomic.Int64

	mu       sync.Mutex
	sessions map[*session]struct{}
	users    map[string]int
	draining bool
}

// newRoster leaves some connections over, so that a full node can still say that it is full.
func newRoster(l Limits) *roster {
	return &roster{
		limit: l.Connections - min(l.Connections/4, 256), perUser: l.SocketsPerUser,
		sessions: map[*session]struct{}{}, users: map[string]int{},
	}
}

func (r *roster) add(c *session, user string) *protocol.Error {
	r.mu.Lock()
	defer r.mu.Unlock()
	switch {
	case r.draining:
		return errDraining
	case len(r.sessions) >= r.limit:
		return overloaded(fullRetry, "this node has as many sockets as it may (%d)", r.limit)
	case r.users[user] >= r.perUser:
		return overloaded(fullRetry, "this user has as many sockets on this node as one may (%d)", r.perUser)
	}
	r.sessions[c] = struct{}{}
	r.users[user]++
	return nil
}

func (r *roster) remove(c *session, user string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if _, ok := r.sessions[c]; !ok {
		return
	}
	delete(r.sessions, c)
	if r.users[user]--; r.users[user] == 0 {
		delete(r.users, user)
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
	return slices.Collect(maps.Keys(r.sessions))
}

func (r *roster) anyOne() *session {
	r.mu.Lock()
	defer r.mu.Unlock()
	for c := range r.sessions {
		if !c.socket.isClosed() {
			return c
		}
	}
	return nil
}

var errDraining = protocol.Errorf(protocol.Draining, "this node is handing its clients to others")

func overloaded(retry time.Duration, format string, args ...any) *protocol.Error {
	err := protocol.Errorf(protocol.Overloaded, format, args...)
	err.RetryMS = retry.Milliseconds()
	return err
}

// Drain turns new clients away, and closes the sockets one by one so that other nodes can take them at their pace.
// It returns when all have left or ctx ends, and hurries to be done before ctx's deadline.
func (s *Server) Drain(ctx context.Context) {
	all := s.roster.startDraining()
	rand.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	span := min(s.cfg.patience.drain, time.Duration(len(all))*longestDrainGap)
	if deadline, ok := ctx.Deadline(); ok {
		span = min(span, time.Until(deadline)*3/4)
	}
	start := time.Now()
	for i, c := range all {
		pause(ctx, span*time.Duration(i)/time.Duration(len(all))-time.Since(start))
		c.socket.close(errDraining)
	}
	for s.roster.size() > 0 && pause(ctx, 10*time.Millisecond) {
	}
}

// Shed hands n clients to other nodes, fifty a second. It returns at once, and replaces what is left of an earlier call.
func (s *Server) Shed(n int) { s.roster.toShed.Store(int64(n)) }

func (s *Server) shedSlowly() {
	for pause(s.ctx, time.Second/4) {
		for s.roster.toShed.Load() > 0 && pause(s.ctx, shedGap) {
			if c := s.roster.anyOne(); c == nil {
				s.Shed(0)
			} else if s.roster.toShed.Add(-1) >= 0 {
				c.socket.close(errDraining)
			}
		}
	}
}

// pause waits, and reports whether ctx is still alive.
func pause(ctx context.Context, d time.Duration) bool {
	if d > 0 {
		select {
		case <-time.After(d):
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}
