// Package engine runs a node's views and groups. It gives the pure groups.Hub its lock, its clock and one worker for each
// core.
//
// The follower feeds it ticks and the gateway feeds it clients. Both only take the lock for a moment, to note what has
// happened and queue tasks. The workers do all the rest, mostly without the lock. Any goroutine may call any method.
package engine

import (
	"cmp"
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/levada-sync/levada/internal/engine/circles"
	"github.com/levada-sync/levada/internal/engine/pace"
	"github.com/levada-sync/levada/internal/follow"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/session/gateway"
	"github.com/levada-sync/levada/internal/store"
	"github.com/levada-sync/levada/internal/sys/cores"
	"github.com/levada-sync/levada/internal/sys/invariants"
)

// Engine serves one sequence of ticks after another.
type Engine struct {
	config   Config
	indexes  *indexes
	instance atomic.Pointer[instance]
	circles  atomic.Pointer[circles.Finder] // of the latest schema that was asked

	epochEnded atomic.Pointer[time.Time] // nil unless that is why the last instance ended
}

// New returns an engine that is not ready until its first Begin.
func New(config Config) *Engine {
	config.Delay, config.Workers = cmp.Or(config.Delay, pace.DefaultBudget), cmp.Or(config.Workers, cores.Most())
	config.Log = cmp.Or(config.Log, slog.Default())
	config.recovers = config.recovers || !invariants.Enabled
	if config.Behind == nil {
		config.Behind = func() time.Duration { return 0 }
	}
	if config.Load == nil {
		config.Load = func() pace.Load { return pace.Load{} }
	}
	return &Engine{config: config, indexes: newIndexes(config)}
}

// Begin implements follow.Sink.
func (e *Engine) Begin(epoch row.Epoch, first store.Tick) {
	in := startInstance(e.config, e.indexes, epoch, first)
	e.instance.Store(in)
	e.indexes.review(in)
}

// Tick implements follow.Sink.
func (e *Engine) Tick(t store.Tick) {
	in := e.instance.Load()
	if in == nil {
		t.Snapshot.Release()
		return
	}
	in.tick(t)
	if !t.More && e.config.Applied != nil {
		e.config.Applied(t.Oldest)
	}
	e.indexes.review(in)
}

// Pace returns when the next tick is wanted. It takes when the last one, which must have been whole, was begun. Its result
// is how far apart the log's batches may be.
//
// If they are that far apart, a tick must be wanted by the time that the next one comes. Its commits would otherwise wait twice.
func (e *Engine) Pace(began time.Time) (gap time.Duration) {
	if in := e.instance.Load(); in != nil {
		gap = time.Duration(in.tickGap.Load())
		time.Sleep(gap - max(gap-pace.Beat, 0)/5 - time.Since(began))
		in.awaitRound()
	}
	return gap
}

// renewal is as long as a client's back-off can get. A copy that takes longer is waited for by trying again.
const renewal = 5 * time.Second

// End implements follow.Sink.
func (e *Engine) End(reason error) {
	var ended *time.Time
	told := errStopped
	if errors.Is(reason, follow.ErrNewEpoch) {
		ended, told = new(time.Now()), errNewEpoch
	}
	e.epochEnded.Store(ended)
	if in := e.instance.Swap(nil); in != nil {
		in.end(told)
	}
}

// stuckAfter is how long a node must have made no tick, or finished no task, to count as stuck.
const stuckAfter = 2 * time.Second

// State implements gateway.Engine.
func (e *Engine) State() gateway.State {
	in := e.instance.Load()
	if in == nil {
		ended := e.epochEnded.Load()
		return gateway.State{Renewing: ended != nil && time.Since(*ended) < renewal}
	}
	if in.stopped.Load() {
		return gateway.State{}
	}
	version := in.version.Load() // first, so that the schema is at least as new
	state, late, behind := *in.schema.Load(), time.Duration(in.late.Load()), time.Duration(in.behind.Load())
	state.Version, state.Behind, state.Opening = version, e.config.Behind()+behind, int(in.opening.Load())
	state.Late = max(late, in.roundTime()/2) // a change waits for two turns, and so a round has two passes
	longAgo := int64(in.now() - stuckAfter)
	state.Stuck = !in.tickWaits.Load() && in.ticked.Load() < longAgo || late > stuckAfter && in.worked.Load() < longAgo
	return state
}
