package store

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store/load"
	"github.com/levada-sync/levada/internal/store/localindex"
)

func testOrigin() Origin {
	column := func(name string, kind row.Kind) row.Column {
		return row.Column{Name: name, Type: row.Type{Kind: kind, Name: kind.String()}, Nullable: true}
	}
	index := func(order ...row.Sort) *row.Index { return &row.Index{Order: order} }
	partial := func(test string, values ...row.Cell) *row.Index {
		only := []row.Restriction{{Column: 1, Ranges: row.Ranges(test, values...)}}
		return &row.Index{Order: []row.Sort{{Column: 2, Desc: true}}, Only: only}
	}
	return Origin{Database: "db", Epoch: row.Epoch{ID: "epoch", Schema: row.NewSchema([]*row.Table{
		row.Ledger(),
		{
			Name: "plain", Key: []int{0},
			Columns: []row.Column{column("id", row.Int), column("owner", row.Int), column("body", row.Text)},
			Indexes: []*row.Index{
				index(row.Sort{Column: 1}, row.Sort{Column: 2, Desc: true}), partial("=", row.AppendInt(nil, 37)),
				index(row.Sort{Column: 2}), partial("is null"),
			},
		},
		{
			Name: "odd", Key: []int{2, 0},
			Columns: []row.Column{
				column("amount", row.Numeric), column("blob", row.Bytes),
				column("name", row.Text), column("ratio", row.Float),
			},
			Indexes: []*row.Index{
				index(row.Sort{Column: 1, Desc: true}), index(row.Sort{Column: 0, Desc: true}),
				index(row.Sort{Column: 3}),
			},
		},
	})}}
}

// model is what the copy should hold: for each table, rows by their primary sort key.
type model []map[string]Stored

func (m model) clone() model {
	c := make(model, len(m))
	for i := range m {
		c[i] = maps.Clone(m[i])
	}
	return c
}

// world makes random transactions, and keeps the model that they lead to.
type world struct {
	*rand.Rand
	origin  Origin
	rows    model
	version uint64
	spread  int  // how many values a column takes
	long    bool // some texts are longer than 64 KB
}

func newWorld(seed uint64) *world {
	w := &world{Rand: rand.New(rand.NewPCG(seed, 0)), origin: testOrigin(), rows: model{{}, {}, {}}, version: 10}
	w.spread, w.long = []int{6, 60, 2000}[seed%3], seed%5 == 4
	return w
}

// exactCounts is more samples than any test has rows, which makes every count exact.
const exactCounts = 1 << 20

// tuning draws settings under which a few hundred rows are spilled, flushed and merged many times.
func (w *world) tuning() tuning {
	flushBytes := 1 << (8 + w.IntN(11))
	return tuning{
		spillBytes: 1 << (14 + w.IntN(8)), flushEvery: time.Hour, spreadOver: flushBytes % 11,
		flushBytes: flushBytes, memtableLimit: flushBytes << w.IntN(8), mostCarried: flushBytes % 7 * 20,
		mergeRatio: int64(w.IntN(5)), smallRun: 1 << w.IntN(14), smallMerge: 1 << (10 + w.IntN(12)),
		trimEvery: 1 + uint64(flushBytes%3), countSamples: exactCounts, leastIndexBudget: 1 << 30,
		deterministic: w.IntN(4) == 0, largestRun: int64(max(flushBytes, 4<<10)) * 8, manifestMarks: flushBytes % 5 * 20,
	}
}

func (w *world) table() *row.Table { return w.origin.Epoch.Schema.Tables[1+w.IntN(2)] }

func (w *world) cell(t *row.Table, column int) row.Cell {
	if !slices.Contains(t.Key, column) && w.IntN(8) == 0 {
		return nil
	}
	n := w.IntN(w.spread) - w.spread/4
	switch t.Type(column).Kind {
	case row.Int:
		return row.AppendInt(nil, int64(n/(1+9*column))*37)
	case row.Float:
		return row.AppendFloat(nil, float64(n%5))
	case row.Numeric:
		return fmt.Appendf(nil, "%d.%s", n%20, "000"[w.IntN(3):])
	case row.Bytes:
		return row.Cell{0, byte(n), 0xff, 0}[:w.IntN(5)]
	}
	if w.long && w.IntN(400) == 0 {
		return row.Cell(strings.Repeat("long", 20000+n))
	}
	return fmt.Appendf(row.Cell{}, "%s%d", []string{"", "a start that many keys share "}[n&1], n/8)
}

