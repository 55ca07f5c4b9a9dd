package engine

import (
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/levada-sync/levada/internal/engine/patch"
	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/session/gateway"
	"github.com/levada-sync/levada/internal/store"
	"github.com/levada-sync/levada/protocol"
)

// frailCopy counts the holders of its snapshots. Once it is broken, every new reader finds nothing and says why.
type frailCopy struct {
	holders atomic.Int64
	broken  atomic.Bool
}

type frailSnapshot struct {
	store.Snapshot
	copy *frailCopy
}

func (c *frailCopy) lend(t store.Tick) store.Tick {
	c.holders.Add(1)
	t.Snapshot = frailSnapshot{t.Snapshot, c}
	return t
}

func (s frailSnapshot) Retain()  { s.copy.holders.Add(1); s.Snapshot.Retain() }
func (s frailSnapshot) Release() { s.Snapshot.Release(); s.copy.holders.Add(-1) }

func (s frailSnapshot) Reader() store.Reader {
	if s.copy.broken.Load() {
		return brokenReader{}
	}
	return s.Snapshot.Reader()
}

type (
	brokenReader struct{}
	emptyCursor  struct{}
)

var errBroken = errors.New("the disk is broken")

func (brokenReader) Get(*row.Table, []byte) (store.Stored, bool)        { return store.Stored{}, false }
func (brokenReader) Scan(*row.Index, []byte, []byte, bool) store.Cursor { return emptyCursor{} }
func (brokenReader) Count(*row.Index, []byte, []byte) int               { return 0 }
func (brokenReader) Rows(*row.Table) int                                { return 0 }
func (brokenReader) Indexes(t *row.Table) []*row.Index                  { return t.Indexes }
func (brokenReader) SearchWords(*row.Table, []row.Sort, [][]byte) (store.Cursor, int, bool) {
	return nil, 0, false
}

func (brokenReader) Search(*row.Table, int, [][]byte) (store.Cursor, int, bool) { return nil, 0, false }
func (brokenReader) Close() error                                               { return errBroken }
func (emptyCursor) Next() (store.Stored, bool)                                  { return store.Stored{}, false }
func (emptyCursor) Close()                                                      {}

// counterQuery has the one counter as its answer whatever n is, and a view for each n.
func counterQuery(id uint32, n int) []protocol.Query {
	return []protocol.Query{{
		ID: id, Query: []byte(`{"from": "counter", "where": ["value", ">", {"param": "n"}], "limit": 1}`),
		Params: query.Values{"n": json.RawMessage(fmt.Sprint(-n))},
	}}
}

// visit is one socket's life. Its client id is one of few, so it often replaces another socket, or is replaced.
func visit(t *testing.T, e *Engine, over *atomic.Bool) {
	w, loaded := &watcher{t: t}, new(atomic.Int32)
	g, refusal := e.Join(gateway.Arrival{
		Epoch: "test", Client: fmt.Sprint(rand.N(400)), User: fmt.Sprint(rand.N(1000)), Queries: counterQuery(0, rand.N(50)),
		Socket: w, Record: func(*patch.Record) {}, Loaded: func() { loaded.Add(1) },
	})
	if refusal != nil {
		return
	}
	for id, last := uint32(1), 2+rand.Uint32N(200); id < last; id++ {
		if _, closed := w.state(); closed || over.Load() {
			break
		}
		time.Sleep(rand.N(20 * time.Millisecond))
		switch rand.N(8) {
		case 0:
			g.Open(counterQuery(id, rand.N(50)))
		case 1:
			g.Close([]uint32{1 + rand.Uint32N(id)}, time.Now())
		case 2:
			g.Refresh(nil)
		}
	}
	ended := over.Load()
	if _, closed := w.state(); ended && !closed {
		t.Error("a socket outlived the run")
	}
	g.Leave()
	if n := loaded.Load(); n != 1 {
		t.Errorf("a client's turn ended %d times", n)
	}
}

// Each watcher checks every patch, so one made from a failed read, or sent twice by two workers, fails the test.
// It is most useful under the race detector.
func TestARunEndsOrBreaksWhileClientsComeAndGo(t *testing.T) {
	epoch, commit := newCounter(t)
	for _, breaks := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			var frail frailCopy
			var damaged, over atomic.Bool
			e := begin(t, Config{
				Delay: time.Nanosecond, Grace: 10 * time.Millisecond, Workers: 4, Log: slog.New(slog.DiscardHandler),
				Damaged: func(err error) { damaged.Store(errors.Is(err, errBroken)) },
			}, epoch, frail.lend(commit()))
			var clients sync.WaitGroup
			for range 200 {
				clients.Go(func() {
					for !over.Load() {
						visit(t, e, &over)
						time.Sleep(time.Millisecond)
					}
				})
			}
			for tick := range 1000 {
				frail.broken.Store(breaks && tick > 990)
				e.Tick(frail.lend(commit()))
				e.Users(10)
				time.Sleep(time.Duration(tick%3) * time.Millisecond)
			}
			e.End(nil)
			if held := frail.holders.Load(); held != 0 || damaged.Load() != breaks {
				t.Errorf("%d snapshots are held after the end; damage was reported: %v", held, damaged.Load())
			}
			over.Store(true)
			clients.Wait()
		})
	}
}
