package core

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/levada-sync/levada/client/replica"
	"github.com/levada-sync/levada/protocol"
)

// A condition is made on what the app has been handed, which the replica may be ahead of: an answer, with the writes that
// were pending in it, and then the writes that the app has made since. The log of edits says what those did to each row.

// So much of the settled writes stays in the log.
const mostLoggedWrites, mostLoggedBytes = 1024, 1 << 20

// Span has the writes that are pending at some moment.
type Span = replica.Span

// Answer is a result's rows, as the app has been handed them.
type Answer struct {
	Rows    []replica.Row
	Pending Span
}

// Sighting is a column's value as the app knows it, and the writes that a condition on it must name.
type Sighting struct {
	replica.Sight
	After []string
	// Confirmed is the value beneath those writes, if it is known.
	Confirmed *replica.Sight
	// Presumed names the row if the value is the replica's, since no answer has it and the app has not written it.
	Presumed []replica.Item
}

type loggedWrite struct {
	ref     uint64
	name    string
	failed  bool
	guessed bool // it is a mutator, which may do otherwise
	items   []replica.Item
	bytes   int
}

// rowEdits is what one write does to one row.
type rowEdits struct {
	*loggedWrite
	edits []replica.Edit
	// onAll says that its condition was made on all the earlier writes to the row, and so answers for them.
	onAll bool
	// lowest is its first edit as it was laid when no earlier write to the row was pending any more.
	lowest *replica.Edit
	shown  showings
}

type editLog struct {
	pending map[uint64]*loggedWrite // by ref
	settled []*loggedWrite          // oldest first
	bytes   int                     // of those
	byRow   map[replica.Item][]rowEdits
	// hasAhead has the rows on which a logged write may have showings.ahead.
	hasAhead map[replica.Item]bool
	marks    markList

	lostFailure uint64 // the ref of the last write that has failed, and left the log
	lost        uint64 // likewise, with any outcome
	begun       uint64 // the ref of the last write that an earlier run has settled
}

func (ws *writes) nextName() string { return fmt.Sprintf("%s.%d", ws.launch, ws.lastRef+1) }

// name is as protocol.Write.Name has it.
func (w *pendingWrite) name() string { return cmp.Or(w.As, w.Origin) }

func (ws *writes) span() Span {
	if len(ws.pending) == 0 {
		return Span{After: ws.lastRef, Last: ws.lastRef}
	}
	return Span{After: ws.pending[0].Ref - 1, Last: ws.lastRef}
}

func (ws *writes) stampRows() {
	if rows := ws.synced.replica; rows != nil && len(ws.pending) == 0 {
		rows.Pending = nil
	} else if span := ws.span(); rows != nil && (rows.Pending == nil || *rows.Pending != span) {
		rows.Pending = new(span)
	}
}

func byRef(e rowEdits, ref uint64) int { return cmp.Compare(e.ref, ref) }

// note follows each replay of a write, since a real id or a mutator can lead it to other rows than at first.
func (l *editLog) note(w *pendingWrite, edits []replica.Edit) {
	logged := l.pending[w.Ref]
	if logged == nil && len(edits) > 0 {
		if l.pending == nil {
			l.pending, l.byRow = map[uint64]*loggedWrite{}, map[replica.Item][]rowEdits{}
			l.hasAhead = map[replica.Item]bool{}
		}
		logged = &loggedWrite{ref: w.Ref, name: w.name(), guessed: w.Mutator != ""}
		l.pending[w.Ref] = logged
	}
	var fresh map[replica.Item]bool
	for _, edit := range edits {
		list := l.byRow[edit.Item]
		at, has := slices.BinarySearchFunc(list, w.Ref, byRef)
		if !has {
			if fresh == nil {
				fresh = map[replica.Item]bool{}
			}
			list, fresh[edit.Item] = slices.Insert(list, at, rowEdits{loggedWrite: logged}), true
			l.byRow[edit.Item], logged.items = list, append(logged.items, edit.Item)
		}
		if !edit.Expects && list[at].lowest == nil && (at == 0 || l.pending[list[at-1].ref] == nil) {
			list[at].lowest, logged.bytes = new(edit), logged.bytes+edit.Bytes()
		}
		if edit = edit.WithoutFound(); !fresh[edit.Item] {
			continue
		}
		list[at].edits, logged.bytes = append(list[at].edits, edit), logged.bytes+edit.Bytes()
		if edit.Compares() && at > 0 && strings.HasSuffix(w.As, "."+strconv.FormatUint(w.Ref, 10)) { // so it is no retry
			list[at].onAll = list[at].onAll || slices.Contains(edit.After, list[at-1].name)
		}
	}
	l.noteShown(w, edits)
}

