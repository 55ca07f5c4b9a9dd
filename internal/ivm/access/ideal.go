package access

import (
	"cmp"
	"slices"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store"
)

// Missing returns the indexes that would serve the source's covers and their drivers, and that the snapshot lacks.
func (s *Source) Missing(r *Reader) (specs []store.IndexSpec) {
	walkCovers(s.Covers, func(c *Cover) {
		ideal := c.ideal()
		served := ideal == nil || r.serves(c, ideal)
		if !served {
			specs = appendSpec(specs, store.IndexSpec{Table: c.source.Table, Order: ideal.index.Order})
		}
		if ideal := c.idealInZone(); served && ideal != nil && !r.serves(c, ideal) {
			specs = appendSpec(specs, store.IndexSpec{Table: c.source.Table, Order: ideal.index.Order})
		}
		if ideal := c.idealForRange(served); ideal != nil && !slices.ContainsFunc(r.scansOf(c).scans, ideal.seeksNoBetterThan) {
			specs = appendSpec(specs, store.IndexSpec{Table: c.source.Table, Order: ideal.index.Order})
		}
		for _, test := range c.searches(r.Args) {
			if !r.canSearch(c.source.Table, test) {
				specs = appendSpec(specs, indexFor(c.source.Table, test))
			}
		}
	})
	return specs
}

// walkCovers visits those of some covers that an index could do much for, and likewise the covers of their branches and
// drivers. It visits no union itself.
func walkCovers(covers []*Cover, visit func(*Cover)) {
	for i, c := range covers {
		switch {
		case c.Branches != nil:
			for _, branch := range c.Branches {
				walkCovers(branch, visit)
			}
		case c.Driver != nil && (c.isSelective() || slices.ContainsFunc(c.Driver.Tests, isRange)):
			visit(c)
			walkCovers(c.Driver.Covers, visit)
		case i > 0:
		// An index on tests that most rows pass is of use only for its order, or if there is no better cover.
		case c.isSelective(), slices.ContainsFunc(c.Tests, isRange), !slices.ContainsFunc(covers, (*Cover).isSelective),
			c == c.source.Covers[0] && c.source.Order != nil:
			visit(c)
		}
	}
}

func appendSpec(specs []store.IndexSpec, spec store.IndexSpec) []store.IndexSpec {
	if slices.ContainsFunc(specs, func(other store.IndexSpec) bool {
		return other.Table == spec.Table && other.Trigram == spec.Trigram && other.Words == spec.Words &&
			slices.Equal(other.Order, spec.Order)
	}) {
		return specs
	}
	return append(specs, spec)
}

// searches returns the tests of a cover that an index of trigrams, tokens or words could serve, with these values.
func (c *Cover) searches(args *row.Split) (tests []*query.Cond) {
	hasTrigram := func(fragment []byte) bool { return len(fragment) >= 3 }
	for _, test := range c.Tests {
		if isSearch(test) && c.source.maySearch(test) &&
			(needsTokens(test) || slices.ContainsFunc(fragments(test.Args(args).Cell(0)), hasTrigram)) {
			tests = append(tests, test)
		}
	}
	return tests
}

// ideal returns the scan of the best index that a cover could have: its equalities, and then its order or else a column
// that it bounds. It returns nil if no index would help, or that one would have a secret.
func (c *Cover) ideal() *scan {
	if c.source.Order == nil && c.ranges != nil {
		return c.idealBy([]row.Sort{c.ranges[0].by})
	}
	return c.idealBy(inUTC(c.source.Table, c.source.Order))
}

// idealInZone returns nil unless the order has a column with a twin. It is the next thing to try once the twin is
// served, since a year's rows may be too many to sort. The Advisor wants such an index for only a few zones.
func (c *Cover) idealInZone() *scan {
	if firstZoned(c.source.Table, c.source.Order) < 0 {
		return nil
	}
	return c.idealBy(c.source.Order)
}

// idealForRange returns the scan of the best index for a range that is not one of the cover's order, or nil. It is the next
// thing to try once the order is served, since few of the rows that come in order may be in the range. A part of a jsonb
// value does not wait for that: Postgres has no such index that the copy could take over, and no query is in that order.
func (c *Cover) idealForRange(orderIsServed bool) *scan {
	for _, r := range c.ranges {
		kind := c.source.Table.Type(r.by.Column).Kind
		if r.by.Path != "" || orderIsServed && c.Driver == nil && c.source.Order != nil && kind != row.Enum && kind != row.Bool &&
			!hasColumn(inUTC(c.source.Table, c.source.Order[:1]), r.by.Column) && c.term(r.by.Column) == nil {
			return c.idealBy([]row.Sort{r.by})
		}
	}
	return nil
}

// seeksNoBetterThan reports whether another scan has as many equalities, and then any bounds of a further range.
func (s *scan) seeksNoBetterThan(other *scan) bool {
	return other.unique || len(other.prefix)+len(other.index.Only) >= len(s.prefix) && slices.Equal(other.bounds, s.bounds)
}

// idealBy returns the scan of an index of the cover's equalities and then some further columns.
func (c *Cover) idealBy(further []row.Sort) *scan {
	const mostColumns = 4
	t, terms := c.source.Table, slices.Clone(c.Terms)
	slices.SortStableFunc(terms, func(a, b Term) int { return cmp.Compare(a.rank(t), b.rank(t)) })
	var order []row.Sort
	for _, term := range terms[:min(len(terms), mostColumns)] {
		order = append(order, row.Sort{Column: term.Column})
	}
	if order = append(order, further...); len(order) == 0 {
		return nil
	}
	index := &row.Index{Table: t, Order: t.TotalOrder(order), Number: -1}
	if c.source.secret(index) {
		return nil
	}
	return newScans(c, index)[0]
}

// rank puts the columns of joins first in an index and then the selective ones, so that other queries can use it too.
func (t Term) rank(of *row.Table) int {
	switch {
	case t.joins():
		return 0
	case t.selective(of):
		return 1 + count(t.From == FromList)
	}
	return 3 + count(t.From == FromList)
}

// serves reports whether the snapshot has an index that is about as good for a cover as its ideal one.
func (r *Reader) serves(c *Cover, ideal *scan) bool {
	// Ties are mostly few, so an index need not have the key in the order's direction until they have been many.
	givesEnough := func(s *scan) bool {
		return s.complete || ideal.rough != nil && s.streams() ||
			len(s.gives) >= max(len(ideal.gives)-len(c.source.Table.Key), 1) && !c.source.learned.longTies.Load()
	}
	return slices.ContainsFunc(r.scansOf(c).scans, func(s *scan) bool {
		return s.unique || s.usable(r) && len(s.prefix)+len(s.index.Only) >= len(ideal.prefix) &&
			(c.source.Order == nil && len(s.bounds) >= len(ideal.bounds) || c.source.Order != nil && givesEnough(s))
	})
}
