package access

import (
	"math"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store"
	"github.com/levada-sync/levada/internal/sys/invariants"
	"github.com/levada-sync/levada/internal/sys/slab"
)

// Work is counted in rows read. Everything else is priced in that unit.
const (
	seekWork      = 3                  // to start a scan, or to get a row by its key
	countWork     = 6                  // to count a range
	searchWork    = 128                // to ask a trigram index, however small
	listedPerWork = 8192               // rows of the table, for each of its lists that a search reads
	passedPerWork = 12                 // entries of an index that a store.Sieve passes over
	stepsPerWork  = 128                // steps of a test, as query.Cond.TestWith counts them
	stepsAtOnce   = 256 * stepsPerWork // that a test takes before they are counted
)

// longRow is the most bytes of a row on which no work that lacks a price can take a noticeable time.
const longRow = 16 << 10

// All is the Want of a request for every row.
const All = math.MaxInt32

// Tuning makes what is rare on a node common enough for a test's few rows to reach it. It changes no answer.
// Its switches gain only coverage, which was not measured for each. They are off because they waste reads and indexes,
// so turn them on only in a test. See journal/0151-making-the-rare-common.md and journal/0704-ranges-inside-json.md.
type Tuning struct {
	// Impatient has every lookup count and choose before it reads anything.
	Impatient bool `json:"impatient,omitempty"`
	// Whim, if it is not 0, replaces each estimate of cost by a number drawn from it, so that every path gets taken.
	Whim uint64 `json:"whim,omitempty"`
	// Greedy has the Advisor want every index that any lookup lacks.
	Greedy bool `json:"greedy,omitempty"`
	// SortBatch is how many rows a sort first keeps.
	SortBatch int `json:"sort_batch,omitempty"`
}

// Reader makes lookups in one snapshot, for one view.
type Reader struct {
	Store   store.Reader
	Args    *row.Split // the values of the view's tests
	Advisor *Advisor   // may be nil
	Tuning  Tuning

	// Work is the work done so far. When it reaches PauseAt, Pause is called, and must move PauseAt on or panic.
	// A long row brings that forward.
	Work, PauseAt int
	Pause         func()

	// Relies is called when a lookup skips rows because they do not join to any row of a driver. The caller must then
	// hear of each change that has the values of one of the bindings, since that can give the driver a further row.
	Relies func(bindings []Binding, parent row.Row)
	// Trace, if set, is told of each lookup when it ends.
	Trace func(*Source, Path)

	analysis analysis
	key      []byte
	drivers  drivers
	meter    query.Steps // what it lacks of stepsAtOnce is not yet counted in Work
	lists    query.Lists
	split    row.Split
	// Lookups nest, so those that are under way are a stack: the first depth of these. The rest are kept for reuse.
	lookups []*lookup
	depth   int
}

// Retained estimates the bytes that the reader's lookups and drivers retain. It may be called during a Pause.
func (r *Reader) Retained() (bytes int) {
	const perKeys = 32
	perRow := slab.SizeOf[store.Stored](1)
	for _, l := range r.lookups[:r.depth] {
		bytes += len(l.builder.ranges) * (slab.SizeOf[keyRange](1) + perKeys)
		for i := range l.merger.streams {
			bytes += slab.SizeOf[stream](1) + len(l.merger.streams[i].rows)*perRow
		}
	}
	for _, d := range r.drivers {
		bytes += len(d.rows)*perRow + slab.SizeOf[joined](len(d.byJoin))
	}
	return bytes
}

// Spend counts work.
func (r *Reader) Spend(work int) {
	if r.Work += work; r.Work >= r.PauseAt {
		r.Pause()
	}
}

// Steps returns the meter whose steps become the reader's work.
func (r *Reader) Steps() *query.Steps {
	if r.meter.Refill == nil {
		r.meter = query.Steps{Left: stepsAtOnce, Refill: r.countSteps, Lists: &r.lists}
	}
	return &r.meter
}

// Passes reports whether a row passes tests that have no subquery.
func (r *Reader) Passes(t *row.Table, tests []*query.Cond, cells row.Row) bool {
	if len(cells) > longRow && r.Pause != nil {
		r.PauseAt = 0 // whatever is done with it may take far longer than its price
	}
	if len(tests) == 0 {
		return true
	}
	steps := r.Steps()
	passes := true
	r.split.Reset(cells)
	for i := 0; i < len(tests) && passes; i++ {
		passes = tests[i].TestWith(t, &r.split, r.Args, steps)
	}
	if r.meter.Left <= stepsAtOnce-stepsPerWork {
		r.countSteps()
	}
	return passes
}

