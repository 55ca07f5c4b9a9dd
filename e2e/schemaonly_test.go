package e2e

import (
	"strings"
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/protocol"
)

// A dump of only the definitions leaves the schema levada in the same state.
func TestClientsWriteAgainAfterLevadasTablesHaveBeenEmptied(t *testing.T) {
	t.Parallel()
	w := start(t, bank, devcluster.Options{})
	old := w.connect(1, client.Options{})
	old.save(client.Insert("note", note(1001, 1, "before")))
	w.restore(w.value("SELECT 'TRUNCATE ' || string_agg('levada.' || tablename, ', ') FROM pg_tables WHERE schemaname = 'levada'"))
	w.untilResumeIsAskedFor()
	w.resume()
	w.until("the old id has expired", func() bool { return strings.Contains(old.closed(), string(protocol.ClientExpired)) })
	u := w.connect(1, client.Options{})
	u.agree(u.complete(teamNotes, u.team()), notesOfTeam, 1)
	u.save(client.Insert("note", note(1002, 1, "after")))
}
