// Package ivm is incremental view maintenance. It computes the rows that one query needs, and keeps them current as the
// copy changes, at a cost that depends on what changed and not on the size of the query.
//
// A Plan is a tree of operators, made once for each shape of query. A View is one running instance of a plan. Hydrate
// fills it from a snapshot, and Repair takes it through one tick. Both return the view's whole result as an immutable
// set of rows, and the routes by which the view must be told of later changes.
//
// Every operator keeps to the contract in operator.go. There are six: list (list.go) keeps the rows of a query or a
// relation, aggregate (aggregate.go) keeps only their count or the like, sums (sums.go) adds up another view's subtotals,
// measure (measure.go) keeps the totals by which a list is ranked, exists (exists.go) decides a subquery, and feed (feed.go)
// joins a personal part to its shared part.
//
// The package has no clock, lock or goroutine. Any goroutine may use a Plan. One goroutine at a time may run a View,
// and different views may run at the same time.
package ivm

import (
	"slices"
	"sync"

	"github.com/levada-sync/levada/internal/ivm/access"
	"github.com/levada-sync/levada/internal/ivm/byrow"
	"github.com/levada-sync/levada/internal/ivm/routing"
	"github.com/levada-sync/levada/internal/ivm/rows"
	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/query/compile"
	"github.com/levada-sync/levada/internal/query/permit"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/row/zone"
	"github.com/levada-sync/levada/internal/store"
)

// Plan is how to run every form of one shape.
type Plan struct {
	Kind compile.Kind
	// Lists has the operators that keep rows, each after its parent.
	Lists []*Node
	// Routing has the templates of every route that a view of this plan may register.
	Routing *routing.Plan
	// Pieces has the forms in which its views keep rows.
	Pieces []byrow.Piece

	zones       []*zone.Rules // whose rows each view shows
	gather      int           // the column whose values a ValueSet gathers
	subqueries  []*Node       // by query.Cond.Subquery
	nodes       []*Node       // Lists and subqueries together
	tables      uint64        // the rows.TableBit of each node's table
	exports     int
	speculative bool       // see query.Aggregate
	swappings   []swapping // for each table
	secret      func(*row.Index) bool

	parentTables, childTables []*row.Table // whose rows decide how other rows are routed
	spare                     sync.Pool    // of views that retain nothing
}

// Node is one operator's place in a plan: a query, a relation or an exists subquery.
type Node struct {
	Query  *query.Query
	Source *access.Source
	Parent *Node // nil at a root
	// Subqueries has the exists subqueries of the node's own condition. Related has its relations.
	Subqueries, Related []*Node
	// Hidden says that its rows only serve a read rule or an aggregate, and are never sent.
	Hidden bool
	// Ranks is its number among the subqueries whose rows give a list its order (query.Ranking), or 0.
	Ranks int
	// Walk is a second way to read a ranked list. It goes through the subquery walked, if that is set.
	Walk   *access.Walk
	walked *Node

	number   int           // in Plan.Lists, or -1 for a subquery
	list     *Node         // the node itself, or the list whose condition this subquery is part of
	below    []*Node       // of a list: its subqueries at any depth
	measures []*Node       // of a list: the aggregates by which it is ranked, each of which is a list of its own
	order    []row.Sort    // in which a list keeps its rows
	earns    bool          // see stage.earn
	export   int           // the number of its first export
	decides  store.Columns // the columns on which it depends whether a row passes, once it has passed the Source's tests,
	// or what it adds to an aggregate
	tested   store.Columns  // by the Source's tests
	reads    store.Columns  // both of those
	heeds    store.Columns  // those, and the columns of the families that it keeps (piece.go)
	unjoined *access.Source // of a list that leaves out its empty windows (pinned.go): all the user's rows

	shortcut *permit.Shortcut // of the Source's Rest; may be nil

	keepsKeys bool    // of an aggregate: see planAggregate
	rests     bool    // of an aggregate or sums: see resting.go
	computes  []int   // of an aggregate: the computed columns that it adds up or groups by
	tests     []*Node // of sums: one for each test that the subtotals defer

	// Of a subquery:
	undriven       *access.Source // if its aggregate keeps no keys: the rows that pass its own tests, whatever its subqueries say
	reverse        *access.Source // the parent's rows that one of its rows joins to
	reverseInOrder *access.Source // the same in the parent's order, if that is a root with a limit and they can be many
	seenInEntries  bool           // they can be many, and the parent is a list whose entries have the join's columns
	bothWays       bool           // it is a Lookup, or lies under one, so any change of it may move a row of the list either way
	negated        bool           // it lies under an odd number of negations, its own included
	toOneParent    bool           // its join names the parent's key

	hasEvidence bool // of a list: its entries may have some
	routing     routing.Node
}

