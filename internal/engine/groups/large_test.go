package groups

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/engine/sched"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store/storetest"
)

// These tests are of changes that concern many rows, or many clients.

// newForum has 10,000 posts. Account 0 wrote the older half and post 9990, and every other post has an account of its own.
// Each post quotes the one 100 before it.
func newForum(t *testing.T, postRule string) *node {
	n := newNodeOf(t, `{"notice": {"read": true}, "account": {"read": true}, "block": {"read": true},
		"post": {"read": `+postRule+`}}`, []*row.Table{
		storetest.IntTable("notice", 1, []string{"id", "value"}),
		storetest.IntTable("account", 1, []string{"id", "suspended"}),
		storetest.IntTable("post", 1, []string{"id", "account", "quotes"}, []row.Sort{{Column: 1}}),
		storetest.IntTable("block", 2, []string{"account", "target"}, []row.Sort{{Column: 1}}),
	})
	n.insert("account", 10_000, func(i int) []int { return []int{i, 0} })
	n.insert("post", 10_000, func(i int) []int {
		if i < 5000 || i == 9990 {
			return []int{i, 0, i - 100}
		}
		return []int{i, i, i - 100}
	})
	return n
}

const unsuspended = `{"exists": {"from": "account", "on": {"id": "account"}, "where": ["suspended", "=", 0]}}`

func TestARowWithThousandsOfParentsCostsAListOnlyThoseThatItShows(t *testing.T) {
	for name, query := range map[string]string{
		"in a root": `{"from": "post", "order": [["id", "desc"]], "limit": 100}`,
		"in a relation": `{"from": "notice", "order": [["id", "desc"]], "limit": 100,
			"related": {"post": {"from": "post", "on": {"id": "value"}}}}`,
	} {
		t.Run(name, func(t *testing.T) {
			n := newForum(t, unsuspended)
			n.notices(10_000)
			d := n.connect(1)
			d.open(query, 0)
			n.wait(0)
			suspend := func(suspended int) int {
				return n.readsOf(func() { n.commit(n.op(row.Update, "account", 0, suspended)) })
			}
			atMost(t, "reads to suspend the account", suspend(1), 20)
			n.expect("rows that left", d.last.DeleteCount, 1)
			atMost(t, "reads to restore it", suspend(0), 20)
			n.expect("rows that came back", d.last.PutCount, 1)
		})
	}
}

func TestARowThatLeadsToTooManyStillGivesARelationItsFirstWitness(t *testing.T) {
	n := newForum(t, "true")
	n.insert("notice", 1, func(int) []int { return []int{0, 6000} })
	n.insert("block", 5000, func(i int) []int { return []int{2000 + i, 1} })
	n.commit(n.op(row.Insert, "block", 6000, 2), n.op(row.Update, "account", 1, 1))
	d := n.connect(1)
	d.open(`{"from": "notice", "related": {"post": {"from": "post", "on": {"id": "value"}, "where":
		{"exists": {"from": "block", "on": {"account": "account"}, "where":
			{"exists": {"from": "account", "on": {"id": "target"}, "where": ["suspended", "=", 0]}}}}}}}`, 0)
	n.wait(0)
	atMost(t, "reads", n.readsOf(func() { n.commit(n.op(row.Update, "account", 1, 0)) }), 100)
	n.expect("patches, and a block and its account put and deleted", []int{d.patches, d.last.PutCount, d.last.DeleteCount}, []int{2, 2, 2})
}

// newDrive has 10,000 folders, ten in each space, and no documents yet. Person 1 is a guest of the spaces 0 to 199, which are
// too many for a gate to gather.
func newDrive(t *testing.T) *node {
	const shared = `{"exists": {"from": "folder", "on": {"id": "folder"}, "where":
		{"exists": {"from": "guest", "on": {"space": "space"}, "where": ["person", "=", {"auth": "sub"}]}}}}`
	n := newNodeOf(t, `{"document": {"read": {"or": [`+shared+`, {"and": [["owner", ">", 0], ["owner", "<", 5]]}]}},
		"folder": {"read": {"exists": {"from": "guest", "on": {"space": "space"}, "where": ["person", "=", {"auth": "sub"}]}}}}`,
		[]*row.Table{
			storetest.IntTable("guest", 2, []string{"person", "space"}),
			storetest.IntTable("folder", 1, []string{"id", "space"}, []row.Sort{{Column: 1}}),
			storetest.IntTable("document", 1, []string{"id", "folder", "owner"}, []row.Sort{{Column: 1}}, []row.Sort{{Column: 2}}),
		}, roomForLongLists)
	n.insert("guest", 200, func(i int) []int { return []int{1, i} })
	n.insert("folder", 10_000, func(i int) []int { return []int{i, i / 10} })
	return n
}

