package run

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store/filter"
	"github.com/levada-sync/levada/internal/sys/pager"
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
	start := fences - 8*(x.leaves+1) - len(bytesOf(x.nodes)) - len(bytesOf(x.levels[0])) - len(bytesOf(x.filter))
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
		r, err := Open(path, table, Seal{int64(len(content)), Checksum(0, content)}, pager.New(1))
		if err == nil {
			defer r.Close()
			err = errors.Join(r.SetMarks(marks, nil), Guard(func() error { return use(r, specIn(filepath.Dir(path))) }))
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
	spec := specIn(t.TempDir())
	spec.Pager = pager.New(1 << 30)
	if write(t, spec, rows).Paged() {
		t.Fatal("a run that was just written is said not to be in memory")
	}
	spec = specIn(t.TempDir())
	spec.Pager = pager.New(1 << 20)
	r := write(t, spec, rows)
	markDead(r, keyOf(0, 0), 1)
	merged, err := Merge(specIn(t.TempDir()), []*Run{r}, 1)
	must(t, err)
	defer merged.Close()
	if _, ok := markDead(merged, keyOf(0, rows-1), 2); !ok || merged.Rows() != rows-1 {
		t.Fatalf("%d rows, the last found: %v", merged.Rows(), ok)
	}
}

// reopen returns the run as a restart finds it.
func reopen(t *testing.T, spec Spec, r *Run, p *pager.Pager) (*Run, error) {
	again, err := Open(spec.Path, spec.Table, r.Seal, p)
	if err == nil {
		t.Cleanup(again.Close)
	}
	return again, err
}

func TestOpeningARunReadsNoMoreOfALargerOne(t *testing.T) {
	for _, rows := range []int{20_000, 200_000} {
		spec, p := specIn(t.TempDir()), pager.New(1<<30)
		r, err := reopen(t, spec, write(t, spec, rows), p)
		must(t, err)
		if read := p.Stats().Resident; read > 64<<10 {
			t.Errorf("%d of %d bytes were read", read, r.Size())
		}
		expectAround(t, r, rows/2, rows)
	}
}

// readAll fails the test if any index gives a wrong row.
func readAll(t *testing.T, r *Run, rows int) error {
	return Guard(func() error {
		for number := range table.Indexes {
			var s Scan
			id := 0
			for ok := s.Start(r.Index(number), nil, []byte{0xff}, filter.Any, number == 1, 0); ok; ok, id = s.Next(), id+1 {
				if cells, version := s.Row(); cells.Cell(0).Int() != int64(id) || version != 7 {
					t.Fatalf("row %d is %x at version %d", id, cells, version)
				} else if id%leafEntries == 0 {
					expectAround(t, r, id, rows)
				}
			}
			if id != rows {
				t.Fatalf("index %d has %d rows", number, id)
			}
		}
		return nil
	})
}

func TestDamageThatOpenDoesNotReadNeverGivesAWrongRow(t *testing.T) {
	const rows = 20_000
	spec := specIn(t.TempDir())
	written := write(t, spec, rows)
	f, err := os.OpenFile(spec.Path, os.O_WRONLY, 0)
	must(t, err)
	defer f.Close()
	opened := 0
	for back := 1; back <= len(written.data); back += 1 + back/6 { // most closely at the end, where each byte has another job
		at := len(written.data) - back
		was := written.data[at]
		_, err = f.WriteAt([]byte{was ^ 1<<(back%8)}, int64(at))
		must(t, err)
		r, err := reopen(t, spec, written, pager.New(1<<30))
		if err == nil {
			opened++
			err = errors.Join(readAll(t, r, rows), r.Load(spec.Pace))
		}
		if !errors.Is(err, ErrDamaged) {
			t.Fatalf("damage %d bytes before the end gives %v", back, err)
		}
		_, err = f.WriteAt([]byte{was}, int64(at))
		must(t, err)
	}
	if opened == 0 {
		t.Fatal("Open read the whole file")
	}
}

// A disk that loses a write leaves what the block held before, which may be a like run's, at the same offset.
func TestABlockOfAnotherRunIsDamage(t *testing.T) {
	const rows = 20_000
	spec := specIn(t.TempDir())
	r, other := write(t, spec, rows), write(t, specIn(t.TempDir()), rows)
	f, err := os.OpenFile(spec.Path, os.O_WRONLY, 0)
	must(t, err)
	_, err = f.WriteAt(other.data[4096:8192], 4096)
	must(t, errors.Join(err, f.Close()))
	if err := readAll(t, r, rows); !errors.Is(err, ErrDamaged) {
		t.Fatalf("got %v", err)
	}
}