func (l *editLog) noteShown(w *pendingWrite, edits []replica.Edit) {
	slices.SortStableFunc(edits, func(a, b replica.Edit) int { return a.Item.Compare(b.Item) })
	for len(edits) > 0 {
		item, n := edits[0].Item, 1
		for n < len(edits) && edits[n].Item == item {
			n++
		}
		list := l.byRow[item]
		at, _ := slices.BinarySearchFunc(list, w.Ref, byRef)
		var beneath []string
		if at > 0 && l.pending[list[at-1].ref] != nil {
			beneath = list[at-1].shown.ahead
		}
		if list[at].shown.follow(edits[:n], w, beneath); list[at].shown.ahead != nil {
			l.hasAhead[item] = true
		}
		edits = edits[n:]
	}
}

func (l *editLog) settle(ref uint64, saved bool) {
	w := l.pending[ref]
	if w == nil {
		return
	}
	delete(l.pending, ref)
	if w.failed = !saved; saved {
		l.marks.forget(w.name)
	}
	for _, item := range w.items {
		at, _ := slices.BinarySearchFunc(l.byRow[item], ref, byRef)
		l.marks.settle(item, &l.byRow[item][at])
	}
	l.settled, l.bytes = append(l.settled, w), l.bytes+w.bytes
	for len(l.settled) > mostLoggedWrites || l.bytes > mostLoggedBytes && len(l.settled) > 1 {
		oldest := l.settled[0]
		l.settled[0], l.settled, l.bytes = nil, l.settled[1:], l.bytes-oldest.bytes
		if l.lost = max(l.lost, oldest.ref); oldest.failed {
			l.lostFailure = max(l.lostFailure, oldest.ref)
		}
		for _, item := range oldest.items {
			list := l.byRow[item]
			at, _ := slices.BinarySearchFunc(list, oldest.ref, byRef) // nearly always 0
			copy(list[1:], list[:at])
			if list[0], l.byRow[item] = (rowEdits{}), list[1:]; len(list) == 1 {
				delete(l.byRow, item)
				delete(l.hasAhead, item)
			}
		}
	}
}

// names returns those of the writes to a row in a span, and of the later ones up to a ref that have not failed. It leaves out
// the writes that one of those names.
func (l *editLog) names(item replica.Item, shown Span, upTo uint64) (names []string) {
	covered := map[string]bool{"": true}
	list := l.byRow[item]
	end, _ := slices.BinarySearchFunc(list, upTo+1, byRef)
	for _, e := range slices.Backward(list[:end]) {
		if e.ref <= shown.After {
			break
		} else if e.ref > shown.Last && e.failed {
			continue
		}
		if !covered[e.name] {
			names, covered[e.name] = append(names, e.name), true
		}
		if e.onAll {
			break
		}
		for _, edit := range e.edits {
			for _, name := range edit.After {
				covered[name] = true
			}
		}
	}
	slices.Reverse(names)
	return names
}

