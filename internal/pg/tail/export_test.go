package tail

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/failover"
	"github.com/levada-sync/levada/internal/pg/schema"
	"github.com/levada-sync/levada/internal/pg/stream"
)

// Sibling returns a Tail of the same epoch that has no stream yet, and no goroutines.
func (t *Tail) Sibling(running context.Context, source *Source, second bool) *Tail {
	return &Tail{source: source, db: source.db, epoch: t.epoch, memory: t.memory, running: running, second: second}
}

func ClaimEpoch(ctx context.Context, db *pg.DB, lock *pgx.Conn) error {
	_, err := (&slotClaim{db: db, conn: lock}).epoch(ctx)
	return err
}

func Publish(ctx context.Context, conn *pgx.Conn, n *schema.Note) error {
	return (&reconciler{running: ctx, conn: conn}).add(n)
}

func Commit(version uint64, xid uint32, changes bool) decodedCommit {
	return decodedCommit{version, xid, changes}
}

// SaveLine returns a function that puts the fence's line back as it is now, but older by some time.
func (f *fence) SaveLine() (putBack func(after time.Duration)) {
	saved := f.line
	return func(after time.Duration) { f.line, f.line.drawn = saved, saved.drawn.Add(-after) }
}
func (s *Source) Backends() *atomic.Pointer[backends]     { return &s.backends }
func (s *Source) Furthest() *atomic.Uint64                { return &s.furthest }
func (s *Source) MetText() *atomic.Bool                   { return &s.metText }
func (s *Source) SetSilence(d time.Duration)              { s.silence = d }
func (s *Source) WorkMem() *atomic.Pointer[raisedWorkMem] { return &s.workMem }
func (t *Tail) Guard() *guard                             { return t.guard }

var TailOpenStream = (*Tail).openStream
var TailReceive = (*Tail).receive

func (t *Tail) Spills() *spillWatch  { return &t.spills }
func (t *Tail) Stream() *stream.Conn { return t.stream }

var TailStreamFailed = (*Tail).streamFailed

func (b *backends) Roles() []string { return b.roles }

type DecodedCommit = decodedCommit

var ErrNoFence = errNoFence

type Fence = fence

var FenceAdd = (*fence).add
var FenceAwait = (*fence).await

// FenceCommit makes one fence by hand, on the first lane.
func FenceCommit(f *fence, ctx context.Context, commits []decodedCommit) (move, error) {
	m, err := f.move(ctx, f.lanes.list()[0], commits)
	if err == nil && m.passed > 0 {
		_, _, err = m.lane.wait()
	}
	return m, err
}

func (f *fence) Control() *pg.Committer { return f.lanes.list()[0].Committer }
func (f *fence) Line() line             { return f.line }

var FencePassage = (*fence).passage
var FenceRun = (*fence).run

func (g *guard) Fence() *fence                                { return g.fence }
func (g *guard) Reconciler() *pgx.Conn                        { return g.reconciler }
func (g *guard) Standbys() *atomic.Pointer[failover.Standbys] { return &g.standbys }
func (g *guard) Watcher() *pgx.Conn                           { return g.watcher }
func (l line) Name() string                                   { return l.name }
func (l line) Upto() uint64                                   { return l.upto }

const LineAge = lineAge

func (m move) Passed() int { return m.passed }

const MostAttempts = mostAttempts

var OpenFence = openFence

func (p passage) Version() uint64 { return p.version }

const PieceBytes = pieceBytes
const ReconcileInterval = reconcileInterval

func (s *spillWatch) Had() *raisedWorkMem { return s.had }

var Visible = visible

func (t *Tail) OpenStream(ctx context.Context, slot string) (err error) {
	t.stream, err = t.openStream(ctx, slot, false)
	return err
}

var FenceAddLane = (*fence).addLane
var FenceBegin = (*fence).begin
var FenceFinish = (*fence).finish
var ErrAnotherServer = errAnotherServer

func (p passage) Line() string { return p.line }

func (f *fence) Close() {
	for _, l := range f.lanes.list() {
		pg.HangUp(l.Conn)
	}
}

// AddTrustedLane is for a fence that no stream feeds.
func (f *fence) AddTrustedLane(ctx context.Context) error {
	l, err := openLane(ctx, f.db)
	if err == nil {
		f.lanes.add(l)
	}
	return err
}

func (f *fence) Pids() []uint32 { return f.lanes.pids() }

type Move = move

func (m move) Line() string    { return m.line }
func (m move) Version() uint64 { return m.version }
