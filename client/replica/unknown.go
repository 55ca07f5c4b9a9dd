package replica

import (
	"bytes"
	"cmp"
	"maps"
	"reflect"
	"slices"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/protocol"
)

// unknown is something that a pending write has done, and that the device cannot know. An answer that depends on it is in doubt.
type unknown struct {
	table *row.Table
	data  row.Row
	lacks []int // the columns of data that mean nothing
	// columns are those on which a query must depend. If it is nil, the whole row may have come or gone.
	columns []int
	// shown says that data is the row as it is shown. A later write that replaces the row ends the doubt.
	shown bool
	// former says that it is about the row before the write. A complete list would have brought that, so it matters only where the
	// node sends no evidence.
	former bool
	// held, unless it is 0, is the column families that the device has of the row. A query that needs no others sees the write.
	held row.Families
}

// unknowns is in the order of the pending writes.
type unknowns struct {
	all       []unknown
	guesses   []guessed
	reads     []read // they outlast a guess that fails, which may be for want of rows
	rewinds   int
	deleted   map[Item]bool // the rows that are not shown, and yet are not unknown
	temporary map[Item]int  // the inserted rows that have a temporary id, each with that column
}

// guessed is what one operation has done to a row. columns are those that it changed, or nil if the row came or went.
type guessed struct {
	shift
	table   *row.Table
	columns []int
}

// noteGuess takes a row as it was shown before an operation and after it, with NULL for its unknown values.
func (u *unknowns) noteGuess(t *row.Table, s shift, knownBefore, knownAfter row.Row) {
	g := guessed{shift: s, table: t}
	if s.before != nil && s.after != nil {
		g.columns = slices.DeleteFunc(allColumns(t), func(column int) bool {
			return reflect.DeepEqual(knownBefore.Cell(column), knownAfter.Cell(column))
		})
	}
	u.guesses = append(u.guesses, g)
}

// hasOnlyPendingChildren reports whether no row in Postgres can join a parent of q, since the join has the temporary id of a pending
// insert. A foreign key shows nothing of the kind: rows that were written with triggers off can break it, and Postgres still calls it valid.
func (r *Replica) hasOnlyPendingChildren(t *row.Table, q *query.Query, parent row.Row) bool {
	serial, isTemporary := r.unknowns.temporary[itemOf(t, parent)]
	return isTemporary && slices.ContainsFunc(q.On, func(join query.Join) bool { return join.Parent == serial })
}

// noteInsert takes a row that a pending insert makes.
func (u *unknowns) noteInsert(t *row.Table, op protocol.Op, data row.Row) {
	if serial := t.ColumnCalled(op.Serial); serial >= 0 {
		if u.temporary == nil {
			u.temporary = map[Item]int{}
		}
		u.temporary[itemOf(t, data)] = serial
	}
}

func addItem(set *map[Item]bool, item Item) {
	if *set == nil {
		*set = map[Item]bool{}
	}
	(*set)[item] = true
}

func (u *unknowns) rewind(n, guesses int) {
	if n < len(u.all) || guesses < len(u.guesses) {
		u.all, u.guesses = u.all[:n], u.guesses[:guesses]
		u.rewinds++
	}
}

// noteShown takes a row that a pending write has just made.
func (r *Replica) noteShown(t *row.Table, data row.Row) {
	if lacks := r.absent.unknown(t, data); len(lacks) > 0 {
		r.unknowns.all = append(r.unknowns.all, unknown{table: t, data: data, lacks: lacks, columns: lacks, shown: true})
	}
}

// noteRespelled takes the values of an operation. One that is synced as text is shown as it was written. Postgres may print it
// otherwise, and queries compare that.
func (u *unknowns) noteRespelled(t *row.Table, given map[int]row.Cell, old row.Row) {
	var columns []int
	for column, cell := range given {
		if cmp.Or(t.Type(column).Elem, t.Type(column)).Compares != "" && cell != nil && (old == nil || !cell.Same(old.Cell(column))) {
			columns = append(columns, column)
		}
	}
	if columns != nil {
		u.all = append(u.all, unknown{table: t, data: merge(t, nil, nil), lacks: allColumns(t), columns: columns})
	}
}