// own returns what the latest write after a ref has set in a column. Without one, replaced says that such a write has inserted
// or deleted the row. A chain of edits ends the search, with what it expects if its write is after the ref "trusted".
func (l *editLog) own(item replica.Item, column string, after, trusted uint64) (sight replica.Sight, by uint64, replaced bool) {
	for _, e := range slices.Backward(l.byRow[item]) {
		if e.ref <= after {
			break
		} else if e.failed {
			continue
		}
		for _, edit := range slices.Backward(e.edits) {
			if sight, gives := edit.Gives(column); gives && !edit.Expects {
				return sight, e.ref, false
			} else if edit.Replaces {
				return sight, 0, true
			}
		}
		for _, edit := range e.edits {
			if sight, gives := edit.Gives(column); gives && e.onAll && e.ref > trusted {
				return sight, e.ref, false
			} else if gives && e.onAll {
				return sight, 0, false
			}
		}
	}
	return sight, 0, false
}

// Handed returns the row that an operation names, from the first of some answers that has it and that accept takes.
func (c *Core) Handed(op protocol.Op, answers []Answer, accept func(replica.Row) bool) (replica.Row, Span, bool) {
	rows, keys := c.writes.synced.replica, c.writes.spellings(op)
	for _, answer := range answers {
		for _, key := range keys {
			for shown := range rows.RowsOf(answer.Rows, key) {
				if accept(shown) {
					return shown, answer.Pending, true
				}
			}
		}
	}
	return replica.Row{}, Span{}, false
}

// spellings returns an operation with the ids under which its row is shown now, and then with its own if those differ.
func (ws *writes) spellings(op protocol.Op) []protocol.Op {
	now := ws.asShown(op)
	if ws.synced.replica == nil {
		return nil
	}
	item, _ := ws.synced.replica.ItemOf(now)
	if former, _ := ws.synced.replica.ItemOf(op); former != item {
		return []protocol.Op{now, op}
	}
	return []protocol.Op{now}
}

// KnowsSpan reports whether none of a span's writes was settled by an earlier run.
func (c *Core) KnowsSpan(shown Span) bool { return shown.After >= c.writes.log.begun }

// Beneath returns the names of the writes to an operation's row that were pending at some moment.
func (c *Core) Beneath(op protocol.Op, shown Span) ([]string, error) {
	return c.writes.beneath(op, shown, shown.Last)
}

func (ws *writes) beneath(op protocol.Op, shown Span, upTo uint64) (names []string, _ error) {
	if shown.After < min(shown.Last, ws.log.lostFailure) {
		return nil, fmt.Errorf("%w: the row was read before too many other writes, so read it again", replica.ErrNotSeen)
	}
	for _, key := range slices.Backward(ws.spellings(op)) {
		item, _ := ws.synced.replica.ItemOf(key)
		names = append(names, ws.log.names(item, shown, upTo)...)
	}
	return names, nil
}

// ValueBeneath returns the value that lay beneath those writes in a column. It is no later than that moment's.
func (c *Core) ValueBeneath(op protocol.Op, column string, shown Span) *replica.Sight {
	ws := &c.writes
	keys := ws.spellings(op)
	if keys == nil || shown.After < ws.log.lost {
		return nil
	}
	item, _ := ws.synced.replica.ItemOf(keys[0])
	list := ws.log.byRow[item]
	if at, _ := slices.BinarySearchFunc(list, shown.After+1, byRef); at < len(list) && list[at].ref <= shown.Last && list[at].lowest != nil {
		if sight, has := list[at].lowest.Found(column); has {
			return &sight
		}
	}
	return nil
}

