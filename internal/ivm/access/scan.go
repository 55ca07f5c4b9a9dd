package access

import (
	"cmp"
	"slices"
	"sync/atomic"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
)

// scan is how one index serves one cover.
type scan struct {
	cover      *Cover
	index      *row.Index
	prefix     []Term        // the values of the index's leading columns
	bounds     []*query.Cond // on the column after those
	multiplies bool          // the prefix has several lists, and may be used only if those are short
	unique     bool          // the prefix is the whole primary key

	// along is set if the scan is unique, and the source's order is that of the keys, as in "id is one of these, by id". Its
	// ranges are then read one after another. It is the scan of the same index by only the leading values that are single.
	along *scan

	// gives is the columns after the prefix that follow the source's order, with the source's directions. Rows that tie
	// in them have to be sorted, unless complete says that none can.
	gives    []row.Sort
	reverse  bool
	complete bool
	// A scan can start at a given row if the order's columns before gives have one value in all rows. It can start at
	// the query's cursor only if there are no such columns, since the cursor might have another value there.
	seeksRow, seeksCursor bool
	// ordersAll says that the rows of a range which fail the tests come in the order of gives too.
	ordersAll bool

	used *atomic.Bool // tells the Advisor that an index which it asked for is in use; nil for Postgres's own
}

// scanList is a cover's scans for one list of indexes, the most promising first.
type scanList struct {
	indexes []*row.Index
	scans   []*scan
	// chosen is the scan that counting has last found best. Lookups start with that, since other values mostly agree.
	chosen atomic.Pointer[scan]
}

// first returns the scan to start with when nothing has been counted, or nil if none can be used.
func (list *scanList) first(args *row.Split) *scan {
	if s := list.chosen.Load(); s != nil && s.usable(args) {
		return s
	}
	for _, s := range list.scans {
		if s.usable(args) {
			return s
		}
	}
	return nil
}

// scansOf returns the scans worth considering for a cover that is no union.
func (r *Reader) scansOf(c *Cover) *scanList {
	indexes := r.Store.Indexes(c.source.Table)
	if known := c.scans.Load(); known != nil && slices.Equal(known.indexes, indexes) {
		return known
	}
	list := &scanList{indexes: indexes}
	for i, index := range indexes {
		for _, s := range newScans(c, index) {
			drives := slices.ContainsFunc(s.prefix, func(t Term) bool { return t.From == FromDriver })
			switch {
			case c.source.secret(index), c.Driver != nil && !drives && !c.allOrNone:
			case i == 0 || len(s.prefix)+len(s.bounds)+len(s.gives)+len(index.Only) > 0:
				s.used = r.Advisor.usage(index)
				list.scans = append(list.scans, s)
			}
		}
	}
	slices.SortStableFunc(list.scans, func(a, b *scan) int { return cmp.Compare(b.promise(), a.promise()) })
	list.scans = withoutDominated(list.scans)
	c.scans.Store(list)
	return list
}

// withoutDominated leaves out the scans that could never be the cheapest, so that no lookup has to count them.
func withoutDominated(scans []*scan) (kept []*scan) {
	for _, s := range scans {
		if !slices.ContainsFunc(kept, func(better *scan) bool { return better.dominates(s) }) {
			kept = append(slices.DeleteFunc(kept, s.dominates), s)
		}
	}
	return kept
}

// dominates reports whether a scan is as good as another for any values: it can always be used, reads no row that the other
// does not, makes no further seeks for a list, and gives as much of the order.
func (s *scan) dominates(other *scan) bool {
	lacks := func(in *scan, t Term) bool { return !slices.Contains(in.prefix, t) }
	switch {
	case s.index.Only != nil, s.multiplies,
		slices.ContainsFunc(s.prefix, func(t Term) bool { return t.From == FromList && lacks(other, t) }):
		return false
	case s.unique && !slices.ContainsFunc(s.prefix, func(t Term) bool { return t.From == FromList }):
		return true
	}
	return other.index.Only == nil && !other.unique && !slices.ContainsFunc(other.prefix, func(t Term) bool { return lacks(s, t) }) &&
		(other.bounds == nil || slices.Equal(s.bounds, other.bounds)) &&
		(s.complete || !other.complete && len(s.gives) >= len(other.gives))
}

