package groups

import (
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/engine/sched"
	"github.com/levada-sync/levada/internal/row"
)

// A tag whose label is a person's number hides the task from that person.
const unhidden = `{"from": "task", "order": [["rank", "desc"]], "limit": 10, "where": {"and": [
	["project", "=", {"param": "p"}],
	{"not": {"exists": {"from": "tag", "on": {"task": "id"}, "where": ["label", "=", {"auth": "sub"}]}}}]}}`

// A tag whose label is a person's number is that person's read mark.
const withMyMarks = `{"from": "task", "where": ["project", "=", {"param": "p"}], "order": [["rank", "desc"]],
	"related": {"mine": {"from": "tag", "on": {"task": "id"}, "where": ["label", "=", {"auth": "sub"}]}}}`

// team has 100 members open a query on a project without tags.
func team(t *testing.T, tasks int, text string) (*node, []*device) {
	n := newNode(t, roomForLongLists)
	n.insert("member", 100, func(i int) []int { return []int{1, i} })
	n.insert("task", tasks, func(i int) []int { return []int{i, 1, i} })
	var devices []*device
	for person := range 100 {
		devices = append(devices, n.connect(person))
		devices[person].open(text, 1)
	}
	n.wait(0)
	return n, devices
}

func TestAListWithRowsOfTheUsersOwnIsKeptOnce(t *testing.T) {
	n, devices := team(t, 1000, withMyMarks)
	n.expect("rows held", n.stats.Rows, 1000)
	n.commit(n.op(row.Update, "task", 19, 1, 5000))
	n.expect("views repaired for a task", n.stats.Repairs, 1)

	n.commit(n.op(row.Insert, "tag", 19, 7))
	n.expect("views repaired, and rows held, with a mark", []int64{n.stats.Repairs, n.stats.Rows}, []int{2, 1001})
	n.expect("rows of its owner and of another", []int{devices[7].rows(), devices[8].rows()}, []int{1001, 1000})

	n.commit(n.op(row.Delete, "task", 19))
	n.expect("and once its task is gone", []int{devices[7].rows(), devices[8].rows()}, []int{999, 999})
}

func TestARowThatEntersASharedListReachesOnlyThoseWhoHaveRowsForIt(t *testing.T) {
	n, devices := team(t, 10, withMyMarks)
	n.insert("tag", 300, func(i int) []int { return []int{5000 + i, 9} }) // too many to be read at the first attempt
	for task := range 16 {
		n.commit(n.op(row.Insert, "task", 100+task, 1, 0))
	}
	repairsOf := func(op row.Op) int64 {
		before := n.stats.Repairs
		n.commit(op)
		return n.stats.Repairs - before
	}
	n.expect("views repaired for a task without marks", repairsOf(n.op(row.Insert, "task", 200, 1, 0)), 1)
	n.expect("for one that somebody marked long ago", repairsOf(n.op(row.Insert, "task", 5000, 1, 0)), 2)
	n.commit(n.op(row.Insert, "tag", 200, 7), n.op(row.Insert, "tag", 201, 7))
	n.expect("for one that somebody has just marked", repairsOf(n.op(row.Insert, "task", 201, 1, 0)), 2)
	n.expect("rows of persons 7, 8 and 9", []int{devices[7].rows(), devices[8].rows(), devices[9].rows()}, []int{31, 29, 30})
	n.expect("views repaired when a marked task goes", repairsOf(n.op(row.Delete, "task", 200)), 2)
	n.expect("rows of its owner", devices[7].rows(), 29)

	for i := range 300 { // until the personal parts are frozen
		n.commit(n.op(row.Insert, "member", 2, i))
	}
	n.expect("views repaired for a task without marks, after a rest", repairsOf(n.op(row.Insert, "task", 300, 1, 0)), 1)
	n.commit(n.op(row.Insert, "tag", 300, 7))
	n.expect("rows of one who then marks it", devices[7].rows(), 31)
}

func TestAListWithNoEqualityIsSharedToo(t *testing.T) {
	n := newNodeOf(t, openRules, trackerTables())
	n.insert("task", 20, func(i int) []int { return []int{i, 1, i} })
	for person := range 50 {
		n.connect(person).open(`{"from": "task", "limit": 10,
			"related": {"mine": {"from": "tag", "on": {"task": "id"}, "where": ["label", "=", {"auth": "sub"}]}}}`, 0)
	}
	n.wait(0)
	n.expect("rows held", n.stats.Rows, 10)
}

func (n *node) lists() int64 { return n.stats.Views - n.Stats.Groups } // each group has a gate

