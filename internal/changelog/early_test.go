package changelog

import (
	"errors"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/row"
)

func TestPiecesComeEarlyOnlyFromOneTailersCut(t *testing.T) {
	large := pieces(20, 4, maxBody*3/2) // of two parts each
	ours, theirs := pack(1, 10, large, never), pack(2, 10, large, never)
	for name, c := range map[string]struct {
		next      []batch
		abandoned bool
	}{
		"it goes on":             {ours[3:], false},
		"its parts come twice":   {ours, false},
		"another tailer begins":  {theirs, true},
		"another commit is next": {pack(2, 10, []row.Transaction{commit(15, 1)}, never), true},
	} {
		chain := &chain{dir: t.TempDir(), version: 10}
		offer := func(batches []batch) {
			for i := range batches {
				if _, err := chain.offer(&batches[i]); err != nil {
					t.Fatal(err)
				}
			}
		}
		offer(ours[:3])
		got := takeEarly(t, chain)
		if len(got) != 1 {
			t.Fatalf("%s: three parts gave %d pieces", name, len(got))
		}
		if offer(c.next); chain.abandoned != c.abandoned {
			t.Errorf("%s: abandoned is %v", name, chain.abandoned)
		} else if !c.abandoned {
			wantSame(t, append(got, takeEarly(t, chain)...), large)
		}
	}
}

func takeEarly(t *testing.T, c *chain) (all []row.Transaction) {
	for c.spool.hasPiece() {
		taken, err := c.take()
		if err != nil {
			t.Fatal(err)
		}
		all = append(all, taken...)
	}
	return all
}

func TestAReaderGivesUpEarlyPiecesWhenAnotherTailerBeginsTheirCommit(t *testing.T) {
	simulated(t, Config{}, func(t *testing.T, l *Log) {
		r, s := newReader(t, l, 1), startScript(t, l, "e", 1, time.Millisecond)
		s.send(commit(10, 1))
		wantRead(t, r, commit(10, 1))
		large := pieces(20, 8, maxBody/2)
		s.send(large[0])
		if got, err := r.NextEarly(t.Context()); err != nil || len(got) != 1 || !r.Early() {
			t.Fatalf("%v after %d pieces", err, len(got))
		}
		s.stop()
		startScript(t, l, "e", 10, time.Millisecond).send(large...)
		if got, err := r.NextEarly(t.Context()); !errors.Is(err, ErrAbandoned) {
			t.Fatalf("%v after %d more pieces", err, len(got))
		}
		wantRead(t, newReader(t, l, 10), large...)
	})
}
