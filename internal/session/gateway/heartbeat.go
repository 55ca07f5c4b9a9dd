package gateway

import (
	"time"

	"github.com/levada-sync/levada/internal/net/egress"
	"github.com/levada-sync/levada/internal/sys/cores"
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

	// longestPassing is how long later frames may pass one that is not urgent.
	longestPassing = 600 * time.Millisecond
)

// heartbeatPlan is how often sockets get heartbeats.
type heartbeatPlan struct {
	round       time.Duration
	quick, idle time.Duration // the longest silence of an active socket, and of an idle one
}

func newHeartbeatPlan(cfg Config) heartbeatPlan {
	round := min(cfg.Beat/idleRounds, longestRound)
	plan := heartbeatPlan{round: round, quick: cfg.Beat * quickRounds / idleRounds, idle: cfg.Beat}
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
	return p.quick.Milliseconds()
}

// heartbeatLoop sends heartbeats, and closes sockets whose tokens have expired. It looks at each socket once in a round,
// and notes those that will soon need a heartbeat, so that each gets it as late as its promise allows. A timer for each
// socket would do too, but the runtime then walks them all whenever another timer is moved forward.
//
// It runs apart from the engine. An engine that is overloaded is then reported as behind, and its clients leave only
// for a fresher node; were it silent, they would all reconnect at once and add to the load.
type heartbeatLoop struct {
	*Server
	step  time.Duration // of one slice
	slice int           // how many have begun
	at    time.Duration // the uptime at which the present slice was to begin
	// soon has the sessions for each coming slice. It spans two rounds, since a session can move in the table.
	soon [2 * roundSlices][]*session

	now  time.Time
	ends time.Duration // the uptime before which a heartbeat is due in this slice
}

func (s *Server) runHeartbeats() {
	l := heartbeatLoop{Server: s, step: s.heartbeats.round / roundSlices, at: uptime()}
	for all := []*session(nil); ; clear(all) {
		all = s.sessions.appendAll(all[:0])
		cores.Serving(len(all))
		for i := range roundSlices {
			if !l.awaitSlice() {
				return
			}
			l.lookAt(all[len(all)*i/roundSlices : len(all)*(i+1)/roundSlices])
			soon := &l.soon[l.slice%len(l.soon)]
			for _, c := range *soon {
				if c.socket.HeartbeatDue() < l.ends {
					l.beat(c)
				}
			}
			clear(*soon)
			*soon, l.slice = (*soon)[:0], l.slice+1
		}
	}
}

// awaitSlice reports false when the server has closed. A late slice makes up for lost time. On a starved node each wake-up
// is late, and if those delays added up, it would fall silent just when its clients must not all reconnect.
func (l *heartbeatLoop) awaitSlice() bool {
	if l.at = max(l.at+l.step, uptime()-l.cfg.Beat); !pause(l.ctx, l.at-uptime()) {
		return false
	}
	now := uptime()
	l.now, l.ends = time.Now(), now+l.step
	l.behind.Store(int64(l.cfg.Engine.State().Behind))
	// A heartbeat waits for this loop and then for a sender. So does the answer to a message, which first waits to be
	// read.
	l.punctuality.note(now, max(now-l.at, l.load.Delay())+l.outbox.VitalDelay())
	if l.HasCrowd() {
		line := l.admission.Counts()
		cores.Crowded(line.Dials + line.Handshakes + line.Waiting)
	}
	l.outbox.FreeUnsent(l.sockets)
	return true
}

func (l *heartbeatLoop) lookAt(sessions []*session) {
	plan := &l.heartbeats
	saysBehind := l.slice/roundSlices%int(plan.idle/plan.round) == l.slice%roundSlices // once in a beat, for each slice
	for i, c := range sessions {
		if i%fetchedAtOnce == 0 {
			fetch(sessions[i:min(i+fetchedAtOnce, len(sessions))])
		}
		switch due := c.socket.HeartbeatDue(); {
		case c.credentials.expired(l.now):
			c.socket.Close(errTokenExpired)
		case due < l.ends, saysBehind && c.behind() > egress.FarBehind:
			l.beat(c)
		case int((due-l.at)/l.step) < len(l.soon):
			soon := &l.soon[(l.slice+int((due-l.at)/l.step))%len(l.soon)]
			*soon = append(*soon, c)
		}
	}
}

const fetchedAtOnce = 32

// fetch overlaps the waits for sessions, which nothing has read lately.
func fetch(sessions []*session) {
	for _, c := range sessions {
		if c != nil { // see mapped.Prefetch
			mapped.Prefetch(&c.socket, 3)
			mapped.Prefetch(&c.credentials.expires, 1)
		}
	}
}

func (c *session) behind() time.Duration {
	return time.Duration(c.server.behind.Load() + c.socket.Lag().Load())
}

func (l *heartbeatLoop) beat(c *session) {
	c.review()
	c.sendHeartbeat()
}

func (c *session) sendHeartbeat() { c.beat(c.reader.input.doing.Load() == listening) }

// beat takes whether the node would hear the client's next message at once.
func (c *session) beat(listens bool) {
	if c.socket.SendHeartbeat(c.behind(), listens, c.mayRest()) {
		c.server.counters.beats.Add(1)
	}
}

func (s *Server) sockets(yield func(*egress.Socket) bool) {
	for _, c := range s.sessions.appendAll(nil) {
		if !yield(&c.socket.Socket) {
			return
		}
	}
}
