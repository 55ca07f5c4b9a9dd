package oracle

import (
	"reflect"
	"time"

	"github.com/levada-sync/levada/internal/engine/sched"
	"github.com/levada-sync/levada/internal/engine/views"
)

// FirstLagSeed is the first seed whose views fall behind by seconds while commits keep coming, as they do on a full node or
// for a user in debt. Only then does a view skip ticks time and again, or lose the ticks that were kept for it.
const FirstLagSeed = 5 << 32

// lagging draws the rest of such a case.
func (g *generator) lagging() *Case {
	k := &g.c.Knobs
	k.Starve, k.RecordMS = pick(g, 1, 2, 3, 5, 10), pick(g, 0, 10, 200)
	k.KeptMS, k.KeptChanges, k.KeptBytes = pick(g, 0, 0, 0, 300, 1500), pick(g, 0, 0, 0, 0, 10, 40), pick(g, 0, 0, 0, 0, 2000)
	for _, q := range g.c.Queries {
		if t := g.c.table(q["from"]); q["related"] == nil && g.chance(70) {
			q["related"] = object{"mine": g.mine(t)}
		}
	}
	opens, pace, idle, churn := 1+g.IntN(5), pick(g, 50, 100, 200), pick(g, 0, 0, 70), pick(g, 0, 70, 95)
	var gone []Op
	for i := range opens + 30 + g.IntN(50) {
		step := Step{Do: doCommit, Client: g.IntN(len(g.c.Users)), Noise: 1 + g.Uint32N(1<<20), Pace: 1 + g.IntN(2*pace)}
		if i < opens {
			step.Do, step.Noise = doOpen, step.Noise*uint32(g.IntN(2))
		} else if g.chance(15) {
			step.Do = g.action()
		}
		switch {
		case step.Do == doCommit && g.chance(idle): // time passes, and no further view falls behind
		case step.Do == doCommit && g.chance(churn):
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
func (g *generator) churn(gone []Op) (ops, stillGone []Op) {
	window := g.deleteWindow()
	if len(gone) > g.IntN(3) || len(gone) > 0 && len(window) == 0 {
		ops, gone = append(ops, gone[0]), gone[1:]
	}
	for _, remove := range some(g, 1, window) {
		for _, r := range g.db[remove.Table] {
			if reflect.DeepEqual(keyOf(r.table, r.values), remove.Delete) {
				ops, gone = append(ops, remove), append(gone, Op{Table: remove.Table, Put: r.values})
			}
		}
	}
	return ops, gone
}

// mine draws a relation to the user's own rows, which runs as a personal part.
func (g *generator) mine(parent *Table) object {
	on := pick(g, object{"id": "id"}, object{"p": "p"}, object{"p": "p", "id": "id"})
	return object{"from": pick(g, parent, pick(g, g.c.Tables...)).Name, "on": on, "where": pick(g, isMine, isMine, []any{"u", "!=", object{"auth": "sub"}})}
}

// pace does all the work that is not starved, with some harm now and then, and lets time pass.
func (w *world) pace(step Step) {
	w.starves = true
	defer func() { w.starves = false }()
	if w.rand.IntN(8) == 0 {
		w.stir()
	}
	for _, s := range w.sockets {
		s.busy = w.Knobs.Busy && s.busy != (w.rand.IntN(4) == 0)
	}
	w.work(w.happened)
	w.pass(time.Duration(step.Pace) * time.Millisecond)
}

// starve may have a slice of a view that has just been taken stand still.
func (n *simNode) starve(fiber *sched.Fiber) {
	if _, ofView := fiber.Job().(*views.View); !ofView || !n.starves || n.Knobs.Starve == 0 || n.rand.IntN(n.Knobs.Starve) > 0 {
		return
	}
	still := time.Duration(300+n.rand.IntN(2200)) * time.Millisecond
	if n.starved[fiber] = n.now + still; still > time.Second {
		n.counts["slices that stand still for over a second"]++
	}
}
