package store

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store/folder"
	"github.com/levada-sync/levada/internal/sys/invariants"
)

var plainTable, oddTable = uint32(1), uint32(2)

func plainRow(id, owner int, body string) row.Row {
	return plainKey(id).Append(row.AppendInt(nil, int64(owner))).Append(row.Cell(body))
}

func plainKey(id int) row.Row { return row.Row(nil).Append(row.AppendInt(nil, int64(id))) }

func insert(id, owner int) row.Op {
	return row.Op{Kind: row.Insert, Table: plainTable, Row: plainRow(id, owner, "body")}
}

func update(id, owner int) row.Op {
	return row.Op{Kind: row.Update, Table: plainTable, Row: plainRow(id, owner, "body")}
}

func remove(id int) row.Op { return row.Op{Kind: row.Delete, Table: plainTable, Key: plainKey(id)} }

func testTuning() tuning {
	tune := defaultTuning
	tune.durable, tune.flushEvery, tune.countSamples = false, time.Hour, exactCounts
	return tune
}

// openLoaded returns a store that a world has loaded, and its folder.
func openLoaded(t testing.TB, w *world, tune tuning, rows int) (*Store, string) {
	t.Helper()
	dir := t.TempDir()
	s, err := open(dir, tune)
	must(t, err)
	t.Cleanup(func() { _ = s.Close() }) // some tests have closed it
	w.load(t, s, rows)
	return s, dir
}

func commit(t testing.TB, s *Store, ops ...row.Op) Tick {
	t.Helper()
	tick, err := s.Apply([]row.Transaction{{Version: s.Version() + 1, Ops: ops}})
	must(t, err)
	tick.Snapshot.Release()
	return tick
}

func (w *world) advance(t testing.TB, s *Store, transactions int) {
	t.Helper()
	for range transactions {
		tick, err := s.Apply(w.transaction())
		must(t, err)
		tick.Snapshot.Release()
	}
}

func runFiles(t testing.TB, dir string) []string {
	paths, err := filepath.Glob(filepath.Join(dir, "copy", "*"+folder.RunSuffix))
	must(t, err)
	return paths
}

func TestAKeptValueSurvivesAChangeOfKey(t *testing.T) {
	s, _ := openLoaded(t, newWorld(0), testTuning(), 0)
	commit(t, s, insert(1, 5))
	must(t, s.Sync())
	sent := plainKey(2).Append(row.AppendInt(nil, 6)).Append(nil)
	tick := commit(t, s, row.Op{Kind: row.Update, Table: plainTable, Key: plainKey(1), Row: sent, Kept: []int{2}})
	if c := tick.Changes; len(c) != 2 || c[0].New.Row != nil || c[1].Old.Row != nil ||
		!sameStored(c[0].Old, Stored{plainRow(1, 5, "body"), 11}) ||
		!sameStored(c[1].New, Stored{plainRow(2, 6, "body"), 12}) {
		t.Fatalf("got %v, want a delete and an insert with the kept body", c)
	}
}

func TestAKeyWhoseBytesChangeIsADeleteAndAnInsert(t *testing.T) {
	s, _ := openLoaded(t, newWorld(0), testTuning(), 0)
	odd := func(amount string) row.Row {
		return row.Row(nil).Append(row.Cell(amount)).Append(nil).Append(row.Cell("name")).Append(nil)
	}
	commit(t, s, row.Op{Kind: row.Insert, Table: oddTable, Row: odd("1.0")})
	c := commit(t, s, row.Op{Kind: row.Update, Table: oddTable, Row: odd("1.00")}).Changes
	if len(c) != 2 || string(c[0].Old.Row) != string(odd("1.0")) || c[0].New.Row != nil || c[1].Old.Row != nil {
		t.Fatalf("got %v", c)
	}
}

func TestAChangeThatCannotBeIsDamage(t *testing.T) {
	for name, op := range map[string]row.Op{
		"update of a missing row": update(2, 0),
		"delete of a missing row": remove(2),
		"second insert":           insert(1, 0),
		"key moved onto another":  {Kind: row.Update, Table: plainTable, Key: plainKey(1), Row: plainRow(3, 0, "")},
		"unknown table":           {Kind: row.Truncate, Table: 3},
		"too few cells":           {Kind: row.Insert, Table: plainTable, Row: plainKey(9)},
		"integer of no bytes":     {Kind: row.Delete, Table: plainTable, Key: row.Row{1}},
	} {
		s, _ := openLoaded(t, newWorld(0), testTuning(), 0)
		commit(t, s, insert(1, 0))
		_, err := s.Apply([]row.Transaction{{Version: 20, Ops: []row.Op{insert(3, 0), op}}})
		if !errors.Is(err, ErrDamaged) || s.State() != Damaged {
			t.Errorf("%s: got %v and a %v copy", name, err, s.State())
		}
	}
}

