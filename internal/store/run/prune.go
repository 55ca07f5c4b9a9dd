package run

import (
	"math/bits"
	"slices"

	"github.com/levada-sync/levada/internal/row"
)

// A partition can have most of a table's rows, and no index need find them. So they are not marked dead one by one. The run
// keeps the partition's bounds, and whoever comes to a row tests it, until a merge has left those rows out.

// prune says that the rows of a portion are dead from a tick onwards.
type prune struct {
	tick uint64
	row.Portion
}

func (r *Run) prunes() []prune {
	if list := r.pruning.Load(); list != nil {
		return *list
	}
	return nil
}

// Prune has the rows of a portion dead from a tick onwards. It must not be called during a MarkDead or another Prune.
func (r *Run) Prune(p row.Portion, tick uint64) {
	r.pruning.Store(new(append(slices.Clone(r.prunes()), prune{tick, p})))
}

// Pruned reports whether Prune has been called.
func (r *Run) Pruned() bool { return r.pruning.Load() != nil }

// PruneLike repeats what was done to another run after a tick, at which this one was made from it.
func (r *Run) PruneLike(source *Run, tick uint64) {
	for _, p := range source.prunes() {
		if p.tick > tick {
			r.Prune(p.Portion, p.tick)
		}
	}
}

func (r *Run) prunedAt(at Ref, tick uint64) bool {
	return slices.ContainsFunc(r.prunes(), func(p prune) bool {
		cells, _ := r.Row(at)
		return p.tick <= tick && p.Has(r.Table, cells)
	})
}

// unpruned returns those of some entries of a leaf whose rows were in no pruned portion at a tick.
func (r *Run) unpruned(l *leaf, entries uint32, tick uint64) uint32 {
	for rest := entries; rest != 0 && r.Pruned(); rest &= rest - 1 {
		if i := bits.TrailingZeros32(rest); r.prunedAt(l.ref(i), tick) {
			entries &^= 1 << i
		}
	}
	return entries
}

// AppendPrunes adds to dst the portions that were pruned by a tick, or nothing if there were none.
func (r *Run) AppendPrunes(dst []byte, tick uint64) []byte {
	var all row.Portion
	for _, p := range r.prunes() {
		if p.tick <= tick {
			all = append(all, p.Portion...)
		}
	}
	if all == nil {
		return dst
	}
	return append(dst, all.Text()...)
}

func (r *Run) setPrunes(text []byte) error {
	if len(text) == 0 {
		return nil
	}
	p, err := row.ParsePortion(r.Table, text)
	if err == nil {
		r.Prune(p, 0)
	}
	return err
}
