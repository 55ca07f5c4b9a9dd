package groups

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/protocol"
)

const firstNotices = `{"from": "notice", "where": ["id", ">", {"param": "p"}], "limit": 900}`

func TestAQueryOverBudgetIsRefusedAlone(t *testing.T) {
	n := newNode(t)
	n.project(1, 900)
	d := n.connect(0)
	small := d.open(board, 1)
	growing := d.open(`{"from": "task", "where": ["project", "=", {"param": "p"}]}`, 1)
	large := d.open(preload, 1)
	unknown := d.open(`{"from": "secrets"}`, 1)
	n.wait(0)
	n.expect("codes", []any{d.states[growing].Code, d.states[large].Code, d.states[unknown].Code},
		[]any{"", protocol.OverBudget, protocol.BadQuery})
	if message := d.states[large].Message; !strings.Contains(message, "over 1000 rows") {
		t.Errorf("the refusal does not name the budget: %s", message)
	}

	n.insert("task", 2000, func(i int) []int { return []int{1000 + i, 1, -1} })
	n.expect("states once it has grown", []any{d.states[small].State, d.states[growing].State},
		[]any{protocol.Complete, protocol.Refused})
	n.expect("rows", d.rows(), 100)
}

func TestAUserOverBudgetLosesOnlyTheQueryTooMany(t *testing.T) {
	n := newNode(t)
	n.project(2, 200)
	greedy, other := n.connect(0), n.connect(1)
	first := greedy.open(board, 1)
	n.wait(0)
	n.config.Limits.UserBytes = greedy.report().Bytes * 3 / 2
	second, others := greedy.open(board, 1), other.open(board, 1)
	tab := n.connect(0)
	third := tab.open(board, 1)
	n.wait(0)
	n.expect("its first query, its second, that of its other client, and another user's",
		[]any{greedy.states[first].State, greedy.states[second].Code, tab.states[third].Code, other.states[others].State},
		[]any{protocol.Complete, protocol.OverBudget, protocol.OverBudget, protocol.Complete})
}

func TestAUserWhoseRowsGrowPastItsBudgetLosesItsLargestQuery(t *testing.T) {
	n := newNode(t, roomForLongLists, func(c *Config) { c.Limits.UserBytes = 100_000 })
	d := n.connect(1)
	small, all := d.open(notice, 1), d.open(`{"from": "notice"}`, 0)
	n.wait(0)
	for batch := range 50 {
		n.insert("notice", 100, func(i int) []int { return []int{100*batch + i, 0} })
	}
	n.expect("the two queries", []any{d.states[small].State, d.states[all].Code}, []any{protocol.Complete, protocol.OverBudget})
}

func TestAUserAtItsLimitCanStillOpenSmallQueries(t *testing.T) {
	n := newNode(t)
	n.notices(1000)
	d := n.connect(1)
	d.open(firstNotices, -1)
	n.wait(time.Second)
	n.config.Limits.UserBytes = d.report().Bytes * 5 / 2
	d.open(firstNotices, -2)
	d.open(firstNotices, -3)
	n.wait(time.Second)
	id := d.open(`{"from": "notice", "limit": 50}`, 0)
	n.wait(time.Second)
	n.expect("refusals, and the small query", []any{n.Stats.Refusals, d.states[id].State}, []any{1, protocol.Complete})
}

func TestAUsersQueriesHaveABoundedWeight(t *testing.T) {
	const limit = 8 << 20
	n := newNode(t, func(c *Config) { c.Limits.UserBytes = limit })
	heavy := `{"from": "notice", "where": ["id", "in", ` + numbers(2000) + `]}`
	var devices []*device
	for range 10 {
		d := n.connect(1)
		for range 100 {
			d.open(heavy, 0)
		}
		devices = append(devices, d)
		n.wait(0)
	}
	if n.Stats.Queries == 0 || n.Stats.Queries > limit/(2000*64) || n.Stats.OverBudget != 1000-n.Stats.Queries {
		t.Errorf("%d queries were taken, and %d refused", n.Stats.Queries, n.Stats.OverBudget)
	}
	for _, d := range devices {
		d.group.Leave()
	}
	n.expect("bytes once they have left", []int{devices[0].report().Bytes, n.Memory()}, []int{0, 0})
}

func TestATabThatFillsItsUsersLimitsLosesItsOwnQueries(t *testing.T) {
	for _, filler := range []string{firstNotices, `{"from": "notice", "where": ["id", "in", ` + numbers(2000) + `]}`} {
		n := newNode(t, func(c *Config) { c.Limits.UserBytes = 8 << 20 })
		n.notices(1000)
		tab := n.connect(1)
		for range 200 {
			tab.open(filler, -1)
			n.wait(0)
		}
		refusals, phone := n.Stats.Refusals, n.connect(1)
		for i := range 5 {
			phone.open(firstNotices, i)
		}
		n.wait(time.Second)
		n.expect("the tab was refused before and after, and the phone's complete queries",
			[]any{refusals > 0, n.Stats.Refusals > refusals, phone.complete()}, []any{true, true, 5})
		atMost(t, "bytes of the user", phone.report().Bytes, n.config.Limits.UserBytes)
	}
}

