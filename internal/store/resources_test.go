package store

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store/load"
)

// loadTables begins a load of so many tables, each with some rows of a kilobyte.
func loadTables(t *testing.T, tune tuning, tables, rows int) (*Store, *load.Loader) {
	all := []*row.Table{row.Ledger()}
	for i := range tables {
		all = append(all, &row.Table{Name: fmt.Sprint("t", i), Key: []int{0}, Columns: []row.Column{
			{Name: "id", Type: row.Type{Kind: row.Int}}, {Name: "body", Type: row.Type{Kind: row.Bytes}},
		}})
	}
	schema := row.NewSchema(all)
	s, err := open(t.TempDir(), tune)
	must(t, err)
	t.Cleanup(func() { _ = s.Close() })
	loader, err := s.Load(Origin{Database: "db", Epoch: row.Epoch{ID: "epoch", Schema: schema}}, 1)
	must(t, err)
	sink := loader.Sink()
	for _, table := range schema.Tables[1:] {
		for id := range rows {
			must(t, sink.Add(table, kilobyteRow(id)))
		}
	}
	must(t, sink.Close())
	return s, loader
}

func kilobyteRow(id int) row.Row { return plainKey(id).Append(bytes.Repeat([]byte{'x'}, 1000)) }

func openFilesIn(t *testing.T, dir string) (n int) {
	entries, err := os.ReadDir("/proc/self/fd")
	if err != nil {
		t.Skip("this system does not list open files")
	}
	for _, entry := range entries {
		if path, _ := os.Readlink("/proc/self/fd/" + entry.Name()); strings.HasPrefix(path, dir) {
			n++
		}
	}
	return n
}

func TestOpenFilesDoNotGrowWithTheTables(t *testing.T) {
	const tables, few = 50, 5
	s, loader := loadTables(t, testTuning(), tables, 1)
	if n := openFilesIn(t, s.dir.Path); n > few {
		t.Errorf("a load has %d files open", n)
	}
	must(t, loader.Commit(t.Context()))
	meanwhile := sync.OnceFunc(func() {
		if n := openFilesIn(t, s.dir.Path); n > few {
			t.Errorf("a checkpoint has %d files open", n)
		}
		for id := range uint32(tables) {
			commit(t, s, row.Op{Kind: row.Truncate, Table: 1 + id})
		}
		must(t, s.Sync())
	})
	must(t, reopened(t, t.TempDir()).Fetch(connectTo(t, s, func([]byte) { meanwhile() }), nil, acceptAny))
}

func TestAFlushOfManyTablesKeepsFewLayouts(t *testing.T) {
	const tables = 50
	tune := testTuning()
	tune.mergeRatio = 0
	s, loader := loadTables(t, tune, tables, 0)
	must(t, loader.Commit(t.Context()))
	for id := range uint32(tables) {
		commit(t, s, row.Op{Kind: row.Insert, Table: 1 + id, Row: kilobyteRow(1)})
	}
	must(t, s.Sync())
	s.engine.mu.Lock()
	defer s.engine.mu.Unlock()
	if kept := max(len(s.engine.maybeRetained), len(s.engine.arenaReaders)); kept > tables/5 {
		t.Errorf("%d snapshots are kept", kept)
	}
}

// A merge needs room for its result beside all the runs, so the largest run shows how much that can be.
func TestUpdatesKeepACopyWithinTwiceItsSize(t *testing.T) {
	const rows = 3000
	tune := testTuning()
	tune.smallRun, tune.leastRunLimit = 1, 1
	s, loader := loadTables(t, tune, 1, rows)
	must(t, loader.Commit(t.Context()))
	size, random := s.Stats()["copy_bytes"], rand.New(rand.NewPCG(1, 2))
	for range 120 {
		changeAll(t, s, 0, rows/30, 1, func(int) row.Op {
			return row.Op{Kind: row.Update, Table: 1, Row: kilobyteRow(random.IntN(rows))}
		})
		settle(t, s)
		var all, largest int64
		snapshot := s.engine.snapshot()
		for _, r := range snapshot.layout.tables[1].runs {
			all, largest = all+r.Size(), max(largest, r.Size())
		}
		if snapshot.Release(); all+largest > 2*size {
			t.Fatalf("a copy of %d bytes takes %d, and a merge needs %d more", size, all, largest)
		}
	}
}

func TestAFewLongRowsGiveTheirSpaceBackAcrossRestarts(t *testing.T) {
	const rows, long = 1000, 10
	s, dir := openLoaded(t, newWorld(0), testTuning(), 0)
	changeAll(t, s, 0, rows, 1, func(id int) row.Op {
		if id < long {
			return row.Op{Kind: row.Insert, Table: plainTable, Row: plainRow(id, id, strings.Repeat("x", 100_000))}
		}
		return insertOwn(id)
	})
	full := s.Stats()["copy_bytes"]
	for id := range long {
		commit(t, s, remove(id))
		settle(t, s)
		must(t, s.Close())
		s = reopened(t, dir)
	}
	if left := s.Stats()["copy_bytes"]; left > full/3 {
		t.Errorf("the short rows take %d bytes of %d", left, full)
	}
}

func TestOnAShortDiskATickWaitsForTheMergesThatFit(t *testing.T) {
	for room, merges := range map[int64]bool{500_000: false, 2_000_000: true, 1 << 40: false} {
		s, loader := loadTables(t, testTuning(), 1, 1000)
		must(t, loader.Commit(t.Context()))
		s.engine.folder.Free = func() (int64, error) { return room, nil }
		before := s.Stats()["copy_bytes"]
		changeAll(t, s, 0, 250, 1, func(id int) row.Op { return row.Op{Kind: row.Delete, Table: 1, Key: plainKey(id)} })
		if commit(t, s); (s.Stats()["copy_bytes"] < before) != merges {
			t.Errorf("with room for %d bytes, merging is %v", room, !merges)
		}
	}
}

// Each look at a short disk wakes the large merges, in case one of them now fits.
func TestAMergeThatDoesNotFitIsNotTriedAgainAtEachLookAtTheDisk(t *testing.T) {
	const looks = 200
	tune := testTuning()
	tune.smallMerge = 1
	s, loader := loadTables(t, tune, 1, 1000)
	must(t, loader.Commit(t.Context()))
	var room, asked atomic.Int64
	room.Store(100_000)
	s.engine.folder.Free = func() (int64, error) { asked.Add(1); return room.Load(), nil }
	before := s.Stats()["copy_bytes"]
	changeAll(t, s, 0, 500, 1, func(id int) row.Op { return row.Op{Kind: row.Delete, Table: 1, Key: plainKey(id)} })
	look := func() {
		s.engine.compactor.reviewRoom()
		commit(t, s) // which waits for the merges
	}
	asked.Store(0)
	for range looks {
		look()
	}
	if tries := asked.Load() - looks; tries > looks/4 {
		t.Errorf("the merge was tried %d times", tries)
	}
	room.Store(2_000_000)
	if look(); s.Stats()["copy_bytes"] >= before {
		t.Error("the merge was not made as soon as it fitted")
	}
}
