package draw

import (
	"reflect"

	"github.com/levada-sync/levada/lab/oracle/cases"
)

// FirstLagSeed is the first seed whose views fall behind by seconds while commits keep coming, as they do on a full node or
// for a user in debt. Only then does a view skip ticks time and again, or lose the ticks that were kept for it.
const FirstLagSeed = 5 << 32

// lagging draws the rest of such a case.
func (g *generator) lagging() *cases.Case {
	k := &g.c.Knobs
	k.Starve, k.RecordMS = Pick(g, 1, 2, 3, 5, 10), Pick(g, 0, 10, 200)
	k.KeptMS, k.KeptChanges, k.KeptBytes = Pick(g, 0, 0, 0, 300, 1500), Pick(g, 0, 0, 0, 0, 10, 40), Pick(g, 0, 0, 0, 0, 2000)
	for _, q := range g.c.Queries {
		if t := g.c.Table(q["from"]); q["related"] == nil && q["aggregate"] == nil && g.chance(70) {
			q["related"] = object{"mine": g.mine(t)}
		}
	}
	opens, pace, idle, churn := 1+g.IntN(5), Pick(g, 50, 100, 200), Pick(g, 0, 0, 70), Pick(g, 0, 70, 95)
	var gone []cases.Op
	for i := range opens + 30 + g.IntN(50) {
		step := cases.Step{Do: cases.DoCommit, Client: g.IntN(len(g.c.Users)), Noise: 1 + g.Uint32N(1<<20), Pace: 1 + g.IntN(2*pace)}
		if i < opens {
			step.Do, step.Noise = cases.DoOpen, step.Noise*uint32(g.IntN(2))
		} else if g.chance(15) {
			step.Do = g.action()
		}
		switch {
		case step.Do == cases.DoCommit && g.chance(idle): // time passes, and no further view falls behind
		case step.Do == cases.DoCommit && g.chance(churn):
			step.Ops, gone = g.churn(gone)
		default:
			step = g.fill(step)
		}
		g.add(step)
	}
	if k.Busy = g.c.Seed%4 == 0; g.chance(15) || k.Busy {
		g.migrations()
	}
	if g.chance(25) {
		g.aggregates()
	}
	return g.c
}

// churn takes a row out of an open list, and may bring back one of those that it took before. It returns those that are
// still gone. So a list's rows keep changing, as in a feed, and the tables do not drain.
func (g *generator) churn(gone []cases.Op) (ops, stillGone []cases.Op) {
	window := g.deleteWindow()
	if len(gone) > g.IntN(3) || len(gone) > 0 && len(window) == 0 {
		ops, gone = append(ops, gone[0]), gone[1:]
	}
	for _, remove := range some(g, 1, window) {
		for _, r := range g.db[remove.Table] {
			if reflect.DeepEqual(cases.KeyOf(r.Table, r.Values), remove.Delete) {
				ops, gone = append(ops, remove), append(gone, cases.Op{Table: remove.Table, Put: r.Values})
			}
		}
	}
	return ops, gone
}

// mine draws a relation to the user's own rows, which runs as a personal part.
func (g *generator) mine(parent *cases.Table) object {
	on := Pick(g, object{"id": "id"}, object{"p": "p"}, object{"p": "p", "id": "id"})
	return object{"from": Pick(g, parent, Pick(g, g.c.Tables...)).Name, "on": on,
		"where": Pick(g, isMine, isMine, []any{"u", "!=", object{"auth": "sub"}})}
}