// passes is Passes for a row that a scan has read. It leaves out what the scan's prefix has decided.
func (r *Reader) passes(s *scan, parent, cells row.Row) bool {
	source := s.cover.source
	if invariants.Enabled {
		s.checkDecided(r.Args, parent, cells)
	}
	return (s.joined || source.joins(cells, parent)) && r.Passes(source.Table, s.checked, cells)
}

// countSteps turns the steps that tests have taken into work. It may pause in the middle of a long test.
func (r *Reader) countSteps() {
	work := (stepsAtOnce - r.meter.Left) / stepsPerWork
	r.meter.Left += work * stepsPerWork
	r.Spend(work)
}

// Request is one lookup.
type Request struct {
	Source *Source
	Parent row.Row // if the source has a join
	After  row.Row // if set, only rows after this one are wanted; it must itself pass the source's tests
	Want   int     // the lookup ends when so many rows have been accepted
	Most   int     // if not 0, the lookup gives up rather than do more work than this

	// Begins, if set, is called each time that a lookup without an order starts from its first row, which it does again
	// when it takes another path. The rows accepted before then no longer count. Unless repeats is set, each row comes at
	// most once until the next call.
	Begins func(repeats bool)
	// Tally, if set, has what the lookup read and accepted added to it.
	Tally *Tally

	countsFirst bool // so that it gives up at once if it would have to
}

// Tally counts rows, and the lookups that ended on a union.
type Tally struct {
	Read, Accepted, Unions int
	scan                   *scan // on which the last one ended
}

// Outcome is why a lookup ended.
type Outcome uint8

// The outcomes.
const (
	Exhausted Outcome = iota // there are no more rows
	Satisfied                // Want rows were accepted
	GaveUp                   // it would have taken more work than Most
)

// Each offers the source's rows to accept, which reports whether the row counts towards Want, and may itself make
// lookups. If the source has an order, each row comes once. Otherwise a row can come again.
func (r *Reader) Each(q Request, accept func(store.Stored) bool) Outcome {
	if !q.Source.mayJoin(q.Parent) {
		return Exhausted
	}
	if d := r.drivers.answering(q.Source, q.Parent, r.Args); d != nil {
		return d.each(r, q, accept)
	}
	if s := r.scansOf(q.Source.Covers[0]).direct; s != nil && q.After == nil && (q.Most == 0 || s.unique) {
		return r.readDirectly(&q, s, accept)
	}
	l := r.begin(q)
	defer l.end()
	return l.run(accept)
}

// report says what a lookup by so many ranges has cost, to all who ask.
func (r *Reader) report(q *Request, path []leg, ranges, work int, tally Tally) {
	if r.Trace != nil {
		r.Trace(q.Source, describe(q.Source, path, work, tally.Accepted))
	}
	if sum := q.Tally; sum != nil {
		*sum = Tally{sum.Read + tally.Read, sum.Accepted + tally.Accepted, sum.Unions + count(len(path) > 1), tally.scan}
	}
	if waste := work - (tally.Accepted+ranges)*(seekWork+q.Source.rowCost); waste > 0 || r.Tuning.Greedy {
		r.Regret(q.Source, waste)
	}
}

// IsReading reports whether a lookup has begun and not ended. After a panic, such a reader cannot be used again.
func (r *Reader) IsReading() bool { return r.depth > 0 }

// Reset lets go of everything that the reader has seen of a snapshot.
func (r *Reader) Reset() {
	for _, d := range r.drivers {
		d.recycle()
	}
	clear(r.drivers)
	r.analysis.forget()
	r.lists.Forget()
	r.Store, r.Trace, r.meter.Left, r.split.Row, r.drivers = nil, nil, stepsAtOnce, nil, r.drivers[:0]
}

// whim returns the next of the numbers from 0 to 15 that Tuning.Whim gives.
func (r *Reader) whim() int {
	r.Tuning.Whim = r.Tuning.Whim*6364136223846793005 + 1442695040888963407 | 1
	return int(r.Tuning.Whim >> 60)
}
