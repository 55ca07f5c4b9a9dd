package cases

import "maps"

// HasOtherType is a test that only the oracle has. It holds if a part, or an element of it, is a string, a number or a
// boolean, and one of the listed values is not of that type. It is never unknown.
const HasOtherType = "has another type than"

// AsRule returns a condition that means in SQL what a rule means for these claims.
func (b Binding) AsRule(rule any) any { return b.denyOtherTypes(b.failClosed(rule, false), false) }

// denyOtherTypes gives each test of a jsonb part and a claim the value that denies, for a row in which their types differ.
// A list may still grant by those of its elements that do match.
func (b Binding) denyOtherTypes(rule any, negated bool) any {
	switch c := Fields(rule); {
	case c["not"] != nil:
		return object{"not": b.denyOtherTypes(c["not"], !negated)}
	case c["exists"] != nil:
		q := maps.Clone(Fields(c["exists"]))
		q["where"] = b.denyOtherTypes(Where(q), negated)
		return object{"exists": q}
	case c != nil:
		word, parts := Names(c)[0], []any{}
		for _, part := range Items(c[word]) {
			parts = append(parts, b.denyOtherTypes(part, negated))
		}
		return object{word: parts}
	}
	test := Items(rule)
	if test == nil || test[1] == "search" {
		return rule
	}
	claims := []any{}
	for _, operand := range append([]any{test[2]}, Items(test[2])...) {
		if Fields(operand)["auth"] != nil {
			claims = append(claims, b.List(operand)...)
		}
	}
	column, path, inside := Subject(test)
	differs := []any{append([]any{column}, path...), HasOtherType, claims}
	switch {
	case !inside || len(claims) == 0:
		return rule
	case negated:
		return object{"or": []any{rule, differs}}
	case test[1] == "in" || TakesElements(test[1]):
		return rule
	}
	return object{"and": []any{rule, object{"not": differs}}}
}
