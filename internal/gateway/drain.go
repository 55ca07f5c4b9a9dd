package gateway

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/levada-sync/levada/protocol"
)

const (
	longestDrainGap = 2 * time.Millisecond // between two sockets, so that a node with few is done soon
	shedGap         = 20 * time.Millisecond
)

var errDraining = protocol.Errorf(protocol.Draining, "this node is handing its clients to others")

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
		c.socket.close(s.redirect(errDraining))
	}
	for s.roster.size() > 0 && pause(ctx, 10*time.Millisecond) {
	}
}

// Shed hands n clients to other nodes, fifty a second. It returns at once, and replaces any earlier call.
func (s *Server) Shed(n int) { s.toShed.Store(int64(n)) }

// Steer sends the next n arrivals that have a choice of nodes to others. It replaces any earlier call.
func (s *Server) Steer(n int) { s.toSteer.Store(int64(n)) }

// steer returns nil for a client that is to stay.
func (s *Server) steer(hello *protocol.Hello) *protocol.Error {
	if !hello.Movable || s.toSteer.Add(-1) < 0 {
		return nil
	}
	reason := s.redirect(errDraining)
	if reason.Try == "" {
		return nil
	}
	s.counters.steered.Add(1)
	return reason
}

func (s *Server) shedSlowly() {
	for pause(s.ctx, time.Second/4) {
		for s.toShed.Load() > 0 && pause(s.ctx, shedGap) {
			if c := s.roster.anyOne(); c == nil {
				s.Shed(0)
			} else if s.toShed.Add(-1) >= 0 {
				c.socket.close(s.redirect(errDraining))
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

// Limit returns how many clients the node may have.
func (s *Server) Limit() int { return s.roster.limit }

// SendTo sets what picks another node's address for each client that is sent away. Any goroutine must be able to call it.
func (s *Server) SendTo(pick func() string) { s.elsewhere.Store(&pick) }

// refuseOverloaded keeps a client waiting only if no node is known to be better off.
func (s *Server) refuseOverloaded() *protocol.Error {
	reason := s.redirect(errOverloaded)
	if reason.Try != "" {
		reason.RetryMS = leastRetry.Milliseconds()
	}
	return reason
}

func (s *Server) redirect(reason *protocol.Error) *protocol.Error {
	hinted := *reason
	if pick := s.elsewhere.Load(); pick != nil {
		hinted.Try = (*pick)()
	}
	return &hinted
}
