package store

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store/folder"
)

func sideFiles(t testing.TB, dir string) []string {
	paths, err := filepath.Glob(filepath.Join(dir, "copy", "*"+folder.SideSuffix))
	must(t, err)
	return paths
}

// plainSpecs returns an ordered index and a trigram index that the table "plain" does not have of its own.
func plainSpecs(w *world) []IndexSpec {
	plain := w.origin.Epoch.Schema.Tables[plainTable]
	return []IndexSpec{
		{Table: plain, Order: []row.Sort{{Column: 1, Desc: true}}},
		{Table: plain, Order: []row.Sort{{Column: 2}}, Trigram: true},
	}
}

func localsIn(snapshot Snapshot, t *row.Table) []*row.Index {
	r := snapshot.Reader()
	defer r.Close()
	return r.Indexes(t)[len(t.Indexes):]
}

func checkStates(t *testing.T, s *Store, want ...IndexState) {
	t.Helper()
	awaitIndexes(t, s)
	got := s.IndexStatus()
	if !slices.EqualFunc(got, want, func(status IndexStatus, state IndexState) bool { return status.State == state }) {
		t.Fatalf("got %v, want %v", got, want)
	}
}

func TestALocalIndexComesAndGoesWithoutDisturbingOlderSnapshots(t *testing.T) {
	w := newWorld(2)
	s, dir := openLoaded(t, w, testTuning(), 1000)
	plain := w.origin.Epoch.Schema.Tables[plainTable]
	w.advance(t, s, 20)
	before := s.Snapshot()
	defer before.Release()

	s.Want(append(plainSpecs(w),
		IndexSpec{Table: plain, Order: []row.Sort{{Column: 2}}},
		IndexSpec{Table: plain, Order: []row.Sort{{Column: 1}}, Trigram: true},
		plainSpecs(w)[0]))
	checkStates(t, s, IndexReady, IndexReady, IndexProvided, IndexInvalid, IndexReady)
	built, builtRows := s.Snapshot(), w.rows.clone()
	defer built.Release()
	if len(localsIn(before, plain)) != 0 || len(localsIn(built, plain)) != 1 {
		t.Fatalf("the snapshots have %v and %v", localsIn(before, plain), localsIn(built, plain))
	}
	x := localsIn(built, plain)[0]

	for range 10 { // flushes and merges must never take the index away, even for a moment
		w.advance(t, s, 20)
		must(t, s.Sync())
		now := s.Snapshot()
		if !slices.Equal(localsIn(now, plain), []*row.Index{x}) {
			t.Fatalf("the local indexes have become %v", localsIn(now, plain))
		}
		now.Release()
	}
	w.checkStore(t, s)
	settle(t, s)
	if files, scans := sideFiles(t, dir), s.Stats()["copy_unindexed_scans"]; scans > 0 ||
		len(files) != 2*len(s.engine.current.layout.tables[plainTable].runs) {
		t.Fatalf("%d scans lacked their index, and the side files are %v", scans, files)
	}

	s.Want(nil)
	s.engine.indexer.reconcile(true)
	dropped := s.Snapshot()
	defer dropped.Release()
	if len(localsIn(dropped, plain)) > 0 || len(sideFiles(t, dir)) > 0 {
		t.Fatalf("%v and %v are left", localsIn(dropped, plain), sideFiles(t, dir))
	}
	w.check(t, built, builtRows)
	r := dropped.Reader()
	must(t, errors.Join(w.compareScans(r, x, w.rows[plainTable]), r.Close()))
}

func TestLocalIndexesStayWithinTheirBudget(t *testing.T) {
	w, tune := newWorld(2), testTuning()
	tune.leastIndexBudget = 0
	s, _ := openLoaded(t, w, tune, 3000)
	plain := w.origin.Epoch.Schema.Tables[plainTable]
	large := func(desc bool) IndexSpec {
		return IndexSpec{Table: plain, Order: []row.Sort{{Column: 1, Desc: true}, {Column: 2, Desc: desc}}}
	}
	small := IndexSpec{Table: plain, Only: []row.Restriction{{Column: 2, Ranges: row.Ranges("is null")}}}
	s.Want([]IndexSpec{large(false), large(true), small})
	checkStates(t, s, IndexReady, IndexReady, IndexReady)

	budget := s.IndexStatus()[0].Bytes * 19 / 10
	s.LimitIndexes(float64(budget) / float64(s.Stats()["copy_bytes"]))
	checkStates(t, s, IndexReady, IndexOverBudget, IndexReady)
	s.Want([]IndexSpec{large(true), large(false), small})
	checkStates(t, s, IndexReady, IndexOverBudget, IndexReady)
	if used := s.Stats()["copy_index_bytes"]; used > budget || used != s.IndexStatus()[0].Bytes+s.IndexStatus()[2].Bytes {
		t.Fatalf("%v take %d bytes of %d", s.IndexStatus(), used, budget)
	}
	s.LimitIndexes(0)
	checkStates(t, s, IndexOverBudget, IndexOverBudget, IndexOverBudget)
}

