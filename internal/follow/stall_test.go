package follow

import (
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/follow/apply"
)

func TestASlotThatIsAdvancedByHandIsNoSignOfATailer(t *testing.T) {
	w := newWorld(t, 1)
	n := w.current()
	w.loseSlot(moveSlot)
	await(t, "the node to stall", func() bool { return n.Behind() > 2*time.Second })
	n.stallWatch().Examine(t.Context())
	if reason := n.Outdated(); reason != "" {
		t.Error(reason)
	}
}

func (n *node) stallWatch() *apply.StallWatch {
	return &apply.StallWatch{Upstream: n.config.Upstream, Log: n.config.Log, Epoch: n.state().epoch, Progress: n.Progress}
}
