package pgtest

import (
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg"
)

// SlotSync returns the settings of a standby, yet to be made, that copies the primary's slot in the database postgres.
//
// It keeps a snapshot open on the primary until the test ends. The standby's feedback comes too late to keep the primary from
// pruning rows of the catalog that a new copy needs, and the standby invalidates the copy when it replays that.
func SlotSync(t testing.TB, primary *localpg.Server) map[string]string {
	t.Helper()
	if _, err := Connect(t, primary.URL("postgres")).Exec(t.Context(), "begin isolation level repeatable read; select"); err != nil {
		t.Fatal(err)
	}
	return map[string]string{"sync_replication_slots": "on"}
}
