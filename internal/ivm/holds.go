package ivm

import (
	"slices"

	"github.com/levada-sync/levada/internal/ivm/rows"
)

// holds keeps a view's rows alive. The operators copy and forget rows freely, and count nothing. Instead the view has a hold
// on each row that a run has made or taken out of its result, and now and then goes through its operators to see which of
// those it still needs.
//
// Invariant: each row in an operator is in the view's Result.Rows, or in this list. The view also holds the sets of its
// result, and its feeds.
type holds struct {
	table *rows.Table // nil before the first run
	rows  []rows.Row
	// The sizes of those rows: of all, and of those that were needed when the view last looked.
	bytes, needed int
}

// rowOverhead is about what a row takes besides its cells.
const rowOverhead = 44

// take takes over a hold.
func (h *holds) take(r rows.Row) rows.Row {
	h.rows, h.bytes = append(h.rows, r), h.bytes+len(r.Cells())+rowOverhead
	return r
}

// Hold keeps the result's sets until a Release.
func (r *Result) Hold() {
	r.Rows.Hold()
	r.Mentions.Hold()
	HoldAll(r.Exports)
}

// Release ends a Hold.
func (r *Result) Release() {
	r.Rows.Release()
	r.Mentions.Release()
	ReleaseAll(r.Exports)
}

// HoldAll holds each of some feeds, and returns them.
func HoldAll(feeds []rows.Set) []rows.Set {
	for _, s := range feeds {
		s.Hold()
	}
	return feeds
}

// ReleaseAll ends a HoldAll.
func ReleaseAll(feeds []rows.Set) {
	for _, s := range feeds {
		s.Release()
	}
}

// release lets go of all that the view holds. It frees nothing itself, so it is quick.
func (v *View) release() {
	v.result.Release()
	ReleaseAll(v.feeds)
	v.holds.table.Release(v.holds.rows...)
}

func (v *View) setFeeds(feeds []rows.Set) {
	HoldAll(feeds)
	ReleaseAll(v.feeds)
	v.feeds = feeds
}

// apply changes one of the view's sets, and reports whether a row came, went or got other cells.
func (r *run) apply(set *rows.Set, changes []rows.Member) (visible bool) {
	old := *set
	*set, visible = r.env.Rows.Apply(old, changes)
	if set == &r.result.Rows && !r.fresh { // an operator may still have a row that has left, as a spare one for example
		rows.Diff(old, *set, func(left, _ rows.Row) {
			if !left.IsZero() {
				r.holds.take(left.Hold())
			}
		})
	}
	old.Release()
	return visible
}

// Places returns about how many rows the operators have, which is what a walk through them costs.
func (v *View) Places() (n int) {
	for i := range v.lists {
		l := &v.lists[i]
		if n += len(l.entries) + len(l.windows); l.totals != nil {
			n += l.totals.groups
		}
	}
	return n
}

// eachRow visits every row in the operators.
func (v *View) eachRow(visit func(*rows.Row)) {
	for i := range v.lists {
		l := &v.lists[i]
		for i := range l.windows {
			visit(&l.windows[i].parent)
		}
		for i := range l.entries {
			visit(&l.entries[i].row)
			for j, evidence := 0, l.evidenceAt(i); j < len(evidence); j++ {
				visit(&evidence[j])
			}
		}
	}
	for i := range v.lists {
		v.lists[i].totals.eachRow(visit)
	}
}

// spareBytes returns how much the view may hold in vain between runs. It is enough to pay for the walk that finds it.
func (v *View) spareBytes() int {
	const perPlace = 8
	return perPlace * max(v.Places(), v.result.Rows.Len())
}

// shed follows each run, and ends the holds that are not needed any more if there may be too many.
func (r *run) shed() {
	const spareBytesPerWork = 256
	switch spare := r.spareBytes(); {
	case r.fresh: // it has listed every row that it made, in the run's memory
		r.shedNow()
		r.holds.rows, r.made = append(r.made[:0], r.holds.rows...), r.holds.rows[:0]
	case r.out.Routes.Replace: // one walk through the view is enough for a repair, and the next will do this one
	case r.holds.bytes-r.holds.needed > spare:
		r.Work += spare / spareBytesPerWork
		r.shedNow()
		r.holds.rows = closeGap(r.holds.rows, 0, 0)
	}
}

func (v *View) shedNow() {
	before := len(v.holds.rows)
	v.eachRow(func(r *rows.Row) {
		if sent, _ := v.result.Rows.Has(r.Key); sent != *r { // they are also equal if there is no row
			v.holds.note(r, sent)
		}
	})
	v.holds.keepNoted(before)
}

// note takes a row of an operator, and the other version that the result has, if any. It lists the row for keepNoted and
// reports true, unless the result's can take its place. So the view's size does not tell whether others had the row.
func (h *holds) note(r *rows.Row, sent rows.Row) bool {
	if !sent.IsZero() && sent.Version() == r.Version() && sent.SameCells(*r) {
		*r = sent
		return false
	}
	h.rows = append(h.rows, *r)
	return true
}

// keepNoted holds the rows that have been noted, in place of the so many that were held before.
func (h *holds) keepNoted(before int) {
	h.bytes = 0
	for some := range slices.Chunk(h.rows[before:], rows.FetchedAtOnce) {
		for _, r := range some {
			r.Prefetch()
		}
		for _, r := range some {
			h.bytes += len(r.Hold().Cells()) + rowOverhead
		}
	}
	h.table.Release(h.rows[:before]...)
	h.rows, h.needed = slices.Delete(h.rows, 0, before), h.bytes
}