// A client that does not read is never answered, so none of its rows counts as sent.
func TestAUserWhoseQueriesAreNeverAnsweredCannotFillTheNode(t *testing.T) {
	n := newNode(t, func(c *Config) { c.Limits.UserBytes, c.Limits.NodeBytes = 1<<20, 32<<20 })
	n.notices(1000)
	d := n.connect(1)
	d.busy = true
	for i := range 500 {
		d.open(firstNotices, -1-i)
	}
	most := 0
	for n.step() {
		most = max(most, n.Memory())
	}
	atMost(t, "the most bytes held", most, 6<<20)
}

// The node has memory to spare. Each of the user's clients asks for many times its budget, and gets no patch for now.
func TestQueriesCountAgainstTheirUserAsTheyBecomeReady(t *testing.T) {
	const limit = 1 << 20
	for _, clients := range []int{1, 20} {
		for _, connected := range []bool{false, true} {
			n := newNode(t, func(c *Config) { c.Limits.UserBytes, c.Limits.NodeBytes = limit, 1<<40 })
			n.notices(1000)
			var devices []*device
			for range clients {
				d := n.connect(1)
				if devices = append(devices, d); connected {
					n.wait(time.Second)
				}
				d.busy = true
			}
			for i := range 200 {
				devices[i%clients].open(firstNotices, -1-i)
			}
			most := 0
			for n.step() {
				most = max(most, n.Memory())
			}
			n.wait(time.Minute)
			complete := 0
			for _, d := range devices {
				d.busy = false
				n.wait(5 * time.Second)
			}
			for _, d := range devices {
				for id := range uint32(len(d.queries)) {
					if d.states[id].Code == protocol.Overloaded { // as a client does
						d.open(firstNotices, -1)
						n.wait(time.Second)
					}
				}
			}
			for _, d := range devices {
				complete += d.complete()
			}
			atMost(t, "the most bytes held", most, 4*limit)
			n.expect("it has what fits, and the rest is over budget",
				[]any{complete >= 10, n.Stats.OverBudget}, []any{true, 200 - complete})
		}
	}
}

// No audit counts these rows, since the client does not read. The node's memory as a whole does not grow meanwhile.
func TestAUsersMemoryIsBoundedThoughOthersLeave(t *testing.T) {
	const limit = 1 << 20
	n := newNodeOf(t, openRules, trackerTables(), func(c *Config) { c.Limits.UserBytes, c.Limits.NodeBytes = limit, 32*limit })
	n.notices(1000)
	var others []*device
	for person := range 90 {
		others = append(others, n.connect(1+person))
		others[person].open(firstNotices, -1-person)
		others[person].open(firstNotices, -1000-person)
	}
	d := n.connect(0)
	for i := range 200 {
		d.open(`{"from": "task", "where": ["id", ">", {"param": "p"}]}`, -1-i)
	}
	n.wait(time.Second)
	d.busy = true
	for i, other := range others {
		other.group.Leave()
		n.insert("task", 10, func(j int) []int { return []int{10*i + j, 0, 0} })
		if held := d.report().Memory; held > 5*limit {
			t.Fatalf("the user holds %d bytes", held)
		}
	}
}

func TestWhatAQueryCostsBesidesRowsIsCharged(t *testing.T) {
	n := newNode(t)
	n.notices(5000)
	cost := func(text string) (work time.Duration, memory int) {
		d, before := n.connect(n.clients), n.work()
		d.open(text, 0)
		n.wait(0)
		n.expect("complete queries", d.complete(), 1)
		return n.work() - before, d.report().Memory
	}
	plain, _ := cost(scanAll)
	var tests []string
	for i := range 200 {
		tests = append(tests, fmt.Sprintf(`["value", "in", %s, %d]]`, strings.TrimSuffix(numbers(10), "]"), -100-i))
	}
	if long, _ := cost(`{"from": "notice", "where": {"or": [` + strings.Join(tests, ",") +
		`, ["value", "<", 0]]}}`); long < 10*plain {
		t.Errorf("testing each row against 200 lists is charged as %v, and against two values as %v", long, plain)
	}
	const first = `{"from": "notice", "limit": 100%s}`
	_, bare := cost(fmt.Sprintf(first, ""))
	_, related := cost(fmt.Sprintf(first, `, "related": {"none": {"from": "notice", "on": {"value": "id"}, "where": ["id", "<", 0]}}`))
	if related < bare+100*16 {
		t.Errorf("100 rows are charged as %d bytes, and with an empty relation and a route for each as %d", bare, related)
	}
}

