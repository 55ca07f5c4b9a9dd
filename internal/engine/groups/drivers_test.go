package groups

import (
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/engine/sched"
	"github.com/levada-sync/levada/internal/row"
)

// These are cases of the planner and of routing that the random tests are unlikely to draw.

const allOpen = `{"notice": {"read": true}, "member": {"read": true}, "task": {"read": true}, "tag": {"read": true}}`

func countFirst(c *Config) { c.Views.Env.Tuning.Impatient = true }

func TestADriverThatWasReadForOneParentDoesNotAnswerForAnother(t *testing.T) {
	// One project has many tasks, so its tags are read at once. The other has a single task. Either may be read first.
	for large := range 2 {
		n := newNodeOf(t, allOpen, trackerTables())
		n.notices(2)
		n.insert("task", 100, func(i int) []int { return []int{i, large, i} })
		n.insert("tag", 70, func(i int) []int { return []int{i, large} })
		n.commit(n.op(row.Insert, "task", 100, 1-large, 0), n.op(row.Insert, "tag", 100, 1-large))
		d := n.connect(0)
		d.open(`{"from": "notice", "related": {"tasks": {"from": "task", "on": {"project": "id"},
			"where": {"exists": {"from": "tag", "on": {"task": "id", "label": "project"}, "where": ["task", ">=", 0]}}}}}`, 0)
		n.wait(0)
		n.expect("rows: the notices, and each task that has a tag with that", d.rows(), 2+2*71)
	}
}

func TestASubqueryThatADriverAnsweredHearsOfThatDriversOwnDriver(t *testing.T) {
	n := newNodeOf(t, allOpen, trackerTables(), countFirst)
	n.insert("task", 500, func(i int) []int { return []int{i, i, i} })
	n.insert("notice", 200, func(i int) []int { return []int{i, 1 + i/199} }) // no index finds them by their task
	n.commit(n.op(row.Insert, "member", 1, 7))
	d := n.connect(0)
	d.open(`{"from": "notice", "where": {"exists": {"from": "task", "on": {"id": "value"},
		"where": {"exists": {"from": "member", "on": {"project": "project"}, "where": ["person", "=", 7]}}}}}`, 0)
	n.wait(0)
	n.expect("rows", d.rows(), 199+2)
	n.commit(n.op(row.Insert, "member", 2, 7))
	n.expect("rows with the second project", d.rows(), 200+4)
}

func TestARowThatFailsAFixedColumnOfTheOrderStallsNoOtherRow(t *testing.T) {
	tables := trackerTables()
	tables[2].Columns = append(tables[2].Columns, row.Column{Name: "state", Type: tables[2].Columns[0].Type})
	n := newNodeOf(t, allOpen, tables)
	n.commit(n.op(row.Insert, "task", 1, 1, 10, 9), n.op(row.Insert, "task", 2, 1, 9, 0),
		n.op(row.Insert, "task", 3, 2, 8, 0), n.op(row.Insert, "task", 4, 2, 7, 0))
	d := n.connect(0)
	d.open(`{"from": "task", "where": {"and": [["project", "in", [1, 2]], ["state", "=", 0]]},
		"order": [["state", "asc"], ["rank", "desc"]], "limit": 3}`, 0)
	n.wait(0)
	n.expect("rows", d.rows(), 3)
}

func TestAGateWithTooManyValuesGivesUpSoonAfterItHasReadThatMany(t *testing.T) {
	n := newNode(t)
	n.insert("member", 2000, func(i int) []int { return []int{i, 7} })
	d := n.connect(7)
	atMost(t, "reads", n.readsOf(func() { d.open(`{"from": "task", "limit": 5}`, 0) }), 150)
}

func TestAMarkIsNotTurnedAwayWhileItsTaskHasYetToEnterTheSharedList(t *testing.T) {
	n, devices := team(t, 10, withMyMarks)
	n.commit(n.op(row.Insert, "tag", 1, 7), n.op(row.Insert, "task", 49, 1, 0)) // so both parts have been thawed
	n.stuck = func(*sched.Fiber) bool { return true }
	n.commit(n.op(row.Insert, "task", 50, 1, 0))
	n.commit(n.op(row.Insert, "tag", 50, 7))
	parked := n.parked
	n.stuck, n.parked = nil, nil
	for _, fiber := range parked {
		n.finish(fiber)
	}
	n.wait(time.Second)
	n.expect("rows: the tasks and two marks", devices[7].rows(), 12+2)
}

// The primary key of the tags would take one range for each task of the project and each value of the list.
func TestAPlanIsNotWeighedByBuildingMillionsOfRanges(t *testing.T) {
	const tasks, tags, values = 1000, 30_000, 2000
	n := newNodeOf(t, allOpen, trackerTables(), countFirst)
	n.insert("task", 10*tasks, func(i int) []int { return []int{i, i / tasks, i} })
	n.insert("tag", tags, func(i int) []int { return []int{i, -1 - i%values} })
	d := n.connect(0)
	d.open(`{"from": "tag", "where": {"and": [["label", "in", `+numbers(values)+`],
		{"exists": {"from": "task", "on": {"id": "task"}, "where": ["project", "=", 9]}}]}, "limit": 400}`, 0)
	var longest time.Duration
	for before := n.work(); n.step(); before = n.work() {
		longest = max(longest, n.work()-before)
	}
	n.expect("rows: the tags and their tasks", d.rows(), 800)
	atMost(t, "the longest slice", longest, 10*sched.SliceTime)
}
