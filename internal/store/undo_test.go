package store

import (
	"fmt"
	"maps"
	"slices"
	"testing"
)

// Flushes and merges go on inside the commits, and a snapshot from the middle of each is read after it has been undone.
func TestRandomCommitsAreUndoneExactly(t *testing.T) {
	for seed := range *seeds / 2 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(seed)
			s, _ := openLoaded(t, w, w.tuning(), 500)
			s.Want(plainSpecs(w))
			for range 4 {
				w.advance(t, s, w.IntN(10))
				awaitIndexes(t, s)
				table, before := s.Origin().Epoch.Schema.Tables[plainTable], s.Snapshot()
				rows, version := w.rows.clone(), w.version
				must(t, s.Savepoint())
				for range 1 + w.IntN(30) {
					tick, err := s.Apply(asPieces(w.transaction(), 0))
					must(t, err)
					tick.Snapshot.Release()
				}
				inside, changed := s.Snapshot(), w.rows
				tick, err := s.Undo()
				must(t, err)
				w.check(t, inside, changed)
				w.rows, w.version = rows, version
				w.check(t, tick.Snapshot, rows)
				w.check(t, before, rows)
				for id, table := range s.Origin().Epoch.Schema.Tables {
					if !maps.EqualFunc(rows[id], changed[id], sameStored) && !slices.Contains(tick.Truncated, table) {
						t.Errorf("the tick does not name table %d", id)
					}
				}
				awaitIndexes(t, s)
				after := s.Snapshot()
				if tick.More || tick.Version != version || !slices.Equal(localsIn(after, table), localsIn(before, table)) {
					t.Errorf("it is at %d after %d, inside a commit: %v, with the indexes %v", tick.Version, version, tick.More, localsIn(after, table))
				}
				for _, snapshot := range []Snapshot{before, inside, tick.Snapshot, after} {
					snapshot.Release()
				}
			}
			w.checkStore(t, s)
		})
	}
}
