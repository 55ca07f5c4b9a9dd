package groups

import (
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/engine/sched"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store/storetest"
	"github.com/levada-sync/levada/protocol"
)

func TestACommitThatTouchesNoViewCostsTheSameHoweverManyAreOpen(t *testing.T) {
	for _, views := range []int{100, 100_000} {
		n := newNode(t)
		n.insert("notice", views+1, func(i int) []int { return []int{i, 0} })
		for person := range views / 100 {
			d := n.connect(person)
			for i := range 100 {
				d.open(notice, 1+person*100+i)
			}
		}
		n.wait(time.Minute)
		n.expect("views", n.stats.Views, views)
		stats, work := *n.stats, n.work()
		n.advance(n.op(row.Update, "notice", 0, 1), n.op(row.Insert, "task", 1, 1, 1))
		n.expect("tasks", n.Queue().Waiting(), 0)
		n.wait(time.Second)
		n.expect("what the views have done, and all work", []any{*n.stats, n.work()}, []any{stats, work})
	}
}

func TestMembersOfAProjectShareItsBoard(t *testing.T) {
	n := newNode(t)
	n.project(1000, 200)
	var devices []*device
	for person := range 1000 {
		devices = append(devices, n.connect(person))
		devices[person].open(board, 1)
	}
	n.wait(0)
	n.expect("views: one board, and a gate for each member", n.stats.Views, 1+1000)
	n.expect("rows held: tasks and tags", n.stats.Rows, 50+50)

	n.commit(n.op(row.Update, "task", 199, 1, 500))
	n.expect("views updated", n.stats.Repairs, 1)
	for _, d := range devices {
		n.expect("puts and deletes", []int{d.last.PutCount, d.last.DeleteCount}, []int{1, 0})
	}
}

func TestAHotRowIsKeptOnceAndWritesNoRecord(t *testing.T) {
	n := newNode(t)
	n.project(1000, 50)
	n.commit(n.op(row.Insert, "notice", 1, 0))
	for person := range 1000 {
		d := n.connect(person)
		d.open(notice, 1)
		d.open(board, 1)
	}
	n.wait(time.Minute)
	n.expect("records of the first load", n.Stats.Records, 1000)
	before := n.Stats
	for value := 1; value <= 100; value++ {
		n.commit(n.op(row.Update, "notice", 1, value))
		n.wait(time.Second)
	}
	n.expect("puts", n.Stats.Puts-before.Puts, 100*1000)
	n.expect("repairs, and the rows held with the board's", []int64{n.stats.Repairs, n.stats.Rows}, []int{100, 1 + 100})
	n.expect("further records", n.Stats.Records-before.Records, 0)
}

func TestADeleteInATopFiftyReadsAFewRows(t *testing.T) {
	n := newNode(t)
	n.project(1, 10_000)
	d := n.connect(0)
	d.open(board, 1)
	n.wait(0)
	most, mostWork := 0, int64(0)
	for task := 9999; task > 9000; task-- {
		before := n.stats.RepairWork
		most = max(most, n.readsOf(func() { n.commit(n.op(row.Delete, "task", task)) }))
		mostWork = max(mostWork, n.stats.RepairWork-before)
		n.expect("rows", d.rows(), 100)
	}
	// A refill is a seek and five rows. The new task's tag is a seek and a row.
	atMost(t, "reads for one delete", most, 6+2)
	atMost(t, "all the work for one", mostWork, 40)
	atMost(t, "all the work for one, on average", n.stats.RepairWork/999, 10)
	n.expect("views hydrated: the board and its gate", n.stats.Hydrations, 2)
}

func TestABulkChangeCostsAListNoMoreThanReadingItAgain(t *testing.T) {
	n := newNode(t)
	n.project(1, 100)
	d := n.connect(0)
	id := d.open(board, 1)
	n.wait(0)
	n.insert("task", 6000, func(i int) []int { return []int{1000 + i, 1, 1000 + i} })
	n.expect("patches, state and rows", []any{d.patches, d.states[id].State, d.rows()}, []any{2, protocol.Complete, 50})
	atMost(t, "work", n.stats.RepairWork, 2*n.stats.HydrationWork)
}

