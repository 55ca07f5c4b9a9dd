package store

import (
	"maps"
	"testing"

	"github.com/levada-sync/levada/internal/row"
)

// maybePrune now and then commits a Prune with some ops after it, and shows its tick to see.
func (w *world) maybePrune(t testing.TB, s *Store, see func(Tick)) {
	if w.IntN(12) != 0 {
		return
	}
	table := w.table()
	place := w.IntN(len(table.Key))
	low, high := w.row(table).Cell(table.Key[place]), w.row(table).Cell(table.Key[place])
	portion := row.Portion{{{Column: place, Ranges: []row.Range{{Low: low, High: high, SkipHigh: true}}}}}
	maps.DeleteFunc(w.rows[table.ID], func(_ string, r Stored) bool { return portion.Has(table, r.Row) })
	pieces := w.transaction()
	pieces[0].Ops = append([]row.Op{{Kind: row.Prune, Table: table.ID, Row: portion.Text()}}, pieces[0].Ops...)
	tick, err := s.Apply(pieces)
	must(t, err)
	see(tick)
	tick.Snapshot.Release()
}
