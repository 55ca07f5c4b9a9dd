package check

import (
	"testing"

	"github.com/levada-sync/levada/lab/history"
	"github.com/levada-sync/levada/protocol"
)

func TestAnAbandonedHelloIsJudgedButLeavesTheLiveSocketAlone(t *testing.T) {
	reached := protocol.Position{Epoch: "e", Version: 7}
	for position, want := range map[protocol.Position]int{{}: 0, reached: 0, {Epoch: "e", Version: 8}: 1} {
		k := &checker{findings: findings{result: Result{ByPromise: map[Promise]int{}}}}
		live, current := &socket{}, &state{position: protocol.Position{Epoch: "e", Version: 9}}
		c := &client{checker: k, socket: live, current: current, states: []*state{{position: reached}, current}}
		hello := must(protocol.Marshal(&protocol.Hello{Position: position}))
		if err := c.take(&history.Event{Kind: history.Abandoned, Message: hello}); err != nil {
			t.Fatal(err)
		}
		if got := k.findings.result.ByPromise[RightPatches]; got != want {
			t.Errorf("from %+v: %d violations, want %d", position, got, want)
		}
		if c.socket != live || c.current != current {
			t.Errorf("from %+v: the checker left the live socket or its state", position)
		}
	}
}
