package follow

import (
	"context"
	"errors"
	"fmt"
	"io"
	"runtime/debug"
	"time"

	"github.com/levada-sync/levada/internal/changelog"
	"github.com/levada-sync/levada/internal/follow/repair"
	"github.com/levada-sync/levada/internal/pg/upstream"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store"
	"github.com/levada-sync/levada/internal/sys/cores"
)

// mending is a repair that is being applied. The difference and the first commit after its snapshot make one version, so
// the snapshot is never shown or saved, and after a crash the copy opens as it was before the gap.
type mending struct {
	difference *repair.Difference
	pieces     io.Reader         // nil once all have been given
	following  []row.Transaction // the first of the log after them
}

// Repairing reports whether the copy has met a gap in the log, and has yet to cross it.
func (f *Follower) Repairing() bool { return f.repairing.Load() }

// GapEnd returns the version to which a repair has last taken the copy after a lost slot, in this run of ticks; or 0.
func (f *Follower) GapEnd() uint64 { return f.gapEnd.Load() }

// repair takes the copy over the gap that a lost slot has left, while the sink goes on with its last version. If the gap
// is of another kind, or the copy cannot be repaired, the error includes the gap.
func (t *ticker) repair(ctx context.Context, gap error) error {
	began := time.Now()
	t.repairing.Store(true)
	for pause := (backoff{most: mostPause}); ; {
		base, err := t.findBase(ctx)
		if err == nil {
			if t.arrival != nil {
				t.logger.Info("reading what has changed in Postgres since the copy was read")
			} else {
				t.logger.Warn("the slot was lost; repairing the copy, which stays at its version meanwhile", "version", t.copy.Version())
			}
			err = t.beginMending(ctx, base)
		}
		switch {
		case err == nil:
			if t.repairs.Add(1); t.arrival == nil {
				t.gapEnd.Store(t.mending.difference.Version)
			}
			t.logger.Info("found what the copy lacks", "changes", t.mending.difference.Ops, "took", time.Since(began).Round(time.Millisecond))
			return nil
		case ctx.Err() != nil:
			return context.Cause(ctx)
		case errors.Is(err, upstream.ErrNoRepair), errors.Is(err, upstream.ErrEpochEnded), errors.Is(err, store.ErrDamaged),
			errors.Is(err, ErrNewEpoch):
			return fmt.Errorf("%w (%w)", gap, err)
		}
		t.logger.Warn("cannot get past a gap in the log for now; trying again", "error", err)
		if !pause.wait(ctx) {
			return context.Cause(ctx)
		}
	}
}

var errDraft = fmt.Errorf("%w, whose pieces were read at different times", changelog.ErrGap)

// arrival is what is known of a new copy, so that it can be repaired if the log no longer reaches back to it.
type arrival struct {
	history, horizon uint64 // in that run of Postgres, the copy has the work of every transaction before the horizon
	loaded           bool   // from Postgres, by this node alone
}

// settleDraft begins the repair that gives a draft a version.
func (t *ticker) settleDraft(ctx context.Context) error {
	origin := t.copy.Origin()
	if !t.copy.Committed().IsZero() {
		return nil
	}
	if t.arrival = (&arrival{origin.History, origin.Horizon, origin.Forked == ""}); !origin.Draft {
		return nil
	}
	t.readFrom(t.copy.Version())
	return t.repair(ctx, errDraft)
}

// fork makes the copy a draft in the current epoch, if a failover that lost commits has led there from the copy's.
func (f *Follower) fork(ctx context.Context, current *postgresState) (bool, error) {
	had, version, origin := f.copy.Origin().Epoch, f.copy.Version(), current.origin
	if f.arrival != nil { // the history is then that of an earlier copy, or the copy has yet to be trusted
		return false, nil
	}
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	fork, err := f.config.Upstream.FindFork(ctx, origin.Epoch.ID, had, version, f.History().ID)
	if err != nil || fork.Horizon == 0 {
		return false, err
	}
	f.logger.Warn("a failover may have lost commits; repairing the copy for the new epoch")
	origin.Horizon, origin.Forked = fork.Horizon, fmt.Sprint(had.ID, "-", version, "-", f.copy.Committed().UnixMicro())
	return true, f.copy.Fork(origin, fork.Position)
}

// forked names the copy that the draft was made of, until it has been repaired.
func (t *ticker) forked() string {
	if !t.copy.Committed().IsZero() {
		return ""
	}
	return t.copy.Origin().Forked
}

