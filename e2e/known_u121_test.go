//go:build knownbugs

package e2e

import (
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
)

// A release has deleted the notes that nobody might read, and then loosened the rule. The backup has them, and no rules.
func TestARestoreWithoutTheSchemaSyncsNoSecretRowThatCameBack(t *testing.T) {
	w := start(t, tightBank, devcluster.Options{})
	w.exec("CREATE TABLE backup AS SELECT * FROM note WHERE id >= 10; DELETE FROM note WHERE id >= 10")
	w.apply(bank)
	w.settled()
	u := w.connect(1, client.Options{})
	notes := u.complete(teamNotes, u.team())
	before := len(u.Snapshot().Results[notes.ID()].Rows)
	w.restore(dropLevada + "INSERT INTO note TABLE backup")
	u.await("it has followed the restore", func(s *client.Snapshot) bool {
		return len(s.Results[notes.ID()].Rows) > before || s.Results[notes.ID()].State == client.Refused
	})
	if len(u.Snapshot().Results[notes.ID()].Rows) > before {
		t.Fatal("it was sent rows that no rule had let it read")
	}
}
