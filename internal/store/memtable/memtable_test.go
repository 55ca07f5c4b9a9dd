package memtable

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store/filter"
)

func newTable(t *testing.T) (*Arena, *Table) {
	a, err := NewArena(16 << 20)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(a.Close)
	return a, a.NewTable(row.NewSchema([]*row.Table{row.Ledger(), {
		Key: []int{0}, Columns: []row.Column{{Type: row.Type{Kind: row.Int}}, {Type: row.Type{Kind: row.Bytes}}},
		Indexes: []*row.Index{{Order: []row.Sort{{Column: 1}}}},
	}}).Tables[1], nil)
}

func TestAHotRowLeavesNoTrailForScans(t *testing.T) {
	a, table := newTable(t)
	const ticks, lag = 10_000, 3
	for tick := uint64(1); tick <= ticks; tick++ {
		cells := row.Row(nil).Append(row.Cell{1}).Append(row.AppendInt(nil, int64(tick)))
		a.UnlinkDead(max(tick, lag) - lag)
		if at, ok := table.Find(table.table.Indexes[0].AppendSortKey(nil, cells), filter.Any, tick); ok {
			table.MarkDead(at, tick)
		}
		table.Insert(cells, tick, tick)
		a.Finish()
	}
	for _, l := range table.lists {
		nodes := 0
		for node := a.next(l.head, 0); node != 0; node = a.next(node, 0) {
			nodes++
		}
		if nodes != lag+1 {
			t.Errorf("%d nodes, want one for each of %d snapshots", nodes, lag+1)
		}
	}
}

func TestNeedIsNeverTooLittle(t *testing.T) {
	a, table := newTable(t)
	for size := range 2000 {
		cells := row.Row(nil).Append(row.AppendInt(nil, int64(size))).Append(row.Cell(strings.Repeat("\x00", size)))
		before := a.Used()
		table.Insert(cells, 1, 1)
		a.Finish()
		if a.Used()-before > Need(table.table, nil, cells) {
			t.Fatalf("%d zeroes took %d bytes, not %d", size, a.Used()-before, Need(table.table, nil, cells))
		}
	}
}

// In human order one character can take 22 times its bytes in a key.
func TestNeedIsEnoughForTextInHumanOrder(t *testing.T) {
	for _, fold := range []row.Fold{"", row.FoldFull} {
		a, _ := newTable(t)
		text := row.Type{Kind: row.Text, Collated: true, Fold: fold}
		table := a.NewTable(row.NewSchema([]*row.Table{row.Ledger(), {
			Key: []int{0}, Columns: []row.Column{{Type: row.Type{Kind: row.Int}}, {Type: text}},
			Indexes: []*row.Index{{Order: []row.Sort{{Column: 1}}}, {Order: []row.Sort{{Column: 1, Desc: true}}}},
		}}).Tables[1], nil)
		for i, piece := range []string{"", "aA", "İ", "Я", "中", "각", "\ufdfa", "😀"} {
			for _, times := range []int{1, 300, 5000} {
				cells := row.Row(nil).Append(row.AppendInt(nil, int64(10*times+i))).Append(row.Cell(strings.Repeat(piece, times)))
				before := a.Used()
				table.Insert(cells, 1, 1)
				a.Finish()
				if took := a.Used() - before; took > table.Need(cells) {
					t.Errorf("%d times %q took %d bytes, not %d", times, piece, took, table.Need(cells))
				}
			}
		}
	}
}

// Ticks of all sizes take turns, so that rows are linked one by one, and merged into lists that are empty, sparse and dense.
func TestEveryLevelOfAListStaysInOrder(t *testing.T) {
	a, table := newTable(t)
	random, rows := rand.New(rand.NewPCG(1, 2)), 0
	for tick, size := range []int{100, 3, 5000, 40, 200, 1, 20_000, 33, 1000} {
		for range size {
			id := row.AppendInt(nil, int64(random.IntN(1000)<<20+rows))
			table.Insert(row.Row(nil).Append(id).Append(fmt.Append(nil, "a long start in common ", random.IntN(50))), 1, uint64(tick))
			rows++
		}
		a.Finish()
		for number, l := range table.lists {
			for level := range levels {
				var last []byte
				nodes := 0
				for node := a.next(l.head, level); node != 0; node, nodes = a.next(node, level), nodes+1 {
					if bytes.Compare(last, a.keyOf(node)) >= 0 {
						t.Fatalf("after %d rows, level %d of list %d is out of order", rows, level, number)
					}
					last = a.keyOf(node)
				}
				if share := rows >> (2 * level); nodes < share || nodes > share+min(level, 1) {
					t.Fatalf("of %d rows, level %d of list %d has %d", rows, level, number, nodes)
				}
			}
		}
	}
}
