package store

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/row"
)

// openTransaction is a stage, with the locks that Postgres would give it.
type openTransaction struct {
	stage *Stage
	locks map[lock]bool
}

// lock is that of a row, or with no key that of a whole table.
type lock struct {
	table uint32
	key   string
}

func (w *world) locksOf(ops []row.Op) map[lock]bool {
	locks := map[lock]bool{}
	for _, op := range ops {
		t := w.origin.Epoch.Schema.Tables[op.Table]
		if op.Key != nil {
			locks[lock{op.Table, string(t.AppendKeySortKey(nil, op.Key))}] = true
		}
		if op.Row != nil {
			locks[lock{op.Table, primaryKey(t, op.Row)}] = true
		}
		if op.Kind == row.Truncate {
			locks[lock{table: op.Table}] = true
		}
	}
	return locks
}

func conflict(a, b map[lock]bool) bool {
	for x := range a {
		for y := range b {
			if x.table == y.table && (x.key == y.key || x.key == "" || y.key == "") {
				return true
			}
		}
	}
	return false
}

// unblockedOps makes ops that wait for no open transaction but their own. The model gets them, under a version.
func (w *world) unblockedOps(open []*openTransaction, own *openTransaction, version uint64) (ops []row.Op) {
	before, was := w.rows.clone(), w.version
	w.version = version
	for range 1 + w.IntN(12) {
		ops = append(ops, w.op())
	}
	if t := w.table(); w.IntN(150) == 0 {
		clear(w.rows[t.ID])
		ops = slices.Insert(ops, len(ops), row.Op{Kind: row.Truncate, Table: t.ID})
	}
	w.version = was
	if slices.ContainsFunc(open, func(o *openTransaction) bool { return o != own && conflict(o.locks, w.locksOf(ops)) }) {
		w.rows = before
		return nil
	}
	return ops
}

// copyLocked gives one model the locked rows of another. Those that are uncommitted get a version.
func copyLocked(to, from model, locks map[lock]bool, version uint64) {
	put := func(table uint32, key string) {
		stored, ok := from[table][key]
		if stored.Version == uncommitted {
			stored.Version = version
		}
		if to[table][key] = stored; !ok {
			delete(to[table], key)
		}
	}
	for l := range locks {
		if l.key != "" {
			put(l.table, l.key)
			continue
		}
		for _, key := range slices.Concat(slices.Collect(maps.Keys(to[l.table])), slices.Collect(maps.Keys(from[l.table]))) {
			put(l.table, key)
		}
	}
}

const uncommitted = math.MaxUint64

// Stages open, grow, commit and abort among small commits, flushes, merges and changes of the local indexes.
func TestRandomStagesMatchTheModel(t *testing.T) {
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w, dir := newWorld(seed), t.TempDir()
			w.spread = []int{60, 2000, 500}[seed%3]
			tune := w.tuning()
			tune.mostListed, tune.mostListedBytes = 1<<(4+w.IntN(8)), 1<<(12+w.IntN(10))
			s, err := open(dir, tune)
			must(t, err)
			w.load(t, s, w.IntN(3)*700)
			for range 2 {
				s.Want(w.localSpecs())
				runStages(t, w, s)
				must(t, s.Close())
				s, err = open(dir, tune)
				must(t, err)
				w.checkStore(t, s)
			}
			must(t, s.Close())
		})
	}
}

