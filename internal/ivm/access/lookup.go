package access

import (
	"slices"

	"github.com/levada-sync/levada/internal/store"
)

// lookup is one call of Each. It has the merger read a path, and whenever that has taken more work than expected, it asks the
// planner whether another would be cheaper from there on.
type lookup struct {
	*Reader
	Request
	planner planner
	builder rangeBuilder
	merger  merger

	path      []leg
	forDriver bool // it reads a driver, whose bindings its caller reports to Reader.Relies
	began     int  // Reader.Work at its start
	reviewAt  int  // the value of Reader.Work at which the path is chosen again
	tally     Tally
}

// leastPatience is the work that any lookup may waste before it counts anything.
const leastPatience = 4

func (r *Reader) begin(q Request) *lookup {
	if r.depth == len(r.lookups) {
		r.lookups = append(r.lookups, new(lookup))
	}
	l := r.lookups[r.depth]
	r.depth++
	l.Reader, l.Request, l.began, l.forDriver, l.tally = r, q, r.Work, false, Tally{}
	l.planner.reset(r, q.Source, q.Parent, q.After)
	m := &l.merger
	if m.reader, m.source, m.parent, m.after, m.batch = r, q.Source, q.Parent, q.After, r.Tuning.SortBatch; m.batch == 0 {
		m.batch = 2*min(q.Want, 1<<16) + 64
	}
	return l
}

// end reports on the lookup, and releases it.
func (l *lookup) end() {
	if l.tally.Read += l.merger.read; len(l.path) > 0 {
		l.tally.scan = l.path[0].scan
	}
	l.report(&l.Request, l.path, len(l.builder.ranges), l.spent(), l.tally)
	l.release()
}

// release returns the lookup to its reader, for reuse.
func (l *lookup) release() {
	l.merger.close()
	l.planner.searcher.close()
	l.planner.reset(nil, nil, nil, nil)
	l.builder.reset(nil, nil, nil)
	clear(l.path)
	l.merger.sieve = nil
	l.path, l.Request, l.merger.parent, l.merger.after = l.path[:0], Request{}, nil, nil
	l.depth--
}

func (l *lookup) spent() int { return l.Work - l.began }

func (l *lookup) run(accept func(store.Stored) bool) Outcome {
	if !l.start() {
		return GaveUp
	}
	for progress := &l.planner.progress; ; {
		found, step := l.merger.next(l.reviewAt)
		switch step {
		case ended:
			return Exhausted
		case outgrown:
			l.open()
			continue
		case yielded:
			before := l.Work
			accepted := accept(found)
			progress.noteJudged(l.Work - before)
			if l.tally.Accepted += count(accepted); l.tally.Accepted == l.Want {
				return Satisfied
			}
			if accepted && !l.forDriver {
				// No path could have found this row for much less, so that work is no reason to look for another.
				l.reviewAt = l.limit(l.reviewAt + 2*(l.Source.rowCost+1))
			}
			if l.Work < l.reviewAt || l.Work == before {
				continue
			}
		}
		switched, goesOn := l.review()
		if !goesOn {
			return GaveUp
		} else if switched {
			l.open()
		}
	}
}

func count(set bool) int {
	if set {
		return 1
	}
	return 0
}

// start opens the most promising scan of the source's own equalities, mostly without counting anything. It reports false
// if the lookup gives up.
func (l *lookup) start() bool {
	l.path = append(l.path, leg{scan: l.scansOf(l.Source.Covers[0]).first(l.Reader)})
	// Choosing has a cost too, so it waits until about that much has been wasted, unless it has lately paid off.
	patience := int(l.Source.learned.patience.Load())
	l.reviewAt = l.limit(l.Work + leastPatience + patience)
	switch {
	case !l.hasChoice() && (l.Most == 0 || l.forDriver): // otherwise a count may show that it had better give up early
		l.reviewAt = l.limit(never)
	case l.Tuning.Impatient || l.forDriver || l.countsFirst || l.After == nil && l.Source.worthAGlance() && l.glance(l.Source) || patience < 0:
		if _, goesOn := l.review(); !goesOn {
			return false
		}
	}
	l.open()
	return true
}

// hasChoice reports whether the source may have more than one access path.
func (l *lookup) hasChoice() bool {
	s := l.Source
	return len(s.Covers) > 1 || len(l.scansOf(s.Covers[0]).scans) > 1 || slices.ContainsFunc(s.Covers[0].Tests, isSearch)
}

// never is a value that Reader.Work does not reach.
const never = 1 << 62

// limit returns a value of Reader.Work, or the one at which the lookup has to give up if that is lower.
func (l *lookup) limit(work int) int {
	if l.Most > 0 {
		return min(work, l.began+l.Most)
	}
	return work
}

// review chooses the path again. The lookup goes on unless it would take more work than it may.
func (l *lookup) review() (switched, goesOn bool) {
	if l.Most > 0 && l.spent() >= l.Most {
		return false, false
	}
	p, before := &l.planner, l.Work
	first := !p.reviewed
	p.progress.path, p.progress.read, p.progress.most = l.path, l.merger.read, l.limit(never)-l.Work
	p.progress.passed = l.merger.passed
	if l.Want != All {
		p.progress.want = l.Want - l.tally.Accepted
	}
	best := p.review(l.tally.Accepted)
	// Without a subquery a review reads nothing, and for a long scan it costs less than overshooting the time to switch.
	const longScan = 256
	until := l.spent() / 3
	if len(l.Source.Rest) == 0 {
		until = min(until, longScan+l.spent()/16)
	}
	l.reviewAt = l.limit(l.Work + leastPatience + until)
	if l.Tuning.Whim != 0 { // or it might start again for ever
		l.reviewAt = l.limit(l.Work + l.spent() + 1)
	}
	if l.Most > 0 && l.Want == All && best.cost > l.Most {
		return false, false
	}
	if switched = !slices.Equal(best.legs, l.path); switched {
		l.path = append(l.path[:0], best.legs...)
		p.progress.yielded = 0
		if leg := l.path[0]; len(l.path) == 1 && leg.search == nil && leg.scan.cover == l.Source.Covers[0] {
			l.scansOf(leg.scan.cover).chosen.Store(leg.scan)
		}
	}
	if first {
		l.Source.learned.counted(switched, l.Work-before)
	}
	if !switched && l.merger.sieve == nil && l.Source.Order != nil && l.path[0].search == nil {
		if l.merger.sieve = p.searcher.sieve(l.merger.read); l.merger.sieve != nil {
			switched, p.progress.yielded = true, 0 // the same path is opened again
		}
	}
	return switched, true
}

// open has the merger read the path, from the row after the last that was yielded in order.
func (l *lookup) open() {
	if l.Begins != nil {
		l.tally.Accepted = 0
		// A search for any of several values reads the rows of each value in turn, and one row may have them all.
		l.Begins(len(l.path) > 1 || l.path[0].search != nil)
	}
	l.tally.Read += l.merger.read
	l.merger.close()
	l.builder.reset(l.Reader, l.Parent, l.merger.after)
	for _, leg := range l.path {
		s := leg.scan
		if leg.search != nil {
			l.builder.ranges = append(l.builder.ranges, keyRange{scan: s, found: l.planner.searcher.takeSearch(leg.search)})
			l.Advisor.searched(indexFor(s.index.Table, leg.search))
			continue
		}
		if leg.driver != nil && !l.forDriver {
			leg.driver.rely(l.Reader)
		}
		s.noteUse()
		l.builder.addScan(s, leg.drivers())
	}
	l.merger.open(l.builder.ranges, len(l.path) > 1 || l.path[0].search != nil)
}
