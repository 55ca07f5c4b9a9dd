package store

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/levada-sync/levada/internal/row"
)

func TestASiftedScanGivesEveryCandidateInOrderAndFewOtherRows(t *testing.T) {
	w := newWorld(0)
	plain := w.origin.Epoch.Schema.Tables[plainTable]
	s, _ := openLoaded(t, w, testTuning(), 0)
	s.Want(plainSpecs(w))
	awaitIndexes(t, s)
	const rows, layers = 6000, 4
	for layer := range layers { // the last stays in the memtable
		must(t, s.Sync())
		var ops []row.Op
		for id := layer; id < rows && (layer < layers-1 || id < 200); id += layers {
			text := fmt.Sprint("only some hay, number ", id)
			if id%37 == 0 && (id < 1000 || id > 4000) {
				text = "a needle in the hay"
			}
			ops = append(ops, row.Op{Kind: row.Insert, Table: plainTable, Row: plainRow(id, id*7919%rows, text)})
		}
		commit(t, s, ops...)
	}
	snapshot := s.Snapshot()
	defer snapshot.Release()
	r := snapshot.Reader()
	needles := func(c Cursor) (found []string, given int) {
		defer c.Close()
		for stored, ok := c.Next(); ok; stored, ok = c.Next() {
			if given++; bytes.Contains(stored.Row.Cell(2), []byte("needle")) {
				found = append(found, string(stored.Row))
			}
		}
		return found, given
	}
	for _, x := range r.Indexes(plain) { // the primary one, one of Postgres's, and a local one
		if x.Only != nil { // it has none of these rows
			continue
		}
		for _, reverse := range []bool{false, true} {
			want, all := needles(r.Scan(x, nil, pastAll, reverse))
			candidates, _, _ := r.Search(plain, 2, [][]byte{[]byte("needle")})
			sieve, scan := NewSieve(candidates), r.Scan(x, nil, pastAll, reverse)
			sieve.Sift(scan)
			got, given := needles(scan)
			if len(want) == 0 || !slices.Equal(got, want) || given+sieve.Passed != all || given > all/10 || given < all/(mostPassed.Value()+1) {
				t.Errorf("index %d gives %d of %d needles in %d of %d rows, and passes over %d",
					x.Number, len(got), len(want), given, all, sieve.Passed)
			}
		}
	}
	must(t, r.Close())
}
