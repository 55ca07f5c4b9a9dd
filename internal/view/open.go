package view

import (
	"cmp"
	"errors"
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

const (
	firstAttempt   = 1 << 10 // rows that a root may read before the next is tried
	quickReads     = 4       // times that, in an opening that is not thorough
	mostQuickReads = 12      // likewise, for a root without a rival
	unroutedCost   = 1 << 14 // of testing every change of a table, in rows read at opening
	lastChance     = 4       // if such a root has been cheapest anyway, the others first get this part of an attempt
	retryEvery     = 256     // openings, a root that has been losing gets another chance
	maxPlans       = 1 << 12
	pauseEvery     = 1 << 10 // reads, which take under a millisecond
)

// Opener opens views on one goroutine. It learns, for each plan, which root tends to read least.
type Opener struct {
	run
	scratch View
	costs   map[*query.Plan]*costs
}

type costs struct {
	openings int
	roots    []rootCost
}

type rootCost struct {
	*query.Operator
	reads   int // a moving average; 0 until it has been tried
	penalty int
}

// NewOpener returns an opener that has learned nothing yet.
func NewOpener(budget Budget) *Opener { return &Opener{run: run{budget: budget}} }

// PauseWith has the opener call a function between small pieces of its work.
func (o *Opener) PauseWith(pause func()) { o.pause = pause }

// Open reads the view's rows from the snapshot that the opening began with.
func (o *Opener) Open(opening *Opening) {
	o.reader = opening.snapshot.Reader()
	if opening.Err = o.race(opening); opening.Err == nil {
		o.pack(opening)
	}
	opening.damage = o.closeReader()
	opening.snapshot.Release()
}

// race gives each root in turn a number of reads, which grows until one is enough. That costs a small multiple of the
// best root, needs no statistics, and copes with constants for which the usual root is a bad one.
func (o *Opener) race(opening *Opening) error {
	if left := opening.ReadsLeft; left != nil {
		if left.Load() < 0 {
			return ErrPutOff
		}
		defer func() { left.Add(-int64(opening.Reads)) }()
	}
	roots := o.ranked(opening.form.Plan)
	first, most := o.allowances(opening, roots)
	for allowed := min(first, most); ; allowed = min(4*allowed, most) {
		for i := range roots {
			root := &roots[i]
			if root.penalty > allowed && allowed < o.budget.OpenReads && (i > 0 || allowed == first) {
				continue
			}
			err := o.attempt(opening.form, root.Operator, allowed)
			opening.Reads += o.work
			if err == nil {
				root.learn(o.work)
				return nil
			}
			root.fail(allowed, allowed == most)
			if !errors.Is(err, ErrReopen) && (len(roots) == 1 || !errors.Is(err, ErrOverBudget)) {
				return err
			}
		}
		switch {
		case allowed < most:
		case most < o.budget.OpenReads:
			return ErrCostly
		case errors.Is(o.err, ErrOverBudget):
			return o.err
		default:
			return o.overBudget("the query reads over %d rows", most)
		}
	}
}

// allowances returns the reads that each root gets in the first round, and in the last.
func (o *Opener) allowances(opening *Opening, roots []rootCost) (first, most int) {
	least := cmp.Or(o.budget.FirstAttempt, firstAttempt)
	unrivalled := !slices.ContainsFunc(roots[1:], func(c rootCost) bool { return c.penalty <= roots[0].penalty })
	most = quickReads * least
	switch {
	case opening.Thorough:
		most = cmp.Or(opening.MostReads, o.budget.OpenReads)
	case unrivalled && opening.ReadsLeft != nil:
		// Another worker would only read the same rows again. Users have much left if the app's own queries are costly.
		most = max(most, min(int(opening.ReadsLeft.Load()/3), mostQuickReads*least))
	}
	first = max(least, 2*roots[0].reads)
	switch {
	case len(roots) == 1:
		first = most
	case unrivalled:
		first = max(first, unroutedCost)
	case roots[0].penalty > 0:
		first = max(least/lastChance, 1)
	}
	return first, min(most, o.budget.OpenReads)
}

func (c *rootCost) learn(reads int) {
	if c.reads == 0 {
		c.reads = reads + 1
	}
	c.reads += (reads + 1 - c.reads) / 8
}

// fail learns that a root needs more than some reads. If that was all that this opener gives, it may need any number.
func (c *rootCost) fail(allowed int, all bool) {
	const hopeless = 1 << 24
	if all {
		c.learn(min(max(4*allowed, 2*c.reads), hopeless))
	} else {
		c.learn(max(4*allowed, c.reads))
	}
}

func (o *Opener) ranked(plan *query.Plan) []rootCost {
	c := o.costs[plan]
	if c == nil {
		if o.costs == nil || len(o.costs) >= maxPlans {
			o.costs = map[*query.Plan]*costs{}
		}
		c = &costs{roots: penalized(plan.Roots)}
		o.costs[plan] = c
	}
	c.openings++
	if c.openings%retryEvery == 0 && len(c.roots) > 1 {
		c.roots[1+c.openings/retryEvery%(len(c.roots)-1)].reads = 0
	}
	slices.SortStableFunc(c.roots, func(a, b rootCost) int { return cmp.Compare(a.reads+a.penalty, b.reads+b.penalty) })
	return c.roots
}

// penalized holds back the roots that are unrouted or read a whole table, if another is better, and the last resorts.
func penalized(roots []*query.Operator) (costs []rootCost) {
	routed := func(root *query.Operator) bool { return !root.LastResort && !root.Unrouted() }
	anyRouted := slices.ContainsFunc(roots, routed)
	anyGood := slices.ContainsFunc(roots, func(root *query.Operator) bool { return routed(root) && !root.ReadsAll() })
	for _, root := range roots {
		c := rootCost{Operator: root}
		if root.LastResort || anyRouted && root.Unrouted() || anyGood && root.ReadsAll() {
			c.penalty = unroutedCost
		}
		costs = append(costs, c)
	}
	return costs
}

func (o *Opener) attempt(form query.Form, root *query.Operator, allowed int) error {
	o.scratch = View{
		plan: form.Plan, root: root, args: form.Args,
		windows: append(o.scratch.windows[:0], window{}), entries: append(o.scratch.entries[:0], entry{}),
	}
	o.draft = o.draft[:0]
	o.begin(&o.scratch, allowed)
	o.guard(func() { o.show(o.open(0, root), true) })
	return o.err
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
	v := o.scratch
	p.windows, p.entries = append(p.windows[:0], v.windows...), append(p.entries[:0], v.entries...)
	v.windows, v.entries = nil, nil
	opening.View, opening.parcel = &v, p
}
