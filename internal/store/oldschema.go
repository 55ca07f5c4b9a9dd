package store

import (
	"cmp"
	"slices"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store/localindex"
	"github.com/levada-sync/levada/internal/sys/pager"
)

// SchemaAdapter reads the copy under older schemas. After a migration, some clients still have views of the tables as they were. SchemaAdapter
// translates each tick, and its snapshot, back to those old tables for as long as that gives true answers.
//
// A view knows a row by all its bytes, so a column that has been dropped must not seem to change. Its cells are taken
// from the last snapshot that had the column, and are NULL in rows that were inserted later.
//
// One goroutine may use a SchemaAdapter.
type SchemaAdapter struct {
	latest *row.Schema
	tables []*oldTable
}

// oldTable is a table of an earlier schema that somebody still reads.
type oldTable struct {
	left *row.Table // what Narrow has left of it; nil once it cannot go on
	lostColumns
}

// lostColumns is the columns of an old table that the copy no longer has, and the snapshot that last had them.
type lostColumns struct {
	table   *row.Table
	columns []int
	last    Snapshot // nil if there are none
}

// NewSchemaAdapter starts at a schema. The SchemaAdapter is to be closed.
func NewSchemaAdapter(first *row.Schema) *SchemaAdapter { return &SchemaAdapter{latest: first} }

// Keep forgets the tables that are no longer wanted.
func (a *SchemaAdapter) Keep(wanted func(*row.Table) bool) {
	a.tables = slices.DeleteFunc(a.tables, func(t *oldTable) bool {
		if !wanted(t.table) {
			t.release()
		}
		return !wanted(t.table)
	})
}

// Close releases what the SchemaAdapter holds.
func (a *SchemaAdapter) Close() { a.Keep(func(*row.Table) bool { return false }) }

// Left returns what is left of an earlier schema: a table that cannot go on is hidden, a column that is gone has no
// name, and the rules are the latest.
func (a *SchemaAdapter) Left(s *row.Schema) *row.Schema {
	tables := slices.Clone(s.Tables)
	for _, t := range a.tables {
		if hidden := *t.table; s.Has(t.table) {
			hidden.Hidden = true
			tables[hidden.ID] = cmp.Or(t.left, &hidden)
		}
	}
	return s.With(tables, a.latest.Rules)
}

// Translate takes over a tick, and returns it with each change once more for every former table that has the row.
// Before is what it returned for the tick before. It reports whether Left may now give less. A table that Left hides
// must not be read any more.
func (a *SchemaAdapter) Translate(t Tick, before Snapshot) (_ Tick, narrowed bool, err error) {
	if narrowed = t.Schema != nil; narrowed {
		a.migrate(t.Schema, before)
	}
	var losses []lostColumns
	changes := t.Changes
	t.Changes = slices.Clip(changes) // other readers have them too
	for _, former := range a.tables {
		if former.left == nil {
			continue
		}
		cast, fits, failure := former.cast(changes)
		// The new rows of a truncated table are not among the changes, where a misfit would show.
		err = cmp.Or(err, failure)
		if !fits || slices.Contains(t.Truncated, a.latest.Tables[former.table.ID]) {
			former.left, narrowed = nil, true
			continue
		}
		t.Changes = append(t.Changes, cast...)
		if former.last != nil {
			former.last.Retain()
			losses = append(losses, former.lostColumns)
		}
	}
	if losses != nil {
		t.Snapshot = &oldSchemaSnapshot{t.Snapshot, losses}
	}
	return t, narrowed, err
}

