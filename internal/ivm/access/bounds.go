package access

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/sys/threshold"
)

// analysis works out where the rows that pass some tests can lie. Scans, cursors, partial indexes and routes all ask it, so
// they agree. It errs only towards too many rows, and reads none.
//
// It knows one thing: which values of a column may pass a condition, if some other columns have known values. The ends of
// a range of keys follow from that. The first key has the least value that may pass in its first column, the least that
// may pass beside that value in its second, and so on. A cursor, the end of a page, and the ors in which an app spells
// either, thus need no case of their own. Nor does a column that an equality fixes, wherever it stands in an order.
//
// What its methods return lasts until the next call.
type analysis struct {
	table *row.Table
	tests []*query.Cond
	args  *row.Split
	known []knownValue
	steps int // conditions looked at; its user may reset it

	// If there is an order, only the rows after these values in it are wanted.
	order  []row.Sort
	cursor row.Row

	ranges []row.Range // memory
	keys   []byte
	found  []span
}

type knownValue struct {
	column int
	value  row.Cell
}

// span is the sort keys from low on, and before high.
type span struct{ low, high []byte }

// pastAll is greater than the first byte of every value's sort key.
const pastAll = 0xff

// values is a set of a column's values. Its ranges are in ascending order and do not overlap, and NULL has one to itself.
type values []row.Range

var (
	anyValue = values(append(row.Ranges("is not null"), row.Ranges("is null")...))
	notNull  = anyValue[:1:1]
	onlyNull = anyValue[1:]
	allKeys  = []span{{high: []byte{pastAll}}}
)

func (v values) isAny() bool { return len(v) == len(anyValue) && &v[0] == &anyValue[0] }

// Longer lists and values are only known not to be NULL. That bounds the analysis's time, and keeps what a client can make
// costly away from the values of hidden rows.
var (
	mostValues   = threshold.New("values in a list to analyse", 16, 1, 2)
	longestValue = threshold.New("bytes in a value to analyse", 256, 1, 3, 8)
)

// begin starts on some tests of a cover's rows, whose columns with one value are known. Those that a parent row fixes are
// known only if one is given.
func (a *analysis) begin(c *Cover, tests []*query.Cond, args *row.Split, parent row.Row) {
	a.table, a.tests, a.args, a.known, a.order = c.source.Table, tests, args, a.known[:0], nil
	for _, t := range c.Terms {
		if t.From == FromTest || t.From == FromParent && parent != nil {
			a.known = append(a.known, knownValue{t.Column, t.Value(args, parent)})
		}
	}
	for _, t := range c.zoned {
		a.assume(t.Column, t.Value(args, nil))
	}
}

// startAfter leaves only the rows that follow one in an order.
func (a *analysis) startAfter(order []row.Sort, cells row.Row) {
	a.order, a.cursor = order, a.cursor[:0]
	for _, s := range order {
		a.cursor = a.cursor.Append(a.table.Cell(cells, s.Column))
	}
}

// forget lets go of the cells that the analysis has seen.
func (a *analysis) forget() {
	clear(a.known[:cap(a.known)])
	clear(a.ranges[:cap(a.ranges)])
	a.args = nil
}

func (a *analysis) knownAt(column int) int {
	return slices.IndexFunc(a.known, func(k knownValue) bool { return k.column == column })
}

// assume gives a column a value from now on.
func (a *analysis) assume(column int, value row.Cell) {
	if i := a.knownAt(column); i >= 0 {
		a.known[i].value = value
	} else {
		a.known = append(a.known, knownValue{column, value})
	}
}

// within reports whether every row that may pass meets the restriction of a partial index.
func (a *analysis) within(only row.Restriction, hasNoNull bool) bool {
	a.ranges = a.ranges[:0]
	t, may := a.table.Type(only.Column), a.valuesOf(only.Column)
	return !slices.ContainsFunc(may, func(r row.Range) bool { return !(hasNoNull && isNull(r)) && !only.Allows(t, r) })
}

// spans returns, in order, at most so many spans that have the key of every row that may pass.
func (a *analysis) spans(order []row.Sort, most int) []span {
	a.ranges, a.keys, a.found = a.ranges[:0], a.keys[:0], a.found[:0]
	if order[0].Path != "" {
		return a.spanOfPart(order[0])
	}
	for _, r := range a.inKeyOrder(order[0], a.valuesOf(order[0].Column)) {
		next, last := span{a.edge(order, r, false), a.edge(order, r, true)}, len(a.found)-1
		switch {
		case bytes.Compare(next.low, next.high) >= 0:
		case last >= 0 && (len(a.found) == most || bytes.Compare(next.low, a.found[last].high) <= 0):
			a.found[last].high = next.high
		default:
			a.found = append(a.found, next)
		}
	}
	return a.found
}

