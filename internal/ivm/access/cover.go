package access

import (
	"slices"
	"sync/atomic"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/query/permit"
	"github.com/levada-sync/levada/internal/row"
)

// Origin says where a Term gets its values.
type Origin uint8

// The origins.
const (
	FromTest   Origin = iota // the value of an Equal, or NULL for an IsNull
	FromParent               // a column of the parent row
	FromList                 // each value of an In
	FromDriver               // a column of each row of the cover's Driver
)

// Term says that a column has one of some values.
type Term struct {
	Column int
	From   Origin
	Test   *query.Cond // for FromTest and FromList
	Other  int         // the column of the parent or of the driver
}

// Single reports whether the term has only one value throughout a lookup.
func (t Term) Single() bool { return t.From == FromTest || t.From == FromParent }

func (t Term) joins() bool { return t.From == FromParent || t.From == FromDriver }

// selective reports whether a term is likely to leave a small part of a table, as "project_id = 7" does. A test such as
// "deleted_at is null" or "status = open" is not.
func (t Term) selective(of *row.Table) bool {
	kind := of.Type(t.Column).Kind
	return kind != row.Bool && kind != row.Enum && (t.Test == nil || t.Test.Op != query.IsNull)
}

// isSelective reports whether a cover has a selective term or a search of its own, or by its driver, or in every branch.
func (c *Cover) isSelective() bool {
	switch {
	case c.Branches != nil:
		isBroad := func(covers []*Cover) bool { return !slices.ContainsFunc(covers, (*Cover).isSelective) }
		return !slices.ContainsFunc(c.Branches, isBroad)
	case c.Driver != nil:
		return slices.ContainsFunc(c.Driver.Covers, (*Cover).isSelective)
	}
	return slices.ContainsFunc(c.Terms, func(t Term) bool { return t.selective(c.source.Table) }) || slices.ContainsFunc(c.Tests, isSearch)
}

// Value returns the value of a term that is not FromList. Other is the parent's row, or the driver's.
func (t Term) Value(args *row.Split, other row.Row) row.Cell {
	switch {
	case t.From != FromTest:
		return other.Cell(t.Other)
	case t.Test.Op == query.IsNull:
		return nil
	}
	return t.Test.Args(args).Cell(0)
}

// Cover is one way to describe, by equalities, a set of rows that includes all those of a source that can matter. Both
// an index scan and a route for changes are made from a cover. There are three kinds:
//
//   - A plain one has just the source's own equalities, such as "project_id = 7".
//   - A driven one adds the join values of an exists subquery, the driving side of a semi-join: "id is the issue_id of
//     one of the labels named bug".
//   - A union has one cover for each branch of an or: "sender = me, or else recipient = me".
//
// A row outside a cover fails the source's condition for a reason that needs no evidence (protocol/README.md), so it
// can be skipped.
type Cover struct {
	Terms []Term        // at most one for each column, sorted by column
	Tests []*query.Cond // that every row in the cover passes
	// checked has those of the Tests that a lookup runs, in that order. It yields some rows outside the cover if that is not all.
	checked []*query.Cond
	ranges  []ranged // that the Tests bound
	zoned   []Term   // the equalities that no index or route goes by (twin.go)

	Driver *Source
	Exists *query.Cond // that Driver stands for
	// inherited is what the cover's own terms say of the join columns, restated for the Driver's table.
	inherited []Term
	// allOrNone says that constants fix the whole join, as in "project_id = 7 and its project is open". The driver then adds no
	// term, but if it has no row then neither has the cover.
	allOrNone bool

	// Branches has, for each branch of a union, the covers to choose from. A union's own Terms are not used.
	Branches [][]*Cover

	source *Source
	scans  atomic.Pointer[scanList]
}

