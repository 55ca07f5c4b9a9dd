package query

import (
	"cmp"
	"fmt"
	"hash/maphash"
	"slices"

	"github.com/levada-sync/levada/internal/row"
)

// Path is one way by which an operator finds rows: in the copy by an index, and among changes by a route. Each set of
// values for its terms is a binding. There is one for each value of a list and each row of a driver, or else just one.
type Path struct {
	Terms  []Term    // by column
	Driver *Operator // whose rows give the FromDriver terms

	Index        *row.Index
	Prefix       []int // for each leading column of the index that a binding fixes, its place in Terms
	Unique       bool  // the prefix is the primary key
	Lower, Upper *Cond // tests of the column after the prefix
	Sorted       int   // how many leading columns of the operator's order a scan follows
	Reverse      bool
	Rest         []*Cond // of the operator's Filter, the tests that a row can fail though the scan found it
	Strays       bool    // a row that the scan finds and Rest admits may have other values than those of any binding

	Route *Route
	Nudge *Route // if the operator has an Anchor

	follows int // how many columns of the index after the prefix make up Sorted
}

// Term says that a column equals a value.
type Term struct {
	Column int
	From   Source
	Cond   *Cond // for FromValue and FromList, the test that has the values
	Other  int   // for FromParent and FromDriver, the column of that row

	// Walls are other equalities for the column, if a rule looks at it. A value that fails one makes no binding, so
	// that no query can seek among another tenant's rows, or hear of their changes.
	Walls []*Cond
	Type  *row.Type
}

// Source is where a term's value comes from. Of two terms for a column, the lesser source is used.
type Source uint8

// The sources.
const (
	FromDriver Source = iota
	FromParent
	FromUser
	FromValue
	FromNull
	FromList
)

// Route is a set of columns by whose values a changed row finds the windows that it may belong in.
type Route struct {
	Name    string // equal for equal routes
	ID      uint64 // a keyed hash of that
	Table   *row.Table
	Columns []int

	// A nudge starts from a changed row of Child, and routes the parent that it names. It also matches on the child's
	// values in the columns of ChildTerms.
	Child      *row.Table
	On         []Join
	ChildTerms []Term

	Via *Via // if a changed row need only reach the windows that one of its children would nudge
}

// Via finds the anchor's rows for a parent, whatever their values in the nudge's terms.
type Via struct {
	Path  *Path // its terms are all from the parent's key
	Nudge *Route
}

var routeSeed = maphash.MakeSeed()

func (r *Route) setName(parts ...any) {
	r.Name = fmt.Sprint(parts...)
	r.ID = maphash.String(routeSeed, r.Name)
}

func (p *Path) setRoutes(o *Operator) {
	p.Route = &Route{Table: o.Table, Columns: columnsOf(p.Terms)}
	p.Route.setName(identity(o.Table), p.Route.Columns)
	if o.Anchor == nil {
		return
	}
	p.Nudge = &Route{Table: o.Table, Columns: p.Route.Columns, Child: o.Anchor.Table, On: o.Anchor.On}
	p.Nudge.ChildTerms = slices.DeleteFunc(o.Anchor.terms(nil), func(t Term) bool { return t.From != FromValue })
	if !o.Anchor.openNudges {
		p.Nudge.ChildTerms = o.Anchor.privacy.withoutPrivate(p.Nudge.ChildTerms)
	}
	p.Nudge.setName(p.Route.Name, identity(o.Anchor.Table), o.Anchor.On, columnsOf(p.Nudge.ChildTerms))
	if children := o.childrenByKey(); children != nil && len(p.Nudge.ChildTerms) > 0 {
		p.Route.Via = &Via{Path: children, Nudge: p.Nudge}
		p.Route.setName(p.Nudge.Name, children.Index.Order)
	}
}

