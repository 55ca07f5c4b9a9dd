package store

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store/folder"
	"github.com/levada-sync/levada/internal/sys/pager"
)

// changeAll commits an op for every so many ids, and saves the copy.
func changeAll(t *testing.T, s *Store, from, to, step int, op func(id int) row.Op) {
	var ops []row.Op
	for id := from; id < to; id += step {
		ops = append(ops, op(id))
	}
	commit(t, s, ops...)
	must(t, s.Sync())
}

func insertOwn(id int) row.Op { return insert(id, id) }

func plainRows(t *testing.T, s *Store) (rows int) {
	snapshot := s.Snapshot()
	defer snapshot.Release()
	r, table := snapshot.Reader(), s.Origin().Epoch.Schema.Tables[plainTable]
	rows = countRows(r, table.Indexes[0], nil)
	if other := countRows(r, table.Indexes[1], nil); other != rows {
		t.Fatalf("one index has %d rows, and another %d", rows, other)
	}
	must(t, r.Close())
	return rows
}

func sizeOf(t *testing.T, path string) int64 {
	info, err := os.Stat(path)
	must(t, err)
	return info.Size()
}

func TestNoMergeGrowsWithItsTable(t *testing.T) {
	const rows, step = 20_000, 200
	tune := testTuning()
	tune.smallRun, tune.smallMerge, tune.largestRun = 1, 16<<10, 64<<10
	s, dir := openLoaded(t, newWorld(0), tune, 0)
	for first := range rows / step {
		changeAll(t, s, first, rows, rows/step, insertOwn)
	}
	settle(t, s)
	full := s.Stats()
	for _, path := range runFiles(t, dir) {
		if size := sizeOf(t, path); size > tune.largestRun*5/4 { // a filter may double
			t.Errorf("a run has %d bytes", size)
		}
	}
	if runs := full["copy_runs"]; runs < 8 || runs > 2*full["copy_bytes"]/tune.largestRun+3 || plainRows(t, s) != rows {
		t.Fatal(full)
	}
	changeAll(t, s, 0, rows*9/10, 1, remove)
	settle(t, s)
	if left := s.Stats()["copy_bytes"]; left > full["copy_bytes"]/5 || plainRows(t, s) != rows/10 {
		t.Fatalf("a tenth of the rows take %d bytes of %d", left, full["copy_bytes"])
	}
}

func TestAFlushSavesOnlyTheNewDeaths(t *testing.T) {
	const rows, flushes = 32_000, 100
	tune := testTuning()
	tune.manifestMarks = 1 << 10
	s, dir := openLoaded(t, newWorld(0), tune, 0)
	changeAll(t, s, 0, rows, 1, insertOwn)
	var last folder.Run
	written, turns := 0, 0
	for i := range flushes {
		changeAll(t, s, i*4, rows, 400, remove)
		m, err := s.dir.Manifest(nil)
		must(t, err)
		if m.Runs[0].Filed.File != last.Filed.File {
			last.Filed.Seal.Size, turns = 0, turns+1
		}
		written, last = written+len(m.Runs[0].Latest)+int(m.Runs[0].Filed.Seal.Size-last.Filed.Seal.Size), m.Runs[0]
	}
	const dead, entries = rows / 4, 3 // of each row
	if written > 16*dead*entries || turns < 2 {
		t.Errorf("%d deaths took %d bytes, in %d turns of the files", dead, written, turns)
	}
	must(t, s.Close())
	s = reopened(t, dir)
	if left := plainRows(t, s); left != rows-dead {
		t.Fatalf("%d rows are alive", left)
	}
	must(t, s.Close())

	path := last.ID.MarksPath(s.dir.Path, last.Filed.File)
	must(t, os.Truncate(path, last.Filed.Seal.Size))
	for _, damage := range []func(){
		func() { flipBit(t, newWorld(0), path) }, func() { must(t, os.Truncate(path, 0)) }, func() { must(t, os.Remove(path)) },
	} {
		damage()
		s := reopened(t, dir)
		if s.State() != Damaged {
			t.Fatalf("the copy is %v", s.State())
		}
		must(t, s.Close())
	}
}

