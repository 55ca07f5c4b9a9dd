package oracle

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// This file has the rules that compare a claim with a part of a jsonb value, which may have another type than the claim.

// FirstJSONClaimSeed is the first seed whose rules mostly do that. The last comes before FirstLagSeed.
const FirstJSONClaimSeed = FirstNestedSeed + 1<<31

// hasOtherType is a test that only the oracle has. It holds if a part, or an element of it, is a string, a number or a
// boolean, and one of the listed values is not of that type. It is never unknown.
const hasOtherType = "has another type than"

// ruleByJSON puts such a comparison under any mixture of negations and subqueries.
func (a *author) ruleByJSON(t *Table, depth int) any {
	column := slices.IndexFunc(t.Columns, func(c Column) bool { return c.Type == "jsonb" })
	switch n := a.IntN(100); {
	case depth > 0 && n < 35:
		return object{"not": a.ruleByJSON(t, depth-1)}
	case depth > 0 && (n < 60 || column < 0):
		other := pick(a.generator, a.c.Tables...)
		exists := object{"exists": object{"from": other.Name, "where": a.ruleByJSON(other, depth-1)}}
		return pick(a.generator, exists, object{"not": exists})
	case depth > 0 && n < 70:
		return object{pick(a.generator, "and", "or"): []any{a.ruleByJSON(t, depth-1), a.ruleByJSON(t, depth-1)}}
	case column < 0:
		return a.chance(50)
	}
	path := append([]any{t.Columns[column].Name}, items(pick(a.generator, jsonPaths...))...)
	claim := object{"auth": pick(a.generator, "sub", "sub", "text")}
	op := pick(a.generator, "=", "!=", "<", ">=", "is", "is not", "in", "contains", "overlaps")
	if op == "in" || takesElements(op) {
		return []any{path, op, pick[any](a.generator, claim, object{"auth": "texts"}, []any{claim, "a", true})}
	}
	return []any{path, op, claim}
}

// asRule returns a condition that means in SQL what a rule means for these claims.
func (b binding) asRule(rule any) any { return b.denyOtherTypes(b.failClosed(rule, false), false) }

// denyOtherTypes gives each test of a jsonb part and a claim the value that denies, for a row in which their types differ.
// A list may still grant by those of its elements that do match.
func (b binding) denyOtherTypes(rule any, negated bool) any {
	switch c := fields(rule); {
	case c["not"] != nil:
		return object{"not": b.denyOtherTypes(c["not"], !negated)}
	case c["exists"] != nil:
		q := maps.Clone(fields(c["exists"]))
		q["where"] = b.denyOtherTypes(where(q), negated)
		return object{"exists": q}
	case c != nil:
		word, parts := names(c)[0], []any{}
		for _, part := range items(c[word]) {
			parts = append(parts, b.denyOtherTypes(part, negated))
		}
		return object{word: parts}
	}
	test := items(rule)
	if test == nil || test[1] == "search" {
		return rule
	}
	claims := []any{}
	for _, operand := range append([]any{test[2]}, items(test[2])...) {
		if fields(operand)["auth"] != nil {
			claims = append(claims, b.list(operand)...)
		}
	}
	column, path, inside := subject(test)
	differs := []any{append([]any{column}, path...), hasOtherType, claims}
	switch {
	case !inside || len(claims) == 0:
		return rule
	case negated:
		return object{"or": []any{rule, differs}}
	case test[1] == "in" || takesElements(test[1]):
		return rule
	}
	return object{"and": []any{rule, object{"not": differs}}}
}

// scalarType is what jsonb_typeof says of a string, a number or a boolean, and otherwise empty.
func scalarType(v any) string {
	switch v.(type) {
	case string:
		return "string"
	case json.Number:
		return "number"
	case bool:
		return "boolean"
	}
	return ""
}

func (r *reference) hasOtherType(part, values any) bool {
	return slices.ContainsFunc(append([]any{part}, items(part)...), func(have any) bool {
		differs := func(v any) bool { return scalarType(v) != scalarType(have) }
		return scalarType(have) != "" && slices.ContainsFunc(items(values), differs)
	})
}

func (t *translator) hasOtherType(part string, values any) string {
	tests := []string{"false"}
	for _, v := range items(values) {
		tests = append(tests, "jsonb_typeof(e) IS DISTINCT FROM jsonb_typeof("+literalSQL(&Column{Type: "jsonb"}, v)+")")
	}
	return fmt.Sprintf("EXISTS (SELECT FROM jsonb_path_query(%s, 'lax $[*]') e "+
		"WHERE jsonb_typeof(e) IN ('string', 'number', 'boolean') AND (%s))", part, strings.Join(tests, " OR "))
}
