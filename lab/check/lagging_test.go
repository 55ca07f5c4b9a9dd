package check

import (
	"testing"
	"time"

	"github.com/levada-sync/levada/lab/check/translate"
	"github.com/levada-sync/levada/lab/check/verdict"
	"github.com/levada-sync/levada/protocol"
)

// A client is a minute behind with its socket when it closes a query. The patches that it reads next were made before the
// node heard of that, and one of them answers the query again after a migration.
func TestALaggingClientsClosedQueryIsRemembered(t *testing.T) {
	closed := time.Unix(1000, 0)
	for _, after := range []time.Duration{10 * time.Second, 40 * time.Second} {
		q := &opening{Asked: &translate.Asked{Query: new(translate.Query)}, closed: closing{sent: closed, heard: closed}}
		c := &client{checker: &checker{eras: []*era{{}},
			findings: verdict.Findings{Result: verdict.Result{ByPromise: map[verdict.Promise]int{}}}},
			current: &state{complete: map[uint32]*translate.Asked{1: q.Asked}},
			socket:  &socket{grace: 30 * time.Second, patched: true, queries: map[uint32]*opening{1: q}}}
		for c.now = closed; c.now.Before(closed.Add(after)); c.now = c.now.Add(time.Second) {
			c.lagged = c.now
			c.socket.clock.patch(c.now.Add(-time.Minute))
			c.checkGrace(false)
		}
		c.takeQueries(&protocol.Patch{Queries: []protocol.QueryState{{ID: 1, State: protocol.Complete}}}, c.current)
		if r := c.findings.Result; len(r.ByPromise) > 0 {
			t.Errorf("read %v after the close, a patch from before the close is blamed: %v", after, r.Violations)
		}
		c.now = closed.Add(2 * time.Minute)
		if c.checkGrace(true); c.findings.Result.ByPromise[verdict.GraceEnds] != 1 {
			t.Errorf("a query that is never dropped gives %v", c.findings.Result.Violations)
		}
	}
}

// The socket may end before the run does, so a query that a node keeps must be blamed as soon as the node's clock shows it.
func TestANodeThatKeepsALaggingClientsClosedQueryIsBlamed(t *testing.T) {
	closed := time.Unix(1000, 0)
	for kept, want := range map[time.Duration]int{34 * time.Second: 0, 40 * time.Second: 1} {
		q := &opening{Asked: &translate.Asked{Query: new(translate.Query)}, closed: closing{sent: closed, heard: closed}}
		c := &client{checker: &checker{eras: []*era{{}},
			findings: verdict.Findings{Result: verdict.Result{ByPromise: map[verdict.Promise]int{}}}},
			current: &state{complete: map[uint32]*translate.Asked{1: q.Asked}},
			socket:  &socket{grace: 30 * time.Second, patched: true, queries: map[uint32]*opening{1: q}}}
		for c.now = closed; c.now.Before(closed.Add(time.Minute + kept)); c.now = c.now.Add(time.Second) {
			c.lagged = c.now
			c.socket.clock.patch(c.now.Add(-time.Minute))
			c.checkGrace(false)
		}
		if r := c.findings.Result; r.ByPromise[verdict.GraceEnds] != want {
			t.Errorf("a query that is kept for %v gives %v", kept, r.Violations)
		}
	}
}
