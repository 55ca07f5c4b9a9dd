package groups

import (
	"runtime"
	"testing"
	"time"
)

// overfill has five views that all users share come to take twice the node's memory. It returns what the hub then
// allocates, all in one call under its lock, and how many queries each user keeps.
func overfill(t *testing.T, users int) (allocated uint64, kept map[int]int) {
	const projects, tasks = 5, 50_000
	const mostTagged = `{"from": "task", "where": ["project", "=", {"param": "p"}], "order": [["tags.count", "desc"]],
		"related": {"tags": {"from": "tag", "on": {"task": "id"}, "aggregate": ["count"]}}, "limit": 5, "assert": true}`
	n := newNodeOf(t, openRules, trackerTables())
	n.insert("task", tasks, func(i int) []int { return []int{i, i % projects, i} })
	n.insert("tag", tasks, func(i int) []int { return []int{i, 1} })
	var devices []*device
	for user := range users {
		d := n.connect(user)
		for project := range projects {
			d.open(mostTagged, project)
		}
		if n.wait(time.Second); d.complete() != projects {
			t.Fatalf("the queries are %+v", d.states)
		}
		devices = append(devices, d)
	}
	var before, after runtime.MemStats
	n.config.Limits.NodeBytes = n.Memory() / 2
	runtime.ReadMemStats(&before)
	n.freeMemory()
	runtime.ReadMemStats(&after)
	n.wait(0)
	kept = map[int]int{}
	for _, d := range devices {
		kept[d.complete()]++
	}
	return after.TotalAlloc - before.TotalAlloc, kept
}

func TestAFullNodeEndsSomeSharedViewsWholeAndKeepsTheOthers(t *testing.T) {
	few, _ := overfill(t, 100)
	many, kept := overfill(t, 400)
	if many > 8*few || kept[2] != 400 {
		t.Errorf("four times the users cost %d times as much, and so many kept each number of queries: %v", many/few,
			kept)
	}
}

func TestAUserWhoFillsTheNodeTakesNoSharedViewFromLighterOnes(t *testing.T) {
	n := newNodeOf(t, openRules, trackerTables(), roomForLongLists)
	n.insert("task", 5000, func(i int) []int { return []int{i, max(i/20-99, 0), i} })
	var others []*device
	for user := range 9 {
		others = append(others, n.connect(1+user))
		others[user].open(preload, 0)
	}
	heavy := n.connect(0)
	for project := range 150 {
		heavy.open(preload, project) // its share of the first is its largest query
	}
	n.wait(time.Second)
	n.config.Limits.NodeBytes = n.Memory() * 9 / 10
	n.wait(time.Second)
	for _, d := range others {
		n.expect("a light user's queries, and the heavy one's code", []any{d.complete(), heavy.states[0].Code},
			"[1 overloaded]")
	}
}
