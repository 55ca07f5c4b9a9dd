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
