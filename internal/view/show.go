package view

import "github.com/levada-sync/levada/internal/query"

// show makes what a window delivers agree with its entries. It descends only where something changed.
func (r *run) show(w windowID, on bool) {
	op, f := r.operator(w), r.windows[w].flags
	if op.Hidden || f.has(shown) == on && !f.has(stale) {
		return
	}
	r.windows[w].flags.set(shown, on)
	r.windows[w].flags &^= stale

	// A client that wrongly lets an earlier row pass would push a result out of a list, but leave a true exists true.
	showFailing := !op.Witness || !f.has(passes)
	left, listed := limitOf(op), 0
	for e := r.windows[w].first; e != 0 && r.err == nil; e = r.entries[e].next {
		passing := r.entries[e].flags.has(passes)
		r.showEntry(e, op, on && left > 0 && (passing || showFailing))
		if passing {
			left--
		}
		listed++
	}
	r.shelve(w, listed)
}

// showEntry delivers a shown entry's evidence, and if it passes, its row and its related rows. Related windows are
// open only then, so spare rows cost no reads of their own.
func (r *run) showEntry(e entryID, op *query.Operator, on bool) {
	f := r.entries[e].flags
	if f.has(shown) == on && !f.has(stale) {
		return
	}
	r.entries[e].flags.set(shown, on)
	r.entries[e].flags &^= stale
	result := on && f.has(passes)
	r.deliver(e, result)
	if len(op.Children) == 0 {
		return
	}

	var needs evidence
	if on && f.has(passes|disputed) {
		_, needs = r.decide(op.Where, e, op)
	}
	for i, child := range op.Children {
		switch w := r.child(e, child); {
		case i < op.FirstRelated && w != 0:
			r.show(w, needs>>i&1 == 1)
		case i < op.FirstRelated:
		case result && w == 0:
			r.show(r.open(e, child), true)
		case result:
			r.show(w, true)
		case w != 0:
			r.closeChildren(e, func(other windowID) bool { return other == w })
		}
	}
}