func TestALongListThatChangesInEveryTickTakesLittleWork(t *testing.T) {
	const tasks = 15_000
	n := newNode(t, roomForLongLists)
	n.project(2, tasks)
	d := n.connect(0)
	d.open(preload, 1)
	n.wait(time.Minute)
	most, mostRepair, reads := time.Duration(0), int64(0), n.reads
	for i := 2; i < 300; i++ {
		before, repairBefore := n.work(), n.stats.RepairWork
		n.commit(n.op(row.Update, "task", i, 1, -i), n.op(row.Insert, "tag", 2*i, -1), n.op(row.Delete, "task", tasks-i))
		n.expect("puts and deletes", []int{d.last.PutCount, d.last.DeleteCount}, []int{2, 2})
		most, mostRepair = max(most, n.work()-before), max(mostRepair, n.stats.RepairWork-repairBefore)
		n.wait(5 * time.Millisecond)
	}
	atMost(t, "the most for a tick of three changes, with its patch", most, tasks/50*sched.ReadPrice)
	atMost(t, "and for its repair", mostRepair, 250)
	atMost(t, "reads in all of them", n.reads-reads, 300)
	n.expect("refusals and rehydrations", n.Stats.Refusals+n.stats.Rehydrations, 0)
}

func TestASubqueryIsDrivenFromItsSelectiveSide(t *testing.T) {
	n := newNode(t)
	n.project(1, 10_000)
	d := n.connect(0)
	for label := range 20 {
		if reads := n.readsOf(func() { d.open(tagged, label) }); label > 2 && reads > 100 {
			t.Errorf("finding the 10 tasks of label %d read %d rows", label, reads)
		}
	}
	n.expect("rows", d.rows(), 20*(10+10))
	n.commit(n.op(row.Update, "task", 500, 1, 7))
	n.expect("views reached by a task that none of them has", n.stats.Hits, 0)
}

func TestAChangedRowReachesOnlyTheListsThatItsChildrenPutItIn(t *testing.T) {
	n := newNodeOf(t, openRules, trackerTables())
	n.project(0, 100)
	n.notices(100)
	d := n.connect(0)
	for value := range 100 {
		d.open(`{"from": "task", "order": [["rank", "desc"]], "limit": 1, "where": {"and": [["project", "=", 1],
			{"exists": {"from": "notice", "on": {"id": "id"}, "where": ["value", "=", {"param": "p"}]}}]}}`, value)
	}
	n.wait(0)
	n.commit(n.op(row.Update, "task", 50, 1, 2000))
	n.expect("hits, for its old and its new place, and repairs", []int64{n.stats.Hits, n.stats.Repairs}, []int{2, 1})
	n.expect("rows", d.rows(), 200)

	// The list that had the task must hear of it, although the copy no longer shows why.
	n.commit(n.op(row.Delete, "task", 50), n.op(row.Delete, "notice", 50))
	n.expect("rows", d.rows(), 198)
}

func TestAChangeOfARowThatAListHasTurnedDownIsNoRepairUnlessItCouldNowPass(t *testing.T) {
	n := newNodeOf(t, openRules, trackerTables())
	n.project(0, 20)
	d := n.connect(0)
	d.open(`{"from": "task", "where": {"exists": {"from": "notice", "on": {"id": "project"}, "where": ["value", ">", 0]}}}`, 0)
	n.commit(n.op(row.Insert, "notice", 2, 1))
	before := n.stats.Repairs
	n.commit(n.op(row.Update, "task", 5, 1, 500))
	n.expect("repairs for another rank", n.stats.Repairs-before, 0)
	n.commit(n.op(row.Update, "task", 5, 2, 500))
	n.expect("rows after a move to the other project", d.rows(), 2)

	// A row beyond the end of a list has not been judged, so it may pass although only its rank has changed.
	d = n.connect(1)
	d.open(`{"from": "task", "where": ["project", "=", 1], "order": [["rank", "desc"]], "limit": 2}`, 0)
	n.commit(n.op(row.Insert, "task", 100, 1, 100))
	n.commit(n.op(row.Update, "task", 100, 1, 101))
	n.commit(n.op(row.Update, "task", 1, 1, 200))
	n.expect("puts and deletes", []int{d.last.PutCount, d.last.DeleteCount}, []int{1, 1})
}

