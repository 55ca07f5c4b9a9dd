package group

import (
	"iter"
	"slices"
	"unsafe"

	"github.com/levada-sync/levada/internal/arena"
	"github.com/levada-sync/levada/internal/mapped"
	"github.com/levada-sync/levada/internal/view"
)

// replica is the node's account of one client's rows: how many times its views need each, and which of them the client
// has yet to hear about. However long it goes unsent, it is no larger than the rows held plus the rows needed.
type replica struct {
	rows    arena.Counts[view.RowID] // of tallies
	pending []view.RowID             // in the arena; has every unsent row, and the others in it mean nothing
	digest  uint32                   // of what the client holds
	churn   int                      // keys gained and lost since the last record
}

// tally is a count, shifted past the unsent bit. Without the bit, the client holds the row if the count is above 0.
// With it, the opposite: it lacks a row that is needed, or still holds one that is not.
type tally uint32

const unsent tally = 1

func (t tally) needed() bool { return t > unsent }

func (t tally) held() bool { return t.needed() != (t&unsent != 0) }

func (r *replica) find(id view.RowID) (tally, arena.Place) {
	t, at := r.rows.Find(id)
	return tally(t), at
}

// count changes how many times a row is needed. The replica itself holds a row that only the client still has.
func (r *replica) count(rows *view.Rows, id view.RowID, n int32) {
	before, at := r.find(id)
	after := before + tally(n<<1)
	if before.needed() != after.needed() {
		after ^= unsent
		switch {
		case after == unsent:
			rows.Retain(id)
		case before == unsent:
			rows.Release(id)
		}
		if after&unsent != 0 {
			r.addPending(&rows.Arena, id)
		}
	}
	r.rows.Set(&rows.Arena, at, id, uint32(after))
}

// expect starts to fetch what counting some deltas will touch.
func (r *replica) expect(deltas []view.Delta) {
	mapped.Prefetch(unsafe.SliceData(r.pending), 1)
	for _, d := range deltas {
		r.rows.Expect(d.Row)
	}
}

func (r *replica) addPending(memory *arena.Arena, id view.RowID) {
	if len(r.pending) > 2*r.rows.Len()+16 {
		slices.Sort(r.pending)
		r.pending = slices.DeleteFunc(slices.Compact(r.pending), func(id view.RowID) bool {
			t, _ := r.find(id)
			return t&unsent == 0
		})
	}
	if old := r.pending; len(old) == cap(old) {
		r.pending = append(arena.Make[view.RowID](memory, max(4*len(old), keptPending)), old...)
		arena.Release(memory, old)
	}
	r.pending = append(r.pending, id)
}

// keptPending is the room for pending rows that is worth keeping between patches.
const keptPending = 16

// take appends the rows that the client must gain and lose, and counts them as sent. They can be read until the next
// sweep.
func (r *replica) take(rows *view.Rows, gained, lost []view.RowID) (_, _ []view.RowID) {
	for _, id := range r.pending[min(len(r.pending), keptPending):] { // the hub has fetched the first
		rows.Expect(id)
	}
	for _, id := range r.pending {
		switch t, at := r.find(id); {
		case t&unsent == 0:
		case t.needed():
			gained = append(gained, id)
			r.rows.Set(&rows.Arena, at, id, uint32(t&^unsent))
			r.digest += rows.Header(id).Sum
		default:
			lost = append(lost, id)
			r.rows.Set(&rows.Arena, at, id, 0)
			r.digest -= rows.Header(id).Sum
			rows.Release(id)
		}
	}
	if r.pending = r.pending[:0]; cap(r.pending) > keptPending {
		arena.Release(&rows.Arena, r.pending)
		r.pending = nil
	}
	return gained, lost
}

// held yields the rows that the client has been sent, with their counts.
func (r *replica) held() iter.Seq2[view.RowID, uint32] {
	return func(yield func(view.RowID, uint32) bool) {
		for id, t := range r.rows.All() {
			if tally(t).held() && !yield(id, t>>1) {
				return
			}
		}
	}
}

// forget takes it that the client has emptied all other tables than those that are kept.
func (r *replica) forget(rows *view.Rows, kept func(table uint32) bool) {
	emptied := make([]view.RowID, 0, r.rows.Len())
	for id := range r.held() {
		rows.Expect(id)
		emptied = append(emptied, id)
	}
	emptied = slices.DeleteFunc(emptied, func(id view.RowID) bool { return kept(uint32(rows.Header(id).Table)) })
	for _, id := range emptied {
		t, at := r.find(id)
		r.rows.Set(&rows.Arena, at, id, uint32(t^unsent))
		r.digest -= rows.Header(id).Sum
		if t.needed() {
			r.addPending(&rows.Arena, id)
		} else {
			rows.Release(id)
		}
	}
}

func (r *replica) discard(rows *view.Rows) {
	r.take(rows, nil, nil)
	r.rows.Clear(&rows.Arena)
	arena.Release(&rows.Arena, r.pending)
	r.pending = nil
}
