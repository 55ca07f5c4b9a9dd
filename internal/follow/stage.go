package follow

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/levada-sync/levada/internal/changelog"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store"
	"github.com/levada-sync/levada/internal/sys/cores"
)

// stager makes one open transaction ready in the copy, beside the ticks.
type stager struct {
	*store.Stage
	of *Follower
}

func (f *Follower) beginStage() (changelog.Stager, error) {
	stage, err := f.copy.Stage()
	return stager{stage, f}, err
}

// Add first lets the copy catch up with the commits that the ops have seen: one of those may have changed the same row.
func (s stager) Add(ctx context.Context, after uint64, ops []row.Op) error {
	const leastPause, mostPause = 500 * time.Microsecond, 50 * time.Millisecond
	for began := time.Now(); s.of.copy.Version() < after; {
		sleep(ctx, min(max(time.Since(began)/8, leastPause), mostPause))
		if err := cmp.Or(ctx.Err(), s.of.copy.Err()); err != nil {
			return err
		}
	}
	cores.Rush() // this takes a core of its own, or the ticks would wait for it
	if err := s.Stage.Add(ops); err != nil {
		return err
	}
	return s.of.noteIDs(s.Schema, []row.Transaction{{Ops: ops}}) // a sequence does not take back the ids of an abort
}

func (f *Follower) noteIDs(schema *row.Schema, transactions []row.Transaction) error {
	f.marksMu.Lock()
	defer f.marksMu.Unlock()
	return f.marks.Note(schema, transactions)
}

// commitStage makes the tick of a staged commit. After changelog.ErrNotStaged, the reader gives that commit again in pieces.
func (t *ticker) commitStage(ctx context.Context, commit row.Transaction) (tick store.Tick, err error) {
	err = t.reader.Commit(ctx, func(s changelog.Stager) (err error) {
		if tick, err = s.(stager).Commit(commit.Version, commit.Time); errors.Is(err, store.ErrUnfit) {
			t.logger.Warn("a large transaction was staged in vain, so its commit holds up later ones", "reason", err)
			return changelog.ErrNotStaged
		}
		return err
	})
	if err == nil {
		t.stagedCommits.Add(1)
	}
	return tick, err
}