func TestAGrantCostsAListOnlyTheRowsThatItLetsIn(t *testing.T) {
	n := newDrive(t)
	n.insert("document", 100_000, func(i int) []int { return []int{i, 9999 - i%8000, 0} })
	n.insert("document", 50, func(i int) []int { return []int{-1 - i, i, 0} })
	d := n.connect(1)
	d.open(`{"from": "document", "where": {"exists": {"from": "folder", "on": {"id": "folder"}}}}`, 0)
	n.wait(0)
	before := d.rows()
	n.commit(n.op(row.Insert, "folder", 20_000, 5000), n.op(row.Insert, "document", -100, 20_000, 0))
	atMost(t, "reads for the grant", n.readsOf(func() { n.commit(n.op(row.Insert, "guest", 1, 5000)) }), 40)
	n.expect("new rows: a document and its folder", d.rows()-before, 2)
	n.commit(n.op(row.Insert, "folder", 20_001, 5000))
	n.commit(n.op(row.Insert, "document", -101, 20_001, 0))
	n.expect("and those that were added to the space later", d.rows()-before, 4)
}

func TestATestThatDecidesARuleSparesItsSubqueries(t *testing.T) {
	n := newDrive(t)
	n.insert("document", 50, func(i int) []int { return []int{i, 100 * i, 1 + i%2} })
	d := n.connect(1)
	n.wait(0)
	d.open(`{"from": "document", "where": ["id", "in", [1, 2, 3, 4, 5, 6, 7, 8]]}`, 0)
	n.wait(0)
	n.expect("rows", d.rows(), 8)
	hits := n.stats.Hits
	n.commit(n.op(row.Update, "folder", 100, 999))
	n.expect("views reached by a change of one of their folders", n.stats.Hits-hits, 0)
}

func TestARelationThatARuleDeniesToAFewIsSharedByAllOthers(t *testing.T) {
	n := newForum(t, `{"not": {"exists": {"from": "block", "on": {"account": "account"}, "where": ["target", "=", {"auth": "sub"}]}}}`)
	n.insert("notice", 5, func(i int) []int { return []int{i, 6000 + i} })
	n.insert("block", 100, func(i int) []int { return []int{6004 + i, i} }) // so no two users are blocked by the same
	var devices []*device
	for person := range 100 {
		devices = append(devices, n.connect(person))
		devices[person].open(`{"from": "notice", "related": {"post": {"from": "post", "on": {"id": "value"}}}}`, 0)
	}
	n.wait(time.Second)
	n.expect("rows of the user whom one author blocks, and of another", []int{devices[0].rows(), devices[1].rows()}, []int{9, 10})
	repairs := n.stats.Repairs
	n.commit(n.op(row.Update, "post", 6000, 6000, 1))
	n.expect("views repaired for one of the posts", n.stats.Repairs-repairs, 2)
}

// crowdOfOwnViews gives 5,000 users a view each that every change of notice 0 reaches, and returns the last in the backlog.
func crowdOfOwnViews(t *testing.T, tune ...func(*Config)) (*node, *device) {
	n := newNode(t, append(tune, slowReads(20))...)
	n.notices(10_000)
	var last *device
	for person := range 5000 {
		last = n.connect(person)
		last.open(`{"from": "notice", "where": ["id", "in", {"param": "p"}]}`, []int{0, 5000 + person})
	}
	n.wait(time.Minute)
	return n, last
}

func TestAnOrdinaryCommitDoesNotWaitForTheBulkRepairsOfOthers(t *testing.T) {
	for name, changed := range map[string]int{"in the same view": 9999, "in another view": 1} {
		t.Run(name, func(t *testing.T) {
			n, d := crowdOfOwnViews(t)
			d.open(notice, 1)
			n.wait(time.Minute)
			n.advance(n.op(row.Update, "notice", 0, 7))
			n.runFor(time.Millisecond)
			n.advance(n.op(row.Update, "notice", changed, 7))
			atMost(t, "work before its patch", n.slowest(d), promptly)
			n.expect("most of the bulk work still waits", n.Queue().Waiting(sched.Bulk) > 4000, true)
		})
	}
}

