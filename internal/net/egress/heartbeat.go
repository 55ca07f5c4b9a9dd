package egress

import (
	"sync/atomic"
	"time"

	"github.com/gobwas/ws"

	"github.com/levada-sync/levada/internal/sys/clock"
	"github.com/levada-sync/levada/protocol"
)

const (
	// FarBehind is when a node says that it is behind even to clients that get patches.
	FarBehind = 2 * time.Second
	// QuickHeartbeats is how many heartbeats follow a patch, or a message of the client's, at the short interval. A client
	// whose rows change is hurt most by a dead node, and one that is idle would cost most to reassure.
	QuickHeartbeats = 3
)

// heartbeat is one socket's promise of a next frame. The socket's lock guards all but the atomic fields.
type heartbeat struct {
	lag       atomic.Int64
	due       atomic.Int64  // the uptime at which its silence must end
	silence   time.Duration // the silence that the socket's last frame has promised not to exceed
	quickLeft uint8         // heartbeats before the socket counts as idle
	turn      uint8         // its place among the sockets of a burst, when their heartbeats are spread out
	patched   bool          // until its first patch a client is patient, so a long queue of arrivals needs few heartbeats
	// A socket that may rest does so from its next heartbeat until the client sends something, whatever patches it gets.
	resting bool
	restMS  uint32 // its longest silence meanwhile; 0 if it may not
}

// promise notes how long the silence after a frame that has been queued may be. That counts from when a sender takes the
// frame, since until then the client is still waiting. The caller owns the socket's lock.
func (s *Socket) promise(idle bool) {
	switch h, cfg := &s.heartbeat, &s.outbox.cfg; {
	case h.resting:
		h.silence = time.Duration(h.restMS) * time.Millisecond
	case idle || !h.patched:
		h.silence = cfg.Idle
	case h.restMS > 0: // there is only one such heartbeat, so it can leave more time for a standstill
		h.silence = cfg.Quick / 2
	default:
		h.silence = cfg.Quick
	}
}

// Heard notes a message from the client, which now expects some frame within the short interval.
func (s *Socket) Heard() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.heartbeat.quickLeft, s.heartbeat.resting = QuickHeartbeats, false
	if now := clock.Uptime(); s.heartbeat.patched && s.HeartbeatDue() > now+s.outbox.cfg.Quick {
		s.promise(false)
		s.heartbeat.startSilence(now)
	}
}

// SendHeartbeat takes whether the socket's input is being read. If it is not, the client may have sent something that
// has not been heard, and so must not be taken for idle. It also takes how long the socket may rest, if at all.
// It reports whether a heartbeat was needed.
//
// The client of an active socket is about to look for another node, so its frame passes a burst. If that is a frame of
// the burst itself, it serves as the heartbeat. So it does, however far behind the node is, if the socket is busy.
func (s *Socket) SendHeartbeat(behind time.Duration, listening bool, rest time.Duration) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	urgency := idle
	if s.heartbeat.silence < s.outbox.cfg.Idle {
		urgency = vital
	}
	restMS := uint32(rest.Milliseconds())
	if mustRouse := s.heartbeat.resting && restMS < s.heartbeat.restMS; s.Busy() || s.queued != nil && behind <= FarBehind && !mustRouse {
		s.priority = min(s.priority, urgency)
		s.settle()
		return false
	}
	s.heartbeat.restMS = restMS
	s.queueHeartbeat(behind, listening, urgency)
	return true
}

// restAfterPatch begins a rest in the same write as a patch, which is most often the answer to what ended the last one.
func (s *Socket) restAfterPatch(u priority) {
	if h := &s.heartbeat; h.restMS > 0 && !h.resting {
		if behind, may := s.owner.MayRest(time.Duration(h.restMS) * time.Millisecond); may {
			s.queueHeartbeat(behind, true, u)
		}
	}
}

func (s *Socket) queueHeartbeat(behind time.Duration, listening bool, urgency priority) {
	h := &s.heartbeat
	beat := protocol.Beat{BehindMS: behind.Milliseconds(), Idle: h.quickLeft == 0 && listening}
	h.quickLeft -= min(h.quickLeft, 1)
	if h.resting = h.restMS > 0 && listening && h.patched; h.resting {
		beat.Idle, beat.RestMS = true, int64(h.restMS)
	}
	var buffer [80]byte
	s.sendLocked(ws.OpText, appendHeartbeat(buffer[:0], &beat), urgency)
	s.promise(beat.Idle)
	h.startSilence(clock.Uptime())
}

func (h *heartbeat) startSilence(now time.Duration) { h.due.Store(int64(now + h.silence)) }

// leaveBurst follows startSilence for a frame that thousands of others get too, and takes up to half off that silence.
// Their heartbeats would otherwise fall due together, as further bursts that pass every patch.
func (h *heartbeat) leaveBurst() { h.due.Add(-int64(h.silence / 2 * time.Duration(h.turn) >> 8)) }

// Patched reports whether the first patch has been queued.
func (s *Socket) Patched() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.heartbeat.patched
}

// HeartbeatDue returns the uptime by which the client has been promised a frame.
func (s *Socket) HeartbeatDue() time.Duration { return time.Duration(s.heartbeat.due.Load()) }

// Lag returns where the engine keeps the time.Duration by which this client is behind the node.
func (s *Socket) Lag() *atomic.Int64 { return &s.heartbeat.lag }
