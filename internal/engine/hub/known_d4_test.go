//go:build knownbugs

package hub

import "testing"

// Rows that are read stand for time.
func TestHiddenRowsTakeNoTime(t *testing.T) {
	reads := func(hidden int) int {
		n := newNodeOf(t, `{"notice": {"read": ["value", "!=", 42]}}`, trackerTables())
		n.insert("notice", hidden, func(i int) []int { return []int{i, 42} })
		d := n.connect(7)
		d.open(`{"from": "notice", "where": ["id", ">=", {"param": "p"}]}`, 0)
		n.wait(0)
		return d.reads
	}
	if few, many := reads(1), reads(1000); few != many {
		t.Errorf("the query read %d rows beside one hidden row, and %d beside a thousand", few, many)
	}
}
