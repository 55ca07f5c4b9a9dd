package query

import (
	"bytes"
	"math"
	"slices"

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
	// Parts is like Views.Own. The first is of the Kind CommonRows, and the run of its granted tokens is its first argument.
	Parts []Form
	// Round counts the common views that have led the user to this one.
	Round int

	ids, listed row.Row // the user's tokens: from the user's id, and from lists
}

// mostRounds bounds the common views that a user waits for, one after the other.
const mostRounds = 3

// Tokens returns the run of the user's tokens that come from the user's id, and that of the others.
func (c *Common) Tokens() (ids, listed row.Row) { return c.ids, c.listed }

// Next takes what the first part mentions. It returns c if that is none of the user's tokens. Otherwise it returns the common
// views to try next, or nil if the user needs private ones.
func (c *Common) Next(mentioned func(token []byte) bool) *Common {
	for token := range cellsOf(c.ids) {
		if mentioned(token) {
			return nil
		}
	}
	had, rest := c.Parts[0].Key.ArgsRow().Next()
	granted := row.Row{}
	for token := range cellsOf(c.listed) {
		if hasCell(row.Row(had), token) || mentioned(token) {
			granted = granted.Append(token)
		}
	}
	if len(granted) == len(had) {
		return c
	} else if c.Round+1 == mostRounds {
		return nil
	}
	next := &Common{slices.Clone(c.Parts), c.Round + 1, c.ids, c.listed}
	next.Parts[0].Key.Args = string(row.Row{}.Append(row.Cell(granted))) + string(rest)
	return next
}

func hasCell(run row.Row, cell []byte) bool {
	for other := range cellsOf(run) {
		if bytes.Equal(other, cell) {
			return true
		}
	}
	return false
}

// IsMention reports whether the Op is Mention or NotMention.
func (op Op) IsMention() bool { return op == Mention || op == NotMention }

// Mentions reports whether a condition has a Mention or a NotMention, at any depth.
func (c *Cond) Mentions() bool { return c.anywhere(func(c *Cond) bool { return c.Op.IsMention() }) }

// TokenRoom is memory for TestMention, which would otherwise allocate for each row.
type TokenRoom [2][64]byte

// TestMention decides a Mention or a NotMention for a row. It calls note with each token that would change the answer.
func (c *Cond) TestMention(t *row.Table, r row.Row, args *row.Split, room *TokenRoom, note func(token []byte)) bool {
	cell, of := r.Cell(c.Column), t.Type(c.Column)
	if cell == nil {
		return false
	}
	values := row.Row(room[0][:0]).Append(cell)
	if c.token.ofElements {
		_, values = cell.Array()
		of = of.Elem
	}
	tokens := tokensOf{of, c.token.number}.appendTo(room[1][:0], values)
	for token := range cellsOf(tokens) {
		if hasCell(row.Row(args.Cell(0)), token) {
			return c.Op == Mention
		}
	}
	for token := range cellsOf(tokens) {
		note(token)
	}
	return c.Op == NotMention
}

// tokenKind says which tokens a Mention is about.
type tokenKind struct {
	number     uint8 // starts each of them, since team 7 is not user 7
	ofElements bool  // they are the elements of its column, which is an array
}

// tokensOf derives the tokens of a run of values. NULL has none.
type tokensOf struct {
	of     *row.Type
	number uint8
}

func (t tokensOf) Append(dst []byte, values row.Row) ([]byte, error) {
	return t.appendTo(dst, values), nil
}

func (t tokensOf) appendTo(dst, values row.Row) row.Row {
	token := make([]byte, 0, 64)
	for value := range cellsOf(values) {
		if value != nil {
			token = t.of.AppendJoinKey(append(token[:0], t.number), value)
			dst = dst.Append(token)
		}
	}
	return dst
}

// likely derives the tokens that a query's first common view is granted, from a row of two runs of tokens: the user's, and
// those of the values that the query asks for. The reactions to the messages of channel 7 are mostly in channel 7 too. Any
// choice is right, and a good one saves a round.
type likely struct{}

