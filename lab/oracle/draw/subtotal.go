package draw

import "github.com/levada-sync/levada/lab/oracle/cases"

// FirstSubtotalSeed is the first seed of a case like a dashboard. Its users open the same aggregates, under rules that go through
// a row's parents to the user's id, lists, grants and bans. The last comes before FirstFamilySeed.
const FirstSubtotalSeed = FirstAggregateSeed + 1<<31

// FirstLongSubtotalSeed is the first seed of a long case of that kind.
const FirstLongSubtotalSeed = FirstLongSeed + 1<<31

func (g *generator) hasSubtotals() bool {
	return g.c.Seed >= FirstSubtotalSeed && g.c.Seed < FirstFamilySeed
}

// ruleThroughParents draws a rule that follows at most so many parents.
func (a *author) ruleThroughParents(t *cases.Table, parents int) any {
	part := func() any {
		switch n := a.IntN(100); {
		case n < 45 && parents > 0:
			parent := Pick(a.generator, a.c.Tables...)
			through := object{"exists": object{"from": parent.Name, "on": a.toKeyOf(parent, t), "where": a.ruleThroughParents(parent, parents-1)}}
			return Pick[any](a.generator, through, through, through, object{"not": through})
		case n < 60:
			return a.isMember()
		case n < 66:
			return object{"exists": a.myRows(t, 1)}
		case n < 72:
			shares := Pick(a.generator, a.c.Tables...)
			return object{"exists": object{"from": shares.Name, "on": a.toChildren(t, shares), "where": isMine}}
		case n < 80:
			return []any{Pick(a.generator, "u", "id"), "in", object{"auth": "int8s"}}
		}
		return Pick[any](a.generator, isMine, isMine, object{"not": isMine})
	}
	isOpen := a.cond(t, 0)
	switch a.IntN(6) {
	case 0:
		return part()
	case 1:
		return object{"and": []any{object{"or": []any{isOpen, part()}}, object{"not": part()}}}
	case 2:
		return object{"or": []any{part(), object{"and": []any{isOpen, part()}}}}
	case 3:
		return object{"or": []any{isOpen, part(), part()}}
	}
	return object{"or": []any{isOpen, part()}}
}

// toKeyOf joins each column of a table's key to one of another table that has the same values, as far as there is one.
func (a *author) toKeyOf(keyed, other *cases.Table) object {
	on := object{}
	for _, name := range keyed.Key {
		for _, c := range some(a.generator, len(other.Columns), other.Columns) {
			if c.Palette() == keyed.Column(name).Palette() && c.Ordered() {
				on[name] = c.Name
			}
		}
	}
	return on
}

// toChildren is toKeyOf the other way round.
func (a *author) toChildren(keyed, child *cases.Table) object {
	on, back := object{}, a.toKeyOf(keyed, child)
	for _, key := range cases.Names(back) {
		on[back[key].(string)] = key
	}
	return on
}

// dashboards draws the queries, which g.aggregates is to follow: totals, and lists with a total for each row.
func (g *generator) dashboards() {
	for range 1 + g.IntN(3) {
		t, a := Pick(g, g.c.Tables...), &author{generator: g, drawn: map[string]func() any{}, subqueries: 1}
		ofProject, tags := []any{"p", "=", a.operand(t.Column("p"))}, Pick(g, g.c.Tables...)
		tagged := object{"exists": object{"from": tags.Name, "on": a.toChildren(t, tags), "where": []any{"u", "=", a.operand(tags.Column("u"))}}}
		q := object{"from": t.Name, "where": Pick[any](g, true, ofProject, ofProject, a.cond(t, 1), tagged, object{"not": tagged})}
		if g.chance(50) {
			related := object{}
			for _, name := range []string{"x", "y"}[:1+g.IntN(2)] {
				child := Pick(g, g.c.Tables...)
				related[name] = object{"from": child.Name, "on": Pick(g, a.toChildren(t, child), a.toChildren(t, child), a.on(child, t)),
					"where": Pick[any](g, true, true, a.cond(child, 0))}
			}
			if q["related"] = related; g.chance(25) {
				q["limit"] = cases.Number(1 + g.IntN(3))
			}
		}
		g.c.Queries, g.params = append(g.c.Queries, q), append(g.params, a.drawn)
	}
}
