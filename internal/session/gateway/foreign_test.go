package gateway

import (
	"context"
	"strconv"
	"strings"
	"testing"

	"github.com/levada-sync/levada/internal/follow"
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
		const promoted = 1002
		greet("", promoted, upstream.ErrStandbyAway).expectError(protocol.Unavailable)
		greet("next", promoted, upstream.ErrStandbyAway).expectError(protocol.Unavailable)
		expect[*protocol.Welcome](greet("lost", promoted, nil))
	}, func(cfg *Config) { cfg.KnowsRun = func(id uint64) bool { return id == 1001 } })
}

const pastRun, unknownRun, latestCut = 1001, 1002, 2000

// besideAnAbsentStandby runs a test on a node whose Postgres confirms its epoch, but not that it is still the primary.
func besideAnAbsentStandby(t *testing.T, test func(greet func(epoch string, run, cut uint64) *peer)) {
	simulated(t, func(_ *testing.T, r *rig) {
		r.history.Store(&follow.History{ID: 1, Era: upstream.Era{Cut: latestCut, Epochs: resuming("", "", "", "").Position.Epoch + "last"}})
		test(func(epoch string, run, cut uint64) *peer {
			hello := resuming("", "", "", "")
			hello.Position.Epoch += epoch
			if hello.Position.History = strconv.FormatUint(run, 36); cut != 0 {
				hello.Line = upstream.Line{History: run, Cut: cut}.String()
			}
			return r.greet(hello)
		})
	}, func(cfg *Config) {
		cfg.KnowsRun = func(id uint64) bool { return id == pastRun }
		cfg.LineOf = func(epoch string, run uint64) string {
			if strings.HasSuffix(epoch, "next") || strings.HasSuffix(epoch, "forgotten") {
				return ""
			}
			return upstream.Line{History: run, Cut: latestCut - 1}.String()
		}
		cfg.ConfirmEpoch = func(context.Context, string) (uint64, error) { return 0, nil }
		cfg.ConfirmPrimary = func(context.Context, string) (uint64, error) { return 0, upstream.ErrStandbyAway }
	})
}

func TestAClientFromBeforeARestoreDoesNotWaitForAnAbsentStandby(t *testing.T) {
	besideAnAbsentStandby(t, func(greet func(epoch string, run, cut uint64) *peer) {
		expect[*protocol.Welcome](greet("earlier", pastRun, latestCut))
		expect[*protocol.Welcome](greet("lost", unknownRun, latestCut-1))
		expect[*protocol.Welcome](greet("lost", unknownRun, 0))
		// Each of these may come from that standby.
		greet("last", unknownRun, latestCut-1).expectError(protocol.Unavailable)
		greet("last", unknownRun, 0).expectError(protocol.Unavailable)
		greet("next", unknownRun, latestCut).expectError(protocol.Unavailable)
		greet("next", unknownRun, latestCut+1).expectError(protocol.Unavailable)
		greet("next", unknownRun, 0).expectError(protocol.Unavailable)
		greet("", unknownRun, latestCut-1).expectError(protocol.Unavailable)
	})
}