func TestSideFilesAreKeptOverARestartUnlessTheyAreDamaged(t *testing.T) {
	w := newWorld(2)
	s, dir := openLoaded(t, w, testTuning(), 600)
	s.Want(plainSpecs(w))
	awaitIndexes(t, s)
	w.advance(t, s, 3)
	settle(t, s)
	must(t, s.Close())
	paths := sideFiles(t, dir)
	for round := range 24 {
		victim, other := paths[round%len(paths)], paths[(round+1)%len(paths)]
		spared, err := os.Open(other) // while it is open, no new file can have its inode
		must(t, err)
		switch round / 2 {
		case 0:
			must(t, os.Remove(victim))
		case 1, 2:
			must(t, os.Truncate(victim, int64(w.IntN(100))))
		case 3:
			content, err := os.ReadFile(other)
			must(t, errors.Join(err, os.WriteFile(victim, content, 0o600)))
		default:
			flipBit(t, w, victim)
		}
		s, err := open(dir, testTuning())
		must(t, err)
		s.Want(plainSpecs(w))
		checkStates(t, s, IndexReady, IndexReady)
		w.checkStore(t, s)
		was, _ := spared.Stat()
		if now, err := os.Stat(other); err != nil || !os.SameFile(was, now) {
			t.Fatalf("a good side file was built again (%v)", err)
		}
		must(t, errors.Join(s.Close(), spared.Close()))
	}
}

func TestDamageToASideFileWhileOpenNeverGivesAWrongRow(t *testing.T) {
	w := newWorld(2)
	s, dir := openLoaded(t, w, testTuning(), 200)
	s.Want(plainSpecs(w))
	awaitIndexes(t, s)
	snapshot := s.Snapshot()
	defer snapshot.Release()
	for _, path := range sideFiles(t, dir) {
		found := 0
		for range 150 {
			undo := flipBit(t, w, path)
			if difference, failure := w.compare(snapshot, w.rows); errors.Is(failure, ErrDamaged) {
				found++
			} else if difference != nil || failure != nil {
				t.Fatal(difference, failure)
			}
			undo()
		}
		if found == 0 {
			t.Errorf("no read met the damage to %s", path)
		}
	}
}

func TestTicksGoOnWhileAnIndexIsBuilt(t *testing.T) {
	w := newWorld(2)
	s, _ := openLoaded(t, w, testTuning(), 1000)
	s.Want(plainSpecs(w)[:1])
	awaitIndexes(t, s)
	// The side file is built again here, with a pace that applies transactions, so that its rows die under the builder.
	table := s.engine.current.layout.tables[plainTable]
	input, local := table.runs[0], table.locals[0]
	input.retain()
	defer input.release()
	must(t, os.Remove(input.id.SidePath(s.dir.Path, local.ID)))
	side, err := s.engine.buildSide(input, local, 1, func() error { w.advance(t, s, 5); return nil })
	must(t, err)
	s.engine.mu.Lock()
	input.detachUnwanted(nil)
	input.attach(side)
	s.engine.publish(s.engine.current.layout.clone(), s.engine.current.tick)
	died := input.Dead()
	s.engine.mu.Unlock()
	if w.checkStore(t, s); died == 0 {
		t.Fatal("no row died")
	}
}

func TestAViewCannotGoOnInTheOrderOfADroppedColumn(t *testing.T) {
	w := newWorld(2)
	w.origin.Epoch.Schema.Tables[plainTable].Indexes = w.origin.Epoch.Schema.Tables[plainTable].Indexes[:1]
	for _, indexed := range []bool{false, true} {
		s, _ := openLoaded(t, w, testTuning(), 0)
		own := s.Origin().Epoch.Schema
		if indexed {
			s.Want([]IndexSpec{{Table: own.Tables[plainTable], Order: []row.Sort{{Column: 1}, {Column: 2}}}})
			awaitIndexes(t, s)
		}
		before, next, former := s.Snapshot(), own.Clone(), NewSchemaAdapter(own)
		next.Number, next.Tables[plainTable].Columns = 1, next.Tables[plainTable].Columns[:2]
		tick, err := s.Apply([]row.Transaction{{Version: 99, Ops: []row.Op{{Kind: row.Migrate, Row: next.Text()}}}})
		must(t, err)
		tick, _, err = former.Translate(tick, before)
		must(t, err)
		if hidden := former.Left(own).Tables[plainTable].Hidden; hidden != indexed {
			t.Errorf("with an index %v, the table is hidden %v", indexed, hidden)
		}
		tick.Snapshot.Release()
		before.Release()
		former.Close()
	}
}

func TestASearchAllowsForThePaddingOfAFixedWidthColumn(t *testing.T) {
	w := newWorld(0)
	plain := w.origin.Epoch.Schema.Tables[plainTable]
	plain.Columns[2].Type.Width = 10
	s, _ := openLoaded(t, w, testTuning(), 0)
	s.Want(plainSpecs(w))
	awaitIndexes(t, s)
	commit(t, s, insert(1, 1))
	snapshot := s.Snapshot()
	defer snapshot.Release()
	r := snapshot.Reader()
	if _, estimate, _ := r.Search(plain, 2, [][]byte{[]byte("body  ")}); estimate != 1 {
		t.Errorf("%d rows were found", estimate)
	}
	must(t, r.Close())
}

func TestATableOfLittleButTextHasRoomForItsTrigramIndex(t *testing.T) {
	tune := testTuning()
	tune.leastIndexBudget = 0
	w := newWorld(0)
	plain := w.origin.Epoch.Schema.Tables[plainTable]
	plain.Indexes = plain.Indexes[:1]
	s, _ := openLoaded(t, w, tune, 0)
	var ops []row.Op
	for id := range 500 {
		ops = append(ops, row.Op{Kind: row.Insert, Table: plainTable, Row: plainRow(id, id, strings.Repeat("some words ", 50))})
	}
	commit(t, s, ops...)
	must(t, s.Sync())
	s.Want(plainSpecs(w)[1:])
	checkStates(t, s, IndexReady)
}