// childrenByKey returns the path of a Via, or nil if no whole index serves it or the anchor's windows may lack rows.
func (o *Operator) childrenByKey() *Path {
	var terms []Term
	for _, j := range o.Anchor.On {
		if slices.Contains(o.Table.Key, j.Parent) {
			terms = append(terms, Term{Column: j.Child, From: FromParent, Other: j.Parent})
		}
	}
	unfiltered := Operator{Table: o.Anchor.Table, Limit: NoLimit, secret: o.Anchor.secret}
	if p := unfiltered.scans(terms)[0]; len(p.Prefix) == len(p.Terms) && o.Anchor.Own == nil {
		return p
	}
	return nil
}

// narrowed routes by the branches of an Or in the filter, if each has an equality. A thousand users' lists of one
// tenant's rows, each "mine, or my team's", then do not all hear of every row of the tenant.
func (o *Operator) narrowed() []*Path {
	if len(o.Paths) != 1 || o.Paths[0].Driver != nil || o.Paths[0].Unique || len(o.On) > 0 {
		return o.Paths
	}
	base := o.Paths[0].Terms
	for _, c := range o.Filter {
		var routed []*Path
		for _, branch := range c.Parts {
			if terms := o.discreet(withTerms(base, branch.conjuncts())); c.Op == Or && len(terms) > len(base) {
				routed = append(routed, &Path{Terms: terms})
			}
		}
		if len(routed) > 0 && len(routed) == len(c.Parts) && len(routed) <= maxBranches {
			return routed
		}
	}
	return o.Paths
}

const maxBranches = 8

// withTerms adds the equalities among some conjuncts, keeping to one term for a column and one list in all.
func withTerms(base []Term, conjuncts []*Cond) []Term {
	terms := slices.Clone(base)
	for _, c := range conjuncts {
		from, ok := termSources[c.Op]
		clashes := func(t Term) bool { return t.Column == c.Column || t.From == FromList && from == FromList }
		if ok && !slices.ContainsFunc(terms, clashes) {
			terms = append(terms, Term{Column: c.Column, From: from, Cond: c})
		}
	}
	slices.SortFunc(terms, func(a, b Term) int { return a.Column - b.Column })
	return terms
}

func columnsOf(terms []Term) (columns []int) {
	for _, t := range terms {
		columns = append(columns, t.Column)
	}
	return columns
}

// terms returns the equalities in the operator's join, in its filter, and among further conjuncts.
func (o *Operator) terms(more []*Cond) (terms []Term) {
	for _, j := range o.On {
		terms = append(terms, Term{Column: j.Child, From: FromParent, Other: j.Parent})
	}
	for _, c := range slices.Concat(more, o.Filter) {
		if from, ok := termSources[c.Op]; ok {
			terms = append(terms, Term{Column: c.Column, From: from, Cond: c})
		}
	}
	return terms
}

var termSources = map[Op]Source{Equal: FromValue, IsNull: FromNull, In: FromList}

// scans returns a path for each index that no other beats in every way, the most promising first.
func (o *Operator) scans(terms []Term) []*Path {
	slices.SortStableFunc(terms, func(a, b Term) int { return cmp.Or(a.Column-b.Column, int(a.From)-int(b.From)) })
	terms = slices.CompactFunc(terms, func(a, b Term) bool { return a.Column == b.Column })
	for i := range terms {
		terms[i].Walls, terms[i].Type = o.walls(terms[i]), o.Table.Type(terms[i].Column)
	}
	var all, kept []*Path
	for _, index := range o.Table.Indexes {
		if index.Usable() && !o.secret.reveals(index) {
			if p := o.scan(index, terms); o.covers(p) {
				all = append(all, p)
			}
		}
	}
	slices.SortStableFunc(all, func(a, b *Path) int { return slices.Compare(o.merits(b), o.merits(a)) })
	for _, p := range all {
		if !slices.ContainsFunc(kept, func(better *Path) bool { return better.beats(p) }) {
			kept = append(kept, p)
		}
	}
	return kept
}

