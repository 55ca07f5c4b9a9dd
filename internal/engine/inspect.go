package engine

import (
	"iter"
	"runtime/debug"

	"github.com/levada-sync/levada/internal/engine/groups"
	"github.com/levada-sync/levada/internal/engine/sched"
	"github.com/levada-sync/levada/internal/engine/views"
	"github.com/levada-sync/levada/internal/engine/waits"
	"github.com/levada-sync/levada/internal/ivm"
	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/query/compile"
	"github.com/levada-sync/levada/internal/query/permit"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store"
	"github.com/levada-sync/levada/internal/sys/slab"
	"github.com/levada-sync/levada/protocol"
)

// ask runs f under the lock. The answer is the zero value if there is no run.
func ask[T any](e *Engine, f func(*instance, *groups.Hub) T) (answer T) {
	if in := e.instance.Load(); in != nil {
		in.do(func(h *groups.Hub) { answer = f(in, h) })
	}
	return answer
}

// Stats returns counters for the present instance, and none if there is no instance.
func (e *Engine) Stats() map[string]int64 { return ask(e, (*instance).stats) }

func (in *instance) stats(h *groups.Hub) map[string]int64 {
	counts, views, queue := h.Stats, h.Views().Stats, h.Queue()
	stats := map[string]int64{
		"busy_hold_ms": h.Pacer.Delay().Milliseconds(),
		"version":      int64(h.Version()), "schema": int64(h.Compiler().Schema().Number), "ticks": in.ticks,
		"engine_busy_us": in.busy.Microseconds(), "engine_workers": int64(in.config.Workers),
		"tasks_waiting": int64(queue.Waiting()), "tasks_late_ms": queue.Behind().Milliseconds(),

		"groups": counts.Groups, "queries": counts.Queries, "queries_waiting": counts.Waiting,
		"refusals": counts.Refusals, "refused_over_budget": counts.OverBudget, "refused_overloaded": counts.Overloaded,
		"refused_bad_query": counts.BadQueries,
		"refused_internal":  counts.Refusals - counts.OverBudget - counts.Overloaded - counts.BadQueries,
		"patches":           counts.Patches, "patch_bytes": counts.PatchBytes, "puts": counts.Puts, "deletes": counts.Deletes,
		"edits":   counts.Edits,
		"resumes": counts.Resumes, "resets": counts.Resets, "records_made": counts.Records,
		"groups_migrating": int64(h.OnOldSchemas()),

		"views": views.Views, "views_polled": views.Polled, "views_hydrating": views.Hydrating,
		"hydrations": views.Hydrations, "rehydrations": views.Rehydrations, "hydration_work": views.HydrationWork,
		"repairs": views.Repairs, "vain_repairs": views.VainRepairs, "repair_work": views.RepairWork, "hits": views.Hits,
		"rows_held": views.Rows, "view_bytes": int64(h.Memory()),
		"slab_bytes": slab.Taken(), "slab_used_bytes": int64(in.env.Rows.Heap().Usage().Bytes),
	}
	h.Times.Report(stats)
	for class, work := range queue.Done {
		stats["work_"+sched.Class(class).String()+"_us"] = work.Microseconds()
	}
	for _, cause := range []waits.Cause{waits.SlowConnection, waits.NodeFull, waits.OwnWork, waits.SharedWork} {
		stats["long_waits_"+string(cause)] = h.LongWaits(cause)
	}
	return stats
}

// Costs returns what each plan has cost in the present instance.
func (e *Engine) Costs() []views.Cost {
	return ask(e, func(_ *instance, h *groups.Hub) []views.Cost { return h.Views().Costs() })
}

// Refusals returns the reasons of the latest refused queries, the newest last.
func (e *Engine) Refusals() []protocol.QueryState {
	return ask(e, func(_ *instance, h *groups.Hub) []protocol.QueryState { return h.Refusals() })
}

// Subscribers returns how many open queries use the view of a form.
func (e *Engine) Subscribers(key compile.Key) int {
	return ask(e, func(_ *instance, h *groups.Hub) int { return h.Views().Subscribers(key) })
}

// User says why a user waits, or last waited.
func (e *Engine) User(name string) waits.UserReport {
	return ask(e, func(_ *instance, h *groups.Hub) waits.UserReport { report, _ := h.User(name); return report })
}

// Users reports on at most so many of the users that are in a long wait, or have lately been.
func (e *Engine) Users(most int) []waits.UserReport {
	return ask(e, func(_ *instance, h *groups.Hub) []waits.UserReport { return h.Users(most) })
}

// Borrow lends f the copy at the latest commit. It reports false if there is none. The instance cannot end before f does.
func (e *Engine) Borrow(f func(*compile.Compiler, store.Snapshot, ivm.Env)) bool {
	done := ask(e, func(in *instance, h *groups.Hub) chan struct{} {
		_, snapshot := h.Views().LatestCommit()
		compiler, done := h.Compiler(), make(chan struct{})
		snapshot.Retain()
		in.running.Go(func() {
			defer close(done)
			debug.SetPanicOnFault(true)
			defer snapshot.Release()
			f(compiler, snapshot, in.env)
		})
		return done
	})
	if done != nil {
		<-done
	}
	return done != nil
}

// SampleParts implements gateway.Config's function. It reads the last rows by key, which are mostly the newest.
func (e *Engine) SampleParts(rules *permit.Rules) (sample query.PartSample) {
	const sampled = 256
	e.Borrow(func(compiler *compile.Compiler, snapshot store.Snapshot, _ ivm.Env) {
		reader := snapshot.Reader()
		defer func() { _, _ = recover(), reader.Close() }() // damage to the copy is left for a view to find
		sample = query.SampleParts(rules.Parts, func(t *row.Table) iter.Seq[row.Row] {
			return func(yield func(row.Row) bool) {
				if !compiler.Schema().Has(t) {
					return
				}
				cursor := reader.Scan(t.Indexes[0], nil, []byte{0xff}, true)
				defer cursor.Close()
				for range sampled {
					if found, ok := cursor.Next(); !ok || !yield(found.Row) {
						return
					}
				}
			}
		})
	})
	return sample
}
