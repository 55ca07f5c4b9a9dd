package compile

import (
	"slices"

	"github.com/levada-sync/levada/internal/query"
)

// A list without a limit, under a rule such as "its project is open, or I am a member", has some row that mentions nearly
// every user, so few can share its common view. But it is the union of two lists: the rows that anybody may read, which all
// share, and the few that the user's own access adds. A row may be in both.

// ownParts returns the views of a user who shares no common view.
func (c *compilation) ownParts(q *query.Query) []openForm {
	if q.Limit != query.NoLimit || q.Aggregate != nil || anyCostly(q) || hasPersonalRelation(q) || asksForOneRow(q) {
		return c.parts(SharedRows, q)
	}
	public, own := *q, *q
	if public.Where, own.Where = publicAndOwn(q.Where, true); public.Where.Op == query.False || own.Where.Op == query.False {
		return c.parts(SharedRows, q)
	}
	return []openForm{c.form(SharedRows, []*query.Query{&public}, 0), c.form(SharedRows, []*query.Query{&own}, 0)}
}

func hasPersonalRelation(q *query.Query) bool {
	return slices.ContainsFunc(q.Related, func(r query.Related) bool { return isPersonal(r.Query.Where) || hasPersonalRelation(r.Query) })
}

func asksForOneRow(q *query.Query) bool {
	return !slices.ContainsFunc(q.Table.Key, func(column int) bool {
		return !slices.ContainsFunc(q.Where.Conjuncts(), func(c *query.Cond) bool { return c.Op == query.Equal && c.Column == column })
	})
}

// publicAndOwn returns two conditions of which one holds exactly when c does. The first does not name the user, and has only
// such lists of the user's as every row is required to pass.
func publicAndOwn(c *query.Cond, required bool) (public, own *query.Cond) {
	isShared := func(c *query.Cond) bool {
		return !isPersonal(c) || required && c.FromAccess() && c.Claims&query.FromSubject == 0
	}
	switch {
	case isShared(c):
		return c, query.Never
	case c.Op == query.And:
		personal := slices.DeleteFunc(slices.Clone(c.Parts), isShared)
		shared := query.Combine(query.And, slices.DeleteFunc(slices.Clone(c.Parts), func(part *query.Cond) bool { return !isShared(part) })...)
		public, own = query.Always, query.Never
		if len(personal) == 1 {
			public, own = publicAndOwn(personal[0], required)
		} else if len(personal) > 1 {
			break
		}
		return query.Combine(query.And, shared, public), query.Combine(query.And, shared, own)
	case c.Anywhere(func(c *query.Cond) bool { return c.Query != nil && !c.Rule }): // its evidence depends on all its parts
	case c.Op == query.Or:
		publics, owns := make([]*query.Cond, len(c.Parts)), make([]*query.Cond, len(c.Parts))
		for i, part := range c.Parts {
			publics[i], owns[i] = publicAndOwn(part, false)
		}
		return query.Combine(query.Or, publics...), query.Combine(query.Or, owns...)
	case c.Op == query.Exists:
		public, own = publicAndOwn(c.Query.Where, required)
		return query.NewExists(c.Op, true, c.Query, c.Query.On, public), query.NewExists(c.Op, true, c.Query, c.Query.On, own)
	}
	return query.Never, c
}
