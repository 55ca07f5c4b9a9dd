package view

import (
	"cmp"
	"math"
	"slices"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store"
)

// list is a window's entries while they are being put together, in order.
type list struct {
	window  windowID
	op      *query.Operator
	edge    row.Row // the last row that the window accounts for; nil if it is complete
	passing int
	listed  int   // counted only where no row can pass, or under a ranking
	ranked  int   // how many of those were left when it was last ranked
	flags   flags // passes and disputed, gathered from the entries; complete and blind
}

// arrival is a row that is to enter a window.
type arrival struct {
	store.Stored
	was RowID // its content before the tick, whose entry it can take over
}

func limitOf(op *query.Operator) int {
	if op.Limit == query.NoLimit {
		return math.MaxInt32
	}
	return op.Limit
}

// dearSpare multiplies the spare rows of a window whose refill is no seek, but as much work as opening it.
const dearSpare = 4

// room is how many passing entries a window may keep. Spare ones let most deletes do without a read.
func (r *run) room(op *query.Operator) int {
	if op.Witness {
		return 1
	}
	if op.Ranking != nil ||
		slices.ContainsFunc(op.Paths, func(p *query.Path) bool { return p.Driver != nil || p.Sorted == 0 }) {
		return limitOf(op) + dearSpare*r.budget.Spare
	}
	return limitOf(op) + r.budget.Spare
}

// open makes the window of an operator for a parent. It reads no spare rows: most windows never lose a row.
func (r *run) open(parent entryID, op *query.Operator) windowID {
	for _, p := range op.Paths {
		if p.Driver != nil {
			r.open(0, p.Driver)
		}
	}
	l := list{window: r.addWindow(parent, op), op: op}
	r.register(l.window)
	if !op.Blind {
		r.fill(&l, r.filter(l.window), nil, limitOf(op))
	}
	if op.Blind || l.flags.has(blind) {
		r.leaveUnread(&l)
	}
	r.windows[l.window].flags |= l.flags
	return l.window
}

func (r *run) register(w windowID) {
	if r.set == nil || r.err != nil {
		return
	}
	r.set.router.remove(r.View, w)
	r.set.router.add(r.View, w, r.routeHashes(w))
	r.checkRoutes(int(r.routes))
}

// fill reads on from the edge until enough entries pass.
func (r *run) fill(l *list, f filter, edge row.Row, enough int) {
	s := r.openSource(f, edge)
	for _, p := range l.op.Paths {
		r.addScans(s, l.window, p, nil)
	}
	if l.op.Ranking != nil {
		r.fillRanked(l, s, enough)
	}
	for l.op.Ranking == nil && l.passing < enough && !l.flags.has(blind) {
		found, ok := r.next(s)
		if !ok {
			l.flags |= complete
			break
		}
		r.offer(l, r.addEntry(l.window, r.hold(l.op.Table, found)))
	}
	r.closeSource(s)
}

// offer judges an entry, and pushes it if it may ever pass.
func (r *run) offer(l *list, e entryID) {
	if r.judge(e, l.op) {
		r.push(l, e)
	} else {
		r.dropEntry(e)
	}
}

// push adds a judged entry to the end of the list, unless a nudge will tell when it matters.
func (r *run) push(l *list, e entryID) {
	if l.op.Anchor != nil && r.empty(r.child(e, l.op.Anchor)) || l.op.Own != nil && !r.lists(l) {
		r.dropEntry(e)
		return
	}
	r.link(l, e)
	if l.op.Ranking != nil {
		l.listed++
		if l.listed > 2*l.ranked+cmp.Or(r.budget.Listed, leastRanked) {
			r.rank(l, false)
		}
	}
}

func (r *run) link(l *list, e entryID) {
	w := &r.windows[l.window]
	r.entries[e].next = 0
	if w.last == 0 {
		w.first = e
	} else {
		r.entries[w.last].next = e
	}
	w.last = e
	l.flags |= r.entries[e].flags & (passes | disputed)
	if r.entries[e].flags.has(passes) {
		l.passing++
	}
}

