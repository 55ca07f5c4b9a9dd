// Package mend brings a copy up to date wherever the log cannot: after a lost slot, after a failover that lost commits, and
// after a first copy or a fetch that was interrupted or took long.
//
// It finds the Difference between the copy and a snapshot of Postgres, or fetches that from another node. The difference and
// the first commit after its snapshot make one version. So the snapshot is never shown or saved, and after a crash the copy
// opens as it was before the gap. A Mender belongs to one goroutine, but for Mending, GapEnd and Stats.
package mend

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"runtime/debug"
	"sync/atomic"
	"time"

	"github.com/levada-sync/levada/internal/changelog"
	"github.com/levada-sync/levada/internal/follow/feed"
	"github.com/levada-sync/levada/internal/follow/fetch"
	"github.com/levada-sync/levada/internal/follow/peer"
	"github.com/levada-sync/levada/internal/follow/retry"
	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/epochs"
	"github.com/levada-sync/levada/internal/pg/snapshot"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store"
	"github.com/levada-sync/levada/internal/sys/cores"
	"github.com/levada-sync/levada/internal/sys/phases"
)

const (
	lockPause = time.Second           // between tries for the copy lock
	askPause  = 50 * time.Millisecond // between questions to the other nodes
)

// Config is what a Mender needs.
type Config struct {
	Dir      string
	Copy     *store.Store
	Upstream *pg.DB
	Log      *changelog.Log
	Peers    *peer.Endpoint
	Fetcher  *fetch.Fetcher // has the copy lock
	Logger   *slog.Logger
}

// Mender mends one store's copy.
type Mender struct {
	config        Config
	differences   differenceServer
	stopAnswering func()
	arrival       *arrival // nil once the copy has caught up

	// These last from Begin to End.
	feed     *feed.Feed
	secret   []byte    // the installation's
	crossing *crossing // nil unless a difference is being applied
	spent    uint64    // the version of the last difference that the log did not continue

	mending               atomic.Bool
	gapEnd                atomic.Uint64
	mended, postgresScans atomic.Int64
}

// New returns a Mender, which answers other nodes until it is closed.
func New(config Config) (m *Mender, err error) {
	m = &Mender{config: config, differences: differenceServer{peers: config.Peers}}
	config.Peers.Routes.Handle(differencePath, &m.differences)
	m.stopAnswering, err = config.Peers.Answer(differencesSubject, m.differences.answer)
	return m, err
}

// Close withdraws what is offered to other nodes.
func (m *Mender) Close() {
	m.stopAnswering()
	m.differences.withdraw(nil)
}

// Stats returns counters for the operator.
func (m *Mender) Stats() map[string]int64 {
	return map[string]int64{"copy_repairs": m.mended.Load(), "postgres_scans": m.postgresScans.Load()}
}

// crossing is a difference that is being applied.
type crossing struct {
	difference *Difference
	pieces     io.Reader         // nil once all have been given
	following  []row.Transaction // the first of the log after them
	watch      *phases.Watch
}

// Mending reports whether the copy has met a gap in the log, and has yet to cross it.
func (m *Mender) Mending() bool { return m.mending.Load() }

// GapEnd returns the version to which mending has last taken the copy after a lost slot, in this series of ticks; or 0.
func (m *Mender) GapEnd() uint64 { return m.gapEnd.Load() }

// Cross takes the copy over the gap that a lost slot has left, while the sink goes on with its last version. If the gap
// is of another kind, or the copy cannot be mended, the error includes the gap. Known is a history of Postgres that had the
// copy's version, or 0. Next then gives the transactions.
func (m *Mender) Cross(ctx context.Context, gap error, known uint64) error {
	watch := phases.Start()
	ctx = phases.With(ctx, watch)
	m.mending.Store(true)
	patience := pg.Patience{Least: 2 * retry.AskTimeout} // it has two questions, at least
	for pause := (retry.Backoff{Most: retry.MostPause}); ; {
		var base *snapshot.Base
		err := patience.Try(ctx, func(ctx context.Context) (err error) {
			base, err = m.findBase(ctx, known)
			return err
		})
		watch.End("base")
		if err == nil {
			if m.arrival != nil {
				m.config.Logger.Info("reading what has changed in Postgres since the copy was read")
			} else {
				m.config.Logger.Warn("the slot was lost; repairing the copy, which stays at its version meanwhile", "version", m.config.Copy.Version())
			}
			err = m.beginCrossing(ctx, base)
		}
		switch {
		case err == nil:
			if m.mended.Add(1); m.arrival == nil {
				m.gapEnd.Store(m.crossing.difference.Version)
			}
			m.config.Logger.Info("found what the copy lacks", "changes", m.crossing.difference.Ops, "took", watch)
			m.crossing.watch = phases.Start()
			return nil
		case ctx.Err() != nil:
			return context.Cause(ctx)
		case errors.Is(err, snapshot.ErrCannotMend), errors.Is(err, pg.ErrEpochEnded), errors.Is(err, store.ErrDamaged),
			errors.Is(err, feed.ErrNewEpoch):
			return fmt.Errorf("%w (%w)", gap, err)
		}
		m.config.Logger.Warn("cannot get past a gap in the log for now; trying again", "error", err)
		if !pause.Wait(ctx) {
			return context.Cause(ctx)
		}
		watch.End("failed")
	}
}

