package compile

import (
	"math"
	"slices"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/query/traced"
	"github.com/levada-sync/levada/internal/row"
)

// Under a rule such as "its project is open, or I am a member", a count of a firm's tasks is another for each user. Yet
// users differ only in a few projects. So such an aggregate is divided in two.
//
// Its subtotals are a common view, which reads the rows once for all users. It has a Deferred in the place of each test that
// depends on who asks, and keeps one subtotal for each class of rows: those that count for everybody, those that count for the
// members of project 7, and so on. Its sums are the user's own. They have those tests, and add up the classes that pass them.
//
// Subtotals count rows that their users may not read. They are only ever exported, and a view that has too many gives up.

// subtotals returns nil unless some of a query's aggregates are worth dividing.
func (c *compilation) subtotals(q *query.Query) *openCommon {
	var shared *query.Query
	var own []*query.Query
	kind := PersonalRows
	switch {
	case anyCostly(q): // its test would be run on hidden rows
	case q.Aggregate != nil:
		if d := divide(q); d != nil {
			shared, own = d.subtotals, []*query.Query{d.sums}
		}
	case !isPersonal(q.Where):
		s := splitter{shared: q.Where.AllClaims(), divides: true}
		if divided := s.query(q); s.divided {
			shared, own = divided, s.personal
		}
	case q.Limit == query.NoLimit && !q.Where.Anywhere(func(c *query.Cond) bool { return c.Op == query.Lookup }):
		kind = SharedRows
		shared, own = divideUnderOwnList(q)
	}
	if shared == nil {
		return nil
	}
	noTokens := traced.Constant(nil)
	none := c.Trace.Keep(noTokens)
	parts := []openForm{c.form(CommonRows, []*query.Query{shared}, 0, noTokens), c.form(kind, own, 0)}
	return &openCommon{parts: parts, ids: none, listed: none}
}

// divideUnderOwnList is for "my projects, each with its count of tasks". Each user has a list of their own, but the counts are
// shared. Those are the subtotals of all the projects that the row alone cannot rule out, and a task counts only for the users
// who have its project.
func divideUnderOwnList(q *query.Query) (parents *query.Query, own []*query.Query) {
	common := slices.DeleteFunc(slices.Clone(q.Where.Conjuncts()), func(c *query.Cond) bool { return !c.Local() || isPersonal(c) })
	parents = &query.Query{Table: q.Table, Where: query.Combine(query.And, common...), Order: q.Order, Limit: query.NoLimit, Unsent: true}
	list := *q
	list.Related, own = nil, []*query.Query{&list}
	for _, r := range q.Related {
		var d *division
		if counted := *r.Query; counted.Aggregate != nil {
			isListed := query.NewExists(query.Exists, true, parents, reversed(counted.On), q.Where)
			counted.Where = query.Combine(query.And, counted.Where, isListed)
			d = divide(&counted)
		}
		if d == nil || d.subtotals.Aggregate.Speculative && !isSelective(parents) {
			list.Related = append(list.Related, r)
			continue
		}
		d.sums.Feed = len(parents.Related)
		parents.Related, own = append(parents.Related, query.Related{Query: d.subtotals}), append(own, d.sums)
	}
	if parents.Related == nil {
		return nil, nil
	}
	return parents, own
}

func reversed(on []query.Join) (back []query.Join) {
	for _, j := range on {
		back = append(back, query.Join{Child: j.Parent, Parent: j.Child})
	}
	slices.SortFunc(back, func(a, b query.Join) int { return a.Child - b.Child })
	return back
}

// division is the two halves of an aggregate.
type division struct{ subtotals, sums *query.Query }

// divide returns nil for an aggregate that each user had better count alone.
func divide(q *query.Query) *division {
	if q.Limit != query.NoLimit || !isPersonal(q.Where) || hasOwnSubquery(q.Where, q.Table) {
		return nil
	} else if q.Aggregate.Top != nil && q.On != nil { // sums have the groups of all parents in one total
		return nil
	}
	for _, keepsLists := range []bool{false, true} {
		d := deferrer{keepsLists: keepsLists}
		subtotals, sums := *q, *q
		where, needs := d.cond(q.Where, q.Table, true)
		if subtotals.Where = where; d.failed || needs == needsID || !slices.ContainsFunc(d.tests, isPersonalTest) {
			return nil
		} else if needs == needsAccess && q.On == nil && !isSelective(&subtotals) {
			continue // they would have the rows of all tenants
		}
		subtotals.Aggregate, sums.Aggregate = q.Aggregate.Halves()
		subtotals.Aggregate.Speculative = needs == needsAccess
		sums.On, sums.Where, sums.Related = nil, query.Always, d.tests
		return &division{&subtotals, &sums}
	}
	return nil
}

// isPersonal reports whether a condition has the user's id or one of the user's lists, so that few others have the same.
func isPersonal(c *query.Cond) bool {
	return c.Anywhere(func(c *query.Cond) bool {
		return c.Claims&query.FromSubject != 0 || c.Claims != 0 && takesAccessList(c)
	})
}

func isPersonalTest(test query.Related) bool { return isPersonal(test.Query.Where) }

