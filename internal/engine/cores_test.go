package engine

import (
	"encoding/json"
	"fmt"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/session/gateway"
	"github.com/levada-sync/levada/internal/store"
	"github.com/levada-sync/levada/internal/store/storetest"
	"github.com/levada-sync/levada/internal/sys/cores"
	"github.com/levada-sync/levada/protocol"
)

// These benchmarks show how view work scales with a node's cores. Run them with -cpu 2,8.

// boards is a node with many boards of cards, and one client for each board.
type boards struct {
	*Engine
	copy    *store.Store
	version uint64
	clients []gateway.Group
	patches sync.WaitGroup // that are still expected
}

const boardCount, cardsPerBoard = 4000, 200

func (f *boards) Busy() bool             { return false }
func (f *boards) Send(protocol.Message)  {}
func (f *boards) SendPatch([]byte, bool) { f.patches.Done() }

func newBoards(b *testing.B) *boards {
	number := row.Type{Kind: row.Int, Name: "int8"}
	card := &row.Table{Name: "card", Key: []int{0, 1}}
	for _, name := range []string{"board", "id", "value"} {
		card.Columns = append(card.Columns, row.Column{Name: name, Type: number})
	}
	schema := row.NewSchema([]*row.Table{row.Ledger(), card})
	schema.Rules = []byte(`{"card": {"read": true}}`)
	f := &boards{copy: storetest.Open(b, schema)}
	b.Setenv("GOMAXPROCS", fmt.Sprint(runtime.GOMAXPROCS(0))) // or Govern would use more cores than -cpu says
	go cores.Govern(b.Context())
	f.Engine = begin(b, Config{Delay: time.Nanosecond, Workers: runtime.GOMAXPROCS(0)},
		row.Epoch{ID: "test", Schema: schema}, f.commit(b, row.Insert, cardsPerBoard))
	f.patches.Add(boardCount)
	for board := range boardCount {
		f.clients = append(f.clients, join(b, f.Engine, board, cardsOf(board, 0), f))
	}
	f.patches.Wait()
	return f
}

// commit writes the first cards of every board.
func (f *boards) commit(b *testing.B, kind row.OpKind, cards int) store.Tick {
	f.version++
	var ops []row.Op
	for i := range boardCount * cards {
		var cells row.Row
		for _, value := range []int{i / cards, i % cards, int(f.version)} {
			cells = cells.Append(row.AppendInt(nil, int64(value)))
		}
		ops = append(ops, row.Op{Kind: kind, Table: 1, Row: cells})
	}
	tick, err := f.copy.Apply([]row.Transaction{{Version: f.version + 1, Ops: ops}})
	if err != nil {
		b.Fatal(err)
	}
	return tick
}

// cardsOf returns a query that gives the same rows for every id, but has a view of its own.
func cardsOf(board, id int) []protocol.Query {
	return []protocol.Query{{
		ID: uint32(id + 1),
		Query: json.RawMessage(`{"from": "card", "order": [["id", "asc"]], "limit": 100,
			"where": {"and": [["board", "=", {"param": "board"}], ["value", "!=", {"param": "not"}]]}}`),
		Params: map[string]json.RawMessage{"board": fmt.Append(nil, board), "not": fmt.Append(nil, -id)},
	}}
}

// Each round opens one list of 100 rows for every client.
func BenchmarkOpeningViews(b *testing.B) {
	f, id := newBoards(b), 0
	for b.Loop() {
		id++
		f.patches.Add(boardCount)
		for board, client := range f.clients {
			client.Open(cardsOf(board, id))
		}
		f.patches.Wait()
	}
	b.ReportMetric(float64(b.N*boardCount)/b.Elapsed().Seconds(), "views/s")
}

// Each round changes one row of every list, which is the least work that a repair and a patch can be.
func BenchmarkRepairingViews(b *testing.B) {
	f := newBoards(b)
	for b.Loop() {
		b.StopTimer()
		tick := f.commit(b, row.Update, 1)
		b.StartTimer()
		f.patches.Add(boardCount)
		f.Tick(tick)
		f.patches.Wait()
	}
	b.ReportMetric(float64(b.N*boardCount)/b.Elapsed().Seconds(), "views/s")
}
