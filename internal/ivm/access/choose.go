package access

import (
	"bytes"
	"math"
	"slices"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
)

// leg is one part of an access path: a scan of an index, or else a search of a trigram index for the scan's cover.
// A path has one leg, or one for each branch of a union.
type leg struct {
	scan   *scan
	search *query.Cond
}

// option is an access path with its estimates.
type option struct {
	legs []leg
	rows int // that it would read to the end, and so at least as many as can match
	cost int // in work
}

const unaffordable = math.MaxInt32

// review chooses the path again, now that the lookup has done more work than its path was expected to take.
func (l *lookup) review() {
	if l.most > 0 && l.spent() >= l.most {
		l.gaveUp, l.stale = true, true
		return
	}
	before := l.Work
	best := l.choose(l.covers, l.want-l.accepted, unaffordable, true)
	l.reviewAt = l.limit(l.Work + max(l.spent(), best.cost))
	if l.most > 0 && l.want == All && best.cost > l.most {
		l.gaveUp, l.stale = true, true
	}
	const mostPatience = 2048
	if patience := &l.source.patience; best.legs == nil || slices.Equal(best.legs, l.path) {
		patience.Store(min(patience.Load()/2+int32(min(l.Work-before, mostPatience)), mostPatience))
	} else {
		patience.Store(patience.Load() / 2)
		l.path, l.stale = append(l.path[:0], best.legs...), true
		if first := best.legs[0]; len(best.legs) == 1 && first.search == nil && first.scan.cover == l.covers[0] {
			l.covers[0].scans.Load().chosen.Store(first.scan)
		}
	}
}

// choose returns the cheapest way to find want rows by any of some covers, if that costs less than the bound. It may
// read drivers to learn how many rows they have, unless told not to; it then guesses that each finds one row.
func (l *lookup) choose(covers []*Cover, want, bound int, readDrivers bool) option {
	options := l.options(covers[0], nil)
	best, matches := option{cost: bound}, unaffordable
	pick := func() {
		best = option{cost: bound, rows: unaffordable}
		for _, o := range options {
			matches = min(matches, o.rows)
		}
		for _, o := range options {
			if o.cost = l.price(o, want, matches); o.cost < best.cost {
				best = o
			}
		}
		best.rows = matches
	}
	pick()
	for _, c := range covers[1:] {
		if c.Branches != nil {
			options = append(options, l.union(c, want, best.cost, readDrivers))
		} else if len(l.scansOf(c)) > 0 {
			options = l.drivenOptions(c, options, best.cost, readDrivers)
		}
		pick()
	}
	return best
}

// options adds one option for each usable index of a cover. Its cost so far is that of starting its scans.
func (l *lookup) options(c *Cover, options []option) []option {
	scans := l.scansOf(c)
	for _, s := range scans {
		if s.usable(l.Args) {
			ranges, rows := l.count(s)
			options = append(options, option{legs: []leg{{scan: s}}, rows: rows, cost: ranges * seekWork})
		}
	}
	for _, test := range c.Tests {
		if !isSearch(test) || c.Driver != nil {
			continue
		}
		if found := l.searchFor(test); found.ok {
			options = append(options, option{legs: []leg{{scans[0], test}}, rows: found.rows, cost: found.rows})
		}
	}
	return options
}

// price completes the cost of an option, if at most so many rows match.
func (l *lookup) price(o option, want, matches int) int {
	switch {
	case o.legs == nil:
		return unaffordable
	case l.Tuning.Whim != 0:
		l.Tuning.Whim = l.Tuning.Whim*6364136223846793005 + 1442695040888963407 | 1
		return int(l.Tuning.Whim>>60) + l.spent()
	case len(o.legs) > 1:
		return o.cost
	}
	rowCost, first := max(l.source.rowCost, l.judging/max(l.judged, 1)), o.legs[0]
	// Matches are taken to be spread evenly, and to be as many as they can be. If the lookup is under way, that was
	// too hopeful, and it will take at least as much again as it has taken.
	needed := min(o.rows, int(min(float64(want)*float64(o.rows)/float64(max(matches, 1)), unaffordable)))
	if first.search == nil && (first.scan.streams() && o.cost <= mostMerged*seekWork || l.source.Order == nil) {
		return o.cost + min(o.rows*(1+rowCost), max(needed*(1+rowCost), l.spent()))
	}
	return o.cost + o.rows + o.rows/4 + min(o.rows*rowCost, max(needed*rowCost, l.spent()))
}

// union returns the option that takes the best path for each branch. It has no legs if that is beyond the bound.
func (l *lookup) union(c *Cover, want, bound int, readDrivers bool) (sum option) {
	for _, covers := range c.Branches {
		branch := l.choose(covers, want, l.orAny(bound-sum.cost), readDrivers)
		if branch.legs == nil {
			return option{rows: unaffordable}
		}
		sum = option{append(sum.legs, branch.legs...), sum.rows + branch.rows, sum.cost + branch.cost}
	}
	return sum
}

// orAny lifts a bound if paths are chosen at whim.
func (l *lookup) orAny(bound int) int {
	if l.Tuning.Whim != 0 {
		return unaffordable
	}
	return bound
}

