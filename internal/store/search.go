package store

import (
	"bytes"
	"runtime/debug"
	"slices"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store/memtable"
	"github.com/levada-sync/levada/internal/store/run"
	"github.com/levada-sync/levada/internal/store/trigram"
)

func (r *reader) Search(t *row.Table, column int, fragments [][]byte) (_ Cursor, estimate int, ok bool) {
	layers := &r.snapshot.layout.tables[t.ID]
	i := slices.IndexFunc(layers.locals, func(l localIndex) bool {
		return l.Trigram && l.Index.Table.Columns[l.Index.Order[0].Column].ID == t.Columns[column].ID && layers.ready(l)
	})
	if t.Type(column).Width > 0 { // a pattern can match the padding of a char(n), which its cells lack
		fragments = slices.Clone(fragments)
		for i := range fragments {
			fragments[i] = bytes.TrimRight(fragments[i], " ")
		}
	}
	hashes := trigram.Of(fragments)
	if t.Type(column).HasTokens() {
		hashes = trigram.OfTokens(fragments)
	}
	if i < 0 || len(hashes) == 0 {
		return nil, 0, false
	}
	c := &searchCursor{reader: r}
	estimate = c.start(layers, t, layers.locals[i].ID, hashes)
	if r.snapshot.engine.deterministic {
		estimate = c.normalize(t, column, hashes)
	}
	return c, estimate, true
}

// searchCursor gives the candidates of one layer after another.
type searchCursor struct {
	reader *reader
	layers []candidates // those that are not yet exhausted
}

// candidates is the search of one layer.
type candidates struct {
	search interface {
		Next() bool
		Row() (row.Row, uint64)
	}
	cast *row.Cast
}

func (c *searchCursor) start(t *layers, table *row.Table, index uint64, hashes []trigram.Hash) (rows int) {
	defer run.Recover(debug.SetPanicOnFault(true), &c.reader.err)
	tick := c.reader.snapshot.tick
	for _, l := range t.all {
		found := candidates{cast: castOf(l, table)}
		if recent, ok := l.(*memtable.Table); ok {
			search := new(memtable.Search)
			found.search, rows = search, rows+search.Start(recent, recent.Local(index), hashes, tick)
		} else {
			search := new(run.Search)
			found.search, rows = search, rows+search.Start(t.side(l, index).Side, hashes, tick)
		}
		c.layers = append(c.layers, found)
	}
	return rows
}

// normalize makes the candidates and their order independent of which layer each row happens to be in. It keeps the
// rows that have all the hashes, which every kind of layer finds, and sorts them by their keys.
func (c *searchCursor) normalize(t *row.Table, column int, hashes []trigram.Hash) int {
	sorted := new(sortedRows)
	for found, ok := c.Next(); ok; found, ok = c.Next() {
		has := trigram.AppendCell(nil, t, column, found.Row)
		if !slices.ContainsFunc(hashes, func(h trigram.Hash) bool { return !slices.Contains(has, h) }) {
			sorted.add(t.Indexes[0].AppendSortKey(nil, found.Row), found)
		}
	}
	sorted.sort(false)
	c.layers = []candidates{{search: sorted}}
	return len(sorted.entries)
}

func (c *searchCursor) Next() (Stored, bool) {
	defer run.Recover(debug.SetPanicOnFault(true), &c.reader.err)
	for ; len(c.layers) > 0 && c.reader.err == nil; c.layers = c.layers[1:] {
		if l := c.layers[0]; l.search.Next() {
			cells, version := l.search.Row()
			if l.cast != nil {
				cells = l.cast.Row(cells)
			}
			return c.reader.lend(cells, version), true
		}
	}
	return Stored{}, false
}

func (c *searchCursor) Close() { c.layers = nil }
