package access

import "slices"

// option is an access path with its estimates.
type option struct {
	legs         []leg
	ranges, rows int  // that it would read to the end, and so at least as many rows as can match
	cost         int  // in work, from here on
	priced       bool // its cost was worked out elsewhere, as that of a union is
}

// choice is the options among some covers that have been found so far. Finding one costs counts, or the reading of a
// driver, so a choice looks for it only if that is cheap beside the best option that it has.
type choice struct {
	planner    *planner
	bound      int // on the cost of an option
	first      int // of its options, among the planner's
	best       option
	matches    int // the fewest rows of any option, and so the most that can be accepted
	candidates int // the fewest rows of any option without a driver, and so the most that can need judging
}

// choose returns the cheapest path by any of some covers. It has no legs if all cost more than the bound.
func choose(p *planner, covers []*Cover, bound int) option {
	r := p.reader
	if r.Tuning.Whim != 0 {
		bound = unaffordable
	}
	c := choice{planner: p, first: len(p.options), bound: bound, best: option{cost: bound}, matches: unaffordable, candidates: unaffordable}
	unread := make([]*driver, 0, 4)
	for _, cover := range covers[1:] {
		if cover.Driver == nil {
			continue
		} else if d := r.drivers.of(cover, p.builder.parent); d.read {
			c.addCover(cover, d)
		} else {
			unread = append(unread, d)
		}
	}
	c.addCover(covers[0], nil)
	for _, d := range unread {
		c.addDriven(d)
	}
	for _, cover := range covers[1:] {
		if cover.Branches != nil && c.mayBeat(countWork) {
			c.addUnion(cover)
		}
	}
	c.best.rows, p.options = c.matches, p.options[:c.first]
	return c.best
}

// mayBeat reports whether an option that costs so much to find and to start could be better than the best so far.
func (c *choice) mayBeat(cost int) bool {
	return len(c.planner.options) == c.first || cost < c.best.cost || c.planner.reader.Tuning.Whim != 0
}

// addCover adds an option for each usable index of a cover.
func (c *choice) addCover(cover *Cover, d *driver) {
	if d != nil && !d.narrows() {
		return
	}
	p := c.planner
	list := p.reader.scansOf(cover)
	scans := list.scans
	for _, s := range scans { // those that have been counted come first, since they may spare counting the others
		if known := p.counts.find(leg{scan: s, driver: d}); known != nil {
			c.addLeg(*known)
		}
	}
	for _, s := range scans {
		l := leg{scan: s, driver: d}
		if !c.mayBeat(countWork) || p.counts.find(l) != nil || !s.usable(p.reader) || l.explodes(p.reader.Args) {
			continue
		}
		if ranges := p.rangesOf(l); c.mayBeat(len(ranges)*seekWork + samples(l, len(ranges))*countWork) {
			c.addLeg(p.countRanges(l, ranges))
		}
	}
	for _, test := range cover.Tests {
		// A search is run to count its rows, and the price of that is known beforehand.
		if isSearch(test) && d == nil && c.mayBeat(searchWork/2) && c.mayBeat(p.searcher.priceOfLists(test)) &&
			p.searcher.searchFor(test).ok {
			c.addLeg(p.count(leg{scan: list.searched, search: test}))
		}
	}
}

func (c *choice) addLeg(n counted) {
	if n.driver == nil {
		c.candidates = min(c.candidates, n.rows)
	}
	c.add(option{legs: c.planner.keep(n.leg), ranges: n.ranges, rows: n.rows})
}

// addDriven reads a driver and adds the options of its cover, if reading it costs less than the best option so far. Even
// if none of those is better, the other options then need no lookups for that subquery.
func (c *choice) addDriven(d *driver) {
	p, r := c.planner, c.planner.reader
	if !c.mayBeat(countWork) {
		return
	}
	if p.dry { // the driver is taken to find one row
		if len(r.scansOf(d.cover).scans) > 0 && !d.cover.allOrNone {
			c.add(option{legs: p.keep(leg{}), rows: c.matches, cost: d.estimate(r) + seekWork, priced: true})
		}
		return
	}
	budget := budgetBeside(c.best)
	if source := d.cover.Driver; r.Tuning.Whim != 0 && r.whim() > 3 {
		budget, p.allowance = unaffordable/2, unaffordable/2
	} else if len(source.Tests)+len(source.Rest) == 0 { // it is likely to rule out few rows
		budget /= 4
	}
	switch cost := d.estimate(r); {
	case cost > min(budget, p.progress.most):
		return
	case cost > p.allowance:
		p.postponed = min(p.postponed, cost)
		return
	case !d.tryToRead(r, min(2*budget, 8*p.allowance, p.progress.most)):
		p.postponed = min(p.postponed, d.cost) // which has risen
		return
	}
	p.progress.judged, p.progress.judging = 0, 0 // judging has just become cheaper
	c.pick()
	c.addCover(d.cover, d)
}

// addUnion adds the option that takes the best path for each branch, if that is cheap enough. If much is at stake, it looks
// at every branch even so, since a driver that it reads there makes judging cheaper on any path.
func (c *choice) addUnion(cover *Cover) {
	const muchWork = 256
	sum, legs, whole := option{priced: true}, make([]leg, 0, 8), true
	for _, covers := range cover.Branches {
		branch := choose(c.planner, covers, c.best.cost-sum.cost)
		if branch.legs != nil {
			legs, sum.rows, sum.cost = append(legs, branch.legs...), sum.rows+branch.rows, sum.cost+branch.cost
		} else if whole, sum.cost = false, 0; c.best.cost < muchWork {
			return
		}
	}
	if whole {
		sum.legs = c.planner.keep(legs...)
		c.add(sum)
	}
}

func (c *choice) add(o option) {
	c.planner.options, c.matches = append(c.planner.options, o), min(c.matches, o.rows)
	c.pick()
}

// pick prices every option again, since a further one can show that fewer rows match.
func (c *choice) pick() {
	c.best = option{cost: c.bound}
	for _, o := range c.planner.options[c.first:] {
		if o.cost = c.price(o); o.cost < c.best.cost {
			c.best = o
		}
	}
}

// price returns the work that an option would take from here on.
func (c *choice) price(o option) int {
	p, g := c.planner, &c.planner.progress
	if p.reader.Tuning.Whim != 0 {
		return p.reader.whim()
	} else if o.priced {
		return o.cost
	}
	// Matches are taken to be spread evenly, and to be as many as they can be, until progress shows otherwise.
	share := min(max(float64(g.want)/float64(max(c.matches, 1)), g.share), 1)
	seeks, rows, judged := float64(o.ranges*seekWork), float64(o.rows), float64(min(o.rows, c.candidates))
	left := 1.0 // of the option's rows
	if g.read > 0 && slices.Contains(g.path, o.legs[0]) {
		left = max(1-float64(g.read)/float64(len(g.path))/(rows+1), 0.1)
		rows *= float64(g.read-g.passed+g.passed/passedPerWork) / float64(g.read)
	}
	switch seeks *= left * left; {
	case !p.streams(counted{o.legs[0], o.ranges, o.rows}):
		const sorting = 1.25
		rows, judged = rows*left*sorting, judged*share
	case p.source.Order == nil: // its ranges are read one after another
		seeks *= share
		fallthrough
	default:
		rows, judged = rows*min(share, left), judged*min(share, left)
	}
	return int(min(seeks+rows+judged*p.rowCost(), unaffordable-1))
}