func runStages(t *testing.T, w *world, s *Store) {
	var open []*openTransaction
	committed, replica, held, heldRows := w.rows.clone(), w.replica(), s.Snapshot(), w.rows.clone()
	commit := func(tick Tick, err error, locks map[lock]bool) {
		must(t, err)
		w.version++
		copyLocked(committed, w.rows, locks, w.version)
		copyLocked(w.rows, committed, locks, 0)
		follow(t, replica, tick)
		tick.Snapshot.Release()
	}
	for step := 0; step < 400 || len(open) > 0; step++ {
		if len(open) == 0 || step < 400 && len(open) < 3 && w.IntN(30) == 0 {
			stage, err := s.Stage()
			must(t, err)
			open = append(open, &openTransaction{stage, map[lock]bool{}})
		}
		switch o, what := open[w.IntN(len(open))], w.IntN(100); {
		case what < 60:
			ops := w.unblockedOps(open, o, uncommitted)
			maps.Copy(o.locks, w.locksOf(ops))
			must(t, o.stage.Add(ops))
		case what < 94:
			ops := w.unblockedOps(open, nil, uncommitted)
			tick, err := s.Apply([]row.Transaction{{Version: w.version + 1, Ops: ops}})
			commit(tick, err, w.locksOf(ops))
		case what < 96:
			s.Want(w.localSpecs())
		default:
			if what < 99 {
				tick, err := o.stage.Commit(w.version+1, time.Now())
				commit(tick, err, o.locks)
			}
			o.stage.Close()
			copyLocked(w.rows, committed, o.locks, 0)
			open = slices.DeleteFunc(open, func(x *openTransaction) bool { return x == o })
			w.check(t, held, heldRows)
			held.Release()
			held, heldRows = s.Snapshot(), committed.clone()
		}
	}
	held.Release()
	awaitIndexes(t, s)
	w.checkStore(t, s)
	for id, want := range w.replica() {
		if !maps.EqualFunc(replica[id], want, sameStored) {
			t.Fatalf("the ticks' changes do not add up to table %d", id)
		}
	}
}

// stageFixture is a copy with the rows 0 to 999 of the table plain.
type stageFixture struct {
	*world
	*Store
	plain *row.Table
}

func newStageFixture(t *testing.T) stageFixture {
	w, tune := newWorld(1), defaultTuning
	tune.durable, tune.flushBytes, tune.mostListed, tune.countSamples = false, 16<<10, 100, exactCounts
	s, err := open(t.TempDir(), tune)
	must(t, err)
	t.Cleanup(func() { must(t, s.Close()) })
	w.load(t, s, 0)
	f := stageFixture{w, s, w.origin.Epoch.Schema.Tables[1]}
	f.commit(t, f.ops(row.Insert, 0, 1000, "first"))
	must(t, s.Sync())
	return f
}

func (f stageFixture) ops(kind row.OpKind, from, to int, body string) (ops []row.Op) {
	for id := from; id < to; id++ {
		cells := row.Row{}.Append(row.AppendInt(nil, int64(id))).Append(nil).Append(row.Cell(body))
		ops = append(ops, row.Op{Kind: kind, Table: f.plain.ID, Row: cells})
	}
	return ops
}

func (f stageFixture) commit(t *testing.T, ops []row.Op) {
	tick, err := f.Apply([]row.Transaction{{Version: f.version + 1, Ops: ops}})
	must(t, err)
	tick.Snapshot.Release()
	f.committed(ops)
}

func (f stageFixture) committed(ops []row.Op) {
	f.version++
	for _, op := range ops {
		f.rows[op.Table][primaryKey(f.plain, op.Row)] = Stored{op.Row, f.version}
	}
}

func (f stageFixture) stage(t *testing.T, ops []row.Op) *Stage {
	stage, err := f.Stage()
	must(t, err)
	for piece := range slices.Chunk(ops, 50) {
		must(t, stage.Add(piece))
	}
	return stage
}

// A rollback to a savepoint gives up row locks before the stage hears of it.
func TestAStageWhoseRowAnotherHasChangedIsUnfit(t *testing.T) {
	for _, flushed := range []bool{false, true} {
		f := newStageFixture(t)
		f.commit(t, f.ops(row.Update, 0, 10, "in the memtable"))
		for _, id := range []int{5, 500} {
			stage := f.stage(t, f.ops(row.Update, 0, 1000, "staged"))
			f.commit(t, f.ops(row.Update, id, id+1, "other"))
			if flushed {
				must(t, f.Sync())
			}
			if _, err := stage.Commit(f.version+1, time.Now()); !errors.Is(err, ErrUnfit) || errors.Is(err, ErrDamaged) {
				t.Fatalf("the commit gave %v", err)
			}
			stage.Close()
			f.checkStore(t, f.Store)
		}
	}
}