func TestAnOldVersionIsRefusedAndHarmsNothing(t *testing.T) {
	w := newWorld(1)
	s, _ := openLoaded(t, w, testTuning(), 100)
	if _, err := s.Apply([]row.Transaction{{Version: w.version, Ops: []row.Op{insert(-1, 0)}}}); err == nil {
		t.Fatal("a version was applied twice")
	}
	w.checkStore(t, s)
}

func TestPiecesWithoutAVersionCountAsNewerThanTheVersionBefore(t *testing.T) {
	s, _ := openLoaded(t, newWorld(0), testTuning(), 0)
	tick, err := s.Apply([]row.Transaction{{More: true, Ops: []row.Op{insert(1, 0)}}})
	must(t, err)
	tick.Snapshot.Release()
	if got := tick.Changes[0].New.Version; got != 11 || s.Version() != 10 {
		t.Fatalf("the row has version %d and the copy %d, want 11 and 10", got, s.Version())
	}
}

func TestAnUnfinishedTransactionLeavesNothingBehind(t *testing.T) {
	for _, reopen := range []bool{false, true} {
		w, tune := newWorld(2), testTuning()
		tune.flushBytes, tune.memtableLimit = 4<<10, 8<<10
		s, dir := openLoaded(t, w, tune, 500)
		must(t, s.Sync())
		commit(t, s) // unsaved when the pieces begin
		w.version++
		before := w.rows.clone()
		for range 100 {
			tick, err := s.Apply([]row.Transaction{{More: true, Ops: []row.Op{w.op(), w.op(), w.op(), w.op()}}})
			must(t, err)
			tick.Snapshot.Release()
		}
		if flushes := s.Stats()["copy_flushes"]; flushes < 3 {
			t.Fatalf("the pieces were flushed %d times, so they were not larger than memory", flushes)
		}
		if reopen {
			must(t, s.Close())
			s = reopened(t, dir)
		} else {
			must(t, s.Rollback())
		}
		w.rows = before
		w.checkStore(t, s)
	}
}

func reopened(t testing.TB, dir string) *Store {
	t.Helper()
	s, err := open(dir, testTuning())
	must(t, err)
	t.Cleanup(func() { _ = s.Close() }) // some tests have closed it
	return s
}

func TestAFolderOpensOnlyOnce(t *testing.T) {
	s, dir := openLoaded(t, newWorld(0), testTuning(), 10)
	if _, err := Open(dir); !errors.Is(err, ErrLocked) {
		t.Fatalf("got %v", err)
	}
	must(t, s.Close())
	if origin := reopened(t, dir).Origin(); origin.Database != "db" || origin.Epoch.ID != "epoch" {
		t.Fatalf("the origin came back as %v", origin)
	}
}

func TestWipeTouchesOnlyTheCopyAndSparesSnapshots(t *testing.T) {
	w := newWorld(1)
	s, dir := openLoaded(t, w, testTuning(), 100)
	w.advance(t, s, 10)
	other := filepath.Join(dir, "other")
	must(t, os.WriteFile(other, nil, 0o600))
	snapshot := s.Snapshot()
	defer snapshot.Release()
	must(t, s.Wipe())
	if _, err := os.Stat(other); err != nil || s.State() != Empty || len(runFiles(t, dir)) > 0 {
		t.Fatalf("the copy is %v with files %v, and the other file: %v", s.State(), runFiles(t, dir), err)
	}
	w.check(t, snapshot, w.rows)
}

func TestALoadWithARepeatedKeyFailsAndLeavesNothing(t *testing.T) {
	w := newWorld(0)
	s, dir := openLoaded(t, w, testTuning(), 10)
	loader, err := s.Load(w.origin, 1)
	must(t, err)
	for owner := range 2 {
		sink := loader.Sink()
		must(t, sink.Add(w.origin.Epoch.Schema.Tables[plainTable], plainRow(1, owner, "")))
		must(t, sink.Close())
	}
	if err := loader.Commit(t.Context()); err == nil || s.State() != Empty || len(runFiles(t, dir)) > 0 {
		t.Fatalf("got %v, a %v copy and files %v", err, s.State(), runFiles(t, dir))
	}
}

func TestAVolatileReaderSpoilsItsRows(t *testing.T) {
	s, err := OpenVolatile(t.TempDir())
	must(t, err)
	defer s.Close()
	w := newWorld(0)
	w.load(t, s, 0)
	commit(t, s, insert(1, 1))
	snapshot, table := s.Snapshot(), w.origin.Epoch.Schema.Tables[plainTable]
	defer snapshot.Release()
	for range 2 {
		r := snapshot.Reader()
		got, _ := r.Get(table, table.AppendKeySortKey(nil, plainKey(1)))
		right := string(got.Row) == string(plainRow(1, 1, "body"))
		must(t, r.Close())
		if !right || got.Row[0] != 0 && got.Row[0] != invariants.PoisonByte {
			t.Fatalf("right before Close: %v; after it: %x", right, got.Row)
		}
	}
}
