package replica

import (
	"reflect"
	"slices"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
)

// read is a pending mutator's query. Unless the device has its whole answer, the backend may write anything.
type read struct {
	query *Query
	// unasserted says that it has read a list which the node had not asserted, and so may have had rows too many.
	unasserted bool
	// needs are its parts that do not just ask for held rows by their keys.
	needs []*query.Query
	// unknown says that its answer has, or turns on, something that only Postgres can tell.
	unknown bool
	// unasked says that a row of its answer lacks a guarded family which the user may be able to read.
	unasked bool
}

// noteRead is called at the read, since what is unknown depends on the writes that come before it.
func (r *Replica) noteRead(q *Query, rows []Row) {
	d := read{query: q, unknown: q.zones.guessed(), unasked: r.showsUnasked(q, rows)}
	d.visit(r, q.root, nil)
	if d.unknown = d.unknown || len(d.needs) > 0 && r.InDoubt(q, rows); d.unknown || len(d.needs) > 0 {
		r.unknowns.reads = append(r.unknowns.reads, d)
	}
}

func (d *read) visit(r *Replica, q *query.Query, parent row.Row) {
	var rows []Row
	if q.Aggregate == nil {
		rows = r.list(d.query, q, parent)
	}
	d.unasserted = d.unasserted || q.Assertion != nil && !r.isAsserted(d.query, q)
	if !r.holdsByKey(q, parent, rows) || d.unasked && guardedShown(q) != 0 {
		d.need(q)
	}
	for _, sub := range slices.Concat(subqueriesOf(q.Where), measuresOf(q)) {
		d.need(sub)
	}
	for _, listed := range rows {
		lacks := r.absent.unknown(q.Table, listed.data)
		isShown := func(column int) bool {
			return q.Select == nil || slices.Contains(q.Select, column) || slices.Contains(q.Table.Stored(q.Computed...), column)
		}
		d.unknown = d.unknown || slices.ContainsFunc(lacks, isShown) || dependsOn(q, lacks)
		for _, child := range q.Related {
			d.visit(r, child.Query, listed.data)
		}
	}
}

func (d *read) need(q *query.Query) {
	if !slices.Contains(d.needs, q) {
		d.needs = append(d.needs, q)
		for _, sub := range subqueriesOf(q.Where) {
			d.need(sub)
		}
	}
}

// holdsByKey reports whether q's list for a parent, which is rows, asks for rows by their whole key, and the device knows those.
func (r *Replica) holdsByKey(q *query.Query, parent row.Row, rows []Row) bool {
	t, fixed := q.Table, map[int]row.Cell{}
	for _, c := range filtersOf(q.Where) {
		if c.Op == query.In && slices.Equal(t.Key, []int{c.Column}) && len(c.Values()) == len(rows) {
			return true
		}
		if c.Op == query.Equal {
			fixed[c.Column] = c.Values()[0]
		}
	}
	for _, join := range q.On {
		if fixed[join.Child] = parent.Cell(join.Parent); fixed[join.Child] == nil {
			return true
		}
	}
	if !isSingle(q) {
		return false
	}
	like := merge(t, nil, fixed)
	if data := r.find(t, like); data != nil {
		return sees(q, data) && !dependsOn(q, r.absent.unknown(t, data))
	}
	return r.unknowns.deleted[itemOf(t, like)]
}

// HasUncertainRead reports whether a pending mutator has read something of which the device may lack a part, going by
// the queries that are complete now. Every answer is then in doubt.
func (r *Replica) HasUncertainRead() bool {
	if len(r.unknowns.reads) == 0 {
		return false
	}
	complete := r.CompleteQueries()
	isLacking := func(need *query.Query) bool {
		return !slices.ContainsFunc(complete, func(q *Query) bool {
			return q.root.Limit == query.NoLimit && hasAllOf(q.root, need) && guardedShown(need)&^(q.root.Chosen|q.root.Families) == 0
		})
	}
	return slices.ContainsFunc(r.unknowns.reads, func(d read) bool {
		return d.unknown || slices.ContainsFunc(d.needs, isLacking) && (d.unasserted || !slices.ContainsFunc(complete, d.query.isSame))
	})
}

func (q *Query) isSame(other *Query) bool { return reflect.DeepEqual(q.root, other.root) }
