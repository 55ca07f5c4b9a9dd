package write

import (
	"bytes"
	"math"
	"sync/atomic"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/row"
)

// A node hears of a migration some time after Postgres has made it. The write names nothing that has changed.
func TestAMigrationThatTheNodeHasNotHeardOfRejectsNoWrite(t *testing.T) {
	f := newFixture(t)
	later, err := row.ParseSchema(bytes.ReplaceAll(testSchema.Text(), []byte(`"person"`), []byte(`"who"`)))
	if err != nil {
		t.Fatal(err)
	}
	var schema atomic.Pointer[row.Schema]
	schema.Store(testSchema)
	w := f.node(Config{Version: func() uint64 { schema.Store(later); return math.MaxUint64 }})
	settle := func(id uint64, text string) {
		p := pending{write: ops(id, text), claims: personOne, schema: schema.Load}
		if refusal := w.settle(t.Context(), ticket{client: "a", issued: time.Now(), id: id}, p); refusal != nil {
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
