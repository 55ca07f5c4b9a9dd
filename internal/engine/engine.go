// Package engine runs a node's views and groups. It gives the pure hub.Hub its lock, its clock and one worker for each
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

	"github.com/levada-sync/levada/internal/engine/pace"
	"github.com/levada-sync/levada/internal/follow"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/session/gateway"
	"github.com/levada-sync/levada/internal/store"
	"github.com/levada-sync/levada/internal/sys/cores"
	"github.com/levada-sync/levada/internal/sys/invariants"
)

// Engine serves one run of ticks after another.
type Engine struct {
	config  Config
	indexes *indexes
	run     atomic.Pointer[run]

	epochEnded atomic.Pointer[time.Time] // nil unless that is why the last run of ticks ended
}

// New returns an engine that is not ready until its first Begin.
func New(config Config) *Engine {
	config.Hold, config.Workers = cmp.Or(config.Hold, pace.DefaultBudget), cmp.Or(config.Workers, cores.Most())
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
	r := startRun(e.config, e.indexes, epoch, first)
	e.run.Store(r)
	e.indexes.review(r)
}

// Tick implements follow.Sink.
func (e *Engine) Tick(t store.Tick) {
	r := e.run.Load()
	if r == nil {
		t.Snapshot.Release()
		return
	}
	r.tick(t)
	if !t.More && e.config.Applied != nil {
		e.config.Applied(t.Oldest)
	}
	e.indexes.review(r)
}

// Pace returns when the next tick is wanted. It takes when the last one, which must have been whole, was begun.
func (e *Engine) Pace(began time.Time) {
	time.Sleep(e.config.Load().TickGap() - time.Since(began))
	if r := e.run.Load(); r != nil {
		r.awaitRound()
	}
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
	if r := e.run.Swap(nil); r != nil {
		r.end(told)
	}
}

// overloadedBehind is how far a node must be behind, by its own doing, to count as overloaded.
const overloadedBehind = 2 * time.Second

// State implements gateway.Engine.
func (e *Engine) State() gateway.State {
	r := e.run.Load()
	if r == nil {
		ended := e.epochEnded.Load()
		return gateway.State{Renewing: ended != nil && time.Since(*ended) < renewal}
	}
	if r.stopped.Load() {
		return gateway.State{}
	}
	version := r.version.Load() // first, so that the schema is at least as new
	state, late, behind := *r.schema.Load(), time.Duration(r.late.Load()), time.Duration(r.behind.Load())
	state.Version, state.Behind, state.Opening = version, e.config.Behind()+behind, int(r.opening.Load())
	strained := r.now()-time.Duration(r.strained.Load()) < overloadedBehind
	state.Overloaded = behind > overloadedBehind || strained && state.Behind > overloadedBehind
	state.Late = max(late, r.roundTime()/2) // a change waits for two turns, and so a round has two passes
	longAgo := int64(r.now() - overloadedBehind)
	state.Stuck = !r.tickWaits.Load() && r.ticked.Load() < longAgo || late > overloadedBehind && r.worked.Load() < longAgo
	return state
}