func TestASmallerBurstDoesNotWaitForTheEndOfALargerOne(t *testing.T) {
	n, _ := crowdOfOwnViews(t)
	var others []*device
	for person := range 600 {
		others = append(others, n.connect(10_000+person))
		others[person].open(notice, 1)
	}
	n.wait(time.Minute)
	n.advance(n.op(row.Update, "notice", 0, 7))
	n.runFor(time.Millisecond)
	n.advance(n.op(row.Update, "notice", 1, 7))
	n.slowest(others...)
	n.expect("most of the larger one still waits", n.Queue().Waiting(sched.Bulk) > 4000, true)
}

func TestViewsThatAreSeveralBurstsBehindCatchUpBeforeTheirClientsArePatched(t *testing.T) {
	n, _ := crowdOfOwnViews(t)
	patches := n.Stats.Patches
	for value := range 5 {
		n.advance(n.op(row.Update, "notice", 0, 1+value))
	}
	n.runUntil(func() bool { return n.Queue().Waiting() == 0 })
	n.expect("patches", n.Stats.Patches-patches, 5000)
}

func TestAnOrdinaryCommitThatComesWhileItsViewIsParkedIsNotLeftInTheBacklog(t *testing.T) {
	n, d := crowdOfOwnViews(t)
	n.advance(n.ops(row.Update, "notice", 5000, func(i int) []int { return []int{5000 + (i+2500)%5000, 7} })...)
	hits, repairs := n.stats.Hits, n.stats.Repairs
	n.runUntil(func() bool { return n.stats.Hits-hits > 3500 })
	n.advance(n.op(row.Update, "notice", 9999, 8))
	n.slowest(d)
	atMost(t, "repairs before its patch", n.stats.Repairs-repairs, 100)
}

// The commits that are made while Postgres sends a large one reach the node with it.
func TestAnOrdinaryCommitInTheTickOfALargeOneDoesNotWaitForItsRepairs(t *testing.T) {
	n, d := crowdOfOwnViews(t)
	repairs := n.stats.Repairs
	n.commitEach(n.ops(row.Update, "notice", 4999, func(i int) []int { return []int{5000 + i, 7} }), []row.Op{n.op(row.Update, "notice", 9999, 8)})
	n.slowest(d)
	atMost(t, "repairs before its patch", n.stats.Repairs-repairs, 100)
}

// The job changes 100 rows for each of 300 users, who all have an ordinary commit waiting behind it, and only one for the last.
func TestAClientThatALargeChangeBarelyReachesDoesNotWaitForThoseThatItOverwhelms(t *testing.T) {
	const users, each = 300, 100
	n := newNodeOf(t, openRules, trackerTables())
	n.notices(users + 1)
	task := func(rank int) func(int) []int { return func(i int) []int { return []int{i, i / each, rank + i} } }
	n.insert("task", users*each+1, task(0))
	devices := n.crowd(users + 1)
	for project, d := range devices {
		d.open(tasksOfAProject, project)
	}
	n.wait(time.Minute)
	n.advance(n.ops(row.Update, "task", users*each+1, task(1))...)
	n.runUntil(func() bool { return !n.Views().IsMatching() })
	for i := range devices {
		n.advance(n.op(row.Update, "notice", i, -1))
	}
	patches := n.Stats.Patches
	n.slowest(devices[users])
	atMost(t, "patches before its own", n.Stats.Patches-patches, users/10)
}

// The list has the route of 50 rows whose titles the job changes, and keeps one of those. An insert comes with them.
func TestALargeChangeThatMovesNoRowCostsAListOnlyTheRowsThatItKeeps(t *testing.T) {
	n := newNodeOf(t, `{"task": {"read": true}}`, []*row.Table{storetest.IntTable("task", 1, []string{"id", "project", "title"})})
	task := func(title int) func(int) []int { return func(i int) []int { return []int{i, 1 + i%60, title} } }
	n.insert("task", 3000, task(0))
	d := n.connect(1)
	answer := d.openAsSent(`{"from": "task", "where": {"or": [["project", "<", {"param": "p"}], ["id", "<", 0]]}, "order": [["project", "desc"]], "limit": 1}`, 2)
	n.wait(0)
	before := n.stats.RepairWork
	n.commit(append(n.ops(row.Update, "task", 3000, task(7)), n.op(row.Insert, "task", 3000, 1, 0))...)
	atMost(t, "work of the repair", n.stats.RepairWork-before, 10)
	n.expect("the answer", answer(), `[{"id":0,"project":1,"title":7}]`)
}

