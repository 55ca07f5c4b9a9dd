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
	return Spec{Path: filepath.Join(dir, "run"), Table: table, FilterFor: 100, Pace: func() error { return nil }}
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

// The dead leaves are overwritten, so a scan that read one would fail.
func TestAScanDoesNotReadLeavesThatAreAllDead(t *testing.T) {
	const rows, alive = 100 * leafEntries, leafEntries
	spec := specIn(t.TempDir())
	r := write(t, spec, rows)
	for id := alive; id < rows; id++ {
		r.Kill(keyOf(0, id), filter.Any, 2)
	}
	f, err := os.OpenFile(spec.Path, os.O_WRONLY, 0)
	must(t, err)
	places := r.indexes[1].places
	_, err = f.WriteAt(make([]byte, places[99]>>16-places[0]>>16), int64(places[0]>>16))
	must(t, errors.Join(err, f.Close()))
	first := func(tick uint64) error {
		return Guard(func() error {
			if s := new(Scan); s.Start(r, 1, nil, []byte{0xff}, filter.Any, false, tick) {
				if cells, _ := s.Row(); string(cells) == string(rowOf(alive-1)) {
					return nil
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
	r.Kill(keyOf(0, 4), filter.Any, 1)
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
	r.Kill(keyOf(0, 9), filter.Any, 2)
	var s Scan
	for ok := s.Start(r, 1, keyOf(1, 34), keyOf(1, 2), filter.Any, true, 1); ok; ok = s.Next() {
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
	if r.Adapt(); r.scarce.Load() {
		t.Fatal("a run that was just written is said not to be in memory")
	}
	r.scarce.Store(true)
	r.Kill(keyOf(0, 0), filter.Any, 1)
	merged, err := Merge(specIn(t.TempDir()), []*Run{r}, 1)
	must(t, err)
	defer merged.Close()
	if _, ok := merged.Kill(keyOf(0, rows-1), filter.Any, 2); !ok || merged.Rows() != rows-1 {
		t.Fatalf("%d rows, the last found: %v", merged.Rows(), ok)
	}
}
