package replica

import (
	"bytes"
	"encoding/json"
	"maps"
	"slices"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
)

// The answer of an aggregate is the node's, from the rows of row.Aggregates, plus what the pending writes add to the
// held rows and minus what they take from them. A write leaves the pending ones in the patch that brings the node's new
// answer, so it is never counted twice. Until the node has answered, the held rows are aggregated.

// total is the aggregate of one group.
type total struct {
	rows, values int64
	sum          row.Sum
	best         row.Cell // of a min or a max
}

type totals map[string]*total // by row.AggregateGroup

func (ts totals) of(group []byte) *total {
	if ts[string(group)] == nil {
		ts[string(group)] = new(total)
	}
	return ts[string(group)]
}

// aggregate returns one row, or one for each group in the order of the grouping columns. Each has those columns, and
// then one that is named after the function.
func (e *evaluation) aggregate(q *query.Query, parent row.Row) []Row {
	a, answer := q.Aggregate, &query.Query{Table: q.Answer()}
	if a.Top != nil {
		return e.topGroups(q, answer, parent)
	}
	ts := e.totals(q, parent)
	if answer.Order = answer.Table.TotalOrder(nil); a.Group == nil {
		ts.of(nil)
	}
	var rows []Row
	for group, t := range ts {
		if t.rows > 0 || a.Group == nil {
			rows = append(rows, Row{query: answer, data: row.Row(group).Append(t.result(q))})
		}
	}
	e.replica.sortRows(e.query, answer, rows)
	return rows
}

func (e *evaluation) totals(q *query.Query, parent row.Row) totals {
	ts, sent := e.sentTotals(q, parent)
	answered := e.query.Complete || sent > 0 // the node sends nothing for an aggregate of no rows
	if answered && len(e.replica.undo) == 0 {
		return ts
	}
	if a := q.Aggregate; sent > 0 && a.Function == query.Count && a.Top == nil && q.Limit == query.NoLimit && subqueriesOf(q.Where) == nil {
		return e.recount(ts, q, parent)
	}
	added, removed := e.replica.matching(q, parent), map[string]bool{}
	var held map[string]bool
	if answered && ts.mayLackGroups(q) && e.holdsEveryRow(q) {
		clear(ts)
	} else if answered {
		before := e.replica.withoutPending().matching(q, parent)
		unasked := sent == 0 && e.isUnasked(q, parent)
		if unasked {
			clear(before) // so the held rows are aggregated
			e.query.totalInDoubt = e.query.totalInDoubt || !e.holdsEveryRow(q)
		} else if subqueriesOf(q.Where) != nil {
			e.query.totalInDoubt = e.query.totalInDoubt || e.changesUncertainRow(q, parent)
			inDoubt := func(data string, _ bool) bool { return e.isInDoubt(q, row.Row(data)) }
			maps.DeleteFunc(before, inDoubt)
			maps.DeleteFunc(added, inDoubt)
		}
		if !unasked && ts.mayLackGroups(q) && ts.keepSentGroups(q, before, added) {
			e.query.totalInDoubt = true
		}
		if q.Limit != query.NoLimit && sent >= q.Limit { // nobody knows how far beyond its cap a count is, so it stays there
			e.query.totalInDoubt = e.query.totalInDoubt || len(before) > len(added)
			return ts
		}
		if len(before) == sent && !maps.Equal(before, added) {
			clear(ts) // every row is held, so even a min whose row has gone is known
		} else {
			held = maps.Clone(added)
			for data := range before {
				removed[data] = !added[data]
				delete(added, data)
			}
		}
	}
	ts.addRows(q, added, 1).addRows(q, removed, -1)
	var known totals
	for group, gone := range (totals{}).addRows(q, removed, 1) {
		if t := ts[group]; t.values > 0 && gone.decides(q, t) {
			if known == nil {
				known = totals{}.addRows(q, held, 1)
			}
			rest := known.of([]byte(group))
			e.query.totalInDoubt = e.query.totalInDoubt || rest.values != t.values && !rest.reaches(q, t)
			rest.rows, ts[group] = t.rows, rest
		}
	}
	return ts
}

func (ts totals) addRows(q *query.Query, rows map[string]bool, sign int) totals {
	for data, counts := range rows {
		if counts {
			ts.of(q.AppendGroup(nil, row.Row(data))).add(q, row.Row(data), sign)
		}
	}
	return ts
}

// decides reports whether t has a value that cannot be taken away from whole: its min or max, or a sum's NaN or infinity.
func (t *total) decides(q *query.Query, whole *total) bool {
	if f := q.Aggregate.Function; f == query.Sum || f == query.Avg {
		return t.values > 0 && !isFinite(t.sum.Numeric())
	}
	return t.reaches(q, whole)
}

// reaches reports whether t alone has such a value of whole.
func (t *total) reaches(q *query.Query, whole *total) bool {
	if t.best != nil && whole.best != nil {
		return q.Table.Type(q.Aggregate.Column).Equal(t.best, whole.best)
	}
	return t.values > 0 && bytes.Equal(t.result(q), whole.result(q))
}

func isFinite(numeric row.Cell) bool { return numeric[len(numeric)-1] <= '9' }

// isUnasked reports whether a pending write has brought in a parent that may have rows in Postgres.
func (e *evaluation) isUnasked(q *query.Query, parent row.Row) bool {
	if parent == nil || joinsNothing(q, parent) {
		return false
	}
	return !e.replica.hasOnlyPendingChildren(parentOf(e.query.root, q).Table, q, parent) && !e.isConfirmed(q, parent)
}

