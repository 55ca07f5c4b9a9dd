package e2e

import (
	"testing"

	"github.com/levada-sync/levada/internal/dev/devcluster"
)

func TestTheStatusNamesATableThatAMigrationHasClosed(t *testing.T) {
	t.Parallel()
	w := start(t, app{
		ddl:    "CREATE TABLE item (id int PRIMARY KEY, owner int)",
		config: `{"tables": {"item": {}}, "rules": {"item": {"read": ["owner", "=", {"auth": "sub"}]}}}`,
	}, devcluster.Options{})
	for _, c := range []struct{ migration, says, remedy string }{
		{"RENAME owner TO owner_id", "some rules do not fit the schema", "RENAME owner_id TO owner"},
		{"DROP CONSTRAINT item_pkey", "has no primary key", "ADD PRIMARY KEY (id)"},
	} {
		w.exec("ALTER TABLE item " + c.migration)
		w.untilStatus(w.Nodes[0], c.says).want(1, "item")
		w.exec("ALTER TABLE item " + c.remedy)
		w.untilStatus(w.Nodes[0], "All is well")
	}
}
