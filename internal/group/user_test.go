package group

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/view"
	"github.com/levada-sync/levada/protocol"
)

// scanAll reads every notice, and keeps none.
const scanAll = `{"from": "notice", "where": ["value", "<", {"param": "p"}]}`

func numbers(n int) string {
	list := make([]string, n)
	for i := range list {
		list[i] = fmt.Sprint(-1 - i)
	}
	return "[" + strings.Join(list, ",") + "]"
}

// openOne runs the next opening of a worker, and reports whether there was one.
func (n *node) openOne(w Worker) bool {
	o := n.NextOpening(w)
	if o != nil {
		n.opener.Open(o)
		n.must(n.Opened([]*view.Opening{o}))
		n.Flush(n.now)
	}
	return o != nil
}

func TestAUsersCostlyQueriesDelayOnlyItsOwn(t *testing.T) {
	n := newNode(t)
	n.insert("notice", 10_000, func(i int) []int { return []int{i, i} })
	greedy, modest := n.connect(1), n.connect(2)
	n.wait(0)
	for i := range 500 {
		greedy.open(scanAll, -i)
	}
	for n.openOne(Quick) {
	}
	if reads := n.views.Stats.OpenReads; reads > readBurst+10_000 {
		t.Errorf("the quick workers read %d rows for one user", reads)
	}
	own, parkedByOther := modest.open(scanAll, -1000), modest.open(scanAll, -499)
	for n.openOne(Quick) {
	}
	for n.openOne(Costly) || n.openOne(Heavy) {
	}
	n.expect("views that wait out the rest", n.Stats.Parked > 400, true)
	n.Flush(n.now + time.Second)
	n.expect("the other user's costly queries",
		[]any{modest.states[own].State, modest.states[parkedByOther].State},
		[]any{protocol.Complete, protocol.Complete})

	n.Leave(greedy.group)
	n.expect("views that still wait", []int64{n.Stats.Opening, n.Stats.Parked}, []int{0, 0})
	again := n.connect(1)
	again.open(notice, 1)
	n.expect("quick openings for a user that came back to escape its debt", n.openOne(Quick), false)
}

func TestWhereEveryUsersQueryIsCostlyNoneIsInDebt(t *testing.T) {
	n := newNode(t, func(c *Config) { c.Budget.View.OpenReads = 2 * readBurst })
	n.insert("notice", readBurst+1000, func(i int) []int { return []int{i, i} })
	leftToDebtors := 0
	for person := range 30 {
		d := n.connect(person)
		id := d.open(scanAll, -person)
		for n.openOne(Quick) || n.openOne(Costly) {
		}
		leftToDebtors += count(n.Stats.Parked > 0)
		n.wait(50 * time.Millisecond)
		n.expect("its query", d.states[id].State, protocol.Complete)
	}
	if leftToDebtors == 0 || leftToDebtors > 2 {
		t.Errorf("%d of 30 users waited for the worker that rests; only the first should stand out", leftToDebtors)
	}
}

func TestAnArrivalWithACostlyQueryGivesUpItsTurn(t *testing.T) {
	n := newNode(t)
	n.insert("notice", 10_000, func(i int) []int { return []int{i, i} })
	d, loaded := n.connect(1), 0
	d.group.arriving.loaded = func() { loaded++ }
	d.open(scanAll, 0)
	n.openOne(Quick)
	n.expect("turns ended, and patches, while it is parked", []int{loaded, d.patches}, []int{1, 0})
	n.wait(time.Second)
	n.expect("and in the end", []int{loaded, d.patches}, []int{1, 1})
}

func TestOnAStrainedNodeAUserThatTakesMuchLosesItsCostlyQueries(t *testing.T) {
	for _, strained := range []bool{false, true} {
		n := newNode(t)
		greedy, modest := n.connect(1), n.connect(2)
		for i := range 50 {
			greedy.open(fmt.Sprintf(`{"from": "notice", "where": {"or": [["value", "in", %s], ["value", "<", %d]]}}`,
				numbers(2000), -i), 0)
		}
		modest.open(scanAll, 0)
		n.wait(0)
		n.Strained = strained
		for tick := range 100 {
			n.insert("notice", 10, func(i int) []int { return []int{10*tick + i, 1} })
			n.wait(50 * time.Millisecond)
		}
		left := len(greedy.group.queries)
		if len(modest.group.queries) != 1 || strained && left > 10 || !strained && left != 50 {
			t.Errorf("strained is %v, and the users have %d and %d queries left",
				strained, left, len(modest.group.queries))
		}
	}
}

