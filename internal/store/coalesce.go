package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store/run"
	"github.com/levada-sync/levada/internal/sys/threshold"
)

// maxTickBytes bounds the stored rows that one tick reads. The log bounds only the ops, and an op of a few bytes can
// delete a row of megabytes, or change one cell of it.
var maxTickBytes = threshold.New("bytes that a tick reads", 32<<20, 100, 1000)

// veryLongRow is the length in bytes from which each copy of a row counts in a node's memory.
const veryLongRow = 64 << 20

// coalescer reduces the operations of a tick to one edit for each key. For example, an insert and two updates of a row
// become one insert, and an insert and a delete become nothing. It does not change the copy, so a tick that fails
// leaves no trace.
type coalescer struct {
	schema     *row.Schema
	before     *reader
	prefetcher prefetcher

	edits     []Change       // Old and New share a sort key, though perhaps not their key's bytes; both may be no row
	places    map[string]int // a table's id and a sort key, to a place in edits
	truncated []*row.Table
	key       []byte
	read      int // bytes of the old rows in edits
	// longest is a very long row that the last tick made, if any. Views keep that tick for a while, so the next shares the row.
	longest row.Row

	overgrown overgrown
}

// coalesce returns the tick without its snapshot, and leaves the edits in c.edits. The version is the last whole one
// before the transactions. It also returns those of them that are in the tick.
func (c *coalescer) coalesce(before *reader, version uint64, all []row.Transaction) (Tick, []row.Transaction, error) {
	const reusable = 1 << 10 // clearing a map takes as long as it ever was large
	if c.places == nil || len(c.edits) > reusable {
		c.places, c.edits = map[string]int{}, nil
	}
	clear(c.places)
	clear(c.edits)
	c.before, c.edits, c.truncated, c.read = before, c.edits[:0], nil, 0

	if len(all) == 0 {
		return Tick{}, nil, errors.New("a tick needs a transaction")
	}
	c.overgrown.follow(c.schema)
	prefetched, whole, transactions, rest := 0, 0, all, []row.Transaction(nil)
taking:
	for number, t := range all {
		if !t.More && t.Version <= version {
			return Tick{}, nil, fmt.Errorf("version %d does not follow the copy's %d", t.Version, version)
		}
		// A piece may not know where its commit ends. No version lies between, so any stamp past the last will do.
		stamp := max(t.Version, version+1)
		for i := range t.Ops {
			if maxTickBytes.ExceededBy(c.read) {
				transactions, rest = cutBefore(all, number, i)
				break taking
			}
			prefetched--
			if prefetched <= 0 {
				prefetched = c.prefetcher.prefetch(before.turn, before.snapshot, all[number:], i)
			}
			if err := c.add(&t.Ops[i], stamp); err != nil {
				return Tick{}, nil, fmt.Errorf("at version %d: %w", t.Version, err)
			}
		}
		if !t.More {
			version = t.Version
		}
		if len(c.overgrown.tables) == 0 {
			whole++
		}
	}
	if len(c.overgrown.tables) > 0 {
		transactions = asPieces(transactions, whole)
	}
	c.longest = nil
	for i := range c.edits {
		if made := c.edits[i].New.Row; len(made) > max(veryLongRow, len(c.longest)) {
			c.longest = made
		}
	}
	last := transactions[len(transactions)-1]
	return Tick{
		Version: last.Version, Time: last.Time, Oldest: transactions[0].Time, More: last.More,
		Changes: c.changes(), Truncated: slices.DeleteFunc(slices.Clone(c.truncated), hidden), Rest: rest,
		Overgrown: slices.Clone(c.overgrown.tables),
	}, transactions, nil
}

