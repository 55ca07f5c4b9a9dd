//go:build knownbugs

package groups

import (
	"runtime"
	"testing"
	"time"
)

// allocatedToShed returns what the hub allocates, all in one call under its lock, when five views that all users share
// come to take twice its memory.
func allocatedToShed(t *testing.T, users int) uint64 {
	const projects, tasks = 5, 50_000
	const mostTagged = `{"from": "task", "where": ["project", "=", {"param": "p"}], "order": [["tags.count", "desc"]],
		"related": {"tags": {"from": "tag", "on": {"task": "id"}, "aggregate": ["count"]}}, "limit": 5, "assert": true}`
	n := newNodeOf(t, openRules, trackerTables())
	n.insert("task", tasks, func(i int) []int { return []int{i, i % projects, i} })
	n.insert("tag", tasks, func(i int) []int { return []int{i, 1} })
	for user := range users {
		d := n.connect(user)
		for project := range projects {
			d.open(mostTagged, project)
		}
		if n.wait(time.Second); d.complete() != projects {
			t.Fatalf("the queries are %+v", d.states)
		}
	}
	var before, after runtime.MemStats
	n.config.Limits.NodeBytes = n.Memory() / 2
	runtime.ReadMemStats(&before)
	n.freeMemory()
	runtime.ReadMemStats(&after)
	n.wait(0)
	return after.TotalAlloc - before.TotalAlloc
}

// A refusal frees only its own query, since the view lives on for the others, and each counts the view's users anew.
func TestEndingSharedViewsCostsNoMoreForEachUserOfMany(t *testing.T) {
	if few, many := allocatedToShed(t, 200), allocatedToShed(t, 800); many > 8*few {
		t.Errorf("four times the users cost %d times as much, %d MiB", many/few, many>>20)
	}
}
