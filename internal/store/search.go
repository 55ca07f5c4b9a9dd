package store

import (
	"bytes"
	"runtime/debug"
	"slices"
	"sync"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store/memtable"
	"github.com/levada-sync/levada/internal/store/run"
	"github.com/levada-sync/levada/internal/store/trigram"
)

func (r *reader) Search(t *row.Table, column int, fragments [][]byte) (_ Cursor, estimate int, ok bool) {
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
	return r.search(run.Local{Index: &row.Index{Table: t, Order: []row.Sort{{Column: column}}}}, hashes)
}

func (r *reader) SearchWords(t *row.Table, columns []row.Sort, needles [][]byte) (_ Cursor, estimate int, ok bool) {
	return r.search(run.Local{Index: &row.Index{Table: t, Order: columns}, Words: true}, trigram.OfNeedles(needles))
}

// search asks the index that has the wanted one's kind and columns. The wanted one may be of an earlier schema.
func (r *reader) search(wanted run.Local, hashes []trigram.Hash) (_ Cursor, estimate int, ok bool) {
	t := wanted.Index.Table
	layers := &r.snapshot.layout.tables[t.ID]
	i := slices.IndexFunc(layers.locals, func(l localIndex) bool {
		sameColumn := func(a, b row.Sort) bool { return l.Index.Table.Columns[a.Column].ID == t.Columns[b.Column].ID }
		return l.Trigram && l.Words == wanted.Words && slices.EqualFunc(l.Index.Order, wanted.Index.Order, sameColumn) &&
			layers.ready(l)
	})
	if i < 0 || len(hashes) == 0 {
		return nil, 0, false
	}
	c := &searchCursor{reader: r, table: t}
	estimate = c.start(layers, t, layers.locals[i].ID, hashes)
	if r.snapshot.engine.deterministic {
		c.makeSieves()
		estimate = c.normalize(wanted, hashes)
	}
	return c, estimate, true
}

// searchCursor gives the candidates of one layer after another.
type searchCursor struct {
	reader *reader
	table  *row.Table
	layers []candidates // those that are not yet exhausted

	sieves   []run.Sieve
	borrowed []*run.Search // from spareSearches
}

// spareSearches saves a search from growing its bitmaps and its list of candidates anew, which can be tens of kilobytes.
var spareSearches = sync.Pool{New: func() any { return new(run.Search) }}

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
			search := spareSearches.Get().(*run.Search)
			c.borrowed = append(c.borrowed, search)
			found.search, rows = search, rows+search.Start(c.reader.turn, t.side(l, index).Side, hashes, tick)
		}
		c.layers = append(c.layers, found)
	}
	return rows
}

// normalize makes the candidates and their order independent of which layer each row happens to be in. It keeps the
// rows that have all the hashes, which every kind of layer finds, and sorts them by their keys.
func (c *searchCursor) normalize(index run.Local, hashes []trigram.Hash) int {
	sorted := new(sortedRows)
	for found, ok := c.Next(); ok; found, ok = c.Next() {
		has := index.AppendHashes(nil, found.Row)
		if !slices.ContainsFunc(hashes, func(h trigram.Hash) bool { return !slices.Contains(has, h) }) {
			sorted.add(index.Index.Table.Indexes[0].AppendSortKey(nil, found.Row), found)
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

func (c *searchCursor) Close() {
	for _, search := range c.borrowed {
		search.Reset()
		spareSearches.Put(search)
	}
	c.layers, c.borrowed = nil, nil
}
