package store

import (
	"cmp"
	"slices"

	"github.com/levada-sync/levada/internal/row"
)

// Former keeps the tables that migrations have replaced going, for a reader that still has views of them.
//
// Such a reader knows a row by all its bytes, so a column that is gone must not seem to change. Its cells are taken
// from the last snapshot that had it, and are NULL in newer rows. One goroutine may use a Former.
type Former struct {
	latest *row.Schema
	tables []*formerTable
}

type formerTable struct {
	left *row.Table // what Narrow has left of it; nil once it cannot go on
	loss
}

// loss is the columns that a table no longer has.
type loss struct {
	table   *row.Table
	columns []int
	last    Snapshot // nil if there are none
}

// NewFormer starts at a schema. The Former is to be closed.
func NewFormer(first *row.Schema) *Former { return &Former{latest: first} }

// Keep forgets the tables that are no longer wanted.
func (f *Former) Keep(wanted func(*row.Table) bool) {
	f.tables = slices.DeleteFunc(f.tables, func(t *formerTable) bool {
		if !wanted(t.table) {
			t.release()
		}
		return !wanted(t.table)
	})
}

// Close releases what the Former holds.
func (f *Former) Close() { f.Keep(func(*row.Table) bool { return false }) }

// Left returns what is left of an earlier schema: a table that cannot go on is hidden, a column that is gone has no
// name, and the rules are the latest.
func (f *Former) Left(s *row.Schema) *row.Schema {
	tables := slices.Clone(s.Tables)
	for _, t := range f.tables {
		if hidden := *t.table; s.Has(t.table) {
			hidden.Hidden = true
			tables[hidden.ID] = cmp.Or(t.left, &hidden)
		}
	}
	return s.With(tables, f.latest.Rules)
}

// Translate takes over a tick, and returns it with each change once more for every former table that has the row.
// Before is what it returned for the tick before. It reports whether Left may now give less. A table that Left hides
// must not be read any more.
func (f *Former) Translate(t Tick, before Snapshot) (_ Tick, narrowed bool, err error) {
	if narrowed = t.Schema != nil; narrowed {
		f.migrate(t.Schema, before)
	}
	var losses []loss
	changes := t.Changes
	t.Changes = slices.Clip(changes) // other readers have them too
	for _, former := range f.tables {
		if former.left == nil {
			continue
		}
		cast, fits, failure := former.cast(changes)
		// The new rows of a truncated table are not among the changes, where a misfit would show.
		err = cmp.Or(err, failure)
		if !fits || slices.Contains(t.Truncated, f.latest.Tables[former.table.ID]) {
			former.left, narrowed = nil, true
			continue
		}
		t.Changes = append(t.Changes, cast...)
		if former.last != nil {
			former.last.Retain()
			losses = append(losses, former.loss)
		}
	}
	if losses != nil {
		t.Snapshot = &patchedSnapshot{t.Snapshot, losses}
	}
	return t, narrowed, err
}

func (f *Former) migrate(later *row.Schema, before Snapshot) {
	for _, t := range f.latest.Tables[row.LedgerTable+1:] {
		if !t.Hidden && !later.Has(t) {
			f.tables = append(f.tables, &formerTable{t, loss{table: t}})
		}
	}
	f.latest = later
	for _, t := range f.tables {
		if t.left != nil {
			t.left = t.left.Narrow(later)
		}
		if t.left != nil && t.losesLocalIndex(before, later) {
			t.left = nil
		}
		var lost []int
		for i := 0; t.left != nil && i < len(t.left.Columns); i++ {
			if t.left.Columns[i].Name == "" {
				lost = append(lost, i)
			}
		}
		if len(lost) > len(t.columns) {
			t.lose(lost, before)
		}
	}
}

// losesLocalIndex is Narrow's test of the table's own indexes, for the local ones: it reports whether a plan may be
// keeping its rows in the order of one that the later schema cannot keep.
func (t *formerTable) losesLocalIndex(before Snapshot, later *row.Schema) bool {
	r := before.Reader()
	defer r.Close() // nothing is read, so nothing fails
	lost := func(s row.Sort) bool { return t.left.Columns[s.Column].Name == "" }
	return slices.ContainsFunc(r.Indexes(t.table), func(x *row.Index) bool {
		if x.Number < firstLocalNumber || lost(x.Order[0]) && x.Only == nil {
			return false
		}
		moved := moveIndex(x, later.Tables[t.table.ID])
		return moved == nil || !moved.Same(x) || slices.ContainsFunc(x.Order, lost)
	})
}

