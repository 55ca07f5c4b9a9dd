package compile

import (
	"cmp"
	"encoding/json"
	"maps"
	"slices"
	"strings"

	"github.com/levada-sync/levada/internal/query"
)

// Grounds returns the memberships and the claims by which the schema's rules grant rows. Those that more rules use come first.
// It parses every read rule.
func (c *Compiler) Grounds() ([]query.Membership, []query.ClaimUse) {
	memberships, claims, uses := map[query.Membership]int{}, map[string]int{}, map[string]query.ClaimUse{}
	for _, t := range c.schema.Tables {
		if rule := c.rules.ReadRule(t); rule != nil {
			rule.Grounds(func(m query.Membership) { memberships[m]++ }, func(use query.ClaimUse) {
				claims[use.Name]++
				uses[use.Name] = use
			})
		}
	}
	return slices.SortedFunc(maps.Keys(memberships), func(a, b query.Membership) int {
			return cmp.Or(memberships[b]-memberships[a], strings.Compare(a.Table.Name, b.Table.Name),
				a.Circle-b.Circle, a.User-b.User, strings.Compare(a.Claim, b.Claim))
		}), slices.SortedFunc(maps.Values(uses), func(a, b query.ClaimUse) int {
			return cmp.Or(claims[b.Name]-claims[a.Name], strings.Compare(a.Name, b.Name))
		})
}

// Circles returns a request whose one form is a ValueSet of a user's values in a membership. Unlike a gate, it is itself under
// the read rules, so it gathers nothing that the user may not read.
func (c *Compiler) Circles(m query.Membership) (Request, error) {
	user, circle := m.Table.Columns[m.User].Name, m.Table.Columns[m.Circle].Name
	text, _ := json.Marshal(map[string]any{"from": m.Table.Name, "where": map[string]any{"and": [][]any{
		{user, "=", map[string]string{"auth": m.Claim}},
		{circle, "is not", nil}, // a test brings in the rule of the column's family, and is refused for a secret
	}}})
	parsed, err := query.Parse(c.schema, text)
	if err == nil {
		err = c.rules.Allow(parsed)
	}
	return Request{template: &template{Template: parsed, compiler: c, gather: &m.Circle}}, err
}

func (c *compilation) gathered(q *query.Query, column int) *outcome {
	set := query.Query{Table: q.Table, Where: q.Where, Order: q.Table.Indexes[0].Order, Limit: query.NoLimit, Families: q.Families}
	return &outcome{own: []openForm{c.form(ValueSet, []*query.Query{&set}, column)}}
}
