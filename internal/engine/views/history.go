package views

import (
	"math"
	"slices"
	"sync"

	"github.com/levada-sync/levada/internal/ivm"
)

// history is the recent results of one view.
//
// Invariant: the results are in the order of their ticks. It has a reference to each.
type history struct {
	newest result
	past   *[]pastResult // the oldest first; nil if there are none
}

const never = math.MaxInt64

// result is what a view found at one tick. It is valid until the tick of the next result.
type result struct {
	from int64
	ivm.Result
}

// pastResult is a result that has been replaced.
type pastResult struct {
	result
	gap gap // between it and the next
}

// gap is the whole ticks that a view has passed over, because it took them as one, or whose results it has dropped.
// The zero gap has none.
type gap struct {
	last Stamp // the last whole tick before them
	next int64 // the first tick after them
}

func (g gap) has(tick int64) bool { return g.last.Tick < tick && tick < g.next }

func (h *history) older() []pastResult {
	if h.past == nil {
		return nil
	}
	return *h.past
}

func (h *history) resultAt(tick int64) *result {
	found := &h.newest
	for i := len(h.older()) - 1; found.from > tick; i-- {
		found = &h.older()[i].result
	}
	return found
}

// begin drops all results for one.
func (h *history) begin(first result) {
	first.Retain()
	h.clear()
	h.newest = first
}

var spareResults = sync.Pool{New: func() any { return new([]pastResult) }}

// add takes a result of a later tick.
func (h *history) add(next result, before gap) {
	next.Retain()
	if h.past == nil {
		h.past = spareResults.Get().(*[]pastResult)
	}
	*h.past, h.newest = append(*h.past, pastResult{h.newest, before}), next
}

// outdate is for a view whose results may no longer be used. The newest is kept, to be compared with the next.
func (h *history) outdate() {
	for i := range h.older() {
		h.older()[i].Release()
	}
	h.remove(0, len(h.older()))
}

// since returns the tick of the oldest result.
func (h *history) since() int64 {
	if h.past != nil {
		return h.older()[0].from
	}
	return h.newest.from
}

// remove takes out results that have been released.
func (h *history) remove(from, to int) {
	if from == to {
		return
	} else if *h.past = slices.Delete(*h.past, from, to); len(*h.past) == 0 {
		spareResults.Put(h.past)
		h.past = nil
	}
}

// clear drops all results.
func (h *history) clear() {
	h.outdate()
	h.newest.Release()
	h.newest = result{}
}

// forgetBefore drops the results that had been replaced by a tick, but for those that are valid at a meeting from some tick on.
// It reports whether it has spared any. They are few, since n ticks have log n meetings.
func (h *history) forgetBefore(tick int64, ts *ticks, wantedFrom int64) (spared bool) {
	older, kept, n := h.older(), 0, 0
	for ; n < len(older); n++ {
		next := h.newest.from
		if n+1 < len(older) {
			next = older[n+1].from
		}
		if next > tick {
			break
		}
		last := next - 1
		if older[n].gap != (gap{}) {
			last = older[n].gap.last.Tick
		}
		if meeting, ok := ts.lastMeeting(max(older[n].from, wantedFrom), last); ok {
			older[kept], kept = pastResult{older[n].result, gap{meeting, next}}, kept+1
		} else if older[n].Release(); kept > 0 {
			older[kept-1].gap.next = next
		}
	}
	h.remove(kept, n)
	return kept > 0
}