func (w *world) row(t *row.Table) (r row.Row) {
	for column := range t.Columns {
		r = r.Append(w.cell(t, column))
	}
	return r
}

func primaryKey(t *row.Table, r row.Row) string { return string(t.Indexes[0].AppendSortKey(nil, r)) }

// op returns a valid operation, and applies it to the model.
func (w *world) op() row.Op {
	t := w.table()
	rows, next := w.rows[t.ID], w.row(t)
	if w.IntN(1500) == 0 {
		clear(rows)
		return row.Op{Kind: row.Truncate, Table: t.ID}
	}
	old, ok := rows[primaryKey(t, next)]
	if !ok {
		rows[primaryKey(t, next)] = Stored{next, w.version}
		return row.Op{Kind: row.Insert, Table: t.ID, Row: next}
	}
	delete(rows, primaryKey(t, next))
	op := row.Op{Kind: row.Update, Table: t.ID, Key: t.AppendKey(nil, old.Row)}
	if w.IntN(4) == 0 {
		op.Kind = row.Delete
		return op
	}
	if moved := w.row(t); w.IntN(4) == 0 && rows[primaryKey(t, moved)].Row == nil {
		next = moved
	}
	var filled row.Row
	for column := range t.Columns {
		sent, cell := next.Cell(column), next.Cell(column)
		if !slices.Contains(t.Key, column) && w.IntN(3) == 0 {
			sent, cell, op.Kept = nil, old.Row.Cell(column), append(op.Kept, column)
		}
		op.Row, filled = op.Row.Append(sent), filled.Append(cell)
	}
	if bytes.Equal(op.Key, t.AppendKey(nil, next)) {
		op.Key = nil
	}
	rows[primaryKey(t, filled)] = Stored{filled, w.version}
	return op
}

// transaction returns the pieces of the next transaction.
func (w *world) transaction() (pieces []row.Transaction) {
	w.version++
	for more := true; more; {
		more = w.IntN(8) == 0
		piece := row.Transaction{Version: w.version, More: more}
		for range w.IntN(20) {
			piece.Ops = append(piece.Ops, w.op())
		}
		pieces = append(pieces, piece)
	}
	return pieces
}

