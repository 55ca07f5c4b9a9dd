package access_test

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store/storetest"
)

// TestPlansAreNearlyAsGoodAsTheBest varies how tables are joined. This test varies how one table is bounded and ordered.
// Its hits miss the best where a route has no axis: for a relation, and for a test such as != or one bound beside an order.
func TestBoundedListsCostLittleMoreThanTheBest(t *testing.T) {
	outcomes := trySchemas(t, tryItems)
	judge(t, "reads", outcomes, func(o outcome) (int, int) { return o.reads, o.bestReads }, 99, 99.5)
	judge(t, "hits", outcomes, func(o outcome) (int, int) { return o.hits, o.bestHits }, 82, 87)
	judge(t, "repairs", outcomes, func(o outcome) (int, int) { return o.repairs, o.bestRepairs }, 97, 99.9)
}

// The columns of an item. Its first two are tenant and id.
const (
	folder = iota + 2 // one of 60
	class             // one of 5
	stage             // 2 in most rows
	closed            // a time, which most rows lack
	due               // a time, which a few rows lack
	across
	down
	title // text, which is in the order of the number that stands for it here
	itemColumns
)

var itemNames = []string{"tenant", "id", "folder", "class", "stage", "closed", "due", "across", "down", "title"}

const null = math.MaxInt

type item [itemColumns]int

func (r *item) cells() (cells row.Row) {
	for column, v := range r {
		switch {
		case v == null:
			cells = cells.Append(nil)
		case column == title:
			cells = cells.Append(fmt.Appendf(nil, "%05d", v))
		default:
			cells = cells.Append(row.AppendInt(nil, int64(v)))
		}
	}
	return cells
}

func literal(column, v int) string {
	if v == null {
		return "null"
	} else if column == title {
		return fmt.Sprintf(`"%05d"`, v)
	}
	return fmt.Sprint(v)
}

// items is a generated table, with the indexes that an app would make for most of its queries.
type items struct {
	*row.Table
	rows []*item
}

func newItems(seed uint64) (*row.Schema, *items, []row.Op) {
	const noon, second = 1_800_000_000_000_000, 1_000_000
	w := &world{Rand: rand.New(rand.NewPCG(seed, 23))}
	t := &items{Table: storetest.IntTable("item", 2, itemNames)}
	if w.chance(40) {
		t.Key = []int{id}
	}
	t.Columns[closed].Nullable, t.Columns[due].Nullable, t.Columns[title].Type = true, true, row.Type{Kind: row.Text, Name: "text"}
	for i := range 9000 {
		r := &item{w.skewed(5), i, w.skewed(60), w.IntN(5), 2, null, null, w.IntN(1e4), w.IntN(1e4), w.IntN(1e5)}
		if w.chance(6) {
			r[stage] = []int{0, 1, 3}[w.IntN(3)]
		}
		if w.chance(20) {
			r[closed] = noon + w.IntN(3e7)*second
		}
		if w.chance(90) {
			r[due] = noon + w.IntN(3e7)*second
		}
		t.rows = append(t.rows, r)
	}
	for shape := range shapesOfSchema {
		if q := t.draw(seed, shape, w); w.chance(40) {
			t.Indexes = append(t.Indexes, q.suitedIndex(w))
		}
	}
	folders := storetest.IntTable("folder", 1, []string{"id"})
	schema := row.NewSchema([]*row.Table{row.Ledger(), folders, t.Table})
	var inserts []row.Op
	for i := range 60 {
		inserts = append(inserts, storetest.IntOp(row.Insert, folders, i))
	}
	for _, r := range t.rows {
		inserts = append(inserts, row.Op{Kind: row.Insert, Table: t.ID, Row: r.cells()})
	}
	return schema, t, inserts
}

func tryItems(t *testing.T, seed uint64) []outcome {
	schema, table, inserts := newItems(seed)
	values := &world{Rand: rand.New(rand.NewPCG(seed, 29))}
	return tryShapes(t, seed, shapesOfSchema, schema, inserts, func(shape int, b *bench, o *outcome) error {
		q := table.draw(seed, shape, values)
		answer := q.answer()
		var wanted []row.Row
		for i := 0; i < len(answer) && !q.counts; i++ {
			wanted = append(wanted, answer[i].cells())
		}
		var best *row.Index
		o.bestReads, best = q.leastReads(answer)
		o.bestHits, o.bestRepairs = q.leastHits(answer), len(answer)
		o.name = q.json() + "\nbest by " + describeIndex(best)
		return b.open(o, q.json(), `{"item":{"read":true},"folder":{"read":true}}`, table.Table, wanted)
	})
}

