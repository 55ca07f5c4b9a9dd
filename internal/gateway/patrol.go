package gateway

import (
	"time"

	"github.com/levada-sync/levada/protocol"
)

const (
	// longestRound is the time in which every socket is looked at, and so how long a token can outlive its expiry.
	longestRound = 250 * time.Millisecond
	// roundSlices spreads a round over its time, so that sockets which fell silent together are no burst.
	roundSlices = 10
	// farBehind is when a node says that it is behind even to clients that get patches.
	farBehind = 2 * time.Second
)

// patrol sends beats, and closes sockets whose tokens have expired. A timer for each socket would do too, but the
// runtime then walks them all whenever another timer is moved forward.
//
// It runs apart from the engine. An engine that is overloaded is then reported as behind, and its clients leave only
// for a fresher node; were it silent, they would all reconnect at once and add to the load.
func (s *Server) patrol() {
	length := min(s.cfg.Beat/roundSlices, longestRound)
	roundsPerBeat := int(s.cfg.Beat / length)
	due := time.Now()
	var all []*session
	for round := 0; ; round++ {
		clear(all)
		all = s.roster.appendAll(all[:0])
		for slice := range roundSlices {
			// A late slice makes up for lost time. On a starved node each wake-up is late, and if those delays added
			// up, it would fall silent just when its clients must not all reconnect.
			if due = due.Add(length / roundSlices); time.Since(due) > s.cfg.Beat {
				due = time.Now().Add(-s.cfg.Beat)
			}
			if !pause(s.ctx, time.Until(due)) {
				return
			}
			now, behind := time.Now().UnixMilli(), s.cfg.Engine.State().Behind
			if slice == 0 {
				s.outbox.effort.look(time.Now(), s.cfg.timeUsed())
			}
			s.outbox.effort.wake(time.Now())
			beat := &protocol.Beat{BehindMS: behind.Milliseconds()}
			toAll := behind > farBehind && round%roundsPerBeat == slice
			for _, c := range all[len(all)*slice/roundSlices : len(all)*(slice+1)/roundSlices] {
				c.socket.offerAgain()
				if now >= c.expires.Load() {
					c.socket.close(errTokenExpired)
				} else if (int(c.socket.silence.Add(1)) >= roundsPerBeat || toAll) && !c.socket.Busy() && !c.neglected() {
					c.socket.Send(beat)
				}
			}
		}
	}
}
