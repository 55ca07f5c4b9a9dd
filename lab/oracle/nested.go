package oracle

import (
	"encoding/json"
	"fmt"
	"math/big"
	"slices"
	"strings"
)

// This file has the tests of arrays' elements and of the parts of jsonb values: how they are drawn, what the reference
// makes of them, and their SQL.

// FirstNestedSeed is the first seed whose tables all have an array or a jsonb column, and whose tests are often of ranges in that.
const FirstNestedSeed = 4 << 32

func decoded(text string) (list []any) {
	must(decode([]byte(text), &list))
	return list
}

var (
	jsonValues = decoded(`[true, "x", {}, [], [1, "a", null, [2]], {"a": 1}, {"a": 1.50, "b": "a"}, {"a": "1", "b": null},
		{"a": 1.00000000000000001, "b": [1.0, 2, "a"]}, {"a": {"a": false, "b": "É\n"}}, {"a": [], "b": {"a": [2]}},
		{"a": -10, "b": "Ab"}]`)
	jsonScalars = decoded(`[1, 1.0, 1.5, 2, -10, "1", "a", "x", "Ab", "É\n", true, false, null]`)
	jsonPaths   = decoded(`[[], ["a"], ["a"], ["b"], ["b"], ["a", "a"], ["a", "b"], ["b", "a"]]`)
)

// printJSON writes a value as Postgres prints a jsonb, provided that the keys of each object are equally long.
func printJSON(v any) string {
	switch v := v.(type) {
	case []any:
		return "[" + joinMapped(v, printJSON) + "]"
	case object:
		return "{" + joinMapped(names(v), func(key string) string { return printJSON(key) + ": " + printJSON(v[key]) }) + "}"
	}
	return string(encode(v))
}

// subject splits what a test is about into its column and its path, and says whether the test looks inside the column.
func subject(test []any) (column any, path []any, inside bool) {
	if list := items(test[0]); list != nil {
		return list[0], list[1:], true
	}
	return test[0], nil, takesElements(test[1])
}

func takesElements(op any) bool { return op == "contains" || op == "overlaps" }

func (c *Column) element() *Column { return &Column{Type: strings.TrimSuffix(c.Type, "[]")} }

func (a *author) testInside(c *Column) any {
	if c.Type != "jsonb" {
		p := c.element().palette()
		operand := pick[any](a.generator, a.vary(func() any { return a.values.listOf(p) }), []any{a.operand(c.element())},
			[]any{a.operand(c.element())}, object{"auth": p.types[0] + "s"})
		return []any{c.Name, pick(a.generator, "contains", "overlaps"), operand}
	}
	path := append([]any{c.Name}, items(pick(a.generator, jsonPaths...))...)
	op := pick(a.generator, "=", "=", "!=", "<", ">=", "is", "is not", "in", "like", "ilike", "contains", "overlaps")
	if a.c.Seed >= FirstNestedSeed && a.chance(50) {
		op = pick(a.generator, "<", "<=", ">", ">=")
	}
	switch {
	case op == "in" || takesElements(op):
		return []any{path, op, a.vary(func() any { return append([]any{}, some(a.generator, a.IntN(4), jsonScalars)...) })}
	case strings.HasSuffix(op, "like"):
		return []any{path, op, a.vary(func() any { return pick(a.generator, patterns...) })}
	case a.chance(10):
		return []any{path, op, object{"auth": pick(a.generator, "sub", "text")}}
	default:
		return []any{path, op, a.vary(func() any { return pick(a.generator, jsonScalars...) })}
	}
}

// compareScalars reports false unless both are strings, or both are numbers.
func compareScalars(a, b any) (order int, ok bool) {
	if x, ok := a.(json.Number); ok {
		if y, ok := b.(json.Number); ok {
			p, _ := new(big.Rat).SetString(string(x))
			q, _ := new(big.Rat).SetString(string(y))
			return p.Cmp(q), true
		}
	}
	x, isText := a.(string)
	y, alsoText := b.(string)
	return strings.Compare(x, y), isText && alsoText
}

func sameScalar(have, want any) bool {
	order, ok := compareScalars(have, want)
	_, isBool := want.(bool)
	return ok && order == 0 || isBool && have == want
}

func (r *reference) testInside(column *Column, have any, path []any, op string, operand any) truth {
	for _, key := range path {
		have = fields(have)[key.(string)]
	}
	switch elements, isList := have.([]any); {
	case op == hasOtherType:
		return truthOf(column.Type == "jsonb" && r.hasOtherType(have, operand))
	case op == "in":
		some := no
		for _, v := range r.list(operand) {
			some = max(some, r.testInside(column, have, nil, "=", v))
		}
		return some
	case takesElements(op) && !isList:
		return unknown
	case takesElements(op):
		found := 0
		for _, v := range r.list(operand) {
			if slices.ContainsFunc(elements, func(e any) bool {
				return column.Type == "jsonb" && sameScalar(e, v) || column.Type != "jsonb" && r.test(column.element(), e, "=", v) == yes
			}) {
				found++
			}
		}
		return truthOf(op == "contains" && found == len(r.list(operand)) || op == "overlaps" && found > 0)
	}
	want := r.value(operand)
	order, comparable := compareScalars(have, want)
	switch {
	case op == "is" || op == "is not":
		return truthOf((sameScalar(have, want) || have == nil && want == nil) == (op == "is"))
	case have == nil || want == nil:
		return unknown
	case op == "=" || op == "!=":
		return truthOf(sameScalar(have, want) == (op == "="))
	case !comparable:
		return unknown
	case strings.HasSuffix(op, "like"):
		return r.test(column, have, op, want)
	}
	return truthOf(strings.Contains(op, [...]string{"<", "=", ">"}[order+1]))
}

func (t *translator) testInside(name string, column *Column, path []any, op string, operand any) string {
	if column.Type != "jsonb" && op == hasOtherType {
		return "false"
	}
	if column.Type != "jsonb" {
		wide := &Column{Type: column.element().palette().types[0] + "[]"}
		operator := map[string]string{"contains": " @> ", "overlaps": " && "}[op]
		return name + "::" + wide.Type + operator + literalSQL(wide, append([]any{}, t.list(operand)...))
	}
	for _, key := range path {
		name += " -> " + quoteText(key.(string))
	}
	name = "nullif(" + name + ", 'null')"
	switch {
	case op == hasOtherType:
		return t.hasOtherType(name, operand)
	case takesElements(op):
		return fmt.Sprintf("CASE WHEN jsonb_typeof(%s) = 'array' THEN coalesce(%[1]s @> %s (%s), false) END", name,
			map[string]string{"contains": "ALL", "overlaps": "ANY"}[op], literalSQL(&Column{Type: "jsonb[]"}, append([]any{}, t.list(operand)...)))
	case strings.HasSuffix(op, "like"):
		text := fmt.Sprintf("(CASE WHEN jsonb_typeof(%s) = 'string' THEN %[1]s #>> '{}' END)", name)
		return t.test(text, &Column{Type: "text"}, op, operand)
	case op[0] == '<' || op[0] == '>':
		// This is what a comparison means in SQL's own path language, but for booleans, which that orders too.
		return fmt.Sprintf("CASE WHEN jsonb_typeof(%s) IN ('string', 'number') AND %s IS NOT NULL "+
			"THEN jsonb_path_match(%[1]s, 'strict $ %[3]s $v', jsonb_build_object('v', %[2]s)) END",
			name, literalSQL(column, t.value(operand)), op)
	}
	return t.test(name, column, op, operand)
}
