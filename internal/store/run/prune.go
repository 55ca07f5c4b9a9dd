package run

import (
	"math/bits"
	"slices"
	"sync/atomic"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/sys/pager"
)

// A partition can have most of a table's rows, and no index need find them. So they are not marked dead one by one. The run
// keeps the partition's bounds, and whoever comes to a row first tests it, until a merge has left those rows out.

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

// upTo returns the prunes that a tick sees. They are in the order of their ticks.
func (ps *Prunes) upTo(tick uint64) []prune {
	all := ps.all()
	for len(all) > 0 && all[len(all)-1].tick > tick {
		all = all[:len(all)-1]
	}
	return all
}

func (r *Run) prunedAt(t *pager.Turn, at Ref, tick uint64) bool {
	return r.isPruned(t, at, r.Prunes.upTo(tick))
}

func (r *Run) isPruned(t *pager.Turn, at Ref, by []prune) bool {
	if len(by) == 0 {
		return false
	}
	cells, _ := r.RowIn(t, at)
	return slices.ContainsFunc(by, func(p prune) bool { return p.Has(r.Table, cells) })
}

// findings is what readers have learned of an index's entries under the run's first so many prunes. So only the first of
// them tests a row, and the others pass over a pruned leaf without reading it.
type findings struct {
	prunes int
	leaves []atomic.Uint64 // the entries that were tested in the high half, and those that are pruned in the low
}

// findingsFor returns nil to a reader of an earlier tick than the last prune that some reader has seen.
func (x *Index) findingsFor(prunes int) *findings {
	known := x.findings.Load()
	for ; known == nil || known.prunes < prunes; known = x.findings.Load() {
		x.findings.CompareAndSwap(known, &findings{prunes, make([]atomic.Uint64, x.leaves)})
	}
	if known.prunes != prunes {
		return nil
	}
	return known
}

// knownPruned returns the entries of a leaf that some reader has found to be pruned by a tick.
func (x *Index) knownPruned(number int, tick uint64) uint32 {
	if known := x.findings.Load(); known != nil && known.prunes <= len(x.run.Prunes.upTo(tick)) {
		return uint32(known.leaves[number].Load())
	}
	return 0
}

// unpruned returns those of some entries of a leaf whose rows were in no pruned portion at a tick.
func (x *Index) unpruned(t *pager.Turn, l *leaf, number int, entries uint32, tick uint64) uint32 {
	prunes := x.run.Prunes.upTo(tick)
	if len(prunes) == 0 {
		return entries
	}
	var found uint64
	known := x.findingsFor(len(prunes))
	if known != nil {
		found = known.leaves[number].Load()
	}
	for rest := entries &^ uint32(found>>32); rest != 0; rest &= rest - 1 {
		if i := bits.TrailingZeros32(rest); x.run.isPruned(t, l.ref(i), prunes) {
			found |= 1 << i
		}
	}
	if known != nil {
		known.leaves[number].Or(uint64(entries)<<32 | found)
	}
	return entries &^ uint32(found)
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
