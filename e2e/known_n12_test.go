//go:build knownbugs

package e2e

import (
	"strings"
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
)

func TestANewDatabaseSendsNoColumnThatItsFileDoesNotName(t *testing.T) {
	w := start(t, openTables(`CREATE TABLE person (id int PRIMARY KEY, name text);
		ALTER TABLE person ADD reset_token text; INSERT INTO person VALUES (1, 'Ada', 'secret')`, "person"), devcluster.Options{})
	u := w.connect(1, client.Options{})
	all := u.complete(`{"from": "person"}`, nil)
	if rows := show(u.Snapshot().Results[all.ID()]); strings.Contains(rows, "secret") {
		t.Errorf("a column that no file names was sent: %s", rows)
	}
}
