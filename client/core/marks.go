package core

import (
	"cmp"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/levada-sync/levada/client/replica"
	"github.com/levada-sync/levada/protocol"
)

// An app may keep a copy of a row, also across a restart, and give it as the row that it has seen. So the client notes the
// values that a copy may have from a write which was not saved. It keeps only hashes, since the write may have been discarded.

const (
	mostMarked = 1000 // writes, each counted once for each of its rows
	mostMarks  = 256  // in one list

	neverSaved = "none.1" // no write has this name, so none that names it is saved
)

// marks are those of one write and one row.
type marks struct {
	markedRow
	Gave    []replica.Mark `json:"gave,omitempty"`
	Beneath []replica.Mark `json:"beneath,omitempty"` // the values that came while it was pending
	Hid     []replica.Mark `json:"hid,omitempty"`     // the columns
}

type markedRow struct {
	Name string `json:"name"`
	Row  uint64 `json:"row"`
}

func markedRowOf(m *marks) markedRow { return m.markedRow }

func hashOfRow(item replica.Item) uint64 { return xxhash.Sum64String(item.Key) + uint64(item.Table) }

func (m *marks) sayNothing() bool {
	return len(m.Gave) == 0 && (len(m.Beneath) == 0 || len(m.Hid) == 0)
}

func union(list []replica.Mark, more ...replica.Mark) []replica.Mark {
	for _, mark := range more {
		if !slices.Contains(list, mark) {
			list = append(list, mark)
		}
	}
	return list[max(len(list)-mostMarks, 0):]
}

func meet(a, b []replica.Mark) bool {
	return slices.ContainsFunc(a, func(mark replica.Mark) bool { return slices.Contains(b, mark) })
}

// note adds what a row shows besides the one on which the write was made.
func (m *marks) note(shown, origin replica.Showing) {
	for _, column := range shown.Columns() {
		mark, gives := shown.Mark(column), shown.Gives(column)
		if gives {
			m.Hid = union(m.Hid, replica.MarkOf(column))
		}
		if mark == 0 || mark == origin.Mark(column) {
			continue
		} else if gives {
			m.Gave = union(m.Gave, mark)
		} else {
			m.Beneath = union(m.Beneath, mark)
		}
	}
}

// showings is what one write has shown of one row.
type showings struct {
	first, last replica.Showing // the rows on which it was laid
	guesses     marks           // of a mutator's replays
	// ahead has the columns in which it, or a pending write beneath it, was made on a later row than it was laid on. Their
	// values say nothing of the other columns of stale, which is the first row that showed so.
	ahead []string
	stale replica.Showing
	// counted has the integers that it changed without comparing them. Another user may have counted up to the same.
	counted []string
}

// follow takes the edits of one replay.
func (s *showings) follow(edits []replica.Edit, w *pendingWrite, beneath []string) {
	at := slices.IndexFunc(edits, func(e replica.Edit) bool { return !e.Expects })
	if at < 0 {
		return
	}
	if s.last = edits[at].Before(); !s.first.Exists() {
		s.first = s.last
	}
	if w.Mutator != "" && len(w.Shows) == 0 {
		s.guesses.note(s.last.With(edits, false), s.first)
	}
	// A mutator may find that the row which it guessed is there already. A plain insert would then be rejected.
	if s.counted == nil && (s.last.Exists() || w.Mutator != "") {
		s.counted = s.last.Counted(edits)
	}
	if s.ahead == nil && s.last.Exists() {
		if s.ahead = append(s.last.Ahead(edits), beneath...); s.ahead != nil {
			slices.Sort(s.ahead)
			s.ahead, s.stale = slices.Compact(s.ahead), s.last.With(edits, false)
		}
	}
}

// markList is oldest first.
type markList struct {
	all     []marks
	revised bool // some may have changed since the last Delta
}

func (l *markList) add(m marks) {
	if m.sayNothing() {
		return
	}
	l.revised = true
	at := slices.IndexFunc(l.all, func(other marks) bool { return other.markedRow == m.markedRow })
	if at < 0 {
		l.all = append(l.all[max(len(l.all)+1-mostMarked, 0):], m)
		return
	}
	had := &l.all[at]
	had.Gave, had.Beneath, had.Hid = union(had.Gave, m.Gave...), union(had.Beneath, m.Beneath...), union(had.Hid, m.Hid...)
}

func (l *markList) hasRow(row uint64) bool {
	return slices.ContainsFunc(l.all, func(m marks) bool { return m.Row == row })
}

// forget removes a write's marks.
func (l *markList) forget(name string) {
	l.all = slices.DeleteFunc(l.all, func(m marks) bool { return m.Name == name })
}

// leave removes the confirmed values that a saved write has replaced. A version does not come back, and a status hides nothing.
func (l *markList) leave(row uint64, e *rowEdits) {
	confirmed := e.lowest.Before()
	shown := confirmed.With(e.edits, false)
	var left []replica.Mark
	for _, column := range shown.Columns() {
		if shown.Gives(column) && shown.Mark(column) != confirmed.Mark(column) {
			left = append(left, confirmed.Mark(column))
		}
	}
	isLeft := func(mark replica.Mark) bool { return slices.Contains(left, mark) }
	for i := range l.all {
		if m := &l.all[i]; m.Row == row && (meet(left, m.Gave) || meet(left, m.Beneath)) {
			m.Gave, m.Beneath, l.revised = slices.DeleteFunc(m.Gave, isLeft), slices.DeleteFunc(m.Beneath, isLeft), true
		}
	}
	l.all = slices.DeleteFunc(l.all, func(m marks) bool { return m.sayNothing() })
}

