package views

import (
	"hash/maphash"
	"iter"
	"math/bits"
	"slices"
)

// ID names a view for as long as that has a subscriber. No view has the ID 0.
//
// What refers to very many views does so by their IDs. The garbage collector would otherwise have to follow each reference,
// at the price of a cache miss.
type ID uint32

// viewTable has every view, by its ID and by its key.
type viewTable struct {
	byID []*View // with those that have failed, until their last subscriber has gone
	free []ID
	// unsettled has a bit for each ID, which is set unless the view is current. Every patch asks that about all the views of its
	// group, and nearly all of them are. The bits of a whole node fit in the processor's cache.
	unsettled []uint64

	// byHash has the first view of each list, which View.sameHash links. A map would keep a second copy of every key.
	// It is grown one list at a time, by linear hashing, so that no view waits while all are moved.
	byHash []ID
	keys   int // in it
	seed   maphash.Seed
}

func newViewTable() viewTable {
	return viewTable{byID: make([]*View, 1), unsettled: make([]uint64, 1), byHash: make([]ID, 1), seed: maphash.MakeSeed()}
}

// all yields the views that have not ended, in an order that a simulation can repeat.
func (t *viewTable) all() iter.Seq[*View] {
	return func(yield func(*View) bool) {
		for _, v := range t.byID {
			if v != nil && v.state != ended && !yield(v) {
				return
			}
		}
	}
}

// list returns the start of the list that a key belongs in.
func (t *viewTable) list(key viewKey) *ID {
	key.alone = nil // which a view forgets with its last subscriber
	i := maphash.Comparable(t.seed, key) & (1<<bits.Len(uint(len(t.byHash)-1)) - 1)
	if i >= uint64(len(t.byHash)) {
		i &^= 1 << (bits.Len64(i) - 1)
	}
	return &t.byHash[i]
}

func nameOf(v *View) viewKey { return viewKey{Key: v.Key(), base: v.base} }

func (t *viewTable) find(key viewKey) *View {
	v := t.byID[*t.list(key)]
	for v != nil && (v.args != key.Args || v.base != key.base || v.Key() != key.Key ||
		key.alone != nil && v.subscribers()[0].Subscriber != key.alone) {
		v = t.byID[v.sameHash]
	}
	return v
}

// grow adds a list, which takes over about half of another.
func (t *viewTable) grow() {
	n := len(t.byHash)
	split := n &^ (1 << (bits.Len(uint(n)) - 1))
	id := t.byHash[split]
	t.byHash = append(t.byHash, 0)
	for t.byHash[split] = 0; id != 0; {
		v := t.byID[id]
		list := t.list(nameOf(v))
		id, v.sameHash, *list = v.sameHash, *list, v.id
	}
}

// listsPerKey makes it rare that a search reads another view than the one it finds.
const listsPerKey = 3

// add gives a new view its ID.
func (t *viewTable) add(v *View, key viewKey) {
	if n := len(t.free) - 1; n >= 0 {
		v.id, t.free = t.free[n], t.free[:n]
	} else if v.id, t.byID = ID(len(t.byID)), append(t.byID, nil); v.id%64 == 0 {
		t.unsettled = append(t.unsettled, 0)
	}
	for t.keys++; len(t.byHash) < listsPerKey*t.keys; {
		t.grow()
	}
	list := t.list(key)
	t.byID[v.id], v.sameHash, *list = v, *list, v.id
	t.mark(v.id, false)
}

// removeKey has a view that has ended found only by its ID.
func (t *viewTable) removeKey(v *View) {
	link := t.list(nameOf(v))
	for *link != v.id {
		link = &t.byID[*link].sameHash
	}
	*link, v.sameHash, t.keys = v.sameHash, 0, t.keys-1
}

func (t *viewTable) removeID(v *View) { t.byID[v.id], t.free = nil, append(t.free, v.id) }

func (t *viewTable) mark(id ID, isCurrent bool) {
	if t.unsettled[id/64] |= 1 << (id % 64); isCurrent {
		t.unsettled[id/64] &^= 1 << (id % 64)
	}
}

// View returns the view that has an ID, or nil for 0.
func (r *Registry) View(id ID) *View { return r.views.byID[id] }

// IsCurrent reports whether a view's newest result is valid at the latest tick that is published. It does for the ID 0.
func (r *Registry) IsCurrent(id ID) bool {
	return r.views.isCurrent(id) && (len(r.large.all) == 0 || id == 0 || r.large.awaitedBy(r.View(id)) == nil)
}

func (t *viewTable) isCurrent(id ID) bool { return t.unsettled[id/64]&(1<<(id%64)) == 0 }

// IDFilter is a Bloom filter of IDs, with one hash function.
type IDFilter [4]uint64

// Add puts an ID in the filter.
func (f *IDFilter) Add(id ID) { f[id/64%4] |= 1 << (id % 64) }

// Select appends the places in a list of the IDs whose views are not current, or that a filter may have.
func (r *Registry) Select(ids []ID, also *IDFilter, places []int) []int {
	if len(r.large.all) > 0 {
		for i, id := range ids {
			if also[id/64%4]&(1<<(id%64)) != 0 || !r.IsCurrent(id) {
				places = append(places, i)
			}
		}
		return places
	}
	for start := 0; start < len(ids); start += 64 {
		some := ids[start:min(start+64, len(ids))]
		for found := selected(some, r.views.unsettled, also); found != 0; found &= found - 1 {
			places = append(places, start+bits.TrailingZeros64(found))
		}
	}
	return places
}

// selected returns a bit for each of up to 64 IDs. Every patch runs this loop several times, so it has no branch.
func selected(ids []ID, unsettled []uint64, also *IDFilter) (found uint64) {
	for _, id := range slices.Backward(ids) {
		found = found<<1 | (unsettled[id/64]|also[id/64%4])>>(id%64)&1
	}
	return found
}
