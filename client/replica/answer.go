package replica

import (
	"bytes"
	"encoding/json"
	"slices"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/sys/invariants"
)

// Values are the params of a query or the claims of a token, by name.
type Values = map[string]json.RawMessage

// Query is a query bound to its values and to one replica's schema. It has no rules: all rows held are readable.
type Query struct {
	root  *query.Query
	zones *zonesUsed
	// HasStatements says that its answer depends on Complete.
	HasStatements bool
	// Complete says that the node has answered it, so that an aggregate or an assertion for which the node has sent
	// nothing has no rows.
	Complete bool

	// totalInDoubt says that in the last answer the pending writes made a total that the device cannot work out.
	totalInDoubt bool
	// covered says that the last answer relied on other queries to have all rows of an aggregate. Those may close.
	covered bool
	doubts  doubts
	// unanswered says that the last answer had an aggregate or an asserted list that the node may not have answered. It
	// can do so without sending a row.
	unanswered bool
	surveyed   *survey       // while there are pending writes
	measuring  [2]*measuring // without the pending writes, and with them
	growth     growth
}

// Compile checks a query against the replica's schema.
func (r *Replica) Compile(text []byte, params, claims Values) (*Query, error) {
	template, err := query.Parse(r.whole, asSent(query.WithAssertions(text)))
	if err != nil {
		return nil, err
	}
	zones := &zonesUsed{replica: r}
	root, err := template.BindIn(zones, paramsAsSent(params), claims)
	if err != nil {
		return nil, err
	}
	return &Query{root: root, zones: zones, HasStatements: template.HasStatements()}, nil
}

// Answer runs a query on the rows as they are shown. Before is the same query's answer at the last Forget, or nil. A row
// of it keeps the related lists that no change can have reached, so one change in a long list or a large table costs little.
// Parents that join by the same values share one list.
func (r *Replica) Answer(q *Query, before []Row) (rows []Row) {
	reusable := len(before) > 0 && !q.unanswered && !q.totalInDoubt && !q.covered && !q.growth.hasDoubled()
	q.unanswered, q.totalInDoubt, q.covered, q.surveyed, q.measuring = false, false, false, nil, [2]*measuring{}
	e := evaluation{replica: r, query: q}
	if read := r.read; !reusable || q.root.Aggregate != nil {
		r.meter.rows = 0
		rows = e.answer(q.root, nil)
		q.growth = growthAfter(r.meter.rows, r.read-read)
	} else {
		r.meter.rows = q.growth.rows
		rows = e.revise(before)
		q.growth.rows = r.meter.rows
	}
	r.noteRanks(q, rows)
	r.payToll()
	return rows
}

// revise returns the answer, given the one at the last Forget.
func (e *evaluation) revise(before []Row) []Row {
	const mostTouches = 100 // beyond that, testing each row against them costs more than it saves
	r, q := e.replica, e.query
	rows := r.relist(q, before)
	if len(q.root.Related) == 0 {
		return rows
	}
	var reaches []func(parent row.Row) bool
	for _, child := range q.root.Related {
		reaches = append(reaches, r.touched.reach(child.Query))
	}
	earlier := finder{rows: before}
	for i := range rows {
		data, shared := rows[i].data, false
		if at := earlier.find(data); at >= 0 && len(r.touched) <= mostTouches {
			rows[i].related, shared = before[at].related, true
		} else {
			rows[i].related = make([][]Row, len(reaches))
		}
		kept := shared
		for j, child := range q.root.Related {
			if kept && !reaches[j](data) {
				continue
			} else if shared {
				rows[i].related, shared = slices.Clone(rows[i].related), false
			}
			rows[i].related[j] = e.related(q.root, child.Query, data, false)
		}
	}
	return rows
}

// relist returns a root query's own rows, given those at the last Forget. Any row that was neither shown nor touched is still
// after the last that was shown, so it reads the table only if too few rows are left up to there, or a subquery may have turned.
func (r *Replica) relist(of *Query, before []Row) []Row {
	q := of.root
	if q.Assertion != nil || q.Ranking != nil || len(r.touched) > bulkTouches ||
		slices.ContainsFunc(r.touched, func(t touch) bool { return subqueryReads(q.Where, t) }) {
		return r.list(of, q, row.Row(nil))
	}
	place := func(data row.Row) (int, bool) {
		return slices.BinarySearchFunc(before, data, func(shown Row, data row.Row) int { return q.Table.Compare(q.Order, shown.data, data) })
	}
	var stale []int
	var fresh []Row
	for _, t := range r.touched {
		if t.table != q.Table.ID {
			continue
		}
		now := r.get(q.Table, q.Table.AppendKey(nil, t.row))
		for _, version := range []row.Row{t.row, now} {
			if version == nil {
				continue
			} else if at, shown := place(version); shown {
				stale = append(stale, at)
			}
		}
		if r.read++; now != nil && r.matches(q, now) {
			fresh = append(fresh, Row{query: q, data: now, pending: r.Pending})
		}
	}
	slices.Sort(stale)
	rows, next := make([]Row, 0, len(before)+len(fresh)), 0
	keepUntil := func(end int) {
		for ; len(stale) > 0 && stale[0] < end; stale = stale[1:] {
			rows, next = append(rows, before[min(next, stale[0]):stale[0]]...), stale[0]+1
		}
		rows, next = append(rows, before[next:end]...), end
	}
	for _, added := range r.first(of, q, fresh) {
		at, _ := place(added.data)
		keepUntil(at)
		rows = append(rows, added)
	}
	if keepUntil(len(before)); q.Limit != query.NoLimit && len(rows) > q.Limit {
		rows = slices.Clone(rows[:q.Limit])
	}
	if len(before) == q.Limit && (len(rows) < q.Limit || q.Table.Compare(q.Order, rows[q.Limit-1].data, before[q.Limit-1].data) > 0) {
		return r.list(of, q, row.Row(nil))
	}
	return rows
}