func TestAStageThatDoesNotFitLeavesTheCopyWhole(t *testing.T) {
	f := newStageFixture(t)
	stage := f.stage(t, nil)
	defer stage.Close()
	if err := stage.Add(f.ops(row.Insert, 999, 1001, "twice")); !errors.Is(err, ErrUnfit) || errors.Is(err, ErrDamaged) ||
		strings.Contains(err.Error(), "damaged") {
		t.Fatalf("the piece gave %v", err)
	}
	f.checkStore(t, f.Store)
}

func TestAStageIsInNoCheckpointAndLeavesNoFile(t *testing.T) {
	f := newStageFixture(t)
	files := func() []string { names, _ := filepath.Glob(f.dir + "/*" + runSuffix); return names }
	before := files()
	stage := f.stage(t, f.ops(row.Update, 0, 1000, "staged"))
	if len(files()) <= len(before) {
		t.Error("the stage is all in memory")
	}
	var checkpoint bytes.Buffer
	must(t, f.Checkpoint(t.Context(), &checkpoint))
	other, err := OpenVolatile(t.TempDir())
	must(t, err)
	defer other.Close()
	must(t, other.Restore(&checkpoint, func(Origin, uint64) error { return nil }))
	snapshot := other.Snapshot()
	defer snapshot.Release()
	f.check(t, snapshot, f.rows)
	stage.Close()
	if after := files(); !slices.Equal(after, before) {
		t.Errorf("the runs were %v, and are %v", before, after)
	}
}

func TestAStageLeavesTheDiskRoomForTheCopy(t *testing.T) {
	f := newStageFixture(t)
	f.engine.folder.flushRoom = 1 << 60
	stage := f.stage(t, nil)
	defer stage.Close()
	if err := stage.Add(f.ops(row.Update, 0, 1000, "staged")); !errors.Is(err, ErrUnfit) {
		t.Fatalf("the piece gave %v", err)
	}
	f.commit(t, f.ops(row.Update, 0, 1000, "applied"))
	f.checkStore(t, f.Store)
}

func TestATickListsAStagesSmallTablesAndOnlyNamesItsLargeOne(t *testing.T) {
	f := newStageFixture(t)
	odd := f.world.origin.Epoch.Schema.Tables[2]
	one, many := row.Op{Kind: row.Insert, Table: odd.ID, Row: f.row(odd)}, f.ops(row.Update, 0, 1000, "staged")
	stage := f.stage(t, append([]row.Op{one}, many...))
	defer stage.Close()
	tick, err := stage.Commit(f.version+1, time.Now())
	must(t, err)
	defer tick.Snapshot.Release()
	if len(tick.Changes) != 1 || tick.Changes[0].Table != odd || !slices.Equal(tick.Truncated, []*row.Table{f.plain}) {
		t.Errorf("the tick has %d changes, and %d tables in which anything may have changed", len(tick.Changes), len(tick.Truncated))
	}
}

func TestAStageOutlastsOnlyTheMigrationsOfOtherTables(t *testing.T) {
	for table, fits := range map[int]bool{1: false, 2: true} {
		f := newStageFixture(t)
		ops := f.ops(row.Update, 0, 1000, "staged")
		stage := f.stage(t, ops)
		draft := f.Origin().Epoch.Schema.Clone()
		draft.Number++
		draft.Tables[table].Indexes = draft.Tables[table].Indexes[:2]
		f.version++
		tick, err := f.Apply([]row.Transaction{{Version: f.version, Ops: []row.Op{{Kind: row.Migrate, Row: draft.Text()}}}})
		must(t, err)
		tick.Snapshot.Release()
		f.world.origin = f.Origin()
		if tick, err = stage.Commit(f.version+1, time.Now()); fits {
			must(t, err)
			tick.Snapshot.Release()
			f.committed(ops)
		} else if !errors.Is(err, ErrUnfit) {
			t.Errorf("the commit gave %v", err)
		}
		stage.Close()
		f.checkStore(t, f.Store)
	}
}
