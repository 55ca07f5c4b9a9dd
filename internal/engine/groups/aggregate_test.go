package groups

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	client "github.com/levada-sync/levada/client/replica"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/protocol"
)

func ofProject(rest string) string {
	return `{"from": "task", "where": ["project", "=", {"param": "p"}], ` + rest + `}`
}

// openAsSent opens a query as a real client would have sent it, and returns the function that answers it.
func (d *device) openAsSent(text string, param any) (answer func() string) {
	sent, err := json.Marshal(json.RawMessage(text))
	d.must(err)
	id := d.open(string(sent), param)
	q := d.queries[id]
	return func() string {
		compiled, err := d.replica.Compile(q.Query, q.Params, d.claims)
		d.must(err)
		compiled.Complete = d.states[id].State == protocol.Complete
		rows, err := json.Marshal(d.replica.Answer(compiled, nil))
		d.must(err)
		return string(rows)
	}
}

func TestAChangeCostsAnAggregateTheSameHoweverManyRowsItIsOf(t *testing.T) {
	const withTag = `{"from": "task", "where": {"and": [["project", "=", {"param": "p"}], {"exists": {"from": "tag", "on": {"task": "id"}}}]},
		"aggregate": ["count"]}`
	for _, c := range []struct {
		query string
		want  func(tasks int) string
	}{
		{ofProject(`"aggregate": ["count"]`), func(n int) string { return fmt.Sprintf(`[{"count":%d}]`, n-10) }},
		{ofProject(`"aggregate": ["count"], "limit": 20`), func(int) string { return `[{"count":20}]` }},
		{ofProject(`"aggregate": ["sum", "rank"]`), func(n int) string { return fmt.Sprintf(`[{"sum":"%d"}]`, n*(n-1)/2-45) }},
		{ofProject(`"aggregate": ["min", "rank"], "group": ["project"]`), func(int) string { return `[{"project":1,"min":10}]` }},
		{withTag, func(n int) string { return fmt.Sprintf(`[{"count":%d}]`, n-10) }},
	} {
		var costs []string
		for _, tasks := range []int{100, 30_000} {
			n := newNode(t)
			n.project(2, tasks)
			d := n.connect(0)
			answer := d.openAsSent(c.query, 1)
			n.connect(1).openAsSent(c.query, 1)
			n.wait(time.Minute)
			n.expect("views: the aggregate, and a gate for each member", n.stats.Views, 1+2)
			atMost(t, "bytes sent", len(d.last.Puts), 64)
			reads := n.readsOf(func() {
				for task := range 10 {
					n.commit(n.op(row.Delete, "task", task))
				}
			})
			n.expect(c.query, answer(), c.want(tasks))
			costs = append(costs, fmt.Sprint(reads, " reads and ", n.stats.RepairWork, " work"))
		}
		if costs[0] != costs[1] {
			t.Errorf("%s took %s of 100 rows, and %s of 30,000", c.query, costs[0], costs[1])
		}
	}
}

// The worst case of a max or a capped count is that the rows which it knows of keep leaving.
func TestAnAggregateIsSeldomReadAgain(t *testing.T) {
	for _, query := range []string{ofProject(`"aggregate": ["max", "rank"]`), ofProject(`"aggregate": ["count"], "limit": 100`)} {
		const tasks, deletes = 30_000, 1000
		n := newNode(t)
		n.project(1, tasks)
		answer := n.connect(0).openAsSent(query, 1)
		n.wait(time.Minute)
		for i := range deletes {
			n.commit(n.op(row.Delete, "task", tasks-1-i))
		}
		if got := answer(); got != `[{"max":28999}]` && got != `[{"count":100}]` {
			t.Errorf("%s gives %s", query, got)
		}
		atMost(t, "work for one delete, on average", n.stats.RepairWork/deletes, 300)
	}
}

func TestACappedCountReadsLittleMoreThanItsCap(t *testing.T) {
	n := newNode(t)
	n.project(1, 30_000)
	d := n.connect(0)
	atMost(t, "reads", n.readsOf(func() { d.openAsSent(ofProject(`"aggregate": ["count"], "limit": 100`), 1); n.wait(0) }), 250)
}

// The lookup begins with a scan, which finds the tag of task 5. It then starts again with a union, whose branches both have it.
func TestARowThatALookupGivesAgainIsCountedOnce(t *testing.T) {
	n := newNodeOf(t, openRules, trackerTables())
	n.project(1, 30_000)
	answer := n.connect(0).openAsSent(`{"from": "tag", "aggregate": ["count"],
		"where": {"or": [["task", "=", {"param": "p"}], ["label", "=", {"param": "p"}]]}}`, 5)
	atMost(t, "reads", n.readsOf(func() { n.wait(time.Minute) }), 300)
	n.expect("the answer", answer(), `[{"count":30}]`)
}

func TestHiddenRowsAreNotCountedAndSendNothing(t *testing.T) {
	n := newNode(t)
	n.project(1, 5)
	d := n.connect(0)
	answer := d.openAsSent(`{"from": "task", "group": ["project"], "aggregate": ["count"]}`, nil)
	n.wait(time.Minute)
	patches := d.patches
	n.insert("task", 2000, func(i int) []int { return []int{100 + i, 2 + i, 0} }) // more groups than the budget allows
	n.expect("the answer, and further patches", []any{answer(), d.patches - patches}, []any{`[{"project":1,"count":5}]`, 0})

	n.commit(n.op(row.Insert, "member", 2, 0))
	n.expect("after a grant", answer(), `[{"project":1,"count":5},{"project":2,"count":1}]`)
	n.commit(n.op(row.Delete, "member", 1, 0))
	n.expect("after a revocation", answer(), `[{"project":2,"count":1}]`)
}

