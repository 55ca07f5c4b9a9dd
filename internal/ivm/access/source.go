// Package access finds rows in the node's copy: those of one table that pass some tests, in some order. It is the
// planner. Every operator of a view, at any depth, reads through it, and so every operator gets its access path by cost.
//
// A Source is prepared once for each operator of a plan. It lists the covers, which are the different sets of equalities
// by which all the wanted rows can be found (cover.go), and for each cover the indexes that serve it (scan.go). An access path
// is one such scan, or one for each branch of a union. The parts that run a path each have their own state:
//
//   - A lookup (lookup.go) is one call of Reader.Each. It starts on the path that looks best without any counting, which
//     nearly always ends at once. Whenever it has wasted more than it should, it asks its planner for a better path.
//     One that has nothing to choose just reads its range (direct.go).
//   - The planner (planner.go) prices paths, from the copy's counts and from the lookup's progress so far. So a wrong
//     estimate costs a small multiple of the best path.
//   - A rangeBuilder (ranges.go) turns a path into ranges of keys, and a merger (merge.go) reads those in order.
//   - The analysis (bounds.go) says where the rows that pass some tests can lie, for those ranges and for routes alike.
//   - A driver (driver.go) is the driving side of a semi-join. A Reader reads it at most once.
//
// Afterwards, Reader.Routing (routing.go) chooses the covers by which the view hears of changes, and Source.Axis the range
// (axis.go). Work that a missing index would have saved is reported to the Advisor, which has the node build that index
// (advisor.go, ideal.go). Foresight finds the indexes that the declared queries need before any has run
// (foresight.go).
//
// Any goroutine may use a Source. A Reader belongs to one goroutine.
package access

import (
	"slices"
	"sync/atomic"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/query/permit"
	"github.com/levada-sync/levada/internal/row"
)

// Source is the rows of a table that join to a parent row and meet a condition.
type Source struct {
	Table *row.Table
	Join  []query.Join
	Tests []*query.Cond // conjuncts that the row alone decides; every row that a lookup yields passes them
	Rest  []*query.Cond // the other conjuncts; the caller decides them, but a lookup may skip rows that must fail them
	Order []row.Sort    // total; nil if rows are wanted in any order

	// Covers has the source's own equalities first, and then the alternatives.
	Covers []*Cover

	where   *query.Cond // which a subquery's source has in common with the drivers that stand for it
	secret  func(*row.Index) bool
	guarded bool // a subquery decides which rows are hidden, so every costly test is among the Rest
	rowCost int  // the work that the caller spends on each row that is yielded

	learned learned
}

// learned is what the lookups of a source have found out for the sake of later ones. It never changes an answer.
type learned struct {
	// patience is the further work that a lookup may waste before it counts. If it is negative, a lookup counts first.
	patience  atomic.Int32
	glances   atomic.Uint32 // lookups since one at the drivers last paid off
	longTies  atomic.Bool   // an index gave only the start of the order, and many rows tied in that
	routeWork atomic.Int32  // that a view may spend on a driver for the sake of its routes; see Reader.Routing
}

// counted notes whether a lookup's first review, which took so much work, has found a better path.
func (l *learned) counted(paidOff bool, work int) {
	const mostPatience = 256
	if patience := l.patience.Load(); paidOff {
		l.patience.Store(-1)
	} else {
		l.patience.Store(min((max(patience, 0)+int32(min(work, mostPatience)))/2, mostPatience))
	}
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
	s := &Source{Table: t, where: where, secret: secret}
	conjuncts := permit.RulesFirst(where.Conjuncts())
	s.guarded = slices.ContainsFunc(conjuncts, permit.Guards)
	for _, c := range conjuncts {
		if s.checks(c) {
			s.Tests = append(s.Tests, c)
		} else {
			s.Rest, s.rowCost = append(s.Rest, c), s.rowCost+count(!c.Local())*(seekWork+1)
		}
	}
	s.Order = withoutFixedZoned(t, order, s.Tests)
	s.Covers = s.covers(&Cover{source: s, Terms: terms}, where.Conjuncts())
	return s
}

// checks reports whether a lookup runs a condition on the rows that it reads, or leaves that to its caller.
func (s *Source) checks(c *query.Cond) bool { return c.Local() && !(s.guarded && c.Costly()) }

// mayJoin reports whether a parent's join value has no NULL.
func (s *Source) mayJoin(parent row.Row) bool {
	for _, j := range s.Join {
		if parent.Cell(j.Parent) == nil {
			return false
		}
	}
	return true
}