func TestViewsThatAreHitInVainFindNarrowerRoutesAndSoDoLaterOnes(t *testing.T) {
	n := newNodeOf(t, openRules, trackerTables())
	n.insert("task", 40, func(i int) []int { return []int{i, i, i} })
	n.notices(300) // finding one by its value costs more than judging every task
	const ofNotice = `{"from": "task", "where": {"exists": {"from": "notice", "on": {"id": "project"},
		"where": ["value", "=", {"param": "p"}]}}}`
	hitsOfAChange := func(rank int) int64 {
		before := n.stats.Hits
		n.commit(n.op(row.Update, "task", 30, 30, rank))
		return n.stats.Hits - before
	}
	d := n.connect(0)
	d.open(ofNotice, 1)
	n.wait(0)
	n.expect("hits at first", hitsOfAChange(0), 1)
	for rank := range 400 {
		hitsOfAChange(1 + rank)
	}
	d.open(ofNotice, 2)
	n.wait(0)
	n.expect("hits in the end, and rows", []int{int(hitsOfAChange(0)), d.rows()}, []int{0, 4})
}

func TestKeysThatAreInTheOrderOfTheListAreReadOnlyUntilItIsFull(t *testing.T) {
	n := newNodeOf(t, openRules, trackerTables())
	n.project(0, 20_000)
	n.insert("tag", 200, func(i int) []int { return []int{50 * i, -1} })
	d := n.connect(0)
	const page = `{"from": "task", "order": [["id", "desc"]], "limit": 5, "after": {"id": {"param": "p"}},
		"where": {"exists": {"from": "tag", "on": {"task": "id"}, "where": ["label", "=", -1]}}}`
	// Some of the list is tried first, and then each tag is read once.
	atMost(t, "reads", n.readsOf(func() { d.open(page, 20_000) }), 2*200)
	atMost(t, "reads of a later page", n.readsOf(func() { d.open(page, 1000) }), 2*200)
	n.expect("rows", d.rows(), 2*(5+5))
}

func TestALargeDriverIsNotReadWhenAnotherConditionLeavesFewRows(t *testing.T) {
	n := newNodeOf(t, openRules, trackerTables())
	n.insert("task", 20_000, func(i int) []int { return []int{i, i / 10, i} })
	n.insert("tag", 5000, func(i int) []int { return []int{4 * i, 7} })
	n.insert("notice", 1, func(int) []int { return []int{3, 1} })
	d := n.connect(0)
	d.open(`{"from": "task", "where": {"and": [{"exists": {"from": "tag", "on": {"task": "id"}, "where": ["label", ">", 0]}},
		{"or": [["project", "=", 2], {"exists": {"from": "notice", "on": {"id": "project"}, "where": ["value", "=", 1]}}]}]}}`, 0)
	atMost(t, "reads", n.readsOf(func() {}), 100)
	n.expect("rows: five tasks with their tags, and the notice", d.rows(), 11)
}

