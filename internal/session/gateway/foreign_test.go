package gateway

import (
	"testing"

	"github.com/levada-sync/levada/internal/pg/upstream"
	"github.com/levada-sync/levada/protocol"
)

func TestAClientOfAnotherServerWaitsWhileAStandbyMayHaveBeenPromoted(t *testing.T) {
	simulated(t, func(t *testing.T, r *rig) {
		greet := func(epoch string, run uint64, answer error) *peer {
			hello := resuming("", "", "", "")
			hello.Position.Epoch += epoch
			hello.Line = upstream.Line{History: run}.String()
			p := r.greet(hello)
			receive(t, r.confirms) <- answer
			return p
		}
		const past, promoted = 1001, 1002
		greet("", promoted, upstream.ErrStandbyAway).expectError(protocol.Unavailable)
		greet("next", promoted, upstream.ErrStandbyAway).expectError(protocol.Unavailable)
		expect[*protocol.Welcome](greet("earlier", past, upstream.ErrStandbyAway))
		expect[*protocol.Welcome](greet("lost", promoted, nil))
	}, func(cfg *Config) { cfg.KnowsRun = func(id uint64) bool { return id == 1001 } })
}
