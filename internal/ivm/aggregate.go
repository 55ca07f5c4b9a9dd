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

// counter keeps the totals of one aggregate during its stage.
type counter struct {
	stage  *stage
	node   *Node
	totals *totals
}

func (aggregate) apply(s *stage, changes []*store.Change) {
	began := s.Work
	if s.fresh {
		s.totals = &totals{byWindow: map[uint32]*total{}}
	}
	s.counter = counter{stage: s, node: s.node, totals: s.totals}
	switch {
	case s.fresh:
		s.start()
	case s.reread:
		s.forget()
		s.start()
	default:
		for _, c := range changes {
			if c.Table == s.node.Query.Table {
				s.counter.recount(c)
			}
		}
		for _, found := range s.rejudge {
			s.counter.countIfPasses(found.Row)
		}
	}
	// Windows that begin now are read from the snapshot, which has this tick's changes already.
	s.followParents()
	for _, w := range s.unsettled {
		s.counter.settleTotal(s.place(w.hash, w.id))
	}
	if s.fresh || s.reread {
		s.fillWork = int32(min(s.Work-began, access.All))
	}
	clear(s.rejudge)
}

// totalOf returns the total that a row belongs in, and notes that it may change. It is nil if the row has no parent.
func (k *counter) totalOf(cells row.Row) *total {
	w := k.stage.windowOf(cells)
	if w == nil {
		return nil
	}
	k.stage.unsettle(w)
	return k.totals.byWindow[w.id]
}

// recount applies a change of the aggregate's own table.
func (k *counter) recount(c *store.Change) {
	n := k.node
	k.stage.Spend(1)
	had, has := n.passes(&k.stage.Reader, c.Old.Row), n.passes(&k.stage.Reader, c.New.Row)
	if had && has && !c.Alters(n.decides) {
		return
	}
	if had {
		if t := k.totalOf(c.Old.Row); t != nil {
			k.count(t, c.Old.Row, false)
		}
	}
	if has {
		k.countIfPasses(c.New.Row)
	}
}

// countIfPasses takes a row of the snapshot that passes the node's own tests.
func (k *counter) countIfPasses(cells row.Row) {
	if t := k.totalOf(cells); t != nil {
		k.count(t, cells, k.counts(cells))
	}
}

// count puts a row in a total, or takes it out, and reports whether that changed the total. Only a total that has keys
// may be told what is so already.
func (k *counter) count(t *total, cells row.Row, in bool) bool {
	q := k.node.Query
	if t.keys != nil {
		k.stage.key = q.Table.Indexes[0].AppendSortKey(k.stage.key[:0], cells)
		switch {
		case t.keys.has(k.stage.key) == in:
			return false
		case !in:
			t.keys.remove(k.stage.key)
		case t.whole.rows >= k.enough():
			t.atLeast = true
			return false
		default:
			t.keys.add(k.stage.key)
		}
	}
	g := &t.whole
	if q.Aggregate.Group != nil {
		k.stage.key = q.Aggregate.AppendGroup(k.stage.key[:0], cells)
		g = t.group(k.stage.key)
		k.stage.checkBudget(t.filling, t.fillingBytes)
	}
	t.touch(g)
	before := g.size()
	k.stage.Work += g.add(q, cells, in, t.extremes)
	t.groupBytes += g.size() - before
	k.totals.resize(t)
	return true
}

// enough returns how many rows a total needs to know of. A capped count takes twice its cap, so that it has to be read
// again only after as many rows have left.
func (k *counter) enough() int {
	if k.node.Query.Limit == query.NoLimit {
		return access.All
	}
	return min(2*k.node.Query.Limit+k.stage.spare(), access.All)
}

// settleTotal reads a window if its total does not give the answer, and then shows the groups that have changed.
func (k *counter) settleTotal(place int) {
	w := &k.stage.windows[place]
	t := k.totals.byWindow[w.id]
	if w.dirty = false; t == nil {
		t = new(total)
		k.totals.byWindow[w.id] = t
	}
	if w.parents == 0 {
		t.empty()
	} else if !w.complete || t.isShort(k.node.Query) {
		k.readTotal(w, t)
	}
	k.showTotal(w, t)
	k.totals.resize(t)
	if w.parents == 0 {
		k.totals.bytes, k.totals.groups = k.totals.bytes-t.bytes, k.totals.groups-t.counted
		delete(k.totals.byWindow, w.id)
		k.stage.windows = closeGap(k.stage.windows, place, place+1)
	}
}

// readTotal computes a window's total from the snapshot.
func (k *counter) readTotal(w *window, t *total) {
	n, enough := k.node, k.enough()
	t.extremes = max(or(k.stage.env.Tuning.Spare, fewestExtremes), t.rows()/rowsPerExtreme)
	t.filling, t.fillingBytes = k.stage.rows, k.stage.bytes
	t.empty()
	// A lookup that takes another path begins again, and one that reads a union can give a row twice. The keys tell a
	// repeat, and where they are not needed later, they are kept only while a union is read.
	needsKeys := len(n.Source.Rest) > 0
	if t.keys = nil; needsKeys {
		t.keys = new(keySet)
	}
	request := access.Request{Source: n.Source, Parent: w.parent.Cells(), Want: enough, Tally: &k.stage.tally}
	if !needsKeys && n.Source.Order == nil {
		request.Begins = func(repeats bool) {
			if t.empty(); repeats {
				t.keys = new(keySet)
			}
		}
	}
	outcome := k.stage.Each(request, func(found store.Stored) bool {
		return k.counts(found.Row) && k.count(t, found.Row, true)
	})
	if !needsKeys {
		t.keys = nil
	}
	k.stage.rows, k.stage.bytes, t.filling, t.fillingBytes = t.filling, t.fillingBytes, 0, 0
	t.atLeast, w.complete = outcome != access.Exhausted, true
}

// showTotal replaces the rows of the groups that have been touched, in the order in which they were.
//
// A group without rows shows nothing, not even a count of 0. A query that a gate has ruled out has no view at all, so such
// a row would tell the user what the gate has found among hidden rows.
func (k *counter) showTotal(w *window, t *total) {
	q := k.node.Query
	var ofRoom, cellsRoom [96]byte
	of := q.AppendOf(ofRoom[:0], q.Aggregate.NameIn(k.stage.Args), w.parent.Cells())
	for _, g := range t.touched {
		g.touched = false
		var cells row.Row
		if g.sum != nil {
			k.stage.Work += g.sum.Digits() / digitsPerWork
		}
		if g.rows > 0 {
			cells = g.appendCells(row.Row(cellsRoom[:0]).Append(row.Cell(of)), q)
		} else if g != &t.whole {
			delete(t.groups, g.key)
			t.groupBytes -= g.size()
		}
		if k.stage.Spend(1); slices.Equal(cells, g.shown.Cells()) {
			continue
		}
		if !g.shown.IsZero() {
			k.stage.deltas = append(k.stage.deltas, rows.Member{Row: g.shown, Count: -1})
		}
		if g.shown = (rows.Row{}); cells != nil {
			g.shown = k.stage.retained.take(k.stage.env.Rows.Intern(row.Aggregates, cells, unknownVersion))
			k.stage.deltas = append(k.stage.deltas, rows.Member{Row: g.shown, Count: 1})
		}
	}
	t.touched, t.filling, t.fillingBytes = nil, 0, 0
}

// unknownVersion is the version of an aggregate's row. A node cannot tell when a total that it has just read last
// changed, so a client that resumes by its keys is sent every one again.
const unknownVersion = ^uint64(0)
