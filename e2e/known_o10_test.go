//go:build knownbugs

package e2e

import (
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/devcluster"
)

// The rules are stored in the database, and go back with it.
func TestARestoreBringsBackNoRuleThatWasTightenedSince(t *testing.T) {
	w := start(t, bank, devcluster.Options{LogServers: 1, Nodes: 1})
	restart := func() {
		w.must(w.Postgres.Restart(w.ctx()))
		w.db.Reset()
	}
	w.Postgres.Shutdown()
	rewind := w.rewinder(w.Postgres.DataDir())
	restart()
	u := w.connect(1, client.Options{})
	notes := u.complete(teamNotes, u.team())
	w.apply(bank.but(`"note": {"read": {"or": [["team", "in", {"auth": "guest"}], `, `"note": {"read": {"and": [["id", "<", 10], `))
	w.exec("DELETE FROM note WHERE id = 1")
	u.agree(notes, "SELECT * FROM note WHERE team = 1 AND id < 10 ORDER BY id")
	w.Postgres.Shutdown()
	rewind()
	restart()
	u.await("it has followed the restore", func(s *client.Snapshot) bool {
		rows := s.Results[notes.ID()].Rows
		return len(rows) > 0 && rows[0].Get("id") == int64(1)
	})
	if rows := u.Snapshot().Results[notes.ID()].Rows; len(rows) != 2 {
		t.Errorf("the rule of the backup's day is in force: it has %d notes, and may read 2", len(rows))
	}
}
