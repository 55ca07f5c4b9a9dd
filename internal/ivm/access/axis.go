package access

import (
	"slices"

	"github.com/levada-sync/levada/internal/row"
)

// An axis is an order in which the rows that matter to a view lie between two keys, so that changes outside those need not
// reach it. A list has its own order, up to its last row. A box has each of its sides.

// Axes returns the axes that a view of the source can choose from. Each that is chosen costs every change of the table a lookup, so
// there are few, and those with two ends come first. If the source has an order, the first is that, without its fixed
// columns. One that is nil bounds nothing.
func (s *Source) Axes() (axes [][]row.Sort) {
	const mostAxes = 3
	fixed := func(by row.Sort) bool { return s.Covers[0].fixes(by.Column) }
	if order := slices.DeleteFunc(slices.Clone(s.Order), fixed); len(order) > 0 {
		if i := firstZoned(s.Table, order); i >= 0 {
			order = append(order[:i], inUTC(s.Table, order[i:i+1])...)
		}
		axes = append(axes, order)
	} else if s.Order != nil {
		return [][]row.Sort{nil}
	}
	for _, r := range rangesAmong(s.Table, s.Tests) {
		if axes == nil || len(axes) < mostAxes && !fixed(r.by) && !sameKeys(axes[0][0], r.by) {
			axes = append(axes, []row.Sort{r.by})
		}
	}
	if axes == nil {
		return [][]row.Sort{nil}
	}
	return axes
}

func sameKeys(a, b row.Sort) bool { return a.Column == b.Column && a.Path == b.Path }

// Axis returns the place of the most selective of the source's Axes. The tally is that of reading the source, and full says
// that this ended at a limit. The planner has compared the axes already, as far as they have indexes: the rows that a
// path reads are the very ones whose changes its axis lets through.
func (s *Source) Axis(axes [][]row.Sort, tally Tally, full bool) int {
	if len(axes) == 1 {
		return 0
	}
	if path := tally.scan; path != nil && path.bounds != nil {
		by := path.index.Order[len(path.prefix)]
		if i := slices.IndexFunc(axes[1:], func(axis []row.Sort) bool { return sameKeys(axis[0], by) }); i >= 0 {
			return 1 + i
		}
	}
	hasEnds := func(axis []row.Sort) bool {
		return slices.ContainsFunc(s.Covers[0].ranges, func(r ranged) bool { return r.sides == 2 && sameKeys(axis[0], r.by) })
	}
	return count(!(full && s.Order != nil) && !hasEnds(axes[0]) && hasEnds(axes[1]))
}

// Extent returns sort keys on an axis such that every row which passes a root's Tests has one from low on, and before high.
// They last until the reader is next used.
func (r *Reader) Extent(s *Source, axis []row.Sort) (low, high []byte) {
	r.analysis.begin(s.Covers[0], s.Tests, r.Args, nil)
	for _, only := range r.analysis.spans(axis, 1) {
		return only.low, only.high
	}
	return nil, nil
}
