package gateway

import (
	"cmp"
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/levada-sync/levada/internal/session/balance"
	"github.com/levada-sync/levada/protocol"
)

const (
	longestDrainGap = 2 * time.Millisecond // between two sockets, so that a node with few is done soon
	shedGap         = 20 * time.Millisecond
	// While it has time, a drain waits if so many are on their way. They are then no crowd, even if all go to one node.
	mostMoving = 48

	// A client that has been asked to move and is still here is asked again, after a pause that doubles between these.
	// Its first choice may have been down, or its load balancer may not have seen yet that this node is not ready.
	firstReminder, slowestReminder = 400 * time.Millisecond, 5 * time.Second

	// An unfit node asks all its clients to move within unfitSpan.
	unfitSpan = 500 * time.Millisecond
)

var errDraining = protocol.Errorf(protocol.Draining, "this node is handing its clients to others")

// Drain turns new clients away, and sends the present ones to other nodes one by one, so that those can take them at
// their pace. It returns when all have left or ctx ends, and hurries to be done before ctx's deadline.
//
// While there are other nodes, each client is asked to move, and is served until it has. The sockets that are left are
// closed when nine tenths of the time have passed, or the node is alone.
func (s *Server) Drain(ctx context.Context) {
	span := min(s.cfg.patience.drain, time.Duration(len(s.sessions.startDraining()))*longestDrainGap)
	s.spares.table.Close()
	asking, stopAsking := context.WithCancel(ctx)
	defer stopAsking()
	longest := s.cfg.patience.drain
	if deadline, ok := ctx.Deadline(); ok {
		longest = time.Until(deadline) / 2 // the last to be asked may yet have to wait in a queue
		span = min(span, longest)
		defer time.AfterFunc(time.Until(deadline)*9/10, stopAsking).Stop()
	}
	if s.awaitPeer(asking) {
		go s.evacuate(asking, span, longest)
		for s.sessions.size() > 0 && s.awaitPeer(asking) && pause(asking, 10*time.Millisecond) {
		}
		stopAsking()
		span = 0
	}
	s.forEachSession(ctx, span, func(c *session) { c.socket.Close(s.redirect(errDraining)) })
	for s.sessions.size() > 0 && pause(ctx, 10*time.Millisecond) {
	}
}

// awaitPeer reports whether another node could take this one's clients. One that has only just become ready may not have
// been heard of yet, and that is the very moment at which an orchestrator stops the next node.
func (s *Server) awaitPeer(ctx context.Context) bool {
	if s.cfg.Alone || s.cfg.HasPeers == nil {
		return false
	}
	for began := time.Now(); !s.cfg.HasPeers(); {
		if s.sessions.size() == 0 || time.Since(began) > firstReportTime || !pause(ctx, 10*time.Millisecond) {
			return false
		}
	}
	return true
}

// firstReportTime is how soon a node that is ready has told the others of itself.
const firstReportTime = 2 * time.Second

// forEachSession visits the present sessions in a random order, spread over a span of time. It hurries once ctx ends.
func (s *Server) forEachSession(ctx context.Context, span time.Duration, visit func(*session)) {
	all := s.sessions.appendAll(nil)
	rand.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	start := time.Now()
	for i, c := range all {
		pause(ctx, span*time.Duration(i)/time.Duration(len(all))-time.Since(start))
		visit(c)
	}
}

// evacuate asks every client to move, and again and again until ctx ends. The first time takes span, or up to longest if other
// nodes take them more slowly. Those that wait in the queue are sent on, or they would be loaded only to move.
func (s *Server) evacuate(ctx context.Context, span, longest time.Duration) {
	s.evacuations.Add(1)
	defer s.evacuations.Add(-1)
	for reminder := firstReminder; ctx.Err() == nil; reminder = min(2*reminder, slowestReminder) {
		s.SendOn(math.MaxInt)
		latest, gap := time.Now(), longest/time.Duration(max(s.sessions.size(), 1))
		var moving []*session
		s.forEachSession(ctx, span, func(c *session) {
			for len(moving) >= mostMoving && time.Now().Before(latest) {
				moving = slices.DeleteFunc(moving, func(c *session) bool { return c.socket.isClosed() })
				if len(moving) >= mostMoving && !pause(ctx, longestDrainGap) {
					return
				}
			}
			if latest, moving = latest.Add(gap), append(moving, c); ctx.Err() == nil {
				s.askToMove(c)
			}
		})
		span, longest = reminder/4, 0
		pause(ctx, reminder-span)
	}
}

// askToMove passes over a client that is still arriving, which has no replica to keep current meanwhile. During an
// evacuation, such a client is asked as it joins.
func (s *Server) askToMove(c *session) { s.askToMoveTo(c, "") }

func (s *Server) askToMoveTo(c *session, host string) {
	if c.joined.Load() {
		first := "" // a client that is asked again has failed to reach its first choice
		if c.askedAt.Swap(int64(uptime())) == 0 {
			first = cmp.Or(host, c.seat.Fallback())
		}
		c.socket.Send(&protocol.Move{Try: cmp.Or(first, s.redirect(errDraining).Try), Spare: s.evacuations.Load() > 0})
		s.counters.movesAsked.Add(1)
	}
}

func (c *session) isAskedToMove() bool {
	asked := time.Duration(c.askedAt.Load())
	return asked != 0 && uptime()-asked <= slowestReminder
}

// SetUnfit says why other nodes would serve clients better than this one, or with "" that they would not. An unfit node
// is not ready, and takes no clients. With handOver it also asks those that it has to move. It serves them until they
// have, so a client with nowhere to go loses nothing. One goroutine at a time may call it.
func (s *Server) SetUnfit(reason string, handOver bool) {
	s.unfit.Store(&reason)
	switch evacuating := s.stopEvacuating != nil; {
	case handOver && !evacuating:
		var ctx context.Context
		ctx, s.stopEvacuating = context.WithCancel(s.ctx)
		go s.evacuate(ctx, unfitSpan, 0)
	case !handOver && evacuating:
		s.stopEvacuating()
		s.stopEvacuating = nil
	}
}

// Relieve has a busy node ask its clients to move, as fast as other nodes take them, until it is called with false. They are
// sent to the host, if there is one. It is for the caller of SetUnfit.
func (s *Server) Relieve(on bool, host string) {
	s.reliefHost.Store(&host)
	if on && s.stopRelieving == nil {
		var ctx context.Context
		ctx, s.stopRelieving = context.WithCancel(s.ctx)
		go balance.Relieve(ctx, s.sessions.appendAll, func(c *session) { s.askToMoveTo(c, *s.reliefHost.Load()) })
	} else if !on && s.stopRelieving != nil {
		s.stopRelieving()
		s.stopRelieving = nil
	}
}

// Unfit returns what SetUnfit was last given.
func (s *Server) Unfit() string { return *s.unfit.Load() }

// Shed asks n clients to move to other nodes, fifty a second. It returns at once, and replaces any earlier call.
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
			if c := s.sessions.anyOne(); c == nil {
				s.Shed(0)
			} else if s.toShed.Add(-1) >= 0 {
				s.askToMove(c)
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
func (s *Server) Limit() int { return s.sessions.limit }

// SendTo sets what picks another node's address for each client that is sent away. Any goroutine must be able to call it.
func (s *Server) SendTo(pick func() string) { s.elsewhere.Store(&pick) }

func (s *Server) redirect(reason *protocol.Error) *protocol.Error {
	hinted := *reason
	if pick := s.elsewhere.Load(); pick != nil {
		hinted.Try = (*pick)()
	}
	return &hinted
}