// drivenOptions adds the options of a driven cover, unless its driver alone would take more work than the bound.
func (l *lookup) drivenOptions(c *Cover, options []option, bound int, readDrivers bool) []option {
	if _, known := l.drivers[c]; !known {
		driver := l.estimate(c.Driver, l.orAny(bound))
		cost := driver.cost + driver.rows*seekWork
		if driver.legs == nil || cost >= l.orAny(bound) {
			return options
		}
		if !readDrivers {
			return append(options, option{legs: []leg{{scan: l.scansOf(c)[0]}}, rows: driver.rows, cost: cost})
		}
		if most := min(2*l.orAny(bound), unaffordable); !l.readCheapestDriver(c, driver, most) {
			return options
		}
	}
	return l.options(c, options)
}

// readCheapestDriver is readDriver for a driver whose estimate is known. If that goes by a further driver or a union, the
// driver is read by its cheapest path. Otherwise it would yield every row with its own equalities, however few of those
// pass its subqueries, and each of them would be a range to scan.
func (l *lookup) readCheapestDriver(c *Cover, estimate option, most int) bool {
	if estimate.legs[0].scan.cover == c.Driver.Covers[0] {
		return l.readDriver(c, most)
	}
	inner := l.begin(Request{Source: c.Driver, Parent: l.parent, Want: All})
	var bindings []Binding
	for _, leg := range inner.choose(c.Driver.Covers, All, most, true).legs {
		behind := inner.drivers[leg.scan.cover]
		bindings = append(bindings, Binding{leg.scan.cover, behind.rows, behind.bindings})
	}
	inner.release()
	return bindings != nil && l.readDriverBy(c, bindings, most)
}

// estimate returns the cheapest way to read all of another source, without reading any of it.
func (l *lookup) estimate(s *Source, bound int) option {
	inner := l.begin(Request{Source: s, Parent: l.parent, Want: All})
	defer inner.release()
	return inner.choose(s.Covers, All, bound, false)
}

// addLeg appends the ranges of a leg to l.ranges, each once.
func (l *lookup) addLeg(leg leg) {
	s := leg.scan
	if leg.search != nil {
		l.ranges = append(l.ranges, keyRange{scan: s, search: leg.search})
		l.Advisor.searched(s.index.Table, leg.search.Column)
		return
	}
	if s.cover.Driver != nil && l.Relies != nil {
		l.Relies(l.drivers[s.cover].bindings, l.parent)
	}
	if s.used != nil && !s.used.Load() {
		s.used.Store(true)
	}
	l.addScan(s)
}

func (l *lookup) addScan(s *scan) {
	if s.cover.Driver == nil {
		l.addRanges(s, nil)
		return
	}
	start := len(l.ranges)
	for _, driver := range l.drivers[s.cover].rows {
		l.addRanges(s, driver)
	}
	added := l.ranges[start:]
	slices.SortFunc(added, func(a, b keyRange) int { return bytes.Compare(a.low, b.low) })
	added = slices.CompactFunc(added, func(a, b keyRange) bool { return bytes.Equal(a.low, b.low) })
	l.ranges = l.ranges[:start+len(added)]
}

// count estimates the rows of a scan from a sample of its ranges.
func (l *lookup) count(s *scan) (ranges, rows int) {
	const samples = 4
	// The streams of the present path go on using the ranges and keys before these.
	start, keys := len(l.ranges), len(l.keys)
	scale, of := 1, 1
	if drivers := l.drivers[s.cover].rows; s.cover.Driver != nil && len(drivers) > 2*samples {
		for i := range samples {
			l.addRanges(s, drivers[i*len(drivers)/samples])
		}
		scale, of = len(drivers), samples
	} else {
		l.addScan(s)
	}
	added := l.ranges[start:]
	defer func() { l.ranges, l.keys = l.ranges[:start], l.keys[:keys] }()
	if ranges = len(added) * scale / of; s.unique || len(added) == 0 {
		return ranges, ranges
	}
	n := min(len(added), samples)
	for i := range n {
		r := added[i*len(added)/n]
		rows += l.Store.Count(s.index, r.low, r.high)
	}
	l.Spend(n*countWork + len(added)/4)
	return ranges, rows * ranges / n
}

// Path describes the access path that a lookup ended with.
type Path struct {
	Legs     []Leg
	Work     int // with that of its subqueries
	Accepted int
}

// Leg is one scan of a Path.
type Leg struct {
	Index  *row.Index // nil for a search
	Prefix []Term     // the equalities by which it seeks
	Sorts  bool       // the index does not give the order, so all of its range is read and sorted
	Driver *Source
	Search *query.Cond // the pattern that a trigram index was asked for
}

func (l *lookup) describe() Path {
	p := Path{Work: l.spent(), Accepted: l.accepted}
	for _, leg := range l.path {
		if s := leg.scan; leg.search != nil {
			p.Legs = append(p.Legs, Leg{Search: leg.search, Sorts: l.source.Order != nil})
		} else {
			sorts := l.source.Order != nil && !s.streams()
			p.Legs = append(p.Legs, Leg{Index: s.index, Prefix: s.prefix, Sorts: sorts, Driver: s.cover.Driver})
		}
	}
	return p
}