var errDraft = fmt.Errorf("%w, whose pieces were read at different times", changelog.ErrGap)

// arrival is what is known of a new copy, so that it can be mended if the log no longer reaches back to it.
type arrival struct {
	history, horizon uint64 // in that run of Postgres, the copy has the work of every transaction before the horizon
	loaded           bool   // from Postgres, by this node alone
}

// Fetched says that the copy is a checkpoint which, in a history of Postgres, has the work of every transaction before a horizon.
func (m *Mender) Fetched(history, horizon uint64) {
	m.arrival = &arrival{history: history, horizon: horizon}
}

// CaughtUp says that the copy is no longer new.
func (m *Mender) CaughtUp() { m.arrival = nil }

// Begin starts a series of ticks from a feed, which mending moves. If the copy is a draft, it finds the difference that gives
// that a version. End must follow, even after an error.
func (m *Mender) Begin(ctx context.Context, from *feed.Feed, secret []byte, known uint64) error {
	m.feed, m.secret, m.spent = from, secret, 0
	origin := m.config.Copy.Origin()
	if !m.config.Copy.Committed().IsZero() {
		return nil
	}
	if m.arrival = (&arrival{origin.History, origin.Horizon, origin.Forked == ""}); !origin.Draft {
		return nil
	}
	m.feed.After(m.config.Copy.Version())
	return m.Cross(ctx, errDraft, known)
}

// End drops a difference that has not been applied.
func (m *Mender) End() {
	m.endCrossing()
	m.gapEnd.Store(0)
}

func (m *Mender) endCrossing() {
	if m.crossing != nil {
		m.crossing.difference.Release()
	}
	m.crossing = nil
	m.mending.Store(false)
}

// Fork makes the copy a draft in the current epoch, if a failover that lost commits has led there from the copy's, in
// which it had some history of Postgres.
func (m *Mender) Fork(ctx context.Context, origin store.Origin, history uint64) (bool, error) {
	had, version := m.config.Copy.Origin().Epoch, m.config.Copy.Version()
	if m.arrival != nil { // the history is then that of an earlier copy, or the copy has yet to be trusted
		return false, nil
	}
	ctx, cancel := context.WithTimeout(ctx, retry.AskTimeout)
	defer cancel()
	fork, err := snapshot.FindFork(ctx, m.config.Upstream, origin.Epoch.ID, had, version, history)
	if err != nil || fork.Horizon == 0 {
		return false, err
	}
	m.config.Logger.Warn("a failover may have lost commits; repairing the copy for the new epoch")
	origin.Horizon, origin.Forked = fork.Horizon, fmt.Sprint(had.ID, "-", version, "-", m.config.Copy.Committed().UnixMicro())
	return true, m.config.Copy.Fork(origin, fork.Position)
}

// forked names the copy that the draft was made of, until it has been mended.
func (m *Mender) forked() string {
	if !m.config.Copy.Committed().IsZero() {
		return ""
	}
	return m.config.Copy.Origin().Forked
}

