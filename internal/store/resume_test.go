package store

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/levada-sync/levada/internal/row"
)

func TestALoadGoesOnAfterAnyInterruption(t *testing.T) {
	skipped := 0
	for seed := range uint64(12) {
		w := newWorld(3*seed + 2)
		w.long = false
		tune := w.tuning()
		tune.spillBytes, tune.largestRun = 16<<10, 128<<10
		s, _ := openLoaded(t, w, tune, 0)
		must(t, s.Wipe())
		table, pieces := w.origin.Epoch.Schema.Tables[plainTable], make([][]row.Row, 30)
		for id := range 3000 {
			r, piece := plainRow(id, id%7, fmt.Sprintf("%100d", id)), w.IntN(len(pieces))
			pieces[piece], w.rows[table.ID][primaryKey(table, r)] = append(pieces[piece], r), Stored{r, w.version}
		}
		for try, until := range []int{10, 20, len(pieces)} {
			w.origin.Horizon = uint64(5 + try)
			loader, err := s.Resume(w.origin, w.version)
			must(t, err)
			sink := loader.Sink()
			for i, rows := range pieces[:until] {
				if loader.Has(table, fmt.Sprint(i)) {
					skipped++
					continue
				}
				for _, r := range rows {
					must(t, sink.Add(table, r))
				}
				sink.Done(table, fmt.Sprint(i))
			}
			if until == len(pieces) {
				must(t, sink.Close())
				buildOneRun(t, loader)
			}
			if loader.Suspend(); try == 1 && seed%3 > 0 { // a power cut takes the end of a file
				files, _ := filepath.Glob(filepath.Join(s.dir, loadFolder, "*"))
				info, err := os.Stat(files[seed%2])
				must(t, err)
				must(t, os.Truncate(files[seed%2], info.Size()*9/10))
			}
		}
		unfinished := s.Unfinished()
		built := unfinished.steps[len(unfinished.steps)-1].Built
		loader, err := s.Finish(unfinished)
		must(t, err)
		if _, err := os.Stat(built.ID.path(s.dir)); err != nil || !unfinished.Read {
			t.Fatalf("seed %d: its run gave %v, and it has all its rows: %v", seed, err, unfinished.Read)
		}
		must(t, loader.Commit(t.Context()))
		if w.origin = s.Origin(); !w.origin.Draft || w.origin.Horizon != 5 {
			t.Errorf("seed %d: the origin is %+v", seed, w.origin)
		}
		snapshot := s.Snapshot()
		w.check(t, snapshot, w.rows)
		snapshot.Release()
	}
	if skipped < 12*20 {
		t.Errorf("only %d pieces were kept", skipped)
	}
}

// buildOneRun goes as far as a Commit that is killed after its first task.
func buildOneRun(t *testing.T, l *Loader) {
	must(t, l.plan())
	if len(l.tasks) < 2 {
		t.Fatal("no task would be left")
	}
	r, err := l.runOf(t.Context(), 0)
	must(t, err)
	r.Close()
}

func TestALoadMakesOneRunOfATableThatFits(t *testing.T) {
	w := newWorld(2)
	tune := w.tuning()
	tune.spillBytes, tune.largestRun, tune.leastRunLimit = 16<<10, 1<<30, defaultTuning.leastRunLimit
	s, _ := openLoaded(t, w, tune, 0)
	loader, err := s.Load(w.origin, w.version)
	must(t, err)
	sink := loader.Sink()
	for id := range 3000 {
		must(t, sink.Add(w.origin.Epoch.Schema.Tables[plainTable], plainRow(id, id%7, fmt.Sprintf("%100d", id))))
	}
	must(t, sink.Close())
	must(t, loader.Commit(t.Context()))
	if len(loader.tasks) != 1 {
		t.Errorf("it made %d", len(loader.tasks))
	}
}
