package gateway

import (
	"sync/atomic"
	"time"

	"github.com/levada-sync/levada/internal/net/egress"
	"github.com/levada-sync/levada/internal/sys/mapped"
)

const (
	// longestRound is the time in which every socket is looked at, and so how long a token can outlive its expiry.
	longestRound = 250 * time.Millisecond
	// roundSlices spreads a round over its time, so that sockets which fell silent together are no burst.
	roundSlices = 10
	// An idle socket gets a heartbeat after idleRounds, which are 3 s, and an active one after quickRounds. The client of an
	// active socket looks for another node after two thirds of the longer time, which leaves a late frame 600 ms.
	idleRounds, quickRounds = 15, 7
	// A socket that the node has been late with for over lateRounds gets no heartbeat (starvation.go). To know that when
	// one is due, the node looks at the socket lookAheadRounds before.
	lateRounds, lookAheadRounds = 6, 4

	// A node whose frames leave lateAfter too late is about to be taken for dead by its active clients. It counts as
	// late for lateFor afterwards, which is the time that it needs to reach them all again.
	lateAfter = 600 * time.Millisecond
	lateFor   = 2 * time.Second
)

// punctuality tells whether a node has lately kept its promise of heartbeats. One that has not refuses spare sockets.
//
// Suppose that a node stands still for three seconds, or all nodes do. Each active client then dials a spare, and the
// kernel queues those connections. If the node took them when it woke, they would overtake its heartbeats, and
// thousands of clients would drop sockets that are sound, to load their views again on a node that is no better.
//
// The heartbeat loop calls note, and any goroutine may call late. Times are uptimes.
type punctuality struct{ notedAt, lateUntil atomic.Int64 }

func (p *punctuality) note(now, delay time.Duration) {
	if max(delay, now-time.Duration(p.notedAt.Load())) > lateAfter {
		p.lateUntil.Store(int64(now + lateFor))
	}
	p.notedAt.Store(int64(now))
}

// late also holds just after a pause of the whole process, before the heartbeat loop has run again.
func (p *punctuality) late(now time.Duration) bool {
	return now-time.Duration(p.notedAt.Load()) > lateAfter || now < time.Duration(p.lateUntil.Load())
}

// heartbeatPlan is how often sockets get heartbeats. The intervals are counted in rounds of the heartbeat loop.
type heartbeatPlan struct {
	round       time.Duration
	quick, idle int32 // the longest silence of an active socket, and of an idle one
	mayBeLate   time.Duration
}

func newHeartbeatPlan(cfg Config) heartbeatPlan {
	round := min(cfg.Beat/idleRounds, longestRound)
	idle := int32(cfg.Beat / round)
	plan := heartbeatPlan{round: round, quick: idle * quickRounds / idleRounds, idle: idle, mayBeLate: lateRounds * round}
	if cfg.Alone {
		plan.quick = plan.idle
	}
	return plan
}

// quickMS returns what a welcome promises an active socket, or 0 if that is no more than any socket gets.
func (p heartbeatPlan) quickMS() int64 {
	if p.quick == p.idle {
		return 0
	}
	return (time.Duration(p.quick) * p.round).Milliseconds()
}

// runHeartbeats sends heartbeats, and closes sockets whose tokens have expired. A timer for each socket would do too,
// but the runtime then walks them all whenever another timer is moved forward.
//
// It runs apart from the engine. An engine that is overloaded is then reported as behind, and its clients leave only
// for a fresher node; were it silent, they would all reconnect at once and add to the load.
func (s *Server) runHeartbeats() {
	plan, due := s.heartbeats, time.Now()
	var all []*session
	for round := 0; ; round++ {
		clear(all)
		all = s.sessions.appendAll(all[:0])
		for slice := range roundSlices {
			// A late slice makes up for lost time. On a starved node each wake-up is late, and if those delays added
			// up, it would fall silent just when its clients must not all reconnect.
			if due = due.Add(plan.round / roundSlices); time.Since(due) > s.cfg.Beat {
				due = time.Now().Add(-s.cfg.Beat)
			}
			if !pause(s.ctx, time.Until(due)) {
				return
			}
			now, nodeBehind := time.Now(), s.cfg.Engine.State().Behind
			s.punctuality.note(uptime(), max(now.Sub(due), s.outbox.Delay()))
			if slice == 0 {
				s.cpu.noteUsage(now, s.cfg.timeUsed())
			}
			s.cpu.noteWake(now)
			s.outbox.FreeUnsent(s.sockets)
			beats := 0
			sessions := all[len(all)*slice/roundSlices : len(all)*(slice+1)/roundSlices]
			for i, c := range sessions {
				const ahead, lines = 6, 4 // each session is in memory that nothing has read lately
				mapped.Prefetch(sessions[min(i+ahead, len(sessions)-1)], lines)
				behind := nodeBehind + time.Duration(c.socket.Lag().Load())
				betweenPatches := behind > egress.FarBehind && round%int(plan.idle) == slice
				switch left := c.socket.CountRound(); {
				case c.credentials.expired(now):
					c.socket.Close(errTokenExpired)
				case (left <= 0 || betweenPatches) && !c.socket.Busy() && !c.isUnserved():
					if c.socket.SendHeartbeat(behind, c.reader.input.doing.Load() == listening) {
						beats++
					}
				case left == lookAheadRounds:
					c.lateness()
				}
			}
			s.counters.beats.Add(int64(beats))
		}
	}
}

func (s *Server) sockets(yield func(*egress.Socket) bool) {
	for _, c := range s.sessions.appendAll(nil) {
		if !yield(&c.socket.Socket) {
			return
		}
	}
}