func TestALongListThatChangesInEveryTickTakesLittleWork(t *testing.T) {
	const tasks = 15_000
	n := newNode(t, roomForLongLists)
	n.project(2, tasks)
	d := n.connect(0)
	d.open(preload, 1)
	n.connect(1).open(notice, 0)
	n.commit(n.op(row.Update, "task", 0, 1, tasks))
	n.commit(n.op(row.Update, "task", 1, 1, tasks))
	n.Strained = true
	for i := 2; i < 1000; i++ {
		n.commit(n.op(row.Update, "task", i, 1, -i), n.op(row.Insert, "tag", 2*i, -1), n.op(row.Delete, "task", tasks-i))
		n.expect("puts and deletes", []int{d.last.PutCount, d.last.DeleteCount}, []int{2, 2})
		if work := n.views.Effort(); work > 20 {
			t.Fatalf("a tick of three changes took the work of %d rows", work)
		}
		n.wait(5 * time.Millisecond)
	}
	n.expect("refusals and reopenings", n.Stats.Refusals+n.Stats.Reopenings, 0)
}

func TestWhatAQueryCostsBesidesRowsIsBudgeted(t *testing.T) {
	n := newNode(t)
	n.insert("notice", 5000, func(i int) []int { return []int{i, i} })
	for mention, text := range map[string]string{
		"reads over": `{"from": "notice", "where":
			{"or": [["value", "in", ` + numbers(2000) + `], ["value", "<", 0]]}}`,
		"watches over": `{"from": "notice", "limit": 100, "related": {"r": {"from": "notice", "limit": 1,
			"where": ["value", "in", [0, ` + numbers(100)[1:] + `]}}}`,
	} {
		d := n.connect(1)
		id := d.open(text, 0)
		n.wait(time.Second)
		if state := d.states[id]; state.Code != protocol.OverBudget || !strings.Contains(state.Message, mention) {
			t.Errorf("%s: %+v", mention, state)
		}
	}
}

func TestAUsersQueriesHaveABoundedWeight(t *testing.T) {
	n := newNode(t)
	heavy := `{"from": "notice", "where": ["id", "in", ` + numbers(2000) + `]}`
	var devices []*device
	for range 10 {
		d := n.connect(1)
		for range 100 {
			d.open(heavy, 0)
		}
		devices = append(devices, d)
	}
	u := n.users["1"]
	if n.Stats.Queries == 0 || n.Stats.Queries > MaxWeight/(2000*64) || n.Stats.Refusals != 1000-n.Stats.Queries {
		t.Errorf("%d queries were taken, and %d refused", n.Stats.Queries, n.Stats.Refusals)
	}
	for _, d := range devices {
		n.Leave(d.group)
	}
	n.expect("weight once they have left", u.weight, 0)
}

func TestClientsCannotMakeAChangeCostAnyNumberOfLookups(t *testing.T) {
	n := newNode(t)
	n.project(2, 1)
	d := n.connect(1)
	columns := []string{"id", "project", "rank"}
	for i := range 4 * 4 * 4 * 8 { // each joins and tests other columns
		var on, tests []string
		for place, column := range columns {
			if parent := i >> (2 * place) & 3; parent < 3 {
				on = append(on, fmt.Sprintf("%q: %q", column, columns[parent]))
			}
			if i>>(6+place)&1 == 1 {
				tests = append(tests, fmt.Sprintf(`[%q, "=", 1]`, column))
			}
		}
		for _, outer := range []string{"true", `["rank", "=", 1]`, `["project", "=", 1]`} {
			d.open(fmt.Sprintf(`{"from": "task", "where": {"and": [%s, {"exists": {"from": "task", "on": {%s},
				"where": {"and": [%s]}}}]}}`, outer, strings.Join(on, ","), strings.Join(tests, ",")), 0)
		}
		n.wait(0)
	}
	before := n.views.Stats.Lookups
	n.insert("task", 1, func(int) []int { return []int{1, 1, 1} })
	lookups := n.views.Stats.Lookups - before
	if lookups > 150 || !strings.Contains(fmt.Sprint(n.Refusals()), "sets of") {
		t.Errorf("one change took %d lookups; the refusals were %v", lookups, n.Refusals())
	}

	other := n.connect(0)
	i := slices.IndexFunc(d.queries, func(q protocol.Query) bool {
		return strings.Contains(d.states[q.ID].Message, "sets of")
	})
	id := other.open(string(d.queries[i].Query), 0)
	n.wait(time.Second)
	n.expect("another user's query that needs a further route", other.states[id].State, protocol.Complete)
	u := d.group.user
	n.Leave(d.group)
	n.expect("routes of the user who has left", u.routes, 0)
}
