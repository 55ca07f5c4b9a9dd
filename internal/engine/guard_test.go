package engine

import (
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/levada-sync/levada/internal/engine/groups"
	"github.com/levada-sync/levada/internal/engine/patch"
	"github.com/levada-sync/levada/internal/session/gateway"
	"github.com/levada-sync/levada/internal/store"
	"github.com/levada-sync/levada/protocol"
)

// buggy is a socket whose methods the hub calls under its lock.
type buggy struct {
	watcher
	whenBusy, whenClosed atomic.Bool
}

func (b *buggy) Busy() bool {
	if b.whenBusy.Load() {
		panic("a bug")
	}
	return false
}

func (b *buggy) Send(m protocol.Message) {
	if b.whenClosed.Load() {
		panic("another bug")
	}
	b.watcher.Send(m)
}

func TestAPanicUnderTheLockEndsTheRunAndNotTheProcess(t *testing.T) {
	type cause func(e *Engine, b *buggy, tick func() store.Tick)
	panicsWhenLoaded := func(e *Engine, socket patch.Socket) {
		_, _ = e.Join(gateway.Arrival{
			Epoch: "test", Client: "new", User: "new", Queries: counterQuery(0, 0), Socket: socket, Loaded: func() { panic("a bug") },
		})
	}
	for name, cause := range map[string]cause{
		"as a task starts": func(e *Engine, b *buggy, tick func() store.Tick) { b.whenBusy.Store(true); e.Tick(tick()) },
		"as a step ends":   func(e *Engine, _ *buggy, _ func() store.Tick) { panicsWhenLoaded(e, &watcher{t: t}) },
		"in a tick": func(e *Engine, _ *buggy, tick func() store.Tick) {
			broken := tick()
			broken.Changes[0].Table = nil
			e.Tick(broken)
		},
		"in a request": func(e *Engine, _ *buggy, _ func() store.Tick) {
			e.instance.Load().do(func(*groups.Hub) { panic("a bug") })
		},
	} {
		t.Run(name, func(t *testing.T) {
			epoch, commit := newCounter(t)
			synctest.Test(t, func(t *testing.T) {
				var restarts, damages atomic.Int32
				e := begin(t, Config{
					Workers: 4, Log: slog.New(slog.DiscardHandler), recovers: true,
					Restart: func(error) { restarts.Add(1) }, Damaged: func(error) { damages.Add(1) },
				}, epoch, commit())
				culprit, other := &buggy{watcher: watcher{t: t}}, &watcher{t: t}
				join(t, e, 0, counterQuery(0, 0), culprit)
				left := join(t, e, 1, counterQuery(0, 1), other)
				time.Sleep(time.Second)
				culprit.whenClosed.Store(true)
				cause(e, culprit, commit)
				time.Sleep(time.Second)
				if _, closed := other.state(); !closed || e.State().Ready || restarts.Load() != 1 || damages.Load() != 0 {
					t.Fatalf("a client was sent away: %v; ready: %v; %d restarts, and %d new copies",
						closed, e.State().Ready, restarts.Load(), damages.Load())
				}
				left.Leave()
				e.End(errBug)
				next, again := commit(), &watcher{t: t}
				e.Begin(epoch, store.Tick{Version: next.Version, Snapshot: next.Snapshot})
				join(t, e, 1, counterQuery(0, 1), again)
				time.Sleep(time.Second)
				if at, closed := again.state(); at != next.Version || closed {
					t.Errorf("in the next run a client is at version %d; closed: %v", at, closed)
				}
			})
		})
	}
}
