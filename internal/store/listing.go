package store

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/levada-sync/levada/internal/row"
)

// listing is the net changes of a stage, for the tick of its commit. It is bounded: past the bounds it gives up the table
// with most bytes, of which the tick then says only that anything may have changed.
type listing struct {
	mostChanges, mostBytes int

	tables         []*tableListing // in the order in which they were first changed
	changes, bytes int
	key            []byte
}

type tableListing struct {
	table   *row.Table
	places  map[string]int // by the key's bytes, as clients know a row; nil once the table is given up
	changes []Change
	bytes   int
}

func (l *listing) of(t *row.Table) *tableListing {
	i := slices.IndexFunc(l.tables, func(x *tableListing) bool { return x.table == t })
	if i < 0 {
		i, l.tables = len(l.tables), append(l.tables, &tableListing{table: t, places: map[string]int{}})
	}
	return l.tables[i]
}

// add takes the tick that a piece has made in the stage.
func (l *listing) add(tick Tick) {
	for _, t := range tick.Truncated {
		l.giveUp(l.of(t))
	}
	for _, c := range tick.Changes {
		t := l.of(c.Table)
		if t.places == nil {
			continue
		}
		cells := c.New.Row
		if cells == nil {
			cells = c.Old.Row
		}
		l.key = c.Table.AppendKey(l.key[:0], cells)
		place, known := t.places[string(l.key)]
		grown := len(c.New.Row)
		if !known {
			place, t.changes = len(t.changes), append(t.changes, Change{Table: c.Table, Old: c.Old})
			t.places[string(l.key)] = place
			l.changes, grown = l.changes+1, grown+len(c.Old.Row)+len(l.key)
		}
		grown -= len(t.changes[place].New.Row)
		t.changes[place].New.Row = bytes.Clone(c.New.Row) // or one row would keep its whole piece
		t.bytes, l.bytes = t.bytes+grown, l.bytes+grown
	}
	for l.changes > l.mostChanges || l.bytes > l.mostBytes {
		l.giveUp(slices.MaxFunc(l.tables, func(a, b *tableListing) int { return cmp.Compare(a.bytes, b.bytes) }))
	}
}

func (l *listing) giveUp(t *tableListing) {
	l.changes, l.bytes = l.changes-len(t.changes), l.bytes-t.bytes
	*t = tableListing{table: t.table}
}

// fill gives a tick the changes, table by table.
func (l *listing) fill(tick *Tick) {
	for _, t := range l.tables {
		if t.places == nil {
			tick.Truncated = append(tick.Truncated, t.table)
		}
		tick.Changes = slices.Grow(tick.Changes, len(t.changes))
		for _, c := range t.changes {
			if c.New.Row != nil {
				c.New.Version = tick.Version
			}
			if c.Old.Row != nil || c.New.Row != nil {
				tick.Changes = append(tick.Changes, c)
			}
		}
	}
}