// Each of the commit's rows has the route of every view, and is turned away by all their tests.
func TestACommitOfFewRowsThatReachManyViewsIsNotMatchedWhileAllWait(t *testing.T) {
	const users, tasks = 1000, 500
	n := newNodeOf(t, openRules, trackerTables())
	n.notices(1)
	n.insert("task", tasks, func(i int) []int { return []int{i, 1, 0} })
	var last *device
	for person := range users {
		last = n.connect(person)
		last.open(`{"from": "task", "where": {"and": [["project", "=", 1], {"or": [["rank", "<", {"param": "p"}], ["id", "<", 0]]}]}}`, -1-person)
	}
	bystander := n.crowd(1)[0]
	n.wait(time.Minute)
	hits := n.stats.Hits
	n.advance(n.ops(row.Update, "task", tasks, func(i int) []int { return []int{i, 1, 1 - 2*users*int(bit(i == tasks-1))} })...)
	atMost(t, "pairs that were judged before the next tick", n.stats.Hits-hits, users*tasks/10)
	n.advance(n.op(row.Update, "notice", 0, 7))
	atMost(t, "work before a bystander's patch", n.slowest(bystander), 20*time.Millisecond)
	n.wait(time.Second)
	n.expect("the rows that its last change has let in", last.rows(), 1)
}

// The helpers are done with the tags before they take over the tasks, so each view gets two lists for one tick.
func TestAViewTakesInBothTablesOfATickThatIsMatchedInTwoGoes(t *testing.T) {
	const users, tasks, tags = 1000, 100, 1100
	n := newNodeOf(t, openRules, trackerTables())
	n.insert("task", tasks, func(i int) []int { return []int{i, 1, -users * int(bit(i == 0))} })
	var last *device
	for person := range users {
		last = n.connect(person)
		last.open(`{"from": "task", "where": {"and": [["project", "=", 1], {"or": [["rank", "<", {"param": "p"}], ["id", "<", 0]]}]},
			"related": {"tags": {"from": "tag", "on": {"task": "id"}}}}`, -person)
	}
	n.wait(time.Minute)
	n.version++
	tick, err := n.store.Apply([]row.Transaction{{Version: n.version, Ops: slices.Concat(
		n.ops(row.Insert, "tag", tags, func(i int) []int { return []int{tasks * i, 0} }),
		n.ops(row.Update, "task", tasks-1, func(i int) []int { return []int{1 + i, 1, 1 - 2*users*int(bit(i == tasks-2))} }),
	)}})
	n.must(err)
	n.Stage(tick)
	for done := false; !done; done = n.Publish() {
		n.wait(0)
		n.Views().Match()
	}
	n.wait(time.Second)
	n.expect("its first task, a tag of that, and the task that has come", last.rows(), 3)
}

func TestAQueryIsAnsweredWhileTheTicksOfAnOpenCommitAreMatched(t *testing.T) {
	n, _ := crowdOfOwnViews(t)
	d := n.connect(10_000)
	n.wait(time.Minute)
	for piece := range 4 {
		n.advancePartway(n.ops(row.Insert, "notice", 60_000, func(i int) []int { return []int{10_000 + 60_000*piece + i, 0} })...)
	}
	n.SetTime(n.now() + time.Second) // in which the copy has had the core
	d.open(notice, 1)
	n.runUntil(func() bool { return d.complete() == 1 })
	n.expect("its rows, and whether matching goes on", []any{d.rows(), n.Views().IsMatching()}, []any{1, true})
	n.commit()
}

