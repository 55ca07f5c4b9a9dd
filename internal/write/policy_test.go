package write

import (
	"bytes"
	"fmt"
	"math"
	"sync/atomic"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/row"
)

// pastEveryCommit plays a node that catches up, and so hears of any migration, whenever it is asked how far it has come.
func (f *fixture) pastEveryCommit(hear func()) func() (history, version uint64) {
	var history uint64
	if err := pgtest.Connect(f, f.url).QueryRow(f.Context(), "SELECT "+pg.HistorySQL).Scan(&history); err != nil {
		f.Fatal(err)
	}
	return func() (_, _ uint64) { hear(); return history, math.MaxUint64 }
}

// A node hears of a migration some time after Postgres has made it. The write names nothing that has changed.
func TestAMigrationThatTheNodeHasNotHeardOfRejectsNoWrite(t *testing.T) {
	f := newFixture(t)
	later, err := row.ParseSchema(bytes.ReplaceAll(testSchema.Text(), []byte(`"person"`), []byte(`"who"`)))
	if err != nil {
		t.Fatal(err)
	}
	var schema atomic.Pointer[row.Schema]
	schema.Store(testSchema)
	w := f.node(Config{Reached: f.pastEveryCommit(func() { schema.Store(later) })})
	settle := func(id uint64, text string) {
		p := pending{write: ops(id, text), claims: personOne, schema: schema.Load}
		if refusal := w.settle(t.Context(), ticket{Client: "a", Issued: time.Now(), ID: id}, p); refusal != nil {
			t.Fatal(refusal)
		}
	}

	f.exec("ALTER TABLE member RENAME person TO who")
	settle(1, `{"update": "doc", "row": {"id": 1, "title": "kept"}}`)
	f.want("SELECT title FROM doc WHERE id = 1", "kept")
	f.want("SELECT rejected FROM levada.ledger", "[]")

	f.exec("DROP TABLE event") // and the node's schema stays as it is
	settle(2, `{"insert": "event", "row": {"id": 1}}`)
	f.want("SELECT rejected->0->>'code' FROM levada.ledger", "bad_write")
}

func TestAWriteMayNameAColumnThatTheNodeHasNotHeardOf(t *testing.T) {
	f := newFixture(t)
	earlier, err := row.ParseSchema(bytes.ReplaceAll(testSchema.Text(), []byte(`"title"`), []byte(`"name"`)))
	if err != nil {
		t.Fatal(err)
	}
	var schema atomic.Pointer[row.Schema]
	schema.Store(earlier)
	w := f.node(Config{Reached: f.pastEveryCommit(func() { schema.Store(testSchema) })})
	for i, column := range []string{"title", "absent"} {
		write := ops(uint64(i+1), `{"update": "doc", "row": {"id": 1, "`+column+`": "kept"}}`)
		p := pending{write: write, claims: personOne, schema: schema.Load}
		if refusal := w.settle(t.Context(), ticket{Client: "a", Issued: time.Now(), ID: write.ID}, p); refusal != nil {
			t.Fatal(refusal)
		}
	}
	f.want("SELECT title FROM doc WHERE id = 1", "kept")
	f.want("SELECT jsonb_array_length(rejected) FROM levada.ledger", "1")
}

// The node hears of each configuration only once the write has been turned back twice.
func TestAWriteWaitsForTheRulesThatAreInForce(t *testing.T) {
	f := newFixture(t)
	w, known := f.node(Config{}), testSchema
	for i, step := range []struct{ rules, op, events, rejected string }{
		{`{"event": {` + allColumns + `, "write": false}}`, `{"insert": "event", "row": {"id": 1}}`, "0", "1"},
		{`{"event": {` + allColumns + `, "write": ["n", "=", 1]}}`, `{"insert": "event", "row": {"id": 1, "n": 1}}`, "1", "1"},
		{`{"event": {` + allColumns + `, "write": true}}`, `{"insert": "event", "row": {"id": 2, "n": 2}}`, "2", "1"},
	} {
		next, retried := testSchema.Clone(), w.retried.Load()
		next.Rules, next.Applied = []byte(step.rules), fmt.Sprint(i)
		f.exec(fmt.Sprintf("UPDATE levada.meta SET applied = '%d'", i))
		p := pending{write: ops(uint64(i+1), step.op), claims: personOne, schema: func() *row.Schema {
			if w.retried.Load() == retried+2 {
				known = next
			}
			return known
		}}
		if refusal := w.settle(t.Context(), ticket{Client: "a", Issued: time.Now(), ID: p.write.ID}, p); refusal != nil {
			t.Fatal(refusal)
		}
		f.want("SELECT count(*) FROM event", step.events)
		f.want("SELECT jsonb_array_length(rejected) FROM levada.ledger", step.rejected)
	}
}

// After a failover that keeps the epoch, the node never passes a place in the former primary's WAL.
func TestAWaitForTheLogEndsWhenTheNodeFollowsAnotherPrimary(t *testing.T) {
	f := newFixture(t)
	first, _ := f.pastEveryCommit(func() {})()
	var history atomic.Uint64
	history.Store(first)
	w := f.node(Config{History: history.Load, Reached: func() (_, _ uint64) {
		history.Store(first + 1)
		return first + 1, math.MaxUint64
	}})
	if err := w.history.awaitLog(f.Context(), "", func() bool { return false }); err != errOtherHistory {
		t.Errorf("the wait ended with: %v", err)
	}
}