// spanOfPart is spans for a part of a jsonb value, whose keys are not exact.
func (a *analysis) spanOfPart(by row.Sort) []span {
	s := allKeys[0]
	for _, c := range a.tests {
		if isRange(c) && rangeOrder(c) == by {
			low, high := row.PartBounds(c.Args(a.args).Cell(0), isUpperBound(c))
			if bytes.Compare(low, s.low) > 0 {
				s.low = low
			}
			if high = append(high, pastAll); bytes.Compare(high, s.high) < 0 {
				s.high = high
			}
		}
	}
	if bytes.Compare(s.low, s.high) < 0 {
		a.found = append(a.found, s)
	}
	return a.found
}

// edge returns the low or the high end of the span whose first column is in a range.
func (a *analysis) edge(order []row.Sort, r row.Range, high bool) []byte {
	start, known, past := len(a.keys), len(a.known), high
	for i, by := range order {
		value, skip, endless := r.Low, r.SkipLow, r.NoLow
		if high != by.Desc {
			value, skip, endless = r.High, r.SkipHigh, r.High == nil && r.SkipHigh
		}
		if endless && nullsLast(by) != high {
			break
		} else if endless {
			value, skip = nil, true
		}
		if a.keys = by.AppendKey(a.keys, a.table, value); skip {
			past = !high
			break
		} else if i+1 == len(order) || order[i+1].Path != "" {
			break
		}
		if a.knownAt(by.Column) < 0 {
			a.assume(by.Column, value)
		}
		next := a.valuesOf(order[i+1].Column)
		if next.isAny() {
			break
		} else if len(next) == 0 {
			past = !high
			break
		}
		r = a.inKeyOrder(order[i+1], next)[count(high)*(len(next)-1)]
	}
	if a.known = a.known[:known]; past {
		a.keys = append(a.keys, pastAll)
	}
	return slices.Clip(a.keys[start:])
}

func nullsLast(s row.Sort) bool { return s.Desc == s.NullsLow }

func isNull(r row.Range) bool { return r.Low == nil && !r.NoLow }

func (a *analysis) inKeyOrder(by row.Sort, v values) []row.Range {
	start, last := len(a.ranges), len(v)-1
	if by.NullsLow && last > 0 && isNull(v[last]) {
		a.ranges, v = append(a.ranges, v[last]), v[:last]
	}
	if a.ranges = append(a.ranges, v...); by.Desc {
		slices.Reverse(a.ranges[start:])
	}
	return a.ranges[start:]
}

// valuesOf returns the values of a column that may pass all the tests.
func (a *analysis) valuesOf(column int) values {
	may := a.passingAll(a.tests, column)
	if a.order != nil {
		may = a.intersect(column, may, a.following(a.order, a.cursor, false, column))
	}
	if i := a.knownAt(column); i >= 0 {
		may = a.intersect(column, may, a.compared("=", a.known[i].value))
	}
	return may
}

func (a *analysis) passingAll(tests []*query.Cond, column int) values {
	may := anyValue
	for i := 0; i < len(tests) && len(may) > 0; i++ {
		may = a.intersect(column, may, a.passing(tests[i], column))
	}
	return may
}

// passing returns the values of a column that may pass a condition.
func (a *analysis) passing(c *query.Cond, column int) (may values) {
	a.steps++
	switch {
	case c.Op == query.And:
		return a.passingAll(c.Parts, column)
	case c.Op == query.Or:
		for i := 0; i < len(c.Parts) && !may.isAny(); i++ {
			may = a.unite(column, may, a.passing(c.Parts[i], column))
		}
		return may
	case c.Op == query.After:
		return a.following(c.Order, c.Args(a.args), c.Inclusive, column)
	case !testsCell(c):
	case c.Column == column:
		return a.passingTest(c)
	default:
		i := a.knownAt(c.Column)
		if i >= 0 && (c.Op == query.IsNull || c.Op == query.NotNull || !longestValue.ExceededBy(len(c.Args(a.args)))) &&
			len(a.intersect(c.Column, a.passingTest(c), a.compared("=", a.known[i].value))) == 0 {
			return nil
		}
	}
	return anyValue
}

// testsCell reports whether a condition is a test of one whole cell.
func testsCell(c *query.Cond) bool { return c.Op >= query.Equal && c.Op <= query.NotNull }

var comparisons = [query.NotNull]string{
	query.Equal: "=", query.NotEqual: "!=", query.Less: "<", query.LessEqual: "<=", query.Greater: ">", query.GreaterEqual: ">=",
}

