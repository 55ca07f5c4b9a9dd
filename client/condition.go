package client

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/levada-sync/levada/client/core"
	"github.com/levada-sync/levada/client/replica"
	"github.com/levada-sync/levada/protocol"
)

// ErrNotSeen is what Write returns if the client lacks a row or a value that IfUnchanged needs.
var ErrNotSeen = replica.ErrNotSeen

// Span has the writes that were pending at some moment, by their refs.
type Span = core.Span

// IfUnchanged makes an Update or a Delete conditional. Its write is rejected as protocol.Changed, and kept, if somebody else
// has changed these columns since the app was last handed them, in a Result or a Snapshot. The app's writes since then
// count as seen. If several goroutines read results, use Seen.
func (o Op) IfUnchanged(columns ...string) Op {
	if o.unchanged = slices.Concat(o.unchanged, columns); o.err == nil && o.op.Update == "" && o.op.Delete == "" {
		o.err = errors.New("only an Update or a Delete can have IfUnchanged")
	}
	return o
}

// Seen gives IfUnchanged the row on which the write was made, such as a form's from when editing began.
func (o Op) Seen(row Row) Op {
	o.seen = &seenRow{row: &row, RawRow: RawRow{Pending: row.Pending(), Equals: row.HasSameValues}}
	return o
}

// RawRow is a Row that a host has turned into literals.
type RawRow struct {
	Literals map[string]json.RawMessage
	Types    map[string]string // as in protocol.Op
	Pending  Span              // the Snapshot.Shown with which it first came, if that is known
	Equals   func(Row) bool    // whether a Row gives the same literals
}

// RawSeen is Seen for a RawRow.
func (o Op) RawSeen(row RawRow) Op {
	o.seen = &seenRow{RawRow: row}
	return o
}

type seenRow struct {
	RawRow
	row *Row // in place of the literals
}

// conditionsOf is called within a step.
func (c *Client) conditionsOf(ops []Op) (conditions []protocol.Op, _ error) {
	var answers []core.Answer
	for _, o := range ops {
		if len(o.unchanged) == 0 {
			continue
		} else if answers == nil {
			answers = c.answers()
		}
		key, fits := c.core.KeyOf(o.op)
		if !fits {
			return nil, fmt.Errorf("write: %w: it has no such row of %s", ErrNotSeen, o.op.Table())
		}
		if basis := c.formerBasis(o, answers); basis != "" {
			c.core.MadeOn(basis)
		}
		var own []protocol.Op
		expected := protocol.Op{Expect: o.op.Table(), Row: map[string]json.RawMessage{}, Types: map[string]string{}}
		for _, column := range o.unchanged {
			part, err := c.expectation(o, column, answers)
			if err != nil {
				return nil, fmt.Errorf("write: %w", err)
			}
			own = withPart(own, key, part)
			maps.Copy(expected.Row, part.Row)
			maps.Copy(expected.Types, part.Types)
		}
		own = c.widened(own, key, o, expected, answers)
		conditions = append(conditions, own...)
		if sources := c.sourcesOf(o, answers); len(sources) > 0 {
			conditions = append(conditions, protocol.Op{Expect: o.op.Table(), Row: key.Row, Types: key.Types, After: sources})
		}
	}
	return conditions, nil
}

// withPart adds a condition on one column to those on a row. Two queries may have handed the app its columns at different moments.
func withPart(conditions []protocol.Op, key, part protocol.Op) []protocol.Op {
	at := slices.IndexFunc(conditions, func(op protocol.Op) bool { return slices.Equal(op.After, part.After) })
	if at < 0 {
		at = len(conditions)
		conditions = append(conditions, protocol.Op{Expect: key.Table(), Row: maps.Clone(key.Row), Types: map[string]string{}, After: part.After})
		maps.Copy(conditions[at].Types, key.Types)
	}
	whole := &conditions[at]
	maps.Copy(whole.Row, part.Row)
	maps.Copy(whole.Types, part.Types)
	if whole.Confirmed == nil {
		whole.Confirmed = part.Confirmed
	} else {
		maps.Copy(whole.Confirmed, part.Confirmed)
	}
	return conditions
}

// widened also compares the columns that an operation replaces, as far as they were shown, where the expected values cannot
// vouch for them. A copy's value that the operation gives may be a draft's, and not one that the app was shown.
func (c *Client) widened(conditions []protocol.Op, key protocol.Op, o Op, expected protocol.Op, answers []core.Answer) []protocol.Op {
	isCopy := c.isCopy(o, answers)
	if !isCopy && len(conditions[0].After) == 0 {
		return conditions
	}
	stale, isAhead := c.core.StaleRow(o.op, expected, o.unchanged)
	if isCounted := false; !isAhead {
		if stale, isCounted = c.core.Counted(o.op, o.unchanged, c.shownSpan(o, answers)); !isCounted {
			return conditions
		}
	}
	for _, column := range c.core.Replaced(o.op, o.unchanged) {
		if !isAhead && stale.IsTimestamp(column) { // a guess has its own clock
			continue
		}
		part, err := c.expectation(o, column, answers)
		if sight, has := stale.Seen(column); has && (err != nil || isCopy && c.core.IsGiven(o.op, o.asSeen(), column)) {
			part, err = literalOf(column, sight, conditions[0].After)
		}
		if err == nil {
			conditions = withPart(conditions, key, part)
		}
	}
	return conditions
}

