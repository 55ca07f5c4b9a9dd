package patch

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/levada-sync/levada/internal/ivm/rows"
	"github.com/levada-sync/levada/internal/store/storetest"
	"github.com/levada-sync/levada/protocol"
)

// versions returns a set for each of the values that one row has in turn.
func versions(table *rows.Table, values ...[]byte) (sets []rows.Set) {
	for i, value := range values {
		r := table.Intern(schema.Tables[1], storetest.IntRow(1).Append(value), uint64(i+1))
		set, _ := table.Apply(rows.Set{}, []rows.Member{{Count: 1, Row: r}})
		sets = append(sets, set)
	}
	return sets
}

func TestAnEditStartsFromWhatEachClientHasAndIsWorkedOutOnce(t *testing.T) {
	table, text := rows.NewTable(rows.Hasher{}), bytes.Repeat([]byte("token "), 200)
	defer table.Close()
	sets := versions(table, text[:20], bytes.ToUpper(bytes.ReplaceAll(text, []byte(" "), nil)), text[:1000], text[:1100], text)
	latest, m := sets[4:], Maker{}
	for client := range 100 {
		had := sets[client%4:][:1]
		m.Edits = client%5 > 0
		p := &protocol.Patch{Digest: union(had).digest()}
		moved := m.Diff(p, between(had, latest))
		// The first version is too short to edit, and the second has nothing in common with the latest.
		if edited := m.Edits && client%4 >= 2; (p.EditCount == 1) != edited || len(p.Edits) > 220 {
			t.Fatalf("client %d got %d edits of %d bytes", client, p.EditCount, len(p.Edits))
		}
		if err := p.Expand(func(id uint32, key []byte) []byte { return union(had)[item{id, string(key)}].Cells() }); err != nil {
			t.Fatal(err)
		}
		check(t, fmt.Sprint("client ", client), p, moved, union(had), union(latest), nil)
	}
	if n := table.Comparisons(); n != 3 {
		t.Errorf("three pairs of versions took %d comparisons", n)
	}
}

// BenchmarkAppend makes the patch for five more bytes in a row of some length.
func BenchmarkAppend(b *testing.B) {
	for _, size := range []int{60, 300, 4500, 1 << 20} {
		for _, edits := range []bool{false, true} {
			b.Run(fmt.Sprintf("%d bytes, edits %v", size, edits), func(b *testing.B) {
				table, text := rows.NewTable(rows.Hasher{}), make([]byte, size+5)
				defer table.Close()
				both := versions(table, text[:size], text)
				m, sets, frame := Maker{Edits: edits}, between(both[:1], both[1:]), []byte{}
				for b.Loop() {
					var p protocol.Patch
					m.Diff(&p, sets)
					frame = p.Append(frame[:0])
				}
				b.ReportMetric(float64(len(frame)), "B/patch")
			})
		}
	}
}
