//go:build knownbugs

package e2e

import (
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/devcluster"
	"github.com/levada-sync/levada/protocol"
)

// The rule allows each of these inserts, since the column that it reads has a default that passes.
func TestAnInsertThatLeavesOutWhatItsRuleReadsIsToldOfItsConstraint(t *testing.T) {
	w := start(t, app{
		ddl: "CREATE TABLE post (id int PRIMARY KEY, draft bool NOT NULL DEFAULT true, title text CHECK (title <> ''))",
		config: `{"tables": {"post": {}}, "rules": {"post": {"read": true, "write": ["draft", "=", true],
			"insert": {"columns": ["draft", "title"]}, "update": {"columns": ["title"]}}}}`,
	}, devcluster.Options{})
	u := w.connect(1, client.Options{})
	u.save(client.Insert("post", client.Values{"id": 1, "title": "good"}))
	u.refuse(protocol.Constraint, "", client.Insert("post", client.Values{"id": 2, "title": "", "draft": true}))
	if err := u.write(client.Insert("post", client.Values{"id": 3, "title": ""})).Wait(w.ctx()); codeOf(err) != protocol.Constraint {
		t.Errorf("an allowed insert that breaks a constraint is told %v", err)
	}
}
