// Package access finds rows in the node's copy: those of one table that pass some tests, in some order. It is the
// planner. Every operator of a view, at any depth, reads through it, and so every operator gets its access path by cost.
//
// A Source is prepared once for each operator of a plan. It lists the covers, which are the different sets of
// equalities by which all the wanted rows can be found (cover.go). Each lookup starts with the index scan that looks
// best without any counting (scan.go), which nearly always ends at once. A lookup that has read more than it should
// asks the copy for counts, compares every cover on every index (choose.go), and does so again each time that its work
// has doubled. So a wrong estimate costs a small multiple of the best path. Work that a missing index would have saved
// is reported to the Advisor, which has the node build that index (advisor.go).
//
// Any goroutine may use a Source. A Reader belongs to one goroutine.
package access

import (
	"slices"
	"sync/atomic"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
)

// Source is the rows of a table that join to a parent row and meet a condition.
type Source struct {
	Table *row.Table
	Join  []query.Join
	Tests []*query.Cond // the conjuncts that the row alone decides; every row that a lookup yields passes them
	Rest  []*query.Cond // the other conjuncts; the caller decides them, but a lookup may skip rows that must fail them
	Order []row.Sort    // total; nil if rows are wanted in any order

	// Covers has the source's own equalities first, and then the alternatives.
	Covers []*Cover

	secret  func(*row.Index) bool
	rowCost int // the work that the caller spends on each row that is yielded

	// What lookups have learned for the sake of later ones. It changes only how soon they count, and never an answer.
	patience atomic.Int32 // the work that a lookup may waste before it chooses a path
	busy     atomic.Bool  // its rows change often
}

// NewSource prepares a source for a condition of a generic form. No index is read for which secret reports true.
func NewSource(
	t *row.Table, join []query.Join, where *query.Cond, order []row.Sort, secret func(*row.Index) bool,
) *Source {
	var terms []Term
	for _, j := range join {
		terms = append(terms, Term{Column: j.Child, From: FromParent, Other: j.Parent})
	}
	s := newSource(t, terms, where, order, secret)
	s.Join = join
	return s
}

func newSource(t *row.Table, terms []Term, where *query.Cond, order []row.Sort, secret func(*row.Index) bool) *Source {
	s := &Source{Table: t, Order: order, secret: secret}
	for _, c := range where.Conjuncts() {
		if c.Local() {
			s.Tests = append(s.Tests, c)
		} else {
			s.Rest, s.rowCost = append(s.Rest, c), s.rowCost+seekWork+1
		}
	}
	s.Covers = s.covers(&Cover{source: s, Terms: terms}, where.Conjuncts())
	return s
}

// cursor returns the After test that a scan in the source's order can seek to, or nil.
func (s *Source) cursor() *query.Cond {
	for _, c := range s.Tests {
		if c.Op == query.After && slices.Equal(c.Order, s.Order[:min(len(c.Order), len(s.Order))]) {
			return c
		}
	}
	return nil
}

// Bounds returns sort keys, in the given order, between which every row that passes the tests must lie. The low one is
// included, and so is every key that starts with the high one.
func (s *Source) Bounds(order []row.Sort, args *row.Split) (low, high []byte) {
	first := order[0]
	for _, c := range s.Tests {
		switch lower, upper := c.Op == query.Greater || c.Op == query.GreaterEqual, isUpperBound(c); {
		case c.Op == query.After && c.Order[0] == first, c.Column == first.Column && (lower || upper):
			key := first.AppendKey(nil, s.Table, c.Args(args).Cell(0))
			if c.Op == query.After || lower != first.Desc {
				low = key
			} else {
				high = key
			}
		}
	}
	return low, high
}

func isUpperBound(c *query.Cond) bool { return c.Op == query.Less || c.Op == query.LessEqual }

// IsRange reports whether a test bounds its column from above or below.
func IsRange(c *query.Cond) bool {
	return isUpperBound(c) || c.Op == query.Greater || c.Op == query.GreaterEqual
}
