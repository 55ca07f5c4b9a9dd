package registry

import (
	"hash/maphash"
	"iter"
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

	// byHash is a map from a key's hash, because a map from the key itself would hold a second copy of every key. It has the
	// first view of a list, which View.sameHash links.
	byHash map[uint64]ID
	seed   maphash.Seed
}

func newViewTable() viewTable {
	return viewTable{byID: make([]*View, 1), unsettled: make([]uint64, 1), byHash: map[uint64]ID{}, seed: maphash.MakeSeed()}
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

func (t *viewTable) find(key viewKey) *View {
	v := t.byID[t.byHash[maphash.Comparable(t.seed, key)]]
	for v != nil && v.key != key {
		v = t.byID[v.sameHash]
	}
	return v
}

// add gives a new view its ID.
func (t *viewTable) add(v *View) {
	if n := len(t.free) - 1; n >= 0 {
		v.id, t.free = t.free[n], t.free[:n]
	} else if v.id, t.byID = ID(len(t.byID)), append(t.byID, nil); v.id%64 == 0 {
		t.unsettled = append(t.unsettled, 0)
	}
	hash := maphash.Comparable(t.seed, v.key)
	t.byID[v.id], v.sameHash, t.byHash[hash] = v, t.byHash[hash], v.id
	t.mark(v.id, false)
}

// removeKey has a view that has ended found only by its ID.
func (t *viewTable) removeKey(v *View) {
	hash := maphash.Comparable(t.seed, v.key)
	first := t.byHash[hash]
	link := &first
	for *link != v.id {
		link = &t.byID[*link].sameHash
	}
	if *link, v.sameHash = v.sameHash, 0; first == 0 {
		delete(t.byHash, hash)
	} else {
		t.byHash[hash] = first
	}
}

func (t *viewTable) removeID(v *View) { t.byID[v.id], t.free = nil, append(t.free, v.id) }

func (t *viewTable) mark(id ID, isCurrent bool) {
	if t.unsettled[id/64] |= 1 << (id % 64); isCurrent {
		t.unsettled[id/64] &^= 1 << (id % 64)
	}
}

// View returns the view that has an ID, or nil for 0.
func (r *Registry) View(id ID) *View { return r.views.byID[id] }

// IsCurrent reports whether a view's newest result holds at the latest tick that is published. It does for the ID 0.
func (r *Registry) IsCurrent(id ID) bool {
	return r.views.isCurrent(id) && (len(r.large) == 0 || id == 0 || r.View(id).heldBy() == nil)
}

func (t *viewTable) isCurrent(id ID) bool { return t.unsettled[id/64]&(1<<(id%64)) == 0 }
