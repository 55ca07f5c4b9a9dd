package view

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
)

// Equalities cannot tell apart the views that differ only in a range, a cursor or where their list ends: a thousand
// calendars, or searches in one tenant. A top-level window that keeps hearing of rows in vain therefore leaves its
// chain for a crowd, which has side by side the span of values that each member cares for. Passing over a member
// costs a nanosecond, and reaching a view several hundred.

const (
	futileHits  = 8 // more than useful ones, after which a window joins a crowd
	crowdHashes = 8 // the most that such a window may have
	crowdRuns   = 8 // hits of one member in a tick; the last takes all further changes

	// More changes than this go to every member, where their work is bounded. Otherwise members take turns to be
	// billed for what the crowd's tests cost, by a hit with no changes.
	crowdChanges = 4096
	testsPerWork = 256
	crowdBill    = 64 // in work
	crowdWeight  = 64 // the cost of a crowd itself, in members
)

// crowd is the windows under one hash whose spans are of the same two columns.
type crowd struct {
	hash    uint32
	table   *row.Table
	columns [2]int
	members []member

	unbilled, billed int
}

type member struct {
	spans  [2]span
	view   uint32
	window windowID
}

// span is a range of marks, with both its ends.
type span struct{ low, high uint64 }

// place is where a view is in a crowd.
type place struct {
	*crowd
	at int
}

// mark returns the start of a value's sort key. A greater value never has a lesser mark.
func (t *router) mark(of *row.Type, c row.Cell) uint64 {
	t.key = append(of.AppendSortKey(t.key[:0], c, false), 0, 0, 0, 0, 0, 0, 0)
	return binary.BigEndian.Uint64(t.key)
}

// spanColumns returns the first two columns that bound an operator's rows, or the first twice.
func spanColumns(op *query.Operator) (columns [2]int, ok bool) {
	var found []int
	if (op.Limit != query.NoLimit || op.Cursor != nil) && len(op.Reach) > 0 {
		found = append(found, op.Order[0].Column)
	}
	for _, c := range op.Filter {
		if query.Less <= c.Op && c.Op <= query.GreaterEqual && !slices.Contains(found, c.Column) {
			found = append(found, c.Column)
		}
	}
	found = slices.DeleteFunc(found, func(column int) bool { return !op.MaySteer(column) })
	if len(found) == 0 {
		return columns, false
	}
	return [2]int{found[0], found[min(1, len(found)-1)]}, true
}

// span has the marks of a column in every row that belongs in a window.
func (r *run) span(w windowID, column int) span {
	op, s := r.operator(w), span{0, math.MaxUint64}
	bound := func(c row.Cell, upper bool) {
		if mark := r.set.router.mark(op.Table.Type(column), c); upper {
			s.high = min(s.high, mark)
		} else {
			s.low = max(s.low, mark)
		}
	}
	for _, c := range op.Filter {
		if query.Less <= c.Op && c.Op <= query.GreaterEqual && c.Column == column {
			bound(c.Args(&r.values).Cell(0), c.Op <= query.LessEqual)
		} else if c.Op == query.After && c.Order[0].Column == column {
			bound(c.Args(&r.values).Cell(0), c.Order[0].Desc)
		}
	}
	if edge := r.edge(w); edge != nil && len(op.Reach) > 0 && op.Reach[0].Column == column {
		bound(edge.Cell(column), !op.Order[0].Desc)
	}
	return s
}

// mindCrowds follows a view's part of a tick. It has the view join its crowds when that is due, and keeps its spans true.
func (r *run) mindCrowds() {
	switch {
	case r.futile == crowded && r.updated:
		r.setSpans()
	case r.futile >= crowded:
	case r.updated:
		r.futile -= min(r.futile, 1)
	case r.windows[r.hits[0].window].parent == 0:
		r.futile++
		if int(r.futile) >= cmp.Or(r.budget.FutileHits, futileHits) {
			r.joinCrowds()
		}
	}
}

// What View.futile is once it no longer counts.
const (
	crowded = 254 + iota
	chained
)

