package access

import (
	"slices"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/sys/threshold"
)

// Routing chooses the covers by which a view hears of changes to the rows of its root. This is the planning of upkeep: the
// more rows those covers have, the more changes reach the view in vain.
//
// It comes after the root has been read, and counts nothing. A driven cover or a union never has more rows than the plain
// cover, so the only question is whether its further routes are worth having. Reading the root has answered that, since the
// rows which were read and turned down are the very ones whose changes would come in vain.

var (
	// mostRoutes bounds the rows of a driver that changes are routed by. Each takes about 12 bytes.
	mostRoutes = threshold.New("rows of a driver to route by", 4096, 2, 5)
	// fewRoutes is how many of them a view may have before any waste has been seen, unless it would otherwise hear of
	// much of the table.
	fewRoutes = threshold.New("routes before any waste", 256, 0, 1)
)

// Routing returns bindings such that every row that can matter to the source has the values of one of them. The tally is
// that of reading the source with this Reader. Wasted is the work that the view has lost to broad routes so far. It may
// spend as much on reading drivers, and if that helps, then so may later views of the same source.
func (r *Reader) Routing(s *Source, tally Tally, wasted int) []Binding {
	if own := s.Covers[0]; len(s.Covers) == 1 || r.Tuning.Whim == 0 && own.isNarrow() {
		return []Binding{{Cover: own}}
	}
	choice := router{Reader: r, tookUnion: tally.Unions > 0}
	choice.wasteful = tally.Read > 2*tally.Accepted || tally.Read == 0 && wasted > 0
	if r.Tuning.Whim != 0 {
		choice.wasteful, wasted = r.whim() > 3, r.whim()*r.whim()
	}
	if choice.wasteful {
		choice.budget = min(max(wasted, int(s.learned.routeWork.Load())), 4*mostRoutes.Value())
	}
	before := r.Work
	bindings, _ := choice.narrowest(s.Covers)
	for _, b := range bindings {
		if work := 2*max(r.Work-before, len(b.Drivers)) + 1; wasted > 0 && b.Behind != nil {
			s.learned.routeWork.Store(max(s.learned.routeWork.Load(), int32(work)))
		}
	}
	return bindings
}

// Busy reports whether views of the source have been hit in vain so often that reading a driver for its routes paid off.
func (s *Source) Busy() bool { return s.learned.routeWork.Load() > 0 }

// isNarrow reports whether a cover's equalities are sure to leave few rows: they name the user, or one row's key.
func (c *Cover) isNarrow() bool {
	return slices.ContainsFunc(c.Terms, func(t Term) bool { return t.Test != nil && t.Test.NamesUser() }) ||
		!slices.ContainsFunc(c.source.Table.Key, func(column int) bool { return c.term(column) == nil })
}

// router is one call of Routing.
type router struct {
	*Reader
	wasteful  bool // most rows of the plain cover do not matter
	budget    int  // the work that reading one driver may take
	tookUnion bool // reading it by a union was cheapest
}

// narrowest chooses among some covers. It reports whether its choice is narrower than the first of them.
func (r router) narrowest(covers []*Cover) (_ []Binding, narrower bool) {
	var fewest *driver
	var byChildren, union []Binding
	for _, c := range covers[1:] {
		if c.Driver == nil {
			continue
		}
		d := r.drivers.of(c, nil)
		if !d.read && r.budget > 0 && (fewest == nil || fewRoutes.ExceededBy(len(fewest.rows))) && d.estimate(r.Reader) <= r.budget {
			d.tryToRead(r.Reader, 2*r.budget)
		}
		affordable := !mostRoutes.ExceededBy(len(d.rows)) &&
			(!fewRoutes.ExceededBy(len(d.rows)) || len(d.rows) <= r.budget || !c.source.Covers[0].isSelective())
		if d.narrows() && (d.relied || r.wasteful) && affordable && (fewest == nil || len(d.rows) < len(fewest.rows)) {
			fewest = d
		}
		if byChildren == nil && c.ChildTerms() != nil {
			byChildren = []Binding{{Cover: c, Unread: true}}
		}
	}
	// Routing by children takes few routes however large the driver is. But a row that has many children reaches every view
	// with the plain cover's values. That is too much if all views have the same, and likely if the children are users.
	trustsChildren := byChildren != nil && r.budget == 0 && covers[0].isSelective() && !byChildren[0].Cover.Driver.Covers[0].isNarrow()
	switch {
	case fewest != nil && !trustsChildren && (r.Tuning.Whim == 0 || r.whim() > 3):
		return []Binding{fewest.binding()}, true
	case byChildren != nil && (r.Tuning.Whim == 0 || r.whim() > 3):
		return byChildren, true
	}
	for _, c := range covers[1:] {
		if bindings := r.union(covers[0], c); bindings != nil && (union == nil || len(bindings) <= len(union)) {
			union = bindings
		}
	}
	if union != nil {
		return union, true
	}
	return []Binding{{Cover: covers[0]}}, false
}

// union returns the bindings of a union's branches, or nil unless each is narrower than the plain cover.
func (r router) union(plain, c *Cover) (all []Binding) {
	if !r.wasteful && len(plain.Terms) > 0 && !r.tookUnion {
		return nil
	}
	for _, covers := range c.Branches {
		bindings, narrower := r.narrowest(covers)
		own := covers[0]
		if !narrower && slices.Equal(own.Terms, plain.Terms) && own.TokenTest() == plain.TokenTest() {
			return nil
		}
		all = append(all, bindings...)
	}
	return all
}

// ChildTerms returns, for a driven cover whose subquery names its parent's key, the equalities of that subquery. A changed
// row can then be routed by the values that its children have, as in "one of its labels is bug", without reading the driver.
// It returns nil if the subquery is of another kind, or its equalities would leave most children in.
func (c *Cover) ChildTerms() (terms []Term) {
	if c.Driver == nil || c.allOrNone || !query.NamesKey(c.Exists.Query.On, c.source.Table) {
		return nil
	}
	selective, hasList := false, false
	for _, t := range c.Driver.Covers[0].Terms {
		joins := slices.ContainsFunc(c.Exists.Query.On, func(j query.Join) bool { return j.Child == t.Column })
		if joins || t.From == FromList && hasList {
			continue
		}
		terms, hasList = append(terms, t), hasList || t.From == FromList
		selective = selective || t.Test.Op != query.IsNull && c.Driver.Table.Type(t.Column).Kind != row.Bool
	}
	if !selective {
		return nil
	}
	return terms
}
