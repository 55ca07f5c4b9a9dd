//go:build knownbugs

package e2e

import (
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/protocol"
)

func TestAnOlderGoProgramThatStartsAfterARetypingKeepsItsMeaning(t *testing.T) {
	w := start(t, openTables("CREATE TABLE profile (id int PRIMARY KEY, settings text)", "profile"), devcluster.Options{})
	w.exec("ALTER TABLE profile ALTER settings TYPE jsonb USING settings::jsonb")
	w.settled()
	u := w.connect(1, client.Options{})
	err := u.write(client.Insert("profile", client.Values{"id": 1, "settings": "42"})).Wait(w.ctx())
	if _, rejected := err.(*protocol.Error); rejected {
		return // a rejection is safe
	}
	w.must(err)
	const kind = "SELECT jsonb_typeof(settings) FROM profile"
	w.until("Postgres shows the row", func() bool { return w.value(kind) != "" })
	if saved := w.value(kind); saved != "number" {
		t.Errorf("the number was saved as a JSON %s", saved)
	}
}