func (o *Operator) merits(p *Path) []int {
	joined := p.seeksBy(func(t Term) bool { return t.From <= FromParent })
	keyed := p.seeksBy(func(t Term) bool { return t.From != FromNull })
	stopsEarly := p.follows > 0 && !o.Witness
	return []int{
		int(bit(p.Unique)), int(bit(joined)), int(bit(keyed)), int(bit(stopsEarly)),
		len(p.Prefix) + len(p.Index.Only), p.follows, int(bit(p.bounded())),
	}
}

func (p *Path) bounded() bool { return p.Lower != nil || p.Upper != nil }

func (p *Path) beats(other *Path) bool {
	fixesMore := other.seeksBy(func(t Term) bool { return !p.seeksBy(func(u Term) bool { return u.Column == t.Column }) })
	return p.Unique || !fixesMore && p.follows >= other.follows && (p.bounded() || !other.bounded()) &&
		len(p.Index.Only) >= len(other.Index.Only)
}

func (p *Path) seeksBy(match func(Term) bool) bool {
	return slices.ContainsFunc(p.Prefix, func(i int) bool { return match(p.Terms[i]) })
}

// scan fits terms, of which there is at most one for a column, to an index. It uses at most one list, so that
// bindings never multiply.
func (o *Operator) scan(index *row.Index, terms []Term) *Path {
	list, depth := -1, 0
	for _, s := range index.Order {
		i := slices.IndexFunc(terms, func(t Term) bool { return t.Column == s.Column })
		if i < 0 || terms[i].From == FromList && list >= 0 {
			break
		}
		depth++
		if terms[i].From == FromList {
			list = s.Column
		}
	}
	p := &Path{Index: index, Unique: index.Number == 0 && depth == len(index.Order)}
	p.Terms = slices.DeleteFunc(slices.Clone(terms), func(t Term) bool { return t.From == FromList && t.Column != list })
	p.Terms = o.discreet(p.Terms)
	for i := 0; len(p.Terms) == 0 && i < len(terms); i++ {
		p.Terms = o.discreet(terms[i : i+1]) // a list that helps no scan still narrows the route
	}
	for _, s := range index.Order[:depth] {
		p.Prefix = append(p.Prefix, slices.IndexFunc(p.Terms, func(t Term) bool { return t.Column == s.Column }))
	}
	rest := index.Order[depth:]
	for _, c := range o.Filter {
		switch {
		case len(rest) == 0 || c.Column != rest[0].Column:
		case c.Op == Greater || c.Op == GreaterEqual:
			p.Lower = c
		case c.Op == Less || c.Op == LessEqual:
			p.Upper = c
		}
	}
	p.fitOrder(o.Order, rest)
	if o.anyOrder() {
		p.follows = 0
	}
	return p
}

// ensures reports whether every row that the path's scans find passes a test.
func (p *Path) ensures(c *Cond) bool {
	return c == p.Lower || c == p.Upper || p.seeksBy(func(t Term) bool { return t.Cond == c })
}

// setRest must follow the last change of the operator's filter.
func (o *Operator) setRest() {
	for _, p := range append([]*Path{o.Own}, o.Paths...) {
		if p != nil {
			p.Rest = slices.DeleteFunc(slices.Clone(o.Filter), p.ensures)
			for i, t := range p.Terms {
				p.Strays = p.Strays || !slices.Contains(p.Prefix, i) && !slices.Contains(o.Filter, t.Cond)
			}
		}
	}
}

func (p *Path) fitOrder(order, rest []row.Sort) {
	for _, s := range order {
		if !p.Unique && !p.seeksBy(func(t Term) bool { return t.Column == s.Column }) {
			if p.follows == len(rest) || rest[p.follows].Column != s.Column {
				return
			}
			reverse := rest[p.follows].Desc != s.Desc
			if p.follows > 0 && reverse != p.Reverse {
				return
			}
			p.follows, p.Reverse = p.follows+1, reverse
		}
		p.Sorted++
	}
}
