//go:build knownbugs

package groups

import (
	"strconv"
	"strings"
	"testing"
	"time"
)

// The times are the scheduler's own prices, so this does not depend on the machine.
func TestALongListOfValuesCostsARowLittleMoreThanARange(t *testing.T) {
	n := newNodeOf(t, openRules, trackerTables())
	n.insert("task", 20_000, func(i int) []int { return []int{i, i % 2003, i % 4001} })
	cost := func(test string) time.Duration {
		d := n.connect(1)
		id := d.open(`{"from": "task", "aggregate": ["count"],
			"where": {"and": [["project", `+test+`], ["rank", `+test+`]]}}`, 0)
		took := n.runUntil(d.answered(id))
		if d.complete() != 1 {
			t.Fatalf("the query is %+v", d.states[id])
		}
		return took
	}
	var values []string
	for i := range 2000 {
		values = append(values, strconv.Itoa(i))
	}
	if ranges, lists := cost(`"<", 2000`), cost(`"in", [`+strings.Join(values, ",")+`]`); lists > 10*ranges {
		t.Errorf("two lists cost %v, and two ranges %v", lists, ranges)
	}
}