// NewPlan plans a form, and so every form with the same shape.
func NewPlan(form compile.Form) *Plan {
	p := &Plan{Kind: form.Kind, gather: form.Gather, zones: form.Zones, secret: form.Secrets()}
	for _, root := range form.Generic() {
		if root.Is(query.Sums) {
			p.addSums(root)
		} else {
			p.addList(root, nil)
		}
	}
	for _, n := range p.nodes {
		n.planColumns()
		p.planSwaps(n)
	}
	p.planRoutes()
	p.planMerges()
	return p
}

// Reads reports whether the plan reads a table, under any schema.
func (p *Plan) Reads(t *row.Table) bool {
	return p.tables&rows.TableBit(t.ID) != 0 &&
		slices.ContainsFunc(p.nodes, func(n *Node) bool { return n.Query.Table.ID == t.ID })
}

// Sources returns everything that a view of the plan may look rows up in, at its hydration or in a repair.
func (p *Plan) Sources() (all []*access.Source) {
	for _, n := range p.nodes {
		all = append(all, n.Source, n.reverse, n.unjoined)
		if n.Walk != nil {
			all = append(all, n.Walk.Far)
		}
	}
	return slices.DeleteFunc(all, func(s *access.Source) bool { return s == nil })
}

func (p *Plan) isGate() bool { return p.Kind == compile.AnyRow || p.Kind == compile.ValueSet }

func (p *Plan) addList(q *query.Query, parent *Node) *Node {
	n := &Node{Query: q, Parent: parent, Hidden: p.isGate(), number: len(p.Lists), order: q.Order, export: p.exports}
	n.Hidden = n.Hidden || q.Aggregate != nil || q.Unsent
	n.list, p.Lists, p.exports = n, append(p.Lists, n), p.exports+len(q.Exports)
	if n.hasSubtotals() {
		p.exports, p.speculative = p.exports+1, p.speculative || q.Aggregate.Speculative
	}

	// Rows are read in order only where the order can save reading some: for a limit, or for a cursor.
	var readOrder []row.Sort
	if i := slices.IndexFunc(q.Where.Conjuncts(), isCursor); q.Limit == query.NoLimit && i >= 0 {
		n.order = q.Table.TotalOrder(q.Where.Conjuncts()[i].Order)
		readOrder = n.order
	} else if q.Limit != query.NoLimit && !n.Hidden && !n.isRanked() {
		readOrder = n.order
	}
	n.earns = earnsSpares(q)
	putCheapPartsFirst(q.Where)
	p.addNode(n, readOrder)
	n.reads = n.reads.With(n.ownRankColumns()...)
	if n.isRanked() && (parent != nil || p.Kind != compile.PersonalRows) {
		n.planWalk()
	}
	if p.Kind == compile.ValueSet {
		n.reads = n.reads.With(p.gather)
	}
	n.decides, n.reads = n.decides.With(q.Aggregate.Columns()...), n.reads.With(q.Aggregate.Columns()...)
	fed, byKey := parent == nil && p.Kind == compile.PersonalRows, parent != nil && query.NamesKey(q.On, parent.Query.Table)
	if (fed || byKey) && n.isPinned() && q.Aggregate == nil && !n.isRanked() && (fed || !parent.isRanked()) {
		if n.unjoined = access.NewSource(q.Table, nil, conjunction(n.Source.Tests), nil, p.secret); byKey {
			p.planReversal(n)
		}
	}
	for _, r := range q.Related {
		n.Related = append(n.Related, p.addList(r.Query, n))
		for i := 0; n.Hidden && i < len(r.Query.On); i++ {
			n.reads = n.reads.With(r.Query.On[i].Parent)
		}
	}
	if q.Aggregate != nil {
		p.planAggregate(n)
	}
	return n
}