// edit is one tick's work on one window.
type edit struct {
	list
	filter   filter
	kept     []entryID // in order
	gone     []entryID // whose rows changed or were deleted, by RowID
	arrivals []arrival
	driven   bool // its drivers have changed
	rerouted bool // and it may have lost routes
}

// update takes a touched window through the tick.
func (r *run) update(w windowID) {
	listed, arrivals := len(r.listed), len(r.arrivals)
	op := r.operator(w)
	drivers, rerouted := r.updateDrivers(w, op)
	d := edit{list: list{window: w, op: op, flags: r.windows[w].flags & (complete | blind)}, filter: r.filter(w)}
	d.driven, d.rerouted = drivers != nil, rerouted
	r.takeHits(&d)
	if d.driven {
		r.followDrivers(&d, drivers)
	}
	r.merge(&d)
	if op.Ranking != nil {
		r.rerank(&d)
	} else if !d.flags.has(complete) && d.passing < limitOf(op) {
		r.fill(&d.list, d.filter, d.edge, r.room(op))
	}
	r.windows[w].flags = r.windows[w].flags&shown | d.flags | stale
	r.listed, r.arrivals = r.listed[:listed], r.arrivals[:arrivals]
}

// edge returns the last row that a window accounts for, or nil if it is complete.
func (r *run) edge(w windowID) row.Row {
	if r.windows[w].flags.has(complete) {
		return nil
	}
	return r.row(r.windows[w].last)
}

// belongs reports whether a window would have a row as an entry, leaving aside its routes and its anchor.
func (r *run) belongs(w windowID, edge row.Row, t *row.Table, candidate *row.Split) bool {
	op := r.operator(w)
	within := func() bool { return edge == nil || t.Compare(op.Reach, candidate.Row, edge) <= 0 }
	return t == op.Table && (op.TestsFirst || within()) &&
		r.matches(op, op.Filter, r.row(r.windows[w].parent), candidate) && (!op.TestsFirst || within()) &&
		!r.outranked(op, edge, candidate)
}

// matters reports whether a hit can change its window. Most cannot, when many lists are cut from the same rows, and
// this finds that out without walking the entries.
func (r *run) matters(h hit) bool {
	edge := r.edge(h.window)
	for i := range h.changes {
		c := &h.changes[i]
		if c.arrives && r.belongs(h.window, edge, c.table, &c.sides.new) ||
			c.leaves && r.belongs(h.window, edge, c.table, &c.sides.old) {
			return true
		}
	}
	return false
}

// stillRouted reports whether later changes of an arriving row will find the window.
func (r *run) stillRouted(d *edit, c *routed) bool {
	return !d.filter.loose || !d.rerouted && r.hasHash(d.op, c.Row, []uint32{c.hash}) || r.reaches(&d.filter, c.Row)
}

// takeHits sorts the window's entries into kept and gone, and collects the changed rows that belong in it.
func (r *run) takeHits(d *edit) {
	start, unordered := len(r.listed), r.takeDownFor(d)
	for e := r.windows[d.window].first; e != 0; e = r.entries[e].next {
		r.listed = append(r.listed, e)
	}
	all := r.listed[start:]
	if unordered || d.op.Ranking != nil {
		slices.SortFunc(all, func(a, b entryID) int { return d.compare(r.row(a), r.row(b)) })
	}
	r.visited += len(all)
	d.edge = r.edge(d.window)
	r.windows[d.window].first, r.windows[d.window].last = 0, 0

	r.sortHits(d)
	start, d.kept = len(r.listed), all[:0]
	for _, e := range all {
		if _, left := slices.BinarySearch(r.left, r.entries[e].row); left {
			r.listed = append(r.listed, e)
		} else {
			d.kept = append(d.kept, e)
		}
	}
	r.setGone(d, start)
}

// setGone takes the end of r.listed.
func (r *run) setGone(d *edit, start int) {
	d.gone = r.listed[start:]
	slices.SortFunc(d.gone, func(a, b entryID) int { return int(r.entries[a].row) - int(r.entries[b].row) })
}