// settle takes what a write has shown of a row, and lets go of all that but a stale row.
func (l *markList) settle(item replica.Item, e *rowEdits) {
	s, row := e.shown, hashOfRow(item)
	e.shown = showings{counted: s.counted}
	if e.failed {
		m := s.guesses
		m.markedRow = markedRow{e.name, row}
		for _, found := range []replica.Showing{s.first, s.last} {
			if len(found.Columns()) > 0 && e.name != "" {
				m.note(found.With(e.edits, false), s.first.With(e.edits, true))
			}
		}
		l.add(m)
		return
	}
	if e.lowest != nil && !e.guessed && l.hasRow(row) {
		l.leave(row, e)
	}
	if s.ahead != nil {
		e.shown.ahead, e.shown.stale, e.bytes = s.ahead, s.stale, e.bytes+s.stale.Bytes()
		m := marks{markedRow: markedRow{neverSaved, row}}
		for _, column := range s.ahead {
			m.Gave = union(m.Gave, s.stale.Mark(column))
		}
		l.add(m)
	}
}

// Replaced returns the columns that an operation replaces without comparing them.
func (c *Core) Replaced(op protocol.Op, compared []string) []string {
	_, given := c.writes.synced.replica.Showings(c.writes.asShown(op))
	return slices.DeleteFunc(given.Columns(), func(column string) bool {
		return slices.Contains(compared, column) || op.Delete == "" && !given.Gives(column)
	})
}

// marked returns the writes that may have given a copy a compared value, and hidden a change that an operation would replace.
func (c *Core) marked(op, copied protocol.Op, compared []string) (names []string) {
	ws := &c.writes
	item, _ := ws.synced.replica.ItemOf(ws.asShown(op))
	row := hashOfRow(item)
	if !ws.log.marks.hasRow(row) {
		return nil
	}
	now, _ := ws.synced.replica.Showings(ws.asShown(op))
	_, copy := ws.synced.replica.Showings(copied)
	var values, unseen []replica.Mark
	isBehind := false
	for _, column := range compared {
		values, isBehind = append(values, copy.Mark(column)), isBehind || copy.Mark(column) != now.Mark(column)
	}
	for _, column := range c.Replaced(op, compared) {
		if isBehind || copy.Mark(column) != now.Mark(column) {
			unseen = append(unseen, replica.MarkOf(column))
		}
	}
	_, isLogged := ws.log.staleRow(item, copy, compared) // which tells more
	for _, m := range ws.log.marks.all {
		if m.Row == row && unseen != nil && (m.Name != neverSaved || !isLogged) &&
			(meet(values, m.Gave) || meet(values, m.Beneath) && meet(unseen, m.Hid)) {
			names = append(names, m.Name)
		}
	}
	return names
}

// staleRow returns the row that showed some compared values while a write was ahead of it in those.
func (l *editLog) staleRow(item replica.Item, seen replica.Showing, compared []string) (replica.Showing, bool) {
	if !l.hasAhead[item] {
		return replica.Showing{}, false
	}
	for _, e := range slices.Backward(l.byRow[item]) {
		isAhead := func(column string) bool { return slices.Contains(e.shown.ahead, column) }
		differs := func(column string) bool { return seen.Mark(column) != e.shown.stale.Mark(column) }
		if slices.ContainsFunc(compared, isAhead) && !slices.ContainsFunc(compared, differs) {
			return e.shown.stale, true
		}
	}
	return replica.Showing{}, false
}

// StaleRow takes what the conditions on an operation's row expect. If a pending write was made on a later row than the
// replica had, those values may have been shown with that older row, which it then returns.
func (c *Core) StaleRow(op, expected protocol.Op, compared []string) (replica.Showing, bool) {
	ws := &c.writes
	if len(ws.log.hasAhead) == 0 {
		return replica.Showing{}, false
	}
	item, _ := ws.synced.replica.ItemOf(ws.asShown(op))
	_, seen := ws.synced.replica.Showings(expected)
	return ws.log.staleRow(item, seen, compared)
}

// Counted returns the row that an operation names, if a write to it has changed a compared integer without a condition on
// that. It looks at the writes from a span on, or with nil at the pending ones.
func (c *Core) Counted(op protocol.Op, compared []string, shown *Span) (now replica.Showing, has bool) {
	ws := &c.writes
	op = ws.asShown(op)
	item, _ := ws.synced.replica.ItemOf(op)
	after := cmp.Or(shown, new(ws.span())).After
	for _, e := range slices.Backward(ws.log.byRow[item]) {
		if e.ref <= after {
			break
		} else if !e.failed && slices.ContainsFunc(e.shown.counted, func(column string) bool { return slices.Contains(compared, column) }) {
			now, _ = ws.synced.replica.Showings(op)
			return now, true
		}
	}
	return now, false
}

// IsGiven reports whether a copy of a row has the value that an operation gives a column, as a draft does.
func (c *Core) IsGiven(op, copied protocol.Op, column string) bool {
	_, given := c.writes.synced.replica.Showings(op)
	_, copy := c.writes.synced.replica.Showings(copied)
	return given.Mark(column) == copy.Mark(column)
}
