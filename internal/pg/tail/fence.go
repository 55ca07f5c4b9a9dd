package tail

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/epochs"
	"github.com/levada-sync/levada/internal/pg/failover"
	"github.com/levada-sync/levada/internal/pg/room"
	"github.com/levada-sync/levada/internal/pg/seal"
)

const (
	fenceGap        = 4 * time.Millisecond   // at least, so that fences add at most 500 commits a second
	standbyLook     = 2 * time.Millisecond   // between two looks at a standby that commits do not wait for
	quickestLook    = 200 * time.Microsecond // between two looks at a commit that snapshots do not show yet
	slowestLook     = 100 * time.Millisecond // between two looks at whatever keeps a fence waiting
	tellOfWaitAfter = 5 * time.Second
	tellOfWaitEvery = time.Minute
)

// fence stands between the commits that a Tail has decoded and those that it gives. A commit passes once levada.fence has
// reached it, on Postgres's disk and on every awaited standby. So whatever a device has seen, a database can later say
// whether it has that: see sql/85-fence.sql.
//
// Each fence takes all the commits that have come since the last, so a slow disk or standby adds delay and does not
// limit the rate. The row's moves follow one another, and only the waits for them overlap. The WAL has the moves in
// that order, so whichever wait ends lets its own commits pass and all before them. One goroutine calls run, and any
// may call the other methods.
type fence struct {
	db       *pg.DB
	epoch    *epochs.Row
	standbys func() *failover.Standbys // as they were last found
	second   bool
	lanes    *lanes

	// Only the goroutine that moves the row uses these.
	generation string
	ledger     uint64 // as seal.LedgerSQL
	line       line
	quiet      quiet
	began      time.Time // of the last fence

	looking    sync.Mutex // one lane at a time asks how far the standbys have come
	replicated uint64     // the last answer

	mu      sync.Mutex
	waiting []decodedCommit // for a move, in order; the Tail's queue bounds them
	added   uint64          // the last version that has come
	grew    chan struct{}
	passed  passage
}

type decodedCommit struct {
	version uint64
	xid     uint32
	changes bool // it is more than a heartbeat
}

// passage says how far a fence has come.
type passage struct {
	line    string
	version uint64
	next    chan struct{} // closed when it has come further
}

// openFence reads the generation together with the epoch, so that no commit from before a levada resume gets the next one's.
func openFence(ctx context.Context, db *pg.DB, epoch *epochs.Row, second bool, standbys func() *failover.Standbys) (_ *fence, err error) {
	f := &fence{db: db, epoch: epoch, second: second, standbys: standbys, grew: make(chan struct{}, 1)}
	f.passed.next = make(chan struct{})
	first, err := openLane(ctx, db)
	if err != nil {
		return nil, err
	}
	var over string
	err = first.Conn.QueryRow(ctx, `select generation, `+seal.LedgerSQL+`, coalesce((select min(reason) from levada.ended),
		(select '' from levada.epoch where id = $1), $2) from levada.seal`, epoch.ID, epochs.ReasonReplaced).Scan(&f.generation, &f.ledger, &over)
	if err == nil && over != "" {
		err = pg.Ended("%s", over)
	}
	gap, most := secondPause, 1
	if err == nil && !second {
		var allowed room.Allowed
		allowed, err = room.Ask(ctx, first.Conn.PgConn())
		gap, most = fenceGap, allowed.ForFences()
	}
	if err != nil {
		pg.HangUp(first.Conn)
		return nil, err
	}
	f.lanes = newLanes(first, gap, most)
	return f, nil
}

// add takes the next commit of the stream.
func (f *fence) add(c decodedCommit) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.waiting, f.added = append(f.waiting, c), c.version
	signal(f.grew)
}

func (f *fence) lastAdded() uint64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.added
}

func (f *fence) passage() passage {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.passed
}

// await returns once a commit has passed, or the Tail has failed.
func (f *fence) await(running context.Context, version uint64) {
	for p := f.passage(); p.version < version && running.Err() == nil; p = f.passage() {
		select {
		case <-p.next:
		case <-running.Done():
		}
	}
}

// run lets commits pass until a fence fails. It leaves the first lane open, like the Tail's other connections.
func (f *fence) run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { f.addLanes(ctx); return nil })
	group.Go(func() error {
		for {
			m, err := f.begin(ctx)
			if err != nil {
				return err
			}
			group.Go(func() error { return f.finish(ctx, m) })
		}
	})
	err := group.Wait()
	for _, l := range f.lanes.list()[1:] {
		pg.HangUp(l.Conn)
	}
	return err
}

func (f *fence) unmoved() []decodedCommit {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.waiting // add only appends
}

// move is a fence whose row snapshots show, and which Postgres may yet lose.
type move struct {
	lane     *lane
	passed   int    // how many commits it covers
	line     string // the name under which they pass
	version  uint64 // the last of them
	made     time.Time
	standbys *failover.Standbys // before it
}

// begin returns once it has moved the row over at least one commit.
func (f *fence) begin(ctx context.Context) (move, error) {
	for len(f.unmoved()) == 0 {
		select {
		case <-f.grew:
		case <-ctx.Done():
			return move{}, ctx.Err()
		}
	}
	l, err := f.lanes.take(ctx, f.began)
	if err != nil {
		return move{}, err
	}
	for w := f.beginWait(quickestLook); ; w.pause() {
		m, err := f.move(ctx, l, f.unmoved())
		if err == nil && m.passed > 0 {
			f.mu.Lock()
			defer f.mu.Unlock()
			f.waiting = f.waiting[m.passed:]
			return m, nil
		} else if err != nil && pg.SQLState(err) != pg.LockNotAvailable {
			return m, err
		}
		w.obstacle = err
	}
}

