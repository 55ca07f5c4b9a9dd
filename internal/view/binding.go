package view

import (
	"slices"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
)

// bindings returns the values of a path's terms for a window: n runs of len(Terms) cells, valid until the next call.
// The driver's entries are those given, or else all that it has.
func (r *run) bindings(w windowID, p *query.Path, drivers []entryID) (cells []row.Cell, n int) {
	r.cells = r.cells[:0]
	parent := r.row(r.windows[w].parent)
	switch {
	case p.Driver == nil:
		n = r.bind(p, parent, nil)
	case drivers != nil:
		for i := 0; i < len(drivers) && r.checkRoutes(n); i++ {
			n += r.bind(p, parent, r.row(drivers[i]))
		}
	default:
		for e := r.windows[r.child(0, p.Driver)].first; e != 0 && r.checkRoutes(n); e = r.entries[e].next {
			n += r.bind(p, parent, r.row(e))
		}
	}
	r.visited += n * visitsPerBinding
	return r.cells, n
}

// bind adds one binding, or one for each value of a list, or none if it would join on NULL.
func (r *run) bind(p *query.Path, parent, driver row.Row) (n int) {
	start, list, values := len(r.cells), 0, row.Row(nil)
	for i, t := range p.Terms {
		var c row.Cell
		switch t.From {
		case query.FromParent:
			c = parent.Cell(t.Other)
		case query.FromDriver:
			c = driver.Cell(t.Other)
		case query.FromUser:
			c = r.user
		case query.FromValue:
			c = t.Cond.Args(&r.values).Cell(0)
		case query.FromList:
			list = i
			c, values = t.Cond.Args(&r.values).Next()
		}
		if c == nil && t.From != query.FromNull || t.Walls != nil && r.walledOff(t, c) {
			r.cells = r.cells[:start]
			return 0
		}
		r.cells = append(r.cells, c)
	}
	for n = 1; len(values) > 0; n++ {
		r.cells = append(r.cells, r.cells[start:start+len(p.Terms)]...)
		r.cells[start+n*len(p.Terms)+list], values = values.Next()
	}
	return n
}

func (r *run) walledOff(t query.Term, c row.Cell) bool {
	return slices.ContainsFunc(t.Walls, func(wall *query.Cond) bool {
		return !t.Type.Equal(c, wall.Args(&r.values).Cell(0))
	})
}

// routeHashes returns, in order, the hashes under which a window must be registered. They are valid until the next call.
func (r *run) routeHashes(w windowID) []uint32 {
	r.hashes = r.hashes[:0]
	for _, p := range r.operator(w).Routed {
		r.addHashes(w, p, nil)
	}
	return r.sortedHashes()
}

func (r *run) addHashes(w windowID, p *query.Path, drivers []entryID) {
	cells, n := r.bindings(w, p, drivers)
	for i := range n {
		key := r.low[:0]
		for j, t := range p.Terms {
			key = p.Route.Table.Type(t.Column).AppendSortKey(key, cells[i*len(p.Terms)+j], false)
		}
		r.hashes = append(r.hashes, r.budget.Hashes.route(p.Route, key))
		if p.Nudge != nil {
			for _, t := range p.Nudge.ChildTerms {
				key = p.Nudge.Child.Type(t.Column).AppendSortKey(key, t.Cond.Args(&r.values).Cell(0), false)
			}
			r.hashes = append(r.hashes, r.budget.Hashes.route(p.Nudge, key))
		}
		r.low = key
	}
}

func (r *run) sortedHashes() []uint32 {
	slices.Sort(r.hashes)
	return slices.Compact(r.hashes)
}

func appendRouteKey(dst []byte, route *query.Route, r row.Row) []byte {
	for _, column := range route.Columns {
		dst = route.Table.Type(column).AppendSortKey(dst, r.Cell(column), false)
	}
	return dst
}

// filter decides which rows a window may have as entries.
//
// An entry that no route leads to would go stale. With one plain path, the join and the operator's filter ensure that
// one does. Otherwise the filter is loose, and a row must be known to have one of the window's hashes.
type filter struct {
	op     *query.Operator
	window windowID
	parent row.Row
	loose  bool
	routed []uint32 // those hashes, once listed; a driver can have thousands
}

func (r *run) filter(w windowID) filter {
	op := r.operator(w)
	loose := len(op.Paths) != 1 || op.Paths[0].Driver != nil
	return filter{op: op, window: w, parent: r.row(r.windows[w].parent), loose: loose}
}

func (r *run) listRoutes(f *filter) {
	if f.routed == nil {
		f.routed = append([]uint32{}, r.routeHashes(f.window)...)
	}
}

// matches tests the operator's join, and as much of its filter as is in doubt.
func (r *run) matches(op *query.Operator, doubts []*query.Cond, parent row.Row, candidate *row.Split) bool {
	r.steps = 0 // a few are part of reading any row
	return joins(op, op.Joins, parent, candidate) && r.testAll(op, doubts, candidate) &&
		(op.Guarded == nil && op.GuardedOn == nil || !r.sure(op, candidate) || r.meetsGuarded(op, parent, candidate))
}

// meetsGuarded is only for a row that is known to be readable.
func (r *run) meetsGuarded(op *query.Operator, parent row.Row, candidate *row.Split) bool {
	return joins(op, op.GuardedOn, parent, candidate) && r.testAll(op, op.Guarded, candidate)
}

func joins(op *query.Operator, on []query.Join, parent row.Row, candidate *row.Split) bool {
	for _, j := range on {
		if c := parent.Cell(j.Parent); c == nil || !op.Table.Type(j.Child).Equal(candidate.Cell(j.Child), c) {
			return false
		}
	}
	return true
}

func (r *run) testAll(op *query.Operator, conds []*query.Cond, candidate *row.Split) bool {
	for _, c := range conds {
		if !r.test(op, c, candidate) {
			return false
		}
	}
	return true
}

func (r *run) reaches(f *filter, candidate row.Row) bool {
	r.listRoutes(f)
	return r.hasHash(f.op, candidate, f.routed)
}

// hasHash reports whether one of an operator's routes gives a row one of some sorted hashes.
func (r *run) hasHash(op *query.Operator, candidate row.Row, hashes []uint32) bool {
	for _, p := range op.Routed {
		r.low = appendRouteKey(r.low[:0], p.Route, candidate)
		if _, ok := slices.BinarySearch(hashes, r.budget.Hashes.route(p.Route, r.low)); ok {
			return true
		}
	}
	return false
}
