package groups

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/levada-sync/levada/internal/row"
)

// The list is the user's own, so its marks are no personal part.
const myTasksWithMyMarks = `{"from": "task", "where": ["project", "=", {"auth": "sub"}], "order": [["rank", "desc"]], "limit": 3,
	"related": {"mine": {"from": "tag", "on": {"task": "id"}, "where": ["label", "=", {"auth": "sub"}]}}}`

func TestAPrivateListReadsOnlyTheUsersOwnMarks(t *testing.T) {
	const tasks = 900
	n := newNodeOf(t, openRules, trackerTables())
	n.insert("task", tasks, func(i int) []int { return []int{i, 7, i} })
	n.insert("tag", 3, func(i int) []int { return []int{i, 7} })
	d := n.connect(7)
	d.open(`{"from": "task", "where": ["project", "=", {"auth": "sub"}],
		"related": {"mine": {"from": "tag", "on": {"task": "id"}, "where": ["label", "=", {"auth": "sub"}]}}}`, 0)
	n.wait(0)
	n.expect("rows", d.rows(), tasks+3)
	atMost(t, "reads", n.reads, tasks+30)
}

// Each commit moves and marks several of a few tasks, so a task often gains or loses its mark as it moves, enters or leaves.
func TestMarksFollowTheTasksOfAPrivateList(t *testing.T) {
	const tasks = 6
	n, random := newNodeOf(t, openRules, trackerTables()), rand.New(rand.NewPCG(1, 2))
	n.insert("task", tasks, func(i int) []int { return []int{i, 7, i} })
	ranks, marked := map[int]int{}, map[int]bool{}
	for task := range tasks {
		ranks[task] = task
	}
	d := n.connect(7)
	d.open(myTasksWithMyMarks, 0)
	for commit := 0; commit < 2000 && !t.Failed(); commit++ {
		var ops []row.Op
		for range 1 + random.IntN(4) {
			switch task := random.IntN(tasks); {
			case random.IntN(2) == 0:
				ranks[task] = random.IntN(8)*tasks + task
				ops = append(ops, n.op(row.Update, "task", task, 7, ranks[task]))
			case marked[task]:
				ops, marked[task] = append(ops, n.op(row.Delete, "tag", task, 7)), false
			default:
				ops, marked[task] = append(ops, n.op(row.Insert, "tag", task, 7)), true
			}
		}
		n.commit(ops...)
		want := 0
		for _, rank := range slices.Sorted(maps.Values(ranks))[tasks-3:] {
			want += 1 + int(bit(marked[rank%tasks]))
		}
		n.expect("rows", d.rows(), want)
	}
}

// The task is hidden, shown in its new version, and hidden again, all before its marks have their turn.
func TestATaskThatIsMarkedAsItLeavesAPrivateListBringsNoMark(t *testing.T) {
	n := newNodeOf(t, openRules, trackerTables())
	n.insert("task", 3, func(i int) []int { return []int{i, 7, i} })
	d := n.connect(7)
	d.open(myTasksWithMyMarks, 0)
	n.wait(0)
	n.commit(n.op(row.Update, "task", 0, 7, 0), n.op(row.Insert, "task", 3, 7, 3), n.op(row.Insert, "tag", 0, 7))
	n.expect("rows", d.rows(), 3)
}