func (m *Mender) findBase(ctx context.Context, known uint64) (*snapshot.Base, error) {
	db, version, schema := m.config.Upstream, m.config.Copy.Version(), m.config.Copy.Origin().Epoch.Schema
	line := m.config.Copy.Line()
	if now, err := epochs.HistoryOfCopy(ctx, db, m.feed.Epoch, line, version); err != nil { // or mending would keep what Postgres has lost
		return nil, err
	} else if line != "" { // its fence shows that Postgres has the copy's commits
		known = now
	}
	if m.arrival != nil {
		if slotLost, err := epochs.GapAfter(ctx, db, m.feed.Epoch, version); err != nil {
			return nil, err
		} else if !slotLost || m.config.Copy.Committed().IsZero() {
			base, err := snapshot.BaseFrom(ctx, db, m.feed.Epoch, m.arrival.history, m.arrival.horizon, schema)
			if m.forked() != "" {
				base.Fork = version
			}
			return base, err
		}
	}
	return snapshot.FindBase(ctx, db, m.feed.Epoch, version, known, schema)
}

// beginCrossing returns once the commit after the difference is at hand too, so that the sink never waits inside the version.
func (m *Mender) beginCrossing(ctx context.Context, base *snapshot.Base) error {
	name := fmt.Sprint(m.feed.Epoch, "-", base.History, "-", m.config.Copy.Version(), "-", m.config.Copy.Committed().UnixMicro(), "-", m.forked())
	difference, err := m.obtainDifference(ctx, base, name)
	if err != nil {
		return err
	}
	following, err := m.commitsAfter(difference.Version, base)(ctx)
	if err != nil {
		difference.Release()
		m.spent = difference.Version
		return err
	}
	phases.End(ctx, "next_commit")
	m.crossing = &crossing{difference: difference, pieces: difference.Open(), following: following}
	return nil
}

func (m *Mender) commitsAfter(version uint64, base *snapshot.Base) Commits {
	m.feed.After(version)
	return func(ctx context.Context) ([]row.Transaction, error) {
		transactions, err := m.feed.Next(ctx, false)
		if err == nil && m.feed.History() != base.History { // nothing in the log names a snapshot
			err = errors.New("mending has met a restart of Postgres")
		}
		return transactions, err
	}
}

// obtainDifference asks the other nodes first. Most stand at the same version, so one scan serves them all.
func (m *Mender) obtainDifference(ctx context.Context, base *snapshot.Base, name string) (*Difference, error) {
	shared := m.config.Log.Shared() && (m.arrival == nil || !m.arrival.loaded) // or this node may have the lock already
	for tried := (time.Time{}); shared; {
		// The lock comes before the question, since its last owner offers its difference before it lets go.
		obstacle := snapshot.ErrCopyBusy
		if time.Since(tried) >= lockPause {
			var unlock func()
			if unlock, obstacle = m.config.Fetcher.TryLock(ctx); obstacle == nil {
				defer unlock()
			}
			tried = time.Now()
		}
		phases.End(ctx, "await_other")
		difference := m.fetchDifference(ctx, name)
		if phases.End(ctx, "fetch"); difference != nil {
			return difference, nil
		} else if obstacle == nil {
			break
		} else if !errors.Is(obstacle, snapshot.ErrCopyBusy) || !retry.Sleep(ctx, askPause) {
			return nil, obstacle
		}
	}
	snapshot := m.config.Copy.Snapshot()
	defer snapshot.Release()
	defer func() { go debug.FreeOSMemory() }() // the keys' hashes
	m.postgresScans.Add(1)
	progress, stop := m.config.Fetcher.LogProgress("comparing the copy with Postgres")
	defer stop()
	difference, err := Find(ctx, Options{
		Upstream: m.config.Upstream, Epoch: m.feed.Epoch, Base: base, Copy: snapshot, Dir: m.config.Dir,
		Progress: progress, Log: func(after uint64) Commits { return m.commitsAfter(after, base) },
		Workers: 2 * cores.Most(), // a key costs Postgres more than it does the node
	})
	if err == nil && shared && m.config.Peers.URL != "" {
		m.differences.open(name, difference, m.secret)
	}
	return difference, err
}

// Next returns the next transactions of a crossing, or none if the feed is to be read. Whole says that the copy is not inside
// a transaction.
func (m *Mender) Next(whole bool) ([]row.Transaction, error) {
	c := m.crossing
	if c == nil {
		return nil, nil
	}
	if c.pieces != nil {
		if piece, err := changelog.ReadPiece(c.pieces); piece.More || err != nil {
			piece.Time = c.following[0].Time
			return []row.Transaction{piece}, err
		}
		c.pieces = nil
		return c.following, nil
	}
	if whole {
		c.watch.End("apply")
		m.config.Logger.Info("repaired the copy", "version", m.config.Copy.Version(), "took", c.watch)
		m.endCrossing()
		m.feed.AfterCopy()
	}
	return nil, nil
}
