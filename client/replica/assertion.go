package replica

import (
	"bytes"
	"slices"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
)

// Of an asserted list, the node sends the keys of the rows, and no evidence against any other. So a row that another query has
// brought may seem to pass although it does not. Without pending writes, the list has just the asserted rows. With them it may
// need others, so it leaves out only those that are denied: they seem to pass and to be within the list, but are not asserted.

// survey is what the node has sent for one query, as the rows without the pending writes show it.
type survey struct {
	of     *Query
	in     *Replica
	ends   map[aggregateOf][]byte              // the lists that it has sent, each with the sort key of its last row if it is full
	denied map[*query.Query]map[string]row.Row // by their keys
}

func (r *Replica) survey(of *Query) *survey {
	if in := r.withoutPending(); of.surveyed == nil || of.surveyed.in != in {
		of.surveyed = &survey{of, in, map[aggregateOf][]byte{}, map[*query.Query]map[string]row.Row{}}
		of.surveyed.visit(of.root, nil)
	}
	return of.surveyed
}

// visit notes q's list for a parent, and those below it. The list of a ranked junction is that of the rows beyond it.
func (s *survey) visit(q *query.Query, parent row.Row) {
	list := aggregateOf{q, string(q.AppendOf(nil, nil, parent))}
	if _, seen := s.ends[list]; seen || q.Aggregate != nil {
		return
	}
	listed, parents := q, []row.Row{parent}
	if q.IsRankedJunction() {
		listed, parents = q.Related[0].Query, s.in.joined(q, parent)
	}
	rows := s.in.list(s.of, listed, parents...)
	if s.ends[list] = nil; len(rows) > 0 && len(rows) == listed.Limit && (q.IsRankedJunction() || !isSingle(q)) {
		s.ends[list] = s.in.appendSortKey(nil, s.of, listed, rows[len(rows)-1].data)
	}
	s.deny(listed, parents, s.ends[list])
	if q.IsRankedJunction() {
		for _, junction := range parents {
			if first := s.in.list(s.of, listed, junction); len(first) > 0 && s.in.isWithin(s.of, listed, first[0].data, s.ends[list]) {
				s.visit(listed, junction)
			}
		}
		return
	}
	for _, shown := range rows {
		for _, child := range q.Related {
			s.visit(child.Query, shown.data)
		}
	}
}

func (s *survey) deny(q *query.Query, parents []row.Row, end []byte) {
	if !s.in.isAsserted(s.of, q) {
		return
	} else if s.denied[q] == nil {
		s.denied[q] = map[string]row.Row{}
	}
	for _, parent := range parents {
		for _, data := range s.in.joined(q, parent) {
			if s.in.matches(q, data) && s.in.isRanked(s.of, q, data) && s.in.isWithin(s.of, q, data, end) && !s.in.asserts(q, data) {
				s.denied[q][string(q.Table.AppendKey(nil, data))] = data
			}
		}
	}
}

// isWithin reports whether a row does not come after the end of a list, which is nil unless the list is full.
func (r *Replica) isWithin(of *Query, q *query.Query, data row.Row, end []byte) bool {
	return end == nil || bytes.Compare(r.appendSortKey(nil, of, q, data), end) <= 0
}

// isAsserted reports whether the node has asserted q, which is a part of a query. It sends nothing for a list without rows.
func (r *Replica) isAsserted(of *Query, q *query.Query) bool {
	return q.Assertion != nil && (of.Complete || len(r.statements(q.Assertion.Name())) > 0)
}

// statements returns the rows of row.Aggregates that have one cell row.AggregateOf.
func (r *Replica) statements(of row.Cell) []row.Row {
	key := row.Aggregates.Type(row.AggregateOf).AppendSortKey(nil, of, false)
	return r.group(row.Aggregates, []int{row.AggregateOf}, key)
}

// asserts reports whether the node has listed the row with this one's key.
func (r *Replica) asserts(q *query.Query, data row.Row) bool {
	var room, keyRoom [96]byte
	assertion := q.AppendAssertion(room[:0], q.Assertion.Name(), data)
	return r.tables[row.AggregateTable].rows[string(row.Aggregates.AppendKey(keyRoom[:0], assertion))] != nil
}

// exclusion returns a test of whether q leaves out a row that seems to pass.
func (r *Replica) exclusion(of *Query, q *query.Query) func(data row.Row) bool {
	switch {
	case !r.isAsserted(of, q):
		return func(row.Row) bool { return false }
	case len(r.undo) == 0:
		return func(data row.Row) bool { return !r.asserts(q, data) }
	}
	of.unanswered = true // a list may come to be asserted with no row sent for it
	denied := r.survey(of).denied[q]
	return func(data row.Row) bool {
		was := denied[string(q.Table.AppendKey(nil, data))]
		return was != nil && !asksOtherwise(q, was, data)
	}
}

// asksOtherwise reports whether two versions of a row differ in a column of those parts of q's condition that have subqueries,
// or of an order that has those.
func asksOtherwise(q *query.Query, a, b row.Row) bool {
	if bytes.Equal(a, b) {
		return false
	}
	changed := slices.DeleteFunc(allColumns(q.Table), func(column int) bool { return a.Cell(column).Same(b.Cell(column)) })
	joinsBy := func(sub *query.Query) bool {
		return slices.ContainsFunc(sub.On, func(join query.Join) bool { return slices.Contains(changed, join.Parent) })
	}
	sortsBy := func(s row.Sort) bool { return !q.Table.Cell(a, s.Column).Same(q.Table.Cell(b, s.Column)) }
	return q.Ranking != nil && slices.ContainsFunc(q.Order, sortsBy) || slices.ContainsFunc(filtersOf(q.Where), func(c *query.Cond) bool {
		return !c.Local() && (tests(q.Table, c, changed) || slices.ContainsFunc(subqueriesOf(c), joinsBy))
	})
}

// junctionWasSent is wasSent for a ranked junction. The node has sent only the rows that lead to what it lists. So a row beyond it
// that the pending writes bring forward may be linked to the parent by a row that the device lacks.
func (e *reach) junctionWasSent(q *query.Query, parent row.Row, gains []row.Row) bool {
	r, before := e.replica, e.replica.survey(e.query)
	beyond, rows := r.shown(e.query, q, parent)
	end, sent := before.ends[aggregateOf{q, string(q.AppendOf(nil, nil, parent))}]
	var last []byte
	if len(rows) > 0 && len(rows) == beyond.Limit {
		last = r.appendSortKey(nil, e.query, beyond, rows[len(rows)-1].data)
	}
	if !sent || end != nil && (last == nil || bytes.Compare(last, end) > 0) {
		return false
	}
	back := joinedTo(q, beyond)
	return !slices.ContainsFunc(gains, func(like row.Row) bool {
		now, was := r.find(beyond.Table, like), before.in.find(beyond.Table, like)
		switch {
		case now == nil || !possible(beyond.Where, beyond.Table, now) || !r.isWithin(e.query, beyond, now, last):
			return false
		case slices.ContainsFunc(r.joined(back, now), func(junction row.Row) bool { return mayJoin(q, unknown{data: junction}, parent) }):
			return false
		case was != nil && bytes.Equal(back.AppendOf(nil, nil, was), back.AppendOf(nil, nil, now)) && r.isWithin(e.query, beyond, was, end) &&
			before.in.matches(beyond, was) && e.isCertain(before.in, beyond, was): // the node would have sent the link
			return false
		}
		return !e.holdsAllChildren(beyond.Table, back, now)
	})
}
