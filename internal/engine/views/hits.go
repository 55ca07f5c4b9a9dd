package views

import (
	"cmp"
	"slices"
	"sort"

	"github.com/levada-sync/levada/internal/engine/sched"
	"github.com/levada-sync/levada/internal/sys/threshold"
)

// hit is something in a tick that a view has to take in.
type hit struct {
	tick     *tick
	change   int32    // the place of a change in the tick, or one of the values below
	ordinary bool     // it stands for several changes, and an ordinary commit is known to be among those
	seeks    bool     // with listedChanges: the view is also to look for its own rows among the tick's updates
	feeds    *feeding // with newFeeds
	list     *[]int32 // with listedChanges
}

const (
	listedChanges = -4 // some changes of a large tick may concern the view
	review        = -3 // the view has turned away many changes, and is to consider narrower routes
	newFeeds      = -2 // the view's base exports other join values from this tick on
	allChanges    = -1 // the view is to look at the whole tick
)

func compareHits(a, b hit) int {
	return cmp.Or(cmp.Compare(a.tick.number, b.tick.number), cmp.Compare(a.change, b.change))
}

// backlog is what one view has yet to take in.
type backlog struct {
	reached int64 // the tick of its latest step, or 0 if it has rested since
	through int64 // the last tick at which the view has a result: the one before its first hit, or never if it has none
	hits    []hit // sorted by tick and then by change
	pinned  *tick // the first tick that it has yet to finish, if any; that and all later ones are kept for it
}

// pin keeps a tick, and all later ones, for the view's sake.
func (b *backlog) pin(t *tick) {
	if b.pinned != nil {
		b.pinned.pins--
	}
	if b.pinned = t; t != nil {
		t.pins++
	}
}

// drop is for a view that has no result any more.
func (b *backlog) drop() {
	b.through, b.hits = 0, nil
	b.pin(nil)
}

// addHit notes a hit in a tick that the view has not begun.
func (b *backlog) addHit(h hit) {
	if n := len(b.hits); n == 0 || compareHits(b.hits[n-1], h) < 0 {
		b.hits = append(b.hits, h)
	} else if i, found := slices.BinarySearchFunc(b.hits, h, compareHits); !found {
		b.hits = slices.Insert(b.hits, i, h)
	} else if h.change == listedChanges { // the helpers have taken over the rest of a large tick
		had := &b.hits[i]
		*had.list, had.ordinary, had.seeks = append(*had.list, *h.list...), had.ordinary || h.ordinary, had.seeks || h.seeks
	}
}

// addHits is addHit for several, in any order.
func (b *backlog) addHits(more []hit) {
	if len(more) > 0 {
		b.hits = sortHits(append(b.hits, more...))
	}
}

// sortHits also leaves each hit only once.
func sortHits(hits []hit) []hit {
	slices.SortFunc(hits, compareHits)
	return slices.CompactFunc(hits, func(a, b hit) bool { return compareHits(a, b) == 0 })
}

// gather reports whether the view is to look at the whole of a tick, since it does so already or has so many hits of single
// changes there. It then drops those.
func (b *backlog) gather(t *tick, most int) bool {
	if len(b.hits) == 0 {
		return false
	}
	from, found := slices.BinarySearchFunc(b.hits, hit{tick: t, change: allChanges}, compareHits)
	if found || len(b.hits)-from < most || b.hits[from+most-1].tick != t {
		return found
	}
	b.hits = slices.Delete(b.hits, from, b.upTo(t))
	return true
}

// take appends the hits up to a tick to a list, and drops them.
func (b *backlog) take(taken []hit, last *tick) []hit {
	n := b.upTo(last)
	taken = append(taken, b.hits[:n]...)
	if b.hits = slices.Delete(b.hits, 0, n); len(b.hits) == 0 && cap(b.hits) > 2 {
		b.hits = nil
	}
	return taken
}

// upTo returns how many hits there are up to a tick.
func (b *backlog) upTo(last *tick) int {
	return sort.Search(len(b.hits), func(i int) bool { return b.hits[i].tick.number > last.number })
}

// hitAndSchedule is addHit for a view that may have had nothing to do.
func (v *View) hitAndSchedule(h hit, class sched.Class) {
	v.plan.registry.activities.rouse(v)
	if v.addHit(h); !v.task.Begun() && v.isHydrated() {
		v.settle()
		v.scheduleAs(class)
	}
}

// bulkViews is how many personal parts, or polled views, one tick can wake before the repair of further ones is bulk work.
var bulkViews = threshold.New("views that one change wakes", 256, 1)

func classOf(viewsBefore int) sched.Class {
	if !bulkViews.ExceededBy(viewsBefore + 1) {
		return sched.Upkeep
	}
	return sched.Bulk
}

// latestStep returns the tick of the view's latest step, or an earlier one if all between had been matched by then.
func (v *View) latestStep() int64 { return max(v.reached, v.newest.from) }
