// Package engine runs a node's views and groups: it gives the pure group.Hub its goroutine, its clock and its workers.
//
// The follower feeds it ticks and the gateway feeds it clients, both through bounded queues that slow the sender when
// they are full. Ticks come first. Every method may be called from any goroutine.
package engine

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/levada-sync/levada/internal/gateway"
	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store"
)

// Engine serves one run of ticks after another.
type Engine struct {
	config Config
	loop   atomic.Pointer[loop]
	fatal  chan error
}

// New returns an engine that is not ready until its first Begin.
func New(config Config) *Engine {
	config.Gap = cmp.Or(config.Gap, defaultGap)
	config.Log = cmp.Or(config.Log, slog.Default())
	if config.Behind == nil {
		config.Behind = func() time.Duration { return 0 }
	}
	if config.Applied == nil {
		config.Applied = func(time.Time) {}
	}
	return &Engine{config: config, fatal: make(chan error, 1)}
}

// Run returns when ctx ends, or with the reason why the node cannot go on.
func (e *Engine) Run(ctx context.Context) error {
	select {
	case <-ctx.Done():
		return nil
	case err := <-e.fatal:
		return err
	}
}

// Begin implements follow.Sink.
func (e *Engine) Begin(epoch row.Epoch, first store.Tick) {
	rules, err := query.ParseRules(epoch.Schema, e.config.Rules)
	if err != nil { // the schema has changed under them
		first.Snapshot.Release()
		select {
		case e.fatal <- errors.Join(errors.New("the rules do not fit the database's schema; correct them and start again"), err):
		default:
		}
		return
	}
	e.loop.Store(startLoop(e.config, epoch, rules, first))
}

// Tick implements follow.Sink.
func (e *Engine) Tick(t store.Tick) {
	if l := e.loop.Load(); l != nil {
		l.ticks <- t
	} else {
		t.Snapshot.Release()
	}
}

// End implements follow.Sink.
func (e *Engine) End(error) {
	if l := e.loop.Swap(nil); l != nil {
		close(l.ticks)
		<-l.finished
	}
}

// State implements gateway.Engine.
func (e *Engine) State() gateway.State {
	l := e.loop.Load()
	if l == nil || l.stopped() {
		return gateway.State{}
	}
	state := l.state
	state.Version, state.Opening, state.Behind = l.version.Load(), int(l.opening.Load()), e.config.Behind()
	return state
}

// ConfirmEpoch implements gateway.Engine.
func (e *Engine) ConfirmEpoch(ctx context.Context, id string) error {
	return e.config.ConfirmEpoch(ctx, id)
}

// Stats returns counters for the present run. It waits for the engine's goroutine, and has none if there is no run.
func (e *Engine) Stats() map[string]int64 {
	stats, _ := ask(e, (*loop).stats)
	return stats
}

func (l *loop) stats() map[string]int64 {
	hub, views := l.hub.Stats, l.hub.Views().Stats
	rows, bytes := l.hub.Views().Rows.Len()
	return map[string]int64{
		"version": int64(l.version.Load()), "ticks": l.tickCount, "engine_busy_us": l.busy.Microseconds(),
		"groups": hub.Groups, "queries": hub.Queries, "refusals": hub.Refusals,
		"refused_over_budget": hub.OverBudget, "refused_bad_query": hub.BadQueries,
		"refused_internal": hub.Refusals - hub.OverBudget - hub.BadQueries,
		"patches":          hub.Patches, "patch_bytes": hub.PatchBytes, "puts": hub.Puts, "deletes": hub.Deletes,
		"resumes": hub.Resumes, "resets": hub.Resets, "records_made": hub.Records,
		"views": views.Views, "views_unrouted": views.Unrouted, "views_opening": hub.Opening,
		"views_opened": views.Opened, "views_reopened": hub.Reopenings, "open_reads": views.OpenReads,
		"view_updates": views.Updates, "tick_work": views.TickWork, "rows_held": rows, "row_bytes_held": bytes,
		"arena_bytes": int64(l.hub.Views().Rows.Arena.Used()),
	}
}