// passingTest returns the values that may pass a test of one cell.
func (a *analysis) passingTest(c *query.Cond) (may values) {
	switch {
	case c.Op == query.IsNull:
		return onlyNull
	case c.Op == query.NotNull:
	case comparisons[c.Op] != "":
		return a.compared(comparisons[c.Op], c.Args(a.args).Cell(0))
	case c.Op == query.In || c.Op == query.NotIn:
		list := c.Args(a.args)
		if n, _ := list[:min(len(list), 2*longestValue.Value())].Count(); mostValues.ExceededBy(n) || len(list) > 2*longestValue.Value() {
			break
		} else if c.Op == query.NotIn {
			may = notNull
		}
		for ; len(list) > 0; a.steps++ {
			var value row.Cell
			if value, list = list.Next(); c.Op == query.In {
				may = a.unite(c.Column, may, a.compared("=", value))
			} else {
				may = a.intersect(c.Column, may, a.compared("!=", value))
			}
		}
		return may
	}
	return notNull
}

func (a *analysis) compared(test string, value row.Cell) values {
	start := len(a.ranges)
	a.ranges = row.AppendRanges(a.ranges, test, value)
	return a.ranges[start:]
}

// following returns the values of a column that a row after a cursor may have.
func (a *analysis) following(order []row.Sort, cursor row.Row, inclusive bool, column int) values {
	for _, by := range order {
		var value row.Cell
		if value, cursor = cursor.Next(); by.Column == column {
			return a.from(by, value, inclusive || len(cursor) > 0)
		}
		i := a.knownAt(by.Column)
		if twin := a.table.Twin(by.Column); i < 0 && twin != 0 && twin != column {
			if i = a.knownAt(twin); i >= 0 && a.known[i].value != nil { // the two agree only in NULL
				i = -1
			}
		}
		if i < 0 && row.IsComputed(column) && a.table.Twin(by.Column) == column {
			value = a.table.Computed(by.Column).Reach(value, by.Desc)
			by.Column = column
			return a.from(by, value, true)
		} else if i < 0 || longestValue.ExceededBy(len(value)) {
			return anyValue
		} else if place := by.Compare(a.table, a.known[i].value, value); place != 0 {
			inclusive = place > 0
			break
		}
	}
	if inclusive {
		return anyValue
	}
	return nil
}

// from returns the values that follow one in the order of a column, with or without that one.
func (a *analysis) from(by row.Sort, value row.Cell, inclusive bool) (may values) {
	if value != nil {
		may = a.compared([]string{">", ">=", "<", "<="}[2*count(by.Desc)+count(inclusive)], value)
	} else if !nullsLast(by) {
		may = notNull
	}
	if value == nil && inclusive || value != nil && nullsLast(by) {
		return a.unite(by.Column, may, onlyNull)
	}
	return may
}

func (a *analysis) intersect(column int, x, y values) values {
	if x.isAny() {
		return y
	} else if y.isAny() {
		return x
	}
	t, start := a.table.Type(column), len(a.ranges)
	for len(x) > 0 && len(y) > 0 {
		if compareHighs(t, x[0], y[0]) > 0 {
			x, y = y, x
		}
		both := x[0]
		if compareLows(t, both, y[0]) < 0 {
			both.Low, both.NoLow, both.SkipLow = y[0].Low, false, y[0].SkipLow
		}
		if x = x[1:]; reaches(t, both, both) {
			a.ranges = append(a.ranges, both)
		}
	}
	return a.ranges[start:]
}

func (a *analysis) unite(column int, x, y values) values {
	if len(x) == 0 || y.isAny() {
		return y
	}
	t, start := a.table.Type(column), len(a.ranges)
	for ; len(x)+len(y) > 0; x = x[1:] {
		if len(x) == 0 || len(y) > 0 && compareLows(t, x[0], y[0]) > 0 {
			x, y = y, x
		}
		if last := len(a.ranges) - 1; last < start || !reaches(t, a.ranges[last], x[0]) {
			a.ranges = append(a.ranges, x[0])
		} else if compareHighs(t, a.ranges[last], x[0]) < 0 {
			a.ranges[last].High, a.ranges[last].SkipHigh = x[0].High, x[0].SkipHigh
		}
	}
	return a.ranges[start:]
}

func compareLows(t *row.Type, x, y row.Range) int {
	if x.NoLow || y.NoLow {
		return count(y.NoLow) - count(x.NoLow)
	}
	return cmp.Or(t.Compare(x.Low, y.Low), count(x.SkipLow)-count(y.SkipLow))
}

func compareHighs(t *row.Type, x, y row.Range) int {
	return cmp.Or(t.Compare(x.High, y.High), count(y.SkipHigh)-count(x.SkipHigh))
}

// reaches reports whether one range ends no earlier than another begins.
func reaches(t *row.Type, ending, beginning row.Range) bool {
	if beginning.NoLow {
		return true
	}
	order := t.Compare(beginning.Low, ending.High)
	return order < 0 || order == 0 && !beginning.SkipLow && !ending.SkipHigh
}
