package ivm

import (
	"slices"

	"github.com/levada-sync/levada/internal/ivm/access"
	"github.com/levada-sync/levada/internal/ivm/route"
	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/query/compile"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/sys/threshold"
)

// A view registers routes so that it hears of every change that could alter it. Which routes depends on the node:
//
//   - The root is routed by the equalities that leave the fewest rows (access.Reader.Routing), and by its most selective range
//     (access.Source.Axis). Those may be the equalities of a subquery, which a changed row is given by its children (route.Children).
//   - A node that is pinned to the user, such as "my votes", has one route, by its constants.
//   - Any other relation has a route for each window: its constants and that window's join value.
//   - Any other subquery that names its parent's key, such as "has the label bug", is routed through that parent. It has
//     one route for each of the parent's.
//   - The remaining subqueries, such as "its project is public", have a route for each join value that was looked up.
//   - A driver that an access path has relied on is routed like a root.

// Routes is what a pass changes in its view's routes.
type Routes struct {
	Replace bool        // the view's earlier routes are no longer needed
	Keys    []route.Key // to be added
	Range   route.Range // of the root's rows that matter now
	// Recheck has the keys, sorted, under which a later tick that has already been routed may have passed the view by.
	Recheck []route.Key
	// Templates has those of the Keys that the view may not have used before.
	Templates TemplateSet
}

// TemplateSet is some of a plan's templates. A plan has one for each way in which a view might choose to be routed, and most
// are never chosen. Those from the 64th on have one bit between them.
type TemplateSet uint64

func templateBit(place int) TemplateSet { return 1 << min(place, 63) }

// TemplatesIn lists a set.
func (p *Plan) TemplatesIn(set TemplateSet) (list []*route.Template) {
	for i, t := range p.Templates {
		if set&templateBit(i) != 0 {
			list = append(list, t)
		}
	}
	return list
}

// routing is the part of a Node that says how changes find it.
type routing struct {
	byJoin     *site // its constants and a join value; nil if it is routed otherwise
	byConstant *site // its constants alone

	toOneParent bool         // of a subquery: its join names the parent's key
	axes        [][]row.Sort // of a root that has a range: those that a view chooses from

	hasEvidence bool // of a list: its entries may have some
}

// site is one template, with where a view gets the values for its keys.
type site struct {
	template *route.Template
	bit      TemplateSet   // none for a site of children
	terms    []access.Term // for the template's columns; at most one is FromList
	tokens   *query.Cond   // the test whose values are the members, if the template has an Inside
	children *site         // whose terms are those of the children, if the template has Children
	through  []*site       // of the subqueries that are routed through this node
	node     *Node
	// byAxis has, for a site of the root, one like it for each of the root's axes. It is itself the first.
	byAxis []*site
}

// routeState is what a view knows of the routes that it has registered.
type routeState struct {
	keys   []route.Key  // sorted; all but those of windows
	driven []drivenSite // the sites that have a key for each row of a driver
	bounds route.Range

	templates TemplateSet // that it is sure to have used

	registered int32 // keys, since they were last replaced
	windows    int32 // how many of them were those of live windows then
	firstKeys  int32 // len(keys) after hydration

	// wasted is the work that changes have cost which reached the view in vain. Once that is much, the view is hydrated again
	// and looks harder for narrow routes. narrowedAt is what wasted was when that last happened.
	wasted, narrowedAt int32

	axis    uint8 // on which the bounds lie; it is chosen at hydration
	drivers bool  // an access path or a route relies on a driver
}

// slack is added to each bound that says when to start afresh, so that small views do not do that all the time.
const slack = 48

func (p *pass) slack() int { return or(p.env.Tuning.Slack, slack) }

// mostJoinRoutes bounds the routes that a view registers for the join values that its subqueries look up. Beyond it,
// they are routed by their constants alone.
const mostJoinRoutes = 128 * slack

func (p *Plan) planRoutes() {
	for _, n := range p.nodes {
		n.toOneParent = n.number < 0 && query.NamesKey(n.Query.On, n.Parent.Query.Table) && n.mayBeRoutedThroughParent()
		n.list.hasEvidence = n.list.hasEvidence || n.number < 0 && !n.Hidden || n.Query.Where.Mentions() ||
			n.Query.Assertion != nil || n.isRanked()
	}
	for _, n := range p.nodes {
		constants := termsOf(n.Source.Covers[0], access.FromTest)
		switch {
		case n.Parent == nil && p.Kind != compile.PersonalRows:
			n.axes = n.Source.Axes()
			p.planCovers(n, n.Source, true)
			continue
		case n.isRoutedByConstants():
			n.byConstant = p.newSite(n, route.Template{}, constants, true)
		case n.number >= 0 && !n.isMeasure():
			n.byJoin = p.newSite(n, route.Template{}, termsOf(n.Source.Covers[0], access.FromTest, access.FromParent), true)
		case !n.toOneParent:
			n.byJoin = p.newSite(n, route.Template{}, termsOf(n.Source.Covers[0], access.FromTest, access.FromParent), true)
			n.byConstant = p.newSite(n, route.Template{}, constants, true)
		}
		p.planCovers(n, n.Source, false)
	}
}