// parentOf returns the part of root that has q as a relation.
func parentOf(root, q *query.Query) *query.Query {
	for _, child := range root.Related {
		if child.Query == q {
			return root
		} else if parent := parentOf(child.Query, q); parent != nil {
			return parent
		}
	}
	return nil
}

// changesUncertainRow reports whether the pending writes have changed a row, or what decides if it matches, that may or may not be counted.
func (e *evaluation) changesUncertainRow(q *query.Query, parent row.Row) bool {
	before, now := e.replica.withoutPending(), e.replica
	return slices.ContainsFunc(slices.Concat(before.joined(q, parent), now.joined(q, parent)), func(data row.Row) bool {
		return (now.isChanged(q.Table, data) || now.hasChangedChildren(q, data)) && e.isInDoubt(q, data)
	})
}

// isConfirmed reports whether the node's answer has a parent, or another that joins the same rows. For one that only a
// pending write has brought in, the node has sent nothing because it was not asked.
func (e *evaluation) isConfirmed(q *query.Query, parent row.Row) bool {
	if e.confirmed == nil {
		e.confirmed = map[aggregateOf]bool{}
		e.replica.withoutPending().noteParents(e.query, e.query.root, nil, e.confirmed)
	}
	answered := e.confirmed[aggregateOf{q, string(q.AppendOf(nil, nil, parent))}]
	e.query.unanswered = e.query.unanswered || !answered
	return answered
}

// aggregateOf is an aggregate with the values that join it to a parent.
type aggregateOf struct {
	query *query.Query
	join  string
}

// noteParents adds to the set each aggregate and list in the answer to q, for each of its parents.
func (r *Replica) noteParents(of *Query, q *query.Query, parent row.Row, set map[aggregateOf]bool) {
	list := aggregateOf{q, string(q.AppendOf(nil, nil, parent))}
	seen := set[list]
	if set[list] = true; seen || q.Aggregate != nil {
		return
	}
	q, rows := r.shown(of, q, parent)
	for _, shown := range rows {
		for _, child := range q.Related {
			r.noteParents(of, child.Query, shown.data, set)
		}
	}
}

// sentTotals returns what the node has sent for a parent, and how many rows that adds up.
func (e *evaluation) sentTotals(q *query.Query, parent row.Row) (ts totals, rows int) {
	ts = totals{}
	for _, data := range e.replica.statements(row.Cell(q.AppendOf(nil, q.Aggregate.Name(), parent))) {
		t := ts.of(data.Cell(row.AggregateGroup))
		t.rows, t.values = data.Cell(row.AggregateRows).Int(), data.Cell(row.AggregateValues).Int()
		if value := data.Cell(row.AggregateValue); value != nil {
			t.take(q, row.Numeric, value, 1)
		}
		rows += int(t.rows)
	}
	return ts, rows
}

// matching returns the set of a query's own rows for a parent, without those whose group is not known yet.
func (r *Replica) matching(q *query.Query, parent row.Row) map[string]bool {
	rows := map[string]bool{}
	r.candidates(q, parent, func(candidate row.Row) bool { return r.addMatching(rows, q, candidate) })
	return rows
}

// addMatching takes a row that joins the parent.
func (r *Replica) addMatching(rows map[string]bool, q *query.Query, data row.Row) bool {
	r.read++
	unknown := func(column int) bool { return r.absent.isUnknown(q.Table, data, column) }
	matches := r.isListed(q, data) && !slices.ContainsFunc(q.Table.Stored(q.Aggregate.Group...), unknown)
	if matches {
		rows[string(r.absent.known(q.Table, data))] = true
	}
	return matches
}

// recount is totals for a plain count that the node has answered, to which only the rows of the pending writes matter.
func (e *evaluation) recount(ts totals, q *query.Query, parent row.Row) totals {
	confirmed, added, removed := e.replica.withoutPending(), map[string]bool{}, map[string]bool{}
	o := confirmed.beneath[q.Table.ID]
	if o == nil || joinsNothing(q, parent) {
		return ts
	}
	columns, key := appendJoinKey(nil, nil, q, parent)
	for _, was := range o.groups(q.Table, columns)[string(key)] {
		confirmed.addMatching(removed, q, was)
	}
	for _, now := range o.made.groups(q.Table, columns)[string(key)] {
		e.replica.addMatching(added, q, now)
	}
	return ts.addRows(q, added, 1).addRows(q, removed, -1)
}

func (t *total) add(q *query.Query, data row.Row, sign int) {
	t.rows += int64(sign)
	if a := q.Aggregate; a.Function == query.Count {
		return
	} else if value := q.Table.Cell(data, a.Column); value != nil {
		t.values += int64(sign)
		t.take(q, q.Table.Type(a.Column).Kind, value, sign)
	}
}

// take adds a value, or takes it away. What is left without a min, a max, a NaN or an infinity is not known here, so
// those stay.
func (t *total) take(q *query.Query, kind row.Kind, value row.Cell, sign int) {
	switch a := q.Aggregate; {
	case a.Function == query.Min || a.Function == query.Max:
		if sign > 0 && (t.best == nil || a.Rank(q.Table, value, t.best) < 0) {
			t.best = value
		}
	case sign > 0 || kind == row.Int || isFinite(value):
		t.sum.Add(kind, value, sign)
	}
}

func (t *total) result(q *query.Query) row.Cell { return q.Result(t.rows, t.values, &t.sum, t.best) }

// asSent spells JSON as package protocol sends it, since the name of an aggregate is a hash of those very bytes.
func asSent(text json.RawMessage) json.RawMessage {
	if sent, err := json.Marshal(text); err == nil {
		return sent
	}
	return text
}

func paramsAsSent(params Values) Values {
	sent := make(Values, len(params))
	for name, value := range params {
		sent[name] = asSent(value)
	}
	return sent
}
