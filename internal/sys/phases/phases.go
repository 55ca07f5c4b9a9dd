// Package phases times the steps of a recovery, a start or a stop, so that one line of the log says where its time went.
//
// A Watch travels in a context, since the steps lie in several packages. Any goroutine may use it.
package phases

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"
)

// Watch has the time of each phase so far. As a value in a log, it also gives their total.
type Watch struct {
	mu          sync.Mutex
	began, last time.Time
	phases      []phase
}

type phase struct {
	name string
	took time.Duration
}

// Start begins the first phase.
func Start() *Watch {
	now := time.Now()
	return &Watch{began: now, last: now}
}

// End ends a phase, and begins the next. The times of one that is repeated add up. A nil Watch does nothing.
func (w *Watch) End(name string) {
	if w == nil {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	i := slices.IndexFunc(w.phases, func(p phase) bool { return p.name == name })
	if i < 0 {
		i, w.phases = len(w.phases), append(w.phases, phase{name: name})
	}
	now := time.Now()
	w.phases[i].took, w.last = w.phases[i].took+now.Sub(w.last), now
}

// LogValue implements slog.LogValuer.
func (w *Watch) LogValue() slog.Value {
	if w == nil {
		return slog.GroupValue()
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	attrs := []slog.Attr{slog.Duration("all", w.last.Sub(w.began).Round(time.Millisecond))}
	for _, p := range w.phases {
		attrs = append(attrs, slog.Duration(p.name, p.took.Round(time.Millisecond)))
	}
	return slog.GroupValue(attrs...)
}

type key struct{}

// With returns a context that carries a Watch.
func With(ctx context.Context, w *Watch) context.Context { return context.WithValue(ctx, key{}, w) }

// Of returns a context's Watch, or nil.
func Of(ctx context.Context) *Watch {
	w, _ := ctx.Value(key{}).(*Watch)
	return w
}

// End ends a phase of the context's Watch, if it has one.
func End(ctx context.Context, name string) { Of(ctx).End(name) }
