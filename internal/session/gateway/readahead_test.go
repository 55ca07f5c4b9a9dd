package gateway

import (
	"fmt"
	"testing"
	"time"

	"github.com/levada-sync/levada/protocol"
)

func TestAQueryClosedInTheLineHasItsGraceFromThen(t *testing.T) {
	everyWay(t, func(t *testing.T, r *rig) {
		r.change(func(s *State) { s.Opening = 40 })
		r.greet(helloOf(1))
		ahead := receive(t, r.joins)
		p := r.greet(helloOf(2))
		r.await("clients_waiting", 1)
		awaitBeats := func() {
			for beats := 0; beats < 10; {
				if _, ok := p.message().(*protocol.Beat); ok {
					beats++
				}
			}
		}
		frame := frameOf(&protocol.Close{IDs: []uint32{7}})
		p.sendBytes(frame[:5])
		awaitBeats()
		sent := time.Now()
		p.sendBytes(frame[5:])
		awaitBeats()
		admitted := time.Now()
		ahead.Loaded()
		g := receive(t, r.joins)
		if calls, heard := g.awaitCalls(t, 1), g.closeHeard.Load(); heard.Before(sent) || heard.After(admitted) {
			t.Errorf("%v was sent at %v and heard at %v, in a line that ended at %v", calls, sent, heard, admitted)
		}
		p.send(&protocol.Close{IDs: []uint32{8}})
		if calls := fmt.Sprint(g.awaitCalls(t, 2)); calls != "[[7] [8]]" || g.closeHeard.Load().Before(admitted) {
			t.Errorf("then the engine had %v, the last as of %v", calls, g.closeHeard.Load())
		}
	}, func(cfg *Config) {
		cfg.Limits.Loading, cfg.Beat, cfg.patience.readAheadGap = 1, 20*time.Millisecond, time.Millisecond
	})
}
