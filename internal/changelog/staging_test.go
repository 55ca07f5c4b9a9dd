package changelog

import (
	"context"
	"errors"
	"fmt"
	"os"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/row"
)

// recorder is a Stager that keeps what it is given.
type recorder struct {
	refuse bool

	mu     sync.Mutex
	ops    []row.Op
	after  uint64
	closed bool
}

func (s *recorder) Add(_ context.Context, after uint64, ops []row.Op) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.refuse {
		return errors.New("no room")
	}
	s.ops, s.after = append(s.ops, ops...), max(s.after, after)
	return nil
}

func (s *recorder) Close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.closed = true
}

func (s *recorder) await(t *testing.T, ops int, closed bool) {
	t.Helper()
	await(t, "the stager", func() bool {
		s.mu.Lock()
		defer s.mu.Unlock()
		return len(s.ops) == ops && s.closed == closed
	})
}

func stagingReader(t *testing.T, l *Log, version uint64, s *recorder) *Reader {
	r := l.ReadAndStage("e", version, time.Time{}, t.TempDir(), func() (Stager, error) { return s, nil })
	t.Cleanup(r.Close)
	return r
}

// stageOf returns the three pieces of a stage, of which one fills several parts, and its commit.
func stageOf(name, version uint64) (open []row.Transaction, end row.Transaction) {
	for _, size := range []int{1000, 3 * maxBody, maxBody - 20} {
		open = append(open, row.Transaction{Stage: name, More: true, Ops: commit(version, size).Ops})
	}
	return open, row.Transaction{Stage: name, Version: version, Time: time.UnixMicro(int64(version))}
}

func opsOf(transactions []row.Transaction) (ops []row.Op) {
	for _, t := range transactions {
		ops = append(ops, t.Ops...)
	}
	return ops
}

// wantCommit reads a staged commit, and answers it with an error.
func wantCommit(t *testing.T, r *Reader, end row.Transaction, ops []row.Op, answer error) {
	t.Helper()
	wantRead(t, r, end)
	err := r.Commit(t.Context(), func(s Stager) error {
		if got := s.(*recorder).ops; !reflect.DeepEqual(got, ops) {
			t.Errorf("the stager has %d ops, and not the stage's %d", len(got), len(ops))
		}
		return answer
	})
	if !errors.Is(err, answer) {
		t.Fatalf("the commit gave %v", err)
	}
}

// wantPieces reads a stage's commit as a reader does that knows nothing of stages.
func wantPieces(t *testing.T, r *Reader, version uint64, ops []row.Op) {
	t.Helper()
	got, err := readThrough(t, r, version)
	other := func(t row.Transaction) bool { return t.Version != version || t.Stage != 0 }
	if err != nil || slices.ContainsFunc(got, other) || !reflect.DeepEqual(opsOf(got), ops) {
		t.Fatalf("read %d pieces with %d ops (%v); want %d ops at version %d", len(got), len(opsOf(got)), err, len(ops), version)
	}
}

func TestAStageReachesEveryKindOfReader(t *testing.T) {
	simulated(t, Config{}, func(t *testing.T, l *Log) {
		s, early, late, refusing := startScript(t, l, "e", 1, 0), new(recorder), new(recorder), &recorder{refuse: true}
		readers := []*Reader{stagingReader(t, l, 1, early), newReader(t, l, 1), stagingReader(t, l, 1, refusing)}
		open, end := stageOf(7, 30)
		s.send(open[0], commit(10, 5), open[1], open[2], commit(20, 5))
		readers = append(readers, stagingReader(t, l, 1, late))
		for _, r := range readers {
			wantRead(t, r, commit(10, 5), commit(20, 5))
		}
		if early.await(t, 3, false); early.after != 10 {
			t.Errorf("the last piece follows version %d", early.after)
		}
		refusing.await(t, 0, true)
		awaitStored(t, l, 20)
		if head, _ := l.stream.head(t.Context(), "e"); len(head.data) > 1000 {
			t.Error("the stream has a part of an open transaction")
		}

		s.send(end, commit(40, 5))
		wantCommit(t, readers[0], end, opsOf(open), nil)
		wantPieces(t, readers[1], 30, opsOf(open))
		wantPieces(t, readers[2], 30, opsOf(open))
		wantCommit(t, readers[3], end, opsOf(open), nil)
		early.await(t, 3, true)
		awaitStored(t, l, 40)
		s.stop()
		readers = append(readers, stagingReader(t, l, 20, new(recorder))) // only the stream has it now
		wantPieces(t, readers[4], 30, opsOf(open))
		for _, r := range readers {
			wantRead(t, r, commit(40, 5))
		}
	})
}

