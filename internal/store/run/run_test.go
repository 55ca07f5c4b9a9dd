package run

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store/filter"
)

var table = row.NewSchema([]*row.Table{row.Ledger(), {
	Name: "t", Key: []int{0}, Columns: []row.Column{{Type: row.Type{Kind: row.Int}}},
	Indexes: []*row.Index{{Order: []row.Sort{{Desc: true}}}},
}}).Tables[1]

func rowOf(id int) row.Row        { return row.Row(nil).Append(row.AppendInt(nil, int64(id))) }
func keyOf(number, id int) []byte { return table.Indexes[number].AppendSortKey(nil, rowOf(id)) }

func specIn(dir string) Spec {
	return Spec{Path: filepath.Join(dir, "run"), Table: table, Rows: 100, Pace: func() error { return nil }}
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func write(t testing.TB, spec Spec, rows int) *Run {
	r, err := Write(spec, func(w *Writer) (err error) {
		refs := make([]Ref, rows)
		for id := range rows {
			refs[id], err = w.AddRow(keyOf(0, id), rowOf(id), 7)
			must(t, err)
		}
		must(t, w.StartIndex(1))
		for id := rows - 1; id >= 0; id-- {
			must(t, w.AddEntry(keyOf(1, id), refs[id]))
		}
		return nil
	})
	must(t, err)
	t.Cleanup(r.Close)
	return r
}

func markDead(r *Run, key []byte, tick uint64) (Ref, bool) {
	var p DeleteBatch
	defer p.Finish()
	return p.MarkDead(r, key, filter.Any, tick)
}

func TestForgottenDeathsStayDeadAndLaterOnesCanBeTakenBack(t *testing.T) {
	const rows, oldest = 10_000, 7000
	r := write(t, specIn(t.TempDir()), rows)
	diesAt := func(id int) uint64 { return uint64(id*7%rows + 1) }
	order := make([]int, rows)
	for id := range rows {
		order[diesAt(id)-1] = id
	}
	for _, id := range order {
		markDead(r, keyOf(0, id), diesAt(id))
	}
	if kept := r.TrimDeaths(oldest); kept != 2*(rows-oldest) {
		t.Errorf("%d deaths are kept", kept)
	}
	for _, tick := range []uint64{oldest, oldest + 1, rows - 1} {
		for id := range rows {
			if _, alive := r.Find(keyOf(0, id), filter.Any, tick); alive != (diesAt(id) > tick) {
				t.Fatalf("at tick %d, row %d is alive: %v", tick, id, alive)
			}
		}
	}
}

// Each word of a directory is in turn made a little or much larger or smaller, or a copy of the one before.
func TestADamagedDirectoryNeverGivesAWrongAnswer(t *testing.T) {
	const rows = 20 * leafEntries
	spec := specIn(t.TempDir())
	r := write(t, spec, rows)
	f, err := os.OpenFile(spec.Path, os.O_WRONLY, 0)
	must(t, err)
	defer f.Close()
	x, noticed := &r.indexes[0], 0
	fences := len(r.data) - cap(x.fences)
	start := fences - 8*(x.leaves+1) - len(bytesOf(x.nodes)) - len(bytesOf(x.filter))
	for at := start; at < fences+len(x.fences)-8; at += 8 {
		was := le.Uint64(r.data[at:])
		for _, word := range []uint64{was + 5<<40, was - 5<<40, was + 1, 0, ^was, le.Uint64(r.data[at-8:]), was} {
			_, err = f.WriteAt(le.AppendUint64(nil, word), int64(at))
			must(t, err)
			for id := 0; id < rows; id += 5 {
				if Guard(func() error { expectAround(t, r, id, rows); return nil }) != nil {
					noticed++
				}
			}
		}
	}
	if noticed == 0 {
		t.Fatal("no damage was noticed")
	}
}

func expectAround(t *testing.T, r *Run, id, rows int) {
	if _, ok := r.Find(keyOf(0, id), filter.Of(keyOf(0, id)), 0); !ok {
		t.Fatalf("row %d is missing", id)
	}
	for _, reverse := range []bool{false, true} {
		var s Scan
		n := 0
		for ok := s.Start(r.Index(0), keyOf(0, id), keyOf(0, id+40), filter.Any, reverse, 0); ok; ok = s.Next() {
			n++
		}
		if n != min(40, rows-id) {
			t.Fatalf("a scan from row %d has %d rows", id, n)
		}
	}
}

func TestEveryKeyIsFoundThroughSeveralLevels(t *testing.T) {
	const rows = leafEntries*fanOut*fanOut*fanOut + 1
	r := write(t, specIn(t.TempDir()), rows)
	for id := -1; id <= rows; id++ {
		at, ok := r.Find(keyOf(0, id), filter.Any, 0)
		if ok != (id >= 0 && id < rows) {
			t.Fatalf("row %d found: %v", id, ok)
		}
		if cells, version := r.Row(at); ok && (string(cells) != string(rowOf(id)) || version != 7) {
			t.Fatalf("row %d is %x at version %d", id, cells, version)
		}
	}
}

// The dead leaves after the first are overwritten, so a scan that read one would fail.
func TestAScanDoesNotReadLeavesThatAreAllDead(t *testing.T) {
	const rows, alive = 100 * leafEntries, leafEntries
	spec := specIn(t.TempDir())
	r := write(t, spec, rows)
	for id := alive; id < rows; id++ {
		markDead(r, keyOf(0, id), 2)
	}
	f, err := os.OpenFile(spec.Path, os.O_WRONLY, 0)
	must(t, err)
	from, to := r.indexes[1].place(1)>>16, r.indexes[1].place(99)>>16
	_, err = f.WriteAt(make([]byte, to-from), int64(from))
	must(t, errors.Join(err, f.Close()))
	first := func(tick uint64) error {
		return Guard(func() error {
			s := new(Scan)
			for ok := s.Start(r.Index(1), nil, []byte{0xff}, filter.Any, false, tick); ok; ok = s.Next() {
				if cells, _ := s.Row(); string(cells) == string(rowOf(alive-1)) {
					return nil
				} else if tick == 2 {
					break
				}
			}
			return errors.New("wrong first row")
		})
	}
	must(t, first(2))
	if err := first(1); !errors.Is(err, ErrDamaged) {
		t.Fatalf("a scan from before the deaths got %v", err)
	}
}

// FuzzOpen seals each file itself, or no change would get past Open.
func FuzzOpen(f *testing.F) {
	spec := specIn(f.TempDir())
	r := write(f, spec, leafEntries+3)
	markDead(r, keyOf(0, 4), 1)
	content, err := os.ReadFile(spec.Path)
	must(f, err)
	f.Add(content, r.AppendMarks(nil, 1))
	f.Fuzz(func(t *testing.T, content, marks []byte) {
		path := filepath.Join(t.TempDir(), "fuzzed")
		must(t, os.WriteFile(path, content, 0o600))
		r, err := Open(path, table, Seal{int64(len(content)), Checksum(0, content)})
		if err == nil {
			defer r.Close()
			err = errors.Join(r.SetMarks(marks), Guard(func() error { return use(r, specIn(filepath.Dir(path))) }))
		}
		if err != nil && !errors.Is(err, ErrDamaged) {
			t.Fatal(err)
		}
	})
}

func use(r *Run, spec Spec) error {
	r.Find(keyOf(0, 33), filter.Of(keyOf(0, 33)), 1)
	markDead(r, keyOf(0, 9), 2)
	var s Scan
	for ok := s.Start(r.Index(1), keyOf(1, 34), keyOf(1, 2), filter.Any, true, 1); ok; ok = s.Next() {
		s.Row()
	}
	merged, err := Merge(spec, []*Run{r}, 2)
	if merged != nil {
		merged.Close()
	}
	return err
}

func TestARunThatIsOutOfMemoryStillMerges(t *testing.T) {
	const rows = 300_000 // larger than the distance that a merge reads ahead
	r := write(t, specIn(t.TempDir()), rows)
	r.Adapt()
	if r.uncached.Load() {
		t.Fatal("a run that was just written is said not to be in memory")
	}
	r.uncached.Store(true)
	markDead(r, keyOf(0, 0), 1)
	merged, err := Merge(specIn(t.TempDir()), []*Run{r}, 1)
	must(t, err)
	defer merged.Close()
	if _, ok := markDead(merged, keyOf(0, rows-1), 2); !ok || merged.Rows() != rows-1 {
		t.Fatalf("%d rows, the last found: %v", merged.Rows(), ok)
	}
}
