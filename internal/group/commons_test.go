package group

import (
	"fmt"
	"testing"
	"time"

	"github.com/levada-sync/levada/protocol"
)

// crowd connects users who each watch one notice.
func (n *node) crowd(users int) (devices []*device) {
	for i := range users {
		d := n.connect(1000 + i)
		d.open(notice, i)
		devices = append(devices, d)
	}
	n.wait(time.Second)
	return devices
}

func TestCostlyViewsOfALongTickHoldOnlyTheirOwnUsers(t *testing.T) {
	n := newNode(t, func(c *Config) { c.Budget.UserWork = 10_000 })
	modest := n.crowd(500)
	var greedy []*device
	for user := range 5 {
		d := n.connect(user)
		for i := range 50 { // each is under the budget of a view, and finds nothing to send
			d.open(scanAll, -1-50*user-i)
		}
		d.open(notice, 0) // which it shares, and cannot get set aside
		greedy = append(greedy, d)
	}
	n.wait(time.Second)

	before := n.views.Stats.TickWork
	n.advanceInserts("notice", 2000, func(i int) []int { return []int{i, i} })
	if work, most := n.views.Stats.TickWork-before, int64(10*n.config.Budget.View.TickWork); work > most {
		t.Errorf("the tick took %d, of the 500,000 that it could have; at most %d is fair", work, most)
	}
	n.Flush(n.now)
	for i, d := range modest {
		if d.position.Version != n.version || len(d.rows) != 1 {
			t.Fatalf("modest user %d waits at version %d with %d rows", i, d.position.Version, len(d.rows))
		}
	}
	for _, d := range greedy {
		n.expect("a greedy user is held", d.position.Version < n.version, true)
	}
	n.wait(time.Second)
	for _, d := range greedy {
		n.expect("a greedy user's version, rows and queries in the end",
			[]any{d.position.Version, len(d.rows), len(d.group.queries)}, []any{n.version, 1, 51})
	}
}

const firstNotices = `{"from": "notice", "where": ["id", ">", {"param": "p"}], "limit": 900}`

func TestUsersWhoHoldMuchShareOnePool(t *testing.T) {
	n := newNode(t, func(c *Config) { c.Budget.UserRows = 20_000 })
	n.insert("notice", 1000, func(i int) []int { return []int{i, i} })
	n.crowd(2000)
	var greedy []*device
	for user := range 10 {
		d := n.connect(user)
		for i := range 50 {
			d.open(firstNotices, -1-i)
		}
		n.wait(time.Minute)
		greedy = append(greedy, d)
	}
	n.expect("queries of the first, who was alone", len(greedy[0].group.queries), 44)
	if held, pool := n.sizes.total, 4*n.config.Budget.UserRows; held > pool*5/4 {
		t.Errorf("the users hold %d, with a pool of %d", held, pool)
	}
	late := n.connect(99)
	id := late.open(firstNotices, 0)
	n.wait(time.Second)
	n.expect("a newcomer's query", late.states[id].State, protocol.Complete)
}

func TestWhereAllUsersHoldMuchNoneIsRefused(t *testing.T) {
	n := newNode(t, func(c *Config) { c.Budget.UserRows = 20_000 })
	n.insert("notice", 1000, func(i int) []int { return []int{i, i} })
	for user := range 50 {
		d := n.connect(user)
		for i := range 10 {
			d.open(firstNotices, -1-i)
		}
		n.wait(time.Second)
	}
	n.expect("refusals", n.Stats.Refusals, 0)
}

func TestAUserWhoAsksForALargeViewAgainAndAgainIsPaced(t *testing.T) {
	n := newNode(t, func(c *Config) { c.Budget.View.Rows = 10_000 })
	n.insert("notice", 10_000, func(i int) []int { return []int{i, i} })
	n.crowd(500)
	const everything = `{"from": "notice"}`
	n.connect(1).open(everything, 0)
	n.wait(time.Second)
	before := n.Stats.Puts
	var d *device
	for range 100 {
		if d != nil {
			n.Leave(d.group)
		}
		d = n.connect(2)
		d.open(everything, 0)
		n.wait(time.Millisecond)
	}
	if sent := n.Stats.Puts - before; sent > 2*readBurst {
		t.Errorf("it was sent %d rows in 100 ms", sent)
	}
	other := n.connect(3)
	other.open(everything, 0)
	n.wait(0)
	n.expect("rows that another user has at once", len(other.rows), 10_000)
	n.wait(time.Second)
	n.expect("rows that it has itself in the end", len(d.rows), 10_000)
}

