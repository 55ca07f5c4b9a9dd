package pgsql

import (
	"fmt"
	"slices"
	"strings"

	"github.com/levada-sync/levada/lab/oracle/cases"
)

// from returns a query's table, with its computed columns.
func (t *Translator) from(q object) string {
	table, columns := t.Table(q["from"]), "*"
	if q["computed"] == nil {
		return quoteName(table.Name)
	}
	for _, name := range cases.Names(cases.Fields(q["computed"])) {
		column := cases.Fields(cases.Fields(q["computed"])[name])
		columns += ", " + ExpressionSQL(table, column["expr"], t.Value(column["zone"])) + " AS " + quoteName(name)
	}
	return fmt.Sprintf("(SELECT %s FROM %s)", columns, quoteName(table.Name))
}

// ExpressionSQL is the table in docs/expressions.md.
func ExpressionSQL(t *cases.Table, expr, zone any) string {
	sql := expression{t, zone}.sql(expr, nil)
	if t.TypeOf(expr).Type == "numeric" {
		return "trim_scale(" + sql + ")"
	}
	return sql
}

type expression struct {
	table *cases.Table
	zone  any
}

var numeric = &cases.Column{Type: "numeric"}

func short(number string) string {
	return fmt.Sprintf("(CASE WHEN length((%s)::text) <= 100 THEN %[1]s END)", number)
}

// sql takes the type that a constant has.
func (e expression) sql(expr any, constant *cases.Column) string {
	words := cases.Items(expr)
	if words == nil {
		return literalSQL(constant, expr)
	}
	number := func(i int) string { return e.sql(words[i], numeric) + "::numeric" }
	switch name := words[0].(string); {
	case name == "col" && e.table.Column(words[1]).Type == "numeric":
		return short(quoteName(words[1].(string)))
	case name == "col":
		return quoteName(words[1].(string))
	case name == "/":
		return fmt.Sprintf("(%s / nullif(%s, 0))", number(1), number(2))
	case strings.Contains("+-*", name):
		return fmt.Sprintf("(%s %s %s)", number(1), name, number(2))
	case name == "round":
		return fmt.Sprintf("round(%s, %s)", number(1), words[2])
	case name == "coalesce":
		first := e.table.TypeOf(words[1])
		return "coalesce(" + cases.JoinMapped(words[1:], func(arg any) string { return e.sql(arg, &first) }) + ")"
	case slices.Contains(cases.Units, words[0]):
		time := e.sql(words[1], nil)
		local := time + "::timestamp"
		if e.table.TypeOf(words[1]).Type == "timestamptz" {
			local = fmt.Sprintf("timezone(%s, %s)", literalSQL(&cases.Column{Type: "text"}, e.zone), time)
		}
		return fmt.Sprintf("(CASE WHEN %s >= '0001-01-01 00:00Z' AND %[1]s < '10000-01-01 00:00Z' OR NOT isfinite(%[1]s) "+
			"THEN date_trunc('%s', %s)::date END)", time, name, local)
	}
	part := e.sql(words[1], nil)
	for _, key := range words[2:] {
		part += " -> " + quoteText(key.(string))
	}
	as := map[any][2]string{
		"number": {"number", short("trim_scale((" + part + ")::numeric)")}, "text": {"string", part + " #>> '{}'"},
		"boolean": {"boolean", "(" + part + ")::boolean"},
	}[words[0]]
	return fmt.Sprintf("(CASE WHEN jsonb_typeof(%s) = '%s' THEN %s END)", part, as[0], as[1])
}
