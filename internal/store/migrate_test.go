package store

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store/localindex"
)

// alter returns the next schema, in which a table has gained or lost a column or an index, and has the model follow.
func (w *world) alter() row.Op {
	was := w.origin.Epoch.Schema
	draft := was.Clone()
	draft.Number++
	t := draft.Tables[1+w.IntN(2)]
	last := len(t.Columns) - 1
	switch choice := w.IntN(4); {
	case choice == 0:
		t.Columns = append(t.Columns, row.Column{
			Name: fmt.Sprint("c", draft.Number), ID: 100 + draft.Number, Type: row.Type{Kind: row.Text},
			Nullable: true, Missing: []row.Cell{nil, {}, row.Cell("old")}[w.IntN(3)],
		})
	case choice == 1 && last > 2:
		t.Columns = t.Columns[:last]
		t.Indexes = slices.DeleteFunc(t.Indexes, func(x *row.Index) bool { return x.Order[0].Column == last })
	case choice == 2 && len(t.Indexes) > 1:
		t.Indexes = slices.Delete(t.Indexes, 1, 2)
	default:
		t.Indexes = append(t.Indexes, &row.Index{Order: []row.Sort{{Column: w.IntN(last + 1), Desc: w.IntN(2) == 0}}})
	}
	w.origin.Epoch.Schema = draft.Clone()
	w.rows[t.ID] = recast(w.rows[t.ID], was.Tables[t.ID], t)
	return row.Op{Kind: row.Migrate, Row: draft.Text()}
}

func recast(rows map[string]Stored, from, to *row.Table) map[string]Stored {
	out := map[string]Stored{}
	for key, stored := range rows {
		var cells row.Row
		for _, c := range to.Columns {
			if i := from.Column(c.Name); i >= 0 {
				c.Missing = stored.Row.Cell(i)
			}
			cells = cells.Append(c.Missing)
		}
		out[key] = Stored{cells, stored.Version}
	}
	return out
}

func applyAll(t *testing.T, s *Store, transactions []row.Transaction, see func(Tick)) {
	t.Helper()
	for rest := transactions; len(rest) > 0; {
		var next []row.Transaction
		next, rest = Cut(rest)
		tick, err := s.Apply(next)
		must(t, err)
		see(tick)
		tick.Snapshot.Release()
	}
}

// checkUnder reads the copy by the tables of a schema, and by those of their indexes that it says are built.
func (w *world) checkUnder(t *testing.T, s *Store, schema *row.Schema) {
	t.Helper()
	snapshot := s.Snapshot()
	defer snapshot.Release()
	r := snapshot.Reader()
	for _, table := range schema.Tables[1:] {
		want := recast(w.rows[table.ID], w.origin.Epoch.Schema.Tables[table.ID], table)
		for key, stored := range want {
			if got, _ := r.Get(table, []byte(key)); !sameStored(got, stored) {
				t.Fatalf("%s under schema %d: got %.40x, want %.40x", table.Name, schema.Number, got, stored)
			}
		}
		must(t, w.compareSearches(r, table, want))
		for _, x := range r.Indexes(table) {
			must(t, w.compareScans(r, x, want))
		}
	}
	must(t, r.Close())
}

// checkLocalsUnder scans the local indexes that a reader of an earlier schema is offered.
func (w *world) checkLocalsUnder(t *testing.T, s *Store, schema *row.Schema) {
	t.Helper()
	snapshot := s.Snapshot()
	defer snapshot.Release()
	r := snapshot.Reader()
	for _, table := range schema.Tables[1:] {
		now := w.origin.Epoch.Schema.Tables[table.ID]
		if slices.ContainsFunc(table.Columns, func(c row.Column) bool { return now.Column(c.Name) < 0 }) {
			continue // the cells of a dropped column linger in older runs, and only a SchemaAdapter makes them consistent
		}
		want := recast(w.rows[table.ID], now, table)
		must(t, w.compareSearches(r, table, want))
		for _, x := range r.Indexes(table) {
			if x.Number >= localindex.FirstNumber {
				must(t, w.compareScans(r, x, want))
			}
		}
	}
	must(t, r.Close())
}

