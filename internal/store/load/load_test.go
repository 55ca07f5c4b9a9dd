package load

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store/filter"
	"github.com/levada-sync/levada/internal/store/folder"
	"github.com/levada-sync/levada/internal/store/run"
)

func TestALoadGoesOnAfterAnyInterruption(t *testing.T) {
	skipped := 0
	for seed := range uint64(12) {
		random, s := rand.New(rand.NewPCG(seed, 0)), newTarget(t, 128<<10)
		origin, table := testOrigin()
		pieces := make([][]row.Row, 30)
		for id := range rowCount {
			r, piece := testRow(id), random.IntN(len(pieces))
			pieces[piece] = append(pieces[piece], r)
		}
		for try, until := range []int{10, 20, len(pieces)} {
			origin.Horizon = uint64(5 + try)
			loader, err := s.Continue(origin, version)
			must(t, err)
			sink := loader.Sink()
			for i, rows := range pieces[:until] {
				if loader.Has(table, fmt.Sprint(i)) {
					skipped++
					continue
				}
				for _, r := range rows {
					must(t, sink.Add(table, r))
				}
				sink.Done(table, fmt.Sprint(i))
			}
			if until == len(pieces) {
				must(t, sink.Close())
				buildOneRun(t, loader)
			}
			if loader.Suspend(); try == 1 && seed%3 > 0 { // a power cut takes the end of a file
				files, _ := filepath.Glob(filepath.Join(s.Dir.Path, loadFolder, "*"))
				info, err := os.Stat(files[seed%2])
				must(t, err)
				must(t, os.Truncate(files[seed%2], info.Size()*9/10))
			}
		}
		unfinished := s.Unfinished()
		built := unfinished.steps[len(unfinished.steps)-1].Built
		loader, err := s.Finish(unfinished)
		must(t, err)
		if _, err := os.Stat(built.ID.Path(s.Dir.Path)); err != nil || !unfinished.Read {
			t.Fatalf("seed %d: its run gave %v, and it has all its rows: %v", seed, err, unfinished.Read)
		}
		must(t, loader.Commit(t.Context()))
		if origin, _ = s.Dir.Origin(); !origin.Draft || origin.Horizon != 5 {
			t.Errorf("seed %d: the origin is %+v", seed, origin)
		}
		checkRows(t, s.Dir)
	}
	if skipped < 12*20 {
		t.Errorf("only %d pieces were kept", skipped)
	}
}

// buildOneRun goes as far as a Commit that is killed after its first task.
func buildOneRun(t *testing.T, l *Loader) {
	must(t, l.plan())
	if len(l.tasks) < 2 {
		t.Fatal("no task would be left")
	}
	r, err := l.runOf(t.Context(), 0)
	must(t, err)
	r.Close()
}

func TestALoadMakesOneRunOfATableThatFits(t *testing.T) {
	origin, table := testOrigin()
	loader, err := newTarget(t, 1<<30).Continue(origin, version)
	must(t, err)
	sink := loader.Sink()
	for id := range rowCount {
		must(t, sink.Add(table, testRow(id)))
	}
	must(t, sink.Close())
	must(t, loader.Commit(t.Context()))
	if len(loader.tasks) != 1 {
		t.Errorf("it made %d", len(loader.tasks))
	}
}

const rowCount, version = 3000, 10

func newTarget(t *testing.T, largestRun int64) Target {
	dir := folder.Dir{Path: t.TempDir()}
	return Target{Dir: dir, SpillBytes: 16 << 10, LargestRun: largestRun, RunLimit: func(int64) int64 { return largestRun }, Adopt: dir.Adopt}
}

func testOrigin() (folder.Origin, *row.Table) {
	number := row.Type{Kind: row.Int, Name: "int8"}
	table := &row.Table{
		Name: "item", Key: []int{0}, Indexes: []*row.Index{{Order: []row.Sort{{Column: 1}}}},
		Columns: []row.Column{{Name: "id", Type: number}, {Name: "n", Type: number}, {Name: "body", Type: row.Type{Kind: row.Text, Name: "text"}}},
	}
	return folder.Origin{Epoch: row.Epoch{ID: "e", Schema: row.NewSchema([]*row.Table{row.Ledger(), table})}}, table
}

func testRow(id int) row.Row {
	return row.Row{}.Append(row.AppendInt(nil, int64(id))).Append(row.AppendInt(nil, int64(id%7))).Append(fmt.Appendf(nil, "%100d", id))
}

// checkRows wants every row once in each index, under its own key.
func checkRows(t *testing.T, dir folder.Dir) {
	m, err := dir.Manifest(nil)
	must(t, err)
	for _, x := range m.Schema.Table("item").Indexes {
		seen := make([]int, rowCount)
		for _, named := range m.Runs {
			r, _, err := dir.OpenRun(named)
			must(t, err)
			var scan run.Scan
			for more := scan.Start(r.Index(x.Number), nil, []byte{0xff}, filter.Any, false, 0); more; more = scan.Next() {
				cells, at := scan.Row()
				id := int(cells.Cell(0).Int())
				if seen[id]++; at != version || !bytes.Equal(cells, testRow(id)) || !bytes.Equal(scan.Key(), x.AppendEntryKey(nil, cells)) {
					t.Fatalf("row %d is wrong in index %d", id, x.Number)
				}
			}
			r.Close()
		}
		if slices.Min(seen) != 1 || slices.Max(seen) != 1 {
			t.Fatalf("index %d has each row from %d to %d times", x.Number, slices.Min(seen), slices.Max(seen))
		}
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
