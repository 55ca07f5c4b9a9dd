package store

import (
	"bytes"
	"errors"
	"fmt"
	"sync"
	"testing"

	"github.com/levada-sync/levada/internal/row"
)

func TestReadersAndCheckpointsRunBesideTicks(t *testing.T) {
	for seed := range *seeds / 4 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(seed)
			s, _ := openLoaded(t, w, w.tuning(), 500)
			var others sync.WaitGroup
			defer others.Wait()
			var checkpoint bytes.Buffer
			history := map[uint64]model{}
			for step := range 200 {
				w.advance(t, s, 1)
				history[w.version] = w.rows.clone()
				w.maybePrune(t, s, func(Tick) { history[w.version] = w.rows.clone() })
				if step%25 == 0 {
					specs := w.localSpecs()
					others.Go(func() { s.Want(specs) })
				}
				if step == 100 {
					others.Go(func() {
						if err := s.Checkpoint(t.Context(), &checkpoint); err != nil {
							t.Error(err)
						}
					})
				}
				if snapshot, want := s.Snapshot(), history[w.version]; step%10 > 0 {
					snapshot.Release()
				} else {
					others.Go(func() {
						defer snapshot.Release()
						if err := errors.Join(newWorld(seed).compare(snapshot, want)); err != nil {
							t.Error(err)
						}
					})
				}
			}
			others.Wait()
			restored := reopened(t, t.TempDir())
			must(t, restored.Restore(&checkpoint, acceptAny))
			w.version, w.rows = restored.Version(), history[restored.Version()]
			if w.version < 111 {
				t.Fatalf("the checkpoint is of version %d, from before it was asked for", w.version)
			}
			w.checkStore(t, restored)
		})
	}
}

// settle waits until there is nothing left to flush, merge or delete.
func settle(t *testing.T, s *Store) {
	must(t, s.Sync())
	e := s.engine
	e.mu.Lock()
	for len(e.beingCopied) > 0 || e.compactor.nextMerge(false) != nil || e.compactor.nextMerge(true) != nil {
		e.changed.Wait()
	}
	e.mu.Unlock()
	must(t, s.Sync())
}

func TestRunsStayFewAndDeadRowsGiveTheirSpaceBack(t *testing.T) {
	tune := testTuning()
	tune.flushBytes, tune.memtableLimit, tune.smallRun, tune.smallMerge = 8<<10, 8<<10, 1, 64<<10
	s, dir := openLoaded(t, newWorld(0), tune, 0)
	const rows = 8000
	for id := range rows {
		commit(t, s, insert(id, id))
	}
	settle(t, s)
	full, files := s.Stats(), len(runFiles(t, dir))
	if full["copy_flushes"] < 100 || full["copy_runs"] > 5 || files != int(full["copy_runs"]) {
		t.Fatalf("%d files for %v", files, full)
	}
	for id := range rows * 9 / 10 {
		commit(t, s, remove(id))
	}
	settle(t, s)
	if s.Stats()["copy_bytes"] > full["copy_bytes"]/5 {
		t.Fatalf("a tenth of the rows take %d bytes of %d", s.Stats()["copy_bytes"], full["copy_bytes"])
	}
	commit(t, s, row.Op{Kind: row.Truncate, Table: plainTable})
	settle(t, s)
	if len(runFiles(t, dir)) > 0 {
		t.Fatalf("a truncated table keeps %v", runFiles(t, dir))
	}
}

func TestTicksGoOnWhileTheDiskIsStuck(t *testing.T) {
	w, tune := newWorld(2), testTuning()
	tune.flushBytes = 1 << 10
	s, _ := openLoaded(t, w, tune, 500)
	s.engine.folder.Naming.Lock()
	w.advance(t, s, 300)
	w.checkStore(t, s)
	stats := s.Stats()
	s.engine.folder.Naming.Unlock()
	if stats["copy_flushes"] > 0 || stats["copy_waits"] > 0 {
		t.Fatal(stats)
	}
}

func TestAQuietCopyIsSavedWithoutBeingAsked(t *testing.T) {
	tune := testTuning()
	tune.flushEvery = 1
	s, _ := openLoaded(t, newWorld(0), tune, 0)
	commit(t, s)
	e := s.engine
	e.mu.Lock()
	defer e.mu.Unlock()
	for e.flusher.saved != 11 {
		e.changed.Wait()
	}
}

func TestReadsAllocateNothing(t *testing.T) {
	w, tune := newWorld(2), testTuning()
	tune.mergeRatio = 0
	tune.poison = false // which copies each row, and is on under the tag "invariants"
	s, _ := openLoaded(t, w, tune, 2000)
	w.advance(t, s, 20)
	settle(t, s) // allocations are counted for the whole process
	commit(t, s, insert(1, 1))
	snapshot, table := s.Snapshot(), w.origin.Epoch.Schema.Tables[plainTable]
	defer snapshot.Release()
	r, key := snapshot.Reader(), table.AppendKeySortKey(nil, plainKey(1))
	if n := testing.AllocsPerRun(20, func() {
		if _, ok := r.Get(table, key); !ok || countRows(r, table.Indexes[1], nil) == 0 {
			t.Error("found nothing")
		}
	}); n > 0 {
		t.Errorf("%v allocations", n)
	}
	must(t, r.Close())
}
