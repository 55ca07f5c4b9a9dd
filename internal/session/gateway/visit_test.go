package gateway

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/engine/patch"
	"github.com/levada-sync/levada/protocol"
)

func visitOf(user int) *protocol.Hello {
	hello := helloOf(user)
	hello.Once = true
	return hello
}

func TestVisitsArePacedAndLeaveAUserItsJoins(t *testing.T) {
	simulated(t, func(t *testing.T, r *rig) {
		began := time.Now()
		for range 400 {
			p, g := r.connect(visitOf(1))
			p.Close()
			receive(t, g.left)
			synctest.Wait()
		}
		if took := time.Since(began); took < 2*time.Second || took > 4*time.Second {
			t.Errorf("the 300 visits beyond the pool's burst took %v", took)
		}
		r.connect(helloOf(1))
	}, func(cfg *Config) { cfg.Limits.SocketsPerUser = 3 })
}

func TestAResumeIsNoVisit(t *testing.T) {
	simulated(t, func(t *testing.T, r *rig) {
		for range 4 {
			hello := visitOf(1)
			hello.Content = contentOf("ab")
			p, _ := r.connect(hello)
			p.Close()
			r.await("sockets", 0)
		}
		r.greet(helloOf(1)).expectError(protocol.Overloaded)
	}, func(cfg *Config) { cfg.Limits.SocketsPerUser = 3 })
}

func TestAVisitHasNoRecord(t *testing.T) {
	r := newRig(t, withRecords(t, pgtest.Database(t)))
	visitor, visit := r.connect(visitOf(1))
	member, joined := r.connect(helloOf(1))
	at := protocol.Position{Epoch: testEpoch, Step: 3}
	visit.Record(&patch.Record{Client: visit.Client, Position: at})
	for range 2 { // the second is stored after all that was queued with the first
		at.Step++
		joined.Record(&patch.Record{Client: joined.Client, Position: at})
		expect[*protocol.Stored](member)
	}
	visit.Socket.Send(&protocol.Prepared{})
	expect[*protocol.Prepared](visitor)
}