func TestMigrationsInTheMiddleOfTransactionsMatchTheModel(t *testing.T) {
	for seed := range *seeds / 3 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w, dir := newWorld(seed), t.TempDir()
			w.long = false
			s, err := open(dir, w.tuning())
			must(t, err)
			w.load(t, s, 1000)
			for range 12 {
				if w.IntN(2) == 0 {
					s.Want(w.localSpecs())
				}
				if w.IntN(2) == 0 {
					awaitIndexes(t, s)
				}
				before := s.Origin().Epoch.Schema
				runMigration(t, w, s)
				w.checkLocalsUnder(t, s, before)
				awaitIndexes(t, s)
				switch w.IntN(4) {
				case 0:
					var checkpoint bytes.Buffer
					must(t, s.Checkpoint(t.Context(), &checkpoint))
					must(t, s.Restore(&checkpoint, acceptAny))
				case 1:
					must(t, s.Close())
					s, err = open(dir, w.tuning())
					must(t, err)
				}
				w.checkUnder(t, s, s.Origin().Epoch.Schema)
			}
			for unbuilt := true; unbuilt || s.Stats()["copy_outdated_bytes"] > 0; {
				applyAll(t, s, w.transaction(), func(Tick) {})
				w.maybePrune(t, s, func(Tick) {})
				unbuilt = slices.ContainsFunc(s.Origin().Epoch.Schema.Tables, func(t *row.Table) bool {
					return slices.ContainsFunc(t.Indexes, func(x *row.Index) bool { return x.Unbuilt })
				})
			}
			w.checkStore(t, s)
			must(t, s.Close())
		})
	}
}

// runMigration also follows it under the schema before, for as long as a SchemaAdapter can. The changes must then add up to
// what the last snapshot has, to the byte, and that to the model in the columns that are left.
func runMigration(t *testing.T, w *world, s *Store) {
	own, snapshot, replica := s.Origin().Epoch.Schema, s.Snapshot(), w.replica()
	transactions := append(w.transaction(), w.transaction()...)
	for range 1 + w.IntN(3) {
		last := &transactions[len(transactions)-1]
		last.Ops = append(last.Ops, w.alter(), w.op())
		transactions = append(transactions, w.transaction()...)
	}
	former := NewSchemaAdapter(own)
	defer former.Close()
	applyAll(t, s, transactions, func(tick Tick) {
		tick.Snapshot.Retain()
		tick, _, err := former.Translate(tick, snapshot)
		must(t, err)
		tick.Changes = slices.DeleteFunc(slices.Clone(tick.Changes), func(c Change) bool { return !own.Has(c.Table) })
		tick.Truncated = slices.DeleteFunc(slices.Clone(tick.Truncated), func(t *row.Table) bool { return !own.Has(t) })
		follow(t, replica, tick)
		snapshot.Release()
		snapshot = tick.Snapshot
	})
	defer snapshot.Release()
	r, left := snapshot.Reader(), former.Left(own)
	for id := 1; id < len(own.Tables); id++ {
		table, now := own.Tables[id], w.origin.Epoch.Schema.Tables[id]
		if left.Tables[id].Hidden {
			continue
		}
		for key, want := range w.rows[id] {
			got, _ := r.Get(table, []byte(key))
			if !sameStored(got, replica[id][string(table.AppendKey(nil, got.Row))]) {
				t.Fatalf("the snapshot has %.40x, which the changes did not lead to", got)
			}
			for i, c := range left.Tables[id].Columns {
				if c.Name != "" && !bytes.Equal(got.Row.Cell(i), want.Row.Cell(now.Column(c.Name))) {
					t.Fatalf("%s is %.40x in %.40x", c.Name, got.Row.Cell(i), want)
				}
			}
		}
	}
	must(t, r.Close())
}

