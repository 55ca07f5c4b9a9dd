package view

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"unsafe"

	"github.com/levada-sync/levada/internal/arena"
	"github.com/levada-sync/levada/internal/mapped"
	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/store"
)

const (
	live = math.MaxUint64

	// maxHistory bounds the changes kept for openings to catch up with. One that is further behind starts again.
	maxHistory = 200_000

	hitBlock = 32 // that are fetched together

	visitsPerWork    = 8 // entries that a tick passes over in about the time of reading a row
	visitsPerBinding = 4
	// A view tells of its work in lots, which keeps the billing off the path of most commits.
	workLot = 1024
)

// Set is all the views of a node, at one tick.
type Set struct {
	Rows  Rows
	Stats Stats
	Meter Meter

	views  []*View  // by id
	since  []uint64 // by id: while the view catches up, the last tick that it has; otherwise live
	vacant []uint32
	router router
	run    run
	costs  map[*query.Plan]*Cost

	// history ends with the latest tick, and goes back as far as the oldest opening.
	history []pastTick
	oldest  uint64 // the number of history[0]
	changes int
}

// Stats counts what a Set has done, so that tests can assert costs without a clock.
type Stats struct {
	Views     int64
	Unrouted  int64 // views that look at every change of some table
	Opened    int64
	OpenReads int64
	Lookups   int64 // of a changed row under a route
	Updates   int64 // times that a tick may have changed a view
	TickWork  int64 // changes looked at and rows read in those

	UserLookups int64 // in blind windows
	Crowded     int64 // views that have joined crowds
}

type pastTick struct {
	store.Tick
	openings int // that began at it, and have not joined
}

// Changed receives what a tick did to a view: its net deltas, valid during the call, and possibly none. If the view
// has stopped, they take back all its rows. It must not call the Set, but for News and LookUp.
type Changed func(v *View, deltas []Delta)

// NewSet starts at a tick, and takes over its snapshot.
func NewSet(budget Budget, first store.Tick) *Set {
	s := &Set{history: []pastTick{{Tick: first}}, costs: map[*query.Plan]*Cost{}}
	s.router, s.Rows.hash = newRouter(&s.Rows.Arena, budget.Hashes), budget.Hashes
	s.router.viaReads = cmp.Or(budget.ViaReads, viaReads)
	s.Rows.floor = first.Version - min(first.Version, versionSpan/2)
	s.Rows.Arena.Limit = budget.Arena
	s.run = run{budget: budget, set: s}
	return s
}

// Close frees the views and rows, and releases the snapshots other than those of openings; see Abandon.
func (s *Set) Close() {
	s.Rows.Arena.Close()
	for _, t := range s.history {
		t.Snapshot.Release()
	}
	s.history = nil
}

// Snapshot returns the copy at the latest tick. It is valid until the next.
func (s *Set) Snapshot() store.Snapshot { return s.history[len(s.history)-1].Snapshot }

// Advance takes every view through a tick, and takes over its snapshot.
// An error means that the copy is damaged, and that nothing which this call reported may be believed.
func (s *Set) Advance(t store.Tick, changed Changed) error {
	s.history, s.changes = append(s.history, pastTick{Tick: t}), s.changes+len(t.Changes)
	s.forget()
	if len(t.Truncated) > 0 {
		for _, v := range s.views {
			if v != nil && v.readsTruncated(t) {
				s.run.begin(v, 0)
				v.err = ErrReopen
				s.finish(v, changed)
			}
		}
	}
	return s.apply(t, replay{}, changed)
}

func (v *View) readsTruncated(t store.Tick) (reads bool) {
	if len(t.Truncated) > 0 {
		v.root.Walk(func(op *query.Operator) { reads = reads || slices.Contains(t.Truncated, op.Table) })
	}
	return reads
}

func (s *Set) forget() {
	n, most := 0, cmp.Or(s.run.budget.History, maxHistory)
	for ; n < len(s.history)-1 && (s.history[n].openings == 0 || s.changes > most); n++ {
		s.history[n].Snapshot.Release()
		s.changes -= len(s.history[n].Changes)
	}
	s.history, s.oldest = slices.Delete(s.history, 0, n), s.oldest+uint64(n)
}