func TestOnlyThoseWhomAListMentionsHaveTheirOwn(t *testing.T) {
	n, devices := team(t, 20, unhidden)
	n.expect("lists", n.lists(), 1)
	n.commit(n.op(row.Update, "task", 19, 1, 500))
	n.expect("views repaired", n.stats.Repairs, 1)

	n.commit(n.op(row.Insert, "tag", 19, 7))
	n.expect("lists", n.lists(), 2)
	n.expect("rows of the person mentioned: ten tasks and the evidence", devices[7].rows(), 11)
	n.expect("rows and patches of another", []int{devices[8].rows(), devices[8].patches}, []int{10, 2})

	n.commit(n.op(row.Delete, "tag", 19, 7))
	n.expect("lists once it is no longer so", n.lists(), 1)
	n.expect("its rows", devices[7].rows(), 10)
}

func TestACommonViewThatMentionsThousandsIsGivenUp(t *testing.T) {
	n, devices := team(t, 20, unhidden)
	n.insert("tag", 5000, func(i int) []int { return []int{100, max(99-5000*i, -i)} }) // 99 is the last
	n.commit(n.op(row.Insert, "task", 100, 1, 100))
	n.expect("rows of the person mentioned, and of another", []int{devices[99].rows(), devices[0].rows()}, []int{11, 10})
	atMost(t, "rows held: ten for each user, and one piece of evidence", n.stats.Rows, 100*10+1)
	repairs := n.stats.Repairs
	n.commit(n.op(row.Insert, "tag", 19, 50_000))
	n.expect("views repaired for a tag that names a stranger", n.stats.Repairs-repairs, 0)
}

func TestUsersWhoNeverMeetKeepNoCommonViews(t *testing.T) {
	n := newNode(t)
	n.insert("member", 1000, func(i int) []int { return []int{i, i} })
	n.insert("task", 1000, func(i int) []int { return []int{i, i, i} })
	n.insert("tag", 1000, func(i int) []int { return []int{i, i} })
	for person := range 1000 {
		n.connect(person).open(unhidden, person)
		n.wait(0)
	}
	atMost(t, "lists of 1,000 users", n.lists(), 1100)
}

// The common view is a commit ahead of the person's other view. Its result for that earlier commit is not the person's.
func TestAUserIsNeverSentACommonResultThatStillNamedThatUser(t *testing.T) {
	n := newNode(t)
	n.insert("member", 2, func(i int) []int { return []int{1, 7 + i} })
	n.insert("task", 20, func(i int) []int { return []int{i, 1, i} })
	n.commit(n.op(row.Insert, "tag", 19, 7))
	named, other := n.connect(7), n.connect(8)
	other.open(unhidden, 1)
	named.open(`{"from": "task", "where": ["project", "=", {"param": "p"}], "order": [["rank", "asc"]], "limit": 1}`, 1)
	n.wait(0)

	slow := named.group.queries.all[0].parts[0].View
	n.stuck = func(fiber *sched.Fiber) bool { return fiber.Job() == slow }
	n.commit(n.op(row.Delete, "tag", 19, 7), n.op(row.Update, "task", 0, 1, -1))
	id := named.open(unhidden, 1)
	n.wait(time.Second / 2)
	n.expect("answered at the earlier commit", named.answered(id)(), false)

	n.unstick()
	n.wait(time.Second)
	n.expect("answered, current, and rows", []any{named.answered(id)(), named.isCurrent(), named.rows()}, []any{true, true, 11})
}

// Each tag names somebody who is not connected. It costs a repair of the common view, and the members nothing.
func TestStrangersWhoKeepACommonViewBusyCostItsUsersNothing(t *testing.T) {
	const tags = 500
	n, devices := team(t, 20, unhidden)
	patches, hydrations := n.Stats.Patches, n.stats.Hydrations
	for i := range tags {
		n.commit(n.op(row.Insert, "tag", 19, 1000+i))
	}
	atMost(t, "repairs", n.stats.Repairs, tags)
	atMost(t, "hydrations: one for each member, if the common view is given up", n.stats.Hydrations-hydrations, 100)
	n.expect("patches, and a member's rows", []any{n.Stats.Patches - patches, devices[0].rows()}, []int{0, 10})
}

func TestUsersDoNotAllReadAListOfAccessThatIsTooLongForEachOfThem(t *testing.T) {
	const users, projects = 160, 200
	n := newNodeOf(t, `{"task": {"read": `+isMember+`}}`, trackerTables())
	n.insert("member", users*projects, func(i int) []int { return []int{i % projects, i / projects} })
	n.insert("task", 10, func(i int) []int { return []int{i, i, i} })
	work := func(person int) int64 {
		before, d := n.stats.HydrationWork, n.connect(person)
		d.open(`{"from": "task", "order": [["rank", "desc"]], "limit": 5}`, 0)
		n.wait(time.Second)
		n.expect("its rows", d.rows(), 5)
		return n.stats.HydrationWork - before
	}
	first, tried := work(0), 0
	for person := 1; person < users; person++ {
		tried += int(bit(work(person) > first/2))
	}
	atMost(t, "users who read their projects", tried, users/5)
	n.expect("some still try, in case theirs are few", tried > 16, true)
}