func TestACommitThatItsStageFailsComesAgainInPieces(t *testing.T) {
	simulated(t, Config{}, func(t *testing.T, l *Log) {
		s, r := startScript(t, l, "e", 1, 0), stagingReader(t, l, 1, new(recorder))
		open, end := stageOf(7, 30)
		s.send(open...)
		s.send(end, commit(40, 5))
		wantCommit(t, r, end, opsOf(open), ErrNotStaged)
		wantPieces(t, r, 30, opsOf(open))
		wantRead(t, r, commit(40, 5))
	})
}

func TestAReaderThatFillsAGapSkipsThePartsThatItHasStaged(t *testing.T) {
	simulated(t, Config{}, func(t *testing.T, l *Log) {
		s, stager := startScript(t, l, "e", 1, 0), new(recorder)
		r := stagingReader(t, l, 1, stager)
		open, end := stageOf(7, 30)
		s.send(open...)
		stager.await(t, 3, false)
		r.stop() // it hears no more live batches
		fetched := l.fetchedBytes.Load()
		s.send(end)
		wantCommit(t, r, end, opsOf(open), nil)
		if again := l.fetchedBytes.Load() - fetched; again > 2000 {
			t.Errorf("fetched %d bytes", again)
		}
	})
}

func TestAStageEndsWithItsAbortOrItsTailer(t *testing.T) {
	simulated(t, Config{}, func(t *testing.T, l *Log) {
		s := startScript(t, l, "e", 1, 0)
		for name, end := range []func(){func() { s.send(row.Transaction{Stage: 1, More: true, Dropped: true}) }, s.stop} {
			stager := new(recorder)
			r := stagingReader(t, l, 1, stager)
			open, _ := stageOf(uint64(name+1), 30)
			s.send(open...)
			stager.await(t, 3, false)
			end()
			stager.await(t, 3, true)
			r.Close()
		}
	})
}

func TestATailerForgetsAStageOnlyOnceTheStreamHasIt(t *testing.T) {
	p, now := &publisher{buffer: newSendBuffer(), stages: stages{dir: t.TempDir()}}, time.Now()
	p.buffer.forget = p.stages.drop
	cutter := packer{after: 1, last: 1, emit: func(b batch) { p.buffer.add(b, now.Add(2*recentAge)) }}
	open, end := stageOf(7, 30)
	for _, piece := range append(open, end) {
		if err := p.stagePiece(&cutter, &piece); err != nil {
			t.Fatal(err)
		}
	}
	for _, stored := range []uint64{1, 30} {
		p.buffer.markStored(position{version: stored})
		cutter.add(new(commit(40+stored, 5)))
		if cutter.flush(); (p.stages.get(7) == nil) != (stored == 30) {
			t.Errorf("with the stream at %d, whether the stage is kept is %v", stored, p.stages.get(7) != nil)
		}
	}
}

func TestAStageNeedsNothingThatTheStreamHasTrimmed(t *testing.T) {
	simulated(t, Config{MaxBytes: 1 << 20}, func(t *testing.T, l *Log) {
		s := startScript(t, l, "e", 1, 0)
		open, end := stageOf(7, 100)
		s.send(open...)
		for version := range uint64(30) {
			s.send(commit(10+version, 100<<10))
		}
		awaitStored(t, l, 39)
		r := stagingReader(t, l, 39, new(recorder))
		s.send(end)
		wantCommit(t, r, end, opsOf(open), nil)
	})
}

func TestATailerWhoseDiskRefusesAStageEndsItsRun(t *testing.T) {
	simulated(t, Config{}, func(t *testing.T, l *Log) {
		open, _ := stageOf(7, 30)
		err := l.publish(t.Context(), run{
			database: "db", epoch: "e", dir: t.TempDir() + "/missing", buffered: func() bool { return false },
			next:    func(context.Context) (row.Transaction, error) { return open[0], nil },
			unstage: func(stage uint64, cause error) error { return fmt.Errorf("stage %d: %w", stage, cause) },
		}, 0)
		if !errors.Is(err, os.ErrNotExist) || !strings.HasPrefix(err.Error(), "stage 7") {
			t.Errorf("the run ended with %v", err)
		}
	})
}
