package view

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store"
)

// Opening is a view on its way into a Set. Set.Begin makes it, an Opener runs it, and Set.Join takes it back.
type Opening struct {
	// Owner becomes the view's. Payer and Worker are only kept for the caller.
	Owner, Payer any
	Worker       uint8
	// Thorough lets the Opener use the whole budget. Otherwise it gives up early, with ErrCostly.
	Thorough bool
	// MostReads, if set, is where even a thorough one gives up.
	MostReads int
	// ReadsLeft, if set, is shared by one user's openings. Each takes its reads from it, and is put off if there are none.
	ReadsLeft *atomic.Int64
	// Routes counts those that the view's user has added to crowded tables. Join and later calls keep it current.
	Routes *int

	// After Join, the view, or why there is none.
	View *View
	Err  error
	// Reads counts the rows read from the copy.
	Reads int

	form     query.Form
	snapshot store.Snapshot
	tick     uint64
	damage   error
	parcel   *parcel
}

// Plan returns the plan of the view that is being opened.
func (o *Opening) Plan() *query.Plan { return o.form.Plan }

// parcel carries an opened view's rows and routes to the Set's goroutine.
type parcel struct {
	windows []window
	entries []entry
	rows    []draftRow // of the live entries, in turn
	bytes   row.Row
	routes  []draftRoutes
	hashes  []uint32 // of those, in turn
}

type draftRoutes struct {
	window windowID
	count  int
}

var parcels = sync.Pool{New: func() any { return new(parcel) }}

// recycle lets a large parcel go. The pool is never idle, so in time all of its parcels would be as large.
func (p *parcel) recycle() {
	const keptBytes, keptItems = 256 << 10, 4096
	if cap(p.bytes) <= keptBytes && cap(p.windows)+cap(p.entries)+cap(p.hashes) <= keptItems {
		parcels.Put(p)
	}
}

const pauseEvery = 1 << 10 // reads, which take under a millisecond

// Opener opens views on one goroutine. It learns, for each plan, which root tends to read least.
type Opener struct {
	run
	rival run // tries the other roots while the likeliest waits
	race  race
	costs map[*query.Plan]*costs
}

// NewOpener returns an opener that has learned nothing yet.
func NewOpener(budget Budget) *Opener {
	o := &Opener{run: run{View: new(View), budget: budget}, rival: run{View: new(View), budget: budget}}
	o.overtime, o.rival.overtime = o.challenge, o.challenge // the two runs may change places
	return o
}

// PauseWith has the opener call a function between small pieces of its work.
func (o *Opener) PauseWith(pause func()) { o.pause, o.rival.pause = pause, pause }

// Open reads the view's rows from the snapshot that the opening began with.
func (o *Opener) Open(opening *Opening) {
	o.reader = opening.snapshot.Reader()
	if opening.Err = o.runRace(opening); opening.Err == nil {
		o.pack(opening)
	}
	opening.damage = o.closeReader()
	opening.snapshot.Release()
}

func (o *Opener) draftBytes() (n int) {
	for e := range o.entries {
		n += len(o.row(entryID(e)))
	}
	return n
}

// pack copies the draft out of the reader's memory and the opener's buffers.
func (o *Opener) pack(opening *Opening) {
	p := parcels.Get().(*parcel)
	p.rows, p.routes, p.hashes, p.bytes = p.rows[:0], p.routes[:0], p.hashes[:0], slices.Grow(p.bytes[:0], o.draftBytes())
	o.guard(func() {
		for _, e := range o.entries {
			if e.row != 0 {
				r := o.draft[e.row-1]
				p.bytes = append(p.bytes, r.Row...)
				r.Row, r.hash = p.bytes[len(p.bytes)-len(r.Row):], o.budget.Hashes.content(r.table.ID, r.Row)
				p.rows = append(p.rows, r)
			}
			for w := e.children; w != 0 && o.err == nil; w = o.windows[w].sibling {
				hashes := o.routeHashes(w)
				p.routes, p.hashes = append(p.routes, draftRoutes{w, len(hashes)}), append(p.hashes, hashes...)
				o.checkRoutes(len(p.hashes))
			}
		}
	})
	if o.err != nil {
		opening.Err = o.err
		return
	}
	v := *o.View
	p.windows, p.entries = append(p.windows[:0], v.windows...), append(p.entries[:0], v.entries...)
	v.windows, v.entries = nil, nil
	opening.View, opening.parcel = &v, p
}