func isCursor(c *query.Cond) bool { return c.Op == query.After }

func conjunction(tests []*query.Cond) *query.Cond { return &query.Cond{Op: query.And, Parts: tests} }

// addNode does what lists and subqueries have in common.
func (p *Plan) addNode(n *Node, readOrder []row.Sort) {
	q := n.Query
	n.Source = access.NewSource(q.Table, q.On, q.Where, readOrder, p.secret)
	n.shortcut = permit.ShortcutOf(n.Source.Rest)
	p.nodes, p.tables = append(p.nodes, n), p.tables|rows.TableBit(q.Table.ID)
	for _, j := range q.On {
		n.decides = n.decides.With(j.Child)
	}
	for _, c := range n.Source.Rest {
		n.decides = n.decides.With(c.AppendColumns(nil)...)
		p.addSubqueries(n, c)
	}
	n.tested = n.tested.With(conjunction(n.Source.Tests).AppendColumns(nil)...)
	n.reads = n.decides.Union(n.tested)
}

// putCheapPartsFirst orders each and and each or of a generic condition by the number of subqueries in their parts, and returns
// that number. In "it is in an album that is shared with me, or it is my partner's", a partner's photo then costs no lookup,
// and the view does not hear of albums. The order changes no evidence.
func putCheapPartsFirst(c *query.Cond) (subqueries int) {
	if c.Query != nil {
		return 1 + putCheapPartsFirst(c.Query.Where)
	}
	counts := make(map[*query.Cond]int, len(c.Parts))
	for _, part := range c.Parts {
		counts[part] = putCheapPartsFirst(part)
		subqueries += counts[part]
	}
	if subqueries > 0 {
		slices.SortStableFunc(c.Parts, func(a, b *query.Cond) int { return counts[a] - counts[b] })
	}
	return subqueries
}

func (p *Plan) addSubqueries(parent *Node, c *query.Cond) {
	for _, part := range c.Parts {
		p.addSubqueries(parent, part)
	}
	if c.Query == nil {
		return
	}
	q := c.Query
	for len(p.subqueries) <= c.Subquery() {
		p.subqueries = append(p.subqueries, nil)
	}
	if q.Aggregate != nil {
		p.addMeasure(parent, c)
		return
	}
	n := &Node{Query: q, Parent: parent, Hidden: parent.Hidden || c.Rule, number: -1, list: parent.list}
	n.Ranks, n.bothWays = c.Column, parent.bothWays || c.Op == query.Lookup
	n.Hidden = n.Hidden || n.Ranks > 0 && c.Op == query.Exists // what lies beyond a junction is sent by its own list
	n.negated = parent.negated != (c.Op == query.NotExists)
	parent.Subqueries, n.list.below = append(parent.Subqueries, n), append(n.list.below, n)
	p.subqueries[c.Subquery()] = n

	if !n.list.isSums() {
		p.planReversal(n)
	}
	switch {
	case c.Op == query.Lookup: // which has one row at most
		p.addNode(n, nil)
		n.reads = n.reads.WithOrder(q.Order)
	case n.Ranks > 0:
		p.addNode(n, q.Order)
		n.reads = n.reads.WithOrder(q.Order)
	case n.Hidden:
		p.addNode(n, nil)
	default:
		p.addNode(n, q.Order) // a client is sent the first witness by key, so that every node sends the same
	}
}

// isPinned reports whether the node finds only rows that name the user, such as "my votes".
func (n *Node) isPinned() bool { return slices.ContainsFunc(n.Source.Tests, (*query.Cond).NamesUser) }