// noteUnseen takes an operation other than an insert, before it is applied. It may change a row that the device lacks, in whole or in part.
func (r *Replica) noteUnseen(t *row.Table, op protocol.Op, given map[int]row.Cell, old row.Row) {
	u := unknown{table: t, data: merge(t, nil, given), former: true}
	if old != nil && t.Families() != 0 {
		u.held = t.FamiliesIn(old)
	}
	if old != nil && op.Delete != "" {
		addItem(&r.unknowns.deleted, itemOf(t, old))
	}
	if old != nil && u.held == t.Families() || old == nil && r.unknowns.deleted[itemOf(t, u.data)] {
		return
	}
	allBut := func(known []int) []int {
		return slices.DeleteFunc(allColumns(t), func(column int) bool { return slices.Contains(known, column) })
	}
	u.lacks = allBut(t.Key)
	if op.Update != "" || op.Upsert != "" && old != nil {
		set := row.ByColumn(t, op.Row)
		isSet := func(name string) bool { return set[t.Column(name)] != nil && !slices.Contains(t.Key, t.Column(name)) }
		u.columns = slices.DeleteFunc(allColumns(t), func(column int) bool {
			return !isSet(t.Columns[column].Name) && !slices.ContainsFunc(t.Columns[column].Sources, isSet)
		})
		next := u
		next.lacks, next.former = allBut(slices.Collect(maps.Keys(given))), false
		r.unknowns.all = append(r.unknowns.all, next)
	}
	r.unknowns.all = append(r.unknowns.all, u)
}

// doubts has the unknowns that matter to one query, by the part of it that they concern. It looks at each unknown once.
type doubts struct {
	rewinds, seen, guesses int
	of                     map[*query.Query][]unknown
	shifts                 map[*query.Query][]shift
	walked                 map[*Row]bool // the lists that this call of InDoubt has entered

	// The last verdict on the shifts stands while all that it went by does.
	judged   judgedBy
	complete map[*Query]bool
	exceeds  bool
}

type judgedBy struct {
	changes, seen, guesses int
	wasComplete            bool
}

// InDoubt reports whether a query's latest answer, which is rows, depends on something that only Postgres can tell.
func (r *Replica) InDoubt(q *Query, rows []Row) bool {
	d := &q.doubts
	if d.rewinds != r.unknowns.rewinds || d.of == nil {
		*d = doubts{rewinds: r.unknowns.rewinds, of: map[*query.Query][]unknown{}, shifts: map[*query.Query][]shift{}}
	}
	for ; d.seen < len(r.unknowns.all); d.seen++ {
		d.sort(q.root, false, r.unknowns.all[d.seen])
	}
	for ; d.guesses < len(r.unknowns.guesses); d.guesses++ {
		d.noteShift(q.root, r.unknowns.guesses[d.guesses])
	}
	defer func() { d.walked = nil }()
	if q.totalInDoubt || len(d.of) > 0 && r.reaches(d, q.root, nil, rows) {
		return true
	}
	if len(d.shifts) == 0 {
		return false
	}
	by, complete := judgedBy{r.changes, d.seen, d.guesses, q.Complete}, map[*Query]bool{}
	for _, other := range r.CompleteQueries() {
		complete[other] = true
	}
	if by != d.judged || !maps.Equal(complete, d.complete) {
		e := reach{evaluation: evaluation{replica: r, query: q}, shifts: d.shifts}
		d.judged, d.complete = by, complete
		d.exceeds = e.exceeds(nil, q.root, []row.Row{nil}, false) || r.showsUnasked(q, rows)
	}
	return d.exceeds
}

