package store

import (
	"slices"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store/memtable"
	"github.com/levada-sync/levada/internal/store/run"
)

// tableOf returns the table whose cells and indexes a layer has.
func tableOf(l layer) *row.Table {
	if r, ok := l.(*run.Run); ok {
		return r.Table
	}
	return l.(*memtable.Table).Table()
}

// outdated returns a test of whether a layer has other cells or indexes than a table.
func outdated(t *row.Table) func(layer) bool {
	return func(l layer) bool { return tableOf(l) != t && !t.From(tableOf(l)).Idle }
}

// castOf returns the cast that gives a layer's rows the cells of a table, or nil if the layer is up to date.
func castOf(l layer, t *row.Table) *row.Cast {
	if !outdated(t)(l) {
		return nil
	}
	return t.From(tableOf(l))
}

// having returns the table that has a layer, or nil. A migration can give a table another id.
func (l *layout) having(source layer) *layers {
	for i := range l.tables {
		if slices.Contains(l.tables[i].all, source) {
			return &l.tables[i]
		}
	}
	return nil
}

func (l *layout) upToDate(runs []*runFile) []*runFile {
	behind := func(r *runFile) bool { return outdated(l.schema.Heir(r.Table))(r.Run) }
	return slices.DeleteFunc(slices.Clone(runs), behind)
}

// castScan is a scan of a layer that has another layout than its reader expects.
type castScan struct {
	layerScan
	cast *row.Cast
}

func (s castScan) Row() (row.Row, uint64) {
	cells, version := s.layerScan.Row()
	return s.cast.Row(cells), version
}

// withCast returns the scan itself if there is nothing to cast.
func withCast(scan layerScan, cast *row.Cast) layerScan {
	if cast == nil {
		return scan
	}
	return castScan{scan, cast}
}
