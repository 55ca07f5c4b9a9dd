// Package record keeps each group's record in a Postgres table, behind the patches.
//
// A record is a hint that the client's digest confirms or refutes, so one that is stale, lost or out of reach costs
// only time. No caller waits for a write, and none waits long for a read. Any goroutine may use a Store; its own
// goroutines write, read and collect in batches.
package record

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/pghosts"
	"github.com/levada-sync/levada/internal/sys/took"
)

// Config says where records are kept. Only URL is required.
type Config struct {
	URL       string
	Retention time.Duration // of a record that is not rewritten; 7 days by default
	MostBytes int64         // of the table; 4 GiB by default
	Log       *slog.Logger

	// CollectAfter, if set, is closed once the database is known to be the right one. No record is deleted before.
	CollectAfter <-chan struct{}
	// MayInstall, if set, can put off the making of the table, as while a restore that will bring its own is under way.
	MayInstall func(context.Context) error
}

// Fence orders the sockets that have served a group: what one with a higher fence has stored, no other overwrites.
type Fence int64

// NextFence returns the fence of a socket that joins now. If it has read the group's record, seen is that record's
// fence, and the result is higher whatever the clocks say.
func NextFence(seen Fence, now time.Time) Fence { return max(seen+1, Fence(now.UnixMicro())) }

// Store is the table of records, and the queues in front of it.
type Store struct {
	settings *pgx.ConnConfig
	logins   pghosts.Logins // keeps a connection to write and to collect, and one to read
	log      *slog.Logger
	queue    queue
	reads    chan *read
	values   []byte // of the batch being written

	writing, reading pg.Patience

	mayInstall func(context.Context) error // as in Config

	failing atomic.Bool // the latest statement failed
	full    atomic.Bool // the table is over its bound
	closing chan struct{}
	flushed chan struct{}
	stop    context.CancelFunc
	running sync.WaitGroup
	once    sync.Once

	written, writtenBytes, fenced, dropped, found, missing, damaged, failures, collected atomic.Int64

	fetching took.Histogram
}

// Open returns a Store without waiting for its database, in which it makes its table whenever that is missing.
func Open(cfg Config) (*Store, error) {
	settings, err := parseURL(cfg.URL)
	if err != nil {
		return nil, err
	}
	ctx, stop := context.WithCancel(context.Background())
	s := &Store{
		settings: settings, log: cmp.Or(cfg.Log, slog.Default()), stop: stop, mayInstall: cfg.MayInstall,
		queue:   queue{byClient: map[string]*entry{}, filled: make(chan struct{}, 1)},
		reads:   make(chan *read, maxWaitingReads),
		closing: make(chan struct{}), flushed: make(chan struct{}),
	}
	s.writing.Least, s.reading.Least = statementTimeout, statementTimeout
	s.running.Go(func() { s.writeBehind(ctx) })
	s.running.Go(func() { s.answerReads(ctx) })
	s.running.Go(func() {
		retention := cmp.Or(cfg.Retention, 7*24*time.Hour)
		s.probeUntil(ctx, cfg.CollectAfter, min(retention, collectGap))
		s.running.Go(func() { s.keepConnected(ctx) })
		s.collect(ctx, retention, cmp.Or(cfg.MostBytes, 4<<30))
	})
	return s, nil
}

// Close writes what is queued, unless the database fails or ctx ends first.
func (s *Store) Close(ctx context.Context) {
	s.once.Do(func() { close(s.closing) })
	select {
	case <-s.flushed:
	case <-ctx.Done():
	}
	s.stop()
	s.running.Wait()
	s.logins.Forget()
}

// Stats returns the Store's counters.
func (s *Store) Stats() map[string]int64 {
	stats := map[string]int64{
		"records_queued":        int64(s.queue.length()),
		"records_written":       s.written.Load(),
		"records_written_bytes": s.writtenBytes.Load(),
		"records_fenced":        s.fenced.Load(),
		"records_dropped":       s.dropped.Load(),
		"records_found":         s.found.Load(),
		"records_missing":       s.missing.Load(),
		"records_damaged":       s.damaged.Load(),
		"records_collected":     s.collected.Load(),
		"record_failures":       s.failures.Load(),
	}
	s.fetching.Report(stats, "record_fetch")
	return stats
}