func TestABusyNodeOpensFirstWhatGroupsAreHeldForAndNothingThatWasClosed(t *testing.T) {
	n := newNode(t)
	n.project(1, 10)
	held, browsing := n.connect(1), n.connect(2)
	held.open(board, 1)
	n.wait(time.Second)
	var ids []uint32
	for i := range 100 {
		ids = append(ids, browsing.open(notice, i))
	}
	n.advanceInserts("member", 1, func(int) []int { return []int{1, 1} })
	n.openOne(Quick)
	n.expect("rows of the new member, after one opening", len(held.rows), 20)

	n.Strained = true
	n.Close(n.now, browsing.group, ids[1:])
	before := n.views.Stats.Opened
	n.wait(time.Second)
	n.expect("views opened, and the states of an open and a closed query",
		fmt.Sprint(n.views.Stats.Opened-before, browsing.states[0].State, browsing.states[1].State),
		fmt.Sprint(int64(1), protocol.Complete, protocol.Dropped))
}

func TestAFullNodeRefusesAndShedsAndThenRecovers(t *testing.T) {
	const limit = 16 << 20
	n := newNode(t, func(c *Config) {
		c.Budget.View.Arena, c.Budget.View.Rows, c.Budget.View.TickWork = limit, 50_000, 1<<20
	})
	var devices []*device
	for user := range 200 {
		devices = append(devices, n.connect(user))
		devices[user].open(`{"from": "notice"}`, 0)
	}
	n.wait(time.Second)
	n.advanceInserts("notice", 20_000, func(i int) []int { return []int{i, i} })
	n.wait(time.Second)
	shed := 0
	for _, d := range devices {
		switch refused := d.states[0].Code == protocol.OverBudget; {
		case d.ended != nil && d.ended.Code == protocol.Overloaded:
			shed++
		case d.position.Version != n.version || refused != (len(d.rows) == 0) || !refused && len(d.rows) != 20_000:
			t.Fatalf("a client that stayed has %d rows at version %d: %+v", len(d.rows), d.position.Version, d.states)
		}
		n.Leave(d.group)
	}
	if shed < 100 {
		t.Errorf("%d clients were shed, though their rows take several times the arena", shed)
	}
	n.wait(time.Second)
	d := n.connect(0)
	d.open(notice, 1)
	n.wait(time.Second)
	n.expect("rows of a client that comes afterwards", len(d.rows), 1)
}

func TestADebtorsGroupIsHeldOnlyForAWhile(t *testing.T) {
	n := newNode(t)
	n.project(1, 10)
	d := n.connect(1)
	list, closed := d.open(board, 1), d.open(notice, 1)
	n.wait(time.Second)
	n.Close(n.now, d.group, []uint32{closed})
	n.wait(n.config.Grace - time.Second)
	n.addReads(d.group.user, 10*readBurst)
	n.advanceInserts("member", 1, func(int) []int { return []int{1, 1} })
	n.openOne(Quick)
	for end := n.now + time.Second + longestWait; n.now <= end; { // and the worker for debtors never comes to it
		n.now = n.Flush(n.now)
	}
	n.expect("the states of the list and of the closed query",
		[]any{d.states[list].Code, d.states[closed].State}, []any{protocol.OverBudget, protocol.Dropped})
}

func TestNoUserTakesMuchOfManyShortTicks(t *testing.T) {
	n := newNode(t, func(c *Config) { c.Budget.View.TickWork, c.Budget.UserWork = 100_000, 200_000 })
	n.crowd(500)
	for user := range 5 {
		d := n.connect(user)
		for i := range 10 {
			d.open(fmt.Sprintf(`{"from": "notice", "where": {"or": [["value", "in", %s], ["value", "<", %d]]}}`,
				numbers(2000), -10*user-i), 0)
		}
	}
	n.wait(time.Second)
	for tick := range 50 { // each would take 40,000, which is not yet a long tick
		n.advanceInserts("notice", 50, func(i int) []int { return []int{1000 + 50*tick + i, 1} })
		n.now += 10 * time.Millisecond
		n.Flush(n.now)
	}
	if work := n.views.Stats.TickWork; work > 500_000 || n.Stats.SetAside == 0 {
		t.Errorf("half a second of ticks took %d, and %d views were set aside", work, n.Stats.SetAside)
	}
}

func TestAUserAtItsLimitCanStillOpenSmallQueries(t *testing.T) {
	n := newNode(t, func(c *Config) { c.Budget.UserRows, c.Budget.View.Rows = 3002, 5000 })
	n.insert("notice", 3000, func(i int) []int { return []int{i, i} })
	d := n.connect(1)
	for i := range 3 {
		d.open(`{"from": "notice", "where": ["id", ">", {"param": "p"}]}`, -1-i)
	}
	n.wait(time.Second)
	id := d.open(`{"from": "notice", "limit": 50}`, 0)
	n.wait(time.Second)
	n.expect("refusals, and the small query", []any{n.Stats.Refusals, d.states[id].State}, []any{1, protocol.Complete})
}
