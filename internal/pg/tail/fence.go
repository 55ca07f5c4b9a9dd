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

	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/epochs"
	"github.com/levada-sync/levada/internal/pg/failover"
	"github.com/levada-sync/levada/internal/pg/seal"
)

const (
	fenceGap        = 2 * time.Millisecond   // at least, so that fences add at most 500 commits a second
	quickestLook    = 200 * time.Microsecond // between two looks at a commit that snapshots do not show yet
	slowestLook     = 100 * time.Millisecond // between two looks at whatever keeps a fence waiting
	tellOfWaitAfter = 5 * time.Second
	tellOfWaitEvery = time.Minute
)

// fence stands between the commits that a Tail has decoded and those that it gives. A commit passes once levada.fence has
// reached it, on Postgres's disk and on every awaited standby. So whatever a device has seen, a database can later say
// whether it has that: see sql/85-fence.sql.
//
// One fence takes all the commits that have come while the last was being made, so a slow disk or standby adds delay and
// does not limit the rate. One goroutine calls run, and any may call the other methods.
type fence struct {
	db       *pg.DB
	epoch    *epochs.Row
	standbys func() *failover.Standbys // as they were last found
	second   bool

	// Only run uses these.
	control    *pg.Committer
	generation string
	ledger     uint64 // as seal.LedgerSQL
	line       line
	quiet      quiet
	began      time.Time // of the last fence

	mu      sync.Mutex
	waiting []decodedCommit // in order; the Tail's queue bounds them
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
	if f.control, err = db.ConnectCommitter(ctx, "control"); err != nil {
		return nil, err
	}
	var over string
	err = f.control.Conn.QueryRow(ctx, `select generation, `+seal.LedgerSQL+`, coalesce((select min(reason) from levada.ended),
		(select '' from levada.epoch where id = $1), $2) from levada.seal`, epoch.ID, epochs.ReasonReplaced).Scan(&f.generation, &f.ledger, &over)
	if err == nil && over != "" {
		err = pg.Ended("%s", over)
	}
	if err != nil {
		pg.HangUp(f.control.Conn)
		return nil, err
	}
	return f, nil
}

// add takes the next commit of the stream.
func (f *fence) add(c decodedCommit) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.waiting = append(f.waiting, c)
	select {
	case f.grew <- struct{}{}:
	default:
	}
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

// run lets commits pass until it fails.
func (f *fence) run(ctx context.Context) error {
	for {
		select {
		case <-f.grew:
		case <-ctx.Done():
			return ctx.Err()
		}
		for f.hasWaiting() {
			time.Sleep(time.Until(f.began.Add(f.gap())))
			if err := f.advance(ctx); err != nil {
				return err
			}
		}
	}
}

func (f *fence) hasWaiting() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return len(f.waiting) > 0
}

func (f *fence) gap() time.Duration {
	if f.second {
		return secondPause
	}
	return fenceGap
}

// advance lets at least one commit pass.
func (f *fence) advance(ctx context.Context) error {
	var made madeFence
	for w := f.beginWait(quickestLook); ; w.pause() {
		f.mu.Lock()
		commits := f.waiting // add only appends
		f.mu.Unlock()
		var err error
		if made, err = f.commit(ctx, commits); err != nil && pg.SQLState(err) != pg.LockNotAvailable {
			return err
		} else if err == nil && made.passed > 0 {
			break
		}
		w.obstacle = err
	}
	for w, safe := f.beginWait(f.gap()), made.safe; !safe; {
		replicated, err := f.replicated(ctx)
		if err != nil {
			return err
		}
		if safe = replicated >= made.end || !f.standbys().Awaited(); !safe {
			w.pause()
		}
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	close(f.passed.next)
	f.passed, f.waiting = passage{f.quiet.name(f.line), f.line.upto, make(chan struct{})}, f.waiting[made.passed:]
	return nil
}

// madeFence is the outcome of one commit to levada.fence.
type madeFence struct {
	passed int    // how many commits it covers
	end    uint64 // a position after its own
	safe   bool   // no standby need be asked whether it has that
}

// commit moves the fence over as many of the commits as snapshots show, in one round trip.
func (f *fence) commit(ctx context.Context, commits []decodedCommit) (made madeFence, _ error) {
	f.began = time.Now()
	l := f.line
	if changes := slices.ContainsFunc(commits, func(c decodedCommit) bool { return c.changes }); !l.carries(changes, f.began) {
		l = drawLine(f.generation, f.epoch.NowTimeline, !changes, f.began)
	}
	versions, xids := make([]int64, len(commits)), make([]int64, len(commits))
	for i, c := range commits {
		versions[i], xids[i] = int64(c.version), int64(c.xid)
	}
	var batch pgx.Batch
	var over string
	var synchronous bool
	batch.Queue("begin read write")
	batch.Queue("select passed, coalesce(ended, '') from levada.pass($1, nullif($2::int8, 0), $3, $4, $5, $6)",
		l.name, l.upto, versions, xids, f.epoch.ID, f.ledger).QueryRow(func(r pgx.Row) error { return r.Scan(&made.passed, &over) })
	batch.Queue("commit")
	batch.Queue("select pg_current_wal_flush_lsn() - '0/0'").QueryRow(func(r pgx.Row) error { return r.Scan(&made.end) })
	pg.AskForStandbys(&batch, &synchronous)
	before := f.standbys()
	if err := f.control.Send(ctx, &batch); err != nil {
		_, _ = f.control.Conn.Exec(ctx, "rollback") // if the connection is lost, its next use fails too
		return made, fmt.Errorf("%w: %w", errNoFence, err)
	} else if over != "" {
		return made, pg.Ended("%s", over)
	}
	if made.passed > 0 {
		f.line, f.line.upto = l, commits[made.passed-1].version
		f.quiet.pass(l, commits[:made.passed])
	}
	// A commit also returns when a cluster manager gives up on the standby, and empties the setting.
	made.safe = !before.AwaitsByPosition() && before.Synchronous == synchronous
	return made, nil
}

var errNoFence = errors.New("nothing is synced, since Postgres does not commit to levada.fence")

// replicated returns a position up to which the standbys have the WAL. A barrier covers every commit made before it.
func (f *fence) replicated(ctx context.Context) (uint64, error) {
	var barrier uint64
	if last := f.standbys(); last.Synchronous {
		var after pgx.Batch
		var still bool
		pg.AskForStandbys(&after, &still)
		switch safe, err := f.control.Barrier(ctx, after.QueuedQueries...); {
		case err != nil || still && !last.AwaitsByPosition():
			return safe, err
		case still:
			barrier = safe
		}
	}
	standbys, err := failover.Read(ctx, f.control.Conn, f.db.FailoverMayLoseWrites)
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
