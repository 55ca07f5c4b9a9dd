package draw

import (
	"slices"

	"github.com/levada-sync/levada/lab/oracle/cases"
)

// The answer of an aggregate is written as its value, such as "3" or "null". With groups, each is written with its
// columns first: "open,7=3 closed,7=1".

// FirstAggregateSeed is the first seed whose case has aggregates. Earlier seeds have none.
const FirstAggregateSeed = 1 << 32

// aggregates turns some of the case's queries and relations into aggregates.
func (g *generator) aggregates() {
	for _, q := range g.c.Queries {
		g.aggregate(q)
	}
}

func (g *generator) aggregate(q object) {
	t, related := g.c.Table(q["from"]), cases.Fields(q["related"])
	columnsOf := func(types ...string) (columns []any) {
		for _, c := range t.Columns {
			if c.Ordered() && slices.Contains(types, c.Palette().Types[0]) {
				columns = append(columns, c.Name)
			}
		}
		return columns
	}
	manySpellings := func(name string) bool {
		return slices.Contains([]string{"float8", "numeric", "citext", "interval"}, t.Column(name).Palette().Types[0])
	}
	if q["via"] != nil || slices.ContainsFunc(cases.Names(cases.Fields(q["on"])), manySpellings) ||
		g.chance(25) || related != nil && g.chance(80) {
		for _, name := range cases.Names(related) {
			g.aggregate(cases.Fields(related[name]))
		}
		return
	}
	delete(q, "related")
	delete(q, "assert")
	function := Pick(g, "count", "count", "count", "sum", "sum", "avg", "min", "max")
	columns := columnsOf(map[string][]string{
		"sum": {"int8", "numeric"}, "avg": {"int8"}, "min": {"int8", "text", "mood"}, "max": {"int8", "text", "mood"},
	}[function]...)
	if q["aggregate"] = []any{"count"}; columns != nil {
		q["aggregate"] = []any{function, Pick(g, columns...)}
	}
	if groupable := columnsOf("int8", "text", "mood", "bool", "uuid"); g.chance(35) && groupable != nil {
		q["group"] = []any{Pick(g, groupable...)}
		if second := Pick(g, groupable...); second != cases.Items(q["group"])[0] && g.chance(30) {
			q["group"] = append(cases.Items(q["group"]), second)
		}
	}
	if columns != nil || q["group"] != nil || g.chance(30) {
		delete(q, "limit")
	}
}