// touches is the rows that have changed since the last Forget.
type touches []touch

// reach returns a test of whether a parent's related list may have changed since the last Forget. A change of the
// list's own table reaches only the parent that the row joins, but one in a subquery or a further relation may reach any.
func (touched touches) reach(q *query.Query) func(parent row.Row) bool {
	var children []row.Row
	for _, t := range touched {
		if readsBelow(q, t) {
			return func(row.Row) bool { return true }
		} else if reads(q, t) {
			children = append(children, t.row)
		}
	}
	return func(parent row.Row) bool {
		return slices.ContainsFunc(children, func(child row.Row) bool {
			return !slices.ContainsFunc(q.On, func(join query.Join) bool {
				return !q.Table.Type(join.Child).Equal(child.Cell(join.Child), parent.Cell(join.Parent))
			})
		})
	}
}

// evaluation is one call of Answer.
type evaluation struct {
	replica *Replica
	query   *Query
	// confirmed has the aggregates that the node has answered. It is nil until it is needed.
	confirmed map[aggregateOf]bool
	covered   map[*query.Query]coverage // by subquery
	shared    sharedLists
}

// answer runs q, which is a part of the whole query.
func (e *evaluation) answer(q *query.Query, parent row.Row) []Row {
	if q.Aggregate != nil {
		return e.replica.count(e.aggregate(q, parent))
	}
	of, rows := e.replica.shown(e.query, q, parent)
	if len(of.Related) > 0 {
		for i := range rows {
			rows[i].related = make([][]Row, len(of.Related))
			for j, child := range of.Related {
				rows[i].related[j] = e.related(of, child.Query, rows[i].data, q.Junction)
			}
		}
	}
	return e.replica.count(rows)
}

// shown returns the rows that q shows for a parent, and the query that they are of: for a junction, the one beyond it.
func (r *Replica) shown(of *Query, q *query.Query, parent row.Row) (*query.Query, []Row) {
	if q.Junction {
		return q.Related[0].Query, r.list(of, q.Related[0].Query, r.joined(q, parent)...)
	}
	return q, r.list(of, q, parent)
}

// list returns the own rows of q, a part of a query, that belong to any of the parents, each once and in order.
func (r *Replica) list(of *Query, q *query.Query, parents ...row.Row) []Row {
	rows := r.listOnce(of, q, parents)
	if invariants.Enabled && !r.indexesAll && len(rows) > 0 {
		read := r.read
		r.indexesAll = true
		byIndex := r.listOnce(of, q, parents)
		if r.read, r.indexesAll = read, false; !slices.EqualFunc(rows, byIndex, func(a, b Row) bool { return bytes.Equal(a.data, b.data) }) {
			panic("an index gives another list than its table")
		}
	}
	return rows
}

func (r *Replica) listOnce(of *Query, q *query.Query, parents []row.Row) []Row {
	var rows []Row
	excludes := r.exclusion(of, q)
	for _, parent := range parents {
		r.candidates(q, parent, func(candidate row.Row) bool {
			r.read++
			passes := r.isListed(q, candidate) && !excludes(candidate) && r.isRanked(of, q, candidate)
			if passes {
				rows = append(rows, Row{query: q, data: candidate, pending: r.Pending})
			}
			return passes
		})
	}
	return r.first(of, q, rows)
}

// isListed is matches for a row that joins a parent, which it must do by values that are known.
func (r *Replica) isListed(q *query.Query, data row.Row) bool {
	return r.matches(q, data) && !slices.ContainsFunc(q.On, func(join query.Join) bool { return r.absent.isUnknown(q.Table, data, join.Child) })
}

// first returns those of some matching rows that are within the query's limit, each once and in order.
func (r *Replica) first(of *Query, q *query.Query, rows []Row) []Row {
	if len(rows) > 1 {
		r.sortRows(of, q, rows)
		rows = slices.CompactFunc(rows, func(a, b Row) bool { return bytes.Equal(a.data, b.data) })
	}
	if q.Limit != query.NoLimit && len(rows) > q.Limit {
		rows = slices.Clone(rows[:q.Limit])
	}
	for i := range rows {
		rows[i].absent = r.absent.of(q.Table, rows[i].data)
	}
	return rows
}