func TestAJoinIsLookedUpOnceAndNotForEachValueOfAList(t *testing.T) {
	tables := trackerTables()
	tables[3] = storetest.IntTable("tag", 2, []string{"label", "task"}, []row.Sort{{Column: 1}})
	n := newNodeOf(t, openRules, tables)
	n.insert("task", 20, func(i int) []int { return []int{i, 1, i} })
	n.insert("tag", 2000, func(i int) []int { return []int{-1 - i%100, 100 + i} })
	d := n.connect(0)
	d.open(`{"from": "task", "where": {"not": {"exists": {"from": "tag", "on": {"task": "id"},
		"where": ["label", "in", `+numbers(100)+`]}}}}`, 0)
	atMost(t, "reads", n.readsOf(func() {}), 3*20)
	n.expect("rows", d.rows(), 20)
}

func TestAMergedScanStopsLookingOnceTheOthersHaveFilledTheList(t *testing.T) {
	n := newNodeOf(t, openRules, trackerTables())
	n.insert("task", 2000, func(i int) []int { return []int{i, 1 + i%2, i} })
	d := n.connect(0)
	d.open(`{"from": "task", "order": [["rank", "desc"]], "limit": 10, "where": {"and": [["project", "in", [1, 2]],
		{"or": [["project", "<", 2], ["id", "<", {"param": "p"}]]}]}}`, 5)
	atMost(t, "reads", n.readsOf(func() {}), 50)
	n.expect("rows", d.rows(), 10)
}

func TestABusyClientGetsOneMergedPatchAndRetainsNothingExtra(t *testing.T) {
	n := newNode(t)
	n.commit(n.op(row.Insert, "notice", 1, 1))
	d := n.connect(0)
	d.open(notice, 1)
	n.wait(0)
	memory := n.Memory()
	d.busy = true
	for value := range 1000 {
		n.commit(n.op(row.Update, "notice", 1, 2+value%100))
	}
	n.expect("rows and bytes held, and sets kept for the client",
		[]int{int(n.stats.Rows), n.Memory(), len(d.group.patcher.slots.ids)}, []int{1, memory, 1})
	d.busy = false
	n.wait(time.Second)
	n.expect("patches and puts", []int{d.patches, d.last.PutCount}, []int{2, 1})
}

func TestListsOfOneTableAreReachedOnlyByTheirOwnBranches(t *testing.T) {
	n := newNode(t)
	n.notices(200)
	d := n.connect(0)
	for mine := range 100 {
		d.open(`{"from": "notice", "where": {"or": [["value", "=", {"param": "p"}], ["value", "in", [-1, -2]]]}}`, mine)
	}
	n.wait(0)
	n.commit(n.op(row.Update, "notice", 150, 7))
	n.expect("views repaired, and rows", []int{int(n.stats.Repairs), d.rows()}, []int{1, 101})
}

func TestARangeDoesNotReadThroughNulls(t *testing.T) {
	n := newNode(t)
	n.project(1, 10)
	var unranked []row.Op
	for i := range 500 {
		op := n.op(row.Insert, "task", 100+i, 1)
		op.Row = op.Row.Append(nil)
		unranked = append(unranked, op)
	}
	n.commit(unranked...)
	d := n.connect(0)
	for _, direction := range []string{"asc", "desc"} {
		d.open(`{"from": "task", "where": {"and": [["project", "=", 1], ["rank", ">=", {"param": "p"}]]},
			"order": [["rank", "`+direction+`"]], "limit": 50}`, 5)
	}
	atMost(t, "reads", n.readsOf(func() {}), 20)
	n.expect("rows", d.rows(), 5)
}

func TestViewsThatDifferOnlyInARangeAreNotAllVisited(t *testing.T) {
	n := newNode(t)
	n.project(10, 1000)
	for person := range 10 {
		d := n.connect(person)
		for i := range 100 {
			d.open(`{"from": "task", "where": ["project", "=", 1], "order": [["rank", "asc"]],
				"after": {"rank": {"param": "p"}}, "limit": 2}`, person*100+i)
		}
	}
	n.wait(0)
	var work int64
	for i := range 20 {
		work = n.stats.RepairWork
		n.commit(n.op(row.Update, "task", 50*i+5, 1, 50*i+20))
	}
	if work = n.stats.RepairWork - work; work > 30 {
		t.Errorf("a change among 1,000 pages took %d work", work)
	}
}

