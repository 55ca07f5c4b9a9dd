package group

import (
	"slices"

	"github.com/levada-sync/levada/internal/view"
)

// still is the rows that a view had at some time, for frozen groups. They are copied only once the view changes or
// closes.
type still struct {
	of    *shared      // until then
	rows  []view.Delta // from then on, and retained
	users int

	// What leads from it to a view, after so many changes of that. Groups that share one view mostly share the next.
	to      *shared
	changes uint32
	step    []view.Delta
}

// trail is what the present tick has counted in groups, to be taken back from those that it turns out to hold.
type trail struct {
	marks  []mark
	deltas []view.Delta
}

type mark struct {
	of       *shared
	from, to int32  // in the deltas
	before   *still // once it is needed
}

func (t *trail) reset() {
	clear(t.marks)
	t.marks, t.deltas = t.marks[:0], t.deltas[:0]
}

// leaveBehind comes before a view's change is counted in the groups that are not frozen.
func (h *Hub) leaveBehind(sh *shared, deltas []view.Delta) {
	if h.partway || sh.view.Err() != nil {
		for _, g := range sh.groups {
			if g != nil {
				h.touch(g)
			}
		}
	} else {
		t := &h.trail
		from := len(t.deltas)
		sh.mark, t.deltas = int32(len(t.marks)), append(t.deltas, deltas...)
		t.marks = append(t.marks, mark{of: sh, from: int32(from), to: int32(len(t.deltas))})
	}
	sh.changes++
	if sh.still != nil {
		h.keepStill(sh, deltas)
	}
}

// stillOf returns a view's rows before the present tick, which are to be released, and what that has changed.
func (h *Hub) stillOf(sh *shared) (_ *still, since []view.Delta) {
	if t := &h.trail; int(sh.mark) < len(t.marks) && t.marks[sh.mark].of == sh {
		m := &t.marks[sh.mark]
		since = t.deltas[m.from:m.to]
		if m.before == nil || m.before.users == 0 {
			m.before = &still{rows: h.copyRows(sh, since)}
		}
		m.before.users++
		return m.before, since
	}
	if sh.still == nil {
		sh.still = &still{of: sh}
	}
	sh.still.users++
	return sh.still, nil
}

// keepStill parts a view from its still, which is as it was before some deltas.
func (h *Hub) keepStill(sh *shared, deltas []view.Delta) {
	sh.still.of, sh.still.rows, sh.still = nil, h.copyRows(sh, deltas), nil
}

// copyRows retains and returns the rows that a view had before some deltas.
func (h *Hub) copyRows(sh *shared, deltas []view.Delta) []view.Delta {
	rows := appendNegated(appendRows(h.scratch.deltas[:0], sh, 1), deltas)
	h.scratch.deltas = rows
	if len(deltas) > 0 {
		rows = view.Net(rows)
	}
	for _, d := range rows {
		h.views.Rows.Expect(d.Row)
	}
	for _, d := range rows {
		h.views.Rows.Retain(d.Row)
	}
	return slices.Clone(rows)
}

func appendRows(deltas []view.Delta, sh *shared, n int32) []view.Delta {
	for id := range sh.view.Rows() {
		deltas = append(deltas, view.Delta{Row: id, N: n})
	}
	return deltas
}

func appendNegated(to, deltas []view.Delta) []view.Delta {
	for _, d := range deltas {
		to = append(to, view.Delta{Row: d.Row, N: -d.N})
	}
	return to
}

// stepTo returns what a running view has more and less than a still.
func (h *Hub) stepTo(from *still, to *shared) []view.Delta {
	if from.to != to || from.changes != to.changes {
		deltas := appendNegated(appendRows(h.scratch.deltas[:0], to, 1), from.rows)
		if from.of != nil {
			deltas = appendRows(deltas, from.of, -1)
		}
		h.scratch.deltas = deltas
		from.to, from.changes, from.step = to, to.changes, append(from.step[:0], view.Net(deltas)...)
	}
	return from.step
}

func (h *Hub) releaseStill(s *still) {
	s.users--
	if s.users > 0 {
		return
	}
	if s.of != nil {
		s.of.still = nil
	}
	for _, d := range s.rows {
		h.views.Rows.Release(d.Row)
	}
}