// sort files an unknown under each part of q that can turn on it. A node sends no rows for an aggregate or its subqueries,
// and only some for the subqueries of an asserted list.
func (d *doubts) sort(q *query.Query, inTotal bool, u unknown) {
	inTotal = inTotal || q.Aggregate != nil
	if q.Table.ID == u.table.ID && (inTotal || !u.former) && (u.held == 0 || q.Needs()&^u.held != 0) &&
		(u.columns == nil || dependsOn(q, u.columns)) && mayPass(q.Where, u) {
		d.of[q] = append(d.of[q], u)
	}
	for _, sub := range subqueriesOf(q.Where) {
		d.sort(sub, inTotal || q.Assertion != nil, u)
	}
	for _, child := range q.Related {
		d.sort(child.Query, inTotal, u)
	}
}

// reaches reports whether an unknown stands in q's answer for a parent, which is rows.
func (r *Replica) reaches(d *doubts, q *query.Query, parent row.Row, rows []Row) bool {
	if slices.ContainsFunc(d.of[q], func(u unknown) bool { return mayJoin(q, u, parent) && r.stands(u) }) {
		return true
	}
	anyParent := slices.Concat(subqueriesOf(q.Where), measuresOf(q))
	if q.Junction { // the rows are those beyond it
		q = q.Related[0].Query
		anyParent = append(anyParent, q)
	}
	if slices.ContainsFunc(anyParent, func(sub *query.Query) bool { return r.reaches(d, sub, nil, nil) }) {
		return true
	} else if len(rows) == 0 || len(q.Related) == 0 || d.walked[&rows[0]] {
		return false
	} else if d.walked == nil {
		d.walked = map[*Row]bool{}
	}
	d.walked[&rows[0]] = true
	return slices.ContainsFunc(rows, func(shown Row) bool {
		for i, child := range q.Related {
			if r.reaches(d, child.Query, shown.data, shown.related[i]) {
				return true
			}
		}
		return false
	})
}

func (r *Replica) stands(u unknown) bool {
	return !u.shown || bytes.Equal(r.find(u.table, u.data), u.data) && slices.Equal(r.absent.unknown(u.table, u.data), u.lacks)
}

func mayJoin(q *query.Query, u unknown, parent row.Row) bool {
	return parent == nil || !slices.ContainsFunc(q.On, func(join query.Join) bool {
		return !slices.Contains(u.lacks, join.Child) && !q.Table.Type(join.Child).Equal(u.data.Cell(join.Child), parent.Cell(join.Parent))
	})
}

// dependsOn reports whether q tests, sorts, joins by or aggregates any of these columns of its own table.
func dependsOn(q *query.Query, columns []int) bool {
	var used []int
	for _, sort := range q.Order {
		used = append(used, sort.Column)
	}
	for _, join := range q.On {
		used = append(used, join.Child)
	}
	below := subqueriesOf(q.Where)
	for _, child := range q.Related {
		below = append(below, child.Query)
	}
	for _, sub := range below {
		for _, join := range sub.On {
			used = append(used, join.Parent)
		}
	}
	if a := q.Aggregate; a != nil {
		if used = append(used, a.Group...); a.Function != query.Count {
			used = append(used, a.Column)
		}
	}
	return tests(q.Table, q.Where, columns) || slices.ContainsFunc(q.Table.Stored(used...), func(column int) bool { return slices.Contains(columns, column) })
}

// tests reports whether a condition reads any of these columns of its own row.
func tests(t *row.Table, c *query.Cond, columns []int) bool {
	switch c.Op {
	case query.True, query.False, query.Exists, query.NotExists, query.Lookup:
		return false
	case query.And, query.Or:
		return slices.ContainsFunc(c.Parts, func(part *query.Cond) bool { return tests(t, part, columns) })
	}
	return slices.ContainsFunc(t.Stored(c.AppendColumns(nil)...), func(column int) bool { return slices.Contains(columns, column) })
}

// mayPass is possible for a row of which only some values are known.
func mayPass(c *query.Cond, u unknown) bool {
	if c.Op == query.And {
		return !slices.ContainsFunc(c.Parts, func(part *query.Cond) bool { return !mayPass(part, u) })
	}
	return tests(u.table, c, u.lacks) || possible(c, u.table, u.data)
}
