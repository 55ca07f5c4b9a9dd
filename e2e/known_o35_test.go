//go:build knownbugs

package e2e

import (
	"strings"
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/devcluster"
)

// Nothing tells such a restore from the refresh of a few tables, which must not cost devices their queued writes.
func TestClientsAreToldOfARestoreInPlaceThatLacksOneTable(t *testing.T) {
	w := start(t, bank, devcluster.Options{})
	u := w.connect(1, client.Options{})
	notes := u.complete(teamNotes, u.team())
	u.save(client.Insert("note", note(1001, 1, "lost")))
	w.must(w.restoreInPlace("pg_restore", bankTables[:len(bankTables)-1]...).Close(w.ctx()))
	u.agree(notes, notesOfTeam, 1)
	if said := u.closed(); !strings.Contains(said, "client_expired") && !strings.Contains(said, "ledger_behind") {
		t.Error("its saved write is lost, and it was not told")
	}
}
