//go:build knownbugs

package e2e

import (
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/protocol"
)

func TestAGoProgramsTextKeepsItsMeaningInAColumnThatHasBecomeJSON(t *testing.T) {
	w := start(t, openTables("CREATE TABLE profile (id int PRIMARY KEY, settings text)", "profile"), devcluster.Options{})
	u := w.connect(1, client.Options{})
	all := u.complete(`{"from": "profile"}`, nil)
	const settings = `{"theme": "dark"}`
	u.save(client.Insert("profile", client.Values{"id": 1, "settings": settings}))
	w.exec("ALTER TABLE profile ALTER settings TYPE jsonb USING settings::jsonb")
	u.agree(all, "SELECT * FROM profile")
	err := u.write(client.Insert("profile", client.Values{"id": 2, "settings": settings})).Wait(w.ctx())
	if _, rejected := err.(*protocol.Error); rejected {
		return // a rejection is safe
	}
	w.must(err)
	const kind = "SELECT jsonb_typeof(settings) FROM profile WHERE id = 2"
	w.until("Postgres shows the row", func() bool { return w.value(kind) != "" })
	if saved := w.value(kind); saved != "object" {
		t.Errorf("the object was saved as a JSON %s", saved)
	}
}