// afterPowerCut copies a folder as a power cut may leave it at worst: with noise for every byte that neither the manifest
// nor a side file's final name vouches for. It reports whether a run was being written.
func afterPowerCut(t *testing.T, f *folder.Folder) (dir string, torn bool) {
	f.Naming.Lock()
	defer f.Naming.Unlock()
	m, err := f.Manifest(nil)
	must(t, err)
	vouched := map[string]int64{}
	for _, r := range m.Runs {
		vouched[r.ID.Path(f.Path)], vouched[r.ID.MarksPath(f.Path, r.Filed.File)] = r.Seal.Size, r.Filed.Seal.Size
	}
	dir = t.TempDir()
	must(t, os.Mkdir(filepath.Join(dir, "copy"), 0o700))
	paths, _ := filepath.Glob(filepath.Join(f.Path, "*"))
	for _, path := range paths {
		content, err := os.ReadFile(path)
		if os.IsNotExist(err) {
			continue
		}
		if kind := filepath.Ext(path); kind != "" && kind != folder.SideSuffix {
			rand.Read(content[vouched[path]:])
			torn = torn || kind == folder.RunSuffix && vouched[path] == 0
		}
		must(t, os.WriteFile(filepath.Join(dir, "copy", filepath.Base(path)), content, 0o600))
	}
	return dir, torn
}

func TestAPowerCutInAMergeLeavesTheSavedVersion(t *testing.T) {
	w, tune := newWorld(2), testTuning()
	tune.mergeRatio, tune.manifestMarks = 0, 0
	s, _ := openLoaded(t, w, tune, crashRows)
	specs := w.localSpecs()
	s.Want(specs)
	awaitIndexes(t, s)
	for range 5 {
		w.advance(t, s, 3)
		settle(t, s)
		c := s.engine.compactor
		work, tick := c.claim(t.Context(), func() *compaction {
			return &compaction{inputs: slices.Clone(c.engine.current.layout.tables[plainTable].runs)}
		})
		must(t, c.merge(t.Context(), work.inputs, tick)) // which no manifest names yet
		dir, torn := afterPowerCut(t, s.engine.folder)
		if c.release(work); !torn {
			t.Fatal("the merge had been saved")
		}
		back := reopened(t, dir)
		back.Want(specs)
		awaitIndexes(t, back)
		w.checkStore(t, back)
	}
}

// waits counts a turn's waits for the disk.
type waits int

func (w *waits) StepAside() { *w++ }

func (*waits) Spend(time.Duration) bool { return true }

func TestColdReadsWaitForTheDiskTogether(t *testing.T) {
	const rows, owners, budget = 16_000, 100, 4 << 20
	tune := testTuning()
	tune.mergeRatio, tune.poison = 0, false
	s, dir := openLoaded(t, newWorld(0), tune, 0)
	for first := range 4 {
		changeAll(t, s, first, rows, 4, func(id int) row.Op {
			return row.Op{Kind: row.Insert, Table: plainTable, Row: plainRow(id, id/4%owners, strings.Repeat("x", 600))}
		})
	}
	must(t, s.Close())
	tune.pager = pager.New(budget)
	s, err := open(dir, tune)
	must(t, err)
	defer s.Close()
	s.engine.stopWorkers() // so that only these reads bring anything in
	snapshot := s.engine.snapshot()
	defer snapshot.Release()
	table, r := snapshot.layout.schema.Tables[plainTable], snapshot.Reader()
	var waited waits
	ReadFor(r, pager.Log, &waited)

	var ops []*row.Op
	for id := 0; id < rows; id += 161 {
		ops = append(ops, new(remove(id)))
	}
	(&finder{turn: r.(*reader).turn}).findAll(snapshot, ops, make([]lookup, len(ops)), new(atomic.Int64))
	for _, op := range ops {
		if _, ok := r.Get(table, table.AppendKeySortKey(nil, op.Key)); !ok {
			t.Fatal("a row is missing")
		}
	}
	if waited == 0 || int(waited) > len(ops)/4 {
		t.Errorf("a tick of %d rows waited %d times", len(ops), waited)
	}

	waited = 0
	owner := numberKey(nil, 7)
	cursor, seen := r.Scan(table.Indexes[1], owner, append(owner, 0xff), false), 0
	for _, ok := cursor.Next(); ok; _, ok = cursor.Next() {
		seen++
	}
	if cursor.Close(); seen != rows/owners || waited == 0 || int(waited) > seen/3 {
		t.Errorf("a scan of %d scattered rows waited %d times", seen, waited)
	}
	must(t, r.Close())

	if plainRows(t, s) != rows {
		t.Fatal("rows are missing")
	}
	tune.pager.Review()
	if stats := s.Stats(); stats["copy_cached_bytes"] > budget || stats["copy_bytes"] < 2*budget {
		t.Error(stats)
	}
}
