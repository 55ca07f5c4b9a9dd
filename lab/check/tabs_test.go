package check

import (
	"maps"
	"testing"

	"github.com/levada-sync/levada/lab/check/verdict"
	"github.com/levada-sync/levada/lab/history"
	"github.com/levada-sync/levada/protocol"
)

// Tab 1 leads, and is at version 9 on socket 1. Tab 2 may then take over, on socket 2. Any later hello is on socket 3.
func TestADeposedTabsSocketIsJudgedBesideTheLeaders(t *testing.T) {
	reached, latest := protocol.Position{Epoch: "e", Version: 7, Step: 1}, protocol.Position{Epoch: "e", Version: 9, Step: 2}
	sent := func(tab, socket int, m protocol.Message) history.Event {
		return history.Event{Kind: history.Sent, Tab: tab, Socket: socket, Message: must(protocol.Marshal(m))}
	}
	hello := func(tab, socket int, from protocol.Position) history.Event {
		return sent(tab, socket, &protocol.Hello{Position: from})
	}
	wrongPatch := func(socket int) history.Event {
		return history.Event{Kind: history.Received, Socket: socket, Patch: (&protocol.Patch{FromVersion: 3}).Append(nil)}
	}
	type events = []history.Event
	afterTakeover := func(more ...history.Event) events {
		return append(events{{Kind: history.Elected, Tab: 2}, hello(2, 2, latest)}, more...)
	}
	for name, test := range map[string]struct {
		events events
		own    int // the socket that the group is left with
		broken verdict.Promise
	}{
		"the leader dials again":    {events: events{hello(1, 3, latest)}, own: 3},
		"a deposed tab dials":       {events: afterTakeover(hello(1, 3, reached)), own: 2},
		"from where it never was":   {afterTakeover(hello(1, 3, protocol.Position{Epoch: "e", Version: 8})), 2, verdict.RightPatches},
		"and sends a strange write": {afterTakeover(hello(1, 3, reached), sent(1, 3, &protocol.Write{ID: 1})), 2, verdict.InOrder},
		"and gets a wrong patch":    {afterTakeover(hello(1, 3, reached), wrongPatch(3)), 2, verdict.RightPatches},
		"its old socket gets one":   {afterTakeover(wrongPatch(1)), 2, verdict.RightPatches},
		"it dials though it knows": {
			afterTakeover(history.Event{Kind: history.Deposed, Tab: 1}, hello(1, 3, reached)), 3, verdict.OneLeader},
		"a tab that never led dials": {events{hello(2, 3, latest)}, 3, verdict.OneLeader},
	} {
		k := &checker{findings: verdict.Findings{Result: verdict.Result{ByPromise: map[verdict.Promise]int{}}}}
		c := &client{checker: k, states: []*state{{position: reached}, {position: latest}}}
		c.current = c.emptyState()
		for _, event := range append(events{{Kind: history.Elected, Tab: 1}, hello(1, 1, latest)}, test.events...) {
			if err := c.take(&event); err != nil {
				t.Fatal(err)
			}
		}
		want := map[verdict.Promise]int{test.broken: 1}
		if delete(want, 0); !maps.Equal(k.findings.Result.ByPromise, want) {
			t.Errorf("%s: the violations are %v, want %v", name, k.findings.Result.Violations, want)
		}
		if c.socket == nil || c.socket.number != test.own || test.own == 2 && c.current.position != latest {
			t.Errorf("%s: the group is at %+v on %+v, want socket %d", name, c.current.position, c.socket, test.own)
		}
	}
}
