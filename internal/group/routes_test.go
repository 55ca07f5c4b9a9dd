package group

import (
	"testing"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/protocol"
)

func withRules(t *testing.T, rules string) func(*Config) {
	return func(c *Config) {
		parsed, err := query.ParseRules(c.Epoch.Schema, []byte(rules))
		if err != nil {
			t.Fatal(err)
		}
		c.Compiler = query.NewCompiler(c.Epoch.Schema, parsed)
	}
}

func TestAChangedRowReachesOnlyTheListsThatItsChildrenPutItIn(t *testing.T) {
	for reads, want := range map[int]int64{0: 1, 1: 100} { // with too few reads it reaches them all
		n := newNode(t, func(c *Config) { c.Budget.View.ViaReads = reads })
		n.project(1, 100)
		n.insert("notice", 100, func(i int) []int { return []int{i, i} })
		d := n.connect(0)
		for value := range 100 {
			d.open(`{"from": "task", "order": [["rank", "desc"]], "limit": 1, "where": {"and": [["project", "=", 1],
				{"exists": {"from": "notice", "on": {"id": "id"}, "where": ["value", "=", {"param": "p"}]}}]}}`, value)
		}
		n.wait(0)
		before := n.views.Stats.Updates
		n.commit(n.op(row.Update, "task", 50, 1, 2000))
		n.expect("updates", n.views.Stats.Updates-before, want)
		n.expect("rows", len(d.rows), 200)
	}
}

func TestAnOpenerLearnsThatARouteIsNotWorthItsReads(t *testing.T) {
	n := newNode(t, withRules(t, `{"task": {"read": true}, "tag": {"read": true}}`), roomForLongLists)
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
	before := n.views.Stats.OpenReads
	open(200)
	n.expect("rows", len(d.rows), 1)
	if reads := (n.views.Stats.OpenReads - before) / 20; reads > 300 {
		t.Errorf("an opening read %d rows", reads)
	}
}

func TestALongDriverGainsARowWithoutMakingAllItsRoutesAgain(t *testing.T) {
	n := newNode(t, withRules(t, `{"task": {"read": true}, "tag": {"read": true}}`), roomForLongLists,
		func(c *Config) { c.Budget.View.TickWork = 100_000 })
	n.project(0, 3000)
	n.insert("tag", 2000, func(i int) []int { return []int{i, -1} })
	d := n.connect(0)
	d.open(tagged, -1)
	n.wait(0)
	var work int
	for i := range 100 {
		n.commit(n.op(row.Insert, "tag", 2000+i, -1))
		work += n.views.Effort()
	}
	n.expect("rows", len(d.rows), 100)
	if work/100 > 40 {
		t.Errorf("a change among 2,000 tags took %d work", work/100)
	}
	work = 0
	for i := range 100 {
		n.commit(n.op(row.Insert, "tag", 2100+i, -1), n.op(row.Delete, "tag", i, -1))
		work += n.views.Effort()
	}
	n.expect("rows", len(d.rows), 100)
	if work/100 > 400 {
		t.Errorf("with a delete too, it took %d work", work/100)
	}
}

func TestADriverWhoseRowsEachMakeManyRoutesDoesNotPileThemUp(t *testing.T) {
	n := newNode(t, withRules(t, `{"task": {"read": true}, "notice": {"read": true}}`))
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
	n.expect("rows", len(d.rows), 11)
}

func TestADriversRowThatKeepsItsJoinMakesNoReads(t *testing.T) {
	n := newNode(t, withRules(t, `{"task": {"read": true}, "tag": {"read": true}}`))
	n.project(0, 3)
	n.insert("tag", 300, func(i int) []int { return []int{1, 1000 + i} })
	d := n.connect(0)
	d.open(`{"from": "tag", "where": {"exists": {"from": "task", "on": {"id": "task"},
		"where": ["project", "=", {"param": "p"}]}}}`, 1)
	n.wait(0)
	before := n.views.Stats.TickWork
	n.commit(n.op(row.Update, "task", 1, 1, 77))
	n.expect("rows", len(d.rows), 3+303)
	n.expect("work: a look from the driver, and one from each tag", n.views.Stats.TickWork-before, 1+301)
}

func TestADrivenListJoinsACrowdAndStillFollowsItsDriver(t *testing.T) {
	n := newNode(t, withRules(t, `{"task": {"read": true}, "notice": {"read": true}}`))
	n.project(0, 3000)
	n.insert("task", 1, func(int) []int { return []int{5000, 2, 1} })
	n.insert("notice", 1, func(int) []int { return []int{1, 1} })
	d := n.connect(0)
	d.open(`{"from": "task", "order": [["rank", "desc"]], "limit": 2,
		"where": {"exists": {"from": "notice", "on": {"value": "project"}, "where": ["id", "=", {"param": "p"}]}}}`, 1)
	n.wait(0)
	before := n.views.Stats.TickWork
	for i := range 100 {
		n.commit(n.op(row.Update, "task", i, 1, -i))
	}
	n.expect("work", n.views.Stats.TickWork-before, 8)
	n.commit(n.op(row.Update, "notice", 1, 2))
	n.commit(n.op(row.Insert, "task", 5001, 2, 0))
	n.expect("rows: two tasks and the notice", len(d.rows), 3)
}

func TestAMergedScanStopsLookingOnceTheOthersHaveFilledTheList(t *testing.T) {
	n := newNode(t, withRules(t, `{"task": {"read": true}}`))
	n.insert("task", 2000, func(i int) []int { return []int{i, 1 + i%2, i} })
	d := n.connect(0)
	d.open(`{"from": "task", "order": [["rank", "desc"]], "limit": 10, "where": {"and": [["project", "in", [1, 2]],
		{"or": [["project", "<", 2], ["id", "<", {"param": "p"}]]}]}}`, 5)
	n.wait(0)
	n.expect("rows", len(d.rows), 10)
	if n.views.Stats.OpenReads > 50 {
		t.Errorf("it read %d rows", n.views.Stats.OpenReads)
	}
}

func TestALongScanWithoutARivalIsReadOnce(t *testing.T) {
	n := newNode(t, withRules(t, `{"task": {"read": true}}`), roomForLongLists)
	n.insert("task", 12_000, func(i int) []int { return []int{i, 1 + i%2, i} })
	for person := range 200 {
		n.connect(person).open(`{"from": "task", "order": [["rank", "desc"]], "limit": 1, "where": {"or": [
			["project", "=", 3], {"and": [["project", "=", 1], ["id", "<", {"param": "p"}]]}]}}`, 2001+2*person)
		n.views.Stats.OpenReads = 0
		n.wait(0)
	}
	n.expect("the last one's reads: two seeks, and the tasks down to its own", n.views.Stats.OpenReads, 2+4801)
}
