package oracle

import (
	"cmp"
	"fmt"
	"math"
	"math/big"
	"slices"
	"strconv"
	"strings"

	"github.com/levada-sync/levada/client/replica"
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
	t, related := g.c.table(q["from"]), fields(q["related"])
	columnsOf := func(types ...string) (columns []any) {
		for _, c := range t.Columns {
			if c.ordered() && slices.Contains(types, c.palette().types[0]) {
				columns = append(columns, c.Name)
			}
		}
		return columns
	}
	manySpellings := func(name string) bool {
		return slices.Contains([]string{"float8", "numeric", "citext", "interval"}, t.column(name).palette().types[0])
	}
	if q["via"] != nil || slices.ContainsFunc(names(fields(q["on"])), manySpellings) || g.chance(25) || related != nil && g.chance(80) {
		for _, name := range names(related) {
			g.aggregate(fields(related[name]))
		}
		return
	}
	delete(q, "related")
	function := pick(g, "count", "count", "count", "sum", "sum", "avg", "min", "max")
	columns := columnsOf(map[string][]string{
		"sum": {"int8", "numeric"}, "avg": {"int8"}, "min": {"int8", "text", "mood"}, "max": {"int8", "text", "mood"},
	}[function]...)
	if q["aggregate"] = []any{"count"}; columns != nil {
		q["aggregate"] = []any{function, pick(g, columns...)}
	}
	if groupable := columnsOf("int8", "text", "mood", "bool", "uuid"); g.chance(35) && groupable != nil {
		q["group"] = []any{pick(g, groupable...)}
		if second := pick(g, groupable...); second != items(q["group"])[0] && g.chance(30) {
			q["group"] = append(items(q["group"]), second)
		}
	}
	if columns != nil || q["group"] != nil || g.chance(30) {
		delete(q, "limit")
	}
}

func hasAggregate(q object) bool {
	related := fields(q["related"])
	return q["aggregate"] != nil || slices.ContainsFunc(names(related), func(name string) bool { return hasAggregate(fields(related[name])) })
}

// spell writes a large float with all its digits, since Go and Postgres may shorten one differently.
func spell(v any) string {
	if f, ok := v.(float64); ok && math.Abs(f) >= 1<<53 {
		return strconv.FormatFloat(f, 'f', 0, 64)
	} else if ok {
		return strconv.FormatFloat(f, 'f', -1, 64)
	}
	return fmt.Sprint(cmp.Or[any](v, "null"))
}

func spellGroup(columns []string, value string) string {
	if len(columns) == 0 {
		return value
	}
	return strings.Join(columns, ",") + "=" + value
}

// renderAggregate writes one row of a client's answer.
func renderAggregate(r replica.Row) string {
	var texts []string
	for _, name := range r.Columns() {
		texts = append(texts, spell(r.Get(name)))
	}
	return spellGroup(texts[:len(texts)-1], texts[len(texts)-1])
}

func (r *reference) aggregate(q object, parent *record) string {
	t, rows := r.table(q["from"]), slices.Clone(r.results(q, parent))
	if q["group"] == nil {
		return fold(t, items(q["aggregate"]), rows)
	}
	var order []sorting
	for _, name := range items(q["group"]) {
		order = append(order, sorting{column: t.column(name)})
	}
	compare := func(a, b *record) int { return compareBy(order, a.values, b.values) }
	slices.SortFunc(rows, compare)
	var groups []string
	for n := 0; len(rows) > 0; rows, n = rows[n:], 0 {
		for n < len(rows) && compare(rows[0], rows[n]) == 0 {
			n++
		}
		var columns []string
		for _, s := range order {
			columns = append(columns, spell(rows[0].values[s.column.Name]))
		}
		groups = append(groups, spellGroup(columns, fold(t, items(q["aggregate"]), rows[:n])))
	}
	return strings.Join(groups, " ")
}

func fold(t *Table, aggregate []any, rows []*record) string {
	if aggregate[0] == "count" {
		return fmt.Sprint(len(rows))
	}
	column, sum, special := t.column(aggregate[1]), new(big.Rat), ""
	var values []any
	for _, r := range rows {
		if v := r.values[column.Name]; v != nil {
			values = append(values, v)
		}
	}
	switch {
	case values == nil:
		return "null"
	case aggregate[0] == "min":
		return spell(slices.MinFunc(values, column.compare))
	case aggregate[0] == "max":
		return spell(slices.MaxFunc(values, column.compare))
	}
	for _, v := range values {
		if term, ok := new(big.Rat).SetString(spell(v)); ok {
			sum.Add(sum, term)
		} else {
			special = max(special, spell(v)) // the palette has "-Infinity" and "NaN"
		}
	}
	if total, _ := sum.Float64(); aggregate[0] == "avg" && column.Type != "int8" {
		return spell(total / float64(len(values)))
	} else if aggregate[0] == "avg" { // Postgres keeps 16 digits after the first group of four, or 20 if that may be 0
		groups := (len(new(big.Int).Abs(sum.Num()).String()) - 1) / 4
		first := new(big.Int).Quo(sum.Num(), new(big.Int).Exp(big.NewInt(10_000), big.NewInt(int64(groups)), nil))
		if first.CmpAbs(big.NewInt(int64(len(values)))) <= 0 {
			groups--
		}
		sum.SetString(sum.Quo(sum, big.NewRat(int64(len(values)), 1)).FloatString(max(16-4*groups, 0)))
	}
	places, _ := sum.FloatPrec()
	return cmp.Or(special, sum.FloatString(places))
}

func (t *translator) aggregate(q object, parent scope) string {
	rows, s := t.rows(q, parent)
	value := "count(*)"
	if words := items(q["aggregate"]); len(words) > 1 {
		average := "(sum(%[1]s)::float8 / count(%[1]s))::text::numeric"
		if name := s.table.column(words[1]).Type; name == "int8" || name == "numeric" {
			average = "trim_scale(avg(%[1]s))"
		}
		value = fmt.Sprintf(map[any]string{
			"sum": "trim_scale(sum(%[1]s)::numeric)",
			"avg": average,
			"min": "min(%[1]s)", "max": "max(%[1]s)",
		}[words[0]], s.name(words[1]))
	}
	text := func(of string) string { return "coalesce((" + of + ")::text, 'null')" }
	if q["group"] == nil {
		return fmt.Sprintf("(SELECT %s FROM (%s) %s)", text(value), rows, s.alias)
	}
	by := joinMapped(items(q["group"]), s.name)
	columns := joinMapped(items(q["group"]), func(name any) string { return text(s.name(name)) })
	return fmt.Sprintf("array_to_string(ARRAY(SELECT concat_ws(',', %s) || '=' || %s FROM (%s) %s GROUP BY %s ORDER BY %[5]s), ' ')",
		columns, text(value), rows, s.alias, by)
}