func TestClientsCannotMakeAChangeCostAnyNumberOfLookups(t *testing.T) {
	n := newNode(t)
	n.project(2, 1)
	d := n.connect(1)
	columns := []string{"id", "project", "rank"}
	for i := range 4 * 4 * 4 * 4 { // each joins and tests other columns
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
	n.expect("complete queries, and whether the index has declined some", []any{d.complete(), n.stats.Polled > 0},
		[]any{len(d.queries), true})
	atMost(t, "reads for a change", n.readsOf(func() { n.advance(n.op(row.Insert, "task", 2, 1, 1)) }), 2*len(d.queries))

	other := n.connect(0)
	other.open(`{"from": "task", "where": ["rank", "=", 77], "order": [["project", "desc"]], "limit": 1}`, 0)
	n.wait(time.Second)
	n.commit(n.op(row.Insert, "task", 1, 1, 77))
	n.expect("rows of another user, whose query needs a further route", other.rows(), 1)
	d.group.Leave()
	other.group.Leave()
	late := n.connect(0)
	late.open(string(other.queries[0].Query), 0)
	n.wait(0)
	n.expect("views that are polled once the first user has left", n.stats.Polled, 0)
}

func TestUsersWhoFillTheNodeLoseOnlyTheirOwnQueries(t *testing.T) {
	const limit = 16 << 20
	n := newNode(t, func(c *Config) { c.Limits.NodeBytes = limit })
	n.notices(1000)
	modest := n.crowd(2000)
	for user := range 10 {
		d := n.connect(user)
		for i := range 50 {
			d.open(firstNotices, -1-50*user-i)
		}
		n.wait(time.Second)
		if user == 0 {
			n.expect("queries of the first, who was alone", d.complete(), 50)
		}
		atMost(t, "bytes held", n.Memory(), limit)
	}
	late := n.connect(99)
	late.open(firstNotices, 0)
	n.wait(time.Second)
	for _, d := range append(modest, late) {
		n.expect("complete queries of a modest user", d.complete(), 1)
	}
	n.expect("the others were refused as overloaded", n.Stats.Overloaded > 100, true)
}

func TestWhereAllUsersRetainMuchNoneIsRefused(t *testing.T) {
	n := newNode(t)
	n.notices(1000)
	for user := range 50 {
		d := n.connect(user)
		for i := range 10 {
			d.open(firstNotices, -1-10*user-i)
		}
		n.wait(time.Second)
	}
	n.expect("refusals", n.Stats.Refusals, 0)
}

func TestAFullNodeRefusesAndShedsAndThenRecovers(t *testing.T) {
	const limit, notices = 4 << 20, 5000
	n := newNode(t, roomForLongLists, func(c *Config) { c.Limits.NodeBytes = limit })
	var devices []*device
	for user := range 100 {
		devices = append(devices, n.connect(user))
		devices[user].open(`{"from": "notice", "where": ["id", ">", {"param": "p"}]}`, -1-user)
	}
	n.wait(time.Second)
	n.advance(n.ops(row.Insert, "notice", notices, func(i int) []int { return []int{i, i} })...)
	most := 0
	for n.step() {
		most = max(most, n.Memory())
	}
	atMost(t, "the most bytes held, with the view that went past the limit", most, limit+100*notices)
	n.wait(time.Second)
	shed := 0
	for _, d := range devices {
		refused := d.states[0].Code == protocol.Overloaded
		if shed += int(bit(refused)); !d.isCurrent() || d.rows() != notices*int(bit(!refused)) {
			t.Fatalf("a client has %d rows at version %d: %+v", d.rows(), d.position.Version, d.states)
		}
		d.group.Leave()
	}
	if shed < 50 || shed == len(devices) {
		t.Errorf("%d of 100 queries were shed", shed)
	}
	d := n.connect(0)
	d.open(`{"from": "notice"}`, 0)
	n.wait(time.Second)
	n.expect("rows of a client that comes afterwards", d.rows(), notices)
}

func TestViewsThatArePartWayThroughCountAgainstTheNodesMemory(t *testing.T) {
	const limit, notices = 2 << 20, 20_000
	n := newNode(t, roomForLongLists, func(c *Config) { c.Limits.NodeBytes = limit })
	n.notices(notices)
	for user := range 100 {
		n.connect(user).open(`{"from": "notice", "where": ["id", ">", {"param": "p"}]}`, -1-user)
	}
	before := n.reads
	n.runUntil(func() bool { return n.Stats.Overloaded > 0 })
	const leastRowBytes = 16
	atMost(t, "rows read before the first query is refused", n.reads-before, limit/leastRowBytes)
}
