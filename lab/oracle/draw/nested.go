package draw

import (
	"strings"

	"github.com/levada-sync/levada/lab/oracle/cases"
)

// This file has the tests of arrays' elements and of the parts of jsonb values: how they are drawn, what the reference
// makes of them, and their SQL.

// FirstNestedSeed is the first seed whose tables all have an array or a jsonb column, and whose tests are often of ranges in that.
const FirstNestedSeed = 4 << 32

func (a *author) testInside(c *cases.Column) any {
	if c.Type != "jsonb" {
		p := c.Element().Palette()
		operand := Pick[any](a.generator, a.vary(func() any { return a.values.listOf(p) }), []any{a.operand(c.Element())},
			[]any{a.operand(c.Element())}, object{"auth": p.Types[0] + "s"})
		return []any{c.Name, Pick(a.generator, "contains", "overlaps"), operand}
	}
	path := append([]any{c.Name}, cases.Items(Pick(a.generator, cases.JsonPaths...))...)
	op := Pick(a.generator, "=", "=", "!=", "<", ">=", "is", "is not", "in", "like", "ilike", "contains", "overlaps")
	if a.c.Seed >= FirstNestedSeed && a.chance(50) {
		op = Pick(a.generator, "<", "<=", ">", ">=")
	}
	switch {
	case op == "in" || cases.TakesElements(op):
		return []any{path, op, a.vary(func() any { return append([]any{}, some(a.generator, a.IntN(4), cases.JsonScalars)...) })}
	case strings.HasSuffix(op, "like"):
		return []any{path, op, a.vary(func() any { return Pick(a.generator, cases.Patterns...) })}
	case a.chance(10):
		return []any{path, op, object{"auth": Pick(a.generator, "sub", "text")}}
	default:
		return []any{path, op, a.vary(func() any { return Pick(a.generator, cases.JsonScalars...) })}
	}
}
