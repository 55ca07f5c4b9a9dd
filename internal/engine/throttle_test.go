package engine

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store"
	"github.com/levada-sync/levada/internal/store/storetest"
	"github.com/levada-sync/levada/protocol"
)

// slowRows is a snapshot in which each row of a scan takes a microsecond.
type (
	slowRows   struct{ store.Snapshot }
	slowReader struct{ store.Reader }
	slowCursor struct{ store.Cursor }
)

func (s slowRows) Reader() store.Reader { return slowReader{s.Snapshot.Reader()} }

func (r slowReader) Scan(index *row.Index, low, high []byte, reverse bool) store.Cursor {
	return slowCursor{r.Reader.Scan(index, low, high, reverse)}
}

func (c slowCursor) Next() (store.Stored, bool) {
	time.Sleep(time.Microsecond)
	return c.Cursor.Next()
}

// The test's clock moves only while every goroutine sleeps, so it never ends if a worker spins on the tasks that it may not take.
func TestWorkersSleepWhileAUsersTasksAreThrottled(t *testing.T) {
	table := storetest.IntTable("notice", 1, []string{"id", "value"})
	schema := row.NewSchema([]*row.Table{row.Ledger(), table})
	schema.Rules = []byte(`{"notice": {"read": true}}`)
	var ops []row.Op
	for id := range 5000 {
		ops = append(ops, storetest.IntOp(row.Insert, table, id, id))
	}
	tick, err := storetest.Open(t, schema).Apply([]row.Transaction{{Version: 2, Ops: ops}})
	if err != nil {
		t.Fatal(err)
	}
	tick.Snapshot = slowRows{tick.Snapshot}
	synctest.Test(t, func(t *testing.T) {
		e := begin(t, Config{Workers: 8, Budget: Budget{UserMiB: 8, NodeMiB: 256}}, row.Epoch{ID: "test", Schema: schema}, tick)
		var queries []protocol.Query
		for id := range uint32(60) {
			queries = append(queries, protocol.Query{ID: id, Query: fmt.Appendf(nil,
				`{"from": "notice", "where": ["id", ">", %d], "aggregate": ["count"], "group": ["value"]}`, id)})
		}
		patches := make(chan protocol.Patch, len(queries))
		join(t, e, 1, queries, listener(func(p protocol.Patch) { patches <- p }))
		<-patches
	})
}
