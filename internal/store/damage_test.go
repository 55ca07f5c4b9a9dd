package store

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store/checkpoint"
	"github.com/levada-sync/levada/internal/store/folder"
)

func flipBit(t *testing.T, w *world, path string) (undo func()) {
	content, err := os.ReadFile(path)
	must(t, err)
	at := w.IntN(len(content))
	put := func(b byte) {
		f, err := os.OpenFile(path, os.O_WRONLY, 0)
		must(t, err)
		_, err = f.WriteAt([]byte{b}, int64(at))
		must(t, errors.Join(err, f.Close()))
	}
	put(content[at] ^ 1<<w.IntN(8))
	return func() { put(content[at]) }
}

func TestDamageToAnyFileIsFoundAtOpen(t *testing.T) {
	w := newWorld(2)
	s, dir := openLoaded(t, w, testTuning(), 300)
	w.advance(t, s, 20)
	must(t, s.Close())
	origin := filepath.Join(dir, "copy", "origin")
	for _, path := range append(runFiles(t, dir), filepath.Join(dir, "copy", "manifest"), origin) {
		content, err := os.ReadFile(path)
		must(t, err)
		for round := range 30 {
			switch {
			case round == 0 && path != origin:
				must(t, os.Remove(path))
			case round < 5:
				must(t, os.Truncate(path, int64(w.IntN(len(content)))))
			default:
				flipBit(t, w, path)
			}
			s := reopened(t, dir)
			if s.State() != Damaged || (s.Origin().Database == "db") == (path == origin) {
				t.Fatalf("%s, round %d: the copy is %v, of %q", path, round, s.State(), s.Origin().Database)
			}
			must(t, s.Close())
			must(t, os.WriteFile(path, content, 0o600))
		}
	}
	w.checkStore(t, reopened(t, dir)) // nothing was deleted
}

func TestDamageWhileOpenNeverGivesAWrongRow(t *testing.T) {
	w := newWorld(2)
	s, dir := openLoaded(t, w, testTuning(), 200)
	snapshot := s.Snapshot()
	defer snapshot.Release()
	const rounds = 200
	found := 0
	for paths, round := runFiles(t, dir), 0; round < rounds; round++ {
		undo := flipBit(t, w, paths[w.IntN(len(paths))])
		if difference, failure := w.compare(snapshot, w.rows); errors.Is(failure, ErrDamaged) {
			found++
		} else if difference != nil || failure != nil {
			t.Fatal(difference, failure)
		}
		undo()
	}
	if found < rounds*8/10 || s.State() != Damaged { // the rest hit the directory, which is in memory
		t.Fatalf("reads found %d of %d flipped bits, and the copy is %v", found, rounds, s.State())
	}
}

// Reading a mapped file past its end raises SIGBUS, as a failing disk does.
func TestAFileCutShortWhileOpenIsAnErrorForEverybody(t *testing.T) {
	for name, use := range map[string]func(*world, *Store) error{
		"read": func(w *world, s *Store) error {
			snapshot := s.Snapshot()
			defer snapshot.Release()
			_, failure := w.compare(snapshot, w.rows)
			return failure
		},
		"tick": func(_ *world, s *Store) error {
			_, err := s.Apply([]row.Transaction{{Version: 99, Ops: []row.Op{insert(1, 1)}}})
			return err
		},
		"checkpoint": func(_ *world, s *Store) error { return s.Checkpoint(t.Context(), io.Discard) },
		"merge": func(_ *world, s *Store) error {
			return s.engine.compactor.merge(t.Context(), s.engine.current.layout.tables[plainTable].runs, 0)
		},
	} {
		w := newWorld(2)
		s, dir := openLoaded(t, w, testTuning(), 1000)
		for _, path := range runFiles(t, dir) {
			must(t, os.Truncate(path, 0))
		}
		if err := use(w, s); !errors.Is(err, ErrDamaged) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func acceptAny(int, Origin, uint64) error { return nil }

func checkpointOf(t testing.TB, w *world, rows int) []byte {
	s, _ := openLoaded(t, w, testTuning(), rows)
	w.advance(t, s, 3)
	var checkpoint bytes.Buffer
	must(t, s.Checkpoint(t.Context(), &checkpoint))
	return checkpoint.Bytes()
}

func TestADamagedCheckpointIsNeverRestored(t *testing.T) {
	w := newWorld(1)
	good := checkpointOf(t, w, 100)
	s := reopened(t, t.TempDir())
	for round := range 300 {
		bad := bytes.Clone(good)
		if at := w.IntN(len(bad)); round%3 == 0 {
			bad = bad[:at]
		} else {
			bad[at] ^= 1 << w.IntN(8)
		}
		if err := s.Restore(bytes.NewReader(bad), acceptAny); err == nil || s.State() != Empty {
			t.Fatalf("round %d: got %v and a %v copy", round, err, s.State())
		}
	}
	must(t, s.Restore(bytes.NewReader(good), acceptAny))
	w.checkStore(t, s)
}

func TestARefusedCheckpointDeletesNothing(t *testing.T) {
	w, refusal := newWorld(2), errors.New("not ours")
	s, _ := openLoaded(t, w, testTuning(), 100)
	err := s.Restore(bytes.NewReader(checkpointOf(t, newWorld(1), 10)), func(_ int, origin Origin, version uint64) error {
		if origin.Database != "db" || version != 13 {
			t.Errorf("the checkpoint is of %q at %d", origin.Database, version)
		}
		return refusal
	})
	if !errors.Is(err, refusal) {
		t.Fatalf("got %v", err)
	}
	w.checkStore(t, s)
}

// FuzzRestore seals the head itself, or no change to it would get past its checksums.
func FuzzRestore(f *testing.F) {
	rest := bytes.NewReader(checkpointOf(f, newWorld(0), 4))
	head, err := checkpoint.ReadHead(rest)
	must(f, err)
	files, _ := io.ReadAll(rest)
	f.Add(head.Origin.Encode(), head.Manifest.Append(nil), files)
	s := reopened(f, f.TempDir())
	f.Fuzz(func(t *testing.T, origin, manifest, files []byte) {
		_ = s.Restore(bytes.NewReader(append([]byte(checkpoint.Magic), files...)), acceptAny) // only must not crash
		must(t, s.Wipe())
		stream := append(folder.AppendSection(folder.AppendSection([]byte(checkpoint.Magic), origin), manifest), files...)
		if err := s.Restore(bytes.NewReader(stream), acceptAny); err != nil {
			if s.State() != Empty {
				t.Fatalf("%v left a %v copy", err, s.State())
			}
			return
		}
		snapshot := s.Snapshot()
		defer snapshot.Release()
		r := snapshot.Reader()
		for _, table := range s.Origin().Epoch.Schema.Tables {
			for _, x := range table.Indexes {
				countRows(r, x, nil)
			}
		}
		if err := r.Close(); err != nil && !errors.Is(err, ErrDamaged) {
			t.Fatal(err)
		}
	})
}

func countRows(r Reader, x *row.Index, low []byte) (n int) {
	cursor := r.Scan(x, low, pastAll, false)
	defer cursor.Close()
	for _, ok := cursor.Next(); ok; _, ok = cursor.Next() {
		n++
	}
	return n
}
