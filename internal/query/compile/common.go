package compile

import (
	"bytes"
	"math"
	"slices"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/query/traced"
	"github.com/levada-sync/levada/internal/row"
)

// Under a rule such as "the ticket is public, or is assigned to me, or belongs to one of my teams", every query depends on
// who asks. Yet most of what sets two users apart has no bearing on the rows near the top of a list. So a view is named only
// by what does.
//
// A user has a token for each value in such a test: "assignee 42", "team 7", "team 9". A common view is the query as it is
// for somebody who has only the tokens that the view is granted, which at first are none. It has a Mention in the place of
// each of those tests. Whenever it decides one without a granted token, it notes the token that would have changed the answer.
//
// Invariant: a common view has exactly the rows of any user who has all its granted tokens, and none that it has noted.
//
// A user whose list has a noted token goes on to the view that is granted it, which all with the same answer share. One whose
// own id is noted gets private views, for as long as that lasts.

// Common is a query's views for all users who have some granted tokens, and none that its rows mention.
type Common struct {
	// Parts is like Views.Own. The first is of the Kind CommonRows, and the list of its granted tokens is its first argument.
	Parts []Form
	// Round counts the common views that have led the user to this one.
	Round int
	// Otherwise is what a user tries who cannot share these views, before private ones. It may be nil.
	Otherwise *Common

	ids, listed row.Row // the user's tokens: from the user's id, and from lists
}

// mostRounds bounds the common views that a user waits for, one after the other.
const mostRounds = 3

// Tokens returns the list of the user's tokens that come from the user's id, and that of the others.
func (c *Common) Tokens() (ids, listed row.Row) { return c.ids, c.listed }

// Next takes what the first part mentions. It returns c if that is none of the user's tokens. Otherwise it returns the common
// views to try next, or nil if the user needs private ones.
func (c *Common) Next(mentioned func(token []byte) bool) *Common {
	for token := range c.ids.All() {
		if mentioned(token) {
			return c.Otherwise
		}
	}
	had, rest := c.Parts[0].Key.ArgsRow().Next()
	granted := row.Row{}
	for token := range c.listed.All() {
		if row.Row(had).Has(token) || mentioned(token) {
			granted = granted.Append(token)
		}
	}
	if len(granted) == len(had) {
		return c
	} else if c.Round+1 == mostRounds {
		return c.Otherwise
	}
	next := &Common{slices.Clone(c.Parts), c.Round + 1, c.Otherwise, c.ids, c.listed}
	next.Parts[0].Key.Args = string(row.Row{}.Append(row.Cell(granted))) + string(rest)
	return next
}

// likely derives the tokens that a query's first common view is granted, from a row of two lists of tokens: the user's, and
// those of the values that the query asks for. The reactions to the messages of channel 7 are mostly in channel 7 too. Any
// choice is right, and a good one saves a round.
type likely struct{}

func (likely) Append(dst []byte, both row.Row) ([]byte, error) {
	for token := range row.Row(both.Cell(0)).All() {
		for asked := range row.Row(both.Cell(1)).All() {
			if bytes.Equal(token[1:], asked[1:]) {
				dst = row.Row(dst).Append(token)
				break
			}
		}
	}
	return dst, nil
}

// openCommon is a Common for all requests that compile alike.
type openCommon struct {
	parts       []openForm
	ids, listed traced.Place
	otherwise   *openCommon
}

func (c *openCommon) close(values *traced.Frame) *Common {
	if c == nil {
		return nil
	}
	ids := values.At(c.ids)
	tokens := slices.Concat(ids, values.At(c.listed))
	return &Common{
		Parts: closeForms(c.parts, values), Otherwise: c.otherwise.close(values), ids: tokens[:len(ids)], listed: tokens[len(ids):],
	}
}

// common returns nil if a query's rows do not depend on who asks, or depend on it for every user.
func (c *compilation) common(q *query.Query) *openCommon {
	// A view that was not granted a list would run a costly test on the rows which that list hides.
	a := anonymizer{Binding: &c.Binding, lists: !anyCostly(q)}
	anonymous := a.query(q, true)
	subtotals := c.subtotals(q)
	if anonymous == nil || len(a.tests) == 0 || subtotals != nil && hasDivisible(anonymous) {
		return subtotals
	}
	var ids, listed, asked []traced.Value
	for number, test := range a.tests {
		if tokens := traced.Derived(query.TokensOf{Of: test.of, Number: uint8(number)}, test.values); test.namesUser {
			ids = append(ids, tokens)
		} else {
			listed = append(listed, tokens)
		}
	}
	for _, test := range q.Where.Conjuncts() {
		if test.Op == query.Equal && listed != nil {
			asked = append(asked, traced.Derived(query.TokensOf{Of: q.Table.Type(test.Column)}, test.Operands))
		}
	}
	all := traced.Concat(listed...)
	granted := traced.Derived(likely{}, traced.Cells(all, traced.Concat(asked...)))
	return &openCommon{c.parts(CommonRows, anonymous, granted), c.Trace.Keep(traced.Concat(ids...)), c.Trace.Keep(all), subtotals}
}

func anyCostly(q *query.Query) bool {
	return q.Where.Costly() || slices.ContainsFunc(q.Related, func(r query.Related) bool { return anyCostly(r.Query) })
}

// anonymizer puts Mentions in the place of tests.
type anonymizer struct {
	*query.Binding
	lists  bool           // of lists too, and not only of the user's id
	shared query.ClaimSet // that are left in the root; a relation that depends on any other belongs to the personal part anyway
	tests  []replacedTest // by tokenKind.Number

	rootNamesUser bool
}

