package access

import (
	"cmp"
	"slices"
	"sync/atomic"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/sys/threshold"
)

// scan is how one index serves one cover.
type scan struct {
	cover      *Cover
	index      *row.Index
	prefix     []Term        // the values of the index's leading columns
	bounds     []*query.Cond // that are sure to narrow the column after those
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
	// rough is set, in the place of gives, if the order goes on by a column whose twin comes after the prefix.
	rough *roughOrder
	// ordersAll says that the rows of a range which fail the tests come in the order of gives too.
	ordersAll bool

	// narrowing has the tests that may narrow its ranges. Unless varies is set, they do so alike for all values of the prefix.
	narrowing []*query.Cond
	varies    bool
	splits    bool // one value of the prefix may have several ranges, which is worth their seeks

	// checked has those of the cover's checked tests that the prefix does not decide. joined says that it decides the join.
	checked []*query.Cond
	joined  bool

	used *atomic.Bool // tells the Advisor that an index which it asked for is in use; nil for Postgres's own
}

// scanList is a cover's scans for one list of indexes, the most promising first.
type scanList struct {
	indexes  []*row.Index
	scans    []*scan
	direct   *scan // see directScan
	searched *scan // stands for the candidates of a search, of which nothing is known
	// chosen is the scan that counting has last found best. Lookups start with that, since other values mostly agree.
	chosen atomic.Pointer[scan]
}

// first returns the scan to start with when nothing has been counted, or nil if none can be used.
func (list *scanList) first(r *Reader) *scan {
	if s := list.chosen.Load(); s != nil && s.usable(r) {
		return s
	}
	for _, s := range list.scans {
		if s.usable(r) {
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
			case i == 0 || len(s.prefix)+len(s.bounds)+s.ordering()+len(index.Only) > 0:
				s.used = r.Advisor.usage(index)
				list.scans = append(list.scans, s)
			}
		}
	}
	slices.SortStableFunc(list.scans, func(a, b *scan) int { return cmp.Compare(b.promise(), a.promise()) })
	list.scans = withoutDominated(list.scans)
	list.searched = &scan{cover: c, index: indexes[0], checked: c.checked}
	if c == c.source.Covers[0] {
		list.direct = directScan(c, list.scans)
	}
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
		(s.complete || !other.complete && s.ordering() >= other.ordering())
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
	s.checked = slices.DeleteFunc(slices.Clone(c.checked), func(test *query.Cond) bool {
		return slices.ContainsFunc(prefix, func(t Term) bool { return t.Test == test })
	})
	s.joined = !slices.ContainsFunc(c.source.Join, func(j query.Join) bool {
		return !slices.Contains(prefix, Term{Column: j.Child, From: FromParent, Other: j.Parent})
	})
	if len(s.prefix) < len(index.Order) {
		s.matchRest()
		return s
	}
	varies := slices.IndexFunc(s.prefix, func(t Term) bool { return !t.Single() })
	if s.unique, s.complete = index.Number == 0, varies < 0; varies >= 0 && s.unique {
		along := &scan{cover: c, index: index, prefix: s.prefix[:varies]}
		if along.matchRest(); along.complete && len(along.gives) == len(s.prefix)-varies {
			s.along, s.complete, along.splits = along, true, false
		}
	}
	return s
}

// matchRest finds what the index's columns after the prefix are good for.
func (s *scan) matchRest() {
	rest := s.index.Order[len(s.prefix):]
	var narrowing []*query.Cond
	named := false
	for _, test := range s.cover.Tests {
		term := s.cover.term(test.Column)
		if term != nil && term.Test == test { // it is known, or it is a list that the scan is not to seek by
			continue
		}
		isBound := bounds(test, rest[0])
		if named = named || isBound || names(s.index.Table, test, rest[0].Column) && !isPattern(test); isBound {
			s.bounds = append(s.bounds, test)
		}
		if isBound || !isPattern(test) && slices.ContainsFunc(rest, func(by row.Sort) bool {
			return names(s.index.Table, test, by.Column)
		}) {
			narrowing = append(narrowing, test)
		}
	}
	if named {
		s.narrowing = narrowing
	}
	s.matchOrder(rest)
	s.varies = slices.ContainsFunc(s.prefix, func(t Term) bool {
		return !t.Single() && (hasColumn(s.cover.source.Order, t.Column) ||
			slices.ContainsFunc(s.narrowing, func(test *query.Cond) bool {
				return names(s.index.Table, test, t.Column)
			}))
	})
	s.splits = !slices.ContainsFunc(s.prefix, func(t Term) bool { return t.From == FromDriver || t.From == FromList && s.gives != nil })
}

