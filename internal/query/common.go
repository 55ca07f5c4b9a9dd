package query

import (
	"slices"

	"github.com/levada-sync/levada/internal/query/traced"
	"github.com/levada-sync/levada/internal/row"
)

// Under a rule such as "the ticket is public, or is assigned to me, or is shared with me", every query depends on who
// asks. Yet most users see exactly the same rows, because no ticket near the top of the list is assigned to them or shared
// with them. Those users share one common view.
//
// The common view is the query as it is for nobody: each test "column = my id" becomes a Mention, which is false. While
// it decides such a test, the view notes which user the test would have been true for. A user whom it has not noted has
// exactly its rows. Any other user gets a view of their own, for as long as the common view mentions them.

// Common is the views of a query for all users whom its rows do not mention.
type Common struct {
	// Parts is like the result of Compiled.Parts. The first is of the Kind CommonRows.
	Parts []Form
	// User is how that view would mention this user.
	User []byte
}

type openCommon struct {
	parts []openForm
	user  traced.Place
}

func (c *openCommon) close(values *traced.Frame) *Common {
	if c == nil {
		return nil
	}
	return &Common{closeForms(c.parts, values), slices.Clone(row.Row(values.At(c.user)).Cell(0))}
}

type joinKey struct{ *row.Type }

func (t joinKey) Append(dst []byte, value row.Row) ([]byte, error) {
	return row.Row(dst).Append(t.AppendJoinKey([]byte{}, value.Cell(0))), nil
}

// common returns nil if the query's rows do not depend on the user's id, or depend on it for every user.
func (c *compilation) common(q *Query) *openCommon {
	if !q.namesSubject() {
		return nil
	}
	a := anonymizer{shared: q.Where.allClaims() | fromSubject}
	if q = a.query(q); q == nil || !a.mentions {
		return nil
	}
	return &openCommon{c.parts(CommonRows, q), c.trace.Keep(a.user)}
}

func (q *Query) namesSubject() bool {
	return q.Where.allClaims()&fromSubject != 0 ||
		slices.ContainsFunc(q.Related, func(r Related) bool { return r.Query.namesSubject() })
}

// commonWithoutLists is for a query whose root is the same for all, but whose relations have lists that gates have gathered:
// "the trends, each with its post unless its author blocks me". Such a relation would be every user's personal part. With
// subqueries in the place of the lists, it is shared by all whom it does not mention, and the others lose nothing.
func (c *compilation) commonWithoutLists(s *secured, q *Query, facts []traced.Value) *openCommon {
	if q.Where.allClaims()&(fromSubject|fromGate) != 0 || !q.hasGatheredList() {
		return nil
	}
	facts = slices.Clone(facts)
	for i, f := range facts {
		if !is(empty{}, f) {
			facts[i] = traced.Constant([]byte(Holds))
		}
	}
	return c.common(essential(s.given(facts)))
}

func (q *Query) hasGatheredList() bool {
	return q.Where.allClaims()&fromGate != 0 || slices.ContainsFunc(q.Related, func(r Related) bool { return r.Query.hasGatheredList() })
}

type anonymizer struct {
	shared   claimSet     // a relation that depends on any other claim belongs to the personal part anyway
	user     traced.Value // the user's id as a join key, once it mentions
	mentions bool
	unable   bool // it has met a use of the id that a Mention cannot stand for
}

// query returns q with a Mention for each test of the user's id, or nil if that would be of no use. Relations for which it
// would be of no use, such as "my read mark", are left as they are, and so become the personal part.
func (a *anonymizer) query(q *Query) *Query {
	if q.Aggregate != nil && q.Where.allClaims()&fromSubject != 0 {
		return nil // it has no entries to keep mentions with
	}
	if q.Where.allClaims()&^a.shared != 0 || q.Where.needsUser() {
		return nil
	}
	before := *a
	where := a.cond(q.Where, q)
	if a.unable || where.needsUser() {
		*a = before
		return nil
	}
	out := *q
	out.Where, out.Related = where, slices.Clone(q.Related)
	for i, r := range q.Related {
		if child := a.query(r.Query); child != nil {
			out.Related[i].Query = child
		}
	}
	return &out
}

// cond keeps the order of a condition's parts, since which evidence a client is sent depends on it.
func (a *anonymizer) cond(c *Cond, of *Query) *Cond {
	if c.allClaims()&fromSubject == 0 {
		return c
	}
	out := *c
	switch {
	case c.Query != nil:
		sub := *c.Query
		sub.Where, out.Query = a.cond(sub.Where, &sub), &sub
	case c.Parts != nil:
		out.Parts = make([]*Cond, len(c.Parts))
		for i, part := range c.Parts {
			out.Parts[i] = a.cond(part, of)
		}
	case c.Op == Equal:
		key := derive(joinKey{of.Table.Type(c.Column)}, c.values)
		a.unable = a.unable || a.mentions && compareValues(a.user, key) != 0
		a.user, a.mentions, out = key, true, Cond{Op: Mention, Column: c.Column}
	default:
		a.unable = true
	}
	return &out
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

// Mentions reports whether a condition has a Mention, at any depth.
func (c *Cond) Mentions() bool {
	return c.Op == Mention || slices.ContainsFunc(c.Parts, (*Cond).Mentions) || c.Query != nil && c.Query.Where.Mentions()
}