// newScans returns the ways in which an index can serve a cover. They differ in how many of the cover's lists they seek by,
// since each list multiplies the ranges to scan.
func newScans(c *Cover, index *row.Index) (scans []*scan) {
	var prefix []Term
	lists, multiplies := 0, false
	for _, column := range index.Order {
		term := c.term(column.Column)
		if term == nil || column.Path != "" {
			break
		}
		if kind := index.Table.Type(term.Column).Kind; term.From == FromList {
			// A join often leaves fewer rows than a list has values. And two lists are taken for granted only if the second
			// is of a type with few values.
			lists++
			further := lists > 2 || lists == 2 && kind != row.Enum && kind != row.Bool
			if further && !multiplies || lists == 1 && slices.ContainsFunc(prefix, Term.joins) {
				scans = append(scans, newScan(c, index, slices.Clip(prefix), multiplies))
			}
			multiplies = multiplies || further
		}
		prefix = append(prefix, *term)
	}
	return append(scans, newScan(c, index, prefix, multiplies))
}

func newScan(c *Cover, index *row.Index, prefix []Term, multiplies bool) *scan {
	s := &scan{cover: c, index: index, prefix: prefix, multiplies: multiplies}
	if len(s.prefix) < len(index.Order) {
		s.matchRest()
		return s
	}
	varies := slices.IndexFunc(s.prefix, func(t Term) bool { return !t.Single() })
	if s.unique, s.complete = index.Number == 0, varies < 0; varies >= 0 && s.unique {
		along := &scan{cover: c, index: index, prefix: s.prefix[:varies]}
		if along.matchRest(); along.complete && len(along.gives) == len(s.prefix)-varies {
			s.along, s.complete = along, true
		}
	}
	return s
}

// matchRest finds what the index's columns after the prefix are good for.
func (s *scan) matchRest() {
	rest := s.index.Order[len(s.prefix):]
	for _, test := range s.cover.Tests {
		if bounds(test, rest[0]) || test.Op == query.NotNull && test.Column == rest[0].Column && rest[0].Path == "" {
			s.bounds = append(s.bounds, test)
		}
	}
	s.matchOrder(rest)
}

// matchOrder finds how much of the source's order the index's columns after the prefix give.
func (s *scan) matchOrder(rest []row.Sort) {
	s.seeksRow, s.seeksCursor, s.ordersAll = true, true, true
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
			s.ordersAll = s.ordersAll && inPrefix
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
	joins := slices.ContainsFunc(s.prefix, Term.joins)
	for _, t := range s.prefix {
		switch kind := s.index.Table.Type(t.Column).Kind; {
		case t.joins():
			score += 12
		case t.From == FromList && joins: // a join mostly leaves fewer rows than the list has values, and each value is a seek
			score -= 4
		case kind == row.Bool || kind == row.Enum:
			score += 4
		default:
			score += 8
		}
	}
	if s.unique && !(joins && slices.ContainsFunc(s.prefix, func(t Term) bool { return t.From == FromList })) {
		score += 1000
	}
	return score
}

// streams reports whether the scan can yield its first rows without reading all of its range.
func (s *scan) streams() bool { return s.complete || s.gives != nil }

// usable reports whether the scan can be used for the values of the tests: a partial index must have every row of the cover.
func (s *scan) usable(args *row.Split) bool {
	const mostRanges = 256
	for i, ranges := 0, 1; s.multiplies && i < len(s.prefix); i++ {
		if t := s.prefix[i]; t.From == FromList {
			values, _ := t.Test.Args(args).Count()
			if ranges *= values; ranges > mostRanges {
				return false
			}
		}
	}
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
