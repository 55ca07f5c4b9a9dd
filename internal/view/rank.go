package view

import (
	"cmp"
	"slices"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
)

// A hidden row has no place in an order by private columns, or whether it is held would tell its value. So a window
// with a query.Operator.Ranking reads and judges its rows in an order without them, whole ties at a time, and only then
// ranks those that are readable. It has the readable rows up to its edge, and the hidden ones up to the end of the
// edge's tie. Those come first in each tie, so the edge of an incomplete window is a row that passes.

// leastRanked is how many entries such a list gains, at least, before it is cut back.
const leastRanked = 32

// fillRanked reads from the start until enough entries pass, and then to the end of that tie.
func (r *run) fillRanked(l *list, s *source, enough int) {
	var last row.Row
	for l.flags |= complete; ; {
		found, ok := r.next(s)
		if !ok {
			break
		} else if l.passing >= enough && l.op.Table.Compare(l.op.Reach, last, found.Row) != 0 {
			l.flags &^= complete
			break
		}
		last = found.Row
		r.candidate.Reset(last)
		if !r.outranked(l.op, l.edge, &r.candidate) {
			r.offer(l, r.addEntry(l.window, r.hold(l.op.Table, found)))
		}
	}
	r.rank(l, true)
}

// rerank ends the edit of a window that has a ranking. One that has become short is filled afresh.
func (r *run) rerank(d *edit) {
	r.rank(&d.list, true)
	if d.flags.has(complete) || d.passing >= limitOf(d.op) {
		return
	}
	for _, e := range r.unlist(&d.list) {
		r.dropEntry(e)
	}
	d.edge = nil
	r.fill(&d.list, d.filter, nil, r.room(d.op))
}

// outranked reports whether a row is sure to be readable, and past an edge.
func (r *run) outranked(op *query.Operator, edge row.Row, candidate *row.Split) bool {
	return edge != nil && op.Ranking != nil && r.sure(op, candidate) &&
		op.Table.Compare(op.Ranking, candidate.Row, edge) > 0
}

// rank sorts a list, and cuts it after its last result if it is full, or if it is finished and incomplete.
func (r *run) rank(l *list, finished bool) {
	start, op, room := len(r.listed), l.op, r.room(l.op)
	all := r.unlist(l)
	slices.SortFunc(all, func(a, b entryID) int { return r.compareRanks(op, a, b) })
	r.visited += len(all) * visitsPerWork

	end, passing := 0, 0
	for i := 0; i < len(all) && passing < room; i++ {
		e := all[i]
		if r.entries[e].flags.has(passes) && (l.edge == nil || op.Table.Compare(op.Ranking, r.row(e), l.edge) <= 0) {
			end, passing = i+1, passing+1
		}
	}
	if passing == room && end < len(all) {
		l.edge = r.row(all[end-1])
		l.flags &^= complete
	} else if !finished || l.flags.has(complete) {
		end = len(all)
	}
	for _, e := range all[:end] {
		r.link(l, e)
	}
	for _, e := range all[end:] {
		r.dropEntry(e)
	}
	l.listed, l.ranked, r.listed = end, end, r.listed[:start]
}

func (r *run) compareRanks(op *query.Operator, a, b entryID) int {
	x, y, hidden := r.row(a), r.row(b), r.entries[a].flags&barred
	if c := cmp.Or(op.Table.Compare(op.Reach, x, y), cmp.Compare(r.entries[b].flags&barred, hidden)); c != 0 {
		return c
	} else if hidden != 0 {
		return op.Table.Compare(op.Order, x, y)
	}
	return op.Table.Compare(op.Ranking, x, y)
}

// unlist empties a list onto the end of r.listed, and returns its entries.
func (r *run) unlist(l *list) []entryID {
	start, w := len(r.listed), &r.windows[l.window]
	for e := w.first; e != 0; e = r.entries[e].next {
		r.listed = append(r.listed, e)
	}
	w.first, w.last, l.passing, l.flags = 0, 0, 0, l.flags&^(passes|disputed)
	return r.listed[start:]
}
