package ivm

import (
	"slices"

	"github.com/levada-sync/levada/internal/ivm/access"
	"github.com/levada-sync/levada/internal/ivm/rows"
	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store"
)

// aggregate is the operator for a count, sum, avg, min or max. It takes the place of the list operator, and has the same
// windows, one for each parent row. But a window has a total (total.go) in the place of entries, and what it shows is
// a row of row.Aggregates for each group.
//
// If a row's own columns decide whether it counts, nothing is kept for the row: a change takes its old version out of
// the total, and puts its new one in. That relies on being given each change exactly once. If a subquery decides, the
// old verdict cannot be looked up any more, so the total also has the keys of the rows that it has counted.
type aggregate struct{}

func (aggregate) apply(s *stage, changes []*store.Change) {
	began := s.Work
	switch {
	case s.fresh:
		s.totals = &totals{byWindow: map[uint32]*total{}}
		s.start()
	case s.reread:
		s.forget()
		s.start()
	default:
		for _, c := range changes {
			if c.Table == s.node.Query.Table {
				s.recount(c)
			}
		}
		for _, found := range s.rejudge {
			s.countIfPasses(found.Row)
		}
	}
	// Windows that begin now are read from the snapshot, which has this tick's changes already.
	s.followParents()
	for _, w := range s.unsettled {
		s.settleTotal(s.place(w.hash, w.id))
	}
	if s.fresh || s.reread {
		s.fillWork = int32(min(s.Work-began, access.All))
	}
	clear(s.rejudge)
}

// totalOf returns the total that a row belongs in, and notes that it may change. It is nil if the row has no parent.
func (s *stage) totalOf(cells row.Row) *total {
	w := s.windowOf(cells)
	if w == nil {
		return nil
	}
	s.unsettle(w)
	return s.totals.byWindow[w.id]
}

// recount applies a change of the aggregate's own table.
func (s *stage) recount(c *store.Change) {
	n := s.node
	s.Spend(1)
	had, has := n.passes(&s.Reader, c.Old.Row), n.passes(&s.Reader, c.New.Row)
	if had && has && !c.Alters(n.decides) {
		return
	}
	if had {
		if t := s.totalOf(c.Old.Row); t != nil {
			s.count(t, c.Old.Row, false)
		}
	}
	if has {
		s.countIfPasses(c.New.Row)
	}
}

// countIfPasses takes a row of the snapshot that passes the node's own tests.
func (s *stage) countIfPasses(cells row.Row) {
	if t := s.totalOf(cells); t != nil {
		s.count(t, cells, s.counts(cells))
	}
}

// count puts a row in a total, or takes it out, and reports whether that changed the total. Only a total that has keys
// may be told what is so already.
func (s *stage) count(t *total, cells row.Row, in bool) bool {
	q := s.node.Query
	if t.keys != nil {
		s.key = q.Table.Indexes[0].AppendSortKey(s.key[:0], cells)
		switch {
		case t.keys.has(s.key) == in:
			return false
		case !in:
			t.keys.remove(s.key)
		case t.whole.rows >= s.enough():
			t.atLeast = true
			return false
		default:
			t.keys.add(s.key)
		}
	}
	g := &t.whole
	if q.Aggregate.Group != nil {
		s.key = q.Aggregate.AppendGroup(s.key[:0], cells)
		g = t.group(s.key)
		s.checkBudget(t.filling, t.fillingBytes)
	}
	t.touch(g)
	before := g.size()
	s.Work += g.add(q, cells, in, t.extremes)
	t.groupBytes += g.size() - before
	s.totals.resize(t)
	return true
}

// enough returns how many rows a total needs to know of. A capped count takes twice its cap, so that it has to be read
// again only after as many rows have left.
func (s *stage) enough() int {
	if s.node.Query.Limit == query.NoLimit {
		return access.All
	}
	return min(2*s.node.Query.Limit+s.spare(), access.All)
}

// settleTotal reads a window if its total does not give the answer, and then shows the groups that have changed.
func (s *stage) settleTotal(place int) {
	w := &s.windows[place]
	t := s.totals.byWindow[w.id]
	if w.dirty = false; t == nil {
		t = new(total)
		s.totals.byWindow[w.id] = t
	}
	if w.parents == 0 {
		t.empty()
	} else if !w.complete || t.isShort(s.node.Query) {
		s.readTotal(w, t)
	}
	s.showTotal(w, t)
	s.totals.resize(t)
	if w.parents == 0 {
		s.totals.bytes, s.totals.groups = s.totals.bytes-t.bytes, s.totals.groups-t.counted
		delete(s.totals.byWindow, w.id)
		s.windows = closeGap(s.windows, place, place+1)
	}
}

// readTotal computes a window's total from the snapshot.
func (s *stage) readTotal(w *window, t *total) {
	n, enough := s.node, s.enough()
	t.extremes = max(or(s.env.Tuning.Spare, fewestExtremes), t.rows()/rowsPerExtreme)
	t.filling, t.fillingBytes = s.rows, s.bytes
	t.empty()
	// A lookup that takes another path begins again, and one that reads a union can give a row twice. The keys tell a
	// repeat, and where they are not needed later, they are kept only while a union is read.
	needsKeys := len(n.Source.Rest) > 0
	if t.keys = nil; needsKeys {
		t.keys = new(keySet)
	}
	request := access.Request{Source: n.Source, Parent: w.parent.Cells(), Want: enough, Tally: &s.tally}
	if !needsKeys && n.Source.Order == nil {
		request.Begins = func(repeats bool) {
			if t.empty(); repeats {
				t.keys = new(keySet)
			}
		}
	}
	outcome := s.Each(request, func(found store.Stored) bool {
		return s.counts(found.Row) && s.count(t, found.Row, true)
	})
	if !needsKeys {
		t.keys = nil
	}
	s.rows, s.bytes, t.filling, t.fillingBytes = t.filling, t.fillingBytes, 0, 0
	t.atLeast, w.complete = outcome != access.Exhausted, true
}

// showTotal replaces the rows of the groups that have been touched, in the order in which they were.
//
// A group without rows shows nothing, not even a count of 0. A query that a gate has ruled out has no view at all, so such
// a row would tell the user what the gate has found among hidden rows.
func (s *stage) showTotal(w *window, t *total) {
	q := s.node.Query
	var ofRoom, cellsRoom [96]byte
	of := q.AppendOf(ofRoom[:0], q.Aggregate.NameIn(s.Args), w.parent.Cells())
	for _, g := range t.touched {
		g.touched = false
		var cells row.Row
		if g.sum != nil {
			s.Work += g.sum.Digits() / digitsPerWork
		}
		if g.rows > 0 {
			cells = g.appendCells(row.Row(cellsRoom[:0]).Append(row.Cell(of)), q)
		} else if g != &t.whole {
			delete(t.groups, g.key)
			t.groupBytes -= g.size()
		}
		if s.Spend(1); slices.Equal(cells, g.shown.Cells()) {
			continue
		}
		if !g.shown.IsZero() {
			s.deltas = append(s.deltas, rows.Member{Row: g.shown, Count: -1})
		}
		if g.shown = (rows.Row{}); cells != nil {
			g.shown = s.holds.take(s.env.Rows.Intern(row.Aggregates, cells, unknownVersion))
			s.deltas = append(s.deltas, rows.Member{Row: g.shown, Count: 1})
		}
	}
	t.touched, t.filling, t.fillingBytes = nil, 0, 0
}

// unknownVersion is the version of an aggregate's row. A node cannot tell when a total that it has just read last
// changed, so a client that resumes by its keys is sent every one again.
const unknownVersion = ^uint64(0)
