package gateway

import (
	"context"
	"testing"

	"github.com/levada-sync/levada/internal/follow"
	"github.com/levada-sync/levada/internal/pg/epochs"
	"github.com/levada-sync/levada/protocol"
)

func TestAClientOfAnotherServerWaitsWhileAStandbyMayHaveBeenPromoted(t *testing.T) {
	simulated(t, func(t *testing.T, r *rig) {
		r.history.Store(&follow.History{ID: 1, Line: "g.9.node"})
		greet := func(epoch string, answer error) *peer {
			hello := resuming("", "", "", "")
			hello.Position.Epoch += epoch
			hello.Line = "g.10.promoted"
			p := r.greet(hello)
			receive(t, r.confirms) <- answer
			return p
		}
		greet("", epochs.ErrStandbyAway).expectError(protocol.Unavailable)
		greet("next", epochs.ErrStandbyAway).expectError(protocol.Unavailable)
		expect[*protocol.Welcome](greet("lost", nil))
	})
}

// The node's Postgres confirms its epoch, but not that it is still the primary.
func TestOnlyAClientOfALaterTimelineWaitsForAnAbsentStandby(t *testing.T) {
	simulated(t, func(_ *testing.T, r *rig) {
		r.history.Store(&follow.History{ID: 1, Line: "g.2.node"})
		greet := func(epoch, line string) *peer {
			hello := resuming("", "", "", "")
			hello.Position.Epoch += epoch
			hello.Position.History, hello.Line = "unknownrun", line
			return r.greet(hello)
		}
		for _, epoch := range []string{"", "lost"} {
			for _, line := range []string{"g.2.node", "g.2.lost", "g.1.earlier", "other.2.lost", "unknownrun.cut", "unknownrun"} {
				expect[*protocol.Welcome](greet(epoch, line))
			}
			greet(epoch, "g.3.promoted").expectError(protocol.Unavailable)
			greet(epoch, "other.3.promoted").expectError(protocol.Unavailable)
		}
	}, func(cfg *Config) {
		cfg.ConfirmEpoch = func(context.Context, string) (uint64, error) { return 0, nil }
		cfg.ConfirmPrimary = func(context.Context, string) (uint64, error) { return 0, epochs.ErrStandbyAway }
	})
}
