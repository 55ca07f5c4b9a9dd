package query

import (
	"cmp"
	"slices"

	"github.com/levada-sync/levada/internal/row"
)

// Plan is how to run every query of one shape.
type Plan struct {
	// Roots are the ways to find the top-level rows, the most promising first. All give the same rows. Which is
	// cheapest depends on the data, so whoever opens views finds that out by trying them.
	Roots []*Operator
	// Operators holds every operator at its ID.
	Operators []*Operator
	// Overreaches marks a common form whose rows may be hidden from some of those who take a seat at its view.
	Overreaches bool

	rules    *Rules
	unrouted bool // every root is
}

// Operator keeps one query or subquery. It runs once for each parent row, and each such run is called a window.
type Operator struct {
	ID    int
	Table *row.Table
	On    []Join
	Paths []*Path // together they find every row that can matter
	// Routed are the paths by whose terms changes find it: its Paths, or narrower ones that no index has to serve.
	Routed []*Path

	Filter []*Cond // the conjuncts that the row alone decides
	Cursor *Cond   // the conjunct that is an After, if any
	Where  *Cond   // the other conjuncts; nil if there are none
	Order  []row.Sort
	Limit  int

	// Children has an operator for each subquery of Guard and Where, at its Cond.Child, and from FirstRelated on the
	// related ones.
	Children     []*Operator
	FirstRelated int

	Hidden     bool // its rows are never sent: it serves a rule, or is a driver
	Witness    bool // it serves an exists, so its first row makes the others irrelevant
	LastResort bool // it is a root that is worth trying only if the others read much

	// Binds are the columns of a driver from which the driven path has its values.
	Binds []int

	// Anchor is a child that must have a row for its parent to pass, and whose rows each name one parent by its key.
	// A window need not remember the rows for which it is empty, since a new child finds its parent by Path.Nudge.
	Anchor *Operator

	// Mentions are the columns that Where compares with the user, in a common form. If no row passes without that,
	// Own finds one user's rows, and Blind says that no index lists everyone's as well.
	Mentions []int
	Own      *Path
	Blind    bool

	// These keep private columns out of use until a row is known to be readable (discreet.go). A window has every row
	// that meets Joins and Filter and fails Guard, whatever else it has. The rest is asked only once Guard holds.
	Joins, GuardedOn []Join  // together they are On
	Guard            *Cond   // the rule's conjuncts that the row alone does not decide, if they must come first
	Guarded          []*Cond // conjuncts that the row alone decides, and that are not in Filter
	TestsFirst       bool    // Order has a private column, so no row is compared by it before it has met Filter
	// Ranking, if there is one, is the query's order. Order then stops before the first private column, and goes on
	// with the key. Reach is Order without that key: the columns by which any row may be compared with an edge.
	Ranking, Reach []row.Sort

	anchor     *Cond  // that runs the Anchor, if the paths allow one
	drives     []Join // of the subquery that a driver stands for
	partial    indexSet
	secret     secrets
	privacy    privacy
	exposed    bool // a row that meets its join and its filter may be hidden
	openNudges bool // it is not, if it meets the filter's equalities
}

// Conjuncts returns all that a row must meet besides its join, in the order of testing.
func (o *Operator) Conjuncts() []*Cond {
	parts := func(c *Cond) []*Cond { return cmp.Or(c, always).Parts }
	return slices.Concat(o.Filter, parts(o.Guard), o.Guarded, parts(o.Where))
}

// Sorting returns the order of the query's rows.
func (o *Operator) Sorting() []row.Sort {
	if o.Ranking != nil {
		return o.Ranking
	}
	return o.Order
}

// Child returns the place in Operator.Children of the operator that runs this Exists or NotExists.
func (c *Cond) Child() int { return c.slot }

// Walk visits the operator, its drivers and its children.
func (o *Operator) Walk(visit func(*Operator)) {
	visit(o)
	for _, p := range o.Paths {
		if p.Driver != nil {
			p.Driver.Walk(visit)
		}
	}
	for _, child := range o.Children {
		child.Walk(visit)
	}
}

// Driven reports whether one of the operator's paths has a driver.
func (o *Operator) Driven() bool {
	return slices.ContainsFunc(o.Paths, func(p *Path) bool { return p.Driver != nil })
}

// Unrouted reports whether the operator, or one below it, has to look at every change of its table.
func (o *Operator) Unrouted() (unrouted bool) {
	o.Walk(func(o *Operator) {
		unrouted = unrouted || slices.ContainsFunc(o.Routed, func(p *Path) bool { return len(p.Terms) == 0 })
	})
	return unrouted
}

