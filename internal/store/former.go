package store

import (
	"cmp"
	"slices"

	"github.com/levada-sync/levada/internal/row"
)

// Former gives the ticks after a migration to a reader that goes on under the schema before it.
//
// Such a reader knows a row by all its bytes, so a column that is gone must not seem to change. Its cells are taken
// from the last snapshot that had it, and are NULL in newer rows. One goroutine may use a Former.
type Former struct {
	own  *row.Schema
	left *row.Schema // what Narrow has left of it
	last Snapshot    // nil until a column is lost
	lost [][]int     // columns, by table
}

// NewFormer returns a Former for a reader's schema, to be closed.
func NewFormer(own *row.Schema) *Former { return &Former{own: own, left: own} }

// Close releases what the Former holds.
func (f *Former) Close() {
	if f.last != nil {
		f.last.Release()
		f.last = nil
	}
}

// Translate takes over a tick, and returns it under the reader's schema; if it has a Schema, that is what is now left
// of the reader's. Before is the reader's snapshot of the tick before. It reports false if the reader cannot go on.
func (f *Former) Translate(t Tick, before Snapshot) (_ Tick, ok bool, err error) {
	if t.Schema != nil {
		if t.Schema = f.left.Narrow(t.Schema); t.Schema == nil {
			t.Snapshot.Release()
			return Tick{}, false, nil
		}
		f.narrow(t.Schema, before)
	}
	if f.last != nil {
		f.last.Retain()
		t.Snapshot = &patchedSnapshot{t.Snapshot, f.last, f.lost}
	}
	if ok, err = f.cast(&t); !ok || err != nil {
		t.Snapshot.Release()
		return Tick{}, false, err
	}
	return t, true, nil
}

func (f *Former) narrow(left *row.Schema, before Snapshot) {
	lost := make([][]int, len(left.Tables))
	for id, t := range left.Tables {
		for i, c := range t.Columns {
			if c.Name == "" && !t.Hidden {
				lost[id] = append(lost[id], i)
			}
		}
	}
	some := slices.ContainsFunc(lost, func(columns []int) bool { return columns != nil })
	if f.left = left; some && !slices.EqualFunc(lost, f.lost, slices.Equal) {
		before.Retain() // which has the columns that were lost earlier too
		f.Close()
		f.last, f.lost = before, lost
	}
}

func (f *Former) cast(t *Tick) (fits bool, err error) {
	served := func(now *row.Table) bool { return int(now.ID) < len(f.left.Tables) && !f.left.Tables[now.ID].Hidden }
	if slices.ContainsFunc(t.Truncated, served) { // its new rows are not among the changes, where a misfit would show
		return false, nil
	}
	var patch patcher
	if f.last != nil {
		patch = patcher{last: f.last.Reader(), lost: f.lost}
		defer func() { err = patch.last.Close() }()
	}
	changes := t.Changes
	t.Changes, t.Truncated = make([]Change, 0, len(changes)), nil
	for _, c := range changes {
		if !served(c.Table) {
			continue
		}
		own := f.own.Tables[c.Table.ID]
		cast := own.From(c.Table)
		c.Table, c.Old.Row, c.New.Row = own, patch.row(own, cast.Row(c.Old.Row)), patch.row(own, cast.Row(c.New.Row))
		if t.Changes = append(t.Changes, c); !f.left.Tables[own.ID].Fits(c.New.Row) {
			return false, nil
		}
	}
	return true, nil
}

// patcher gives rows their lost cells.
type patcher struct {
	last Reader
	lost [][]int
	key  []byte
}

func (p *patcher) row(t *row.Table, r row.Row) row.Row {
	if r == nil || p.lost == nil || p.lost[t.ID] == nil {
		return r
	}
	p.key = t.Indexes[0].AppendSortKey(p.key[:0], r)
	was, had := p.last.Get(t, p.key)
	patched := make(row.Row, 0, len(r)+len(was.Row))
	for column := range t.Columns {
		var cell row.Cell
		if cell, r = r.Next(); slices.Contains(p.lost[t.ID], column) {
			if cell = nil; had {
				cell = was.Row.Cell(column)
			}
		}
		patched = patched.Append(cell)
	}
	return patched
}

type patchedSnapshot struct {
	now, last Snapshot
	lost      [][]int
}

func (s *patchedSnapshot) Retain()  { s.now.Retain(); s.last.Retain() }
func (s *patchedSnapshot) Release() { s.now.Release(); s.last.Release() }

func (s *patchedSnapshot) Reader() Reader {
	return &patchedReader{s.now.Reader(), patcher{last: s.last.Reader(), lost: s.lost}}
}

type patchedReader struct {
	Reader
	patcher
}

func (r *patchedReader) Get(t *row.Table, sortKey []byte) (Stored, bool) {
	found, ok := r.Reader.Get(t, sortKey)
	found.Row = r.row(t, found.Row)
	return found, ok
}

func (r *patchedReader) Scan(x *row.Index, low, high []byte, reverse bool) Cursor {
	return &patchedCursor{r.Reader.Scan(x, low, high, reverse), &r.patcher, x.Table}
}

func (r *patchedReader) Close() error { return cmp.Or(r.Reader.Close(), r.last.Close()) }

type patchedCursor struct {
	Cursor
	patcher *patcher
	table   *row.Table
}

func (c *patchedCursor) Next() (Stored, bool) {
	found, ok := c.Cursor.Next()
	found.Row = c.patcher.row(c.table, found.Row)
	return found, ok
}
