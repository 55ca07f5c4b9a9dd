package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/levada-sync/levada/internal/row"
)

// netter turns the operations of a tick into one edit for each place in a primary index. It changes nothing itself,
// so a tick that fails leaves no trace.
type netter struct {
	schema *row.Schema
	before *reader
	scout  scout

	edits     []Change       // Old and New share a sort key, though perhaps not their key's bytes; both may be no row
	places    map[string]int // a table's id and a sort key, to a place in edits
	truncated []*row.Table
	key       []byte
}

// net returns the tick without its snapshot. The last whole version before it is given.
func (n *netter) net(before *reader, version uint64, transactions []row.Transaction) (Tick, error) {
	const reusable = 1 << 10 // clearing a map takes as long as it ever was large
	if n.places == nil || len(n.edits) > reusable {
		n.places, n.edits = map[string]int{}, nil
	}
	clear(n.places)
	clear(n.edits)
	n.before, n.edits, n.truncated = before, n.edits[:0], nil

	if len(transactions) == 0 {
		return Tick{}, errors.New("a tick needs a transaction")
	}
	scouted := 0
	for number, t := range transactions {
		if !t.More && t.Version <= version {
			return Tick{}, fmt.Errorf("version %d does not follow the copy's %d", t.Version, version)
		}
		// A piece may not know where its commit ends. No version lies between, so any stamp past the last will do.
		stamp := max(t.Version, version+1)
		for i := range t.Ops {
			scouted--
			if scouted <= 0 {
				scouted = n.scout.look(before.snapshot.layout, transactions[number:], i)
			}
			if err := n.add(&t.Ops[i], stamp); err != nil {
				return Tick{}, fmt.Errorf("at version %d: %w", t.Version, err)
			}
		}
		if !t.More {
			version = t.Version
		}
	}
	last := transactions[len(transactions)-1]
	return Tick{
		Version: last.Version, Time: last.Time, Oldest: transactions[0].Time, More: last.More,
		Changes: n.changes(), Truncated: slices.DeleteFunc(slices.Clone(n.truncated), hidden),
	}, nil
}

func (n *netter) add(op *row.Op, version uint64) error {
	if int(op.Table) >= len(n.schema.Tables) {
		return damaged("a change names table %d, which its schema lacks", op.Table)
	}
	t := n.schema.Tables[op.Table]
	if !wellFormed(t, op) {
		return damaged("a change does not fit the columns of %s", t.Name)
	}
	if op.Kind == row.Truncate {
		n.truncate(t)
		return nil
	}
	if t.Hidden {
		n.addHidden(t, op, version)
		return nil
	}
	next := op.Row
	if op.Kind != row.Insert {
		edit := n.find(t, op.Key, op.Row)
		if edit.New.Row == nil {
			return damaged("it lacks a row of %s that Postgres changed", t.Name)
		}
		if len(op.Kept) > 0 && op.Kind == row.Update {
			next = fillKept(next, edit.New.Row, op.Kept)
		}
		edit.New = Stored{}
	}
	if op.Kind != row.Delete {
		edit := n.find(t, nil, next)
		if edit.New.Row != nil {
			return damaged("it already has a row of %s that Postgres added", t.Name)
		}
		edit.New = Stored{next, version}
	}
	return nil
}

func wellFormed(t *row.Table, op *row.Op) bool {
	switch op.Kind {
	case row.Fill:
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
func (n *netter) find(t *row.Table, key, whole row.Row) *Change {
	const idSize = 4
	n.key = binary.BigEndian.AppendUint32(n.key[:0], t.ID)
	if key != nil {
		n.key = t.AppendKeySortKey(n.key, key)
	} else {
		n.key = t.Indexes[0].AppendSortKey(n.key, whole)
	}
	place, ok := n.places[string(n.key)]
	if !ok {
		var old Stored
		if !slices.Contains(n.truncated, t) {
			old, _ = n.before.Get(t, n.key[idSize:])
			old.Row = bytes.Clone(old.Row)
		}
		place = len(n.edits)
		n.places[string(n.key)] = place
		n.edits = append(n.edits, Change{t, old, old})
	}
	return &n.edits[place]
}

func (n *netter) truncate(t *row.Table) {
	if !slices.Contains(n.truncated, t) {
		n.truncated = append(n.truncated, t)
	}
	for i := range n.edits {
		if n.edits[i].Table == t {
			n.edits[i] = Change{Table: t}
		}
	}
}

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

func (n *netter) changes() []Change {
	if len(n.edits) == 0 {
		return nil
	}
	changes := make([]Change, 0, len(n.edits))
	for _, e := range n.edits {
		switch {
		case e.Old.Row == nil && e.New.Row == nil, e.Table.Hidden, slices.Contains(n.truncated, e.Table):
		case e.Old.Row == nil || e.New.Row == nil || sameKeyBytes(e.Table, e.Old.Row, e.New.Row):
			changes = append(changes, e)
		default: // 1.0 became 1.00, and clients know a row by its key's bytes
			changes = append(changes, Change{Table: e.Table, Old: e.Old}, Change{Table: e.Table, New: e.New})
		}
	}
	return changes
}

func sameKeyBytes(t *row.Table, a, b row.Row) bool {
	return !slices.ContainsFunc(t.Key, func(column int) bool { return !bytes.Equal(a.Cell(column), b.Cell(column)) })
}
