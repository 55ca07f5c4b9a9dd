package ivm

import (
	"slices"

	"github.com/levada-sync/levada/internal/ivm/access"
	"github.com/levada-sync/levada/internal/ivm/rows"
	"github.com/levada-sync/levada/internal/ivm/tally"
	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store"
	"github.com/levada-sync/levada/internal/sys/raw"
)

// aggregate is the operator for a count, sum, avg, min or max. It takes the place of the list operator, and has the same
// windows, one for each parent row. But a window has a total (package tally) in the place of entries, and what it shows is
// a row of row.Aggregates for each group.
//
// As a rule, nothing is kept for a row: a change takes its old version out of the total, and puts its new one in. That relies
// on being given each change exactly once. If a subquery decides, the old version is judged with the changes undone (class.go).
//
// As subtotals, it has a group for each class too, and exports its groups in the place of showing them (sums.go).
type aggregate struct{}

// planAggregate chooses whether totals have the keys of the rows that they count. A capped count has only some of its rows.
// And a subquery that is routed through the aggregate's row goes unheard when that row leaves, so it cannot be undone.
func (p *Plan) planAggregate(n *Node) {
	n.keepsKeys = len(n.Source.Rest) > 0 && n.Query.Limit != query.NoLimit || slices.ContainsFunc(n.Subqueries, func(sub *Node) bool {
		return query.NamesKey(sub.Query.On, n.Query.Table) && !sub.isRoutedByConstants()
	})
	n.rests = n.mayRest()
	n.computes = slices.DeleteFunc(slices.Clone(n.Query.Aggregate.Columns()), func(c int) bool {
		return !row.IsComputed(c)
	})
	for i := 0; !n.keepsKeys && i < len(n.below); i++ {
		q := n.below[i].Query
		n.below[i].undriven = access.NewSource(q.Table, q.On, conjunction(n.below[i].Source.Tests), nil, p.secret)
	}
}

// isRoutedByConstants reports whether a node hears of all rows that pass its equalities, whatever they join to. Subtotals have
// no keys, so that is their way to hear of a subquery such as "has the tag bug".
func (n *Node) isRoutedByConstants() bool {
	return n.isPinned() || n.Parent != nil && n.Parent.hasSubtotals() && query.NamesKey(n.Query.On, n.Parent.Query.Table)
}

// mayBeRoutedThroughParent is false where a subquery's changes have to be undone, and where its parent is a test of sums.
func (n *Node) mayBeRoutedThroughParent() bool {
	return n.list.Query.Aggregate == nil || n.list.keepsKeys || n.Parent == n.list
}

// counter keeps the totals of one aggregate during its stage.
type counter struct {
	stage  *stage
	node   *Node
	totals *totals

	now, before classifier
	recounted   tally.Keys // the rows whose class has been found in this pass, if a subquery has changed
	passedOver  int        // subtotals, which have yet to be counted as work
}

func (aggregate) apply(s *stage, changes []*store.Change) {
	began := s.Work
	if s.beginCounting(); !s.fresh && !s.reread {
		s.counter.takeIn(changes)
	}
	if s.reread {
		s.forget()
	}
	if s.fresh || s.reread {
		s.start()
	}
	// Windows that begin now are read from the snapshot, which has this tick's changes already.
	s.followParents()
	for _, w := range s.unsettled {
		s.counter.settleTotal(s.place(w.hash, w.id))
	}
	if s.fresh || s.reread {
		s.fillWork = int32(min(s.Work-began, access.All))
	}
	s.counter.rest()
	clear(s.rejudge)
}

func (s *stage) beginCounting() {
	if s.fresh {
		s.totals = new(totals)
	}
	s.counter = counter{stage: s, node: s.node, totals: s.totals, now: classifier{stage: s}, before: classifier{stage: s}}
}

// totalOf returns the total that a row belongs in, and notes that it may change. It is nil if the row has no parent.
func (k *counter) totalOf(cells row.Row) *tally.Total {
	if k.node.isMeasure() {
		return k.measuredTotal(cells)
	}
	w := k.stage.windowOf(cells)
	if w == nil {
		return nil
	}
	k.stage.unsettle(w)
	return k.totalIn(w)
}

// takeIn applies the changes of the aggregate's own rows, and those of its subqueries' answers. It may set stage.reread instead.
func (k *counter) takeIn(changes []*store.Change) {
	s, n := k.stage, k.node
	if !n.keepsKeys && len(n.Source.Rest) > 0 {
		k.before.past = s.undo(changes)
	}
	for _, c := range changes {
		if c.Table != n.Query.Table {
			continue
		}
		s.Spend(1)
		had, has := n.passesBoth(&s.Reader, c)
		if had && has && !c.Alters(n.decides) {
			continue
		}
		if had {
			k.takeOut(c.Old.Row)
		}
		if has && k.isFirstLook(c.New.Row) {
			k.putIn(c.New.Row)
		}
	}
	for _, found := range s.rejudge {
		if k.isFirstLook(found.Row) {
			k.takeOut(found.Row)
			k.putIn(found.Row)
		}
	}
}

