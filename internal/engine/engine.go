// Package engine runs a node's views and groups: it gives the pure group.Hub its goroutine, its clock and its workers,
// and starts further hubs when one goroutine is not enough.
//
// The follower feeds it ticks and the gateway feeds it clients, both through bounded queues that slow the sender when
// they are full. Ticks come first. Every method may be called from any goroutine.
package engine

import (
	"cmp"
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/levada-sync/levada/internal/cores"
	"github.com/levada-sync/levada/internal/follow"
	"github.com/levada-sync/levada/internal/gateway"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store"
)

// Engine serves one run of ticks after another.
type Engine struct {
	config Config
	crew   atomic.Pointer[crew]

	epochEnded atomic.Pointer[time.Time] // nil unless that is why the last run of ticks ended
}

// New returns an engine that is not ready until its first Begin.
func New(config Config) *Engine {
	config.Gap = cmp.Or(config.Gap, defaultGap)
	config.heavyLoad = cmp.Or(config.heavyLoad, heavyLoad)
	config.saturatedFor = cmp.Or(config.saturatedFor, saturatedFor)
	// A core is left to the copy and the sockets.
	config.mostLoops = cmp.Or(config.mostLoops, min(cores.Most()-1, maxLoops))
	config.Log = cmp.Or(config.Log, slog.Default())
	if config.Behind == nil {
		config.Behind = func() time.Duration { return 0 }
	}
	if config.Applied == nil {
		config.Applied = func(time.Time) {}
	}
	return &Engine{config: config}
}

// Begin implements follow.Sink.
func (e *Engine) Begin(epoch row.Epoch, first store.Tick) {
	e.crew.Store(startCrew(e.config, epoch, first))
}

// Tick implements follow.Sink.
func (e *Engine) Tick(t store.Tick) {
	if c := e.crew.Load(); c != nil {
		c.tick(t)
	} else {
		t.Snapshot.Release()
	}
}

// renewal is as long as a client's back-off can get. A copy that takes longer is waited for by trying again.
const renewal = 5 * time.Second

// End implements follow.Sink.
func (e *Engine) End(reason error) {
	var ended *time.Time
	if errors.Is(reason, follow.ErrNewEpoch) {
		ended = new(time.Now())
	}
	e.epochEnded.Store(ended)
	if c := e.crew.Swap(nil); c != nil {
		c.end()
	}
}

// A node is overloaded if it is this far behind, and that is its own doing: ticks queue up, or every loop is busy for
// this share of its time.
const (
	overloadedBehind = 2 * time.Second
	overloadedShare  = 0.4
)

// State implements gateway.Engine.
func (e *Engine) State() gateway.State {
	c := e.crew.Load()
	if c == nil {
		ended := e.epochEnded.Load()
		return gateway.State{Renewing: ended != nil && time.Since(*ended) < renewal}
	}
	version, stage := c.oldest()
	state := stage.state
	state.Version, state.Behind = version, e.config.Behind()
	var queued time.Duration
	busy := true
	for _, l := range c.all() {
		if l.stopped() {
			return gateway.State{}
		}
		queued, busy = max(queued, l.backlog()), busy && l.busyShare.get() > overloadedShare
		state.Opening += int(l.opening.Load())
	}
	state.Behind += queued
	state.Overloaded = queued > overloadedBehind || busy && state.Behind > overloadedBehind
	return state
}

// Stats returns counters for the present run. It waits for the engine's goroutines, and has none if there is no run.
func (e *Engine) Stats() map[string]int64 {
	c := e.crew.Load()
	if c == nil {
		return map[string]int64{}
	}
	_, stage := c.oldest()
	total := map[string]int64{"schema": int64(stage.state.Epoch.Schema.Number)}
	for _, stats := range ask(e, (*loop).stats) {
		for name, n := range stats {
			total[name] += n
		}
		total["version"], total["ticks"], total["groups_moved"] = stats["version"], stats["ticks"], stats["groups_moved"]
	}
	return total
}

func (l *loop) stats() map[string]int64 {
	hub, views := l.hub.Stats, l.hub.Views().Stats
	rows, bytes := l.hub.Views().Rows.Len()
	return map[string]int64{
		"version": int64(l.version.Load()), "ticks": l.tickCount, "engine_busy_us": l.busy.Load() / 1000,
		"groups": hub.Groups, "queries": hub.Queries, "refusals": hub.Refusals,
		"refused_over_budget": hub.OverBudget, "refused_bad_query": hub.BadQueries,
		"refused_internal": hub.Refusals - hub.OverBudget - hub.BadQueries,
		"patches":          hub.Patches, "patch_bytes": hub.PatchBytes, "puts": hub.Puts, "deletes": hub.Deletes,
		"resumes": hub.Resumes, "resets": hub.Resets, "records_made": hub.Records,
		"views": views.Views, "views_unrouted": views.Unrouted, "views_opening": hub.Opening,
		"views_opened": views.Opened, "views_reopened": hub.Reopenings,
		"views_set_aside": hub.SetAside, "open_reads": views.OpenReads,
		"view_updates": views.Updates, "tick_work": views.TickWork, "rows_held": rows, "row_bytes_held": bytes,
		"seats_taken": hub.SeatsTaken, "seats_left": hub.SeatsLeft, "seats_regained": hub.SeatsRegained,
		"user_lookups": views.UserLookups, "queries_waiting": hub.Waiting,
		"groups_migrating": int64(l.hub.Lingering()), "engine_loops": 1, "groups_moved": l.moves.Load(),
		"arena_bytes": int64(l.hub.Views().Rows.Arena.Footprint()),
	}
}
