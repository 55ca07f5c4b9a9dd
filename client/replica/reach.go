package replica

import (
	"slices"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
)

// A node sends the rows that a query needs without the pending writes. With them it may need others: the next row of a
// full list, the relations of a row that has come in, or a row on either side of an "exists".

// shift is a guess that has changed something which a part of a query turns on. A row that is not there is nil.
type shift struct{ before, after row.Row }

// noteShift files a guess under each part of q that can turn on it.
func (d *doubts) noteShift(q *query.Query, g guessed) {
	mayMatch := func(data row.Row) bool { return data != nil && possible(q.Where, q.Table, data) }
	if q.Table.ID == g.table.ID && (mayMatch(g.before) || mayMatch(g.after)) && (g.columns == nil || dependsOn(q, g.columns)) {
		d.shifts[q] = append(d.shifts[q], g.shift)
	}
	for _, sub := range subqueriesOf(q.Where) {
		d.noteShift(sub, g)
	}
	for _, child := range q.Related {
		d.noteShift(child.Query, g)
	}
}

// reach is one check of whether an answer needs rows that the device may lack.
type reach struct {
	evaluation
	shifts map[*query.Query][]shift
}

// exceeds checks q's lists for some parents, which are rows of above. moved says that those may not be the node's.
func (e *reach) exceeds(above, q *query.Query, parents []row.Row, moved bool) bool {
	if len(parents) == 0 || !e.isShifted(q) && !moved {
		return false
	}
	r := e.replica
	turned, known := e.turned(q, q.Aggregate != nil)
	if !known || q.Aggregate != nil { // an aggregate judges the held rows itself
		return !known
	}
	if (subqueriesOf(q.Where) != nil || measuresOf(q) != nil) && e.isUncertain(q, parents, turned) {
		return true
	}
	loses := q.Limit != query.NoLimit && (len(turned) > 0 || slices.ContainsFunc(e.shifts[q], func(s shift) bool { return s.before != nil }))
	wasSent := e.wasSent
	if q.IsRankedJunction() {
		beyond := q.Related[0].Query
		gains, known := e.turned(beyond, false)
		if !known {
			return true
		}
		moved = moved || len(gains)+len(e.shifts[beyond])+len(e.shifts[q]) > 0
		gains = append(gains, rowsIn(e.shifts[beyond], false, true)...)
		wasSent = func(q *query.Query, parent row.Row, _ []Row) bool { return e.junctionWasSent(q, parent, gains) }
	}
	var shown []row.Row
	for _, parent := range parents {
		if !moved && !loses && len(q.Related) == 0 {
			break
		}
		rows := r.list(e.query, q, parent)
		if (moved || loses) && !wasSent(q, parent, rows) && !e.holdsList(above, q, parent) {
			return true
		}
		for _, listed := range rows {
			shown = append(shown, r.absent.known(q.Table, listed.data))
		}
	}
	moved = moved || len(turned)+len(e.shifts[q]) > 0
	return slices.ContainsFunc(q.Related, func(child query.Related) bool { return e.exceeds(q, child.Query, shown, moved) })
}

// isUncertain reports whether the device cannot tell if q has some row that the pending writes have changed or turned.
func (e *reach) isUncertain(q *query.Query, parents, turned []row.Row) bool {
	r, excludes := e.replica, e.replica.exclusion(e.query, q)
	for i, like := range slices.Concat(turned, rowsIn(e.shifts[q], true, true)) {
		data := r.find(q.Table, like)
		if data == nil || excludes(data) && i >= len(turned) ||
			e.isCertain(r, q, data) && e.knowsMeasures(q, data) && !(excludes(data) && r.matches(q, data) && r.isRanked(e.query, q, data)) {
			continue
		}
		if slices.ContainsFunc(parents, func(parent row.Row) bool { return mayJoin(q, unknown{data: data}, parent) }) {
			return true
		}
	}
	return false
}

