package cases

import (
	"cmp"
	"fmt"
	"math/big"
	"slices"
	"strings"
)

// Units are the functions that give the first day of a span of time.
var Units = []any{"day", "week", "month", "quarter", "year"}

// TableOf returns a query's table, with its computed columns.
func (c *Case) TableOf(q object) *Table {
	t := c.Table(q["from"])
	if q["computed"] == nil {
		return t
	}
	wide := *t
	for _, name := range Names(Fields(q["computed"])) {
		column := t.TypeOf(Fields(Fields(q["computed"])[name])["expr"])
		column.Name, column.Nullable, column.Computed = name, true, true
		wide.Columns = append(slices.Clip(wide.Columns), column)
	}
	return &wide
}

// TypeOf returns a column that has the type of an expression.
func (t *Table) TypeOf(expr any) Column {
	switch words := Items(expr); {
	case words == nil:
	case words[0] == "col":
		return *t.Column(words[1])
	case words[0] == "coalesce":
		return t.TypeOf(words[1])
	case words[0] == "text":
		return Column{Type: "varchar"} // which has the database's collation
	case words[0] == "boolean":
		return Column{Type: "bool"}
	case slices.Contains(Units, words[0]):
		return Column{Type: "date"}
	}
	return Column{Type: "numeric"}
}

// ComputedFrom returns the columns that a query's expressions name.
func ComputedFrom(q object) (columns []any) {
	var visit func(expr any)
	visit = func(expr any) {
		for i, word := range Items(expr) {
			if visit(word); i == 1 && Items(expr)[0] == "col" {
				columns = append(columns, word)
			}
		}
	}
	for _, column := range Fields(q["computed"]) {
		visit(Fields(column)["expr"])
	}
	return columns
}

// ZonesOf returns the time zones that a query names at any depth, in lower case.
func (b Binding) ZonesOf(q any) (names []string) {
	if name, ok := b.Value(Fields(q)["zone"]).(string); ok {
		names = append(names, strings.ToLower(name))
	}
	for _, part := range Fields(q) {
		names = append(names, b.ZonesOf(part)...)
	}
	for _, part := range Items(q) {
		names = append(names, b.ZonesOf(part)...)
	}
	return names
}

// compareComputed is for the values that may be in no palette. It reports false for the others.
func (c *Column) compareComputed(a, b any) (order int, ok bool) {
	if !c.Computed {
		return 0, false
	} else if a == nil || b == nil {
		return strings.Compare(fmt.Sprint(a == nil), fmt.Sprint(b == nil)), true
	}
	x, y := fmt.Sprint(a), fmt.Sprint(b)
	switch c.Type {
	case "date", "varchar":
		return strings.Compare(x, y), true
	case "numeric":
		beyond := map[string]int{"-Infinity": -1, "Infinity": 1, "NaN": 2}
		if beyond[x] != 0 || beyond[y] != 0 {
			return cmp.Compare(beyond[x], beyond[y]), true
		}
		m, _ := new(big.Rat).SetString(x)
		n, _ := new(big.Rat).SetString(y)
		return m.Cmp(n), true
	}
	return 0, false
}