// Seen returns a column of the row that an operation names. The answers are those that the app has, the latest first.
// The replica stands in only for a value that the app has neither been handed nor written.
func (c *Core) Seen(op protocol.Op, column string, answers []Answer) (s Sighting, err error) {
	ws := &c.writes
	keys := ws.spellings(op)
	if keys == nil {
		return s, fmt.Errorf("%w: it has no rows yet", replica.ErrNotSeen)
	}
	_, shown, isHanded := c.Handed(op, answers, func(r replica.Row) (has bool) {
		s.Sight, has = r.Seen(column)
		return has
	})
	var by uint64
	handed := s.Sight
	replaced, trusted := false, shown.Last
	if !isHanded {
		trusted = ws.span().After
	}
	for i := 0; i < len(keys) && by == 0 && !replaced; i++ {
		var own replica.Sight
		item, _ := ws.synced.replica.ItemOf(keys[i])
		if own, by, replaced = ws.log.own(item, column, shown.Last, trusted); by > 0 {
			s.Sight = own
		}
	}
	if by > 0 && !isHanded {
		first := min(by-1, ws.span().After)
		shown = Span{After: first, Last: first}
	} else if replaced || !isHanded {
		if s.Sight, err = ws.synced.replica.Seen(keys[0], column); err != nil {
			return s, err
		}
		shown = ws.span()
		for i := 0; i < len(keys) && !replaced; i++ {
			item, _ := ws.synced.replica.ItemOf(keys[i])
			s.Presumed = append(s.Presumed, item)
		}
	}
	if !isHanded {
		s.Confirmed = c.ValueBeneath(op, column, Span{After: shown.After, Last: ws.lastRef})
	} else if before, _ := ws.beneath(op, shown, shown.Last); len(before) > 0 {
		s.Confirmed = c.ValueBeneath(op, column, shown)
	} else {
		s.Confirmed = &handed
	}
	s.After, err = ws.beneath(op, shown, ws.lastRef)
	return s, err
}

// Sources returns the names of the pending and failed writes from which a copy of an operation's row may have values.
func (c *Core) Sources(op, copied protocol.Op, compared []string) (names []string) {
	ws := &c.writes
	names = c.marked(op, copied, compared)
	note := func(name string, ops []protocol.Op) {
		types := protocol.ValueTypes{}
		for _, other := range ops {
			if other = types.Next(asMade(other, ops)); other.Expect == "" && name != "" && !slices.Contains(names, name) &&
				other.Table() == op.Table() && c.IsSameRow(op, other) && ws.synced.replica.MayHaveGiven(other, copied, compared) {
				names = append(names, name)
			}
		}
	}
	for _, k := range ws.kept.writes {
		note(k.Write.name(), slices.Collect(k.Write.allOps))
	}
	for _, key := range ws.spellings(op) {
		item, _ := ws.synced.replica.ItemOf(key)
		for _, e := range ws.log.byRow[item] {
			if e.failed || ws.log.pending[e.ref] != nil {
				var ops []protocol.Op
				for _, edit := range e.edits {
					ops = append(ops, edit.Op)
				}
				note(e.name, ops)
				if !e.failed && !slices.Contains(names, e.name) && replica.Outdates(copied, compared, e.edits) {
					names = append(names, e.name)
				}
			}
		}
	}
	return names
}

// asMade takes no value for a repeat if a condition of the write expects another: its form had an earlier row than the replica.
func asMade(op protocol.Op, write []protocol.Op) protocol.Op {
	op.Same = slices.DeleteFunc(slices.Clone(op.Same), func(column string) bool {
		return slices.ContainsFunc(write, func(other protocol.Op) bool {
			return other.Expect == op.Table() && other.Row[column] != nil && !bytes.Equal(other.Row[column], op.Row[column])
		})
	})
	return op
}

// IsSameRow reports whether two operations name one row, or one of them names none.
func (c *Core) IsSameRow(op, other protocol.Op) bool {
	rows := c.writes.synced.replica
	if rows == nil {
		return true
	}
	item, fits := rows.ItemOf(c.writes.asShown(op))
	otherItem, otherFits := rows.ItemOf(c.writes.asShown(other))
	return !fits || !otherFits || item == otherItem
}

// KeyOf returns an operation with only its key, or false if that does not fit a table of the replica.
func (c *Core) KeyOf(op protocol.Op) (protocol.Op, bool) {
	if c.writes.synced.replica == nil {
		return op, false
	}
	return c.writes.synced.replica.OnlyKey(op)
}

// MadeOn gives the next writes the Status.Basis of the rows that the app has, or "" if those are the replica's.
func (c *Core) MadeOn(basis string) { c.writes.handed = basis }
