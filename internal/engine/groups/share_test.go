package groups

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/protocol"
)

const noticesBelow = `{"from": "notice", "where": ["id", "<", {"param": "p"}]}`

// race has a user open queries for so many notices each, with room for about 1,000. Only those of the quick size are ready, until
// the node is unstuck.
func race(t *testing.T, quick int) (n *node, d, tab *device) {
	n = newNode(t)
	n.notices(1000)
	other := n.connect(2)
	other.open(`{"from": "notice"}`, 0)
	n.wait(time.Second)
	other.group.user.recount()
	n.config.Limits.UserBytes = other.report().Bytes
	n.connect(3).open(noticesBelow, quick)
	d, tab = n.connect(1), n.connect(1)
	n.wait(time.Second)
	n.stuck = hydrations
	return n, d, tab
}

func (d *device) openTogether(sizes []int) {
	for _, size := range sizes {
		q := protocol.Query{ID: uint32(len(d.queries)), Query: []byte(noticesBelow), Params: query.Values{"p": fmt.Append(nil, size)}}
		d.queries = append(d.queries, q)
	}
	d.group.Open(d.queries[len(d.queries)-len(sizes):])
}

func TestTheLargestOfQueriesOpenedTogetherIsRefusedWhicheverIsReadyFirst(t *testing.T) {
	for _, sizes := range [][]int{{600, 700}, {700, 600}, {10, 995}, {400, 450, 420}} {
		for _, quick := range sizes {
			n, d, _ := race(t, quick)
			d.openTogether(sizes)
			n.wait(time.Second)
			n.unstick()
			n.wait(time.Second)
			for id, size := range sizes {
				want := protocol.Complete
				if size == slices.Max(sizes) {
					want = protocol.Refused
				}
				n.expect(fmt.Sprint("of ", sizes, " with ", quick, " first, the query for ", size), d.states[uint32(id)].State, want)
			}
		}
	}
}

func TestTheOrderOfOpeningDecidesWhichQueriesAreKeptWhicheverIsReadyFirst(t *testing.T) {
	for _, c := range []struct {
		sizes, kept []int
		onTab       int // the place of the query that another client opens, or -1
	}{
		{[]int{700, 600}, []int{700}, -1},
		{[]int{700, 600}, []int{700}, 1},
		{[]int{600, 700}, []int{600}, 0},
		{[]int{500, 190, 400, 200}, []int{500, 190, 200}, -1},
		{[]int{500, 190, 400, 200}, []int{500, 190, 200}, 2},
		{[]int{600, 350, 100}, []int{350, 100}, 2}, // the first client has over twice as much
	} {
		for _, quick := range c.sizes {
			n, d, tab := race(t, quick)
			var isKept []func() bool
			for i, size := range c.sizes {
				on := map[bool]*device{false: d, true: tab}[i == c.onTab]
				id := on.open(noticesBelow, size)
				isKept = append(isKept, func() bool { return on.states[id].State == protocol.Complete })
				n.wait(time.Second)
			}
			n.unstick()
			n.wait(3 * time.Second)
			var kept []int
			for i, size := range c.sizes {
				if isKept[i]() {
					kept = append(kept, size)
				}
			}
			n.expect(fmt.Sprint("of ", c, " with ", quick, " first, those that are kept, and refusals"),
				[]any{kept, n.Stats.OverBudget}, []any{c.kept, len(c.sizes) - len(c.kept)})
		}
	}
}

func TestAQueryThatFitsDoesNotWaitForAnEarlierOne(t *testing.T) {
	n, d, _ := race(t, 600)
	d.open(noticesBelow, 700)
	d.open(noticesBelow, 600)
	n.wait(time.Second)
	n.expect("rows", d.rows(), 600)
	n.unstick()
}

func TestAQueryThatWaitsForItsTurnStallsNothingElse(t *testing.T) {
	n, d, tab := race(t, 600)
	slow := tab.open(noticesBelow, 700)
	d.open(noticesBelow, 600)
	second := d.open(noticesBelow, 600)
	n.wait(time.Second)
	n.stuck = nil // the slow one stays so
	small := d.open(notice, 2000)
	n.wait(time.Second)
	n.commit(n.op(row.Insert, "notice", 2000, 0))
	n.wait(time.Second)
	n.expect("a later query, rows, and the waiting query", []any{d.states[small].State, d.rows(), d.states[second].State}, []any{protocol.Complete, 601, 0})
	tab.close(slow)
	n.wait(time.Second)
	n.expect("the waiting query once the slow one is closed", d.states[second].Code, protocol.OverBudget)
	n.unstick()
}