// sortHits finds the arrivals, and leaves in r.left, in order, the rows that may have left.
func (r *run) sortHits(d *edit) {
	start := len(r.arrivals)
	r.left = r.left[:0]
	for _, h := range r.hitsOf(d.window) {
		for i := range h.changes {
			c := &h.changes[i]
			if c.leaves && c.table == d.op.Table { // another generation of it may have another row with these bytes
				r.left = append(r.left, c.was)
			}
			if c.arrives && r.belongs(d.window, d.edge, c.table, &c.sides.new) && r.stillRouted(d, c) {
				r.arrivals = append(r.arrivals, c.arrival)
			}
		}
	}
	d.arrivals = r.arrivals[start:]
	slices.Sort(r.left)
}

func (d *edit) compare(a, b row.Row) int { return d.op.Table.Compare(d.op.Order, a, b) }

func (d *edit) beyondEdge(candidate row.Row) bool {
	return d.edge != nil && d.op.Table.Compare(d.op.Reach, candidate, d.edge) > 0
}

// full reports whether a list takes no more rows. One with a ranking is cut only when it is ranked.
func (l *list) full(room int) bool { return l.passing >= room && l.op.Ranking == nil }

// merge lists the kept entries and the arrivals in order. It stops judging once the window is full, so a transaction
// that puts a million rows at the top of a list opens the subqueries of only a windowful.
func (r *run) merge(d *edit) {
	for _, a := range d.distinctArrivals() {
		i, present := r.placeOf(d, a.Row)
		r.keep(d, i)
		if present {
			continue
		}
		if d.full(r.room(d.op)) {
			d.flags &^= complete
			break
		}
		r.offer(&d.list, r.enter(d, a))
	}
	r.keep(d, len(d.kept))
	for _, e := range d.gone {
		r.dropEntry(e)
	}
}

func (d *edit) distinctArrivals() []arrival {
	slices.SortStableFunc(d.arrivals, func(a, b arrival) int { return d.compare(a.Row, b.Row) })
	return slices.CompactFunc(d.arrivals, func(a, b arrival) bool { return d.compare(a.Row, b.Row) == 0 })
}

// placeOf finds a row among the kept entries. It tries the top first, where most lists have their news, since each row
// that a search looks at is a cache miss.
func (r *run) placeOf(d *edit, arriving row.Row) (i int, present bool) {
	if len(d.kept) == 0 || d.compare(arriving, r.row(d.kept[0])) < 0 {
		return 0, false
	}
	return slices.BinarySearchFunc(d.kept, arriving, func(e entryID, x row.Row) int { return d.compare(r.row(e), x) })
}

// keep lists the next n kept entries, as far as there is room.
func (r *run) keep(d *edit, n int) {
	room := r.room(d.op)
	for _, e := range d.kept[:n] {
		if d.full(room) {
			d.flags &^= complete
			r.dropEntry(e)
		} else if r.entries[e].flags.has(touched) {
			r.offer(&d.list, e)
		} else {
			r.push(&d.list, e)
		}
	}
	d.kept = d.kept[n:]
}

// enter makes the entry for an arrival. An updated row keeps the windows whose join it did not change.
func (r *run) enter(d *edit, a arrival) entryID {
	byRow := func(e entryID, id RowID) int { return int(r.entries[e].row) - int(id) }
	i, updated := slices.BinarySearchFunc(d.gone, a.was, byRow)
	e := r.addEntry(d.window, r.hold(d.op.Table, a.Stored))
	if updated {
		former := d.gone[i]
		if d.op.Binds != nil && bindsAlike(d.op, r.row(former), a.Row) {
			r.entries[e].flags |= r.entries[former].flags & bound
		}
		r.closeChildren(former, func(w windowID) bool {
			return slices.ContainsFunc(r.operator(w).On, func(j query.Join) bool {
				if d.op.MayHide(j.Parent, r.row(former), a.Row) {
					return true
				}
				return !d.op.Table.Type(j.Parent).Equal(r.row(former).Cell(j.Parent), a.Row.Cell(j.Parent))
			})
		})
		r.entries[e].children, r.entries[former].children = r.entries[former].children, 0
		for w := r.entries[e].children; w != 0; w = r.windows[w].sibling {
			r.windows[w].parent = e
		}
	}
	return e
}
