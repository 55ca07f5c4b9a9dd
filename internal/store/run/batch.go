package run

import (
	"fmt"
	"math"
	"sync"

	"github.com/levada-sync/levada/internal/row"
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

// Deaths marks rows dead in the primary index at once, and leaves a job for each other index of their runs.
type Deaths struct {
	runs []*Run // that have some dying
	jobs []DeathJob
}

type dying struct {
	at    Ref
	cells row.Row
}

var dyingLists = sync.Pool{New: func() any { return new([]dying) }}

// DeathJob is to mark the dying rows of a run in one index. The jobs of one tick may run side by side.
type DeathJob struct {
	run   *Run
	order *row.Index
}

// Add takes a live row as Locate has found it, with its cells. Ticks must not decrease, and the jobs must be done before
// this one is read.
func (d *Deaths) Add(r *Run, position int, at Ref, cells row.Row, tick uint64) {
	r.markRow(position, cells, tick)
	if r.dying == nil {
		r.dying, d.runs = dyingLists.Get().(*[]dying), append(d.runs, r)
	}
	*r.dying = append(*r.dying, dying{at, cells})
}

func (r *Run) markRow(position int, cells row.Row, tick uint64) {
	if !r.indexes[0].marks.markDead(position, tick) {
		panic(fmt.Sprintf("a row of table %s has died twice", r.Table.Name))
	}
	r.DeadCells.Add(int64(len(cells)))
	r.dead++
}

// Jobs returns what is left to do. Reset must follow.
func (d *Deaths) Jobs() []DeathJob {
	for _, r := range d.runs {
		for _, order := range r.Table.Indexes[1:] {
			d.jobs = append(d.jobs, DeathJob{r, order})
		}
	}
	return d.jobs
}

// Reset forgets the rows.
func (d *Deaths) Reset() {
	for _, r := range d.runs {
		clear(*r.dying)
		*r.dying = (*r.dying)[:0]
		dyingLists.Put(r.dying)
		r.dying = nil
	}
	clear(d.runs)
	clear(d.jobs)
	d.runs, d.jobs = d.runs[:0], d.jobs[:0]
}

// DeleteBatch collects the entries of dead rows, so that it can search for them together. Finish must follow before their tick
// is read, and before a later tick is given.
type DeleteBatch struct {
	searches
	tick uint64
}

// Do does a job for a tick.
func (p *DeleteBatch) Do(job DeathJob, tick uint64) {
	p.tick = tick
	const ahead, mostBytes = 4, 1 << 10
	rows := *job.run.dying
	for i, row := range rows {
		if i+ahead < len(rows) {
			next := rows[i+ahead].cells
			mapped.PrefetchSlice(next[:min(len(next), mostBytes)])
		}
		p.seekEntry(job.run, job.order, row)
	}
}

// MarkDead marks a row dead in every index from a tick onwards, if the run has it alive.
func (p *DeleteBatch) MarkDead(r *Run, key []byte, hash filter.Hash, tick uint64) (Ref, bool) {
	position, at, ok := r.Locate(p.Turn, key, hash, tick)
	if ok {
		cells, _ := r.RowIn(p.Turn, at)
		r.markRow(position, cells, tick)
		p.tick = tick
		for _, order := range r.Table.Indexes[1:] {
			p.seekEntry(r, order, dying{at, cells})
		}
	}
	return at, ok
}

func (p *DeleteBatch) seekEntry(r *Run, order *row.Index, row dying) {
	if start := len(p.keys); order.Has(row.cells) {
		p.keys = order.AppendEntryKey(p.keys, row.cells)
		if p.add(r, order.Number, start, row.at) {
			p.Finish()
		}
	}
}

// Finish marks the entries so far.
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
