package follow

import (
	"context"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/pg/upstream"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/sys/checked"
)

// Clients are ahead of all that a crash leaves in Postgres, in the log and in the copy on the disk. So Postgres would take
// their versions for lost ones, and doubt their queued writes. A node therefore remembers the last commit that it has shown.
// If the log leads through that very commit into a later run of Postgres, the node says so there before it takes writes.

// shownCommit is a commit, and the run of Postgres under which clients have it.
type shownCommit struct {
	epoch            string
	history, version uint64
	time             int64 // in microseconds since 1970
}

const shownFormat = "%40s %20d %20d %20d" // of one length, so that each replaces the last

// shownPatience is how long a tick waits for the file. The next ones do not wait at all until that write has ended.
const shownPatience = 100 * time.Millisecond

// lastShown has that commit in a file, which outlives a killed process. A stale or torn file only proves less, so it is
// never synced, and its errors are ignored. Only the follower's goroutine uses it.
type lastShown struct {
	shownCommit
	file interface {
		io.WriterAt
		io.Closer
	}
	unwritten atomic.Pointer[shownCommit] // nil unless a goroutine is writing, which ends once the file has this
}

func openLastShown(path string) *lastShown {
	var c shownCommit
	if _, err := fmt.Sscan(string(checked.ReadFile(path)), &c.epoch, &c.history, &c.version, &c.time); err != nil {
		c = shownCommit{}
	}
	file, _ := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	return &lastShown{shownCommit: c, file: file}
}

func (l *lastShown) set(c shownCommit) {
	l.shownCommit = c
	if l.unwritten.Swap(&c) != nil {
		return
	}
	written := make(chan struct{})
	go func() { l.write(); close(written) }()
	select {
	case <-written:
	case <-time.After(shownPatience):
	}
}

func (l *lastShown) write() {
	for {
		c := l.unwritten.Load()
		_, _ = l.file.WriteAt(checked.Line(fmt.Appendf(nil, shownFormat, c.epoch, c.history, c.version, c.time)), 0)
		if l.unwritten.CompareAndSwap(c, nil) {
			return
		}
	}
}

func (l *lastShown) is(epoch string, version uint64, committed time.Time) bool {
	return epoch == l.epoch && !committed.IsZero() && version == l.version && committed.UnixMicro() == l.time
}

// vouching has the commits that Postgres has yet to be told that it has. Any goroutine may use it.
type vouching struct {
	mu    sync.Mutex
	due   []shownCommit
	in    uint64        // the latest run that is known to have them
	since atomic.Uint64 // the run of the first, or 0 if none is due
	grew  chan struct{}
}

// follow takes a run that has all the commits which are due, and perhaps another.
func (v *vouching) follow(history uint64, more ...shownCommit) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.in, v.due = history, append(v.due, more...); len(v.due) > 0 {
		v.since.Store(v.due[0].history)
		select {
		case v.grew <- struct{}{}:
		default:
		}
	}
}

// drop ends the wait for the commits that match.
func (v *vouching) drop(matches func(shownCommit) bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.due = slices.DeleteFunc(v.due, matches); len(v.due) == 0 {
		v.since.Store(0)
	}
}

func (v *vouching) dropAll() { v.drop(func(shownCommit) bool { return true }) }

// tell does nothing unless the connection is to the run that has the commits, since Postgres may have been restored meanwhile.
func (v *vouching) tell(ctx context.Context, conn *pgx.Conn) error {
	v.mu.Lock()
	due, in := slices.Clone(v.due), v.in
	v.mu.Unlock()
	for _, c := range due {
		var told bool
		if err := conn.QueryRow(ctx, upstream.KeptOfRunSQL, c.history, c.version, in).Scan(&told); !told {
			return err
		}
		v.drop(func(other shownCommit) bool { return other == c })
	}
	return nil
}

// run tells Postgres of each commit that is due, until the context ends. No tick waits for that.
func (v *vouching) run(ctx context.Context, db *upstream.DB) {
	for {
		select {
		case <-v.grew:
		case <-ctx.Done():
			return
		}
		for pause := (backoff{most: time.Second}); v.since.Load() != 0; {
			asking, cancel := context.WithTimeout(ctx, askTimeout)
			_ = upstream.WithConn(asking, db, func(conn *pgx.Conn) error { return v.tell(asking, conn) })
			if cancel(); v.since.Load() != 0 && !pause.wait(ctx) {
				return
			}
		}
	}
}

// WritesIn returns the run of Postgres that may take writes. That is History's, once the run knows what it has kept of the last.
func (f *Follower) WritesIn() uint64 {
	now := f.History().ID // first, since it changes last
	if since := f.vouching.since.Load(); since != 0 {
		return since
	}
	return now
}

// trace follows the log from the commit that was last shown. It takes what has just been read, with the run that has it.
func (t *ticker) trace(transactions []row.Transaction, history uint64) {
	if !t.hasShown && t.shown.version > t.copy.Version() {
		t.hasShown = slices.ContainsFunc(transactions, func(tx row.Transaction) bool { return t.shown.is(t.epoch, tx.Version, tx.Time) })
	}
	switch {
	case history == 0:
	case t.hasShown && history != t.shown.history:
		t.hasShown = false
		t.vouching.follow(history, t.shown.shownCommit)
	case history != t.known:
		t.vouching.follow(history)
	}
}

// noteShown comes before the Sink gets a tick that ends a commit.
func (t *ticker) noteShown() {
	if t.hasShown = t.known != 0; t.hasShown {
		t.shown.set(shownCommit{t.epoch, t.known, t.copy.Version(), t.copy.Committed().UnixMicro()})
	}
}
