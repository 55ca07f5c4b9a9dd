package run

import (
	"math/bits"
	"slices"
	"sync/atomic"

	"github.com/levada-sync/levada/internal/row"
)

// A partition can have most of a table's rows, and no index need find them. So they are not marked dead one by one. The run
// keeps the partition's bounds, and whoever comes to a row tests it, until a merge has left those rows out.

// prune says that the rows of a portion are dead from a tick onwards.
type prune struct {
	tick uint64
	row.Portion
}

// Prunes is what has been pruned from one run. Any goroutine may read it.
type Prunes struct{ list atomic.Pointer[[]prune] }

func (ps *Prunes) all() []prune {
	if list := ps.list.Load(); list != nil {
		return *list
	}
	return nil
}

// Add has the rows of a portion dead from a tick onwards. It must not be called during a MarkDead or another Add.
func (ps *Prunes) Add(p row.Portion, tick uint64) {
	ps.list.Store(new(append(slices.Clone(ps.all()), prune{tick, p})))
}

// Any reports whether Add has been called.
func (ps *Prunes) Any() bool { return ps.list.Load() != nil }

// AddLike repeats what was done to another run after a tick, at which this one was made from it.
func (ps *Prunes) AddLike(source *Prunes, tick uint64) {
	for _, p := range source.all() {
		if p.tick > tick {
			ps.Add(p.Portion, p.tick)
		}
	}
}

func (r *Run) prunedAt(at Ref, tick uint64) bool {
	return slices.ContainsFunc(r.Prunes.all(), func(p prune) bool {
		cells, _ := r.Row(at)
		return p.tick <= tick && p.Has(r.Table, cells)
	})
}

// unpruned returns those of some entries of a leaf whose rows were in no pruned portion at a tick.
func (r *Run) unpruned(l *leaf, entries uint32, tick uint64) uint32 {
	for rest := entries; rest != 0 && r.Prunes.Any(); rest &= rest - 1 {
		if i := bits.TrailingZeros32(rest); r.prunedAt(l.ref(i), tick) {
			entries &^= 1 << i
		}
	}
	return entries
}

// Append adds to dst the portions that were pruned by a tick, or nothing if there were none.
func (ps *Prunes) Append(dst []byte, tick uint64) []byte {
	var all row.Portion
	for _, p := range ps.all() {
		if p.tick <= tick {
			all = append(all, p.Portion...)
		}
	}
	if all == nil {
		return dst
	}
	return append(dst, all.Text()...)
}

func (ps *Prunes) load(table *row.Table, text []byte) error {
	if len(text) == 0 {
		return nil
	}
	p, err := row.ParsePortion(table, text)
	if err == nil {
		ps.Add(p, 0)
	}
	return err
}
