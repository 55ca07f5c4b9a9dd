package draw

import (
	"slices"

	"github.com/levada-sync/levada/lab/oracle/cases"
)

// This file has the rules that compare a claim with a part of a jsonb value, which may have another type than the claim.

// FirstJSONClaimSeed is the first seed whose rules mostly do that. The last comes before FirstLagSeed.
const FirstJSONClaimSeed = FirstNestedSeed + 1<<31

// ruleByJSON puts such a comparison under any mixture of negations and subqueries.
func (a *author) ruleByJSON(t *cases.Table, depth int) any {
	column := slices.IndexFunc(t.Columns, func(c cases.Column) bool { return c.Type == "jsonb" })
	switch n := a.IntN(100); {
	case depth > 0 && n < 35:
		return object{"not": a.ruleByJSON(t, depth-1)}
	case depth > 0 && (n < 60 || column < 0):
		other := Pick(a.generator, a.c.Tables...)
		exists := object{"exists": object{"from": other.Name, "where": a.ruleByJSON(other, depth-1)}}
		return Pick(a.generator, exists, object{"not": exists})
	case depth > 0 && n < 70:
		return object{Pick(a.generator, "and", "or"): []any{a.ruleByJSON(t, depth-1), a.ruleByJSON(t, depth-1)}}
	case column < 0:
		return a.chance(50)
	}
	path := append([]any{t.Columns[column].Name}, cases.Items(Pick(a.generator, cases.JsonPaths...))...)
	claim := object{"auth": Pick(a.generator, "sub", "sub", "text")}
	op := Pick(a.generator, "=", "!=", "<", ">=", "is", "is not", "in", "contains", "overlaps")
	if op == "in" || cases.TakesElements(op) {
		return []any{path, op, Pick[any](a.generator, claim, object{"auth": "texts"}, []any{claim, "a", true})}
	}
	return []any{path, op, claim}
}
