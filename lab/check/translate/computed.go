package translate

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/levada-sync/levada/lab/check/pgdata"
)

// This file is docs/expressions.md.

// computed is one of a query's computed columns.
type computed struct {
	Expr expression
	Zone json.RawMessage
}

// expression is a function with its arguments, or else a literal.
type expression struct {
	function string
	args     []expression
	literal  json.RawMessage
}

func (e *expression) UnmarshalJSON(data []byte) error {
	if data[0] != '[' {
		e.literal = slices.Clone(data)
		return nil
	} else if err := json.Unmarshal(data, &e.args); err != nil || len(e.args) < 2 {
		return fmt.Errorf("%s is not an expression", data)
	}
	e.function, e.args = e.args[0].text(), e.args[1:]
	return nil
}

func (e expression) text() (text string) {
	_ = json.Unmarshal(e.literal, &text) // a node refuses anything else
	return text
}

func (e expression) columns() (names []string) {
	if e.function == "col" {
		return []string{e.args[0].text()}
	}
	for _, arg := range e.args {
		names = append(names, arg.columns()...)
	}
	return names
}

// Stored returns the stored columns on which some of a query's columns depend.
func (q *Query) Stored(names ...string) (stored []string) {
	for _, name := range names {
		if c, ok := q.Computed[name]; ok {
			stored = append(stored, c.Expr.columns()...)
		} else {
			stored = append(stored, name)
		}
	}
	return stored
}

func (q *Query) computedFrom() []string { return q.Stored(slices.Sorted(maps.Keys(q.Computed))...) }

var (
	numericType = &pgdata.Type{Kind: "numeric", Name: "numeric", SQL: "numeric"}
	dateType    = &pgdata.Type{Kind: "date", Name: "date", SQL: "date"}
	resultTypes = map[string]*pgdata.Type{
		"day": dateType, "week": dateType, "month": dateType, "quarter": dateType, "year": dateType,
		"text": patternType, "boolean": {Kind: "bool", Name: "bool", SQL: "bool"},
	}
)

func (e expression) typeIn(t *pgdata.Table) *pgdata.Type {
	switch {
	case e.function == "coalesce":
		return e.args[0].typeIn(t)
	case e.function == "col" && t.Called(e.args[0].text()) >= 0:
		return t.Columns[t.Called(e.args[0].text())].Type
	}
	return cmp.Or(resultTypes[e.function], numericType)
}

// TypeOf returns the type of a stored or a computed column of a query's table.
func (q *Query) TypeOf(t *pgdata.Table, name string) *pgdata.Type {
	if c, ok := q.Computed[name]; ok {
		return c.Expr.typeIn(t)
	} else if t.Called(name) < 0 {
		return nil
	}
	return t.Columns[t.Called(name)].Type
}

// rows is Source for the table of a query.
func (x *Translation) rows(q *Query, raw bool) Source {
	s := x.Source(q.From, raw)
	s.computed = q.Computed
	return s
}

// column returns a stored or a computed column, and its SQL.
func (x *Translation) column(s Source, name string) (*pgdata.Column, string) {
	if c, ok := s.computed[name]; ok {
		of, sql := c.Expr.typeIn(s.Table), x.expression(c.Expr, c.Zone, s, nil)
		if of.Kind == "numeric" {
			sql = "trim_scale(" + sql + ")"
		}
		return &pgdata.Column{Name: name, Type: of}, sql
	}
	c, err := s.Table.ColumnCalled(name)
	if err != nil {
		x.Fail(err)
		c = &pgdata.Column{Type: &pgdata.Type{Kind: "text"}}
	}
	return c, s.Alias + "." + c.SQL()
}

// expression takes the type that a literal has.
func (x *Translation) expression(e expression, zone json.RawMessage, s Source, as *pgdata.Type) string {
	short := func(number string) string {
		return fmt.Sprintf("(CASE WHEN length(%s::text) <= 100 THEN %[1]s END)", number)
	}
	if e.literal != nil {
		sql, _ := x.value(cmp.Or(as, numericType), e.literal)
		return sql
	} else if e.function == "col" {
		c, sql := x.column(Source{Table: s.Table, Alias: s.Alias}, e.args[0].text())
		if c.Type.Kind == "numeric" {
			return short(sql)
		}
		return sql
	}
	of := e.typeIn(s.Table)
	arg := func(i int) string { return x.expression(e.args[min(i, len(e.args)-1)], zone, s, of) }
	switch e.function {
	case "+", "-", "*":
		return fmt.Sprintf("(%s::numeric %s %s::numeric)", arg(0), e.function, arg(1))
	case "/":
		return fmt.Sprintf("(%s::numeric / nullif(%s::numeric, 0))", arg(0), arg(1))
	case "round":
		return fmt.Sprintf("round(%s::numeric, %s::int)", arg(0), arg(1))
	case "coalesce":
		args := make([]string, len(e.args))
		for i := range args {
			args[i] = arg(i)
		}
		return "coalesce(" + strings.Join(args, ", ") + ")"
	case "number", "text", "boolean":
		part := arg(0)
		for _, key := range e.args[1:] {
			part = "(" + part + " -> " + pgdata.Quote(key.text()) + ")"
		}
		value := map[string]string{"number": short("trim_scale(" + part + "::numeric)"), "text": part + " #>> '{}'", "boolean": part + "::bool"}
		kind := strings.Replace(e.function, "text", "string", 1)
		return fmt.Sprintf("(CASE WHEN jsonb_typeof(%s) = '%s' THEN %s END)", part, kind, value[e.function])
	}
	local := arg(0) + "::timestamp"
	if e.args[0].typeIn(s.Table).Name == "timestamptz" {
		name, _ := x.value(patternType, zone)
		local = fmt.Sprintf("timezone(%s, %s)", name, arg(0))
	}
	return fmt.Sprintf("(CASE WHEN %s >= '0001-01-01 00:00Z' AND %[1]s < '10000-01-01 00:00Z' OR NOT isfinite(%[1]s) "+
		"THEN date_trunc(%s, %s)::date END)", arg(0), pgdata.Quote(e.function), local)
}

// Zones returns the time zones that a query names at any depth, in lower case.
func (x *Translation) Zones(q *Query) (names []string) {
	for _, c := range q.Computed {
		literal, _ := x.resolve(nil, c.Zone)
		if name := (expression{literal: literal}).text(); name != "" {
			names = append(names, strings.ToLower(name))
		}
	}
	for _, related := range q.Related {
		names = append(names, x.Zones(related)...)
	}
	for tests := []*condition{q.Where}; len(tests) > 0; tests = tests[1:] {
		if c := tests[0]; c != nil {
			if tests = append(tests, c.branches...); c.form == formExists {
				names = append(names, x.Zones(c.query)...)
			}
		}
	}
	return names
}
