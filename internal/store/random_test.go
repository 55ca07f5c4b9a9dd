package store

import (
	"bytes"
	"flag"
	"fmt"
	"maps"
	"testing"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/sys/pager"
)

var seeds = flag.Uint64("seeds", 24, "how many random histories to run")

func TestRandomHistoriesMatchTheModel(t *testing.T) {
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w, dir := newWorld(seed), t.TempDir()
			tuning := func() tuning {
				tune := w.tuning()
				if seed%4 == 1 {
					tune.pager = pager.New(192 << 10)
				}
				return tune
			}
			s, err := open(dir, tuning())
			must(t, err)
			w.load(t, s, w.IntN(3)*1500)
			for range 4 {
				s.Want(w.localSpecs())
				runTicks(t, w, s)
				awaitIndexes(t, s)
				w.checkStore(t, s)
				if w.IntN(2) == 0 {
					var checkpoint bytes.Buffer
					must(t, s.Checkpoint(t.Context(), &checkpoint))
					must(t, s.Restore(&checkpoint, acceptAny))
				} else {
					must(t, s.Close())
					s, err = open(dir, tuning())
					must(t, err)
					s.Want(w.localSpecs())
				}
				awaitIndexes(t, s)
				w.checkStore(t, s)
			}
			must(t, s.Close())
		})
	}
}

// runTicks cuts transactions into ticks at random. It checks their changes, and some snapshots long after their time.
func runTicks(t *testing.T, w *world, s *Store) {
	replica := w.replica()
	var later []func()
	for range 40 {
		w.maybePrune(t, s, func(tick Tick) { follow(t, replica, tick) })
		var pieces []row.Transaction
		for range 1 + w.IntN(4) {
			pieces = append(pieces, w.transaction()...)
		}
		for len(pieces) > 0 {
			n := 1 + w.IntN(len(pieces))
			tick, err := s.Apply(pieces[:n])
			must(t, err)
			if last := pieces[n-1]; tick.More != last.More || tick.Version != last.Version {
				t.Fatalf("the tick ends at %d, more %v; want %d, %v", tick.Version, tick.More, last.Version, last.More)
			}
			follow(t, replica, tick)
			tick.Snapshot.Release()
			pieces = pieces[n:]
		}
		if w.IntN(20) == 0 {
			s.Want(w.localSpecs())
		}
		if w.IntN(8) == 0 {
			snapshot, rows := s.Snapshot(), w.rows.clone()
			later = append(later, func() { w.check(t, snapshot, rows); snapshot.Release() })
		}
		if len(later) > 0 && w.IntN(6) == 0 {
			later[0]()
			later = later[1:]
		}
	}
	for _, check := range later {
		check()
	}
	for id, want := range w.replica() {
		if !maps.EqualFunc(replica[id], want, sameStored) {
			t.Fatalf("the ticks' changes do not add up to table %d", id)
		}
	}
}