// covers returns the ways to narrow a cover by further conjuncts: by their equalities alone first, and then also by
// each subquery and each or among them.
func (s *Source) covers(outer *Cover, conjuncts []*query.Cond) []*Cover {
	plain := &Cover{source: s, Terms: slices.Clone(outer.Terms), Tests: slices.Clone(outer.Tests)}
	for _, c := range conjuncts {
		if c.Local() {
			plain.Tests = append(plain.Tests, c)
		}
	}
	for _, c := range shareable(s.Table, conjuncts) {
		switch c.Op {
		case query.Equal, query.IsNull:
			plain.add(Term{Column: c.Column, From: FromTest, Test: c})
		case query.In:
			plain.add(Term{Column: c.Column, From: FromList, Test: c})
		}
	}
	slices.SortFunc(plain.Terms, byColumn)
	plain.checked = slices.DeleteFunc(permit.RulesFirst(plain.Tests), func(c *query.Cond) bool { return !s.checks(c) })
	plain.ranges, plain.zoned = rangesAmong(s.Table, plain.Tests), zonedEqualities(s.Table, plain.Tests)
	all := []*Cover{plain}
	for _, c := range conjuncts {
		var alternative *Cover
		switch c.Op {
		case query.Exists:
			alternative = s.driven(plain, c)
		case query.Or:
			alternative = s.union(plain, c)
		}
		if alternative != nil {
			all = append(all, alternative)
		}
	}
	return all
}

func byColumn(a, b Term) int { return a.Column - b.Column }

// add keeps the narrower of two terms for one column. Rows are tested against both anyway.
func (c *Cover) add(t Term) {
	switch had := c.term(t.Column); {
	case had == nil:
		c.Terms = append(c.Terms, t)
	case had.From == FromList && t.From != FromList:
		*had = t
	case had.From == FromParent && t.From == FromTest && t.Test.Op == query.Equal: // routes by constants then have it too
		*had = t
	}
}

func (c *Cover) term(column int) *Term {
	for i := range c.Terms {
		if c.Terms[i].Column == column {
			return &c.Terms[i]
		}
	}
	return nil
}

// driven returns nil if the subquery would narrow nothing.
func (s *Source) driven(plain *Cover, exists *query.Cond) *Cover {
	sub := exists.Query
	out := &Cover{source: s, Terms: slices.Clone(plain.Terms), Tests: plain.Tests, checked: plain.checked, Exists: exists}
	out.ranges, out.zoned = plain.ranges, plain.zoned
	for _, j := range sub.On { // what is known of a join column is true on both sides, as for the tenant in a composite key
		if known := plain.term(j.Parent); known != nil && known.From != FromDriver {
			out.inherited = append(out.inherited, Term{Column: j.Child, From: known.From, Test: known.Test, Other: known.Other})
		}
		out.add(Term{Column: j.Parent, From: FromDriver, Other: j.Child})
	}
	out.allOrNone = !slices.ContainsFunc(out.Terms, func(t Term) bool { return t.From == FromDriver })
	if out.allOrNone && (len(sub.On) == 0 || slices.ContainsFunc(out.inherited, func(t Term) bool { return t.From != FromTest })) {
		return nil
	}
	slices.SortFunc(out.Terms, byColumn)
	out.Driver = newSource(sub.Table, out.inherited, sub.Where, nil, s.secret)
	return out
}

// union returns nil if some branch cannot be found any faster than the whole.
func (s *Source) union(plain *Cover, or *query.Cond) *Cover {
	out := &Cover{source: s}
	for _, branch := range or.Parts {
		covers := s.covers(plain, branch.Conjuncts())
		narrows := func(c *query.Cond) bool {
			return c.Op == query.Equal || c.Op == query.In || c.Op == query.IsNull || isRange(c) || isSearch(c)
		}
		if len(covers) == 1 && !slices.ContainsFunc(branch.Conjuncts(), narrows) {
			return nil
		}
		out.Branches = append(out.Branches, covers)
	}
	return out
}

func isSearch(c *query.Cond) bool { return c.Op == query.Like || c.Op == query.ILike || needsTokens(c) }

func needsTokens(c *query.Cond) bool {
	needs, _ := c.NeedsTokens()
	return needs
}

// TokenTest returns a test of the cover that only rows with certain tokens pass, or nil.
func (c *Cover) TokenTest() *query.Cond {
	if i := slices.IndexFunc(c.Tests, needsTokens); i >= 0 {
		return c.Tests[i]
	}
	return nil
}

// Walk visits a cover that is no union, or else all such covers in its branches.
func (c *Cover) Walk(visit func(*Cover)) {
	if c.Branches == nil {
		visit(c)
	}
	for _, branch := range c.Branches {
		for _, alternative := range branch {
			alternative.Walk(visit)
		}
	}
}
