package memtable

import (
	"bytes"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store/filter"
	"github.com/levada-sync/levada/internal/store/run"
)

// Scan walks the live entries of an index between two bounds. It can be started again and again.
type Scan struct {
	table     *Table
	list      *list
	tick      uint64
	low, high []byte
	reverse   bool
	node      place
	path      path // in reverse, the path to the key that was last sought
}

// Start goes to the first entry in [low, high), or the last, and reports whether there is one. It keeps the bounds.
func (s *Scan) Start(t *Table, number int, low, high []byte, hash filter.Hash, reverse bool, tick uint64) bool {
	if !t.lists[number].mayHave(hash) {
		return false
	}
	*s = Scan{table: t, list: &t.lists[number], tick: tick, low: low, high: high, reverse: reverse}
	if reverse {
		s.list.search(&s.path, high, newest)
		return s.backFrom(high)
	}
	return s.onFrom(s.list.search(&s.path, low, newest))
}

// Next moves on, and reports whether there is an entry.
func (s *Scan) Next() bool {
	if s.reverse {
		return s.backFrom(s.Key())
	}
	return s.onFrom(s.table.arena.next(s.node, 0))
}

func (s *Scan) onFrom(node place) bool {
	a := s.table.arena
	for s.node = node; s.node != 0 && bytes.Compare(s.Key(), s.high) < 0; s.node = a.next(s.node, 0) {
		if a.aliveAt(a.recordOf(s.node), s.tick) {
			return true
		}
	}
	return false
}

// backFrom goes to the last live entry before a key. Nodes have no links back, so each step searches from the path.
func (s *Scan) backFrom(key []byte) bool {
	a := s.table.arena
	for {
		s.list.stepBack(&s.path, key)
		if s.node = s.path[0]; s.node == s.list.head || bytes.Compare(s.Key(), s.low) < 0 {
			return false
		}
		key = s.Key()
		if a.aliveAt(a.recordOf(s.node), s.tick) {
			return true
		}
		// That was the oldest row with this key, and a newer one may be alive.
		s.list.stepBack(&s.path, key)
		if s.node = a.aliveFrom(a.next(s.path[0], 0), key, s.tick); s.node != 0 {
			return true
		}
	}
}

// Key returns the entry's sort key.
func (s *Scan) Key() []byte { return s.table.arena.keyOf(s.node) }

// Ref returns the entry's row as Find does.
func (s *Scan) Ref() uint64 { return uint64(s.table.arena.recordOf(s.node)) }

// Row returns the entry's row and its version.
func (s *Scan) Row() (row.Row, uint64) { return s.table.Row(s.Ref()) }

// Fill gives a run's writer the rows that are alive at a tick. One goroutine at a time may call it.
func (t *Table) Fill(w *run.Writer, tick uint64) (err error) {
	var s Scan
	for number := range t.table.Indexes {
		if err := w.StartIndex(number); err != nil {
			return err
		}
		for ok := s.Start(t, number, nil, []byte{0xff}, filter.Any, false, tick); ok; ok = s.Next() {
			if r := t.arena.record(t.arena.recordOf(s.node)); number == 0 {
				cells, version := s.Row()
				r.written, err = w.AddRow(s.Key(), cells, version)
			} else {
				err = w.AddEntry(s.Key(), r.written)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}