// matches reports whether a row passes a query's condition, its Ranking aside. Without a family that the query needs, it does not.
func (r *Replica) matches(q *query.Query, data row.Row) bool {
	r.spend(1)
	return sees(q, data) && r.holds(q.Where, q.Table, data)
}

func sees(q *query.Query, data row.Row) bool {
	return q.Families == 0 || q.Needs()&^q.Table.FamiliesIn(data) == 0
}

func (r *Replica) holds(c *query.Cond, t *row.Table, data row.Row) bool {
	switch c.Op {
	case query.And:
		return !slices.ContainsFunc(c.Parts, func(part *query.Cond) bool { return !r.holds(part, t, data) })
	case query.Or:
		return slices.ContainsFunc(c.Parts, func(part *query.Cond) bool { return r.holds(part, t, data) })
	case query.Exists, query.NotExists:
		return r.exists(c.Query, data) == (c.Op == query.Exists)
	case query.Lookup:
		return true
	}
	return c.TestAmongMany(t, data, &r.lists)
}

// exists searches a large group once, however many parents join it.
func (r *Replica) exists(q *query.Query, parent row.Row) bool {
	const few = 8
	group := r.joined(q, parent)
	search := func() bool {
		return slices.ContainsFunc(group, func(child row.Row) bool { return r.matches(q, child) })
	}
	if len(group) <= few {
		return search()
	}
	_, key := appendJoinKey(nil, nil, q, parent)
	found, known := r.searched[aggregateOf{q, string(key)}]
	if !known {
		if found = search(); r.searched == nil {
			r.searched = map[aggregateOf]bool{}
		}
		r.searched[aggregateOf{q, string(key)}] = found
	}
	return found
}

// joined returns the rows of q's table that belong to the parent, in no order.
func (r *Replica) joined(q *query.Query, parent row.Row) []row.Row {
	if joinsOnKey(q) {
		key := make(row.Row, 0, 64).Append(parent.Cell(q.On[0].Parent))
		if found := r.get(q.Table, key); found != nil {
			return []row.Row{found}
		}
		return nil
	}
	if joinsNothing(q, parent) {
		return nil
	}
	columns, key := appendJoinKey(make([]int, 0, 8), make([]byte, 0, 64), q, parent)
	return r.group(q.Table, columns, key)
}

func joinsNothing(q *query.Query, parent row.Row) bool {
	return slices.ContainsFunc(q.On, func(join query.Join) bool { return parent.Cell(join.Parent) == nil })
}

// appendJoinKey returns the arguments of group for a parent's rows.
func appendJoinKey(columns []int, key []byte, q *query.Query, parent row.Row) ([]int, []byte) {
	for _, join := range q.On {
		columns, key = append(columns, join.Child), q.Table.Type(join.Child).AppendSortKey(key, parent.Cell(join.Parent), false)
	}
	return columns, key
}

// joinsOnKey reports whether the parent's cell is the child's key, byte for byte, so that no index is needed.
func joinsOnKey(q *query.Query) bool {
	if len(q.On) != 1 || len(q.Table.Key) != 1 || q.On[0].Child != q.Table.Key[0] {
		return false
	}
	return q.Table.Type(q.On[0].Child).Canonical()
}

// Affects reports whether the answer to q may have changed since the last Forget.
func (r *Replica) Affects(q *Query) bool {
	return q.totalInDoubt || q.covered || slices.ContainsFunc(r.touched, func(t touch) bool { return reads(q.root, t) })
}

// Forget starts a new period for Affects.
func (r *Replica) Forget() { r.touched, r.searched = nil, nil }

// reads reports whether any part of q could accept the row.
func reads(q *query.Query, t touch) bool {
	return q.Table.ID == t.table && possible(q.Where, q.Table, t.row) || readsBelow(q, t)
}

// readsBelow reports whether a subquery or a relation of q could accept the row.
func readsBelow(q *query.Query, t touch) bool {
	return (q.Aggregate != nil || q.Assertion != nil) && t.table == row.AggregateTable || subqueryReads(q.Where, t) ||
		slices.ContainsFunc(q.Related, func(child query.Related) bool { return reads(child.Query, t) })
}

func subqueryReads(c *query.Cond, t touch) bool {
	if c.Query != nil {
		return reads(c.Query, t)
	}
	return slices.ContainsFunc(c.Parts, func(part *query.Cond) bool { return subqueryReads(part, t) })
}

// possible is holds with every subquery taken as true. Conditions have no "not", so this errs only towards true.
func possible(c *query.Cond, t *row.Table, data row.Row) bool {
	switch c.Op {
	case query.And:
		return !slices.ContainsFunc(c.Parts, func(part *query.Cond) bool { return !possible(part, t, data) })
	case query.Or:
		return slices.ContainsFunc(c.Parts, func(part *query.Cond) bool { return possible(part, t, data) })
	case query.Exists, query.NotExists, query.Lookup:
		return true
	}
	return c.Test(t, data)
}
