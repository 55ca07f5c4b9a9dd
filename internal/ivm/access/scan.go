package access

import (
	"bytes"
	"cmp"
	"slices"
	"sync/atomic"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
)

// scan is how one index serves one cover.
type scan struct {
	cover  *Cover
	index  *row.Index
	prefix []Term        // the values of the index's leading columns
	bounds []*query.Cond // on the column after those
	unique bool          // the prefix is the whole primary key

	// gives is the columns after the prefix that follow the source's order, with the source's directions. Rows that tie
	// in them have to be sorted, unless complete says that none can.
	gives    []row.Sort
	reverse  bool
	complete bool
	// A scan can start at a given row if the order's columns before gives have one value in all rows. It can start at
	// the query's cursor only if there are no such columns, since the cursor might have another value there.
	seeksRow, seeksCursor bool

	used *atomic.Bool // tells the Advisor that an index which it asked for is in use; nil for Postgres's own
}

// scanList is a cover's scans for one list of indexes, the most promising first.
type scanList struct {
	indexes []*row.Index
	scans   []*scan
	// chosen is the scan that counting has last found best. Lookups start with that, since other values mostly agree.
	chosen atomic.Pointer[scan]
}

// scansOf returns the scans worth considering for a cover that is no union.
func (r *Reader) scansOf(c *Cover) []*scan {
	indexes := r.Store.Indexes(c.source.Table)
	if known := c.scans.Load(); known != nil && slices.Equal(known.indexes, indexes) {
		return known.scans
	}
	list := &scanList{indexes: indexes}
	for i, index := range indexes {
		s := newScan(c, index)
		drives := slices.ContainsFunc(s.prefix, func(t Term) bool { return t.From == FromDriver })
		switch {
		case c.source.secret(index), c.Driver != nil && !drives:
		case i == 0 || len(s.prefix)+len(s.bounds)+len(s.gives)+len(index.Only) > 0:
			s.used = r.Advisor.usage(index)
			list.scans = append(list.scans, s)
		}
	}
	slices.SortStableFunc(list.scans, func(a, b *scan) int { return cmp.Compare(b.promise(), a.promise()) })
	c.scans.Store(list)
	return list.scans
}

func newScan(c *Cover, index *row.Index) *scan {
	s, t, lists := &scan{cover: c, index: index}, c.source.Table, 0
	for _, column := range index.Order {
		term := c.term(column.Column)
		if term == nil {
			break
		}
		// Each list multiplies the ranges to scan, so a second one is taken only if its type has few values.
		if kind := t.Type(term.Column).Kind; term.From == FromList {
			if lists++; lists > 2 || lists == 2 && kind != row.Enum && kind != row.Bool {
				break
			}
		}
		s.prefix = append(s.prefix, *term)
	}
	rest := index.Order[len(s.prefix):]
	if len(rest) == 0 {
		s.unique, s.complete = index.Number == 0, true
		return s
	}
	for _, test := range c.Tests {
		if test.Column == rest[0].Column && (IsRange(test) || test.Op == query.NotNull) {
			s.bounds = append(s.bounds, test)
		}
	}
	s.matchOrder(rest)
	return s
}

// matchOrder finds how much of the source's order the index's columns after the prefix give.
func (s *scan) matchOrder(rest []row.Sort) {
	s.seeksRow, s.seeksCursor = true, true
	for _, wanted := range s.cover.source.Order {
		term := s.cover.term(wanted.Column)
		inPrefix := slices.ContainsFunc(s.prefix, func(t Term) bool { return t.Column == wanted.Column })
		switch {
		case len(rest) == 0:
		case rest[0].Column == wanted.Column && rest[0].NullsLow == wanted.NullsLow &&
			(s.gives == nil || s.reverse == (rest[0].Desc != wanted.Desc)):
			s.gives, s.reverse, rest = append(s.gives, wanted), rest[0].Desc != wanted.Desc, rest[1:]
		case inPrefix || term != nil && term.Single():
			// A branch of a union fixes a column only for its own rows, and the row to start at may be another's.
			s.seeksRow, s.seeksCursor = s.seeksRow && term.Single() && s.cover.source.fixes(wanted.Column), false
		default:
			return
		}
	}
	s.complete = true
}

func (s *Source) fixes(column int) bool {
	term := s.Covers[0].term(column)
	return term != nil && term.Single()
}

// promise ranks scans without counting anything.
func (s *scan) promise() int {
	score := 2*min(len(s.bounds), 1) + 3*min(len(s.gives), 1) + min(len(s.index.Only), 1)
	for _, t := range s.prefix {
		switch kind := s.index.Table.Type(t.Column).Kind; {
		case t.From == FromParent || t.From == FromDriver:
			score += 12
		case kind == row.Bool || kind == row.Enum:
			score += 4
		default:
			score += 8
		}
	}
	if s.unique {
		score += 1000
	}
	return score
}

// streams reports whether the scan can yield its first rows without reading all of its range.
func (s *scan) streams() bool { return s.complete || s.gives != nil }

// usable reports whether a partial index has every row of the cover, given the values of the tests.
func (s *scan) usable(args *row.Split) bool {
	for _, only := range s.index.Only {
		if !s.cover.implies(only, args) {
			return false
		}
	}
	return true
}

