package registry

import "math"

// Progress says which ticks a view has reached. Every patch reads it for each of its group's views, and most of those have
// not changed. So it is kept apart from the views, in a table that is small enough to stay in the processor's cache.
//
// A pointer to a view's Progress is valid until the view ends.
type Progress struct {
	// The view has a known result at every tick from since to through. Through is the tick before its first hit, and is
	// unbounded if it has none.
	since, through int64
	changed        int64 // the tick of its newest result
}

// Unchanged reports whether the view has no work left, and has had the same result since a tick.
func (p *Progress) Unchanged(since int64) bool {
	return p.changed <= since && p.through == math.MaxInt64
}

// nowhere is the progress of a view that has no result. Views that have ended all share it.
var nowhere = Progress{since: math.MaxInt64}

type progressTable struct {
	fresh []Progress
	free  []*Progress
}

func (t *progressTable) take() (p *Progress) {
	if n := len(t.free) - 1; n >= 0 {
		p, t.free = t.free[n], t.free[:n]
	} else {
		if len(t.fresh) == 0 {
			t.fresh = make([]Progress, 1024)
		}
		p, t.fresh = &t.fresh[0], t.fresh[1:]
	}
	*p = nowhere
	return p
}

func (t *progressTable) giveBack(p *Progress) *Progress {
	t.free = append(t.free, p)
	return &nowhere
}
