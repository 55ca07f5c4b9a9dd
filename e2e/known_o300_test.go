//go:build knownbugs

package e2e

import (
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
)

func TestARestoreOfTheFoldersTooBringsBackNoRuleThatWasTightened(t *testing.T) {
	w := start(t, bank, devcluster.Options{LogServers: 1, Nodes: 1})
	restore := w.snapshotDisks(w.Logs[0], w.Nodes[0])
	w.apply(tightBank)
	w.settled()
	u := w.connect(1, client.Options{})
	notes := u.complete(teamNotes, u.team())
	u.agree(notes, "SELECT * FROM note WHERE team = 1 AND id < 10 ORDER BY id")
	allowed := len(u.Snapshot().Results[notes.ID()].Rows)

	restore()
	w.restart(w.Logs[0])
	w.restart(w.Nodes[0])
	u = w.connect(1, client.Options{})
	notes = u.open(teamNotes, u.team())
	u.await("its query is answered", func(s *client.Snapshot) bool {
		state := s.Results[notes.ID()].State
		return state == client.Complete || state == client.Refused
	})
	if got := len(u.Snapshot().Results[notes.ID()].Rows); got > allowed {
		t.Fatalf("it read %d rows where the applied rule allows %d", got, allowed)
	}
}