// ReadsAll reports whether the operator has to read the whole of an index before it has its first row.
func (o *Operator) ReadsAll() bool {
	return slices.ContainsFunc(o.Paths, func(p *Path) bool {
		return len(p.Prefix) == 0 && p.Sorted == 0 && !p.bounded() && p.Index.Only == nil
	})
}

const maxRoots = 6

func newPlan(q *Query, rules *Rules, gate bool) *Plan {
	p := &Plan{rules: rules, Overreaches: q.overreaches()}
	q = new(numberer).query(q)
	base := p.operator(q, gate, gate && q.Limit == 1)
	ways := p.ways(base, q.Where.conjuncts())
	for _, paths := range ways[:min(len(ways), maxRoots)] {
		root := *base
		p.Roots = append(p.Roots, p.finish(&root, paths, true))
	}
	p.unrouted = !slices.ContainsFunc(p.Roots, func(root *Operator) bool { return !root.Unrouted() })
	p.addLastResorts(base, q.Where.conjuncts())
	for _, o := range p.Operators {
		o.testRuleFirst()
		o.setRest()
	}
	return p
}

// addLastResorts adds roots whose drivers have no index to seek in. A small table, such as one of labels, needs none.
func (p *Plan) addLastResorts(base *Operator, conjuncts []*Cond) {
	if first := p.Roots[0].Paths; len(first) == 0 || first[0].Unique && first[0].Driver == nil {
		return
	}
	for _, c := range conjuncts {
		if c.Op != Exists || len(p.Roots) == maxRoots {
			continue
		}
		if paths := p.driven(base, c, false); paths != nil {
			root := *base
			root.LastResort = true
			p.Roots = append(p.Roots, p.finish(&root, paths, true))
		}
	}
}

// operator plans all but the paths.
func (p *Plan) operator(q *Query, hidden, witness bool) *Operator {
	o := &Operator{
		Table: q.Table, On: q.On, Cursor: q.cursor(), Order: q.Order, Limit: q.Limit, Hidden: hidden, Witness: witness,
		partial: q.partial, secret: p.rules.secret, privacy: p.rules.privacy(q.Table, hidden),
	}
	var rest []*Cond
	o.Filter, rest = split(q.Where.conjuncts(), (*Cond).Local)
	if i := slices.IndexFunc(rest, func(c *Cond) bool { return p.anchors(c, o) }); i >= 0 {
		o.anchor = rest[i]
		rest = slices.Insert(slices.Delete(rest, i, i+1), 0, o.anchor) // first, so that it is always evaluated
	}
	if rest = o.holdBack(q, rest); len(rest) > 0 {
		o.Where = &Cond{Op: And, Parts: rest}
	}
	for _, c := range o.Conjuncts() {
		p.subqueries(o, c)
	}
	o.openNudges = o.privacy.nudgesOpenly(q)
	o.FirstRelated = len(o.Children)
	for _, r := range q.Related {
		o.Children = append(o.Children, p.child(r.Query, false, false, true))
	}
	return o
}

func (p *Plan) anchors(c *Cond, o *Operator) bool {
	if c.Op != Exists || !namesKey(c.Query.On, o.Table) {
		return false
	}
	child := p.rules.privacy(c.Query.Table, c.Rule)
	return !slices.ContainsFunc(c.Query.On, child.joinsBy) || child.nudgesOpenly(c.Query)
}

func namesKey(on []Join, parent *row.Table) bool {
	return !slices.ContainsFunc(parent.Key, func(column int) bool {
		return !slices.ContainsFunc(on, func(j Join) bool { return j.Parent == column })
	})
}

func (p *Plan) subqueries(o *Operator, c *Cond) {
	for _, part := range c.Parts {
		p.subqueries(o, part)
	}
	if c.Query != nil {
		// An anchor's window is not kept when it is empty, so it cannot itself wait for a nudge.
		c.slot = len(o.Children)
		o.Children = append(o.Children, p.child(c.Query, o.Hidden || c.Rule, true, c != o.anchor))
	}
}

func (p *Plan) child(q *Query, hidden, witness, mayAnchor bool) *Operator {
	o := p.operator(q, hidden, witness)
	return p.finish(o, o.scans(o.terms(nil))[:1], mayAnchor)
}

// finish gives an operator its paths and its ID.
func (p *Plan) finish(o *Operator, paths []*Path, mayAnchor bool) *Operator {
	o.ID, o.Paths = len(p.Operators), paths
	p.Operators = append(p.Operators, o)
	if len(paths) == 1 && o.anyOrder() {
		o.Order, paths[0].Sorted, paths[0].Reverse = paths[0].Index.Order, len(paths[0].Index.Order), false
	}
	if o.Ranking == nil {
		o.Reach = o.Order
	}
	if mayAnchor && o.anchor != nil &&
		!slices.ContainsFunc(paths, func(path *Path) bool { return path.Driver != nil || path.Unique }) {
		o.Anchor = o.Children[o.anchor.slot]
	}
	o.planUser()
	o.Routed = o.narrowed()
	for _, path := range o.Routed {
		path.setRoutes(o)
	}
	return o
}

