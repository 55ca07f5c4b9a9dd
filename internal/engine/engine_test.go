package engine

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/levada-sync/levada/internal/engine/pace"
	"github.com/levada-sync/levada/internal/engine/patch"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/session/gateway"
	"github.com/levada-sync/levada/internal/store"
	"github.com/levada-sync/levada/internal/store/storetest"
	"github.com/levada-sync/levada/protocol"
)

// watcher is a client that holds one counter, whose value is the version that wrote it.
type watcher struct {
	t *testing.T

	mu     sync.Mutex
	at     protocol.Position
	closed bool
}

func (w *watcher) Busy() bool { return false }

func (w *watcher) Send(protocol.Message) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.closed = true
}

func (w *watcher) SendPatch(frame []byte, _ bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	var p protocol.Patch
	if err := p.Decode(frame); err != nil || p.FromStep != w.at.Step || p.FromVersion != w.at.Version ||
		p.First != (w.at.Step == 0) || p.Version < w.at.Version || p.Digest != protocol.Hash(1, counter(p.Version)) {
		w.t.Errorf("a replica at %+v got %+v, %v", w.at, p, err)
	}
	w.at = protocol.Position{Version: p.Version, Step: p.FromStep + 1}
}

func (w *watcher) state() (version uint64, closed bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.at.Version, w.closed
}

func counter(value uint64) row.Row {
	return row.Row{}.Append(row.Cell{1}).Append(row.AppendInt(nil, int64(value)))
}

// newCounter returns a copy's epoch, and a function that commits the next value of its counter.
func newCounter(t *testing.T) (row.Epoch, func() store.Tick) {
	number := row.Type{Kind: row.Int, Name: "int8"}
	schema := row.NewSchema([]*row.Table{row.Ledger(),
		{Name: "counter", Key: []int{0}, Columns: []row.Column{{Name: "id", Type: number}, {Name: "value", Type: number}}}})
	copied, version, kind := storetest.Open(t, schema), uint64(1), row.Insert
	schema.Rules = []byte(`{"counter": {"read": true}}`)
	return row.Epoch{ID: "test", Schema: schema}, func() store.Tick {
		version++
		op := row.Op{Kind: kind, Table: 1, Row: counter(version)}
		tick, err := copied.Apply([]row.Transaction{{Version: version, Ops: []row.Op{op}}})
		kind = row.Update
		if err != nil {
			t.Fatal(err)
		}
		return tick
	}
}

// begin starts a run that ends with the test.
func begin(t testing.TB, config Config, epoch row.Epoch, first store.Tick) *Engine {
	e := New(config)
	e.Begin(epoch, store.Tick{Version: first.Version, Snapshot: first.Snapshot})
	t.Cleanup(func() { e.End(nil) })
	return e
}

func join(t testing.TB, e *Engine, client int, queries []protocol.Query, socket patch.Socket) gateway.Group {
	g, refusal := e.Join(gateway.Arrival{
		Epoch: "test", Client: fmt.Sprint(client), User: fmt.Sprint(client), Queries: queries,
		Socket: socket, Record: func(*patch.Record) {}, Loaded: func() {},
	})
	if refusal != nil {
		t.Fatal(refusal)
	}
	return g
}

func TestManyWorkersKeepEveryClientInStep(t *testing.T) {
	epoch, commit := newCounter(t)
	synctest.Test(t, func(t *testing.T) {
		e := begin(t, Config{Delay: time.Nanosecond, Workers: 4}, epoch, commit())
		watchers := make([]*watcher, 1000)
		for i := range watchers {
			watchers[i] = &watcher{t: t}
			join(t, e, i, counterQuery(0, i%300), watchers[i])
		}
		for range 100 {
			e.Tick(commit())
		}
		time.Sleep(time.Second)
		for _, w := range watchers {
			if at, closed := w.state(); at != e.State().Version || closed {
				t.Fatalf("a client is at version %d; closed: %v; %v", at, closed, e.Stats())
			}
		}
		e.End(nil)
		for _, w := range watchers {
			if _, closed := w.state(); !closed {
				t.Fatal("a socket outlived the run")
			}
		}
	})
}

func TestChangesAreDelayedOnlyByANodeThatIsAtWorkOnManyPatches(t *testing.T) {
	const ticks = 400
	for name, c := range map[string]struct {
		load    pace.Load
		clients int
		held    bool
	}{
		"many clients, busy cores": {pace.Load{Cores: 1}, 20, true},
		"many clients, idle cores": {pace.Load{}, 20, false},
		"one client, busy cores":   {pace.Load{Cores: 1}, 1, false},
		"one client, a full link":  {pace.Load{Link: 1}, 1, true},
	} {
		epoch, commit := newCounter(t)
		synctest.Test(t, func(t *testing.T) {
			e := begin(t, Config{Workers: 1, Load: func() pace.Load { return c.load }}, epoch, commit())
			var patches atomic.Int64
			for i := range c.clients {
				join(t, e, i, counterQuery(0, 0), listener(func(protocol.Patch) { patches.Add(1) }))
			}
			time.Sleep(time.Second)
			patches.Store(0)
			for range ticks {
				e.Tick(commit())
				time.Sleep(pace.Beat)
			}
			synctest.Wait()
			if each := int(patches.Load()) / c.clients; c.held && each > ticks/3 || !c.held && each != ticks {
				t.Errorf("%s: each client got %d patches for %d ticks", name, each, ticks)
			}
		})
	}
}

func TestTheNextTickWaitsForTheRoundOrForTheEndOfTheRun(t *testing.T) {
	for _, ends := range []bool{false, true} {
		epoch, commit := newCounter(t)
		synctest.Test(t, func(t *testing.T) {
			e := begin(t, Config{Workers: 1}, epoch, commit())
			var slow, wanted atomic.Bool
			const clients, perPatch = 500, 20 * time.Millisecond
			for i := range clients {
				join(t, e, i, counterQuery(0, 0), listener(func(protocol.Patch) {
					if slow.Load() {
						time.Sleep(perPatch)
					}
				}))
			}
			time.Sleep(time.Second)
			slow.Store(true)
			e.Tick(commit())
			go func() { e.Pace(time.Now()); wanted.Store(true) }()
			time.Sleep(clients * perPatch / 2)
			if state := e.State(); wanted.Load() || state.Stuck || state.Late < time.Second {
				t.Errorf("halfway, a tick is wanted: %v; the state is %+v", wanted.Load(), state)
			}
			if ends {
				e.End(nil)
			} else {
				time.Sleep(clients*perPatch/2 + perPatch)
			}
			if synctest.Wait(); !wanted.Load() {
				t.Errorf("no tick is wanted; the run has ended: %v", ends)
			}
		})
	}
}
