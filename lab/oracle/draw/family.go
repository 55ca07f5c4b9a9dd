package draw

import (
	"slices"

	"github.com/levada-sync/levada/lab/oracle/cases"
)

// This file is "Column families" of protocol/README.md. A row of an answer that lacks some column is written with those
// that it has, as in "a{id,title}".

// FirstFamilySeed is the first seed whose case has column families and chooses columns. Earlier seeds have neither.
const FirstFamilySeed = 2 << 32

// families divides most of the case's tables, has its queries choose columns, and may divide a table anew midway.
func (g *generator) families() {
	g.c.Families = map[string][]cases.Family{}
	for _, t := range g.c.Tables {
		if g.chance(80) {
			g.c.Families[t.Name] = g.divide(t)
		}
	}
	for _, q := range g.c.Queries {
		g.choose(q)
	}
	for i, step := range g.c.Steps {
		if t := Pick(g, g.c.Tables...); i > 0 && step.Do == cases.DoCommit && step.Migration == nil && step.Stall == nil && g.chance(3) {
			g.c.Steps[i].Migration = &cases.Migration{Table: t.Name, Does: cases.SetFamilies, Families: g.divide(t)}
		}
	}
}

func (g *generator) divide(t *cases.Table) (families []cases.Family) {
	for _, c := range some(g, 1+g.IntN(4), t.Columns) {
		if slices.Contains(t.Key, c.Name) {
			continue
		}
		if families == nil || g.chance(60) {
			a := &author{generator: g, subqueries: 2}
			families = append(families, cases.Family{Read: Pick(g, nil, nil, a.personalRule(t), a.rule(t, nil), a.cond(t, 1))})
		}
		last := &families[len(families)-1]
		last.Columns = append(last.Columns, c.Name)
	}
	return families
}

func (g *generator) choose(q object) {
	if t := g.c.Table(q["from"]); q["aggregate"] == nil && g.chance(60) {
		chosen := []any{}
		for _, c := range some(g, g.IntN(4), t.Columns) {
			chosen = append(chosen, c.Name)
		}
		q["select"] = chosen
	}
	for _, name := range cases.Names(cases.Fields(q["related"])) {
		g.choose(cases.Fields(cases.Fields(q["related"])[name]))
	}
}