func (c *coalescer) add(op *row.Op, version uint64) error {
	if int(op.Table) >= len(c.schema.Tables) {
		return run.Damaged("a change names table %d, which its schema lacks", op.Table)
	}
	t := c.schema.Tables[op.Table]
	if !wellFormed(t, op) {
		return run.Damaged("a change does not fit the columns of %s", t.Name)
	}
	if slices.Contains(c.overgrown.tables, t) {
		return nil
	}
	if op.Kind == row.Truncate {
		c.truncate(t)
		return nil
	}
	if t.Hidden {
		c.addHidden(t, op, version)
		return nil
	}
	next := op.Row
	if op.Kind != row.Insert {
		edit := c.find(t, op.Key, op.Row)
		if edit.New.Row == nil {
			return run.Damaged("it lacks a row of %s that Postgres changed", t.Name)
		}
		if len(op.Kept) > 0 && op.Kind == row.Update {
			if next = fillKept(next, edit.New.Row, op.Kept); !c.overgrown.admits(t, next) {
				return nil
			}
		}
		edit.noteDetour()
		edit.New = Stored{}
	}
	if op.Kind != row.Delete {
		edit := c.find(t, nil, next)
		if edit.New.Row != nil {
			return run.Damaged("it already has a row of %s that Postgres added", t.Name)
		} else if op.Kind == row.Insert || op.Key != nil {
			edit.noteDetour()
		}
		edit.New = Stored{next, version}
	}
	return nil
}

func wellFormed(t *row.Table, op *row.Op) bool {
	switch op.Kind {
	case row.Backfill:
		return t.Hidden && hasCells(op.Row, len(t.Columns))
	case row.Insert:
		return hasCells(op.Row, len(t.Columns))
	case row.Update:
		return hasCells(op.Row, len(t.Columns)) && (op.Key == nil || hasCells(op.Key, len(t.Key)))
	case row.Delete:
		return hasCells(op.Key, len(t.Key))
	}
	return op.Kind == row.Truncate
}

func hasCells(r row.Row, want int) bool {
	n, ok := r.Count()
	return ok && n == want
}

// find returns the edit for key, or for the key of whole if key is nil. It is valid until the next call.
func (c *coalescer) find(t *row.Table, key, whole row.Row) *Change {
	const idSize = 4
	c.key = binary.BigEndian.AppendUint32(c.key[:0], t.ID)
	if key != nil {
		c.key = t.AppendKeySortKey(c.key, key)
	} else {
		c.key = t.Indexes[0].AppendSortKey(c.key, whole)
	}
	place, ok := c.places[string(c.key)]
	if !ok {
		var old Stored
		if !slices.Contains(c.truncated, t) {
			old, _ = c.before.Get(t, c.key[idSize:])
			if c.read += len(old.Row); c.longest != nil && bytes.Equal(old.Row, c.longest) {
				old.Row = c.longest
			} else {
				old.Row = bytes.Clone(old.Row)
			}
		}
		place = len(c.edits)
		c.places[string(c.key)] = place
		c.edits = append(c.edits, Change{Table: t, Old: old, New: old})
	}
	return &c.edits[place]
}

func (c *coalescer) truncate(t *row.Table) {
	if !slices.Contains(c.truncated, t) {
		c.truncated = append(c.truncated, t)
	}
	for i := range c.edits {
		if c.edits[i].Table == t {
			c.edits[i] = Change{Table: t}
		}
	}
}

// fillKept completes an updated row with the cells that Postgres did not send, because they are large and did not
// change.
func fillKept(next, old row.Row, kept []int) row.Row {
	filled := make(row.Row, 0, len(next)+len(old))
	for column := 0; len(next) > 0; column++ {
		var cell, was row.Cell
		cell, next = next.Next()
		was, old = old.Next()
		if len(kept) > 0 && kept[0] == column {
			cell, kept = was, kept[1:]
		}
		filled = filled.Append(cell)
	}
	return filled
}

// changes returns the edits that the tick's receiver must hear of.
func (c *coalescer) changes() []Change {
	if len(c.edits) == 0 {
		return nil
	}
	changes := make([]Change, 0, len(c.edits))
	for _, e := range c.edits {
		switch {
		case e.Old.Row == nil && e.New.Row == nil, e.Table.Hidden, slices.Contains(c.truncated, e.Table):
		case e.Old.Row == nil || e.New.Row == nil || SameKeyBytes(e.Table, e.Old.Row, e.New.Row):
			changes = append(changes, e)
		default: // 1.0 became 1.00, and clients know a row by its key's bytes
			changes = append(changes, Change{Table: e.Table, Old: e.Old}, Change{Table: e.Table, New: e.New})
		}
	}
	return changes
}

// SameKeyBytes reports whether two rows with equal keys also spell them alike.
func SameKeyBytes(t *row.Table, a, b row.Row) bool {
	return !slices.ContainsFunc(t.Key, func(column int) bool { return !bytes.Equal(a.Cell(column), b.Cell(column)) })
}
