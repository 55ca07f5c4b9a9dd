package engine

import (
	"maps"
	"runtime/debug"
	"slices"

	"github.com/levada-sync/levada/internal/group"
	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/store"
	"github.com/levada-sync/levada/internal/view"
	"github.com/levada-sync/levada/protocol"
)

// ask runs f on each loop's goroutine. There are no answers if there is no run, and none from a loop that has stopped.
func ask[T any](e *Engine, f func(*loop) T) (answers []T) {
	if c := e.crew.Load(); c != nil {
		for _, l := range c.all() {
			l.call(func(*group.Hub) error { answers = append(answers, f(l)); return nil })
		}
	}
	return answers
}

// Costs returns what each plan has cost in the present run.
func (e *Engine) Costs() []view.Cost {
	byPlan := map[*query.Plan]view.Cost{}
	for _, c := range slices.Concat(ask(e, func(l *loop) []view.Cost { return l.hub.Views().Costs() })...) {
		byPlan[c.Plan] = c.Plus(byPlan[c.Plan])
	}
	return slices.Collect(maps.Values(byPlan))
}

// Refusals returns the reasons of the latest refused queries, the newest of each loop last.
func (e *Engine) Refusals() []protocol.QueryState {
	return slices.Concat(ask(e, func(l *loop) []protocol.QueryState { return l.hub.Refusals() })...)
}

// Subscribers returns how many open queries use the view of a form.
func (e *Engine) Subscribers(key string) (total int) {
	for _, n := range ask(e, func(l *loop) int { return l.hub.Subscribers(key) }) {
		total += n
	}
	return total
}

// Borrow lends f the copy at the latest tick, beside the loop and the openers. It reports false if there is none.
// The run cannot end before f does, and f must not call the Engine.
func (e *Engine) Borrow(f func(*query.Compiler, store.Snapshot, group.Budget)) bool {
	c := e.crew.Load()
	if c == nil {
		return false
	}
	l, done := c.all()[0], make(chan struct{})
	ok := l.call(func(hub *group.Hub) error {
		snapshot, compiler := hub.Views().Snapshot(), hub.Compiler()
		snapshot.Retain()
		l.workers.Go(func() {
			defer close(done)
			debug.SetPanicOnFault(true)
			defer snapshot.Release()
			f(compiler, snapshot, c.budget)
		})
		return nil
	})
	if ok {
		<-done
	}
	return ok
}
