package groups

import (
	"errors"
	"sync"
	"time"

	"github.com/levada-sync/levada/internal/engine/sched"
	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/query/compile"
	"github.com/levada-sync/levada/internal/row/zone"
	"github.com/levada-sync/levada/protocol"
)

// compileStep compiles some of a group's queries, without the lock.
type compileStep struct {
	group      *Group
	generation int
	zoneEra    int
	compiler   *compile.Compiler
	claims     query.Values
	queries    []compilation
	done       int // how many of them
}

// compilation is the work for one subscription that is compiling or choosing.
type compilation struct {
	of      *subscription
	text    *protocol.Query
	request compile.Request
	// chooses says that the gates are known, and that only the parts are to be chosen, for these facts.
	chooses   bool
	facts     []compile.Fact
	revisions uint32
	// keeps says that the subscription's views may be kept if the new schema has not touched their tables. After the
	// step, it says that they are to be kept.
	keeps bool

	views compile.Views
	err   error
}

// compileLot is about the weight of the queries in one step, so that the group's patches can go between two steps.
const compileLot = int(sched.SliceTime / sched.CompilePrice)

var spareCompileSteps = sync.Pool{New: func() any { return new(compileStep) }}

func (step *compileStep) recycle() {
	clear(step.queries)
	*step = compileStep{queries: step.queries[:0]}
	spareCompileSteps.Put(step)
}

func (g *Group) startCompiling() sched.Step {
	step := spareCompileSteps.Get().(*compileStep)
	step.group, step.generation, step.compiler, step.claims = g, g.generation, g.schema.Compiler, g.claims
	step.zoneEra = g.hub.zones.era
	weight := 0
	for _, s := range g.queries.all {
		if s.state != compiling && s.state != choosing || weight >= compileLot {
			continue
		}
		c := compilation{of: s, text: s.text, request: s.request, keeps: s.state == compiling && s.bound}
		if s.state == choosing {
			c.chooses, c.facts = true, make([]compile.Fact, len(s.gates))
			for i := range s.gates {
				c.facts[i], c.revisions = s.gates[i].Fact(), c.revisions+s.gates[i].Revision()
			}
		}
		step.queries, weight = append(step.queries, c), weight+int(s.weight)
	}
	return step
}

// Run implements sched.Step.
func (step *compileStep) Run(fiber *sched.Fiber) {
	user := step.compiler.For(step.claims)
	for step.done < len(step.queries) {
		c := &step.queries[step.done]
		c.err = c.run(user)
		weight := c.request.Weight()
		if step.done++; c.text != nil {
			weight += textWeight(c.text)
		}
		if cost := time.Duration(weight) * sched.CompilePrice; step.done == len(step.queries) {
			fiber.Spent(cost)
		} else if !fiber.Spend(cost) {
			return
		}
	}
}

func (c *compilation) run(user *compile.User) (err error) {
	if !c.chooses {
		c.keeps = c.keeps && user.Alike(c.request)
		if c.text != nil {
			c.request, err = user.Request(c.text.Query, c.text.Params)
		} else {
			c.request, err = user.Renew(c.request)
		}
		if err == nil {
			err = user.Admit(c.request)
		}
	}
	if err == nil && !c.keeps {
		c.views, err = user.Views(c.request, c.facts)
	}
	return err
}

// Finish implements sched.Step.
func (step *compileStep) Finish(err error) {
	g := step.group
	defer step.recycle()
	if g.state == left {
		return
	}
	if crash, ok := errors.AsType[*sched.Panic](err); ok {
		step.queries[step.done].err = crash
		step.done++
	}
	for i := range step.queries[:step.done] {
		c := &step.queries[i]
		isVoid := step.generation != g.generation || step.zoneEra != g.hub.zones.era && c.request.NamesZone()
		if !isVoid && c.of.state != ended && c.of.state != dormant {
			c.apply()
		}
	}
	g.Hydrated() // the views that it has found may be
}

func (c *compilation) apply() {
	s, g := c.of, c.of.group
	if g.schema.Outdated() && (c.err != nil || !g.schema.Serves(c.request)) {
		g.schema.mustMove = true // it is compiled again under the latest schema
		return
	}
	if c.request.Weight() > 0 {
		s.text, s.request, g.namedZone = nil, c.request, g.namedZone || c.request.NamesZone()
		s.setWeight(c.request.Weight())
		for _, t := range c.request.Tables() {
			g.patcher.tables = g.patcher.tables.With(t.ID)
		}
	}
	pending, isPending := errors.AsType[*zone.Pending](c.err)
	if most := g.hub.config.Limits.mostWeight(); (c.err == nil || isPending) && !s.complete && c.text != nil &&
		!g.user.mayWeigh(g, 2*most, s) {
		c.err, isPending = queriesWeighTooMuch(most), false // they can weigh several times more once they are parsed
	}
	switch {
	case isPending:
		g.hub.zones.add(s, pending)
	case c.err != nil:
		s.refuse(c.err)
	case c.keeps:
		s.become(hydrating)
	case c.chooses:
		s.setChoices(c.views, c.revisions)
	case len(c.views.Gates) == 0:
		s.setGates(nil)
		s.setChoices(c.views, 0)
	default:
		s.setGates(c.views.Gates)
		s.review() // its user's other queries have mostly made the same gates ready
	}
}
