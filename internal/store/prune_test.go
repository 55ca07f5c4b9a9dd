package store

import (
	"bytes"
	"maps"
	"sync"
	"testing"
	"time"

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

// Nothing can be saved between a prune and the end of its tick, and here the tick waits for the disk.
func TestACheckpointBesideAPruneIsOfThePresentVersion(t *testing.T) {
	tune := testTuning()
	tune.flushBytes, tune.memtableLimit = 8<<10, 8<<10
	s, _ := openLoaded(t, newWorld(0), tune, 0)
	s.engine.folder.Naming.Lock()
	key := plainKey(1).Cell(0)
	portion := row.Portion{{{Ranges: []row.Range{{Low: key, High: key}}}}}
	var pruning sync.WaitGroup
	defer pruning.Wait()
	pruning.Go(func() {
		for id := 0; s.engine.waits.Load() == 0; id++ {
			commit(t, s, row.Op{Kind: row.Prune, Table: plainTable, Row: portion.Text()}, insert(id, id))
		}
	})
	for s.engine.waits.Load() == 0 {
		time.Sleep(time.Millisecond)
	}
	asked := s.Version()
	time.AfterFunc(20*time.Millisecond, s.engine.folder.Naming.Unlock)
	var checkpoint bytes.Buffer
	must(t, s.Checkpoint(t.Context(), &checkpoint))
	restored := reopened(t, t.TempDir())
	if must(t, restored.Restore(&checkpoint, acceptAny)); restored.Version() < asked {
		t.Errorf("it was asked for at version %d, and is of %d", asked, restored.Version())
	}
}