// move takes the row over as many of the commits as snapshots show.
func (f *fence) move(ctx context.Context, on *lane, commits []decodedCommit) (m move, err error) {
	f.began = time.Now()
	l := f.line
	if changes := slices.ContainsFunc(commits, func(c decodedCommit) bool { return c.changes }); !l.carries(changes, f.began) {
		l = drawLine(f.generation, f.epoch.NowTimeline, !changes, f.began)
	}
	m = move{lane: on, standbys: f.standbys()}
	if m.passed, err = on.move(ctx, l, commits, f.epoch.ID, f.ledger); errors.Is(err, pg.ErrEpochEnded) {
		return m, err
	} else if err != nil {
		return m, fmt.Errorf("%w: %w", errNoFence, err)
	}
	if m.passed > 0 {
		f.line, f.line.upto = l, commits[m.passed-1].version
		f.quiet.pass(l, commits[:m.passed])
		m.line, m.version, m.made = f.quiet.name(l), f.line.upto, time.Now()
	}
	return m, nil
}

// finish waits until Postgres cannot lose a move, and lets its commits pass.
func (f *fence) finish(ctx context.Context, m move) error {
	end, synchronous, err := m.lane.wait()
	if err != nil {
		return fmt.Errorf("%w: %w", errNoFence, err)
	}
	// A commit also returns when a cluster manager gives up on the standby, and empties the setting.
	if m.standbys.AwaitsByPosition() || m.standbys.Synchronous != synchronous {
		if err := f.awaitStandbys(ctx, m.lane, end); err != nil {
			return err
		}
	}
	f.lanes.giveBack(m.lane, time.Since(m.made))
	f.mu.Lock()
	defer f.mu.Unlock()
	if m.version > f.passed.version { // or a later fence has overtaken it
		close(f.passed.next)
		f.passed = passage{m.line, m.version, make(chan struct{})}
	}
	return nil
}

func (f *fence) awaitStandbys(ctx context.Context, l *lane, position uint64) (err error) {
	f.looking.Lock()
	defer f.looking.Unlock()
	least := standbyLook
	if f.second {
		least = secondPause
	}
	for w := f.beginWait(least); f.replicated < position; w.pause() {
		if f.replicated, err = f.askStandbys(ctx, l); err != nil {
			f.replicated = 0
			return err
		} else if f.replicated >= position || !f.standbys().Awaited() {
			break
		}
	}
	return nil
}

var errNoFence = errors.New("nothing is synced, since Postgres does not commit to levada.fence")

// askStandbys returns a position up to which the standbys have the WAL. A barrier covers every commit made before it.
func (f *fence) askStandbys(ctx context.Context, l *lane) (uint64, error) {
	var barrier uint64
	if last := f.standbys(); last.Synchronous {
		var after pgx.Batch
		var still bool
		pg.AskForStandbys(&after, &still)
		switch safe, err := l.Barrier(ctx, after.QueuedQueries...); {
		case err != nil || still && !last.AwaitsByPosition():
			return safe, err
		case still:
			barrier = safe
		}
	}
	standbys, err := failover.Read(ctx, l.Conn, f.db.FailoverMayLoseWrites)
	if err != nil || standbys.Synchronous {
		return min(barrier, standbys.Flushed()), err
	}
	return standbys.Flushed(), nil
}

// fenceWait paces the looks at something that keeps a fence waiting, and tells the operator if that lasts.
type fenceWait struct {
	fence    *fence
	began    time.Time
	least    time.Duration // between two looks
	tellAt   time.Duration
	obstacle error // nil if it is the standbys
}

func (f *fence) beginWait(least time.Duration) *fenceWait {
	return &fenceWait{fence: f, began: time.Now(), least: least, tellAt: tellOfWaitAfter}
}

func (w *fenceWait) pause() {
	waited := time.Since(w.began)
	if s := w.fence.standbys(); waited > w.tellAt && !w.fence.second {
		w.tellAt += tellOfWaitEvery
		why := cmp.Or(s.Obstacle(), s.String())
		if w.obstacle != nil {
			why = w.obstacle.Error()
		}
		w.fence.db.Log.Warn(why, "waited", waited.Round(time.Second))
	}
	time.Sleep(max(w.least, min(waited/4, slowestLook)))
}

// FenceNeed tries what a tailer does before each delivery, and takes it back.
func FenceNeed(ctx context.Context, conn *pgx.Conn) ([]pg.Need, error) {
	_, err := conn.Exec(ctx, `begin read write; set local lock_timeout = '1s';
		insert into levada.fence values (gen_random_uuid(), 0); delete from levada.fence where false; rollback`)
	if pg.SQLState(err) == "" {
		return nil, err
	}
	need := pg.Need{Why: fmt.Sprintf("%v (%v). Sync goes on once it does", errNoFence, err), Command: "levada status # once that is mended"}
	_, err = conn.Exec(ctx, "rollback")
	return []pg.Need{need}, err
}
