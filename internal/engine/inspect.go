package engine

import (
	"github.com/levada-sync/levada/internal/group"
	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/store"
	"github.com/levada-sync/levada/internal/view"
	"github.com/levada-sync/levada/protocol"
)

// ask runs f on the loop's goroutine. It reports false, and f's answer is lost, if there is no run or it ends first.
func ask[T any](e *Engine, f func(*loop) T) (answer T, ok bool) {
	answers := make(chan T, 1)
	if l := e.loop.Load(); l != nil && l.post(func() error { answers <- f(l); return nil }) {
		select {
		case answer = <-answers:
			return answer, true
		case <-l.stopping:
		}
	}
	return answer, false
}

// Costs returns what each plan has cost in the present run.
func (e *Engine) Costs() []view.Cost {
	costs, _ := ask(e, func(l *loop) []view.Cost { return l.hub.Views().Costs() })
	return costs
}

// Refusals returns the reasons of the latest refused queries, the newest last.
func (e *Engine) Refusals() []protocol.QueryState {
	refusals, _ := ask(e, func(l *loop) []protocol.QueryState { return l.hub.Refusals() })
	return refusals
}

// Subscribers returns how many open queries use the view of a form.
func (e *Engine) Subscribers(key string) int {
	n, _ := ask(e, func(l *loop) int { return l.hub.Subscribers(key) })
	return n
}

// Borrow lends f the copy at the latest tick, beside the loop and the openers. It reports false if there is none.
// The run cannot end before f does, and f must not call the Engine.
func (e *Engine) Borrow(f func(*query.Compiler, store.Snapshot, group.Budget)) bool {
	done, ok := ask(e, func(l *loop) chan struct{} {
		done, snapshot := make(chan struct{}), l.hub.Views().Snapshot()
		snapshot.Retain()
		l.workers.Go(func() {
			defer close(done)
			defer snapshot.Release()
			f(l.compiler, snapshot, l.config.Budget.filled())
		})
		return done
	})
	if ok {
		<-done
	}
	return ok
}
