// Package storetest gives tests a real store.
package storetest

import (
	"testing"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store"
)

// Open returns a store with no rows, at version 1 of the epoch "test". It is closed when the test ends.
func Open(t testing.TB, schema *row.Schema) *store.Store {
	t.Helper()
	s, err := store.OpenVolatile(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = s.Close() }) // a test need not release its snapshots
	loader, err := s.Load(store.Origin{Database: "test", Epoch: row.Epoch{ID: "test", Schema: schema}}, 1)
	if err == nil {
		err = loader.Commit(t.Context())
	}
	if err != nil {
		t.Fatal(err)
	}
	return s
}

// IntTable returns a table whose columns are all integers, and whose key is the first so many of them.
func IntTable(name string, keys int, columns []string, indexes ...[]row.Sort) *row.Table {
	t := &row.Table{Name: name}
	for i, column := range columns {
		t.Columns = append(t.Columns, row.Column{Name: column, Type: row.Type{Kind: row.Int, Name: "int8"}})
		if i < keys {
			t.Key = append(t.Key, i)
		}
	}
	for _, order := range indexes {
		t.Indexes = append(t.Indexes, &row.Index{Order: order})
	}
	return t
}

// IntRow returns a row of integers.
func IntRow(values ...int) (cells row.Row) {
	for _, v := range values {
		cells = cells.Append(row.AppendInt(nil, int64(v)))
	}
	return cells
}

// IntOp returns an operation on an IntTable. For a delete, the values are those of the key.
func IntOp(kind row.OpKind, t *row.Table, values ...int) row.Op {
	if kind == row.Delete {
		return row.Op{Kind: kind, Table: t.ID, Key: IntRow(values...)}
	}
	return row.Op{Kind: kind, Table: t.ID, Row: IntRow(values...)}
}