// hasOwnSubquery reports whether a condition has a subquery for each single row that subtotals cannot have. "I have not read it"
// would make each row a class, and "it has a comment" would have them hear of all tenants' comments.
func hasOwnSubquery(c *query.Cond, t *row.Table) bool {
	return c.Query != nil && query.NamesKey(c.Query.On, t) && (isPersonal(c) || !hasSelectiveTest(c.Query)) ||
		slices.ContainsFunc(c.Parts, func(part *query.Cond) bool { return hasOwnSubquery(part, t) })
}

// hasSelectiveTest reports whether a query asks for certain values of a column that can have many, as it would for a tenant.
func hasSelectiveTest(q *query.Query) bool {
	return slices.ContainsFunc(q.Where.Conjuncts(), func(c *query.Cond) bool {
		return (c.Op == query.Equal || c.FromAccess()) && !slices.Contains([]row.Kind{row.Bool, row.Enum}, q.Table.Type(c.Column).Kind)
	})
}

// isSelective is hasSelectiveTest for a query or for any subquery that all its rows need.
func isSelective(q *query.Query) bool {
	return hasSelectiveTest(q) ||
		slices.ContainsFunc(q.Where.Conjuncts(), func(c *query.Cond) bool { return c.Op == query.Exists && isSelective(c.Query) })
}

// need is what every row that passes a condition must have of the user's.
type need uint8

const (
	needsNothing need = iota
	needsAccess       // a value from one of the user's lists, or a row that grants it
	needsID           // the user's id, which few rows have
)

// deferrer puts a Deferred in the place of each test that depends on who asks.
type deferrer struct {
	keepsLists bool            // that every row must pass, so that they name the subtotals
	tests      []query.Related // by their numbers
	pins       []*query.Cond   // that stay, since they leave a subquery only one row
	failed     bool
}

// cond is told whether every row that counts must pass the condition.
func (d *deferrer) cond(c *query.Cond, t *row.Table, required bool) (*query.Cond, need) {
	out := *c
	switch {
	case c.AllClaims() == 0 || slices.Contains(d.pins, c):
		return c, needsNothing
	case c.Parts != nil:
		var needs []need
		out.Parts = nil
		for _, part := range c.Parts {
			part, need := d.cond(part, t, required && c.Op == query.And)
			out.Parts, needs = append(out.Parts, part), append(needs, need)
		}
		if c.Op == query.And {
			return &out, slices.Max(needs)
		}
		return &out, slices.Min(needs)
	case c.Query != nil && d.hasOneRow(c.Query):
		sub := *c.Query
		where, needs := d.cond(sub.Where, sub.Table, required && c.Op == query.Exists)
		if sub.Where, out.Query = where, &sub; c.Op == query.NotExists {
			needs = needsNothing
		}
		return &out, needs
	case required && !isPersonal(c), required && d.keepsLists && c.FromAccess() && c.Claims&query.FromSubject == 0:
		return c, needsNothing // such as the tenant's claim
	}
	return d.deferred(c, t), needOf(c)
}

// hasOneRow reports whether a subquery gives its table's key, by its join and by values that many users have. Subtotals follow
// such a subquery, so that the comments of all a project's tasks are of one class.
func (d *deferrer) hasOneRow(q *query.Query) bool {
	given, pins := reversed(q.On), d.pins
	for _, c := range q.Where.Conjuncts() {
		if c.Op == query.Equal && !isPersonal(c) && slices.Contains(q.Table.Key, c.Column) {
			given, pins = append(given, query.Join{Parent: c.Column}), append(pins, c)
		}
	}
	if !query.NamesKey(given, q.Table) {
		return false
	}
	d.pins = pins
	return true
}

func needOf(test *query.Cond) need {
	op := test.Op
	if op == query.Nested {
		op = test.Nested.Op
	}
	switch {
	case !slices.Contains([]query.Op{query.Equal, query.In, query.Overlaps, query.Contains, query.Exists}, op):
		return needsNothing
	case test.Claims&query.FromSubject != 0:
		return needsID
	}
	return needsAccess
}

func (d *deferrer) deferred(test *query.Cond, t *row.Table) *query.Cond {
	c := &query.Cond{Op: query.Deferred, Token: query.TokenKind{Number: uint8(len(d.tests))}}
	for _, column := range slices.Compact(slices.Sorted(slices.Values(t.Stored(test.AppendColumns(nil)...)))) {
		c.Order = append(c.Order, row.Sort{Column: column})
	}
	// A change of a subquery's rows has the user add up all the subtotals again. That suits grants, but not what a client asks for.
	d.failed = d.failed || c.Order == nil || test.Query != nil && !test.Rule || len(d.tests) > math.MaxUint8
	d.tests = append(d.tests, query.Related{Query: &query.Query{Table: t, Where: test, Limit: query.NoLimit}})
	return c
}

// hasDivisible reports whether a query has an aggregate that is worth dividing.
func hasDivisible(q *query.Query) bool {
	return q.Aggregate != nil && divide(q) != nil ||
		slices.ContainsFunc(q.Related, func(r query.Related) bool { return hasDivisible(r.Query) })
}
