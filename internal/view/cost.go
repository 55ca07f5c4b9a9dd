package view

import (
	"cmp"
	"errors"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/store"
)

// maxCosts bounds the plans that are accounted for one by one, since clients can invent any number.
const maxCosts = 512

// Cost is what all the views of one plan have cost a Set.
type Cost struct {
	Plan *query.Plan // nil for all those beyond maxCosts

	Views, Size                 int64 // now
	Opened, OpenReads, TickWork int64
	Refused                     int64 // openings that were over budget
}

// Plus adds the account of the same plan in another Set.
func (c Cost) Plus(d Cost) Cost {
	return Cost{
		c.Plan, c.Views + d.Views, c.Size + d.Size,
		c.Opened + d.Opened, c.OpenReads + d.OpenReads, c.TickWork + d.TickWork, c.Refused + d.Refused,
	}
}

func (s *Set) costOf(plan *query.Plan) *Cost {
	if s.costs[plan] == nil && len(s.costs) >= maxCosts {
		plan = nil
	}
	if s.costs[plan] == nil {
		s.costs[plan] = &Cost{Plan: plan}
	}
	return s.costs[plan]
}

func (c *Cost) opened(o *Opening) {
	c.Opened++
	c.OpenReads += int64(o.Reads)
	if errors.Is(o.Err, ErrOverBudget) {
		c.Refused++
	}
}

// Costs returns the account of each plan. If there are many, those without a view are then forgotten.
func (s *Set) Costs() []Cost {
	costs := make([]Cost, 0, len(s.costs))
	crowded := len(s.costs) > maxCosts/2
	for plan, c := range s.costs {
		costs = append(costs, *c)
		if crowded && c.Views == 0 {
			delete(s.costs, plan)
		}
	}
	return costs
}

// Trial is what opening one view took. If Err is set, it is as far as the last attempt got.
type Trial struct {
	Root      *query.Operator // the way that was taken
	Operators []Tally         // by ID
	Bytes     int             // of the rows held
	Fact      query.Fact      // if it is a gate
	Err       error
}

// Tally counts for one operator.
type Tally struct{ Windows, Reads, Held, Sent int }

// Try opens a view as an Opener would, with the whole budget, and keeps only the counts.
func Try(budget Budget, snapshot store.Snapshot, form query.Form) Trial {
	o := NewOpener(budget)
	o.reader = snapshot.Reader()
	err := o.race(&Opening{form: form, Thorough: true})
	t := Trial{Root: o.root, Operators: make([]Tally, len(o.workBy)), Bytes: o.draftBytes()}
	if err == nil {
		t.Fact = form.Fact(o.results(o.row))
	}
	t.Err = cmp.Or(o.reader.Close(), err)
	for id, reads := range o.workBy {
		t.Operators[id].Reads = reads
	}
	for _, e := range o.entries {
		for w := e.children; w != 0; w = o.windows[w].sibling {
			t.Operators[o.windows[w].op].Windows++
		}
		if e.row != 0 {
			tally := &t.Operators[o.windows[e.window()].op]
			tally.Held++
			if e.flags.has(delivered) {
				tally.Sent++
			}
		}
	}
	return t
}
