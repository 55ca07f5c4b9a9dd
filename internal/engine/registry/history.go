package registry

import (
	"math"
	"slices"

	"github.com/levada-sync/levada/internal/ivm"
)

// history is the recent results of one view.
//
// Invariant: the results are in the order of their ticks, and the oldest is from since or before. It has a hold on each.
type history struct {
	since  int64 // the first tick at which a result may be used, or never
	newest result
	older  []pastResult // the oldest first
}

const never = math.MaxInt64

// result is what a view found at one tick. It holds until the tick of the next result.
type result struct {
	from int64
	ivm.Result
}

// pastResult is a result that has been replaced.
type pastResult struct {
	result
	gap gap // between it and the next
}

// gap is the whole ticks that a view has passed over, because it took them as one. The zero gap has none.
type gap struct {
	last Stamp // the last whole tick before them
	next int64 // the first tick after them
}

func (g gap) has(tick int64) bool { return g.last.Tick < tick && tick < g.next }

func (h *history) resultAt(tick int64) *result {
	found := &h.newest
	for i := len(h.older) - 1; found.from > tick; i-- {
		found = &h.older[i].result
	}
	return found
}

// begin drops all results for one.
func (h *history) begin(first result) {
	first.Hold()
	h.clear()
	h.since, h.newest = first.from, first
}

// add takes a result of a later tick.
func (h *history) add(next result, before gap) {
	next.Hold()
	h.older, h.newest = append(h.older, pastResult{h.newest, before}), next
}

// outdate leaves no result that may be used. The newest is kept, to be compared with the next.
func (h *history) outdate() {
	h.dropOlder(len(h.older))
	h.since = never
}

func (h *history) dropOlder(n int) {
	for i := range n {
		h.older[i].Release()
	}
	if h.older = slices.Delete(h.older, 0, n); len(h.older) == 0 {
		h.older = nil
	}
}

// clear drops all results.
func (h *history) clear() {
	h.outdate()
	h.newest.Release()
	h.newest = result{}
}

// forgetBefore drops the results that had been replaced by a tick.
func (h *history) forgetBefore(tick int64) {
	switch {
	case len(h.older) == 0:
	case h.newest.from <= tick:
		h.dropOlder(len(h.older))
		h.since = h.newest.from
	default:
		for len(h.older) > 1 && h.older[1].from <= tick {
			h.dropOlder(1)
		}
		h.since = h.older[0].from
	}
}