// isFirstLook reports whether the pass has yet to count a row of the snapshot.
func (k *counter) isFirstLook(cells row.Row) bool {
	if len(k.stage.rejudge) == 0 {
		return true
	}
	k.stage.Spend(1)
	k.stage.key = k.node.Query.Table.Indexes[0].AppendSortKey(k.stage.key[:0], cells)
	return k.recounted.Set(k.stage.key, true)
}

// takeOut takes a row as it was before the pass, when it passed the node's own tests.
func (k *counter) takeOut(cells row.Row) {
	t := k.totalOf(cells)
	if t == nil || k.stage.reread {
		return
	}
	of, counted := tally.Class(nil), true
	if past := k.before.past; past != nil {
		of, counted = k.before.classOf(cells)
		k.stage.reread = past.tooCostly
	}
	if counted && !k.stage.reread {
		k.count(t, cells, of, -1)
	}
}

// putIn takes a row of the snapshot that passes the node's own tests.
func (k *counter) putIn(cells row.Row) {
	if t := k.totalOf(cells); t != nil && !k.stage.reread {
		k.countIfPasses(t, cells)
	}
}

func (k *counter) countIfPasses(t *tally.Total, cells row.Row) bool {
	if !k.node.hasSubtotals() {
		return k.counts(cells) && k.count(t, cells, nil, 1)
	}
	of, counts := k.now.classOf(cells)
	return counts && k.count(t, cells, of, 1)
}

// count puts a row in a total, or takes it out if sign is -1, and reports whether that changed the total. Only a total that
// has keys may be told what is so already.
func (k *counter) count(t *tally.Total, cells row.Row, of tally.Class, sign int) bool {
	s, q := k.stage, k.node.Query
	if t.Keys != nil {
		s.key = q.Table.Indexes[0].AppendSortKey(s.key[:0], cells)
		if sign > 0 && t.Whole.Rows >= k.enough() {
			t.AtLeast = t.AtLeast || !t.Keys.Has(s.key)
			return false
		} else if !t.Keys.Set(s.key, sign > 0) {
			return false
		}
	}
	for _, column := range k.node.computes {
		s.Steps().PayFor(q.Table, cells, column)
	}
	g, more := &t.Whole, tally.Terms{Rows: 1, Values: 1}
	if k.node.hasSubtotals() {
		s.key = q.AppendGroup(row.Row(s.key[:0]).Append(row.Cell(of)), cells)
		g = k.groupIn(t, s.key)
		s.checkSubtotals(k.totals.Groups, t.GroupBytes())
	} else if q.Aggregate.Group != nil {
		s.key = q.AppendGroup(s.key[:0], cells)
		g = k.groupIn(t, s.key)
		if q.Aggregate.Top == nil {
			s.checkBudget(t.Filling, t.FillingBytes)
		}
	}
	if q.Aggregate.Function != query.Count {
		more.Value, more.Kind = q.Table.Cell(cells, q.Aggregate.Column), q.Table.Type(q.Aggregate.Column).Kind
	}
	k.add(t, g, more, sign)
	return true
}

func (k *counter) add(t *tally.Total, g *tally.Group, more tally.Terms, sign int) {
	k.stage.Work += t.Add(k.node.Query, g, more, sign)
	k.totals.Resize(t)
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
	t := k.totalIn(w)
	if w.dirty = false; w.parents == 0 {
		k.empty(t)
	} else if !w.complete || t.IsShort(k.node.Query) {
		k.readTotal(w.parent.Cells(), t)
		w.complete = true
	}
	k.showTotal(w, t)
	k.totals.Resize(t)
	if w.parents == 0 {
		k.totals.Drop(t)
		delete(k.totals.byWindow, w.id)
		k.stage.windows = closeGap(k.stage.windows, place, place+1)
	}
}

