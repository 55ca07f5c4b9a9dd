package gateway

import (
	"time"

	"github.com/levada-sync/levada/protocol"
)

const (
	// beatRounds is how many times in each beat's interval every socket is looked at.
	beatRounds = 10
	// beatSlices spreads a round over its time, so that sockets which fell silent together are no burst.
	beatSlices = 10
	// farBehind is when a node says that it is behind even to clients that get patches.
	farBehind = 2 * time.Second
)

// sendBeats runs apart from the engine. An engine that is overloaded is then reported as behind, and its clients leave
// only for a fresher node; were it silent, they would all reconnect at once and add to the load.
func (s *Server) sendBeats() {
	clock := time.NewTicker(max(s.cfg.Beat/beatRounds/beatSlices, 1))
	defer clock.Stop()
	var all []*session
	for round := 0; ; round++ {
		clear(all)
		all = s.roster.appendAll(all[:0])
		for slice := range beatSlices {
			select {
			case <-clock.C:
			case <-s.ctx.Done():
				return
			}
			behind := s.cfg.Engine.State().Behind
			beat, toAll := &protocol.Beat{BehindMS: behind.Milliseconds()}, behind > farBehind && round%beatRounds == slice
			for _, c := range all[len(all)*slice/beatSlices : len(all)*(slice+1)/beatSlices] {
				if (c.socket.silence.Add(1) >= beatRounds || toAll) && !c.socket.Busy() {
					c.socket.Send(beat)
				}
			}
		}
	}
}
