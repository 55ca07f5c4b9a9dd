package snapshot

import (
	"testing"

	"github.com/levada-sync/levada/internal/pg/schema/schematest"
	"github.com/levada-sync/levada/internal/row"
)

func TestRowWriterMakesNoGarbage(t *testing.T) {
	schema, _ := schematest.FuzzSchema()
	table := &row.Table{Columns: schema.Tables[1].Columns[:4]}
	message := []byte("\x00\x04" + schematest.FuzzValues[0] + schematest.FuzzValues[1] + schematest.FuzzValues[2] + schematest.FuzzValues[3])
	w := rowWriter{table: table, inBody: true, sink: func(*row.Table, row.Row) error { return nil }}
	if n := testing.AllocsPerRun(100, func() {
		if _, err := w.Write(message); err != nil {
			t.Fatal(err)
		}
	}); n > 0 {
		t.Fatalf("%v allocations for a row", n)
	}
}
