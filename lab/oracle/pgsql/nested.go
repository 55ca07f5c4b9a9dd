package pgsql

import (
	"fmt"
	"strings"

	"github.com/levada-sync/levada/lab/oracle/cases"
)

func (t *Translator) testInside(name string, column *cases.Column, path []any, op string, operand any) string {
	if column.Type != "jsonb" && op == cases.HasOtherType {
		return "false"
	}
	if column.Type != "jsonb" {
		wide := &cases.Column{Type: column.Element().Palette().Types[0] + "[]"}
		operator := map[string]string{"contains": " @> ", "overlaps": " && "}[op]
		return name + "::" + wide.Type + operator + literalSQL(wide, append([]any{}, t.List(operand)...))
	}
	for _, key := range path {
		name += " -> " + quoteText(key.(string))
	}
	name = "nullif(" + name + ", 'null')"
	switch {
	case op == cases.HasOtherType:
		return t.hasOtherType(name, operand)
	case cases.TakesElements(op):
		return fmt.Sprintf("CASE WHEN jsonb_typeof(%s) = 'array' THEN coalesce(%[1]s @> %s (%s), false) END", name,
			map[string]string{"contains": "ALL", "overlaps": "ANY"}[op],
			literalSQL(&cases.Column{Type: "jsonb[]"}, append([]any{}, t.List(operand)...)))
	case strings.HasSuffix(op, "like"):
		text := fmt.Sprintf("(CASE WHEN jsonb_typeof(%s) = 'string' THEN %[1]s #>> '{}' END)", name)
		return t.Test(text, &cases.Column{Type: "text"}, op, operand)
	case op[0] == '<' || op[0] == '>':
		// This is what a comparison means in SQL's own path language, but for booleans, which that orders too.
		return fmt.Sprintf("CASE WHEN jsonb_typeof(%s) IN ('string', 'number') AND %s IS NOT NULL "+
			"THEN jsonb_path_match(%[1]s, 'strict $ %[3]s $v', jsonb_build_object('v', %[2]s)) END",
			name, literalSQL(column, t.Value(operand)), op)
	}
	return t.Test(name, column, op, operand)
}