func (r *run) joinCrowds() {
	t, w := &r.set.router, r.child(0, r.root)
	columns, ok := spanColumns(r.root)
	r.futile = chained
	if !ok || len(r.routeHashes(w)) > crowdHashes {
		return
	}
	if t.drift(r.View, w) > 0 { // some entries may be reached only by the routes of rows that a driver has lost
		r.futile = 0
		return
	}
	t.remove(r.View, w)
	alike := func(c *crowd) bool { return c.table == r.root.Table && c.columns == columns }
	for _, hash := range r.routeHashes(w) {
		i := slices.IndexFunc(t.crowds[hash], alike)
		if i < 0 {
			i = len(t.crowds[hash])
			t.noteCrowd(hash)
			t.crowds[hash] = append(t.crowds[hash], &crowd{hash: hash, table: r.root.Table, columns: columns})
		}
		c := t.crowds[hash][i]
		t.places[r.id] = append(t.places[r.id], place{c, len(c.members)})
		c.members = append(c.members, member{view: r.id, window: w})
	}
	r.futile = crowded
	r.set.Stats.Crowded++
	r.setSpans()
}

func (r *run) setSpans() {
	for _, p := range r.set.router.places[r.id] {
		m := &p.members[p.at]
		m.spans = [2]span{r.span(m.window, p.columns[0]), r.span(m.window, p.columns[1])}
	}
}

func (t *router) leaveCrowds(v *View) {
	for _, p := range t.places[v.id] {
		last := p.members[len(p.members)-1]
		places := t.places[last.view]
		places[slices.IndexFunc(places, func(q place) bool { return q.crowd == p.crowd })].at = p.at
		p.members[p.at], p.members = last, p.members[:len(p.members)-1]
		if len(p.members) > 0 {
			continue
		}
		t.crowds[p.hash] = slices.DeleteFunc(t.crowds[p.hash], func(c *crowd) bool { return c == p.crowd })
		if len(t.crowds[p.hash]) == 0 {
			delete(t.crowds, p.hash)
			t.crowdsGone++
		}
	}
	delete(t.places, v.id)
	if t.crowdsGone > len(t.crowds) {
		t.crowdBits, t.crowdsGone = [len(t.crowdBits)]uint64{}, 0
		for hash := range t.crowds {
			t.noteCrowd(hash)
		}
	}
}

func (t *router) noteCrowd(hash uint32) {
	t.crowdBits[int(hash/64)%len(t.crowdBits)] |= 1 << (hash % 64)
}

func (t *router) mayHaveCrowd(hash uint32) bool {
	return t.crowdBits[int(hash/64)%len(t.crowdBits)]>>(hash%64)&1 != 0
}

// marked is the marks of one side of a change.
type marked struct {
	marks  [2]uint64
	change int
}

// hitCrowd adds the hits of some changes that have the crowd's hash.
func (t *router) hitCrowd(c *crowd, changes []routed) {
	add := func(m *member, changes []routed) { t.hits = append(t.hits, hit{m.view, m.window, changes}) }
	if len(changes) > crowdChanges {
		for i := range c.members {
			add(&c.members[i], changes)
		}
		return
	}
	sides := t.markAll(c, changes)
	for i := range c.members {
		m, runs := &c.members[i], 0
		for j, done := 0, 0; j < len(sides); j++ {
			s := &sides[j]
			if s.marks[0] < m.spans[0].low || s.marks[0] > m.spans[0].high ||
				s.marks[1] < m.spans[1].low || s.marks[1] > m.spans[1].high || s.change < done {
				continue
			}
			runs++
			if runs == crowdRuns {
				add(m, changes[s.change:])
				break
			}
			done = s.change + 1
			add(m, changes[s.change:done])
		}
	}
	c.unbilled += (len(c.members) + crowdWeight) * len(changes)
	const tests = crowdBill * testsPerWork
	for range min(c.unbilled/tests, len(c.members)) {
		c.billed = (c.billed + 1) % len(c.members)
		add(&c.members[c.billed], nil)
	}
	c.unbilled %= tests
}

func (t *router) markAll(c *crowd, changes []routed) []marked {
	t.marked = t.marked[:0]
	side := func(change int, r *row.Split) {
		m := marked{change: change}
		for i, column := range c.columns {
			m.marks[i] = t.mark(c.table.Type(column), r.Cell(column))
		}
		t.marked = append(t.marked, m)
	}
	for i := range changes {
		if change := &changes[i]; change.table == c.table {
			if change.leaves {
				side(i, &change.sides.old)
			}
			if change.arrives {
				side(i, &change.sides.new)
			}
		}
	}
	return t.marked
}