// anyOrder reports whether the rows that a client gets are the same in whatever order the operator keeps its own.
func (o *Operator) anyOrder() bool { return o.Cursor == nil && (o.Hidden || o.Limit == NoLimit) }

// ways lists the sets of paths by which the operator's rows can be found, the most promising first.
func (p *Plan) ways(o *Operator, conjuncts []*Cond) (ways [][]*Path) {
	if slices.ContainsFunc(conjuncts, func(c *Cond) bool { return c.Op == False }) {
		return [][]*Path{nil}
	}
	scans := o.scans(o.terms(nil))
	if scans[0].Unique {
		return [][]*Path{scans[:1]}
	}
	if len(scans[0].Prefix) > 0 {
		ways, scans = append(ways, scans[:1]), scans[1:]
	}
	for _, c := range conjuncts {
		if paths := p.pathsFrom(o, c); paths != nil {
			ways = append(ways, paths)
		}
	}
	for _, scan := range scans {
		ways = append(ways, []*Path{scan})
	}
	return ways
}

// pathsFrom returns paths that start from a condition, and find every row for which it can hold. It returns nil if
// there are none worth having.
func (p *Plan) pathsFrom(o *Operator, c *Cond) (paths []*Path) {
	switch c.Op {
	case Exists:
		return p.driven(o, c, true)
	case Or:
		for _, branch := range c.Parts {
			found := p.branchPaths(o, branch)
			if found == nil {
				return nil
			}
			paths = append(paths, found...)
		}
	}
	return paths
}

func (p *Plan) branchPaths(o *Operator, branch *Cond) []*Path {
	conjuncts, narrower := branch.conjuncts(), *o
	tests, _ := split(conjuncts, (*Cond).Local)
	narrower.Filter, narrower.partial = slices.Concat(tests, o.Filter), o.partial|branch.partial
	own := func(t Term) bool { return slices.Contains(conjuncts, t.Cond) }
	scans := narrower.scans(narrower.terms(nil))
	if i := slices.IndexFunc(scans, func(scan *Path) bool { return scan.seeksBy(own) }); i >= 0 {
		return scans[i : i+1]
	}
	for _, c := range conjuncts {
		if paths := p.pathsFrom(o, c); paths != nil {
			return paths
		}
	}
	shorter := func(scan *Path) bool {
		return !o.covers(scan) || slices.Contains(conjuncts, scan.Lower) || slices.Contains(conjuncts, scan.Upper)
	}
	if i := slices.IndexFunc(scans, shorter); i >= 0 {
		return scans[i : i+1]
	}
	if slices.ContainsFunc(scans[0].Terms, own) {
		return scans[:1] // no cheaper to open, but reached by fewer changes
	}
	return nil
}

// driven returns a path that finds the rows of a subquery first, and looks up their parents. It returns nil if those
// have no index, or if the subquery's rows have one though it is not seeking, or the other way round.
// A driver looks up no rule and has no parent, so unless its tests have the whole rule it uses no private column.
func (p *Plan) driven(o *Operator, exists *Cond, seeking bool) []*Path {
	sub := exists.Query
	v := p.rules.privacy(sub.Table, exists.Rule)
	exposed := !v.standsAlone(sub)
	var terms []Term
	for _, j := range sub.On {
		if !exposed || !v.joinsBy(j) {
			terms = append(terms, Term{Column: j.Parent, From: FromDriver, Other: j.Child})
		}
	}
	scans := o.scans(append(terms, o.terms(nil)...))
	path := scans[0]
	if !path.seeksBy(func(t Term) bool { return t.From == FromDriver }) {
		return nil
	}
	driver := &Operator{
		Table: sub.Table, Order: sub.Order, Limit: NoLimit, Hidden: true,
		drives: sub.On, partial: sub.partial, secret: p.rules.secret, privacy: v, exposed: exposed,
	}
	for _, c := range sub.Where.conjuncts() {
		if c.Local() && !(exposed && c.reads(v.isPrivate)) {
			driver.Filter = append(driver.Filter, c)
		}
	}
	paths := p.ways(driver, sub.Where.conjuncts())[0]
	if slices.ContainsFunc(paths, func(path *Path) bool { return len(path.Prefix) == 0 }) == seeking {
		return nil
	}
	for _, t := range path.Terms {
		if t.From == FromDriver {
			driver.Binds = append(driver.Binds, t.Other)
		}
	}
	path.Driver = p.finish(driver, paths, false)
	return []*Path{path}
}