type replacedTest struct {
	values    traced.Value
	of        *row.Type
	namesUser bool
}

// query returns q with Mentions, or nil if that would be of no use. Relations for which it would be of no use, such as
// "my read mark", are left as they are, and so become the personal part.
func (a *anonymizer) query(q *query.Query, isRoot bool) *query.Query {
	if q.Ranking != nil { // a row that fails for want of a token has no rank, and so no place for its mention
		return nil
	}
	before, where := len(a.tests), q.Where
	if q.Aggregate == nil || a.mentionsFew(q, isRoot) {
		where = a.cond(where, q.Table, func(test *query.Cond) bool { return test.Claims&query.FromSubject != 0 })
	}
	useless := where.AllClaims()&query.FromSubject != 0 || needsUser(where)
	if a.lists && !useless {
		named, withoutLists := len(a.tests), a.cond(where, q.Table, takesAccessList)
		if isRoot && (needsUser(withoutLists) || q.Aggregate != nil) {
			a.lists, a.tests = false, a.tests[:named] // only its lists narrow the root, so they name the view
		} else {
			where = withoutLists
		}
	}
	if isRoot {
		a.shared, a.rootNamesUser = where.AllClaims(), q.Where.AllClaims()&query.FromSubject != 0
	}
	if useless || where.AllClaims()&^a.shared != 0 {
		a.tests = a.tests[:before]
		return nil
	}
	out := *q
	out.Where, out.Related = where, slices.Clone(q.Related)
	for i, r := range q.Related {
		if child := a.query(r.Query, false); child != nil {
			out.Related[i].Query = child
		}
	}
	return &out
}

// mentionsFew reports whether an aggregate is worth trying without the user's id. It mentions whoever sets any of its rows
// apart, and never forgets. Under "not hidden, or mine" those are the authors of hidden rows, who lose nothing by having their
// own views, unless the root needs a common view to be shared at all. But under "not read by me" they are soon everybody,
// and a root under "in my teams, or mine" would read the rows of all teams.
func (a *anonymizer) mentionsFew(q *query.Query, isRoot bool) bool {
	return !a.rootNamesUser && !q.Where.Anywhere(func(c *query.Cond) bool {
		return c.Query != nil && c.Query.Where.AllClaims()&query.FromSubject != 0 || isRoot && c.FromAccess()
	})
}

// takesAccessList reports whether a test has a list from a gate or a claim.
func takesAccessList(c *query.Cond) bool {
	op := c.Op
	if op == query.Nested {
		op = c.Nested.Op
	}
	return op == query.In || op == query.NotIn || op == query.Overlaps || op == query.NotOverlaps
}

// cond replaces the chosen tests, where a Mention can stand for them. It keeps the order of a condition's parts, since which
// evidence a client is sent depends on it.
func (a *anonymizer) cond(c *query.Cond, t *row.Table, chosen func(test *query.Cond) bool) *query.Cond {
	if c.AllClaims() == 0 {
		return c
	}
	out := *c
	switch {
	case c.Query != nil:
		sub := *c.Query
		sub.Where, out.Query = a.cond(sub.Where, sub.Table, chosen), &sub
	case c.Parts != nil:
		out.Parts = make([]*query.Cond, len(c.Parts))
		for i, part := range c.Parts {
			out.Parts[i] = a.cond(part, t, chosen)
		}
	case chosen(c) && !c.CostlyTest && len(a.tests) <= math.MaxUint8:
		return a.mention(c, t.Type(c.Column))
	}
	return &out
}

// mention returns the test itself, unless that asks only whether a row has one of its values.
func (a *anonymizer) mention(c *query.Cond, of *row.Type) *query.Cond {
	op, ofElements := c.Op, c.Op == query.Nested && of.Kind == row.Array
	if ofElements {
		op, of = c.Nested.Op, of.Elem
	}
	if (op == query.Contains || op == query.NotContains) && !traced.Is(traced.Several{}, c.Operands) {
		op = query.Choose(op == query.NotContains, query.Overlaps, query.NotOverlaps)
	}
	negated := op == query.NotEqual || op == query.NotIn || op == query.NotOverlaps
	if !negated && op != query.Equal && op != query.In && op != query.Overlaps {
		return c
	}
	test := replacedTest{c.Operands, a.TypeLike(of), c.Claims&query.FromSubject != 0}
	number := slices.IndexFunc(a.tests, func(other replacedTest) bool {
		return traced.Same(other.values, test.values) && other.of == test.of && other.namesUser == test.namesUser
	})
	if number < 0 {
		number, a.tests = len(a.tests), append(a.tests, test)
	}
	return &query.Cond{Op: query.Choose(negated, query.Mention, query.NotMention), Column: c.Column, Token: query.TokenKind{Number: uint8(number), OfElements: ofElements}}
}

// needsUser reports whether a condition is false for a user whom no row mentions.
func needsUser(c *query.Cond) bool {
	switch c.Op {
	case query.Mention:
		return true
	case query.Equal:
		return c.NamesUser()
	case query.And:
		return slices.ContainsFunc(c.Parts, needsUser)
	case query.Or:
		return !slices.ContainsFunc(c.Parts, func(part *query.Cond) bool { return !needsUser(part) })
	case query.Exists:
		return needsUser(c.Query.Where)
	}
	return false
}