func (likely) Append(dst []byte, both row.Row) ([]byte, error) {
	for token := range cellsOf(row.Row(both.Cell(0))) {
		for asked := range cellsOf(row.Row(both.Cell(1))) {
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
}

func (c *openCommon) close(values *traced.Frame) *Common {
	if c == nil {
		return nil
	}
	ids := values.At(c.ids)
	tokens := slices.Concat(ids, values.At(c.listed))
	return &Common{Parts: closeForms(c.parts, values), ids: tokens[:len(ids)], listed: tokens[len(ids):]}
}

// common returns nil if a query's rows do not depend on who asks, or depend on it for every user.
func (c *compilation) common(q *Query) *openCommon {
	// A view that was not granted a list would run a costly test on the rows which that list hides.
	a := anonymizer{binding: &c.binding, lists: !q.costly()}
	anonymous := a.query(q, true)
	if anonymous == nil || len(a.tests) == 0 {
		return nil
	}
	var ids, listed, asked []traced.Value
	for number, test := range a.tests {
		if tokens := derive(tokensOf{test.of, uint8(number)}, test.values); test.namesUser {
			ids = append(ids, tokens)
		} else {
			listed = append(listed, tokens)
		}
	}
	for _, test := range q.Where.Conjuncts() {
		if test.Op == Equal && listed != nil {
			asked = append(asked, derive(tokensOf{of: q.Table.Type(test.Column)}, test.values))
		}
	}
	all := traced.Concat(listed...)
	granted := derive(likely{}, traced.Cells(all, traced.Concat(asked...)))
	return &openCommon{c.parts(CommonRows, anonymous, granted), c.trace.Keep(traced.Concat(ids...)), c.trace.Keep(all)}
}

func (q *Query) costly() bool {
	return q.Where.Costly() || slices.ContainsFunc(q.Related, func(r Related) bool { return r.Query.costly() })
}

// anonymizer puts Mentions in the place of tests.
type anonymizer struct {
	*binding
	lists  bool           // of lists too, and not only of the user's id
	shared claimSet       // that are left in the root; a relation that depends on any other belongs to the personal part anyway
	tests  []replacedTest // by tokenKind.number

	rootNamesUser bool
}

type replacedTest struct {
	values    traced.Value
	of        *row.Type
	namesUser bool
}

// query returns q with Mentions, or nil if that would be of no use. Relations for which it would be of no use, such as
// "my read mark", are left as they are, and so become the personal part.
func (a *anonymizer) query(q *Query, isRoot bool) *Query {
	before, where := len(a.tests), q.Where
	if q.Aggregate == nil || a.mentionsFew(q, isRoot) {
		where = a.cond(where, q.Table, func(test *Cond) bool { return test.claims&fromSubject != 0 })
	}
	useless := where.allClaims()&fromSubject != 0 || where.needsUser()
	if a.lists && !useless {
		named, withoutLists := len(a.tests), a.cond(where, q.Table, (*Cond).takesAccessList)
		if isRoot && (withoutLists.needsUser() || q.Aggregate != nil) {
			a.lists, a.tests = false, a.tests[:named] // only its lists narrow the root, so they name the view
		} else {
			where = withoutLists
		}
	}
	if isRoot {
		a.shared, a.rootNamesUser = where.allClaims(), q.Where.allClaims()&fromSubject != 0
	}
	if useless || where.allClaims()&^a.shared != 0 {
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
func (a *anonymizer) mentionsFew(q *Query, isRoot bool) bool {
	return !a.rootNamesUser && !q.Where.anywhere(func(c *Cond) bool {
		return c.Query != nil && c.Query.Where.allClaims()&fromSubject != 0 || isRoot && c.FromAccess()
	})
}

// takesAccessList reports whether a test has a list from a gate or a claim.
func (c *Cond) takesAccessList() bool {
	op := c.Op
	if op == Nested {
		op = c.Nested.Op
	}
	return op == In || op == NotIn || op == Overlaps || op == NotOverlaps
}

// cond replaces the chosen tests, where a Mention can stand for them. It keeps the order of a condition's parts, since which
// evidence a client is sent depends on it.
func (a *anonymizer) cond(c *Cond, t *row.Table, chosen func(test *Cond) bool) *Cond {
	if c.allClaims() == 0 {
		return c
	}
	out := *c
	switch {
	case c.Query != nil:
		sub := *c.Query
		sub.Where, out.Query = a.cond(sub.Where, sub.Table, chosen), &sub
	case c.Parts != nil:
		out.Parts = make([]*Cond, len(c.Parts))
		for i, part := range c.Parts {
			out.Parts[i] = a.cond(part, t, chosen)
		}
	case chosen(c) && !c.costly && len(a.tests) <= math.MaxUint8:
		return a.mention(c, t.Type(c.Column))
	}
	return &out
}

// mention returns the test itself, unless that asks only whether a row has one of its values.
func (a *anonymizer) mention(c *Cond, of *row.Type) *Cond {
	op, ofElements := c.Op, c.Op == Nested && of.Kind == row.Array
	if ofElements {
		op, of = c.Nested.Op, of.Elem
	}
	if (op == Contains || op == NotContains) && !is(several{}, c.values) {
		op = choose(op == NotContains, Overlaps, NotOverlaps)
	}
	negated := op == NotEqual || op == NotIn || op == NotOverlaps
	if !negated && op != Equal && op != In && op != Overlaps {
		return c
	}
	test := replacedTest{c.values, a.typeLike(of), c.claims&fromSubject != 0}
	number := slices.IndexFunc(a.tests, func(other replacedTest) bool {
		return traced.Same(other.values, test.values) && other.of == test.of && other.namesUser == test.namesUser
	})
	if number < 0 {
		number, a.tests = len(a.tests), append(a.tests, test)
	}
	return &Cond{Op: choose(negated, Mention, NotMention), Column: c.Column, token: tokenKind{uint8(number), ofElements}}
}

// needsUser reports whether a condition is false for a user whom no row mentions.
func (c *Cond) needsUser() bool {
	switch c.Op {
	case Mention:
		return true
	case Equal:
		return c.NamesUser()
	case And:
		return slices.ContainsFunc(c.Parts, (*Cond).needsUser)
	case Or:
		return !slices.ContainsFunc(c.Parts, func(part *Cond) bool { return !part.needsUser() })
	case Exists:
		return c.Query.Where.needsUser()
	}
	return false
}