// planCovers makes the sites for the drivers of a source, and if own is set for the source's own covers too.
func (p *Plan) planCovers(n *Node, source *access.Source, own bool) {
	isRoot := n.Parent == nil && source == n.Source
	for _, cover := range source.Covers {
		cover.Walk(func(c *access.Cover) {
			switch {
			case own && isRoot:
				p.sites[c] = n.forEachAxis(func(axis []row.Sort) *site { return p.newCoverSite(n, c, axis, true) })
				if c.ChildTerms() != nil {
					p.childSites[c] = n.forEachAxis(func(axis []row.Sort) *site { return p.newChildSite(n, c, axis) })
				}
			case own:
				p.sites[c] = p.newCoverSite(n, c, nil, false)
			}
			if c.Driver != nil {
				p.planCovers(p.subqueries[c.Exists.Subquery()], c.Driver, true)
			}
		})
	}
}

func (n *Node) forEachAxis(newSite func(axis []row.Sort) *site) *site {
	var sites []*site
	for _, axis := range n.axes {
		sites = append(sites, newSite(axis))
	}
	sites[0].byAxis = sites
	return sites[0]
}

func (p *Plan) newCoverSite(n *Node, c *access.Cover, axis []row.Sort, isRoot bool) *site {
	t, terms := route.Template{Order: axis}, withList(termsOf(c, access.FromTest, access.FromParent, access.FromDriver), c)
	tokens := tokenTest(terms, c)
	if tokens != nil && tokens.Op == query.Search {
		t.Inside = &route.Inside{Words: tokens.Order}
	} else if tokens != nil {
		t.Inside = &route.Inside{Column: tokens.Column, Path: tokens.Nested.Path}
	}
	s := p.newSite(n, t, terms, isRoot)
	s.tokens = tokens
	return s
}

// newChildSite makes the site by which a root is routed by a driven cover without the rows of its driver.
func (p *Plan) newChildSite(root *Node, c *access.Cover, axis []row.Sort) *site {
	terms, childTerms, sub := termsOf(c, access.FromTest), c.ChildTerms(), c.Exists.Query
	if !slices.ContainsFunc(childTerms, func(t access.Term) bool { return !t.Single() }) { // two lists would multiply
		terms = withList(terms, c)
	}
	nulls := slices.DeleteFunc(slices.Clone(childTerms), func(t access.Term) bool { return t.Test.Op != query.IsNull })
	children := route.NewChildren(sub.Table, sub.On, columnsOf(nulls), columnsOf(childTerms), p.secret)
	s := p.newSite(root, route.Template{Order: axis, Children: children}, terms, true)
	s.children = &site{template: children.Template, terms: childTerms, through: s.through}
	return s
}

func columnsOf(terms []access.Term) (columns []int) {
	for _, term := range terms {
		columns = append(columns, term.Column)
	}
	return columns
}

func termsOf(c *access.Cover, origins ...access.Origin) []access.Term {
	return slices.DeleteFunc(slices.Clone(c.Terms), func(t access.Term) bool { return !slices.Contains(origins, t.From) })
}

// withList adds one of a cover's lists to some terms: the one that is likeliest to leave few rows.
func withList(terms []access.Term, c *access.Cover) []access.Term {
	lists := termsOf(c, access.FromList)
	narrow := func(t access.Term) bool { return t.From == access.FromDriver || t.Test != nil && t.Test.NamesUser() }
	if len(lists) == 0 || slices.ContainsFunc(terms, narrow) {
		return terms
	}
	list := lists[max(slices.IndexFunc(lists, func(t access.Term) bool { return t.Test.FromAccess() }), 0)]
	at, _ := slices.BinarySearchFunc(terms, list.Column, func(t access.Term, column int) int { return t.Column - column })
	return slices.Insert(terms, at, list)
}

// tokenTest returns the cover's test of an array, a jsonb value or words that is to narrow its routes, or nil. A test that
// takes a key for each of its values is not combined with terms that do.
func tokenTest(terms []access.Term, c *access.Cover) *query.Cond {
	test := c.TokenTest()
	if test == nil {
		return nil
	}
	if _, all := test.NeedsTokens(); !all && slices.ContainsFunc(terms, func(t access.Term) bool { return !t.Single() }) {
		return nil
	}
	return test
}

