// Package routing works out the routes that a view registers, so that it hears of every change that could alter it. Package route
// is the index in which they are registered. A Plan has the templates for one shape of query, a State is what one view has
// registered, and a Router collects what one pass adds to that.
//
// Which routes depends on the node:
//
//   - The root is routed by the equalities that leave the fewest rows (access.Reader.Routing), and by its most selective range
//     (access.Source.Axis). Those may be the equalities of a subquery, which a changed row is given by its children (route.Children).
//   - A node that is pinned to the user, such as "my votes", has one route, by its constants.
//   - Any other relation has a route for each window: its constants and that window's join value.
//   - Any other subquery that names its parent's key, such as "has the label bug", is routed through that parent. It has
//     one route for each of the parent's.
//   - The remaining subqueries, such as "its project is public", have a route for each join value that was looked up.
//   - A driver that an access path has relied on is routed like a root.
//
// Any goroutine may use a Plan. A State and a Router belong to one.
package routing

import (
	"slices"

	"github.com/levada-sync/levada/internal/ivm/access"
	"github.com/levada-sync/levada/internal/ivm/route"
	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store"
)

// Way is how changes find a node.
type Way uint8

// The ways, as the package's comment has them. A node that is routed ByLookup is routed ByConstants if it looks up very many values.
const (
	AsRoot Way = iota
	ByConstants
	ByWindow
	ThroughParent
	ByLookup
)

// Node is one operator of a Plan.
type Node struct {
	Way    Way
	Query  *query.Query
	Source *access.Source
	Sieve  func(*store.Change) bool // for its templates; may be nil
	Moves  func(*store.Change) bool // likewise
	Judge  string                   // likewise
	// Through has its subqueries that are routed through it.
	Through []*Node
	IsRoot  bool // it has no parent
	// HearsAll says that its own routes also cover the rows that it has not looked up.
	HearsAll bool

	byJoin     *site        // its constants and a join value; nil if it is routed otherwise
	byConstant *site        // its constants alone
	axes       [][]row.Sort // of a root that has a range: those that a view chooses from
}

// HasSeveralAxes reports whether a root has a choice of ranges.
func (n *Node) HasSeveralAxes() bool { return len(n.axes) > 1 }

// Plan has every way in which a view of one shape may be routed.
type Plan struct {
	Templates []*route.Template

	nodes, subqueries []*Node
	sites             map[*access.Cover]*site // for the covers of the root, and of every driver
	childSites        map[*access.Cover]*site // for those of the root that have ChildTerms
	secret            func(*row.Index) bool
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

// NewPlan takes all nodes, and the subqueries by query.Cond.Subquery. No index is read for which secret reports true.
func NewPlan(nodes, subqueries []*Node, secret func(*row.Index) bool) *Plan {
	p := &Plan{nodes: nodes, subqueries: subqueries, secret: secret}
	p.sites, p.childSites = map[*access.Cover]*site{}, map[*access.Cover]*site{}
	for _, n := range nodes {
		if n.Way == AsRoot {
			n.axes = n.Source.Axes()
		}
		if n.Way == ByWindow || n.Way == ByLookup {
			n.byJoin = p.newSite(n, route.Template{}, termsOf(n.Source.Covers[0], access.FromTest, access.FromParent), true)
		}
		if n.Way == ByConstants || n.Way == ByLookup {
			n.byConstant = p.newSite(n, route.Template{}, termsOf(n.Source.Covers[0], access.FromTest), true)
		}
		p.planCovers(n, n.Source, n.Way == AsRoot)
	}
	return p
}

// planCovers makes the sites for the drivers of a source, and if own is set for the source's own covers too.
func (p *Plan) planCovers(n *Node, source *access.Source, own bool) {
	isRoot := n.IsRoot && source == n.Source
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
	t.Table, t.Columns, t.Sieve, t.Moves = n.Query.Table, columnsOf(terms), n.Sieve, n.Moves
	t.Judge = n.Judge
	s := &site{template: route.NewTemplate(t), bit: templateBit(len(p.Templates)), terms: terms, node: n}
	p.Templates = append(p.Templates, s.template)
	for _, sub := range n.Through {
		if through {
			child := route.Template{Parent: s.template, On: sub.Query.On}
			s.through = append(s.through, p.newSite(sub, child, termsOf(sub.Source.Covers[0], access.FromTest), true))
		}
	}
	return s
}
