package groups

import (
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/engine/sched"
	"github.com/levada-sync/levada/internal/engine/views"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/protocol"
)

// latestWithMyTags has the tasks as its shared part, and the user's tags as its personal part.
const latestWithMyTags = `{"from": "task", "where": ["project", "=", {"param": "p"}], "order": [["rank", "desc"]], "limit": 10,
	"related": {"mine": {"from": "tag", "on": {"task": "id"}, "where": ["label", "=", {"auth": "sub"}]}}}`

// openLatest has user 7 open that query, on ten tasks of which each has that user's tag.
func openLatest(t *testing.T, tune ...func(*Config)) (n *node, d *device, shared, personal *views.View) {
	n = newNodeOf(t, openRules, trackerTables(), tune...)
	n.insert("task", 10, func(i int) []int { return []int{i, 1, i} })
	n.insert("tag", 1000, func(i int) []int { return []int{i, 7} })
	d = n.connect(7)
	d.open(latestWithMyTags, 1)
	n.wait(time.Second)
	parts := d.group.queries.all[0].parts
	return n, d, parts[0].View, parts[1].View
}

func (n *node) starve(v *views.View) {
	n.stuck = func(fiber *sched.Fiber) bool { return fiber.Job() == v }
}

func TestAPersonalPartThatSkipsToAnEarlierTickFollowsItsListFromThere(t *testing.T) {
	t.Run("by a repair", func(t *testing.T) { starveAPersonalPartTwice(t, false) })
	t.Run("by hydrating", func(t *testing.T) { starveAPersonalPartTwice(t, true) })
}

func starveAPersonalPartTwice(t *testing.T, hydrates bool) {
	n, d, _, personal := openLatest(t, func(c *Config) { c.Views.Env.Tuning.Slack = int(bit(hydrates)) })
	next := 10
	d.onPatch = func() { n.expect("rows after a patch", d.rows(), 20) }
	for range 2 {
		n.starve(personal)
		for end := n.now() + 1200*time.Millisecond; n.now() < end; next++ {
			ops := []row.Op{n.op(row.Insert, "task", next, 1, next)}
			if hydrates {
				ops = append(ops, n.op(row.Delete, "tag", next, 7), n.op(row.Insert, "tag", next, 7))
			}
			n.commit(ops...)
			n.wait(50 * time.Millisecond)
		}
		before := *n.stats
		n.unstick()
		n.wait(0)
		n.expect("steps that passed over ticks, and the hydrations among them",
			[]int64{n.stats.Merges - before.Merges, n.stats.Skips - before.Skips}, []int64{3, 3 * int64(bit(hydrates))})
	}
	n.wait(time.Minute)
	n.expect("whether the client is current", d.isCurrent(), true)
	for item, cells := range d.replica.Confirmed() {
		if task := int(row.Row(cells).Cell(0).Int()); item.Table != 0 && task < next-10 {
			t.Errorf("the client has a row of table %d for task %d, which has left the list", item.Table, task)
		}
	}
}

func TestASharedPartThatLosesItsTicksStillFeedsItsPersonalParts(t *testing.T) {
	for name, kept := range map[string]views.Kept{"age": {For: 2 * time.Second}, "changes": {Changes: 2000}, "bytes": {Bytes: 20_000}} {
		t.Run(name, func(t *testing.T) {
			n, d, shared, _ := openLatest(t, func(c *Config) { c.Views.Kept = kept })
			n.starve(shared)
			n.commit(n.op(row.Insert, "task", 10, 1, 10))
			for first := 0; first < 10_000; first += 100 {
				n.insert("notice", 100, func(i int) []int { return []int{first + i, 0} })
				n.wait(50 * time.Millisecond)
			}
			n.unstick()
			n.wait(time.Second)
			n.expect("restarts, rows, and whether the client is current", []any{n.stats.Restarts, d.rows(), d.isCurrent()}, []any{1, 20, true})
		})
	}
}