// A gate's answer comes from rows that the user may not be able to read.
func TestACountOfNoRowsDoesNotTellWhatAGateHasFound(t *testing.T) {
	n := newNodeOf(t, `{"task": {"read": `+isMember+`}}`, trackerTables())
	n.commit(n.op(row.Insert, "member", 1, 0))
	member, other := n.connect(0), n.connect(1)
	for _, d := range []*device{member, other} {
		d.open(ofProject(`"aggregate": ["count"]`), 1)
	}
	n.wait(time.Minute)
	n.expect("the member's patch", member.last.Append(nil), other.last.Append(nil))
}

func TestTooManyGroupsAreOverBudget(t *testing.T) {
	n := newNode(t)
	n.notices(2000)
	d := n.connect(0)
	id := d.open(`{"from": "notice", "group": ["value"], "aggregate": ["count"]}`, nil)
	n.wait(time.Minute)
	n.expect("refusal", d.states[id].Code, protocol.OverBudget)
	n.expect("the advice fits", strings.Contains(d.states[id].Message, "No limit bounds the groups of notice"), true)
}

func TestASecretColumnCannotBeAggregated(t *testing.T) {
	n := newNodeOf(t, `{"notice": {"read": true, "secret": ["value"]}}`, trackerTables())
	d := n.connect(0)
	for _, rest := range []string{`"aggregate": ["max", "value"]`, `"aggregate": ["count"], "group": ["value"]`} {
		id := d.open(`{"from": "notice", `+rest+`}`, nil)
		if n.wait(time.Minute); !strings.Contains(d.states[id].Message, "is secret") {
			t.Errorf("%s: %+v", rest, d.states[id])
		}
	}
}

func TestAPendingWriteMovesAnAggregateOnceInTheGoClient(t *testing.T) {
	n := newNode(t)
	n.project(1, 100)
	d := n.connect(0)
	d.open(board, 1) // which holds the tasks from 50 on
	count, sum := d.openAsSent(ofProject(`"aggregate": ["count"]`), 1), d.openAsSent(ofProject(`"aggregate": ["sum", "rank"]`), 1)
	capped, least := d.openAsSent(ofProject(`"aggregate": ["count"], "limit": 9`), 1), d.openAsSent(ofProject(`"aggregate": ["min", "rank"]`), 1)
	n.wait(time.Minute)
	all := func() string { return count() + sum() + capped() + least() }
	n.expect("at first", all(), `[{"count":100}][{"sum":"4950"}][{"count":9}][{"min":0}]`)

	var ops []protocol.Op
	n.must(json.Unmarshal([]byte(`[{"insert": "task", "row": {"id": 200, "project": 1, "rank": -50}},
		{"insert": "task", "row": {"id": 201, "project": 1, "rank": 1}}, {"insert": "task", "row": {"id": 202, "project": 2, "rank": 1}},
		{"delete": "task", "row": {"id": 99}}, {"update": "task", "row": {"id": 98, "rank": 100}}]`), &ops))
	for _, op := range ops {
		n.must(d.replica.Try(nil, func(tx *client.Tx) error { return tx.Apply(op) }))
	}
	const after = `[{"count":101}][{"sum":"4804"}][{"count":9}][{"min":-50}]`
	n.expect("while they are pending", all(), after)
	n.commit(n.op(row.Insert, "task", 200, 1, -50), n.op(row.Insert, "task", 201, 1, 1), n.op(row.Insert, "task", 202, 2, 1),
		n.op(row.Delete, "task", 99), n.op(row.Update, "task", 98, 1, 100))
	n.expect("once they are saved", all(), after)
}

func TestACountForEachRowOfAListKeepsNoMoreThanAWindow(t *testing.T) {
	const tasks = 400
	memory := func(related string) int64 {
		n := newNode(t)
		n.project(1, tasks)
		n.connect(0).openAsSent(ofProject(`"related": {"tags": {"from": "tag", "on": {"task": "id"}`+related+`}}`), 1)
		n.wait(time.Minute)
		return n.stats.Memory
	}
	rows := memory("")
	atMost(t, "bytes for counts, beside those for one row each", memory(`, "aggregate": ["count"]`), rows+10*tasks)
	atMost(t, "and for sums", memory(`, "aggregate": ["sum", "label"]`), rows+10*tasks)
}

func TestACountAtItsCapIsInDoubtWhilePendingWritesTakeMoreRowsThanTheyAdd(t *testing.T) {
	n := newNode(t)
	n.project(1, 5)
	d := n.connect(0)
	d.open(board, 1)
	text, err := json.Marshal(json.RawMessage(ofProject(`"aggregate": ["count"], "limit": 5`)))
	n.must(err)
	opened := d.queries[d.open(string(text), 1)]
	n.wait(time.Minute)
	capped, err := d.replica.Compile(opened.Query, opened.Params, d.claims)
	n.must(err)
	isInDoubtAfter := func(write string) bool {
		var op protocol.Op
		n.must(json.Unmarshal([]byte(write), &op))
		n.must(d.replica.Try(nil, func(tx *client.Tx) error { return tx.Apply(op) }))
		return d.replica.InDoubt(capped, d.replica.Answer(capped, nil))
	}
	n.expect("after an update", isInDoubtAfter(`{"update": "task", "row": {"id": 1, "rank": 9}}`), false)
	n.expect("after a delete", isInDoubtAfter(`{"delete": "task", "row": {"id": 0}}`), true)
	n.expect("and an insert", isInDoubtAfter(`{"insert": "task", "row": {"id": 7, "project": 1, "rank": 1}}`), false)
}
