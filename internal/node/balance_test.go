package node

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/levada-sync/levada/internal/engine"
	"github.com/levada-sync/levada/internal/session/balance"
)

// Were the outage to end with the first copy, every other node would refuse all its clients, and those would go from one
// node to the next until they had found that one.
func TestAnOutageLastsUntilTheNodeHasItsOwnCopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := &balancer{Node: &Node{engine: new(engine.Engine)}, peers: balance.New(), started: time.Now()}
		after := func(rounds int, anotherHasCopy bool) (outage bool) {
			for range rounds {
				b.peers.Hear(balance.Load{Node: "other", HasCopy: anotherHasCopy}, time.Now())
				b.noteCopies(false)
				b.noteCopies(true)
				time.Sleep(b.peers.Gap())
			}
			until := b.outageUntil.Load()
			return until != nil && time.Now().Before(*until)
		}
		if after(2, true) {
			t.Error("a node that alone lacks a copy keeps clients waiting")
		}
		if !after(1, false) || !after(20, true) {
			t.Error("it does not keep them, though all nodes had lost their copies")
		}
		if time.Sleep(2 * b.peers.Gap()); after(0, true) {
			t.Error("it keeps them though it is cut off from the log")
		}
		if !after(100, true) || after(300, true) {
			t.Error("a node that never gets its copy must keep them for some minutes, and not for ever")
		}
	})
}
