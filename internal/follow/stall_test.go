package follow

import "testing"

func TestASlotThatIsAdvancedByHandIsNoSignOfATailer(t *testing.T) {
	w := newWorld(t, 1)
	n := w.current()
	w.loseSlot(moveSlot)
	await(t, "the node to stall", func() bool { return n.Behind() > stalledAfter })
	(&ticker{Follower: n.Follower, epoch: n.state().epoch}).examineStall(t.Context())
	if reason := n.Outdated(); reason != "" {
		t.Error(reason)
	}
}