// matchOrder finds how much of the source's order the index's columns after the prefix give.
func (s *scan) matchOrder(rest []row.Sort) {
	s.ordersAll = true
	for i, wanted := range s.cover.source.Order {
		inPrefix := slices.ContainsFunc(s.prefix, func(t Term) bool { return t.Column == wanted.Column })
		switch {
		case len(rest) == 0:
		case s.follows(rest[0], wanted):
			// Rows that fail for being NULL may be at the wrong end.
			s.ordersAll = s.ordersAll && (rest[0].NullsLow == wanted.NullsLow || !s.index.Table.ColumnAt(wanted.Column).Nullable)
			s.gives, s.reverse, rest = append(s.gives, wanted), rest[0].Desc != wanted.Desc, rest[1:]
		case inPrefix || s.cover.fixes(wanted.Column):
			s.ordersAll = s.ordersAll && inPrefix
		case s.gives == nil && rest[0].NullsLow == wanted.NullsLow && row.IsComputed(rest[0].Column) &&
			rest[0].Column == s.index.Table.Twin(wanted.Column):
			s.reverse = rest[0].Desc != wanted.Desc
			s.rough = newRoughOrder(s.index.Table, s.cover.source.Order[i:], rest, s.reverse)
			return
		default:
			return
		}
	}
	s.complete = true
}

// follows reports whether the index's next column has the cover's rows in a wanted order, in the direction of the scan.
func (s *scan) follows(next, wanted row.Sort) bool {
	return sameKeys(next, wanted) && (s.gives == nil || s.reverse == (next.Desc != wanted.Desc)) &&
		(next.NullsLow == wanted.NullsLow || !s.index.Table.ColumnAt(next.Column).Nullable || s.cover.yieldsNoNull(next.Column))
}

// checkDecided panics if a row of the scan fails what its prefix is to decide.
func (s *scan) checkDecided(args *row.Split, parent, cells row.Row) {
	var split row.Split
	split.Reset(cells)
	if s.joined && !s.cover.source.joins(cells, parent) || slices.ContainsFunc(s.cover.checked, func(c *query.Cond) bool {
		return !slices.Contains(s.checked, c) && !c.TestWith(s.index.Table, &split, args, &query.Steps{Left: All})
	}) {
		panic("access: a scan has given a row that lacks the values of its prefix")
	}
}

// noteUse keeps the Advisor from dropping the scan's index.
func (s *scan) noteUse() {
	if s.used != nil && !s.used.Load() {
		s.used.Store(true)
	}
}

// promise ranks scans without counting anything.
func (s *scan) promise() int {
	score := 2*min(len(s.bounds), 1) + 3*min(s.ordering(), 1) + min(len(s.index.Only), 1)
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
func (s *scan) streams() bool { return s.complete || s.ordering() > 0 }

// ordering ranks scans by how much of the order they give. It is 0 for none.
func (s *scan) ordering() int { return 2*len(s.gives) + count(s.rough != nil) }

var mostCombinations = threshold.New("combinations of lists", 256, 1, 3)

// usable reports whether the scan can be used for the values of the tests: a partial index must have every row of the cover.
func (s *scan) usable(r *Reader) bool {
	for i, ranges := 0, 1; s.multiplies && i < len(s.prefix); i++ {
		if t := s.prefix[i]; t.From == FromList {
			values, _ := t.Test.Args(r.Args).Count()
			if ranges *= values; mostCombinations.ExceededBy(ranges) {
				return false
			}
		}
	}
	for _, only := range s.index.Only {
		term := s.cover.term(only.Column) // a join never matches NULL
		if r.analysis.begin(s.cover, s.cover.Tests, r.Args, nil); !r.analysis.within(only, term != nil && term.joins()) {
			return false
		}
	}
	return true
}

func appendCells(cells []row.Cell, list row.Row) []row.Cell {
	for len(list) > 0 {
		var c row.Cell
		c, list = list.Next()
		cells = append(cells, c)
	}
	return cells
}
