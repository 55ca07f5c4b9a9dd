package ivm

import (
	"cmp"
	"slices"
	"strconv"

	"github.com/levada-sync/levada/internal/ivm/access"
	"github.com/levada-sync/levada/internal/ivm/rows"
	"github.com/levada-sync/levada/internal/ivm/tally"
	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store"
	"github.com/levada-sync/levada/internal/sys/threshold"
)

// sums is the operator that gives a user the answer of an aggregate from subtotals (compile/subtotals.go). Those come as a
// feed, and it adds up each whose class (class.go) the user may read. It reads none of the aggregate's own rows. When the
// user's access changes, it adds up all the subtotals again.
//
// It has one window with one total, whatever the parents. The key of a group there is a cell with the parent's join values,
// and then row.AggregateGroup.
type sums struct{}

// A subtotal is a tuple with the cells of a row of row.Aggregates. Its AggregateOf has no name, and its AggregateGroup begins
// with a cell for its class. It is known by those two.
func (p *pass) subtotal(cells row.Row) rows.Row {
	p.key = row.Row(p.key[:0]).Append(cells.Cell(row.AggregateOf)).Append(cells.Cell(row.AggregateGroup))
	return p.tuple(cells)
}

// A view gives up beyond so many subtotals, or so many bytes in their keys. Its users then count their own rows.
const mostSubtotals, mostSubtotalBytes = 1 << 15, 4 << 20

// mostSpeculation bounds the work of hydrating subtotals whose users may each need only a small part of the rows.
const mostSpeculation = 1 << 19

func (p *pass) checkSubtotals(count, bytes int) {
	if count > or(p.env.Tuning.Gathered*8, mostSubtotals) || bytes > mostSubtotalBytes {
		panic(abort{errTooBroad})
	}
}

// extremesOfSums is how many values each group of a min or a max keeps. Finding more reads only the subtotals.
const extremesOfSums = 8

func (n *Node) isSums() bool { return n.Query.Is(query.Sums) }

func (n *Node) hasSubtotals() bool { return n.Query.Is(query.Subtotals) }

// addSums plans sums, with a node below them for each test. Only the subqueries of those read the copy.
func (p *Plan) addSums(q *query.Query) {
	n := &Node{Query: q, Hidden: true, number: len(p.Lists), Source: access.NewSource(q.Table, nil, query.Always, nil, p.secret)}
	n.list, n.rests, p.Lists = n, n.mayRest(), append(p.Lists, n)
	for _, r := range q.Related {
		test := &Node{Query: r.Query, Parent: n, Hidden: true, number: -1, list: n}
		putCheapPartsFirst(r.Query.Where)
		p.addSubqueries(test, r.Query.Where)
		n.tests, n.Subqueries = append(n.tests, test), append(n.Subqueries, test.Subqueries...)
	}
}

func (sums) apply(s *stage, changes []*store.Change) {
	if s.fresh {
		s.totals = new(totals)
		s.windows = append(s.windows, window{parents: 1, complete: true})
	}
	s.counter = counter{stage: s, node: s.node, totals: s.totals}
	k, t, feed := &s.counter, s.counter.totalIn(&s.windows[0]), s.node.Query.Feed
	t.Extremes = or(s.env.Tuning.Spare, extremesOfSums)
	subtotals := s.feeds[feed]
	if s.in.Feeds != nil {
		subtotals = s.in.Feeds[feed]
	}
	anew := s.fresh || slices.ContainsFunc(changes, s.altersAccess)
	if !anew {
		rows.Diff(k.takeSteps(t), subtotals, func(old, new rows.Row) { k.replaceSubtotal(t, old, new) })
	}
	if anew || t.IsShort(s.node.Query) {
		began := s.Work
		k.empty(t)
		k.totals.admitted = admitted{}
		for m := range subtotals.All() {
			k.replaceSubtotal(t, rows.Row{}, m.Row)
		}
		s.fillWork = int32(min(s.Work-began, access.All))
	}
	k.showTotal(&s.windows[0], t)
	k.totals.Resize(t)
	k.rest()
}

// altersAccess reports whether a change may alter which classes the user may read.
func (s *stage) altersAccess(c *store.Change) bool {
	return slices.ContainsFunc(s.node.below, func(n *Node) bool {
		return n.Query.Table == c.Table && c.Alters(n.reads) && (n.passes(&s.Reader, c.Old.Row) || n.passes(&s.Reader, c.New.Row))
	})
}

// passedOverPerWork is how many members of a set are looked at in the time that reading a row takes.
const passedOverPerWork = 8

// replaceSubtotal takes two versions of one subtotal, of which either may be zero.
func (k *counter) replaceSubtotal(t *tally.Total, old, new rows.Row) {
	print := fingerprint(k.node.Query.Feed, k.stage.hashOf(cmp.Or(old, new)))
	if !old.IsZero() && !k.totals.admitted.mayHave(print) {
		k.passOver()
		return
	}
	k.takeSubtotal(t, subtotalChange{old, new, print})
}

func (k *counter) passOver() {
	k.passedOver++
	k.stage.Spend(k.passedOver / passedOverPerWork)
	k.passedOver %= passedOverPerWork
}

func (k *counter) takeSubtotal(t *tally.Total, c subtotalChange) {
	s, old, new, print, either := k.stage, c.old, c.new, c.print, cmp.Or(c.old, c.new)
	s.Spend(1)
	of, rest := either.Cells().Next()
	classCell, groupKey := row.Row(rest.Cell(0)).Next()
	if !s.judge.admits(k.node.tests, tally.Class(classCell)) {
		return
	}
	k.totals.admitted.add(print)
	s.key = append(row.Row(s.key[:0]).Append(of), groupKey...)
	g := k.groupIn(t, s.key)
	if !new.IsZero() {
		k.add(t, g, k.termsIn(new), 1)
	}
	if !old.IsZero() {
		k.add(t, g, k.termsIn(old), -1)
	}
}

// termsIn returns what a subtotal or an aggregate's row stands for. It is valid until the next call.
func (k *counter) termsIn(r rows.Row) tally.Terms {
	cells, function := r.Cells(), k.node.Query.Aggregate.Function
	more := tally.Terms{
		Rows: int(cells.Cell(row.AggregateRows).Int()), Values: int(cells.Cell(row.AggregateValues).Int()),
		Value: cells.Cell(row.AggregateValue), Kind: row.Numeric,
	}
	if more.Value != nil && (function == query.Sum || function == query.Avg) {
		if whole, err := strconv.ParseInt(string(more.Value), 10, 64); err == nil { // which needs no big number
			k.stage.piece = row.Row(row.AppendInt(row.Cell(k.stage.piece[:0]), whole))
			more.Value, more.Kind = row.Cell(k.stage.piece), row.Int
		}
	}
	return more
}

// admitted is a filter of the subtotals that a user may read. It spares the user's view the changes of all others.
//
// Invariant: unless it has overflowed, it has the fingerprint of each such subtotal in the view's feed.
type admitted struct {
	prints     []uint16 // sorted
	overflowed bool
}

var mostAdmitted = threshold.New("subtotals that a user may read", 1024, 0, 2)

func (a *admitted) mayHave(print uint16) bool {
	_, found := slices.BinarySearch(a.prints, print)
	return found || a.overflowed
}

func (a *admitted) add(print uint16) {
	switch i, found := slices.BinarySearch(a.prints, print); {
	case found || a.overflowed:
	case mostAdmitted.ExceededBy(len(a.prints) + 1):
		*a = admitted{overflowed: true}
	default:
		a.prints = slices.Insert(a.prints, i, print)
	}
}