// newSite completes a template for a node. With through set, it also makes the sites of the subqueries that are routed
// through that node.
func (p *Plan) newSite(n *Node, t route.Template, terms []access.Term, through bool) *site {
	t.Table, t.Columns, t.Sieve = n.Query.Table, columnsOf(terms), n.sieve()
	s := &site{template: route.NewTemplate(t), bit: templateBit(len(p.Templates)), terms: terms, node: n}
	p.Templates = append(p.Templates, s.template)
	for _, sub := range n.Subqueries {
		if through && sub.toOneParent && !sub.isRoutedByConstants() {
			child := route.Template{Parent: s.template, On: sub.Query.On}
			s.through = append(s.through, p.newSite(sub, child, termsOf(sub.Source.Covers[0], access.FromTest), true))
		}
	}
	return s
}

// watchRoot registers the routes of a root that has just been read from its start.
func (s *stage) watchRoot() {
	if s.fresh {
		s.routes.axis = uint8(s.node.Source.Axis(s.node.axes, s.tally, !s.windows[0].complete))
	}
	for _, b := range s.Routing(s.node.Source, s.tally, int(s.routes.narrowedAt)) {
		site := s.plan.sites[b.Cover]
		if b.Unread {
			site = s.plan.childSites[b.Cover]
		}
		if site = site.byAxis[s.routes.axis]; b.Cover.Driver == nil || b.Unread {
			s.router.watch(site, nil, nil)
			continue
		}
		for _, driver := range b.Drivers {
			s.router.watch(site, nil, driver.Row)
		}
		s.routes.addDriven(drivenSite{site, b.Cover})
		s.router.watchDriver(b.Behind, nil)
	}
}

// drivenSite is a site of the root or of a driver, with the cover whose driver gives it its keys.
type drivenSite struct {
	*site
	cover *access.Cover
}

func (s *routeState) addDriven(d drivenSite) {
	if !slices.Contains(s.driven, d) {
		s.driven = append(s.driven, d)
	}
}

// followDriver keeps the routes that depend on a driver current, when a subquery may have gained a row. It reports false if
// those also depend on the list's parent rows, so that only looking them up again can find them.
func (s *stage) followDriver(n *Node, cells row.Row) bool {
	for _, d := range s.routes.driven {
		if s.plan.subqueries[d.cover.Exists.Subquery()] != n {
			continue
		} else if slices.ContainsFunc(d.terms, func(t access.Term) bool { return t.From == access.FromParent }) {
			return false
		}
		s.router.watch(d.site, nil, cells)
	}
	return true
}

// The work that a change costs a view apart from its reads: if the Filter turns it away, and if it is repaired.
const filterWork, repairWork = 2, 16

var lastWindowID = threshold.New("windows ever opened by a list", 1<<31, 3, 10)

func (s *routeState) waste(work int) { s.wasted = int32(min(int(s.wasted)+work, access.All)) }

// tooBroad reports whether the view has been hit in vain so often that hydrating it again, to look for narrower routes,
// costs little in comparison. Each further attempt may do more work, and waits for four times the waste.
func (s *routeState) tooBroad(v *View, slack int) bool {
	const lastAttempt = 1 << 14
	root := v.plan.Lists[0].Source
	if !v.plan.MayNarrow() || s.narrowedAt > lastAttempt {
		return false
	}
	bearable := v.fillWork() + 8*slack
	if root.Busy() && !slices.ContainsFunc(s.driven, func(d drivenSite) bool { return d.node.Parent == nil }) { // other views have shown that it pays
		bearable /= 16
	}
	return int(s.wasted) > max(bearable, 4*int(s.narrowedAt))
}

// fillWork returns what reading all of the view's lists last cost.
func (v *View) fillWork() (work int) {
	for i := range v.lists {
		work += int(v.lists[i].fillWork)
	}
	return work
}

// overgrown reports whether the view's routes have become too costly: they are too broad, or it has looked up so many join
// values that most are likely to be stale. Hydrating it again then costs little beside what those have cost.
func (s *routeState) overgrown(p *pass) bool {
	if s.tooBroad(p.View, p.slack()) {
		s.narrowedAt = s.wasted
		return true
	}
	slack := p.slack() + p.fillWork()/16
	return len(s.keys) > 2*int(s.firstKeys)+slack ||
		slices.ContainsFunc(p.lists, func(l list) bool { return lastWindowID.ExceededBy(int(l.nextID)) || l.totals.overgrown(slack) })
}