// readTotal computes a parent's total from the snapshot.
func (k *counter) readTotal(parent row.Row, t *tally.Total) {
	n, enough := k.node, k.enough()
	t.Extremes = max(or(k.stage.env.Tuning.Spare, tally.FewestExtremes), t.Rows()/tally.RowsPerExtreme)
	k.empty(t)
	t.Filling, t.FillingBytes = k.stage.rows, k.stage.bytes
	// A lookup that takes another path begins again, and one that reads a union can give a row twice. The keys tell a
	// repeat, and where they are not needed later, they are kept only while a union is read.
	if t.Keys = nil; n.keepsKeys {
		t.Keys = new(tally.Keys)
	}
	request := access.Request{Source: n.Source, Parent: parent, Want: enough, Tally: &k.stage.tally}
	if !n.keepsKeys && n.Source.Order == nil {
		request.Begins = func(repeats bool) {
			if t.Empty(); repeats {
				t.Keys = new(tally.Keys)
			}
		}
	}
	outcome := k.stage.Each(request, func(found store.Stored) bool { return k.countIfPasses(t, found.Row) })
	if !n.keepsKeys {
		t.Keys = nil
	}
	if !n.hasSubtotals() && n.Query.Aggregate.Top == nil {
		k.stage.rows, k.stage.bytes = t.Filling, t.FillingBytes
	}
	t.AtLeast = outcome != access.Exhausted
}

// showTotal replaces the rows of the groups that have been touched, in the order in which they were.
//
// A group without rows shows nothing, not even a count of 0. A query that a gate has ruled out has no view at all, so such
// a row would tell the user what the gate has found among hidden rows.
func (k *counter) showTotal(w *window, t *tally.Total) {
	q := k.node.Query
	var ofRoom, cellsRoom [96]byte
	of := k.appendOf(ofRoom[:0], w)
	show := func(g *tally.Group) {
		cells, work := row.Row(nil), 1
		if g.Rows > 0 && (q.Aggregate.Top == nil || g.IsListed()) {
			work += g.PrintWork()
			cells = g.AppendValues(k.appendKeyCells(cellsRoom[:0], of, raw.Bytes(g.Key)), q)
		}
		if k.stage.Spend(work); !slices.Equal(cells, g.Shown.Cells()) {
			k.show(g, cells)
		}
	}
	for _, g := range k.chooseTop(t) {
		show(g)
	}
	t.Settle(show)
}

// chooseTop ranks the touched groups of an aggregate that has a Top. It returns the groups that may have come or gone by that.
func (k *counter) chooseTop(t *tally.Total) (moved []*tally.Group) {
	s, q, top := k.stage, k.node.Query, k.node.Query.Aggregate.Top
	if top == nil {
		return nil
	}
	for _, g := range t.Touched {
		var rank []byte
		if s.Spend(1 + g.ResultWork(q)); g.Rows > 0 {
			cells := row.Row(k.appendKeyCells(nil, nil, raw.Bytes(g.Key)).Cell(row.AggregateGroup))
			if s.piece = top.RankOf(s.piece[:0], cells.Append(g.Result(q))); s.Passes(top.Table, top.Bounds.Conjuncts(), s.piece) {
				rank = top.AppendSortKey(nil, s.piece)
				s.Spend(keyWork(&top.Ranking, rank))
			}
		}
		t.Rank(g, rank)
		k.totals.Resize(t)
	}
	t.Choose(limitOf(top.Limit), func(g *tally.Group) { moved = append(moved, g) })
	return moved
}

func (k *counter) appendOf(dst row.Row, w *window) row.Row {
	return k.node.Query.AppendOf(dst, k.node.Query.Aggregate.NameIn(k.stage.Args), w.parent.Cells())
}

// appendKeyCells adds row.AggregateOf and row.AggregateGroup for the key of a group. It may write past the end of of.
func (k *counter) appendKeyCells(dst, of, key row.Row) row.Row {
	if k.node.isSums() {
		var joinValues row.Cell
		joinValues, key = key.Next()
		of = append(of, joinValues...)
	}
	return dst.Append(row.Cell(of)).Append(append(row.Cell{}, key...))
}

// show gives a group another row, or none.
func (k *counter) show(g *tally.Group, cells row.Row) {
	s, deltas := k.stage, &k.stage.deltas
	if k.node.hasSubtotals() {
		deltas = &s.exports[k.node.export]
	}
	if !g.Shown.IsZero() {
		*deltas = append(*deltas, rows.Member{Row: g.Shown, Count: -1})
	}
	switch {
	case cells == nil:
		g.Shown = rows.Row{}
		return
	case k.node.hasSubtotals():
		g.Shown = s.subtotal(cells)
	default:
		g.Shown = s.retained.take(s.env.Rows.Intern(row.Aggregates, cells, unknownVersion))
	}
	*deltas = append(*deltas, rows.Member{Row: g.Shown, Count: 1})
}

// unknownVersion is the version of an aggregate's row. A node cannot tell when a total that it has just read last
// changed, so a client that resumes by its keys is sent every one again.
const unknownVersion = ^uint64(0)
