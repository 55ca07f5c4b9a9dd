package view

import (
	"cmp"
	"errors"
	"slices"

	"github.com/levada-sync/levada/internal/query"
)

// Which of a plan's roots is cheapest depends on the data and on the constants. So the likeliest sets out, and each time
// that its reads have grown by a factor it waits while the others try with as many. That costs a small multiple of the
// best root and needs no statistics, and the leader, which mostly wins, reads nothing twice.

const (
	firstAttempt = 1 << 10 // rows that a root may read before the next is tried
	quickReads   = 4       // times that, in an opening that is not thorough
	unroutedCost = 1 << 14 // of testing every change of a table, in rows read at opening
	lastChance   = 4       // if such a root has been cheapest anyway, the others first get this part of an attempt
	retryEvery   = 256     // openings, a root that has been losing gets another chance
	maxPlans     = 1 << 12
)

// race is the state of one opening.
type race struct {
	*Opening
	rivals        []rootCost
	allowed, most int  // reads for each rival: in the next round, and in the last
	over          bool // the last round has been run
	decided       bool // a rival has won, or has met an error that ends the race
}

type costs struct {
	openings int
	roots    []rootCost
}

type rootCost struct {
	*query.Operator
	reads   int // a moving average; 0 until it has been tried
	penalty int
}

// runRace leaves the opened view, or else the last attempt, in the opener's run.
func (o *Opener) runRace(opening *Opening) error {
	if left := opening.ReadsLeft; left != nil {
		if left.Load() < 0 {
			return ErrPutOff
		}
		defer func() { left.Add(-int64(opening.Reads)) }()
	}
	roots, least := o.ranked(opening.form.Plan), cmp.Or(o.budget.FirstAttempt, firstAttempt)
	leader, c := &roots[0], &o.race
	*c = race{Opening: opening, rivals: roots[1:], most: o.mostReads(opening, least), over: len(roots) == 1}
	o.rival.reader = o.reader
	defer func() {
		*c, o.damage, o.rival.damage, o.rival.reader = race{}, cmp.Or(o.damage, o.rival.damage), nil, nil
	}()
	if c.allowed = min(max(least, 2*leader.reads), c.most); leader.penalty > 0 {
		c.allowed = min(max(least/lastChance, 1), c.most)
		o.challenge()
	}
	if !c.decided {
		err := o.try(&o.run, leader, c.most)
		if err == nil || !mayGoOn(err) {
			return err
		}
	}
	for !c.decided && !c.over {
		o.challenge()
	}
	switch {
	case c.decided:
		o.run, o.rival = o.rival, o.run
		return o.err
	case errors.Is(o.err, ErrOverBudget) && (len(roots) == 1 || c.most == o.budget.OpenReads):
		return o.err
	case c.most < o.budget.OpenReads:
		return ErrCostly
	}
	return o.overBudget("the query reads over %d rows", c.most)
}

func mayGoOn(err error) bool { return errors.Is(err, ErrReopen) || errors.Is(err, ErrOverBudget) }

func (o *Opener) mostReads(opening *Opening, least int) int {
	most := cmp.Or(opening.MostReads, o.budget.OpenReads)
	if !opening.Thorough {
		most = quickReads * least
		if opening.ReadsLeft != nil {
			most = max(most, min(int(opening.ReadsLeft.Load()/2), 4*quickReads*least))
		}
	}
	return min(most, o.budget.OpenReads)
}

// challenge runs a round of the rivals. It returns the reads at which the leader must wait for the next.
func (o *Opener) challenge() (until int) {
	c := &o.race
	for i := 0; i < len(c.rivals) && !c.decided && !c.over; i++ {
		if rival := &c.rivals[i]; rival.penalty <= c.allowed || c.allowed == o.budget.OpenReads {
			c.decided = !mayGoOn(o.try(&o.rival, rival, c.allowed))
		}
	}
	if c.decided {
		return 0
	}
	c.over, c.allowed = c.over || c.allowed == c.most, min(4*c.allowed, c.most)
	return c.allowed
}

// try makes one attempt, and learns from it.
func (o *Opener) try(r *run, root *rootCost, most int) error {
	form := o.race.form
	*r.View = View{
		plan: form.Plan, root: root.Operator, args: form.Args,
		windows: append(r.windows[:0], window{}), entries: append(r.entries[:0], entry{}),
	}
	r.draft = r.draft[:0]
	if r.begin(r.View, most); r == &o.run && !o.race.over {
		r.turn = o.race.allowed
	}
	r.guard(func() { r.show(r.open(0, root.Operator), true) })
	if o.race.Reads += r.work; r.err == nil {
		root.learn(r.work)
	} else {
		root.fail(min(r.turn, most), r.turn == o.race.most)
	}
	return r.err
}

func (c *rootCost) learn(reads int) {
	if c.reads == 0 {
		c.reads = reads + 1
	}
	c.reads += (reads + 1 - c.reads) / 8
}

// fail learns that a root needs more than some reads. If that was all that this opener gives, it may need any number.
func (c *rootCost) fail(allowed int, all bool) {
	const hopeless = 1 << 24
	if all {
		c.learn(min(max(4*allowed, 2*c.reads), hopeless))
	} else {
		c.learn(max(4*allowed, c.reads))
	}
}

func (o *Opener) ranked(plan *query.Plan) []rootCost {
	c := o.costs[plan]
	if c == nil {
		if o.costs == nil || len(o.costs) >= maxPlans {
			o.costs = map[*query.Plan]*costs{}
		}
		c = new(costs)
		anyRouted := slices.ContainsFunc(plan.Roots, func(root *query.Operator) bool { return !root.Unrouted() })
		for _, root := range plan.Roots {
			if c.roots = append(c.roots, rootCost{Operator: root}); anyRouted && root.Unrouted() {
				c.roots[len(c.roots)-1].penalty = unroutedCost
			}
		}
		o.costs[plan] = c
	}
	if c.openings++; c.openings%retryEvery == 0 && len(c.roots) > 1 {
		c.roots[1+c.openings/retryEvery%(len(c.roots)-1)].reads = 0
	}
	slices.SortStableFunc(c.roots, func(a, b rootCost) int { return cmp.Compare(a.reads+a.penalty, b.reads+b.penalty) })
	return c.roots
}