// shownSpan returns the writes that were pending in the row on which an operation is made, if that is known.
func (c *Client) shownSpan(o Op, answers []core.Answer) *Span {
	if o.seen == nil {
		if _, shown, has := c.core.Handed(o.op, answers, func(row Row) bool { return row.Has(o.unchanged[0]) }); has {
			return &shown
		}
	} else if !c.isCopy(o, answers) {
		shown, _ := c.pendingIn(o, answers)
		return &shown
	}
	return nil
}

// isCopy reports whether the seen row has only its values to tell which writes it showed.
func (c *Client) isCopy(o Op, answers []core.Answer) bool {
	if o.seen == nil || o.seen.row != nil || o.seen.Pending != (Span{}) && c.core.KnowsSpan(o.seen.Pending) {
		return false
	}
	_, isHanded := c.pendingIn(o, answers)
	return !isHanded
}

// sourcesOf returns the writes that a copy of a row may have shown. They must be saved, but excuse no change.
func (c *Client) sourcesOf(o Op, answers []core.Answer) []string {
	if !c.isCopy(o, answers) {
		return nil
	}
	return c.core.Sources(o.op, o.asSeen(), o.unchanged)
}

func (o Op) asSeen() protocol.Op {
	return protocol.Op{Update: o.op.Table(), Row: o.seen.Literals, Types: o.seen.Types}
}

// pendingIn returns the writes that the seen row showed. A row is not answered anew for as long as its values stay,
// whichever writes come and go beneath it.
func (c *Client) pendingIn(o Op, answers []core.Answer) (_ Span, isHanded bool) {
	own := o.seen.Pending
	if _, shown, has := c.core.Handed(o.op, answers, o.seen.Equals); has && shown.Last >= own.Last {
		return shown, true
	}
	return own, false
}

// expectation returns a condition on one column, without its table and key.
func (c *Client) expectation(o Op, column string, answers []core.Answer) (part protocol.Op, err error) {
	if o.seen == nil {
		s, err := c.core.Seen(o.op, column, answers)
		if err != nil {
			return part, err
		}
		if s.Presumed != nil && c.mayHaveOlder(s.Presumed) {
			return part, fmt.Errorf("%w: it no longer has the result in which the app got this row, so give that row as seen", ErrNotSeen)
		}
		part, err = literalOf(column, s.Sight, s.After)
		return withConfirmed(part, column, s.Confirmed), err
	}
	pending, _ := c.pendingIn(o, answers)
	after, err := c.core.Beneath(o.op, pending)
	if err == nil {
		part, err = c.seenValue(o, column, after)
	}
	return withConfirmed(part, column, c.core.ValueBeneath(o.op, column, pending)), err
}

var errOtherRow = errors.New("the row that was seen must be the one that is written")

func (c *Client) seenValue(o Op, column string, after []string) (part protocol.Op, _ error) {
	if o.seen.row == nil && o.seen.Literals[column] != nil {
		if !c.core.IsSameRow(o.op, o.asSeen()) {
			return part, errOtherRow
		}
		part = protocol.Op{Row: map[string]json.RawMessage{column: o.seen.Literals[column]}, After: after}
		if label := o.seen.Types[column]; label != "" {
			part.Types = map[string]string{column: label}
		}
		return part, nil
	} else if o.seen.row != nil {
		if sight, has := o.seen.row.Seen(column); has {
			if _, _, same := c.core.Handed(o.op, []core.Answer{{Rows: []Row{*o.seen.row}}}, o.seen.Equals); !same {
				return part, errOtherRow
			}
			return literalOf(column, sight, after)
		}
	}
	return part, fmt.Errorf("%w: the row that was seen lacks %q", ErrNotSeen, column)
}

// A trail has no longer text, unless that was in a condition.
const longestConfirmed = 2 * 256

// withConfirmed adds the value beneath a condition's writes.
func withConfirmed(part protocol.Op, column string, confirmed *replica.Sight) protocol.Op {
	if confirmed == nil || len(part.After) == 0 || cmp.Or(part.Types[column], confirmed.Type) != confirmed.Type {
		return part
	}
	was, err := literalOf(column, *confirmed, nil)
	if err == nil && len(was.Row[column]) <= longestConfirmed {
		part.Confirmed = was.Row
	}
	return part
}

// literalOf labels the value with the type in which it was read, whatever the write's own values were made for.
func literalOf(column string, sight replica.Sight, after []string) (protocol.Op, error) {
	literals, _, err := Values{column: sight.Value}.written()
	return protocol.Op{Row: literals, Types: map[string]string{column: sight.Type}, After: after}, err
}