var rangeTests = map[query.Op]string{
	query.Equal: "=", query.In: "=", query.NotEqual: "!=", query.IsNull: "is null", query.NotNull: "is not null",
	query.Less: "<", query.LessEqual: "<=", query.Greater: ">", query.GreaterEqual: ">=",
}

func (c *Cover) implies(only row.Restriction, args *row.Split) bool {
	t := c.source.Table.Type(only.Column)
	allowed := func(ranges []row.Range) bool {
		return len(ranges) > 0 && !slices.ContainsFunc(ranges, func(r row.Range) bool { return !only.Allows(t, r) })
	}
	for _, test := range c.Tests {
		if test.Column != only.Column || rangeTests[test.Op] == "" {
			continue
		}
		var values []row.Cell
		if test.Op != query.IsNull && test.Op != query.NotNull {
			values = appendCells(nil, test.Args(args))
		}
		if allowed(row.Ranges(rangeTests[test.Op], values...)) {
			return true
		}
	}
	term := c.term(only.Column) // a join never matches NULL
	return term != nil && term.Test == nil && allowed(row.Ranges("is not null"))
}

func appendCells(cells []row.Cell, list row.Row) []row.Cell {
	for len(list) > 0 {
		var c row.Cell
		c, list = list.Next()
		cells = append(cells, c)
	}
	return cells
}

// keyRange is one range of an index to read. For a unique scan, low is the key.
type keyRange struct {
	scan      *scan
	low, high []byte
	search    *query.Cond // if set, the range is the candidates that a trigram index finds for this pattern
}

// pastAll is greater than the first byte of every value's sort key.
const pastAll = 0xff

// addRanges appends to l.ranges one range for each combination of the prefix's values, for one row of the driver.
func (l *lookup) addRanges(s *scan, driver row.Row) {
	l.addRangesFrom(s, driver, 0, l.room[:0])
}

func (l *lookup) addRangesFrom(s *scan, driver row.Row, i int, key []byte) {
	for ; i < len(s.prefix); i++ {
		term, column, other := &s.prefix[i], s.index.Order[i], l.parent
		switch term.From {
		case FromList:
			for list := term.Test.Args(l.Args); len(list) > 0; {
				var value row.Cell
				value, list = list.Next()
				l.addRangesFrom(s, driver, i+1, column.AppendKey(key, s.index.Table, value))
			}
			return
		case FromDriver:
			other = driver
		}
		value := term.Value(l.Args, other)
		if value == nil && term.From != FromTest {
			return
		}
		key = column.AppendKey(key, s.index.Table, value)
	}
	r := keyRange{scan: s, low: l.keep(key)}
	if !s.unique {
		r.high = l.keep(append(key, pastAll))
		l.narrow(&r, key)
	}
	if s.unique || bytes.Compare(r.low, r.high) < 0 {
		l.ranges = append(l.ranges, r)
	}
}

// narrow applies the scan's bounds, the query's cursor and the row to start after.
func (l *lookup) narrow(r *keyRange, prefix []byte) {
	s, t := r.scan, r.scan.index.Table
	for _, test := range s.bounds {
		column := s.index.Order[len(s.prefix)]
		bound := func(value row.Cell) []byte { return column.AppendKey(prefix, t, value) }
		l.cut(r, bound(nil), column.Desc != column.NullsLow, true) // NULL passes none of these tests
		if test.Op != query.NotNull {
			strict := test.Op == query.Less || test.Op == query.Greater
			l.cut(r, bound(test.Args(l.Args).Cell(0)), isUpperBound(test) == column.Desc, strict)
		}
	}
	if s.gives == nil {
		return
	}
	if l.after != nil && s.seeksRow {
		key := prefix
		for _, column := range s.index.Order[len(s.prefix):][:len(s.gives)] {
			key = column.AppendKey(key, t, l.after.Cell(column.Column))
		}
		l.cut(r, key, !s.reverse, false)
	}
	if cursor := l.source.cursor(); cursor != nil && s.seeksCursor {
		key, values := prefix, cursor.Args(l.Args)
		for _, column := range s.index.Order[len(s.prefix):][:min(len(s.gives), len(cursor.Order))] {
			var value row.Cell
			value, values = values.Next()
			key = column.AppendKey(key, t, value)
		}
		l.cut(r, key, !s.reverse, len(values) == 0 && !cursor.Inclusive)
	}
}

// cut removes from a range the keys below a key, or else those above it. If strict, it also removes those that start
// with that key.
func (l *lookup) cut(r *keyRange, key []byte, below, strict bool) {
	if below == strict {
		key = append(key, pastAll)
	}
	switch {
	case below && bytes.Compare(key, r.low) > 0:
		r.low = l.keep(key)
	case !below && bytes.Compare(key, r.high) < 0:
		r.high = l.keep(key)
	}
}

// keep copies a key into memory that lasts as long as the lookup.
func (l *lookup) keep(key []byte) []byte {
	l.keys = append(l.keys, key...)
	return l.keys[len(l.keys)-len(key) : len(l.keys) : len(l.keys)]
}
