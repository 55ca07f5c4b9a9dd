package store

import (
	"bytes"
	"errors"
	"fmt"
	"math/bits"
	"slices"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store/filter"
	"github.com/levada-sync/levada/internal/store/run"
	"github.com/levada-sync/levada/internal/sys/pager"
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
	before  *snapshot
	turn    *pager.Turn
	ops     []*row.Op // of all the transactions
	lookups []lookup  // one for each of those

	edits     []edit
	places    []int32 // a hash table of one more than the places in edits, never over half full
	truncated []*row.Table
	read      int // bytes of the old rows in edits
	// longest is a very long row that the last tick made, if any. Views keep that tick for a while, so the next shares the row.
	longest row.Row

	overgrown overgrown
}

// edit is what a tick does to one key. Old and New share a sort key, though perhaps not their key's bytes; both may be no row.
type edit struct {
	Change
	*lookup
}

// emptied returns a slice for reuse, unless a large tick has left it too large to keep.
func emptied[T any](s []T) []T {
	const reusable = 1 << 16
	if cap(s) > reusable {
		return nil
	}
	clear(s)
	return s[:0]
}

// begin makes room for the lookups of some transactions.
func (c *coalescer) begin(all []row.Transaction) {
	c.ops, c.edits, c.truncated, c.read = emptied(c.ops), emptied(c.edits), nil, 0
	for _, t := range all {
		for i := range t.Ops {
			c.ops = append(c.ops, &t.Ops[i])
		}
	}
	n := len(c.ops)
	places := 2 << bits.Len(uint(2*n)) // an op names at most two keys
	c.lookups, c.places = slices.Grow(emptied(c.lookups), n)[:n], slices.Grow(emptied(c.places), places)[:places]
	c.edits = slices.Grow(c.edits, n)
}

// coalesce returns the tick without its snapshot, and leaves the edits in c.edits. The version is the last whole one
// before the transactions. It also returns those of them that are in the tick.
func (c *coalescer) coalesce(before *snapshot, turn *pager.Turn, version uint64, all []row.Transaction) (Tick, []row.Transaction, error) {
	c.before, c.turn = before, turn
	if len(all) == 0 {
		return Tick{}, nil, errors.New("a tick needs a transaction")
	}
	c.overgrown.follow(before.layout.schema)
	lookups, whole, transactions, rest := c.lookups, 0, all, []row.Transaction(nil)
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
			if err := c.add(&t.Ops[i], &lookups[0], stamp); err != nil {
				return Tick{}, nil, fmt.Errorf("at version %d: %w", t.Version, err)
			}
			lookups = lookups[1:]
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

func (c *coalescer) add(op *row.Op, l *lookup, version uint64) error {
	tables := c.before.layout.schema.Tables
	if int(op.Table) >= len(tables) {
		return run.Damaged("a change names table %d, which its schema lacks", op.Table)
	}
	t := tables[op.Table]
	if l.key == nil && op.Kind != row.Truncate {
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
		c.addHidden(t, op, l, version)
		return nil
	}
	next := op.Row
	if op.Kind != row.Insert {
		edit := c.find(t, l)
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
		edit := c.findNew(t, op, l, next)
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

// find returns the edit for a lookup's key. It is valid until the next call.
func (c *coalescer) find(t *row.Table, l *lookup) *Change {
	mask := len(c.places) - 1
	at := (int(l.hash) + int(t.ID)) & mask
	for ; c.places[at] != 0; at = (at + 1) & mask {
		if e := &c.edits[c.places[at]-1]; e.hash == l.hash && e.Table == t && bytes.Equal(e.key, l.key) {
			return &e.Change
		}
	}
	if slices.Contains(c.truncated, t) {
		l.old = Stored{}
	} else if !l.done {
		if l.search(c.turn, c.before, t); c.longest != nil && bytes.Equal(l.old.Row, c.longest) {
			l.old.Row = c.longest
		} else {
			l.old.Row = bytes.Clone(l.old.Row)
		}
	}
	c.read += len(l.old.Row)
	c.edits = append(c.edits, edit{Change{Table: t, Old: l.old, New: l.old}, l})
	c.places[at] = int32(len(c.edits))
	return &c.edits[len(c.edits)-1].Change
}

// findNew returns the edit for the row that an op leaves, given the op's lookup.
func (c *coalescer) findNew(t *row.Table, op *row.Op, l *lookup, next row.Row) *Change {
	if op.Kind == row.Update && op.Key != nil { // the key may have changed
		key := t.Indexes[0].AppendSortKey(nil, next)
		l = &lookup{key: key, hash: filter.Of(key)}
	}
	return c.find(t, l)
}

func (c *coalescer) truncate(t *row.Table) {
	if !slices.Contains(c.truncated, t) {
		c.truncated = append(c.truncated, t)
	}
	for i := range c.edits {
		if c.edits[i].Table == t {
			c.edits[i].Change = Change{Table: t}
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
	for i := range c.edits {
		switch e := &c.edits[i]; {
		case e.Old.Row == nil && e.New.Row == nil, e.Table.Hidden, slices.Contains(c.truncated, e.Table):
		case e.Old.Row == nil || e.New.Row == nil || SameKeyBytes(e.Table, e.Old.Row, e.New.Row):
			changes = append(changes, e.Change)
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
