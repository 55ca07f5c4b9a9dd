package access

import (
	"math"
	"slices"

	"github.com/levada-sync/levada/internal/row"
)

// planner finds the cheapest access path for one lookup. Counts tell it how many rows each path would read to its end. What
// they cannot tell is how soon a path finds the rows that are wanted, and what judging a row costs. For those it hopes for
// the best at first, and then goes by the lookup's progress.
type planner struct {
	reader   *Reader
	source   *Source
	builder  rangeBuilder
	searcher searcher
	counts   counts
	progress progress

	// allowance bounds the cost of a driver that is read in this round. postponed is that of the cheapest that was beyond it.
	allowance, postponed int

	// The memory of a choice: a stack of the options of those under way, and the legs of all since the outermost began.
	options []option
	legs    []leg

	forDriver bool // the source is a driver, so each row that is found will cost its caller a seek
	dry       bool // it only estimates, and reads no further driver
	reviewed  bool
}

// counts has the legs that have been counted.
type counts []counted

type counted struct {
	leg
	ranges, rows int
}

func (all counts) find(l leg) *counted {
	if i := slices.IndexFunc(all, func(c counted) bool { return c.leg == l }); i >= 0 {
		return &all[i]
	}
	return nil
}

// progress is how far a lookup has come, and what it has found out by running.
type progress struct {
	path          []leg
	read, yielded int // rows, on that path
	passed        int // how many of those that were read a sieve passed over
	want          int // rows that are still to be accepted
	most          int // the work that the lookup may still do

	judged, judging int     // rows that were yielded, and the work that the caller spent on them
	share           float64 // of all candidate rows: how many are expected to be passed over from here on
}

func (p *progress) noteJudged(work int) {
	p.yielded, p.judged, p.judging = p.yielded+1, p.judged+1, p.judging+work
}

const unaffordable = math.MaxInt32

func (p *planner) reset(r *Reader, s *Source, parent, after row.Row) {
	if clear(p.counts); len(p.legs) > 0 {
		clear(p.legs[:cap(p.legs)])
		clear(p.options[:cap(p.options)])
		p.legs = p.legs[:0]
	}
	p.builder.forget()
	p.reader, p.source, p.counts, p.progress = r, s, p.counts[:0], progress{want: All}
	p.forDriver, p.dry, p.reviewed, p.allowance = false, false, false, 0
	p.searcher.Reader, p.searcher.source, p.builder.parent, p.builder.after = r, s, parent, after
}

// estimate returns the cost of reading all of the source, and reads no row.
func (p *planner) estimate() int {
	p.dry, p.forDriver = true, false
	return p.choose().cost
}

// choose returns the cheapest path of all. Its legs last until the next call.
func (p *planner) choose() option {
	p.options, p.legs = p.options[:0], p.legs[:0]
	return choose(p, p.source.Covers, unaffordable)
}

// keep copies legs into the planner's memory.
func (p *planner) keep(legs ...leg) []leg {
	p.legs = append(p.legs, legs...)
	return slices.Clip(p.legs[len(p.legs)-len(legs):])
}

// review returns the cheapest way on, for a lookup that has brought the planner's progress up to date.
func (p *planner) review(accepted int) option {
	p.reviewed = true
	if g := &p.progress; g.read > 0 {
		rows, streams := 0, true
		for _, leg := range g.path {
			rows, streams = rows+p.count(leg).rows, streams && p.streams(p.count(leg))
		}
		done := g.yielded
		if streams {
			done = g.read
		}
		// The rest is taken to go at the rate so far, but to take at least as long again, and at most three times that: the
		// wanted rows may lie close together. So a lookup leaves a path once another is sure to cost about what it has spent.
		again := min(max(float64(g.want)/float64(accepted+1), 1), 3)
		g.share = max(g.share, again*float64(done)/float64(rows+1))
	}
	// A driver can be worth reading only until a better path is known, which may be by a cheaper driver in another branch. So
	// drivers are read in rounds, the cheapest first.
	for p.allowance = max(p.allowance, firstAllowance); ; p.allowance = max(p.postponed, 2*p.allowance) {
		p.postponed = unaffordable
		if best := p.choose(); p.postponed > budgetBeside(best) {
			return best
		}
	}
}

const firstAllowance = 16

// budgetBeside returns what reading a driver may cost, if an option would do without it.
func budgetBeside(o option) int { return o.cost - o.cost/7 }

// streams reports whether a leg can yield its first rows without reading all the others.
func (p *planner) streams(c counted) bool {
	if p.source.Order == nil || c.search != nil {
		return p.source.Order == nil
	}
	return c.scan.streams() && (c.ranges <= mostMerged.Value() || c.scan.along != nil) || c.ranges == 1 && c.scan.unique
}

// rowCost returns the work that the caller is expected to spend on each row that is yielded.
func (p *planner) rowCost() float64 {
	if p.forDriver {
		return seekWork - 1
	} else if p.dry {
		return 0
	}
	cost := p.source.rowCost
	for _, d := range p.reader.drivers {
		if d.read && d.cover.source == p.source { // its subquery needs no more seeks
			cost = max(cost-seekWork, len(p.source.Rest))
		}
	}
	return max(float64(cost), float64(p.progress.judging)/float64(max(p.progress.judged, 1)))
}

// rangesOf returns the ranges of a leg. They last until the next call.
func (p *planner) rangesOf(l leg) []keyRange {
	b := &p.builder
	b.reset(p.reader, b.parent, b.after)
	b.addScan(l.scan, l.drivers())
	p.reader.Spend(len(b.ranges) / 4)
	return b.ranges
}

// count estimates the rows of a leg, once for the lookup.
func (p *planner) count(l leg) counted {
	if known := p.counts.find(l); known != nil {
		return *known
	} else if l.search != nil {
		return counted{leg: l, rows: p.searcher.searchFor(l.search).rows}
	}
	return p.countRanges(l, p.rangesOf(l))
}

// samples returns how many of a leg's ranges are counted.
func samples(l leg, ranges int) int {
	if l.scan.unique {
		return 0
	}
	return min(ranges, max(4, ranges/16))
}

func (p *planner) countRanges(l leg, ranges []keyRange) counted {
	c := counted{l, len(ranges), len(ranges)}
	if n, sum := samples(l, len(ranges)), 0; n > 0 {
		for i := range n {
			r := ranges[i*len(ranges)/n]
			sum += p.reader.Store.Count(l.scan.index, r.low, r.high)
			p.reader.Spend(countWork)
		}
		c.rows = sum * len(ranges) / n
	}
	p.builder.forget()
	p.counts = append(p.counts, c)
	return c
}
