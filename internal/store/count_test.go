package store

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/levada-sync/levada/internal/row"
)

// The model tests check Count with so many samples that it is exact. This one has a node's own settings.
func TestCountsAreCloseAndRepeatable(t *testing.T) {
	const rows = 20_000
	sizes := []int{0, 1, 5, 15, 100, 1000, 10_000}
	estimates := func() (all []int) {
		tune := testTuning()
		tune.countSamples, tune.mergeRatio = defaultTuning.countSamples, 0
		s, _ := openLoaded(t, newWorld(0), tune, 0)
		var inserts, updates []row.Op
		random := rand.New(rand.NewPCG(1, 2))
		for id := range rows {
			if inserts = append(inserts, insert(id, id)); random.IntN(4) == 0 {
				updates = append(updates, update(id, id))
			}
		}
		commit(t, s, inserts...)
		must(t, s.Sync())
		commit(t, s, updates...) // a quarter of the run is now dead, and alive in the memtable
		snapshot, table := s.Snapshot(), s.Origin().Epoch.Schema.Tables[plainTable]
		defer snapshot.Release()
		r := snapshot.Reader()
		for _, size := range sizes {
			for range 50 {
				first := random.Int64N(rows / 2)
				got := r.Count(table.Indexes[1], numberKey(nil, first), numberKey(nil, first+int64(size)))
				if all = append(all, got); size < 16 && got != size || got < size*2/3 || got > size*4/3 {
					t.Errorf("a range of %d rows is estimated at %d", size, got)
				}
			}
		}
		if got := r.Rows(table); got < rows*2/3 || got > rows*4/3 {
			t.Errorf("a table of %d rows is estimated at %d", rows, got)
		}
		must(t, r.Close())
		return all
	}
	if first, second := estimates(), estimates(); !slices.Equal(first, second) {
		t.Error("the same history gave other estimates")
	}
}
