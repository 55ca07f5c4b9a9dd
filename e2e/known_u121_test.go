//go:build knownbugs

package e2e

import (
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/devcluster"
)

// A release has dropped the column pin, and its file lists no columns. The backup has that column, and no rules.
func TestANodeThatStartsAfterARestoreWithoutTheSchemaSyncsNoColumnThatCameBack(t *testing.T) {
	release := bank.but(bankColumns, ``)
	release.ddl += "ALTER TABLE account DROP pin"
	w := start(t, release, devcluster.Options{})
	w.must(w.Nodes[0].Stop())
	w.restore(dropLevada + "ALTER TABLE account ADD pin text DEFAULT 'secret'")
	w.restart(w.Nodes[0])
	u := w.connect(1, client.Options{})
	accounts := u.open(teamAccounts, u.team())
	u.await("it has an answer", func(s *client.Snapshot) bool {
		return len(s.Results[accounts.ID()].Rows) > 0 || s.Results[accounts.ID()].State == client.Refused
	})
	if rows := u.Snapshot().Results[accounts.ID()].Rows; len(rows) > 0 && rows[0].Get("pin") != nil {
		t.Fatal("it was sent a column that no rule had let it read")
	}
}