// Each of these reads a few rows in Postgres. By the wrong index it would read thousands.
func TestQueriesFindTheIndexesThatPostgresWould(t *testing.T) {
	only := func(column int, test string, values ...row.Cell) []row.Restriction {
		return []row.Restriction{{Column: column, Ranges: row.Ranges(test, values...)}}
	}
	posts := storetest.IntTable("post", 1, []string{"id", "author", "parent", "public", "at", "due"},
		[]row.Sort{{Column: 1}}, []row.Sort{{Column: 2}}, []row.Sort{{Column: 4, Desc: true}}, []row.Sort{{Column: 5}})
	posts.Indexes[1].Only, posts.Indexes[2].Only = only(2, "is not null"), only(3, "=", row.AppendInt(nil, 1))
	n := newNodeOf(t, `{"post": {"read": true}, "person": {"read": true}}`,
		[]*row.Table{posts, storetest.IntTable("person", 1, []string{"id", "team"})})
	n.insert("person", 300, func(i int) []int { return []int{i, i} })
	n.insert("post", 25_000, func(i int) []int { return []int{i, i / 5, i + 1, int(bit(i%5000 == 0)), i, i} })

	const mine = `["author", "=", {"param": "p"}]`
	for where, rows := range map[string]int{
		`{"exists": {"from": "post", "on": {"id": "parent"}, "where": ` + mine + `}}`:       6,
		`{"or": [["parent", "=", 9000], ` + mine + `]}`:                                     6,
		`{"or": [["public", "=", 1], ` + mine + `]}`:                                        10,
		`{"or": [["due", "<", 3], ` + mine + `]}`:                                           8,
		`{"exists": {"from": "person", "on": {"id": "author"}, "where": ["team", "=", 7]}}`: 6,
	} {
		d, before := n.connect(0), n.stats.HydrationWork
		d.open(`{"from": "post", "order": [["at", "desc"]], "limit": 20, "where": `+where+`}`, 7)
		n.wait(0)
		n.expect(where, d.rows(), rows)
		atMost(t, where, n.stats.HydrationWork-before, 1000)
	}
}

func TestFindingARouteTakesFewReadsOfALargeTable(t *testing.T) {
	n := newNodeOf(t, openRules, trackerTables(), roomForLongLists)
	n.project(0, 30_000)
	d := n.connect(0)
	open := func(from int) {
		for i := range 20 {
			d.open(`{"from": "task", "order": [["id", "asc"]], "limit": 1,
				"where": {"or": [["project", "=", 1], ["id", "=", {"param": "p"}]]}}`, from+i)
			n.wait(0)
		}
	}
	open(100)
	before := n.stats.HydrationWork
	open(200)
	n.expect("rows", d.rows(), 1)
	if reads := (n.stats.HydrationWork - before) / 20; reads > 300 {
		t.Errorf("an opening read %d rows", reads)
	}
}

func TestALongDriverGainsARowWithoutMakingAllItsRoutesAgain(t *testing.T) {
	n := newNodeOf(t, openRules, trackerTables(), roomForLongLists)
	n.project(0, 3000)
	n.insert("tag", 2000, func(i int) []int { return []int{i, -1} })
	d := n.connect(0)
	d.open(tagged, -1)
	n.wait(0)
	for i := range 100 {
		n.commit(n.op(row.Insert, "tag", 2000+i, -1))
	}
	n.expect("rows", d.rows(), 100)
	atMost(t, "work for a change among 2,000 tags", n.stats.RepairWork/100, 40)
	before := n.stats.RepairWork
	for i := range 100 {
		n.commit(n.op(row.Insert, "tag", 2100+i, -1), n.op(row.Delete, "tag", i, -1))
	}
	n.expect("rows", d.rows(), 100)
	atMost(t, "with a delete too", (n.stats.RepairWork-before)/100, 400)
}