func TestAHiddenTableIsFilledAndThenTakesTheOthersPlace(t *testing.T) {
	w := newWorld(1)
	s, err := open(t.TempDir(), w.tuning())
	must(t, err)
	defer s.Close()
	w.load(t, s, 0)
	next := func(change func(*row.Schema)) row.Op {
		draft := s.Origin().Epoch.Schema.Clone()
		draft.Number++
		change(draft)
		return row.Op{Kind: row.Migrate, Row: draft.Text()}
	}
	commit := func(ops ...row.Op) {
		w.version++
		applyAll(t, s, []row.Transaction{{Version: w.version, Ops: ops}}, func(tick Tick) {
			if len(tick.Changes) > 0 {
				t.Fatalf("a change of a hidden table was shown: %v", tick.Changes)
			}
		})
	}
	cells := func(id int64, body row.Cell) row.Row {
		return row.Row{}.Append(row.AppendInt(nil, id)).Append(nil).Append(body)
	}
	commit(next(func(s *row.Schema) {
		twin := *s.Tables[1]
		twin.ID, twin.Birth, twin.Hidden = 3, 7, true
		s.Tables = append(s.Tables, &twin)
	}),
		row.Op{Kind: row.Update, Table: 3, Row: cells(1, nil), Kept: []int{2}},
		row.Op{Kind: row.Update, Table: 3, Row: cells(2, row.Cell("whole"))},
		row.Op{Kind: row.Delete, Table: 3, Key: row.Row{}.Append(row.AppendInt(nil, 9))})
	commit(row.Op{Kind: row.Backfill, Table: 3, Row: cells(2, row.Cell("whole"))},
		row.Op{Kind: row.Backfill, Table: 3, Row: cells(3, row.Cell("large"))},
		row.Op{Kind: row.Update, Table: 3, Row: cells(3, nil), Kept: []int{2}})
	plain := w.origin.Epoch.Schema.Tables[1]
	for _, r := range []row.Row{cells(2, row.Cell("whole")), cells(3, row.Cell("large"))} {
		w.rows[1][primaryKey(plain, r)] = Stored{r, w.version}
	}
	commit(next(func(s *row.Schema) {
		s.Tables[3].ID, s.Tables[3].Hidden = 1, false
		s.Tables[1], s.Tables = s.Tables[3], s.Tables[:3]
	}))
	w.checkStore(t, s)
	must(t, s.Rollback())
	w.checkStore(t, s)
}

// Its run stays in the layout. Were it free before the rewriter said so, a merge could claim it and have that claim
// given up under it, and with it the account of the rows that die meanwhile.
func TestARewriteThatIsOvertakenKeepsItsClaim(t *testing.T) {
	w := newWorld(1)
	s, err := open(t.TempDir(), defaultTuning)
	must(t, err)
	defer s.Close()
	w.load(t, s, 20)
	e, err := s.whole()
	must(t, err)
	e.mu.Lock()
	input, tick := e.current.layout.tables[1].runs[0], e.current.tick
	e.beingCopied[input.Run] = new([]uint64)
	e.mu.Unlock()

	passed := s.Origin().Epoch.Schema.Clone().Tables[1]
	passed.Indexes = append(passed.Indexes, &row.Index{Order: []row.Sort{{Column: 2, Desc: true}, {Column: 1}}})
	passed.Complete()
	must(t, e.compactor.rewrite(t.Context(), input, passed, tick))
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.current.layout.having(input.Run) == nil || e.beingCopied[input.Run] == nil {
		t.Error("the run was replaced, or anybody can claim it")
	}
}

func TestAMigrationIsNoHeartbeat(t *testing.T) {
	w := newWorld(1)
	s, err := open(t.TempDir(), w.tuning())
	must(t, err)
	defer s.Close()
	w.load(t, s, 10)
	origin, beat := time.Unix(1, 0), time.Unix(2, 0)
	for _, want := range []time.Time{{}, beat} {
		commits := []row.Transaction{{Version: s.Version() + 1, Time: origin, Ops: []row.Op{w.alter()}}}
		if !want.IsZero() {
			commits = append(commits, row.Transaction{Version: s.Version() + 2, Time: beat})
		}
		commits = append(commits, row.Transaction{Version: s.Version() + 3, Time: origin, NoHeartbeat: true})
		applyAll(t, s, commits, func(tick Tick) {
			if !tick.Heartbeat.Equal(want) {
				t.Errorf("the tick's heartbeat is at %v, want %v", tick.Heartbeat, want)
			}
		})
	}
}
