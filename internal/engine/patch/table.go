package patch

import (
	"iter"
	"slices"

	"github.com/levada-sync/levada/internal/ivm/rows"
)

// change is one row as the client has it, and as it should have it. Either may be zero, but not both.
type change struct {
	old, new rows.Row
	key      rows.Key
	// sum is what the change adds to a digest, once it is settled. For a record, it counts the places in the group's
	// views that need the row.
	sum uint32
}

func (c *change) isOneSided() bool { return c.old.IsZero() || c.new.IsZero() }

func (c *change) row() rows.Row {
	if !c.new.IsZero() {
		return c.new
	}
	return c.old
}

func prefetch(changes []change) {
	for i := range changes {
		if changes[i].row().Prefetch(); !changes[i].isOneSided() {
			changes[i].old.Prefetch()
		}
	}
}

// table finds the change of a row by its key. It is an open-addressing hash table on the keys, which are evenly
// spread, and keeps the order of arrival until it is sorted.
type table struct {
	list  []change
	slots []int32       // places in list, plus one; a power of two of them, and at most half in use
	order []rows.Member // for sort: each change's row, and its place
}

const fewestSlots = 16

func (t *table) reset() {
	t.list = t.list[:0]
	t.resize(fewestSlots)
}

func (t *table) resize(slots int) {
	if slots > cap(t.slots) {
		t.slots = make([]int32, slots)
	}
	t.slots = t.slots[:slots]
	clear(t.slots)
	for i := range t.list {
		at := t.home(t.list[i].key)
		for t.slots[at] != 0 {
			at = (at + 1) & (slots - 1)
		}
		t.slots[at] = int32(i + 1)
	}
}

// home goes by a key's high bits, since its lowest are nearly always the same. They are mixed first, or the sorted rows of
// a large set would all begin in the same few slots.
func (t *table) home(key rows.Key) int {
	const odd = 0x9e3779b1
	return int(uint64(key*odd) * uint64(len(t.slots)) >> 32)
}

// sort puts the changes in the order in which a client may see them. They can no longer be found by their rows.
func (t *table) sort() {
	if slices.IsSortedFunc(t.list, func(a, b change) int { return rows.CompareBlindly(a.row(), b.row()) }) {
		return
	}
	t.order = t.order[:0]
	for i := range t.list {
		t.order = append(t.order, rows.Member{Row: t.list[i].row(), Count: int32(i)})
	}
	rows.SortBlindly(t.order)
	for start := range int32(len(t.order)) { // follows each cycle of the permutation once
		first, at := t.list[start], start
		for from := t.order[at].Count; from != start; from = t.order[at].Count {
			t.list[at], t.order[at].Count, at = t.list[from], at, from
		}
		t.list[at], t.order[at].Count = first, at
	}
}

// settle sorts the changes, leaves out those that a client would not notice, and gives the others their sums. It
// calls oneSided, if that is set, with the new place of each change that has only one row.
func (t *table) settle(oneSided func(place int, r rows.Row)) {
	t.sort()
	settled := t.list[:0]
	for c := range t.fetched() {
		switch {
		case !c.isOneSided() && c.old.SameCells(c.new):
			continue
		case c.isOneSided() && oneSided != nil:
			oneSided(len(settled), c.row())
		}
		settled = append(settled, change{c.old, c.new, c.key, sumOf(c.new) - sumOf(c.old)})
	}
	t.list = settled
}

func sumOf(r rows.Row) uint32 {
	if r.IsZero() {
		return 0
	}
	return r.Sum()
}

// fetched yields the changes, with their rows in the processor's cache.
func (t *table) fetched() iter.Seq[*change] {
	return func(yield func(*change) bool) {
		for some := range slices.Chunk(t.list, rows.FetchedAtOnce) {
			prefetch(some)
			for i := range some {
				if !yield(&some[i]) {
					return
				}
			}
		}
	}
}

// probe returns the slot that has a row's change, or else the empty slot for it.
func (t *table) probe(r rows.Row) *int32 {
	for at := t.home(r.Key); ; at++ {
		slot := &t.slots[at&(len(t.slots)-1)]
		if *slot == 0 || t.list[*slot-1].key == r.Key {
			return slot
		}
	}
}

// entry returns a row's change, valid until the next call. If the change is new, the caller must give it a row.
func (t *table) entry(r rows.Row) *change {
	if 2*len(t.list) >= len(t.slots) {
		t.resize(4 * len(t.slots))
	}
	slot := t.probe(r)
	if *slot == 0 {
		t.list = append(t.list, change{key: r.Key})
		*slot = int32(len(t.list))
	}
	return &t.list[*slot-1]
}
