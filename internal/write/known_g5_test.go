//go:build knownbugs

package write

import "testing"

func TestAGivenValueIsJudgedAsItsTriggerLeavesIt(t *testing.T) {
	f := newFixture(t, redraftDDL)
	schema := redraftSchema(`["body", "=", "quiet"]`)
	if _, ledger := f.send(f.node(Config{}), schema, ops(1, `{"update": "post", "row": {"id": 1, "body": "QUIET"}}`)); len(ledger.Rejected) > 0 {
		t.Errorf("a value that its trigger makes allowed was told %s", ledger.Rejected[0].Code)
	}
}
