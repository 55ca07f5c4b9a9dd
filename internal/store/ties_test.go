package store

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/sys/pager"
)

func openCollated(t *testing.T) (*world, *Store, *row.Table) {
	w := newWorld(0)
	plain := w.origin.Epoch.Schema.Tables[plainTable]
	plain.Columns[2].Type.Collated = true
	s, _ := openLoaded(t, w, testTuning(), 0)
	s.Want([]IndexSpec{{Table: plain, Order: []row.Sort{{Column: 2, Desc: true}, {Column: 1}}}})
	awaitIndexes(t, s)
	return w, s, plain
}

func TestRowsWhoseKeysAreCutComeInTheirExactOrder(t *testing.T) {
	w, s, plain := openCollated(t)
	var rows []row.Row
	for layer := range 3 { // the last stays in the memtable
		must(t, s.Sync())
		var ops []row.Op
		for i := range 40 {
			text := strings.Repeat("x", row.CutKeyLen-10+w.IntN(12))
			if w.IntN(2) == 0 {
				text = []string{"e", "é", "E"}[w.IntN(3)] + strings.Repeat("\ufdfa", 100)
			}
			rows = append(rows, plainRow(3*i+layer, w.IntN(2), text+[]string{"", "a", "B", "c"}[w.IntN(4)]))
			ops = append(ops, row.Op{Kind: row.Insert, Table: plainTable, Row: rows[len(rows)-1]})
		}
		for range 5 * layer {
			ops, rows = append(ops, row.Op{Kind: row.Delete, Table: plainTable, Key: plain.AppendKey(nil, rows[0])}), rows[1:]
		}
		commit(t, s, ops...)
	}
	awaitIndexes(t, s)
	snapshot := s.Snapshot()
	defer snapshot.Release()
	r, worker := snapshot.Reader(), new(countingWorker)
	ReadFor(r, pager.Query, worker)
	for _, x := range r.Indexes(plain) {
		keyOf := func(cells row.Row) []byte { return x.AppendSortKey(nil, cells) }
		slices.SortFunc(rows, func(a, b row.Row) int { return bytes.Compare(keyOf(a), keyOf(b)) })
		low, high := []byte(nil), pastAll
		for try := range 40 {
			want := slices.DeleteFunc(slices.Clone(rows), func(cells row.Row) bool {
				key := keyOf(cells)
				return !x.Has(cells) || bytes.Compare(key, low) < 0 || bytes.Compare(key, high) >= 0
			})
			if try%2 == 1 {
				slices.Reverse(want)
			}
			var got []row.Row
			scan := r.Scan(x, low, high, try%2 == 1)
			for found, ok := scan.Next(); ok; found, ok = scan.Next() {
				got = append(got, found.Row)
			}
			if scan.Close(); !slices.EqualFunc(got, want, func(a, b row.Row) bool { return bytes.Equal(a, b) }) {
				t.Fatalf("scan %d of index %d gave %d rows that are not the %d wanted", try, x.Number, len(got), len(want))
			}
			low, high = w.bound(x, rows[w.IntN(len(rows))]), w.bound(x, rows[w.IntN(len(rows))])
		}
	}
	if must(t, r.Close()); worker.pauses < len(rows) {
		t.Errorf("sorting ties gave other tasks %d chances to run", worker.pauses)
	}
}

type countingWorker struct{ pauses int }

func (*countingWorker) StepAside() {}

func (w *countingWorker) Spend(time.Duration) bool {
	w.pauses++
	return true
}

func TestAnIndexOfLongTextsIsFarSmallerThanTheyAre(t *testing.T) {
	_, s, _ := openCollated(t)
	text := strings.Repeat("\ufdfa", 100_000)
	for id := range 4 {
		commit(t, s, row.Op{Kind: row.Insert, Table: plainTable, Row: plainRow(id, 0, fmt.Sprint(id, text))})
	}
	must(t, s.Sync())
	var checkpoint bytes.Buffer
	must(t, s.Checkpoint(t.Context(), &checkpoint))
	if checkpoint.Len() > 5*len(text) {
		t.Errorf("four texts of %d bytes take %d with their indexes", len(text), checkpoint.Len())
	}
}