func (s *Set) apply(t store.Tick, again replay, changed Changed) error {
	if len(t.Changes) == 0 {
		return nil
	}
	r := &s.run
	r.reader = t.Snapshot.Reader()
	fetched := 0 // of the coming hits
	long := s.Stats.TickWork + int64(r.budget.TickWork/2)
	for hits := s.router.route(t.Changes, &s.Rows, r.reader, again); len(hits) > 0; hits = hits[len(r.hits):] {
		n := 1
		for n < len(hits) && hits[n].view == hits[0].view {
			n++
		}
		v := s.views[hits[0].view]
		r.hits = hits[:n]
		if fetched -= n; fetched < 0 {
			s.expect(hits[:min(hitBlock, len(hits))])
			fetched = hitBlock - n
		}
		size := v.size
		if v.Metered || s.Stats.TickWork > long {
			s.meteredTick(v)
		} else {
			r.begin(v, r.budget.TickWork)
			r.guard(r.tick)
		}
		s.Stats.TickWork += int64(r.work)
		v.cost.TickWork += int64(r.work)
		v.work += int32(1 + r.work + r.visited/visitsPerWork)
		v.cost.Size += int64(v.size - size)
		if r.updated || v.err != nil {
			s.Stats.Updates++
			s.finish(v, changed)
		} else if v.work >= workLot {
			changed(v, nil)
		}
	}
	s.Stats.Lookups, s.router.lookups = s.Stats.Lookups+s.router.lookups, 0
	return r.closeReader()
}

// expect fetches, in the stages by which each leads to the next, what some hits will be tested against.
func (s *Set) expect(hits []hit) {
	for _, h := range hits {
		mapped.Prefetch(s.views[h.view], 3)
	}
	for _, h := range hits {
		v := s.views[h.view]
		mapped.Prefetch(&v.windows[h.window], 1)
		mapped.Prefetch(unsafe.SliceData(v.args), 2)
		mapped.PrefetchBehind(v.Owner, 2)
	}
	for _, h := range hits {
		v := s.views[h.view]
		w := &v.windows[h.window]
		mapped.Prefetch(&v.entries[w.first], 1)
		mapped.Prefetch(&v.entries[w.last], 1)
		mapped.Prefetch(&v.entries[w.parent], 1)
	}
	for _, h := range hits {
		v := s.views[h.view]
		w := &v.windows[h.window]
		s.Rows.Expect(v.entries[w.first].row)
		s.Rows.Expect(v.entries[w.last].row)
		s.Rows.Expect(v.entries[w.parent].row)
	}
}

func (r *run) tick() {
	r.updated = false
	for _, h := range r.hits {
		if h.changes == nil {
			r.visited += crowdBill * visitsPerWork
		} else if r.spend(r.operator(h.window), len(h.changes)) && r.matters(h) {
			r.touch(h.window)
			r.updated = true
		}
	}
	if r.updated && r.err == nil {
		r.repair()
	}
	if r.err == nil && r.set.since[r.id] == live {
		r.mindCrowds()
	}
}

func (r *run) repair() {
	mapped.Prefetch(&r.entries[0], min(len(r.entries)*entrySize/mapped.Line+1, 64))
	mapped.Prefetch(&r.windows[0], min(len(r.windows)*windowSize/mapped.Line+1, 48))
	root := r.child(0, r.root)
	r.update(root)
	r.show(root, true)
}

func (s *Set) finish(v *View, changed Changed) {
	r := &s.run
	if v.err != nil {
		for id := range v.Rows() {
			r.deltas = append(r.deltas, Delta{id, -1})
		}
		s.remove(v)
	}
	changed(v, Net(r.deltas))
}

// Net sums deltas in place, so that one is left for each row that they change.
func Net(deltas []Delta) []Delta {
	slices.SortFunc(deltas, func(a, b Delta) int { return cmp.Compare(a.Row, b.Row) })
	net := deltas[:0]
	for _, d := range deltas {
		if last := len(net) - 1; last < 0 || net[last].Row != d.Row {
			net = append(net, d)
		} else if net[last].N += d.N; net[last].N == 0 {
			net = net[:last]
		}
	}
	return net
}

// Begin starts opening a view at the latest tick.
func (s *Set) Begin(form query.Form) *Opening {
	latest := &s.history[len(s.history)-1]
	latest.openings++
	latest.Snapshot.Retain()
	return &Opening{form: form, snapshot: latest.Snapshot, tick: s.oldest + uint64(len(s.history)) - 1}
}

// Abandon releases an opening that no Opener will run, because its Set is being closed.
func (o *Opening) Abandon() { o.snapshot.Release() }

