package run

import (
	"fmt"
	"math"

	"github.com/levada-sync/levada/internal/store/filter"
	"github.com/levada-sync/levada/internal/sys/mapped"
	"github.com/levada-sync/levada/internal/sys/pager"
)

// BatchSize returns how many searches should go through each step together, so that their misses overlap: in the
// processor's cache, or with a turn also on the disk.
func BatchSize(t *pager.Turn) int {
	if t != nil {
		return 256
	}
	return 32
}

// searches is a batch of index searches that have each found their node, and have yet to find their leaf.
type searches struct {
	Turn *pager.Turn // may be changed between batches

	all   []search
	keys  []byte
	spans []mapped.Span // to be fetched before the next step
}

type search struct {
	x          *Index
	start, end int // in keys
	at         int // the node, and then the leaf
	row        Ref
}

// add starts a search for what has been appended to keys since start, and reports whether there are enough.
func (s *searches) add(r *Run, number, start int, row Ref) bool {
	x := &r.indexes[number]
	at := x.nodeOf(s.Turn, s.keys[start:])
	s.all, s.spans = append(s.all, search{x, start, len(s.keys), at, row}), append(s.spans, x.nodeSpan(at))
	return len(s.all) >= BatchSize(s.Turn)
}

func (s *searches) fetch() {
	s.Turn.Read()
	mapped.Fetch(s.spans...)
	s.spans = s.spans[:0]
}

func (s *searches) findLeaves() {
	for i := 0; s.Turn != nil && i < len(s.all); i++ {
		s.all[i].x.file.WantNear(s.Turn, s.spans[i])
	}
	s.fetch()
	for i := range s.all {
		one := &s.all[i]
		x, key := one.x, s.keys[one.start:one.end]
		one.at = x.leafOf(s.Turn, one.at, key)
		x.wantLeaf(s.Turn, one.at)
		s.spans = append(s.spans, x.leafSpan(one.at), x.rowSpan(one.at, key), x.marks.span(one.at))
	}
	s.fetch()
}

func (s *searches) reset() {
	clear(s.all)
	s.all, s.keys, s.spans = s.all[:0], s.keys[:0], s.spans[:0]
}

// Prefetcher brings what some calls of Find are about to read into memory, and into the processor's cache.
type Prefetcher struct{ searches }

// WantFilter has the turn's next Read bring in what Add reads of a run.
func (s *Prefetcher) WantFilter(r *Run, key []byte, hash filter.Hash) {
	if x := &r.indexes[0]; x.spans(key) {
		r.WantNear(s.Turn, x.filter.Span(hash))
	}
}

// Add notes a primary sort key whose filter has been fetched, and reports whether the run may have it.
func (s *Prefetcher) Add(r *Run, key []byte, hash filter.Hash) bool {
	x, start := &r.indexes[0], len(s.keys)
	if !x.mayHaveKey(s.Turn, key, hash) {
		return false
	}
	s.keys = append(s.keys, key...)
	s.add(r, 0, start, 0)
	return true
}

// Fetch starts to fetch the leaves and rows of the keys so far. With a turn it waits for them, and calls absent with the
// number of each key that its run did not have alive after all.
func (s *Prefetcher) Fetch(absent func(number int)) {
	defer s.reset()
	if s.findLeaves(); s.Turn == nil {
		return
	}
	for number, one := range s.all {
		position, at, ok := one.x.find(s.Turn, one.at, s.keys[one.start:one.end])
		if r := one.x.run; ok && !one.x.marks.isDead(position, math.MaxUint64) {
			r.Want(s.Turn, at, r.rowEnd(at))
		} else {
			absent(number)
		}
	}
	s.Turn.Read()
}

// DeleteBatch marks rows dead. It marks the primary index at once, and collects the other indexes' entries so that it
// can search for them together. For each run, one goroutine at a time may mark rows, and ticks must not decrease.
type DeleteBatch struct {
	searches
	tick uint64
}

// MarkDead marks a row dead from a tick onwards, if the run has it alive. Finish must follow before that tick is read,
// and before a later tick is given.
func (p *DeleteBatch) MarkDead(r *Run, key []byte, hash filter.Hash, tick uint64) (Ref, bool) {
	x := &r.indexes[0]
	if !x.mayHaveKey(p.Turn, key, hash) {
		return 0, false
	}
	position, at, ok := x.find(p.Turn, x.locate(p.Turn, key), key)
	if !ok || r.prunedAt(p.Turn, at, tick) || !x.marks.markDead(position, tick) {
		return 0, false
	}
	cells, _ := r.RowIn(p.Turn, at)
	r.DeadCells.Add(int64(len(cells)))
	r.dead, p.tick = r.dead+1, tick
	p.seekEntries(r, at)
	return at, true
}

// seekEntries starts the searches for a row in its other indexes.
func (p *DeleteBatch) seekEntries(r *Run, at Ref) {
	if len(r.indexes) == 1 {
		return
	}
	cells, _ := r.RowIn(p.Turn, at)
	for _, order := range r.Table.Indexes[1:] {
		if start := len(p.keys); order.Has(cells) {
			p.keys = order.AppendEntryKey(p.keys, cells)
			if p.add(r, order.Number, start, at) {
				p.Finish()
			}
		}
	}
}

// Finish marks the rows in their other indexes.
func (p *DeleteBatch) Finish() {
	defer p.reset()
	p.findLeaves()
	for _, s := range p.all {
		position, row, ok := s.x.find(p.Turn, s.at, p.keys[s.start:s.end])
		if !ok || row != s.row || !s.x.marks.markDead(position, p.tick) {
			panic(fmt.Sprintf("an index of table %s lacks a row", s.x.run.Table.Name))
		}
	}
}
