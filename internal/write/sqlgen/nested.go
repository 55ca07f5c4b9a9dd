package sqlgen

import (
	"slices"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
)

// nested adds a test of the inside of an array or of a jsonb value.
func (b *sqlBuilder) nested(c *query.Cond, s subject) {
	op, t, part := c.Nested.Op, s.table.Type(c.Column), s.column(c.Column)
	all := op == query.Contains || op == query.NotContains
	if op == query.NotContains || op == query.NotOverlaps || op == query.LacksType {
		b.add("NOT ")
	}
	if t.Kind == row.Array {
		if t.Elem.Kind == row.Int {
			part += "::int8[]" // as its operands are
		}
		// The CASE gives the operands the column's type. Without one, ltree[] would meet an operator of ltree's own.
		b.add(part, builtin(map[bool]string{true: "@>", false: "&&"}[all]),
			"CASE WHEN false THEN ", part, " ELSE ", b.operands(t.Elem, c.Values()), " END")
		return
	}
	for _, key := range c.Nested.Path {
		part += builtin("->") + b.arg(append([]byte{}, key...)) + "::text"
	}
	part = "(CASE WHEN " + part + ne + "'null'::jsonb THEN " + part + " END)"
	when := func(kind, then string) string {
		return "(CASE WHEN pg_catalog.jsonb_typeof(" + part + ")" + eq + "'" + kind + "' THEN " + then + " END)"
	}
	if op == query.HasType || op == query.LacksType {
		list := "coalesce(" + when("array", part) + ", pg_catalog.jsonb_build_array(" + part + "))"
		b.add("EXISTS (SELECT FROM pg_catalog.jsonb_array_elements(", list, ") elements(element) WHERE ",
			toJSONB("pg_catalog.jsonb_typeof(elements.element)"), eq, "ANY(", b.operands(row.Scalar, c.Values()), "::jsonb[]))")
		return
	}
	if op.TakesElements() {
		quantifier := map[bool]string{true: "ALL(", false: "ANY("}[all]
		b.add(when("array", "coalesce("+part+builtin("@>")+quantifier+b.operands(row.Scalar, c.Values())+"::jsonb[]), false)"))
		return
	}
	// What remains is an ordinary test, of a table whose only column is the part.
	test, of := query.Cond{Op: op}.With(c.Values()...), row.Scalar
	if !slices.Contains([]query.Op{query.Equal, query.NotEqual, query.In, query.NotIn, query.IsNull, query.NotNull}, op) {
		var value row.Cell
		switch of, value = row.Unwrap(c.Values()[0]); {
		case of == nil:
			b.add(when("boolean", "false")) // booleans have no order
			return
		case of.Kind == row.Text:
			part = when("string", part+builtin("#>>")+"'{}'")
		default:
			part = when("number", part+"::numeric")
		}
		test = test.With(value)
	}
	b.test(test, subject{table: &row.Table{Columns: []row.Column{{Type: *of}}}, values: []string{part}})
}
