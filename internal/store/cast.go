package store

import (
	"slices"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store/filter"
	"github.com/levada-sync/levada/internal/store/recent"
	"github.com/levada-sync/levada/internal/store/run"
)

// tableOf returns the table whose cells and indexes a layer has.
func tableOf(l layer) *row.Table {
	if r, ok := l.(*run.Run); ok {
		return r.Table
	}
	return l.(*recent.Table).Table()
}

// outdated returns a test of whether a layer has other cells or indexes than a table.
func outdated(t *row.Table) func(layer) bool {
	return func(l layer) bool { return tableOf(l) != t && !t.From(tableOf(l)).Idle }
}

// holding returns the table that has a layer, or nil. A migration can give a table another id.
func (l *layout) holding(source layer) *layers {
	for i := range l.tables {
		if slices.Contains(l.tables[i].all, source) {
			return &l.tables[i]
		}
	}
	return nil
}

func (l *layout) hasLargest(runs []*runFile) bool {
	t := l.holding(runs[0].Run)
	return t != nil && slices.Contains(runs, t.runs[len(t.runs)-1])
}

func (l *layout) upToDate(runs []*runFile) []*runFile {
	behind := func(r *runFile) bool { return outdated(l.schema.Heir(r.Table))(r.Run) }
	return slices.DeleteFunc(slices.Clone(runs), behind)
}

// castSource is a scan of a layer that has another layout than its reader expects.
type castSource struct {
	source
	cast *row.Cast
}

func (s castSource) Row() (row.Row, uint64) {
	cells, version := s.source.Row()
	return s.cast.Row(cells), version
}

func (c *cursor) startCasting(t *layers, x *row.Index, low, high []byte, hash filter.Hash, reverse bool) {
	if len(c.runs) < len(t.runs) {
		c.runs = make([]run.Scan, 2*len(t.runs))
	}
	tick, runs, recents := c.reader.snapshot.tick, c.runs, c.recent[:]
	for _, l := range t.all {
		cast := x.Table.From(tableOf(l))
		number := cast.Indexes[x.Number]
		if number < 0 {
			panic("an index was read before it was built")
		}
		switch l := l.(type) {
		case *run.Run:
			if runs[0].Start(l, number, low, high, hash, reverse, tick) {
				c.sources, runs = append(c.sources, castSource{&runs[0], cast}), runs[1:]
			}
		case *recent.Table:
			if recents[0].Start(l, number, low, high, hash, reverse, tick) {
				c.sources, recents = append(c.sources, castSource{&recents[0], cast}), recents[1:]
			}
		}
	}
	for i := len(c.sources) - 2; i >= 0; i-- {
		c.settle(i)
	}
}
