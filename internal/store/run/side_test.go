package run

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store/filter"
	"github.com/levada-sync/levada/internal/store/trigram"
	"github.com/levada-sync/levada/internal/sys/pager"
)

var texts = row.NewSchema([]*row.Table{row.Ledger(), {
	Name: "texts", Key: []int{0}, Columns: []row.Column{{Type: row.Type{Kind: row.Int}}, {Type: row.Type{Kind: row.Text}}},
}}).Tables[1]

// writeTexts returns a run in which row 12 has the text "item <12>", and a side file of it that several workers built.
func writeTexts(t *testing.T, rows int, local Local, p *pager.Pager) (*Run, *Side) {
	spec := specIn(t.TempDir())
	spec.Table, spec.Largest, spec.Pager = texts, true, p
	r, err := Write(spec, func(w *Writer) (err error) {
		for id := 0; id < rows && err == nil; id++ {
			_, err = w.AddRow(keyOf(0, id), rowOf(id).Append(fmt.Appendf(nil, "item <%d>", id)), 7)
		}
		return err
	})
	must(t, err)
	t.Cleanup(r.Close)
	side, err := r.BuildSide(SideSpec{Local: local, Path: filepath.Join(t.TempDir(), "side"), Workers: 2, Pace: spec.Pace, Pager: p})
	must(t, err)
	t.Cleanup(side.Close)
	return r, side
}

func TestASearchFindsFewRowsInEveryChunk(t *testing.T) {
	searchEveryChunk(t, nil)
	searchEveryChunk(t, pager.New(64<<10))
}

func searchEveryChunk(t *testing.T, p *pager.Pager) {
	const rows = 150_000
	r, side := writeTexts(t, rows, Local{Index: &row.Index{Table: texts, Order: []row.Sort{{Column: 1}}}, Trigram: true}, p)
	if len(side.chunks) != 3 {
		t.Fatalf("%d chunks", len(side.chunks))
	}
	search := func(word string, tick uint64) (ids []int) {
		var s Search
		estimate := s.Start(pager.NewTurn(pager.Query), side, trigram.Of([][]byte{[]byte(word)}), tick)
		for s.Next() {
			cells, _ := s.Row()
			ids = append(ids, int(cells.Cell(0).Int()))
		}
		if estimate != len(ids) {
			t.Errorf("%q has %d candidates, not %d", word, len(ids), estimate)
		}
		return ids
	}
	for i, id := range []int{0, 31, 32, 65_535, 65_536, 131_071, 131_072, rows - 1} {
		word, tick := fmt.Sprintf("<%d>", id), uint64(i)
		markDead(r, keyOf(0, id), tick+1)
		if before := search(word, tick); !slices.Contains(before, id) || len(before) > rows/1000 { // trigrams can share a bucket
			t.Errorf("%q finds %v", word, before)
		}
		if slices.Contains(search(word, tick+1), id) {
			t.Errorf("%q finds a dead row", word)
		}
	}
	if common, absent := search("ITEM", 0), search("absent", 0); len(common) != rows || len(absent) > 0 {
		t.Errorf("a word of every row finds %d, and one of none %d", len(common), len(absent))
	}
}

func TestAScanOfASideFileReadsADeadLeafOnlyOnce(t *testing.T) {
	const rows, dead = 10_000, 3000
	r, side := writeTexts(t, rows, Local{Index: &row.Index{Table: texts, Order: []row.Sort{{Desc: true}}}}, nil)
	for id := rows - dead; id < rows; id++ {
		markDead(r, keyOf(0, id), 5)
	}
	for _, step := range []struct {
		tick          uint64
		first, leaves int
	}{
		{5, rows - dead - 1, dead / leafEntries},
		{6, rows - dead - 1, 1},
		{4, rows - 1, 0},
	} {
		var s Scan
		s.Start(side.Index(), nil, []byte{0xff}, filter.Any, false, step.tick)
		if cells, _ := s.Row(); int(cells.Cell(0).Int()) != step.first || s.ahead.passed != step.leaves {
			t.Errorf("at tick %d the first row is %d, after %d further leaves", step.tick, cells.Cell(0).Int(), s.ahead.passed)
		}
	}
}

// waits counts a turn's waits for the disk.
type waits int

func (w *waits) StepAside() { *w++ }

func TestOnlyAScanOfAFileThatIsNotInMemoryReadsAhead(t *testing.T) {
	const rows = 200_000
	spec := specIn(t.TempDir())
	written := write(t, spec, rows)
	for i := range 8 {
		uncached, reverse, number := i&1 != 0, i&2 != 0, i>>2
		r, err := reopen(t, spec, written, pager.New(1<<30))
		must(t, err)
		if !uncached {
			must(t, r.Load(spec.Pace))
		}
		var waited waits
		s, seen := Scan{Turn: &pager.Turn{Worker: &waited}}, 0
		for ok := s.Start(r.Index(number), nil, []byte{0xff}, filter.Any, reverse, 0); ok; ok = s.Next() {
			if seen++; number == 0 { // the rows of any other index lie anywhere
				s.Row()
			}
		}
		if asked := s.ahead.next > s.ahead.passed; seen != rows || asked != uncached || waited > 25 || (waited > 0) != uncached {
			t.Errorf("case %d saw %d rows in %d waits, and whether it read ahead is %v", i, seen, waited, asked)
		}
	}
}
