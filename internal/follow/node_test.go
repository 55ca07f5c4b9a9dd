package follow

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/changelog"
	"github.com/levada-sync/levada/internal/dev/logtest"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store"
)

// node is a follower, and a sink that checks all that it is given. The table has a row for each number from 1 to the
// one in row 0, so a commit that is lost, repeated or shown in part breaks the count.
type node struct {
	*Follower
	t    testing.TB
	dir  string
	stop func()
	done chan error

	inPiece atomic.Pointer[func()] // if set, is called for each tick that ends inside a commit

	mu   sync.Mutex
	seen seen
}

type seen struct {
	running        bool
	inside         bool // a transaction
	epoch          string
	version        uint64
	rows, count    int64
	begunAt        int64 // the count at the last Begin
	ends           []error
	pieces, undone int
	lastTick       time.Time
	longestStall   time.Duration
	largestTick    int
	waits          []time.Duration // from each commit that ended a tick to that tick
}

func startNode(t testing.TB, url, dir string, log *changelog.Log, tune ...func(*Config)) *node {
	t.Helper()
	config := Config{
		Dir: dir, Upstream: database(url), Log: log, Secret: clusterSecret, Logger: testLogger(t),
	}
	if log.Shared() {
		config.PeerListen = "127.0.0.1:0"
	}
	for _, change := range tune {
		change(&config)
	}
	f, err := Open(config)
	must(t, err)
	return runNode(t, f)
}

func runNode(t testing.TB, f *Follower) *node {
	n := &node{Follower: f, t: t, dir: f.config.Dir, done: make(chan error, 1)}
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { n.done <- f.Run(ctx, n) })
	n.stop = sync.OnceFunc(func() {
		cancel()
		running.Wait()
		must(t, f.Close())
	})
	t.Cleanup(n.stop)
	return n
}

func testLogger(t testing.TB) *slog.Logger { return logtest.New(t) }

func (n *node) Begin(epoch row.Epoch, first store.Tick) {
	n.mu.Lock()
	defer n.mu.Unlock()
	s := &n.seen
	if s.running || first.More || len(first.Changes) > 0 || first.Time.IsZero() {
		n.t.Errorf("a bad Begin: running %v, %+v", s.running, first)
	}
	if epoch.ID == s.epoch && first.Version < s.version {
		n.t.Errorf("began again at %d, after %d", first.Version, s.version)
	}
	s.running, s.epoch, s.version, s.lastTick = true, epoch.ID, first.Version, time.Now()
	s.inside = false
	if err := n.recount(first.Snapshot, epoch.Schema.Table("item")); err != nil {
		n.ReportDamage(err)
	} else if s.begunAt = s.count; s.rows != s.count {
		n.t.Errorf("began with %d rows and a count of %d", s.rows, s.count)
	}
	first.Snapshot.Release()
}

func (n *node) recount(snapshot store.Snapshot, item *row.Table) error {
	n.seen.rows = 0
	reader := snapshot.Reader()
	cursor := reader.Scan(item.Indexes[0], nil, []byte{0xff}, false)
	for r, ok := cursor.Next(); ok; r, ok = cursor.Next() {
		n.put(r.Row)
	}
	cursor.Close()
	return reader.Close()
}

func (n *node) put(r row.Row) {
	if r.Cell(0).Int() == 0 {
		n.seen.count = r.Cell(1).Int()
	} else {
		n.seen.rows++
	}
}

func (n *node) Tick(tick store.Tick) {
	defer tick.Snapshot.Release()
	if hook := n.inPiece.Load(); hook != nil && tick.More {
		(*hook)()
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	s, now := &n.seen, time.Now()
	if undoes := s.inside && !tick.More && tick.Version == s.version && len(tick.Changes) == 0; undoes {
		s.undone++
	} else if !s.running || tick.Version <= s.version {
		n.t.Errorf("a tick to %d after %d; running %v", tick.Version, s.version, s.running)
	}
	for _, change := range tick.Changes {
		if change.Table.Name == "item" {
			n.put(change.New.Row)
			if change.Old.Row != nil && change.Old.Row.Cell(0).Int() != 0 && n.Stats()["copy_repairs"] > 0 { // only a repair gives a row again
				s.rows--
			}
		}
	}
	for _, t := range tick.Truncated {
		if t.Name != "item" {
			continue
		}
		if err := n.recount(tick.Snapshot, t); err != nil {
			n.t.Error(err)
		}
	}
	s.largestTick = max(s.largestTick, len(tick.Changes))
	s.longestStall = max(s.longestStall, now.Sub(s.lastTick))
	s.lastTick, s.inside = now, tick.More
	if s.inside {
		s.pieces++
		return
	}
	s.version, s.waits = tick.Version, append(s.waits, now.Sub(tick.Time))
	if s.rows != s.count {
		n.t.Errorf("%d rows and a count of %d at version %d", s.rows, s.count, s.version)
	}
}

func (n *node) End(reason error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.seen.running, n.seen.ends = false, append(n.seen.ends, reason)
}

func (n *node) state() seen {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.seen
}

// awaitCount waits until the node shows at least so many rows. Each piece of a large commit renews its patience.
func (n *node) awaitCount(count int64) seen {
	n.t.Helper()
	for current := false; !current; {
		before := n.state()
		await(n.t, "a node to be current", func() bool {
			s := n.state()
			current = s.running && !s.inside && s.count >= count
			return current || s.pieces > before.pieces && len(s.ends) == len(before.ends)
		})
	}
	return n.state()
}

// want checks how often the node ended a run of ticks, copied from Postgres and took a checkpoint.
func (n *node) want(ends int, copies, checkpoints int64) {
	n.t.Helper()
	s := n.state()
	if len(s.ends) != ends || n.Stats()["postgres_copies"] != copies || n.Stats()["checkpoints_taken"] != checkpoints {
		n.t.Errorf("ended for %v, made %d copies, took %d checkpoints; want %d, %d and %d",
			s.ends, n.Stats()["postgres_copies"], n.Stats()["checkpoints_taken"], ends, copies, checkpoints)
	}
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func await(t testing.TB, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(2 * time.Minute); !done(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting for %s", what)
		}
	}
}