// check is a test of one column, or else the or of some conjunctions.
type check struct {
	column int
	op     string
	values []int
	either [][]check
}

// listing is a query of items.
type listing struct {
	table           *items
	checks          []check
	order           []row.Sort // total, if there is a limit
	limit           int
	cursor, through *item
	cursorColumns   int
	counts          bool // it asks only how many rows there are
	related         bool // it is a relation, of the folder that its first check names
}

// draw gives the same shape for the same seed and number, with the values of random rows.
func (t *items) draw(seed uint64, number int, values *world) *listing {
	shape := &world{Rand: rand.New(rand.NewPCG(seed, uint64(100+number)))}
	pick := func(columns ...int) int { return columns[shape.IntN(len(columns))] }
	q, like := &listing{table: t}, t.rows[values.IntN(len(t.rows))]
	if q.related = shape.chance(10); q.related || shape.chance(15) {
		q.checks = append(q.checks, check{column: folder, op: "=", values: []int{like[folder]}})
	}
	if shape.chance(80) {
		q.checks = append(q.checks, check{column: tenant, op: "=", values: []int{like[tenant]}})
	}
	if shape.chance(20) {
		q.checks = append(q.checks, check{column: class, op: "=", values: []int{like[class]}})
	} else if shape.chance(20) {
		q.checks = append(q.checks, check{column: class, op: "in", values: []int{like[class], (like[class] + 2) % 5}})
	}
	by := pick(closed, closed, due, due, across, title, id)
	if q.counts = !q.related && shape.chance(8); !q.counts && shape.chance(85) {
		if shape.chance(30) {
			q.order = append(q.order, row.Sort{Column: pick(tenant, class, stage), Desc: shape.chance(30)})
		}
		sort := row.Sort{Column: by, Desc: shape.chance(60), NullsLow: t.Columns[by].Nullable && shape.chance(30)}
		q.order, q.limit = t.TotalOrder(append(q.order, sort)), pick(5, 20, 50, 400)
	}
	if shape.chance(65) {
		q.checks = append(q.checks, t.drawBounds(shape, values, pick(by, by, closed, due, across))...)
	}
	if q.limit > 0 && shape.chance(50) {
		q.cursor, q.cursorColumns = like, pick(len(q.order), len(q.order), 1+shape.IntN(len(q.order)))
		if !q.related && shape.chance(25) {
			page := q.answer()
			q.through = append(page, like)[len(page)/2]
		}
	}
	return q
}

func (t *items) drawBounds(shape, values *world, column int) []check {
	some := t.rows[values.IntN(len(t.rows))]
	for some[column] == null {
		some = t.rows[values.IntN(len(t.rows))]
	}
	compare := func(column int, op string, v ...int) check { return check{column: column, op: op, values: v} }
	between := func(column int) []check {
		width := map[int]int{id: 300, closed: 1e12, due: 1e12, across: 300, down: 300, title: 3000}[column]
		return []check{compare(column, ">=", some[column]), compare(column, "<", min(some[column]+width, 1e5-1+some[column]/1e5*1e6))}
	}
	switch shape.IntN(11) {
	case 0, 1:
		return []check{compare(closed, "is not", null)}
	case 2:
		return []check{compare(column, []string{"<", ">", "<=", ">="}[shape.IntN(4)], some[column])}
	case 3:
		return between(column)
	case 4, 5:
		return append(between(across), between(down)...)
	case 6:
		return []check{compare(stage, "!=", 2)}
	case 7:
		return []check{compare(stage, "not in", 1, 2)}
	case 8:
		return []check{compare(title, "like", some[title]/1000)}
	case 9:
		return []check{{either: [][]check{between(column), {compare(column, "=", some[column]-1)}}}}
	}
	// A page, as an app spells it that has no cursors.
	op := []string{"<", ">"}[shape.IntN(2)]
	return []check{{either: [][]check{{compare(column, op, some[column])}, {compare(column, "=", some[column]), compare(id, op, some[id])}}}}
}

