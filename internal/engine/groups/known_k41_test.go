//go:build knownbugs

package groups

import (
	"testing"
	"time"
)

// "The first notice all of whose tasks have a tag" is one row, and its evidence is every task with a tag.
func TestAListOfOneWithAnExistsInsideANegatedOneIsAnswered(t *testing.T) {
	n := newNodeOf(t, openRules, trackerTables())
	n.notices(2)
	n.project(0, 2000)
	d := n.connect(1)
	d.open(`{"from": "notice", "order": [["id", "desc"]], "limit": 1, "assert": true, "where": {"not": {"exists": {
		"from": "task", "on": {"project": "id"},
		"where": {"not": {"exists": {"from": "tag", "on": {"task": "id"}}}}}}}}`, 0)
	if n.wait(time.Second); d.complete() != 1 {
		t.Errorf("a list of one row is refused as %s", d.states[0].Code)
	}
}
