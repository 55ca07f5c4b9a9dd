package hub

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/protocol"
)

const noticesBelow = `{"from": "notice", "where": ["id", "<", {"param": "p"}]}`

// race opens queries for so many notices each, with room for about 1,000. Only the quick one is ready, until the node is unstuck.
func race(t *testing.T, quick int, sizes ...int) (*node, *device) {
	n := newNode(t)
	n.notices(1000)
	other := n.connect(2)
	other.open(`{"from": "notice"}`, 0)
	n.wait(time.Second)
	other.group.user.recount()
	n.config.Limits.UserBytes = other.report().Bytes
	n.connect(3).open(noticesBelow, sizes[quick])
	d := n.connect(1)
	n.wait(time.Second)
	n.stuck = hydrations
	for _, size := range sizes {
		d.open(noticesBelow, size)
	}
	n.wait(time.Second)
	return n, d
}

func TestTheLargestNewQueryIsRefusedWhicheverIsReadyFirst(t *testing.T) {
	for _, sizes := range [][]int{{600, 700}, {700, 600}, {10, 995}, {400, 450, 420}} {
		for quick := range sizes {
			n, d := race(t, quick, sizes...)
			n.unstick()
			n.wait(time.Second)
			for id, size := range sizes {
				want := protocol.Complete
				if size == slices.Max(sizes) {
					want = protocol.Refused
				}
				n.expect(fmt.Sprint("of ", sizes, " with ", sizes[quick], " first, the query for ", size), d.states[uint32(id)].State, want)
			}
		}
	}
}

func TestAQueryWithinItsShareDoesNotWaitForASlowOne(t *testing.T) {
	n, d := race(t, 1, 900, 400)
	n.expect("answers", d.complete(), 1)
	n.unstick()
}

func TestAQueryOverItsShareHoldsUpNothingElse(t *testing.T) {
	n, d := race(t, 0, 600, 700)
	n.stuck = nil // the slow one stays so
	small := d.open(notice, 2000)
	n.wait(time.Second)
	n.commit(n.op(row.Insert, "notice", 2000, 0))
	n.wait(time.Second)
	n.expect("a later query, and rows", []any{d.states[small].State, d.rows()}, []any{protocol.Complete, 1})
	d.close(1)
	n.wait(time.Second)
	n.expect("rows once the slow query is closed", d.rows(), 601)
	n.unstick()
}
