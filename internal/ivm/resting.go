package ivm

import (
	"bytes"

	"github.com/levada-sync/levada/internal/ivm/rows"
	"github.com/levada-sync/levada/internal/ivm/tally"
	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
)

// The row that a count or a sum of integers shows says all that there is to know of its group. So such a total rests between
// passes: it keeps nothing, and a pass takes each group that it touches from the view's result. A list of 100 rows with a count
// for each then costs no more than 100 windows.

// mayRest is false for the groups of a relation, since finding those of one window would take a walk through the whole result.
func (n *Node) mayRest() bool {
	q, a := n.Query, n.Query.Aggregate
	isExact := a.Function == query.Count && q.Limit == query.NoLimit ||
		(a.Function == query.Sum || a.Function == query.Avg) && q.Table.Type(a.Column).Kind == row.Int
	return isExact && !n.keepsKeys && !n.hasSubtotals() && a.Top == nil && (a.Group == nil || n.Parent == nil && len(q.On) == 0)
}

// hasGroups reports whether a total of the node has groups other than its whole.
func (n *Node) hasGroups() bool {
	return n.Query.Aggregate.Group != nil || n.Query.Aggregate.Role != query.Undivided
}

// totalIn returns the total of a window, which is empty if the window is new.
func (k *counter) totalIn(w *window) *tally.Total {
	t := k.totals.byWindow[w.id]
	if t != nil {
		return t
	} else if k.totals.byWindow == nil {
		k.totals.byWindow = map[uint32]*tally.Total{}
	}
	t = new(tally.Total)
	if k.totals.byWindow[w.id] = t; k.node.rests {
		t.Of = k.appendOf(nil, w)
		if !k.node.hasGroups() {
			k.wake(t, &t.Whole, k.shownFor(t, nil))
		}
	}
	return t
}

// groupIn returns one of a total's groups, which is empty if it is new.
func (k *counter) groupIn(t *tally.Total, key []byte) *tally.Group {
	if g := t.Group(key); g != nil {
		return g
	}
	g := t.AddGroup(key)
	if k.node.rests {
		k.wake(t, g, k.shownFor(t, key))
	}
	if g.Shown.IsZero() {
		t.Filling, t.FillingBytes = t.Filling+1, t.FillingBytes+len(key)
	}
	return g
}

// shownFor returns the row that the last pass has left for a group, or the zero Row.
func (k *counter) shownFor(t *tally.Total, key row.Row) rows.Row {
	var cellsRoom, keyRoom [96]byte
	cells := k.appendKeyCells(cellsRoom[:0], t.Of, key)
	return k.stage.result.Rows.Find(row.AggregateTable, row.Aggregates.AppendKey(keyRoom[:0], cells))
}

func (k *counter) wake(t *tally.Total, g *tally.Group, shown rows.Row) {
	if g.Shown = shown; !shown.IsZero() {
		t.Restore(k.node.Query, g, k.termsIn(shown), 1)
	}
}

// empty takes every row out of a total, so that the groups which stay empty will show nothing.
func (k *counter) empty(t *tally.Total) {
	if k.node.rests && k.node.hasGroups() {
		k.wakeAll(t)
	}
	t.Empty()
}

// wakeAll is for a node's only total.
func (k *counter) wakeAll(t *tally.Total) {
	k.stage.Spend(k.stage.result.Rows.Len() / passedOverPerWork)
	for m := range k.stage.result.Rows.All() {
		if m.Row.Table() != row.AggregateTable {
			continue
		}
		joinValues, isOwn := bytes.CutPrefix(m.Row.Cells().Cell(row.AggregateOf), t.Of)
		key := row.Row(m.Row.Cells().Cell(row.AggregateGroup))
		if isOwn && k.node.isSums() {
			k.groupIn(t, append(row.Row(nil).Append(joinValues), key...))
		} else if isOwn {
			k.groupIn(t, key)
		}
	}
}

// rest follows each stage.
func (k *counter) rest() {
	if k.node.rests {
		k.totals.byWindow, k.totals.Sizes = nil, tally.Sizes{}
	}
}
