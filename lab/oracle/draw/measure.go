package draw

import (
	"fmt"
	"slices"
	"strings"

	"github.com/levada-sync/levada/lab/oracle/cases"
)

// FirstMeasureSeed is the first seed whose lists and groups are often ordered, filtered and limited by totals.
const FirstMeasureSeed = 12 << 32

// FirstLongMeasureSeed is the first seed of a long case of that kind.
const FirstLongMeasureSeed = FirstMeasureSeed + 1<<31

// measures comes last, as rankings does.
func (g *generator) measures() {
	for i, q := range g.c.Queries {
		(&author{generator: g, drawn: g.params[i]}).measure(q, q)
	}
}

func (a *author) measure(q, root object) {
	related := cases.Fields(q["related"])
	for _, name := range cases.Names(related) {
		if cases.Lookups(q)[name] == nil { // which may leave out no row
			a.measure(cases.Fields(related[name]), root)
		}
	}
	if q["group"] != nil && a.chance(80) {
		a.top(q)
	}
	if q["aggregate"] != nil || q["via"] != nil || a.chance(25) || strings.Count(fmt.Sprint(root), "from:") > 20 { // of the 32 that it may have
		return
	} else if related == nil {
		related = object{}
	}
	for _, name := range []string{"s", "t"}[:Pick(a.generator, 1, 1, 1, 2)] {
		if total := a.totalOf(a.c.Table(q["from"])); total != nil {
			related[name] = total
		}
	}
	var names []string
	for _, name := range cases.Names(related) {
		if total := cases.Fields(related[name]); total["aggregate"] != nil && total["group"] == nil && total["limit"] == nil {
			names = append(names, name+"."+cases.Items(total["aggregate"])[0].(string))
		}
	}
	if names == nil {
		return
	}
	q["related"] = related
	valueOf := func(name string) any {
		if total, _ := cases.RelatedSort(q, name); total["aggregate"] != nil {
			return a.totalValue(total)
		}
		return nil
	}
	a.choose(q, some(a.generator, Pick(a.generator, 1, 1, 2), names), valueOf, func() []cases.Sorting { return a.c.Order(q) })
	delete(q, "assert")
}

// totalOf returns an aggregate for each row of a table, or nil.
func (a *author) totalOf(parent *cases.Table) object {
	child := Pick(a.generator, a.c.Tables...)
	a.subqueries = Pick(a.generator, 0, 0, 1, 2)
	q := object{"from": child.Name, "on": Pick(a.generator, a.toChildren(parent, child), a.toChildren(parent, child), a.on(child, parent))}
	if q["where"] = true; a.chance(40) {
		params := a.drawn // the openings have been drawn
		a.drawn = nil
		q["where"] = a.cond(child, a.subqueries)
		a.drawn = params
	}
	for range 3 {
		if q["aggregate"] == nil {
			a.aggregate(q)
		}
	}
	if delete(q, "group"); q["aggregate"] == nil {
		return nil
	}
	return q
}

// totalValue returns a value that an aggregate may well have.
func (a *author) totalValue(q object) any {
	if words := cases.Items(q["aggregate"]); words[0] != "count" && (words[0] != "sum" || a.chance(50)) {
		column := a.c.TableOf(q).Column(words[1])
		if value := a.values.valueOf(column.Palette()); words[0] != "avg" || !slices.Contains(cases.Integers.Wide, value) {
			return value
		}
	}
	return cases.Number(Pick(a.generator, 0, 1, 1, 2, 2, 3, 4, 6))
}

func (a *author) top(q object) {
	top, function := object{}, cases.Items(q["aggregate"])[0].(string)
	if q["top"] = top; a.chance(30) {
		top["order"] = []any{[]any{Pick(a.generator, cases.Items(q["group"])...), Pick(a.generator, "asc", "desc")}}
	}
	valueOf := func(name string) any {
		if name == function {
			return a.totalValue(q)
		}
		return nil
	}
	a.choose(top, []string{function}, valueOf, func() []cases.Sorting { return a.c.Order(a.c.Top(q)) })
}

// choose gives a list or a top some of an order by totals, a filter by them, a limit and a cursor. ValueOf is nil for any other name.
func (a *author) choose(q object, totals []string, valueOf func(name string) any, totalOrder func() []cases.Sorting) {
	filters := a.chance(40)
	if order := slices.Clone(cases.Items(q["order"])); !filters || a.chance(60) {
		for _, name := range totals {
			words := []any{name, Pick(a.generator, "asc", "desc"), Pick(a.generator, "nulls first", "nulls last")}
			order = slices.Insert(order, Pick(a.generator, 0, 0, a.IntN(1+len(order))), any(words[:Pick(a.generator, 2, 2, 3)]))
		}
		q["order"] = order
		delete(q, "after")
		delete(q, "start")
	}
	test := func() any {
		name := Pick(a.generator, totals...)
		switch op := Pick(a.generator, "=", "!=", "<", "<=", ">", ">", ">=", "in", "is", "is not"); op {
		case "in":
			return []any{name, op, []any{valueOf(name), valueOf(name)}}
		case "is", "is not":
			return []any{name, op, Pick(a.generator, nil, nil, valueOf(name))}
		default:
			return []any{name, op, valueOf(name)}
		}
	}
	if filters {
		q["having"] = Pick[any](a.generator, test(), test(), test(), object{"not": test()},
			object{"or": []any{test(), test()}}, object{"and": []any{test(), object{"not": test()}}})
	}
	if a.chance(65) {
		q["limit"] = cases.Number(Pick(a.generator, 1, 1, 2, 2, 3, 5))
	}
	if order := totalOrder(); q["after"] == nil && q["start"] == nil && a.chance(25) {
		cursor := object{}
		for _, s := range order[:1+a.IntN(len(order))] {
			if cursor[s.Column.Name] = valueOf(s.Column.Name); a.chance(20) {
				cursor[s.Column.Name] = nil
			} else if cursor[s.Column.Name] == nil {
				cursor[s.Column.Name] = a.values.valueOf(s.Column.Palette())
			}
		}
		q[Pick(a.generator, "after", "start")] = cursor
	}
}
