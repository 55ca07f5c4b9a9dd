package access_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store/storetest"
)

// Every generated table has these columns. The tables form a chain, such as project, issue and comment.
const (
	tenant = iota
	id
	parent // the id of a row of the table before
	person // one of hundreds, a few of whom have most rows
	kind   // one of a dozen
	state  // 0 in few rows, which are the oldest or the newest, so that an index on the order misleads
	rank   // what lists are ordered by
	columnCount
)

var columnNames = []string{"tenant", "id", "parent", "person", "kind", "state", "rank"}

type record [columnCount]int

type table struct {
	*row.Table
	level   int // in the chain
	records []*record
	ranges  map[rangeKey]map[record][]*record // see (*table).with
}

// world is one generated schema with its data.
type world struct {
	*rand.Rand
	schema *row.Schema
	tables []*table
	// composite says that keys, joins and most indexes begin with the tenant.
	composite bool
}

func (w *world) chance(percent int) bool { return w.IntN(100) < percent }

// skewed draws from n values, of which the first are far more common than the last.
func (w *world) skewed(n int) int { return int(float64(n) * w.Float64() * w.Float64() * w.Float64()) }

func newWorld(seed uint64) *world {
	w := &world{Rand: rand.New(rand.NewPCG(seed, 17))}
	w.composite = w.chance(50)
	all := []*row.Table{row.Ledger()}
	for level, size := range []int{300, 8000, 16_000} {
		t := &table{Table: storetest.IntTable(fmt.Sprint("t", level), 0, columnNames), level: level}
		if t.Key = []int{id}; w.composite {
			t.Key = []int{tenant, id}
		}
		w.addIndexes(t)
		w.addRecords(t, size)
		w.tables, all = append(w.tables, t), append(all, t.Table)
	}
	w.schema = row.NewSchema(all)
	return w
}

func (w *world) addRecords(t *table, size int) {
	newestAreOpen := w.chance(50)
	for i := range size {
		r := &record{tenant: w.skewed(20), id: i, kind: w.skewed(12), state: 1 + w.IntN(2), rank: i + w.IntN(size/4)}
		if t.level > 0 {
			above := w.tables[t.level-1].records
			of := above[w.skewed(len(above))*7919%len(above)]
			r[tenant], r[parent] = of[tenant], of[id]
		}
		if r[person] = 100*r[tenant] + w.skewed(60); w.chance(50) && (i >= size*9/10) == newestAreOpen && (i < size/10) != newestAreOpen {
			r[state] = 0
		}
		t.records = append(t.records, r)
	}
}

func (w *world) addIndexes(t *table) {
	add := func(columns ...int) *row.Index {
		index := new(row.Index)
		if w.composite && w.chance(85) || w.chance(15) {
			columns = append([]int{tenant}, columns...)
		}
		for _, column := range columns {
			index.Order = append(index.Order, row.Sort{Column: column, Desc: column == rank && w.chance(50)})
		}
		t.Indexes = append(t.Indexes, index)
		return index
	}
	if w.chance(50) { // the foreign key always has an index, though one that begins with the tenant may be of no use to it
		add(parent)
	} else {
		add(parent, []int{rank, state, person}[w.IntN(3)])
	}
	for range 1 + w.IntN(4) {
		columns := []int{parent, person, kind, state}
		w.Shuffle(len(columns), func(i, j int) { columns[i], columns[j] = columns[j], columns[i] })
		columns = columns[:w.IntN(3)]
		if len(columns) == 0 || w.chance(50) {
			columns = append(columns, rank)
		}
		switch index := add(columns...); {
		case w.chance(20) && !slices.Contains(columns, state):
			index.Only = []row.Restriction{{Column: state, Ranges: row.Ranges("=", storetest.IntRow(0).Cell(0))}}
		case w.chance(20) && len(columns) > 1:
			add(columns[0]) // a redundant one
		}
	}
}

// test is a comparison of a column. With the operator "in" it has several values.
type test struct {
	column int
	op     string
	values []int
}

// condition is a conjunction. Either has the branches of at most one or.
type condition struct {
	tests  []test
	exists []*node
	either []condition
}

// node is a query, a relation or an exists subquery.
type node struct {
	condition
	table   *table
	on      [][2]int // its own column, and its parent's
	negated bool
	order   int // a column, or -1 if any row will do
	desc    bool
	limit   int // or 0
	related *node

	lasts map[record]*record // by join value; see (*node).last
}

// shaper draws a query. The same shape seed gives the same query with other values.
type shaper struct {
	*world
	shape  *world // only its generator is used
	tenant int
	hidden bool // the root's subqueries are those of a read rule
}

func (w *world) drawQuery(shape uint64) (root *node, hidden bool) {
	s := &shaper{world: w, shape: &world{Rand: rand.New(rand.NewPCG(shape, 1))}}
	t := w.tables[1+s.shape.IntN(2)]
	s.hidden = s.shape.chance(40)
	// A user belongs to a tenant of any size, and asks about rows that exist.
	s.tenant = w.tables[0].records[w.IntN(len(w.tables[0].records))][tenant]
	root = &node{table: t, order: -1}
	root.condition = s.condition(t, nil, 2)
	if w.composite || s.shape.chance(50) {
		root.tests = append(root.tests, test{tenant, "=", []int{s.tenant}})
	}
	if s.shape.chance(80) {
		root.order, root.desc, root.limit = rank, s.shape.chance(70), []int{1, 20, 50}[s.shape.IntN(3)]
	}
	if root.limit > 0 && s.shape.chance(30) {
		s.hidden, hidden = false, s.hidden
		root.related = s.child(t, nil, 1)
		if root.related.order = -1; root.related.table.level > t.level && s.shape.chance(70) {
			root.related.order, root.related.desc, root.related.limit = rank, true, 3
		} else {
			root.related.limit = 0
		}
		return root, hidden
	}
	return root, s.hidden
}