func (t *ticker) findBase(ctx context.Context) (*upstream.Base, error) {
	if err := t.checkCopy(ctx); err != nil { // or the repair would keep what Postgres has lost
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	db, version, schema := t.config.Upstream, t.copy.Version(), t.copy.Origin().Epoch.Schema
	if t.arrival != nil {
		if slotLost, err := db.GapAfter(ctx, t.epoch, version); err != nil {
			return nil, err
		} else if !slotLost || t.copy.Committed().IsZero() {
			base, err := db.BaseFrom(ctx, t.epoch, t.arrival.history, t.arrival.horizon, schema)
			if t.forked() != "" {
				base.Fork = version
			}
			return base, err
		}
	}
	return db.FindBase(ctx, t.epoch, version, t.known, schema)
}

// beginMending returns once the commit after the difference is at hand too, so that the sink never waits inside the version.
func (t *ticker) beginMending(ctx context.Context, base *upstream.Base) error {
	name := fmt.Sprint(t.epoch, "-", base.History, "-", t.copy.Version(), "-", t.copy.Committed().UnixMicro(), "-", t.forked())
	difference, err := t.obtainDifference(ctx, base, name)
	if err != nil {
		return err
	}
	following, err := t.commitsAfter(difference.Version, base)(ctx)
	if err != nil {
		difference.Release()
		t.spent = difference.Version
		return err
	}
	t.mending = &mending{difference, difference.Open(), following}
	return nil
}

// readFrom replaces the reader by one of the commits after a version, which need not be a commit's.
func (t *ticker) readFrom(version uint64) {
	t.reader.Close()
	t.reader = t.config.Log.Read(t.epoch, version, time.Time{}, t.config.Dir)
	t.reader.Lost = func(ctx context.Context) bool { return t.lostAfter(ctx, version) }
}

func (t *ticker) commitsAfter(version uint64, base *upstream.Base) repair.Commits {
	t.readFrom(version)
	return func(ctx context.Context) ([]row.Transaction, error) {
		transactions, err := t.readLog(ctx)
		if err == nil && t.reader.History() != base.History { // nothing in the log names a snapshot
			err = errors.New("the repair has met a restart of Postgres")
		}
		return transactions, err
	}
}

// obtainDifference asks the other nodes first. Most stand at the same version, so one scan serves them all.
func (t *ticker) obtainDifference(ctx context.Context, base *upstream.Base, name string) (*repair.Difference, error) {
	shared := t.config.Log.Shared() && (t.arrival == nil || !t.arrival.loaded) // or this node may have the lock already
	for shared {
		// The lock comes before the question, since its last holder offers its difference before it lets go.
		unlock, obstacle := t.config.tryLockCopy(ctx)
		if obstacle == nil {
			defer unlock()
		}
		if difference := t.fetchDifference(ctx, name); difference != nil {
			return difference, nil
		} else if obstacle == nil {
			break
		} else if !errors.Is(obstacle, upstream.ErrCopyBusy) || !sleep(ctx, pollTime) {
			return nil, obstacle
		}
	}
	snapshot := t.copy.Snapshot()
	defer snapshot.Release()
	defer func() { go debug.FreeOSMemory() }() // the keys' hashes
	t.postgresScans.Add(1)
	progress, stop := t.logProgress("comparing the copy with Postgres")
	defer stop()
	difference, err := repair.Find(ctx, repair.Options{
		Upstream: t.config.Upstream, Epoch: t.epoch, Base: base, Copy: snapshot, Dir: t.config.Dir,
		Progress: progress, Log: func(after uint64) repair.Commits { return t.commitsAfter(after, base) },
		Workers: 2 * cores.Most(), // a key costs Postgres more than it does the node
	})
	if err == nil && shared && t.checkpointServer != nil {
		t.checkpointServer.differences.open(name, difference, t.current.secret, t.config.Secret)
	}
	return difference, err
}

// readRepair returns the next transactions of the repair, or none if the log is to be read.
func (t *ticker) readRepair() ([]row.Transaction, error) {
	m := t.mending
	if m == nil {
		return nil, nil
	}
	if m.pieces != nil {
		if piece, err := changelog.ReadPiece(m.pieces); piece.More || err != nil {
			piece.Time = m.following[0].Time
			return []row.Transaction{piece}, err
		}
		m.pieces = nil
		return m.following, nil
	}
	if !t.needsRollback { // the version is whole
		m.difference.Release()
		t.reader.Close()
		t.mending = nil
		t.repairing.Store(false)
		t.openReader()
	}
	return nil, nil
}