func (e *reach) isShifted(q *query.Query) bool {
	return len(e.shifts[q]) > 0 || slices.ContainsFunc(subqueriesOf(q.Where), e.isShifted) ||
		slices.ContainsFunc(q.Related, func(child query.Related) bool { return e.isShifted(child.Query) })
}

func rowsIn(shifts []shift, before, after bool) (rows []row.Row) {
	for _, s := range shifts {
		if before && s.before != nil {
			rows = append(rows, s.before)
		}
		if after && s.after != nil {
			rows = append(rows, s.after)
		}
	}
	return rows
}

// turned returns the held rows of q for which an "exists" or a measure may have turned. known is false if a row that is not held may
// have come to match, or have ceased to where the node sends no evidence.
func (e *reach) turned(q *query.Query, inTotal bool) (rows []row.Row, known bool) {
	conds := existsIn(q.Where)
	for _, m := range measuresOf(q) {
		conds = append(conds, &query.Cond{Op: query.Lookup, Query: m})
	}
	for _, c := range conds {
		sub := c.Query
		deeper, known := e.turned(sub, inTotal || q.Assertion != nil)
		if !known {
			return nil, false
		}
		back := joinedTo(q, sub)
		gains := rowsIn(e.shifts[sub], inTotal || c.Op != query.Exists, inTotal || c.Op != query.NotExists)
		for _, child := range slices.Concat(deeper, gains) {
			if possible(sub.Where, sub.Table, child) && !e.holdsAllChildren(sub.Table, back, child) {
				return nil, false
			}
		}
		seen := map[string]bool{}
		for _, child := range slices.Concat(deeper, rowsIn(e.shifts[sub], true, true)) {
			if join := string(back.AppendOf(nil, nil, child)); !seen[join] && possible(sub.Where, sub.Table, child) {
				seen[join] = true
				rows = append(rows, e.replica.joined(back, child)...)
			}
		}
	}
	return slices.DeleteFunc(rows, func(data row.Row) bool { return !possible(q.Where, q.Table, data) }), true
}

// joinedTo returns the rows that may match q, whatever its subqueries find, as a relation of the rows of one of those.
func joinedTo(q, sub *query.Query) *query.Query {
	own := slices.DeleteFunc(slices.Clone(filtersOf(q.Where)), func(c *query.Cond) bool { return existsIn(c) != nil })
	back := &query.Query{Table: q.Table, Where: &query.Cond{Op: query.And, Parts: own}, Families: q.Families, Chosen: q.Chosen}
	for _, join := range sub.On {
		back.On = append(back.On, query.Join{Child: join.Parent, Parent: join.Child})
	}
	return back
}

// wasSent reports whether the node has sent q's list for a parent, as far as these rows go.
func (e *reach) wasSent(q *query.Query, parent row.Row, rows []Row) bool {
	end, sent := e.replica.survey(e.query).ends[aggregateOf{q, string(q.AppendOf(nil, nil, parent))}]
	return sent && (end == nil || len(rows) == q.Limit && e.replica.isWithin(e.query, q, rows[q.Limit-1].data, end))
}

// isSingle reports whether q's join and its tests fix the whole key.
func isSingle(q *query.Query) bool {
	return !slices.ContainsFunc(q.Table.Key, func(column int) bool {
		return !slices.ContainsFunc(q.On, func(join query.Join) bool { return join.Child == column }) &&
			!slices.ContainsFunc(filtersOf(q.Where), func(c *query.Cond) bool { return c.Op == query.Equal && c.Column == column })
	})
}

// holdsList reports whether the device has all of q's rows for a parent, whichever query has brought them.
func (e *reach) holdsList(above, q *query.Query, parent row.Row) bool {
	holds := above == nil && e.coverageOf(nil, q).all || above != nil && e.holdsAllChildren(above.Table, q, parent)
	if subqueriesOf(q.Where) == nil && measuresOf(q) == nil {
		return holds
	}
	return holds && !slices.ContainsFunc(e.replica.joined(q, parent), func(data row.Row) bool {
		return !e.isCertain(e.replica, q, data) || !e.knowsMeasures(q, data)
	})
}
