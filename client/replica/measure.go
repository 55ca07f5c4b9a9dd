package replica

import (
	"slices"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
)

// Of a list that is ordered or filtered by totals, the node sends those of the listed rows only. Any other row's total is known only
// if Postgres can have no children of that row, or the device has all children. A row whose totals are not known is left out,
// and a pending write that could bring it in puts the answer in doubt.

// measuring has the totals that one answer has worked out on one replica.
type measuring struct {
	evaluation
	values map[aggregateOf]measured
	listed map[*query.Query]map[string]bool // by measure: the values of its join that the listed rows have
}

// measured is one total.
type measured struct {
	answer  row.Row // nil if it is not known
	inDoubt bool    // it is only an estimate
}

// measuresOf returns the aggregates that decide which rows a list has.
func measuresOf(q *query.Query) (all []*query.Query) {
	for i := 0; q.HasMeasure() && q.IsBounded() && i < len(q.Ranking.Sources); i++ {
		if source := q.Ranking.Sources[i]; source.IsMeasure() {
			all = append(all, q.Measure(source))
		}
	}
	return all
}

// measure returns the total m for a row of q, which is a part of a query.
func (r *Replica) measure(of *Query, q, m *query.Query, data row.Row) measured {
	kept := &of.measuring[min(len(r.undo), 1)]
	if *kept == nil || (*kept).replica != r {
		own := &Query{root: of.root, Complete: of.Complete} // so that a total which is not shown puts no answer in doubt
		*kept = &measuring{evaluation{replica: r, query: own}, map[aggregateOf]measured{}, map[*query.Query]map[string]bool{}}
	}
	e, parent := *kept, r.absent.known(q.Table, data)
	name := aggregateOf{m, string(m.AppendOf(nil, nil, parent))}
	found, known := e.values[name]
	if known {
		return found
	}
	switch e.query.totalInDoubt = false; {
	case !r.isAsserted(of, q) || e.listedJoins(q, m)[name.join] || joinsNothing(m, parent):
		found.answer = e.totals(m, parent).answer(m)
	case e.holdsEveryRow(m):
		found.answer = totals{}.addRows(m, r.matching(m, parent), 1).answer(m)
	case r.hasOnlyPendingChildren(q.Table, m, parent):
		found.answer = e.totals(m, parent).answer(m)
	}
	found.inDoubt, of.covered = e.query.totalInDoubt, of.covered || e.query.covered
	e.values[name] = found
	return found
}

func (ts totals) answer(q *query.Query) row.Row { return row.Row{}.Append(ts.of(nil).result(q)) }

func (e *measuring) listedJoins(q, m *query.Query) map[string]bool {
	if e.listed[m] == nil {
		e.listed[m] = map[string]bool{}
		confirmed := e.replica.withoutPending()
		for _, assertion := range e.replica.statements(q.Assertion.Name()) {
			if data := confirmed.get(q.Table, assertion.Cell(row.AggregateGroup)); data != nil {
				e.listed[m][string(m.AppendOf(nil, nil, data))] = true
			}
		}
	}
	return e.listed[m]
}

// holdsEveryRow reports whether the device can work out an aggregate for any parent.
func (e *evaluation) holdsEveryRow(q *query.Query) bool {
	holds := subqueriesOf(q.Where) == nil && slices.ContainsFunc(e.replica.CompleteQueries(), func(other *Query) bool {
		return other.root.Limit == query.NoLimit && hasAllOf(other.root, q)
	})
	e.query.covered = e.query.covered || holds && len(e.replica.undo) > 0
	return holds
}

// isRanked reports whether a row's rank is known, and within the query's cursors and its "having".
func (r *Replica) isRanked(of *Query, q *query.Query, data row.Row) bool {
	unknown := func(m *query.Query) bool { return r.measure(of, q, m, data).answer == nil }
	return q.Ranking == nil || !slices.ContainsFunc(measuresOf(q), unknown) &&
		(q.Ranking.Bounds.Op == query.True || q.Ranking.Bounds.Test(q.Ranking.Table, r.rankOf(of, q, data)))
}

// knowsMeasures reports whether the device has the exact totals of a row, or the row fails whatever those are.
func (e *evaluation) knowsMeasures(q *query.Query, data row.Row) bool {
	return !possible(q.Where, q.Table, data) || !slices.ContainsFunc(measuresOf(q), func(m *query.Query) bool {
		found := e.replica.measure(e.query, q, m, data)
		return found.answer == nil || found.inDoubt
	})
}