// suitedIndex has the query's equalities, and then its order or a column that it bounds.
func (q *listing) suitedIndex(w *world) *row.Index {
	index, further := new(row.Index), slices.Clone(q.order)
	for _, c := range q.checks {
		switch {
		case c.isEquality():
			index.Order = append(index.Order, row.Sort{Column: c.column})
		case c.op == "is not" && w.chance(50):
			index.Only = []row.Restriction{{Column: c.column, Ranges: row.Ranges("is not null")}}
		case c.either == nil && (further == nil || w.chance(35)):
			further = []row.Sort{{Column: c.column}}
		}
	}
	for _, s := range further {
		if s.Column != tenant && s.Column != id {
			index.Order = append(index.Order, row.Sort{Column: s.Column, Desc: s.Desc && w.chance(70), NullsLow: s.NullsLow && w.chance(50)})
		}
	}
	index.Order = q.table.TotalOrder(index.Order)
	return index
}

func (c check) isEquality() bool { return c.op == "=" || c.op == "in" }

func checksJSON(checks []check) string {
	var parts []string
	for _, c := range checks {
		var values []string
		for _, v := range c.values {
			values = append(values, literal(c.column, v))
		}
		name, list := itemNames[c.column], strings.Join(values, ",")
		switch {
		case c.either != nil:
			parts = append(parts, fmt.Sprintf(`{"or":[%s,%s]}`, checksJSON(c.either[0]), checksJSON(c.either[1])))
		case c.op == "in":
			parts = append(parts, fmt.Sprintf(`[%q,"in",[%s]]`, name, list))
		case c.op == "not in":
			parts = append(parts, fmt.Sprintf(`{"not":[%q,"in",[%s]]}`, name, list))
		case c.op == "like":
			parts = append(parts, fmt.Sprintf(`[%q,"like","%02d%%"]`, name, c.values[0]))
		default:
			parts = append(parts, fmt.Sprintf(`[%q,%q,%s]`, name, c.op, list))
		}
	}
	return `{"and":[` + strings.Join(parts, ",") + `]}`
}

func (q *listing) json() string {
	checks := q.checks
	if q.related {
		checks = checks[1:]
	}
	text := `"from":"item","where":` + checksJSON(checks)
	if q.counts {
		text += `,"aggregate":["count"]`
	}
	if q.limit > 0 {
		var sorts []string
		for _, s := range q.order {
			direction, nulls := map[bool]string{false: "asc", true: "desc"}[s.Desc], ""
			if s.NullsLow {
				nulls = map[bool]string{false: `,"nulls first"`, true: `,"nulls last"`}[s.Desc]
			}
			sorts = append(sorts, fmt.Sprintf(`[%q,%q%s]`, itemNames[s.Column], direction, nulls))
		}
		text += fmt.Sprintf(`,"order":[%s],"limit":%d`, strings.Join(sorts, ","), q.limit)
	}
	place := func(field string, r *item, order []row.Sort) {
		var values []string
		for i := 0; r != nil && i < len(order); i++ {
			values = append(values, fmt.Sprintf("%q:%s", itemNames[order[i].Column], literal(order[i].Column, r[order[i].Column])))
		}
		if r != nil {
			text += fmt.Sprintf(`,%q:{%s}`, field, strings.Join(values, ","))
		}
	}
	place("after", q.cursor, q.order[:q.cursorColumns])
	place("through", q.through, q.order)
	if q.related {
		return fmt.Sprintf(`{"from":"folder","where":["id","=",%d],"related":{"r":{"on":{"folder":"id"},%s}}}`, q.checks[0].values[0], text)
	}
	return "{" + text + "}"
}

// The reference shares no code with the planner. It asks of each row whether the columns that an index or a route knows
// are enough to rule it out.

// columnSet has a bit for each column.
type columnSet int

const allColumns columnSet = -1

func (s columnSet) has(column int) bool { return s&(1<<column) != 0 }

// mayPass is false if some known columns of a row make it fail.
func mayPass(checks []check, r *item, known columnSet) bool {
	for _, c := range checks {
		if c.either != nil && !mayPass(c.either[0], r, known) && !mayPass(c.either[1], r, known) ||
			c.either == nil && known.has(c.column) && (r[c.column] == null || !c.passes(r[c.column])) {
			return false
		}
	}
	return true
}

func (c check) passes(v int) bool {
	switch want := c.values[0]; c.op {
	case "<", ">=":
		return v < want == (c.op == "<")
	case ">", "<=":
		return v > want == (c.op == ">")
	case "like":
		return v/1000 == want
	}
	return slices.Contains(c.values, v) == c.isEquality()
}

