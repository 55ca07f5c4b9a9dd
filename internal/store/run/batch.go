package run

import (
	"fmt"

	"github.com/levada-sync/levada/internal/mapped"
	"github.com/levada-sync/levada/internal/store/filter"
)

// abreast is how many searches go side by side, so that their cache misses overlap.
const abreast = 32

// searches is some that have taken their first step.
type searches struct {
	all   []search
	keys  []byte
	spans []mapped.Span // to be fetched before the next step

	scarce bool // some of their runs are
}

type search struct {
	x          *Index
	start, end int // in keys
	at         int // the node, and then the leaf
	row        Ref
}

// add starts a search for what has been appended to keys since start, and reports whether there are enough.
func (s *searches) add(x *Index, start int, row Ref) bool {
	at := x.nodeOf(s.keys[start:])
	s.scarce = s.scarce || x.run.Scarce()
	s.all, s.spans = append(s.all, search{x, start, len(s.keys), at, row}), append(s.spans, x.nodeSpan(at))
	return len(s.all) >= abreast
}

func (s *searches) fetch() {
	if s.scarce {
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
	s.all, s.keys, s.scarce = s.all[:0], s.keys[:0], false
}

// Scout brings into the cache what some calls of Find are about to read.
type Scout struct{ searches }

// Add notes a primary sort key whose filter has been fetched, and reports whether the run may have it.
func (s *Scout) Add(r *Run, key []byte, hash filter.Hash) bool {
	x, start := &r.indexes[0], len(s.keys)
	if !x.filter.MayHave(hash) {
		return false
	}
	s.keys = append(s.keys, key...)
	s.add(x, start, 0)
	return true
}

// Go starts to fetch the leaves and rows of the keys so far.
func (s *Scout) Go() {
	defer s.reset()
	s.findLeaves()
}

// Reaper marks rows dead. For each run, one goroutine at a time may do so, and ticks must not decrease.
type Reaper struct {
	searches
	tick uint64
}

// Kill marks a row dead from a tick onwards, if the run has it alive. Settle must follow before that tick is read, and
// before another is given.
func (p *Reaper) Kill(r *Run, key []byte, hash filter.Hash, tick uint64) (Ref, bool) {
	x := &r.indexes[0]
	if !x.filter.MayHave(hash) {
		return 0, false
	}
	position, at, ok := x.find(x.locate(key), key)
	if !ok || !x.marks.kill(position, tick) {
		return 0, false
	}
	r.dead, p.tick = r.dead+1, tick
	if len(r.indexes) == 1 {
		return at, true
	}
	cells, _ := r.Row(at)
	for _, order := range r.Table.Indexes[1:] {
		if start := len(p.keys); order.Has(cells) {
			p.keys = order.AppendSortKey(p.keys, cells)
			if p.add(&r.indexes[order.Number], start, at) {
				p.Settle()
			}
		}
	}
	return at, true
}

// Settle marks the rows in their other indexes.
func (p *Reaper) Settle() {
	defer p.reset()
	p.findLeaves()
	for _, s := range p.all {
		if position, row, ok := s.x.find(s.at, p.keys[s.start:s.end]); !ok || row != s.row || !s.x.marks.kill(position, p.tick) {
			panic(fmt.Sprintf("an index of table %s lacks a row", s.x.run.Table.Name))
		}
	}
}
