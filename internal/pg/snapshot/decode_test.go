package snapshot

import (
	"testing"

	"github.com/levada-sync/levada/internal/pg/schema/schematest"
	"github.com/levada-sync/levada/internal/row"
)

func FuzzRowWriter(f *testing.F) {
	schema, _ := schematest.FuzzSchema()
	seed := "PGCOPY\n\xff\r\n\x00" + "\x00\x00\x00\x00" + "\x00\x00\x00\x00" + "\x00\x05"
	for _, value := range schematest.FuzzValues {
		seed += value
	}
	f.Add([]byte(seed))
	f.Fuzz(func(t *testing.T, message []byte) {
		w := rowWriter{table: schema.Tables[1], sink: func(_ *row.Table, r row.Row) error {
			schematest.WellFormed(t, r, len(schematest.FuzzValues))
			return nil
		}}
		if _, err := w.Write(message); err != nil && string(message) == seed {
			t.Fatal(err)
		}
	})
}
