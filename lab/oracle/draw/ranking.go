package draw

import (
	"slices"

	"github.com/levada-sync/levada/lab/oracle/cases"
)

// FirstRankingSeed is the first seed whose lists are often ordered by the columns of to-one relations.
const FirstRankingSeed = 9 << 32

// rankings comes last, so that no other part of a case has to know of such orders.
func (g *generator) rankings() {
	for i, q := range g.c.Queries {
		(&author{generator: g, drawn: g.params[i]}).rank(q)
	}
}

func (a *author) rank(q object) {
	related := cases.Fields(q["related"])
	for _, name := range cases.Names(related) {
		a.rank(cases.Fields(related[name]))
	}
	if q["aggregate"] != nil || q["via"] != nil || a.chance(30) {
		return
	} else if related == nil {
		related = object{}
	}
	t, order := a.c.Table(q["from"]), slices.Clone(cases.Items(q["order"]))
	for _, name := range []string{"v", "w"}[:Pick(a.generator, 1, 1, 1, 2)] {
		far := Pick(a.generator, a.c.Tables...)
		if on := a.onKey(far, t); on != nil {
			related[name] = object{"from": far.Name, "on": on}
			if a.chance(20) {
				cases.Fields(related[name])["select"] = []any{}
			}
			for _, c := range some(a.generator, Pick(a.generator, 1, 1, 2), a.orderedColumns(far)) {
				words := []any{name + "." + c.Name, Pick(a.generator, "asc", "desc"), Pick(a.generator, "nulls first", "nulls last")}
				order = slices.Insert(order, Pick(a.generator, 0, 0, a.IntN(1+len(order))), any(words[:Pick(a.generator, 2, 2, 3)]))
			}
			q["related"], q["order"] = related, order
			for _, field := range []string{"after", "start"} {
				delete(q, field)
			}
		}
	}
	if related["v"] == nil && related["w"] == nil {
		return
	}
	if a.chance(60) {
		q["limit"] = cases.Number(Pick(a.generator, 1, 2, 2, 3, 5))
	}
	if a.chance(30) {
		total, cursor := a.c.Order(q), object{}
		for _, s := range total[:1+a.IntN(len(total))] {
			cursor[s.Column.Name] = Pick(a.generator, a.values.valueOf(s.Column.Palette()), a.values.valueOf(s.Column.Palette()), nil)
		}
		q[Pick(a.generator, "after", "start")] = cursor
	}
}

// onKey returns a join to a table's whole key, or nil if the parent lacks the columns.
func (a *author) onKey(far, parent *cases.Table) object {
	on := object{}
	for _, name := range far.Key {
		fitting := slices.DeleteFunc(a.orderedColumns(parent), func(c cases.Column) bool { return c.Palette() != far.Column(name).Palette() })
		if len(fitting) == 0 {
			return nil
		}
		if on[name] = Pick(a.generator, fitting...).Name; slices.Contains([]string{"p", "u"}, name) && a.chance(60) {
			on[name] = name
		}
	}
	return on
}
