package ivm

import (
	"slices"

	"github.com/levada-sync/levada/internal/ivm/rows"
)

// retained keeps a view's rows alive. The operators copy and forget rows freely, and count nothing. Instead the view has a reference
// to each row that a pass has made or taken out of its result, and now and then goes through its operators to see which of
// those it still needs.
//
// Invariant: each row in an operator is in the view's Result.Rows, or in this list. The view also retains the sets of its
// result, and its feeds.
type retained struct {
	table *rows.Table // nil before the first run
	rows  []rows.Row
	// The sizes of those rows: of all, and of those that were needed when the view last looked.
	bytes, needed int
}

// rowOverhead is about what a row takes besides its Bytes.
const rowOverhead = 44

// take takes over a reference.
func (k *retained) take(r rows.Row) rows.Row {
	k.rows, k.bytes = append(k.rows, r), k.bytes+r.Bytes()+rowOverhead
	return r
}

// Retain keeps the result's sets until a Release.
func (r *Result) Retain() {
	r.Rows.Retain()
	r.Mentions.Retain()
	retainAll(r.Exports)
}

// RetainIn keeps the result's sets for as long as a retainer does.
func (r *Result) RetainIn(by *rows.Retainer) {
	by.Retain(r.Rows, r.Mentions)
	by.Retain(r.Exports...)
}

// RetainIn keeps all rows that a pass may read through its input, however long it pauses.
func (in *Input) RetainIn(by *rows.Retainer) {
	by.Retain(in.Feeds...)
	for _, change := range in.Steps {
		change.RetainIn(by)
	}
}

// Release ends a Retain.
func (r *Result) Release() {
	r.Rows.Release()
	r.Mentions.Release()
	releaseAll(r.Exports)
}

// retainAll retains each of some feeds until a releaseAll.
func retainAll(feeds []rows.Set) {
	for _, s := range feeds {
		s.Retain()
	}
}

func releaseAll(feeds []rows.Set) {
	for _, s := range feeds {
		s.Release()
	}
}

// release lets go of all that the view retains. It frees nothing itself, so it is quick.
func (v *View) release() {
	v.result.Release()
	releaseAll(v.feeds)
	v.retained.table.Release(v.retained.rows...)
}

func (v *View) setFeeds(feeds []rows.Set) {
	retainAll(feeds)
	releaseAll(v.feeds)
	v.feeds = feeds
}

// apply changes one of the view's sets, and reports whether a row came, went or got other cells.
func (p *pass) apply(set *rows.Set, changes []rows.Member) (visible bool) {
	old := *set
	*set, visible = p.env.Rows.Apply(old, changes)
	if set == &p.result.Rows && !p.fresh { // an operator may still have a row that has left, as a spare one for example
		rows.Diff(old, *set, func(left, _ rows.Row) {
			if !left.IsZero() {
				p.retained.take(left.Retain())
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
			n += l.totals.Groups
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

// spareBytes returns how much the view may retain in vain between passes. It is enough to pay for the walk that finds it.
func (v *View) spareBytes() int {
	const perPlace = 8
	return perPlace * max(v.Places(), v.result.Rows.Len())
}

// shed follows each pass, and ends the references that are not needed any more if there may be too many.
func (p *pass) shed() {
	const spareBytesPerWork = 256
	switch spare := p.spareBytes(); {
	case p.fresh: // it has listed every row that it made, in the pass's memory
		p.shedNow()
		p.retained.rows, p.made = append(p.made[:0], p.retained.rows...), p.retained.rows[:0]
	case p.out.Routes.Replace: // one walk through the view is enough for a repair, and the next will do this one
	case p.retained.bytes-p.retained.needed > spare:
		p.Work += spare / spareBytesPerWork
		p.shedNow()
		p.retained.rows = closeGap(p.retained.rows, 0, 0)
	}
}

func (p *pass) shedNow() {
	before := len(p.retained.rows)
	p.sent.Reset(p.result.Rows)
	p.eachRow(func(r *rows.Row) {
		if _, sent := p.sent.Find(r.Key); sent != *r { // they are also equal if there is no row
			p.retained.note(r, sent)
		}
	})
	p.retained.keepNoted(before)
}

// note takes a row of an operator, and the other version that the result has, if any. It lists the row for keepNoted and
// reports true, unless the result's can take its place. So the view's size does not tell whether others had the row.
func (k *retained) note(r *rows.Row, sent rows.Row) bool {
	if !sent.IsZero() && sent.Version() == r.Version() && sent.SameCells(*r) {
		*r = sent
		return false
	}
	k.rows = append(k.rows, *r)
	return true
}

// keepNoted retains the rows that have been noted, in place of the so many that were retained before.
func (k *retained) keepNoted(before int) {
	k.bytes = 0
	for some := range slices.Chunk(k.rows[before:], rows.FetchedAtOnce) {
		for _, r := range some {
			r.Prefetch()
		}
		for _, r := range some {
			k.bytes += r.Retain().Bytes() + rowOverhead
		}
	}
	k.table.Release(k.rows[:before]...)
	k.rows, k.needed = slices.Delete(k.rows, 0, before), k.bytes
}