func (w *world) load(t testing.TB, s *Store, rows int) {
	t.Helper()
	loader, err := s.Load(w.origin, w.version)
	must(t, err)
	sinks := []*load.Sink{loader.Sink(), loader.Sink()}
	for range rows {
		table := w.table()
		if r := w.row(table); w.rows[table.ID][primaryKey(table, r)].Row == nil {
			w.rows[table.ID][primaryKey(table, r)] = Stored{r, w.version}
			must(t, sinks[w.IntN(2)].Add(table, r))
		}
	}
	must(t, sinks[0].Close())
	must(t, sinks[1].Close())
	must(t, loader.Commit(t.Context()))
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func sameStored(a, b Stored) bool { return a.Version == b.Version && bytes.Equal(a.Row, b.Row) }

// bound returns a key that a scan might start or end at: whole columns, a cut inside one, or just past either.
func (w *world) bound(x *row.Index, r row.Row) []byte {
	key := (&row.Index{Table: x.Table, Order: x.Order[:w.IntN(len(x.Order)+1)]}).AppendSortKey(nil, r)
	switch w.IntN(6) {
	case 0:
		return key[:w.IntN(len(key)+1)]
	case 1:
		return append(key, 0)
	case 2, 3:
		return append(key, 0xff)
	}
	return key
}

// compare reads a snapshot in every way, and returns the first difference from the model or the first failed read.
func (w *world) compare(snapshot Snapshot, want model) (difference, failure error) {
	r := snapshot.Reader()
	for _, t := range w.origin.Epoch.Schema.Tables[1:] {
		for range 30 {
			key := primaryKey(t, w.row(t))
			if got, ok := r.Get(t, []byte(key)); !sameStored(got, want[t.ID][key]) || ok != (got.Row != nil) {
				difference = fmt.Errorf("get %s %.40x: got %.40x, want %.40x", t.Name, key, got, want[t.ID][key])
			}
		}
		if err := w.compareSearches(r, t, want[t.ID]); err != nil {
			difference = err
		}
		for _, x := range r.Indexes(t) {
			if err := w.compareScans(r, x, want[t.ID]); err != nil {
				difference = err
			}
		}
	}
	return difference, r.Close()
}

func (w *world) compareScans(r Reader, x *row.Index, rows map[string]Stored) error {
	byKey := make(map[string]Stored, len(rows))
	for _, stored := range rows {
		if x.Has(stored.Row) {
			byKey[string(x.AppendSortKey(nil, stored.Row))] = stored
		}
	}
	keys := slices.Sorted(maps.Keys(byKey))
	low, high := []byte(nil), []byte{0xff}
	for range 12 {
		from, _ := slices.BinarySearch(keys, string(low))
		to, _ := slices.BinarySearch(keys, string(high))
		want, reverse := slices.Clone(keys[from:max(from, to)]), w.IntN(2) == 0
		if reverse {
			slices.Reverse(want)
		}
		first, last := x.EntryRange(low, high) // a count takes in the rows that tie with a bound which is cut
		from, _ = slices.BinarySearch(keys, string(first))
		to, _ = slices.BinarySearch(keys, string(last))
		if got := r.Count(x, low, high); got != max(to-from, 0) && slices.Contains(r.Indexes(x.Table), x) {
			return fmt.Errorf("index %d of %s, [%.40x, %.40x): counted %d rows of %d",
				x.Number, x.Table.Name, low, high, got, len(want))
		}
		Expect(r, x, []Range{{low, high}, {high, low}, {low, nil}}, reverse)
		cursor := r.Scan(x, low, high, reverse)
		for i, key := range append(want, "") {
			if got, ok := cursor.Next(); ok != (key != "") || !sameStored(got, byKey[key]) {
				cursor.Close()
				return fmt.Errorf("index %d of %s, [%.40x, %.40x), reverse %v, row %d: got %.40x, want %.40x",
					x.Number, x.Table.Name, low, high, reverse, i, got, byKey[key])
			}
		}
		cursor.Close()
		near := w.row(x.Table)
		low = w.bound(x, near)
		if w.IntN(3) == 0 {
			near = w.row(x.Table)
		}
		high = w.bound(x, near)
	}
	return nil
}

// compareSearches looks for pieces of some texts, in every column that has a trigram index.
func (w *world) compareSearches(r Reader, t *row.Table, rows map[string]Stored) error {
	for column := range 6 * len(t.Columns) {
		column %= len(t.Columns)
		var fragments [][]byte
		for range 1 + w.IntN(2) {
			if text := w.cell(t, column); t.Type(column).Kind == row.Text {
				text = text[w.IntN(len(text)+1):]
				fragments = append(fragments, bytes.ToUpper(text[:min(len(text), 2+w.IntN(30))]))
			}
		}
		cursor, estimate, ok := r.Search(t, column, fragments)
		if !ok {
			continue
		}
		defer cursor.Close()
		given := map[string]bool{}
		for got, ok := cursor.Next(); ok; got, ok = cursor.Next() {
			key := primaryKey(t, got.Row)
			if given[key] || !sameStored(got, rows[key]) {
				return fmt.Errorf("a search of %s for %q gave %.40x twice, or wrongly", t.Name, fragments, got)
			}
			given[key] = true
		}
		for key, stored := range rows {
			text := bytes.ToUpper(stored.Row.Cell(column))
			if !given[key] && !slices.ContainsFunc(fragments, func(f []byte) bool { return !bytes.Contains(text, f) }) {
				return fmt.Errorf("a search of %s for %q missed %.40x", t.Name, fragments, stored)
			}
		}
		if estimate != len(given) {
			return fmt.Errorf("a search of %s for %q gave %d rows, not %d", t.Name, fragments, len(given), estimate)
		}
	}
	return nil
}

// localSpecs draws some local indexes from a few, so that one set often shares some with the next.
func (w *world) localSpecs() (specs []IndexSpec) {
	for _, t := range w.origin.Epoch.Schema.Tables[1:] {
		last := len(t.Columns) - 1
		for _, spec := range []IndexSpec{
			{Order: []row.Sort{{Column: 1, Desc: true}, {Column: 2}}},
			{Order: []row.Sort{{Column: last, Desc: true}}},
			{Order: []row.Sort{{Column: 1}, {Column: last}}},
			{Order: []row.Sort{{Column: 0, Desc: true}}, Only: []row.Restriction{{Column: 1, Ranges: row.Ranges("is null")}}},
			{Order: []row.Sort{{Column: 2}}, Trigram: true},
			{Order: []row.Sort{{Column: last}}, Trigram: true},
		} {
			if spec.Table = t; w.IntN(3) > 0 {
				specs = append(specs, spec)
			}
		}
	}
	return specs
}

// awaitIndexes waits for the wanted indexes, and checks that a reader has exactly those that are said to be ready.
func awaitIndexes(t testing.TB, s *Store) {
	t.Helper()
	must(t, s.AwaitIndexes(t.Context()))
	snapshot, schema := s.Snapshot(), s.Origin().Epoch.Schema
	defer snapshot.Release()
	r := snapshot.Reader()
	for _, status := range s.IndexStatus() {
		local, has := localindex.Define(status.Spec, schema)
		if has && local.Trigram {
			_, _, has = r.Search(local.Index.Table, local.Index.Order[0].Column, [][]byte{[]byte("abc")})
		} else if has {
			has = slices.ContainsFunc(r.Indexes(local.Index.Table), local.Index.Same)
		}
		if has != (status.State == IndexReady || status.State == IndexProvided) {
			t.Fatalf("%s is %s, but whether a reader has it is %v", status.Spec, status.State, has)
		}
	}
	must(t, r.Close())
}

func (w *world) check(t testing.TB, snapshot Snapshot, want model) {
	t.Helper()
	difference, failure := w.compare(snapshot, want)
	must(t, failure)
	must(t, difference)
}

func (w *world) checkStore(t testing.TB, s *Store) {
	t.Helper()
	if s.State() != Whole || s.Version() != w.version {
		t.Fatalf("the copy is %v at %d (%v), want whole at %d", s.State(), s.Version(), s.Err(), w.version)
	}
	snapshot := s.Snapshot()
	defer snapshot.Release()
	w.check(t, snapshot, w.rows)
}

// follow applies a tick to a replica that knows rows by the bytes of their keys, as a client does.
func follow(t *testing.T, replica model, tick Tick) {
	t.Helper()
	seen := map[string]bool{}
	for _, c := range tick.Changes {
		some := c.New.Row
		if some == nil {
			some = c.Old.Row
		}
		key, rows := string(c.Table.AppendKey(nil, some)), replica[c.Table.ID]
		if seen[c.Table.Name+key] || slices.Contains(tick.Truncated, c.Table) || !sameStored(c.Old, rows[key]) {
			t.Fatalf("version %d has a wrong change of %s %.40x", tick.Version, c.Table.Name, key)
		}
		seen[c.Table.Name+key] = true
		rows[key] = c.New
		if c.New.Row == nil {
			delete(rows, key)
		}
	}
	r := tick.Snapshot.Reader()
	for _, table := range tick.Truncated {
		clear(replica[table.ID])
		cursor := r.Scan(table.Indexes[0], nil, []byte{0xff}, false)
		for stored, ok := cursor.Next(); ok; stored, ok = cursor.Next() {
			stored.Row = bytes.Clone(stored.Row)
			replica[table.ID][string(table.AppendKey(nil, stored.Row))] = stored
		}
		cursor.Close()
	}
	must(t, r.Close())
}

func (w *world) replica() model {
	replica := model{{}, {}, {}}
	for id, rows := range w.rows {
		for _, stored := range rows {
			replica[id][string(w.origin.Epoch.Schema.Tables[id].AppendKey(nil, stored.Row))] = stored
		}
	}
	return replica
}