// Join takes back openings that have been run, and brings their views up to the latest tick.
// An error means that the copy is damaged.
func (s *Set) Join(openings []*Opening) error {
	from := uint64(live)
	for _, o := range openings {
		if o.damage != nil {
			return fmt.Errorf("opening a view: %w", o.damage)
		}
		s.adopt(o)
		if o.Err == nil {
			from = min(from, o.tick)
		}
	}
	for i, t := range s.history {
		if number := s.oldest + uint64(i); number > from {
			if err := s.apply(t.Tick, replay{s.since, number}, func(*View, []Delta) {}); err != nil {
				return err
			}
		}
	}
	for _, o := range openings {
		if o.Err == nil {
			s.since[o.View.id], o.Err = live, o.View.err
		}
		if o.Err != nil {
			o.View = nil
		}
	}
	s.forget()
	return nil
}

func (s *Set) adopt(o *Opening) {
	s.Stats.OpenReads += int64(o.Reads)
	cost := s.costOf(o.form.Plan)
	cost.opened(o)
	if o.tick < s.oldest {
		o.Err = cmp.Or(o.Err, ErrReopen)
		return
	}
	s.history[o.tick-s.oldest].openings--
	// A replay follows every view's routes, and a snapshot from before a migration may lack their tables and indexes.
	impassable := func(t pastTick) bool { return t.Schema != nil || o.View.readsTruncated(t.Tick) }
	if o.Err == nil && slices.ContainsFunc(s.history[o.tick-s.oldest+1:], impassable) {
		o.Err = ErrReopen
	}
	if o.Err == nil && s.Rows.Arena.Fuller(2) {
		o.Err = ErrFull
	} else if o.Err == nil && !s.router.admit(o.View.root, o.Routes) {
		o.Err = errRoutes
	}
	if o.Err != nil {
		return
	}
	o.View.Owner, o.View.cost = o.Owner, cost
	s.unpack(o.View, o.parcel)
	s.since[o.View.id] = o.tick
	o.parcel.recycle()
	s.count(o.View, 1)
	s.Stats.Opened++
}

func (s *Set) unpack(v *View, p *parcel) {
	for _, hash := range p.hashes {
		s.router.heads.Expect(hash)
	}
	s.Rows.expectAll(p.rows)
	if n := len(s.vacant); n > 0 {
		v.id, s.vacant = s.vacant[n-1], s.vacant[:n-1]
	} else {
		v.id, s.views, s.since = uint32(len(s.views)), append(s.views, nil), append(s.since, live)
	}
	s.views[v.id], v.memory = v, &s.Rows.Arena
	v.windows = append(arena.Make[window](v.memory, len(p.windows)), p.windows...)
	v.entries = append(arena.Make[entry](v.memory, len(p.entries)), p.entries...)
	rows := p.rows
	for i := range v.entries {
		if e := &v.entries[i]; e.row != 0 {
			e.row, rows = s.Rows.hold(rows[0].table, rows[0].Stored, rows[0].hash), rows[1:]
		}
	}
	for _, hash := range p.hashes {
		s.router.expectHead(hash)
	}
	hashes := p.hashes
	for _, routes := range p.routes {
		s.router.add(v, routes.window, hashes[:routes.count])
		hashes = hashes[routes.count:]
	}
}

func (s *Set) count(v *View, n int) {
	s.router.use(v.root, n)
	v.cost.Views += int64(n)
	v.cost.Size += int64(n * v.size)
	s.Stats.Views += int64(n)
	if v.Unrouted() {
		s.Stats.Unrouted += int64(n)
	}
}

// Unrouted reports whether the view has to look at every change of some table.
func (v *View) Unrouted() bool { return v.root.Unrouted() }

// Drop closes a view, unless it has stopped by itself.
func (s *Set) Drop(v *View) {
	if v.err == nil {
		s.remove(v)
		v.err = ErrReopen
	}
}

// remove does not follow the view's links, which a failure may have left broken.
func (s *Set) remove(v *View) {
	for _, e := range v.entries {
		if e.row != 0 {
			s.Rows.Expect(e.row)
		}
	}
	s.router.expectRemoval(v)
	for _, e := range v.entries {
		if e.row != 0 {
			s.Rows.Release(e.row)
		}
	}
	for w := range v.windows {
		s.router.remove(v, windowID(w))
	}
	if v.futile == crowded {
		s.router.leaveCrowds(v)
	}
	s.count(v, -1)
	s.views[v.id], s.vacant = nil, append(s.vacant, v.id)
	arena.Release(v.memory, v.windows)
	arena.Release(v.memory, v.entries)
	v.windows, v.entries, v.shelves, v.size, v.bytes = nil, nil, nil, 0, 0
}
