// Package feed gives a node the commits of one epoch, from any place in the log.
//
// The log alone cannot say whether an epoch has ended, a slot is lost, or a commit still exists, so a Feed asks Postgres. It
// belongs to one goroutine.
package feed

import (
	"context"
	"errors"
	"time"

	"github.com/levada-sync/levada/internal/changelog"
	"github.com/levada-sync/levada/internal/follow/retry"
	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/epochs"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store"
)

// ErrNewEpoch means that Postgres has begun another epoch.
var ErrNewEpoch = errors.New("a new epoch has begun")

// Feed is a place in the log.
type Feed struct {
	Upstream *pg.DB
	Log      *changelog.Log
	Copy     *store.Store
	Epoch    string
	Dir      string // for large commits
	// Taken is as in a changelog.Reader.
	Taken func(committed time.Time, waited time.Duration)

	reader *changelog.Reader // nil until the first move
}

// AfterCopy moves the feed to the commits that continue the copy.
func (f *Feed) AfterCopy() { f.move(f.Copy.Version(), f.Copy.Committed(), f.Copy.Version) }

// After moves the feed to the commits after a version, which need not be a commit's.
func (f *Feed) After(version uint64) { f.move(version, time.Time{}, func() uint64 { return version }) }

func (f *Feed) move(version uint64, committed time.Time, reached func() uint64) {
	f.Close()
	f.reader = f.Log.Read(f.Epoch, version, committed, f.Dir)
	f.reader.Taken = f.Taken
	f.reader.Lost = func(ctx context.Context) bool {
		ctx, cancel := context.WithTimeout(ctx, retry.AskTimeout)
		defer cancel()
		gap, _ := epochs.GapAfter(ctx, f.Upstream, f.Epoch, reached())
		return gap
	}
}

// Close releases the place.
func (f *Feed) Close() {
	if f.reader != nil {
		f.reader.Close()
	}
}

// Next is changelog.Reader.Next or NextEarly, but for ErrNewEpoch in place of ErrOtherEpoch.
func (f *Feed) Next(ctx context.Context, early bool) ([]row.Transaction, error) {
	next := f.reader.Next
	if early {
		next = f.reader.NextEarly
	}
	transactions, err := next(ctx)
	if history := f.reader.History(); history != 0 {
		f.Upstream.Primaries.Heard(history)
	}
	for errors.Is(err, changelog.ErrOtherEpoch) {
		// Only Postgres knows which epoch is current: the other may be a stale tailer's.
		if Superseded(ctx, f.Upstream, f.Epoch) {
			return nil, ErrNewEpoch
		}
		transactions, err = next(ctx)
	}
	return transactions, err
}

// AppendBacklog is changelog.Reader.AppendBacklog.
func (f *Feed) AppendBacklog(ctx context.Context, taken []row.Transaction, patience time.Duration) []row.Transaction {
	return f.reader.AppendBacklog(ctx, taken, patience)
}

// Early is changelog.Reader.Early.
func (f *Feed) Early() bool { return f.reader.Early() }

// AtLargeCommit is changelog.Reader.AtLargeCommit.
func (f *Feed) AtLargeCommit() bool { return f.reader.AtLargeCommit() }

// Starved is changelog.Reader.Starved.
func (f *Feed) Starved() bool { return f.reader.Starved() }

// History is changelog.Reader.History.
func (f *Feed) History() uint64 { return f.reader.History() }

// CheckCopy fails, and ends the epoch, if Postgres lacks any commit of the copy.
func (f *Feed) CheckCopy(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, retry.AskTimeout)
	defer cancel()
	return epochs.CheckCopy(ctx, f.Upstream, f.Epoch, f.Copy.Line(), f.Copy.Version())
}

// Superseded reports whether Postgres says that another epoch is now the current one.
func Superseded(ctx context.Context, db *pg.DB, epoch string) bool {
	ctx, cancel := context.WithTimeout(ctx, retry.AskTimeout)
	defer cancel()
	current, err := epochs.Current(ctx, db)
	return err == nil && current.ID != epoch
}