func TestADriverWhoseRowsEachMakeManyRoutesDoesNotPileThemUp(t *testing.T) {
	n := newNodeOf(t, openRules, trackerTables())
	n.project(0, 3000)
	n.insert("notice", 1, func(int) []int { return []int{1, 1} })
	d := n.connect(0)
	id := d.open(`{"from": "task", "where": {"and": [["rank", "in", [1, 2, 3, 4, 5, 6, 7, 8, 9, 10]],
		{"exists": {"from": "notice", "on": {"value": "project"}, "where": ["id", "=", 1]}}]}}`, 0)
	n.wait(0)
	for i := range 1000 {
		n.commit(n.op(row.Update, "notice", 1, i%2))
	}
	n.expect("the query", d.states[id], protocol.QueryState{ID: id, State: protocol.Complete})
	n.expect("rows", d.rows(), 11)
	atMost(t, "bytes held", n.Memory(), 10_000)
}

func TestADriversRowThatKeepsItsJoinMakesNoReads(t *testing.T) {
	n := newNodeOf(t, openRules, trackerTables())
	n.project(0, 3)
	n.insert("tag", 300, func(i int) []int { return []int{1, 1000 + i} })
	d := n.connect(0)
	d.open(`{"from": "tag", "where": {"exists": {"from": "task", "on": {"id": "task"},
		"where": ["project", "=", {"param": "p"}]}}}`, 1)
	n.wait(0)
	n.expect("reads", n.readsOf(func() { n.commit(n.op(row.Update, "task", 1, 1, 77)) }), 0)
	n.expect("rows, and those sent", []int{d.rows(), d.last.PutCount}, []int{3 + 303, 1})
}

func TestADrivenListHearsNothingPastItsEndAndStillFollowsItsDriver(t *testing.T) {
	n := newNodeOf(t, openRules, trackerTables())
	n.project(0, 3000)
	n.insert("task", 1, func(int) []int { return []int{5000, 2, 1} })
	n.insert("notice", 1, func(int) []int { return []int{1, 1} })
	d := n.connect(0)
	d.open(`{"from": "task", "order": [["rank", "desc"]], "limit": 2,
		"where": {"exists": {"from": "notice", "on": {"value": "project"}, "where": ["id", "=", {"param": "p"}]}}}`, 1)
	n.wait(0)
	before := n.stats.RepairWork
	for i := range 100 {
		n.commit(n.op(row.Update, "task", i, 1, -i))
	}
	atMost(t, "work", n.stats.RepairWork-before, 8)
	n.commit(n.op(row.Update, "notice", 1, 2))
	n.commit(n.op(row.Insert, "task", 5001, 2, 0))
	n.expect("rows: two tasks and the notice", d.rows(), 3)
}

func TestALongScanWithoutARivalIsReadOnce(t *testing.T) {
	// The tasks from the top of the project down to the one that is wanted are 4,801, and those below its id are 2,399.
	for _, c := range []struct {
		test, what string
		most       int
	}{
		{`{"or": [["id", "<", {"param": "p"}], ["project", "!=", 1]]}`, "reads if only the order has an index", 4801 + 8},
		{`["id", "<", {"param": "p"}]`, "reads if the ids can be read and sorted instead", 2399 * 5 / 2},
	} {
		n := newNodeOf(t, openRules, trackerTables(), roomForLongLists)
		n.insert("task", 12_000, func(i int) []int { return []int{i, 1 + i%2, i} })
		for person := 190; person < 200; person++ {
			n.connect(person).open(`{"from": "task", "order": [["rank", "desc"]], "limit": 1, "where": {"or": [
				["project", "=", 3], {"and": [["project", "=", 1], `+c.test+`]}]}}`, 2001+2*person)
			n.reads = 0
			n.wait(0)
		}
		atMost(t, c.what, n.reads, c.most)
	}
}
