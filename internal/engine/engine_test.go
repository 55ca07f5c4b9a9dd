package engine

import (
	"fmt"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/gateway"
	"github.com/levada-sync/levada/internal/group"
	"github.com/levada-sync/levada/internal/row"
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

func TestABusyEngineSpreadsItsGroupsWithoutTheirNoticing(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(4))
	epoch, commit := newCounter(t)
	e := New(Config{Gap: time.Nanosecond, heavyLoad: 1e-6, mostLoops: 3, saturatedFor: 1})
	first := commit()
	version := first.Version
	e.Begin(epoch, store.Tick{Version: version, Snapshot: first.Snapshot})

	watchers := make([]*watcher, 1000)
	for i := range watchers {
		watchers[i] = &watcher{t: t}
		if _, err := e.Join(gateway.Arrival{
			Epoch: "test", Client: fmt.Sprint(i), Queries: []protocol.Query{{Query: []byte(`{"from": "counter"}`)}},
			Socket: watchers[i], Record: func(*group.Record) {}, Loaded: func() {},
		}); err != nil {
			t.Fatal(err)
		}
	}
	deadline := time.Now().Add(time.Minute)
	for e.Stats()["groups_moved"] < 50 && time.Now().Before(deadline) {
		version++
		e.Tick(commit())
	}
	for _, w := range watchers {
		for at, closed := w.state(); at != version; at, closed = w.state() {
			e.Stats()
			if closed || time.Now().After(deadline) {
				t.Fatalf("a client is at version %d of %d; closed: %v; %v", at, version, closed, e.Stats())
			}
		}
	}
	e.End(nil)
	for _, w := range watchers {
		if _, closed := w.state(); !closed {
			t.Fatal("a socket outlived the run")
		}
	}
}