func (s *shaper) value(t *table, column int) int {
	for range 1000 {
		if r := t.records[s.IntN(len(t.records))]; r[tenant] == s.tenant {
			return r[column]
		}
	}
	return 0
}

func (s *shaper) test(t *table, column int) test {
	switch {
	case column == rank:
		return test{rank, []string{"<", ">"}[s.shape.IntN(2)], []int{s.value(t, rank)}}
	case column == state:
		return test{state, "=", []int{s.shape.skewed(3)}}
	case s.shape.chance(20):
		return test{column, "in", []int{s.value(t, column), s.value(t, column), -1}}
	}
	return test{column, "=", []int{s.value(t, column)}}
}

func (s *shaper) condition(t, from *table, depth int) (c condition) {
	columns := []int{person, kind, state, rank}
	if from == nil && t.level > 0 {
		columns = append(columns, parent)
	}
	s.shape.Shuffle(len(columns), func(i, j int) { columns[i], columns[j] = columns[j], columns[i] })
	for _, column := range columns[:s.shape.IntN(3)] {
		c.tests = append(c.tests, s.test(t, column))
	}
	hasNeighbour := from == nil || t.level == 1
	switch {
	case depth > 0 && hasNeighbour && s.shape.chance(20*depth):
		sub := s.child(t, from, depth-1)
		sub.negated, c.exists = s.shape.chance(15), []*node{sub}
	case from == nil && s.shape.chance(25):
		c.either = []condition{{tests: []test{s.test(t, columns[2])}}, {tests: []test{s.test(t, columns[3])}}}
		// A rule's "or it is shared with me". In a query, evidence would make a reference plan far harder to state.
		if sub := s.child(t, nil, 0); s.hidden && len(sub.tests) > 0 {
			c.either[1] = condition{exists: []*node{sub}}
		}
	}
	return c
}

// child draws a subquery on a neighbour of a table, other than the one that it was reached from.
func (s *shaper) child(of, from *table, depth int) *node {
	down := of.level == 1 && (from == nil && s.shape.chance(70) || from != nil && from.level == 0)
	n := &node{on: [][2]int{{id, parent}}, order: id, limit: 1} // a client is sent the first witness by key
	if down {
		n.table, n.on = s.tables[of.level+1], [][2]int{{parent, id}}
	} else {
		n.table = s.tables[of.level-1]
	}
	if s.composite {
		n.on = append(n.on, [2]int{tenant, tenant})
	}
	if s.hidden {
		n.order = -1
	}
	n.condition = s.condition(n.table, of, depth)
	return n
}

func (c condition) json() string {
	var parts []string
	for _, t := range c.tests {
		values := fmt.Sprint(t.values[0])
		if t.op == "in" {
			values = strings.ReplaceAll(fmt.Sprint(t.values), " ", ",")
		}
		parts = append(parts, fmt.Sprintf(`[%q,%q,%s]`, columnNames[t.column], t.op, values))
	}
	for _, sub := range c.exists {
		text := fmt.Sprintf(`{"exists":{%s}}`, sub.fields(sub.condition))
		if sub.negated {
			text = `{"not":` + text + `}`
		}
		parts = append(parts, text)
	}
	if c.either != nil {
		parts = append(parts, fmt.Sprintf(`{"or":[%s,%s]}`, c.either[0].json(), c.either[1].json()))
	}
	if len(parts) == 1 {
		return parts[0]
	}
	return `{"and":[` + strings.Join(parts, ",") + `]}`
}

func (n *node) fields(where condition) string {
	text := fmt.Sprintf(`"from":%q,"where":%s`, n.table.Name, where.json())
	var on []string
	for _, j := range n.on {
		on = append(on, fmt.Sprintf("%q:%q", columnNames[j[0]], columnNames[j[1]]))
	}
	if on != nil {
		text += `,"on":{` + strings.Join(on, ",") + `}`
	}
	if n.order == rank {
		text += fmt.Sprintf(`,"order":[["rank",%q]],"limit":%d`, map[bool]string{false: "asc", true: "desc"}[n.desc], n.limit)
	}
	if n.related != nil {
		text += fmt.Sprintf(`,"related":{"r":{%s}}`, n.related.fields(n.related.condition))
	}
	return text
}

// texts returns a query and the rules that it is run under.
func (w *world) texts(root *node, hidden bool) (query, rules string) {
	where, rule := root.condition, condition{}
	if hidden {
		where, rule = condition{tests: root.tests}, condition{exists: root.exists, either: root.either}
	}
	var each []string
	for _, t := range w.tables {
		read := "true"
		if t == root.table {
			read = rule.json()
		}
		each = append(each, fmt.Sprintf(`%q:{"read":%s}`, t.Name, read))
	}
	return "{" + root.fields(where) + "}", "{" + strings.Join(each, ",") + "}"
}