// The list has to pass over some notices to find its next row. That takes several slices, and is within what its users may have.
func TestALongRepairDoesNotWaitForTheBulkRepairsOfOthers(t *testing.T) {
	for _, c := range []struct{ users, passed int }{{1, 150}, {100, 4000}} {
		t.Run(fmt.Sprint(c.users, " users"), func(t *testing.T) {
			n, _ := crowdOfOwnViews(t, func(c *Config) { c.Views.Env.Tuning.SliceWork = 60 })
			var readers []*device
			for person := range c.users {
				readers = append(readers, n.connect(10_000+person))
				readers[person].open(`{"from": "notice", "where": {"or": [["id", "=", 1], ["value", ">", {"param": "p"}]]}, "limit": 1}`, c.passed)
			}
			n.wait(time.Minute)
			n.advance(n.op(row.Update, "notice", 0, 7))
			n.runFor(time.Millisecond)
			repairs := n.stats.Repairs
			n.advance(n.op(row.Delete, "notice", 1))
			n.slowest(readers...)
			atMost(t, "of 5,000 bulk repairs, those before its patch", n.stats.Repairs-repairs, int64(c.passed/8))
		})
	}
}

// crowdThatGainsAccess has 600 users with five lists each, of projects that they are all about to join.
func crowdThatGainsAccess(t *testing.T) (*node, []*device) {
	const users, lists = 600, 5
	n := newNode(t, slowReads(20))
	n.notices(users)
	n.insert("task", users*lists, func(i int) []int { return []int{i, i / lists, i} })
	devices := n.crowd(users)
	for i, d := range devices {
		for limit := range lists {
			d.open(fmt.Sprintf(`{"from": "task", "where": ["project", "=", {"param": "p"}], "limit": %d}`, 1+limit), i)
		}
	}
	n.wait(time.Minute)
	n.advance(n.ops(row.Insert, "member", users, func(i int) []int { return []int{i, 1000 + i} })...)
	return n, devices
}

func TestAChangeOfAccessEndsForOneClientAfterAnother(t *testing.T) {
	n, devices := crowdThatGainsAccess(t)
	patches, hydrations := n.Stats.Patches, n.stats.Hydrations
	n.runUntil(func() bool { return n.Stats.Patches-patches >= 100 })
	atMost(t, "of 3,000 views, those that are hydrated before 100 clients have theirs", n.stats.Hydrations-hydrations, 1000)
	n.slowest(devices...)
}

func TestAnOrdinaryCommitDoesNotWaitForTheNewViewsOfOthers(t *testing.T) {
	n, devices := crowdThatGainsAccess(t)
	for _, last := range []int{599, 598, 597} {
		n.advance(n.op(row.Update, "notice", last, 7))
		atMost(t, "work before its patch", n.slowest(devices[last]), promptly)
		n.expect("its rows", devices[last].rows(), 6)
		n.runFor(50 * time.Millisecond)
	}
}

func TestAnOrdinaryCommitDoesNotWaitForItsUsersCostlyNewQuery(t *testing.T) {
	n, _ := crowdOfOwnViews(t)
	n.insert("task", 3, func(i int) []int { return []int{i, 1, i} })
	d := n.connect(10_000)
	d.open(notice, 1)
	d.open(board, 1)
	n.wait(time.Minute)
	d.open(scanAll, 0)
	n.runFor(30 * time.Millisecond)
	n.advance(n.op(row.Update, "notice", 0, 7))
	n.runFor(time.Millisecond)
	n.advance(n.op(row.Update, "notice", 1, 7), n.op(row.Insert, "member", 1, 10_000))
	atMost(t, "work before its patch", n.slowest(d), promptly)
	n.expect("its rows and its complete queries", []int{d.rows(), d.complete()}, []int{4, 2})
}

func TestOneUsersChangeOfAccessDoesNotWaitForTheBulkRepairsOfOthers(t *testing.T) {
	const person = 10_000
	for name, c := range map[string]struct {
		table string
		row   []int
		patch []int
	}{
		"by a gate":    {"member", []int{2, person}, []int{2, 0}},
		"by a mention": {"tag", []int{0, person}, []int{1, 1}}, // the tag is evidence
	} {
		t.Run(name, func(t *testing.T) {
			n, _ := crowdOfOwnViews(t)
			n.insert("task", 4, func(i int) []int { return []int{i, 1 + i/2, i} })
			n.commit(n.op(row.Insert, "member", 1, person))
			d := n.connect(person)
			d.open(unhidden, 1)
			d.open(unhidden, 2)
			n.wait(time.Minute)
			n.advance(n.op(row.Update, "notice", 0, 7))
			n.runFor(time.Millisecond)
			n.advance(n.op(row.Insert, c.table, c.row...))
			atMost(t, "work before its patch", n.slowest(d), promptly)
			n.expect("its puts and deletes", []int{d.last.PutCount, d.last.DeleteCount}, c.patch)
		})
	}
}
