package run

import (
	"fmt"

	"github.com/levada-sync/levada/internal/store/filter"
	"github.com/levada-sync/levada/internal/sys/mapped"
)

// batchSize is how many searches go through each step together, so that their cache misses overlap.
const batchSize = 32

// searches is a batch of index searches that have each found their node, and have yet to find their leaf.
type searches struct {
	all   []search
	keys  []byte
	spans []mapped.Span // to be fetched before the next step

	uncached bool // some of their runs are not in memory
}

type search struct {
	x          *Index
	start, end int // in keys
	at         int // the node, and then the leaf
	row        Ref
	number     int     // of the index
	doomed     *Doomed // gets the entry, if it is not to die yet
}

// add starts a search for what has been appended to keys since start, and reports whether there are enough.
func (s *searches) add(r *Run, number, start int, row Ref, doomed *Doomed) bool {
	x := &r.indexes[number]
	at := x.nodeOf(s.keys[start:])
	s.uncached = s.uncached || x.run.Uncached()
	s.all, s.spans = append(s.all, search{x, start, len(s.keys), at, row, number, doomed}), append(s.spans, x.nodeSpan(at))
	return len(s.all) >= batchSize
}

func (s *searches) fetch() {
	if s.uncached {
		mapped.FetchFromDisk(s.spans...)
	}
	mapped.Fetch(s.spans...)
	s.spans = s.spans[:0]
}

func (s *searches) findLeaves() {
	s.fetch()
	for i := range s.all {
		one := &s.all[i]
		x, key := one.x, s.keys[one.start:one.end]
		one.at = x.leafOf(one.at, key)
		s.spans = append(s.spans, x.leafSpan(one.at), x.rowSpan(one.at, key), x.marks.span(one.at))
	}
	s.fetch()
}

func (s *searches) reset() {
	clear(s.all)
	s.all, s.keys, s.uncached = s.all[:0], s.keys[:0], false
}

// Prefetcher brings into the processor's cache what some calls of Find are about to read.
type Prefetcher struct{ searches }

// Add notes a primary sort key whose filter has been fetched, and reports whether the run may have it.
func (s *Prefetcher) Add(r *Run, key []byte, hash filter.Hash) bool {
	x, start := &r.indexes[0], len(s.keys)
	if !x.filter.MayHave(hash) {
		return false
	}
	s.keys = append(s.keys, key...)
	s.add(r, 0, start, 0, nil)
	return true
}

// Fetch starts to fetch the leaves and rows of the keys so far.
func (s *Prefetcher) Fetch() {
	defer s.reset()
	s.findLeaves()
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
	if !x.filter.MayHave(hash) {
		return 0, false
	}
	position, at, ok := x.find(x.locate(key), key)
	if !ok || r.prunedAt(at, tick) || !x.marks.markDead(position, tick) {
		return 0, false
	}
	r.dead, p.tick = r.dead+1, tick
	p.seekEntries(r, at, nil)
	return at, true
}

// Doom adds a row that Locate has found to a set, unless the set has it. Finish must follow before the set is used.
func (p *DeleteBatch) Doom(d *Doomed, position int, at Ref) (added bool) {
	if added = d.add(0, position); added {
		p.seekEntries(d.run, at, d)
	}
	return added
}

// seekEntries starts the searches for a row in its other indexes.
func (p *DeleteBatch) seekEntries(r *Run, at Ref, doomed *Doomed) {
	if len(r.indexes) == 1 {
		return
	}
	cells, _ := r.Row(at)
	for _, order := range r.Table.Indexes[1:] {
		if start := len(p.keys); order.Has(cells) {
			p.keys = order.AppendSortKey(p.keys, cells)
			if p.add(r, order.Number, start, at, doomed) {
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
		position, row, ok := s.x.find(s.at, p.keys[s.start:s.end])
		if ok = ok && row == s.row; ok && s.doomed != nil {
			ok = s.doomed.add(s.number, position)
		} else if ok {
			ok = s.x.marks.markDead(position, p.tick)
		}
		if !ok {
			panic(fmt.Sprintf("an index of table %s lacks a row", s.x.run.Table.Name))
		}
	}
}
