package reference

import (
	"cmp"
	"fmt"
	"math"
	"math/big"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/levada-sync/levada/client/replica"
	"github.com/levada-sync/levada/lab/oracle/cases"
)

func HasAggregate(q object) bool {
	related := cases.Fields(q["related"])
	return q["aggregate"] != nil ||
		slices.ContainsFunc(cases.Names(related), func(name string) bool { return HasAggregate(cases.Fields(related[name])) })
}

// spell writes a large float with all its digits, since Go and Postgres may shorten one differently.
func spell(v any) string {
	if f, ok := v.(float64); ok && math.Abs(f) >= 1<<53 {
		return strconv.FormatFloat(f, 'f', 0, 64)
	} else if ok {
		return strconv.FormatFloat(f, 'f', -1, 64)
	}
	if day, ok := v.(time.Time); ok {
		return day.Format(time.DateOnly)
	}
	return fmt.Sprint(cmp.Or[any](v, "null"))
}

func spellGroup(columns []string, value string) string {
	if len(columns) == 0 {
		return value
	}
	return strings.Join(columns, ",") + "=" + value
}

// RenderAggregate writes one row of a client's answer.
func RenderAggregate(r replica.Row) string {
	var texts []string
	for _, name := range r.Columns() {
		texts = append(texts, spell(r.Get(name)))
	}
	return spellGroup(texts[:len(texts)-1], texts[len(texts)-1])
}

// aggregated returns an aggregate's rows, with their computed columns.
func (r *Evaluator) aggregated(q object, parent *cases.Record) (rows []*cases.Record) {
	for _, result := range r.Results(q, parent) {
		rows = append(rows, r.Widened(q, result))
	}
	return rows
}

func (r *Evaluator) aggregate(q object, parent *cases.Record) string {
	t, rows := r.TableOf(q), r.aggregated(q, parent)
	if q["group"] == nil {
		return fold(t, cases.Items(q["aggregate"]), rows)
	}
	var order []cases.Sorting
	for _, name := range cases.Items(q["group"]) {
		order = append(order, cases.Sorting{Column: t.Column(name)})
	}
	compare := func(a, b *cases.Record) int { return compareBy(order, a.Values, b.Values) }
	slices.SortFunc(rows, compare)
	var groups []*cases.Record
	function := cases.Items(q["aggregate"])[0].(string)
	for n := 0; len(rows) > 0; rows, n = rows[n:], 0 {
		for n < len(rows) && compare(rows[0], rows[n]) == 0 {
			n++
		}
		group := &cases.Record{Values: object{function: valueOf(t, cases.Items(q["aggregate"]), rows[:n])}}
		var columns []string
		for _, s := range order {
			group.Values[s.Column.Name] = rows[0].Values[s.Column.Name]
			columns = append(columns, spell(rows[0].Values[s.Column.Name]))
		}
		group.Label = spellGroup(columns, spell(group.Values[function]))
		groups = append(groups, group)
	}
	var labels []string
	for _, group := range r.top(q, groups) {
		labels = append(labels, group.Label)
	}
	return strings.Join(labels, " ")
}

func fold(t *cases.Table, aggregate []any, rows []*cases.Record) string {
	if aggregate[0] == "count" {
		return fmt.Sprint(len(rows))
	}
	column, sum, special := t.Column(aggregate[1]), new(big.Rat), ""
	var values []any
	for _, r := range rows {
		if v := r.Values[column.Name]; v != nil {
			values = append(values, v)
		}
	}
	switch {
	case values == nil:
		return "null"
	case aggregate[0] == "min":
		return spell(slices.MinFunc(values, column.Compare))
	case aggregate[0] == "max":
		return spell(slices.MaxFunc(values, column.Compare))
	}
	for _, v := range values {
		if term, ok := new(big.Rat).SetString(spell(v)); ok {
			sum.Add(sum, term)
		} else if special == "" || special == v {
			special = spell(v)
		} else {
			special = "NaN"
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