// compareItems reports false if it comes to a column that is not known.
func compareItems(order []row.Sort, a, b *item, known columnSet) (_ int, decided bool) {
	for _, s := range order {
		x, y := a[s.Column], b[s.Column]
		if !known.has(s.Column) {
			return 0, false
		} else if s.NullsLow && (x == null || y == null) {
			x, y = y, x
		}
		if x != y {
			return direct(s.Desc, cmp.Compare(x, y)), true
		}
	}
	return 0, true
}

// mayBeWithin is false if some known columns put a row before the cursor, or after the end or a last row.
func (q *listing) mayBeWithin(r, last *item, known columnSet) bool {
	if q.cursor != nil {
		if order, decided := compareItems(q.order[:q.cursorColumns], r, q.cursor, known); decided && order <= 0 {
			return false
		}
	}
	if last = cmp.Or(last, q.through); last == nil {
		return true
	}
	order, _ := compareItems(q.order, r, last, known)
	return order <= 0
}

func (q *listing) answer() (found []*item) {
	for _, r := range q.table.rows {
		if mayPass(q.checks, r, allColumns) && q.mayBeWithin(r, nil, allColumns) {
			found = append(found, r)
		}
	}
	slices.SortFunc(found, func(a, b *item) int { order, _ := compareItems(q.order, a, b, allColumns); return order })
	return found[:min(len(found), cmp.Or(q.limit, len(found)))]
}

// count returns how many rows may pass by some columns, and may lie within the answer by others.
func (q *listing) count(answer []*item, index *row.Index, tested, ordered columnSet) (n int) {
	var last *item
	if q.limit > 0 && len(answer) == q.limit {
		last = answer[q.limit-1]
	}
	for _, r := range q.table.rows {
		if (index == nil || index.Only == nil || r[closed] != null) && mayPass(q.checks, r, tested) {
			fixed := *r // a row that has another value for an equality is read wherever it lies
			for _, c := range q.checks {
				if c.op == "=" {
					fixed[c.column] = c.values[0]
				}
			}
			if q.mayBeWithin(&fixed, last, ordered) {
				n++
			}
		}
	}
	return n
}

func (q *listing) columnsWith(ops ...string) (set columnSet) {
	for _, c := range q.checks {
		if slices.Contains(ops, c.op) {
			set |= 1 << c.column
		}
	}
	return set
}

// leastReads tries each index, from the longest prefix that equalities give.
func (q *listing) leastReads(answer []*item) (least int, best *row.Index) {
	least = math.MaxInt
	hasNoNull := func(column int) bool {
		var blank item
		blank[column] = null
		return !mayPass(q.checks, &blank, 1<<column)
	}
	for _, index := range q.table.Indexes {
		if index.Only != nil && !hasNoNull(closed) {
			continue
		}
		rest, sought := index.Order, columnSet(0)
		for ; len(rest) > 0 && q.columnsWith("=", "in").has(rest[0].Column); rest = rest[1:] {
			sought |= 1 << rest[0].Column
		}
		ordered, directions := sought|q.columnsWith("="), map[bool]bool{}
		if len(rest) > 0 {
			sought |= 1 << rest[0].Column
		}
		for _, s := range q.order {
			if len(rest) == 0 || rest[0].Column != s.Column && ordered.has(s.Column) {
				continue
			}
			directions[rest[0].Desc != s.Desc] = true
			if rest[0].Column != s.Column || len(directions) > 1 || rest[0].NullsLow != s.NullsLow && !hasNoNull(s.Column) {
				break
			}
			ordered, rest = ordered|1<<s.Column, rest[1:]
		}
		if reads := 2 + q.count(answer, index, sought, ordered); reads < least {
			least, best = reads, index
		}
	}
	return least, best
}

// leastHits routes by all the equalities, and by the best one of the order and the other columns. A relation has no range.
func (q *listing) leastHits(answer []*item) int {
	equal := q.columnsWith("=", "in")
	least := q.count(answer, nil, equal, 0)
	if q.related {
		return least
	}
	for column := range itemColumns {
		least = min(least, q.count(answer, nil, equal|1<<column, 0))
	}
	if i := slices.IndexFunc(q.order, func(s row.Sort) bool { return !q.columnsWith("=").has(s.Column) }); i >= 0 {
		least = min(least, q.count(answer, nil, equal|1<<q.order[i].Column, allColumns))
	}
	return least
}