func (a *SchemaAdapter) migrate(later *row.Schema, before Snapshot) {
	for _, t := range a.latest.Tables[row.LedgerTable+1:] {
		if !t.Hidden && !later.Has(t) {
			a.tables = append(a.tables, &oldTable{t, lostColumns{table: t}})
		}
	}
	if a.latest = later; len(a.tables) == 0 {
		return
	}
	r := before.Reader() // for all tables, since it costs something for each that has lost a column
	defer r.Close()      // nothing is read, so nothing fails
	for _, t := range a.tables {
		if t.left != nil {
			t.left = t.left.Narrow(later)
		}
		if t.left != nil && (t.losesLocalIndex(r, later) || t.hasWithdrawnColumn(later)) {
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

// hasWithdrawnColumn reports whether the table's rows have cells that may no longer be sent. Its readers must then move on
// before they get any further row.
func (t *oldTable) hasWithdrawnColumn(later *row.Schema) bool {
	lacks := later.Tables[t.table.ID].Lacks
	return slices.ContainsFunc(t.table.Columns, func(c row.Column) bool { return lacks[c.Name].Withdrawn })
}

// losesLocalIndex is Narrow's test of the table's own indexes, for the local ones: it reports whether a plan may be
// keeping its rows in the order of one that the later schema cannot keep.
func (t *oldTable) losesLocalIndex(r Reader, later *row.Schema) bool {
	lost := func(s row.Sort) bool {
		return slices.ContainsFunc(t.table.Stored(s.Column), func(column int) bool { return t.left.Columns[column].Name == "" })
	}
	return slices.ContainsFunc(r.Indexes(t.table), func(x *row.Index) bool {
		if x.Number < localindex.FirstNumber || lost(x.Order[0]) && x.Only == nil {
			return false
		}
		moved := localindex.Move(x, later.Tables[t.table.ID])
		return moved == nil || !moved.Same(x) || slices.ContainsFunc(x.Order, lost)
	})
}

// lose keeps only this table's losses with the snapshot. With all tables', each migration would double the cost of
// holding one.
func (l *lostColumns) lose(columns []int, before Snapshot) {
	if patched, ok := before.(*oldSchemaSnapshot); ok {
		before = patched.now
	}
	before.Retain()
	if l.last != nil {
		before = &oldSchemaSnapshot{before, []lostColumns{*l}} // which takes over the hold of the last
	}
	l.columns, l.last = columns, before
}

func (l *lostColumns) release() {
	if l.last != nil {
		l.last.Release()
	}
}

func (t *oldTable) cast(changes []Change) (out []Change, fits bool, err error) {
	patch := cellRestorer{lostColumns: t.lostColumns}
	defer func() { err = patch.close() }()
	for _, c := range changes {
		if c.Table.ID != t.table.ID {
			continue
		}
		cast := t.table.From(c.Table)
		c.Table, c.Old.Row, c.New.Row = t.table, patch.row(cast.Row(c.Old.Row)), patch.row(cast.Row(c.New.Row))
		if c.detoured != 0 {
			c.detoured = ^uint64(0) // the old table may have those columns in other places
		}
		out = append(out, c)
		if !t.left.Fits(c.New.Row) {
			return nil, false, nil
		}
	}
	return out, true, nil
}

// cellRestorer puts the cells of the lost columns back into the rows of one old table.
type cellRestorer struct {
	lostColumns
	reader Reader // of the last snapshot, once it is needed
	key    []byte
}

func (p *cellRestorer) row(r row.Row) row.Row {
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

func (p *cellRestorer) close() error {
	if p.reader == nil {
		return nil
	}
	return p.reader.Close()
}

// oldSchemaSnapshot is a snapshot whose readers restore the lost columns of old tables.
type oldSchemaSnapshot struct {
	now    Snapshot
	losses []lostColumns
}

func (s *oldSchemaSnapshot) Retain() {
	s.now.Retain()
	for _, l := range s.losses {
		l.last.Retain()
	}
}

func (s *oldSchemaSnapshot) Release() {
	s.now.Release()
	for _, l := range s.losses {
		l.last.Release()
	}
}

func (s *oldSchemaSnapshot) Reader() Reader {
	r := &oldSchemaReader{s.now.Reader(), map[*row.Table]*cellRestorer{}}
	for _, l := range s.losses {
		r.restorers[l.table] = &cellRestorer{lostColumns: l}
	}
	return r
}

type oldSchemaReader struct {
	Reader
	restorers map[*row.Table]*cellRestorer
}

func (r *oldSchemaReader) ReadFor(class pager.Class, w Worker) { ReadFor(r.Reader, class, w) }

func (r *oldSchemaReader) Get(t *row.Table, sortKey []byte) (Stored, bool) {
	found, ok := r.Reader.Get(t, sortKey)
	if p := r.restorers[t]; p != nil {
		found.Row = p.row(found.Row)
	}
	return found, ok
}

func (r *oldSchemaReader) Scan(x *row.Index, low, high []byte, reverse bool) Cursor {
	c := r.Reader.Scan(x, low, high, reverse)
	if p := r.restorers[x.Table]; p != nil {
		return &oldSchemaCursor{c, p}
	}
	return c
}

func (r *oldSchemaReader) Search(t *row.Table, column int, fragments [][]byte) (Cursor, int, bool) {
	c, estimate, ok := r.Reader.Search(t, column, fragments)
	if p := r.restorers[t]; ok && p != nil {
		c = &oldSchemaCursor{c, p}
	}
	return c, estimate, ok
}

func (r *oldSchemaReader) SearchWords(t *row.Table, columns []row.Sort, needles [][]byte) (Cursor, int, bool) {
	c, estimate, ok := r.Reader.SearchWords(t, columns, needles)
	if p := r.restorers[t]; ok && p != nil {
		c = &oldSchemaCursor{c, p}
	}
	return c, estimate, ok
}

func (r *oldSchemaReader) Close() error {
	err := r.Reader.Close()
	for _, p := range r.restorers {
		err = cmp.Or(err, p.close())
	}
	return err
}

type oldSchemaCursor struct {
	Cursor
	cellRestorer *cellRestorer
}

func (c *oldSchemaCursor) Next() (Stored, bool) {
	found, ok := c.Cursor.Next()
	found.Row = c.cellRestorer.row(found.Row)
	return found, ok
}