// lose keeps only this table's losses with the snapshot. With all tables', each migration would double the cost of
// holding one.
func (l *loss) lose(columns []int, before Snapshot) {
	if patched, ok := before.(*patchedSnapshot); ok {
		before = patched.now
	}
	before.Retain()
	if l.last != nil {
		before = &patchedSnapshot{before, []loss{*l}} // which takes over the hold of the last
	}
	l.columns, l.last = columns, before
}

func (l *loss) release() {
	if l.last != nil {
		l.last.Release()
	}
}

func (t *formerTable) cast(changes []Change) (out []Change, fits bool, err error) {
	patch := patcher{loss: t.loss}
	defer func() { err = patch.close() }()
	for _, c := range changes {
		if c.Table.ID != t.table.ID {
			continue
		}
		cast := t.table.From(c.Table)
		c.Table, c.Old.Row, c.New.Row = t.table, patch.row(cast.Row(c.Old.Row)), patch.row(cast.Row(c.New.Row))
		out = append(out, c)
		if !t.left.Fits(c.New.Row) {
			return nil, false, nil
		}
	}
	return out, true, nil
}

// patcher gives one table's rows their lost cells.
type patcher struct {
	loss
	reader Reader // of the last snapshot, once it is needed
	key    []byte
}

func (p *patcher) row(r row.Row) row.Row {
	if r == nil || p.last == nil {
		return r
	}
	if p.reader == nil {
		p.reader = p.last.Reader()
	}
	p.key = p.table.Indexes[0].AppendSortKey(p.key[:0], r)
	was, had := p.reader.Get(p.table, p.key)
	patched := make(row.Row, 0, len(r)+len(was.Row))
	for column := range p.table.Columns {
		var cell row.Cell
		cell, r = r.Next()
		if slices.Contains(p.columns, column) {
			cell = nil
			if had {
				cell = was.Row.Cell(column)
			}
		}
		patched = patched.Append(cell)
	}
	return patched
}

func (p *patcher) close() error {
	if p.reader == nil {
		return nil
	}
	return p.reader.Close()
}

type patchedSnapshot struct {
	now    Snapshot
	losses []loss
}

func (s *patchedSnapshot) Retain() {
	s.now.Retain()
	for _, l := range s.losses {
		l.last.Retain()
	}
}

func (s *patchedSnapshot) Release() {
	s.now.Release()
	for _, l := range s.losses {
		l.last.Release()
	}
}

func (s *patchedSnapshot) Reader() Reader {
	r := &patchedReader{s.now.Reader(), map[*row.Table]*patcher{}}
	for _, l := range s.losses {
		r.patchers[l.table] = &patcher{loss: l}
	}
	return r
}

type patchedReader struct {
	Reader
	patchers map[*row.Table]*patcher
}

func (r *patchedReader) Get(t *row.Table, sortKey []byte) (Stored, bool) {
	found, ok := r.Reader.Get(t, sortKey)
	if p := r.patchers[t]; p != nil {
		found.Row = p.row(found.Row)
	}
	return found, ok
}

func (r *patchedReader) Scan(x *row.Index, low, high []byte, reverse bool) Cursor {
	c := r.Reader.Scan(x, low, high, reverse)
	if p := r.patchers[x.Table]; p != nil {
		return &patchedCursor{c, p}
	}
	return c
}

func (r *patchedReader) Search(t *row.Table, column int, fragments [][]byte) (Cursor, int, bool) {
	c, estimate, ok := r.Reader.Search(t, column, fragments)
	if p := r.patchers[t]; ok && p != nil {
		c = &patchedCursor{c, p}
	}
	return c, estimate, ok
}

func (r *patchedReader) Close() error {
	err := r.Reader.Close()
	for _, p := range r.patchers {
		err = cmp.Or(err, p.close())
	}
	return err
}

type patchedCursor struct {
	Cursor
	patcher *patcher
}

func (c *patchedCursor) Next() (Stored, bool) {
	found, ok := c.Cursor.Next()
	found.Row = c.patcher.row(found.Row)
	return found, ok
}