// A client's one view is repaired as fast as commits come, but a fixed time late. The client then opens a query for one row,
// which each commit changes too. That query must be answered, or else refused at its deadline of 30 s.
func openBesideALateView(t *testing.T, lag time.Duration) {
	const commitEvery = 100 * time.Millisecond
	n := newNodeOf(t, openRules, trackerTables(), func(c *Config) { c.Limits.Wait = 30 * time.Second })
	n.notices(10)
	n.insert("task", 900, func(i int) []int { return []int{i, 1, i} })
	d := n.connect(1)
	d.open(`{"from": "task", "where": ["project", "=", {"param": "p"}]}`, 1)
	n.wait(time.Second)
	slow := d.group.queries.all[0].parts[0].View
	n.stuck = func(fiber *sched.Fiber) bool { return fiber.Job() == slow }
	commits := 0
	pass := func(d time.Duration, done func() bool) {
		for end := n.now() + d; n.now() < end && !done(); commits++ {
			n.commit(n.op(row.Update, "task", 1, 1, 1000+commits), n.op(row.Update, "notice", 1, 1000+commits))
			if n.wait(commitEvery); commits >= int(lag/commitEvery) {
				for _, fiber := range n.parked {
					n.finish(fiber)
				}
				n.parked = nil
			}
		}
	}
	pass(5*time.Second, func() bool { return false })
	id, patches := d.open(notice, 1), d.patches
	pass(5*time.Minute, d.answered(id))
	if !d.answered(id)() {
		t.Errorf("after 5 minutes and %d patches, the query has neither been answered nor refused", d.patches-patches)
	}
}

func TestALateViewLeavesNoOtherQueryWaiting(t *testing.T) {
	t.Run("control: half a second late", func(t *testing.T) { openBesideALateView(t, time.Second/2) })
	t.Run("two seconds late", func(t *testing.T) { openBesideALateView(t, 2*time.Second) })
}

// One commit gives a user seconds of work, and also changes a view that this user shares with another.
func TestASharedViewDoesNotWaitForTheDebtsOfOneSubscriber(t *testing.T) {
	n := newNodeOf(t, openRules, trackerTables(), slowReads(1000))
	n.sevens()
	n.insert("task", 2000, func(i int) []int { return []int{i, 1, i} })
	costly, honest := n.connect(1), n.connect(2)
	costly.open(valued, 7)
	for i := range 40 {
		costly.open(`{"from": "task", "where": {"or": [["rank", "<", {"param": "p"}], ["rank", ">", 1000000000]]}}`, -1-i)
	}
	n.wait(time.Minute)
	honest.open(valued, 7)
	n.wait(time.Minute)
	n.advance(append(n.ops(row.Update, "task", 2000, func(i int) []int { return []int{i, 1, i + 1} }),
		n.ops(row.Insert, "notice", 40, func(i int) []int { return []int{10 + i, 7} })...)...)
	atMost(t, "the other user's wait", n.runUntil(honest.isCurrent), 500*time.Millisecond)
}

func TestOnlyCommittedRowsCountAgainstAQuerysBudget(t *testing.T) {
	tags := func(n *node, kind row.OpKind) []row.Op {
		return n.ops(kind, "tag", 2000, func(i int) []int { return []int{5, 1000 + i} })
	}
	tasks := func(n *node, kind row.OpKind, project int) []row.Op {
		return n.ops(kind, "task", 2000, func(i int) []int { return []int{100 + i, project, i} })
	}
	const withMine = `{"from": "task", "where": ["id", "=", 5],
		"related": {"mine": {"from": "tag", "on": {"task": "id"}, "where": ["label", ">", {"auth": "sub"}]}}}`
	for _, stays := range []bool{false, true} {
		n := newNodeOf(t, openRules, trackerTables())
		n.insert("task", 10, func(i int) []int { return []int{i, 1, i} })
		early, late := n.connect(1), n.connect(2)
		early.open(preload, 1)
		early.open(withMine, 0)
		n.wait(time.Second)
		n.advancePartway(append(tasks(n, row.Insert, 1), tags(n, row.Insert)...)...)
		late.open(tasksOfAProject, 1)
		late.open(withMine, 0)
		n.wait(time.Second)
		n.expect("refusals before the commit", n.Stats.Refusals, 0)
		if stays {
			n.commit()
		} else {
			n.commit(append(tasks(n, row.Update, 2), tags(n, row.Delete)...)...)
		}
		n.wait(time.Second)
		for _, d := range []*device{early, late} {
			if stays {
				n.expect("refusals", []protocol.Code{d.states[0].Code, d.states[1].Code}, []protocol.Code{protocol.OverBudget, protocol.OverBudget})
			} else {
				n.expect("complete queries, and rows", []int{d.complete(), d.rows()}, []int{2, 10})
			}
		}
	}
}

// The shared part is not repaired before the commit ends, so the new personal part must not wait for that.
func TestAQueryThatIsOpenedDuringALongCommitIsNotRefused(t *testing.T) {
	n, _, _, _ := openLatest(t)
	n.advancePartway(n.op(row.Insert, "task", 10, 1, 10))
	d := n.connect(8)
	d.open(latestWithMyTags, 1)
	n.wait(2 * n.config.Limits.Wait)
	n.commit()
	n.wait(time.Second)
	n.expect("refusals, complete queries and rows", []any{n.Stats.Refusals, d.complete(), d.rows()}, []int{0, 1, 10})
}
