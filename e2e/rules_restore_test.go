package e2e

import (
	"os"
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/devcluster"
)

var tightBank = bank.but(`"note": {"read": {"or": [["team", "in", {"auth": "guest"}], `, `"note": {"read": {"and": [["id", "<", 10], `)

func writeOldFile(w *world) { w.must(os.WriteFile(w.ConfigFile, bank.configText(), 0o600)) }

// The rules are stored in the database, and go back with it.
func TestARestoreBringsBackNoRuleThatWasTightenedSince(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		logServers int
		meanwhile  func(w *world) // while the node is stopped; if nil, it runs on
		notes      int
	}{
		"under a running node":                   {1, nil, 3},
		"with the node stopped":                  {1, func(*world) {}, 3},
		"unless the old rules are applied":       {1, func(w *world) { w.apply(bank) }, 100},
		"or are in the file of a node by itself": {0, writeOldFile, 100},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := start(t, bank, devcluster.Options{LogServers: c.logServers, Nodes: 1})
			restore := w.snapshotDisks()
			u := w.connect(1, client.Options{})
			notes := u.complete(teamNotes, u.team())
			w.apply(tightBank)
			w.exec("DELETE FROM note WHERE id = 1")
			u.agree(notes, "SELECT * FROM note WHERE team = 1 AND id < 10 ORDER BY id")
			if c.meanwhile != nil {
				w.must(w.Nodes[0].Stop())
			}
			restore()
			if c.meanwhile != nil {
				c.meanwhile(w)
				w.restart(w.Nodes[0])
			}
			u.await("it has followed the restore", func(s *client.Snapshot) bool {
				rows := s.Results[notes.ID()].Rows
				return len(rows) > 0 && rows[0].Get("id") == int64(1)
			})
			if rows := u.Snapshot().Results[notes.ID()].Rows; len(rows) != c.notes {
				t.Errorf("it has %d notes, and may read %d", len(rows), c.notes)
			}
		})
	}
}

// The later rules exclude the column under a name that the backup's table lacks.
func TestRulesThatAreStoredAgainSyncNoExcludedColumnUnderItsOldName(t *testing.T) {
	t.Parallel()
	const columns = `"columns": ["id", "team", "balance"]`
	w := start(t, bank.but(columns, `"exclude": ["pin"]`), devcluster.Options{LogServers: 1, Nodes: 1})
	restore := w.snapshotDisks()
	u := w.connect(1, client.Options{})
	accounts := u.complete(teamAccounts, u.team())
	w.exec("ALTER TABLE account RENAME pin TO code")
	w.apply(bank.but(columns, `"exclude": ["code"]`))
	w.exec("DELETE FROM account WHERE id = 1")
	first := func(id int64) func(*client.Snapshot) bool {
		return func(s *client.Snapshot) bool {
			rows := s.Results[accounts.ID()].Rows
			return len(rows) > 0 && rows[0].Get("id") == id
		}
	}
	u.await("it has followed the migration", first(5))
	restore()
	u.await("it has followed the restore", first(1))
	if pin := u.Snapshot().Results[accounts.ID()].Rows[0].Get("pin"); pin != nil {
		t.Errorf("it was sent %v", pin)
	}
}
