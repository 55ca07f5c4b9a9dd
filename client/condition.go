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
		first := len(conditions)
		for _, column := range o.unchanged {
			part, err := c.expectation(o, column, answers)
			if err != nil {
				return nil, fmt.Errorf("write: %w", err)
			}
			// Two queries may have handed the app a row's columns at different moments.
			at := slices.IndexFunc(conditions[first:], func(op protocol.Op) bool { return slices.Equal(op.After, part.After) })
			if at < 0 {
				at = len(conditions) - first
				conditions = append(conditions, protocol.Op{
					Expect: o.op.Table(), Row: maps.Clone(key.Row), Types: map[string]string{}, After: part.After,
				})
				maps.Copy(conditions[first+at].Types, key.Types)
			}
			maps.Copy(conditions[first+at].Row, part.Row)
			maps.Copy(conditions[first+at].Types, part.Types)
		}
	}
	return conditions, nil
}

// expectation returns a condition on one column, without its table and key.
func (c *Client) expectation(o Op, column string, answers []core.Answer) (part protocol.Op, err error) {
	if o.seen == nil {
		s, err := c.core.Seen(o.op, column, answers)
		if err != nil {
			return part, err
		}
		return literalOf(column, s.Sight, s.After)
	}
	// A row is not answered anew for as long as its values stay, whichever writes come and go beneath it.
	pending := o.seen.Pending
	if latest, shown, has := c.core.Handed(o.op, answers, func(Row) bool { return true }); has && o.seen.Equals(latest) {
		pending = shown
	}
	if part.After, err = c.core.Beneath(o.op, pending); err != nil {
		return part, err
	}
	if o.seen.row == nil && o.seen.Literals[column] != nil {
		part.Row = map[string]json.RawMessage{column: o.seen.Literals[column]}
		if label := o.seen.Types[column]; label != "" {
			part.Types = map[string]string{column: label}
		}
		return part, nil
	} else if o.seen.row != nil {
		if sight, has := o.seen.row.Seen(column); has {
			if _, _, same := c.core.Handed(o.op, []core.Answer{{Rows: []Row{*o.seen.row}}}, o.seen.Equals); !same {
				return part, errors.New("the row that was seen must be the one that is written")
			}
			return literalOf(column, sight, part.After)
		}
	}
	return part, fmt.Errorf("%w: the row that was seen lacks %q", ErrNotSeen, column)
}

// literalOf labels the value with the type in which it was read, whatever the write's own values were made for.
func literalOf(column string, sight replica.Sight, after []string) (protocol.Op, error) {
	literals, _, err := Values{column: sight.Value}.written()
	return protocol.Op{Row: literals, Types: map[string]string{column: sight.Type}, After: after}, err
}

// The rows of closed queries stay in the replica and go on changing, so the app's last results of those are kept too.
const mostClosedResults, mostClosedRows = 256, 50_000

// handed is a result that the app has been given.
type handed struct {
	core.Answer
	number uint64 // of its snapshot
}

func (c *Client) hand(s *Snapshot) *Snapshot {
	for had := c.handed.Load(); !c.options.Relays && (had == nil || had.number < s.number); had = c.handed.Load() {
		c.handed.CompareAndSwap(had, s)
	}
	return s
}

func (q *Query) resultIn(s *Snapshot) Result {
	if !q.client.options.Relays {
		q.Handed(s)
	}
	return s.Results[q.id]
}

// Handed says that the app has been given the query's result in a snapshot. See Options.Relays.
func (q *Query) Handed(s *Snapshot) {
	result, open := s.Results[q.id]
	for had := q.handed.Load(); open && (had == nil || had.number < s.number); had = q.handed.Load() {
		q.handed.CompareAndSwap(had, &handed{core.Answer{Rows: result.Rows, Pending: s.Shown}, s.number})
	}
}

// lastHanded returns nil if the app has never had the query's rows.
func (q *Query) lastHanded() *handed {
	if s := q.client.handed.Load(); s != nil {
		q.Handed(s)
	}
	had, now := q.handed.Load(), q.client.snapshot.Load()
	if had == nil || len(had.Rows) == 0 {
		return nil
	}
	if rows := now.Results[q.id].Rows; len(rows) == len(had.Rows) && &rows[0] == &had.Rows[0] {
		q.Handed(now) // there has been nothing to tell since
	}
	return q.handed.Load()
}

func (c *Client) keepClosed(q *Query) {
	last := q.lastHanded()
	if last == nil {
		return
	}
	c.closed = append(c.closed, last)
	rows := 0
	for i, result := range slices.Backward(c.closed) {
		if rows += len(result.Rows); i < len(c.closed)-1 && (rows > mostClosedRows || len(c.closed)-i > mostClosedResults) {
			c.closed = slices.Delete(c.closed, 0, i+1)
			return
		}
	}
}

// answers returns what the app has been handed, the latest first.
func (c *Client) answers() []core.Answer {
	all := slices.Clone(c.closed)
	for _, q := range c.queries {
		if last := q.lastHanded(); last != nil {
			all = append(all, last)
		}
	}
	slices.SortFunc(all, func(a, b *handed) int { return cmp.Compare(b.number, a.number) })
	answers := make([]core.Answer, len(all))
	for i, result := range all {
		answers[i] = result.Answer
	}
	return answers
}
