package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/protocol"
)

var growingBank = bank.syncingNewColumns("note", "tally")

func (a app) syncingNewColumns(tables ...string) app {
	for _, table := range tables {
		a = a.but(`"`+table+`": {}`, `"`+table+`": {"sync_new_columns": true}`)
	}
	return a
}

func TestANewColumnWaitsUntilItIsNamed(t *testing.T) {
	t.Parallel()
	people := openTables("CREATE TABLE person (id int PRIMARY KEY, name text); INSERT INTO person VALUES (1, 'Ada')", "person")
	w := start(t, people, devcluster.Options{})
	u := w.connect(1, client.Options{})
	all := u.complete(`{"from": "person"}`, nil)
	file := filepath.Join(t.TempDir(), "levada.json")
	w.must(os.WriteFile(file, people.configText(), 0o600))
	flags := func(args ...string) []string { return append(args, "--upstream", w.Upstream, "--config", file) }

	w.exec("ALTER TABLE person ADD city text DEFAULT 'Funchal', ADD reset_token text DEFAULT 'secret'")
	const rule, command = `"person": {"read": true`, "levada columns sync person.city"
	w.must(w.Nodes[0].Stop())
	w.writeFile(people.but(rule, `"person": {"read": ["id", ">", 0]`))
	w.restart(w.Nodes[0])
	w.apply(people)
	u.save(client.Update("person", client.Values{"id": 1, "name": "Ada L"}))
	u.agree(all, "SELECT id, name FROM person")
	u.refuse(protocol.BadWrite, "reset_token", client.Update("person", client.Values{"id": 1, "reset_token": "mine"}))
	w.untilStatus(w.Nodes[0], "All is well otherwise").want(0, command)
	w.levada(flags("doctor")...).want(0, command)
	if types := w.levada(flags("generate")...).text; strings.Contains(types, "city") || !strings.Contains(types, "name") {
		t.Errorf("the types are %s", types)
	}
	for _, using := range []app{
		people.but(rule, `"person": {"read": ["city", "=", "Funchal"]`),
		people.but(rule, rule+`, "secret": ["city"]`),
		people.but(rule, rule+`, "families": [{"columns": ["city"]}]`),
		people.but(`"all"`, `["city"]`),
		people.but(`"rules":`, `"queries": {"q": {"from": "person", "select": ["city"]}}, "rules":`),
		people.but(`"rules":`, `"queries": {"q": {"from": "person", "order": [["city", "asc"]]}}, "rules":`),
	} {
		if err := w.Apply(w.ctx(), using.configText()); err == nil || !strings.Contains(err.Error(), command) {
			t.Errorf("applying %s: %v", using.config, err)
		}
	}

	w.levada(flags("columns", "sync", "person.ciyt")...).want(1, "person.ciyt")
	w.levada(flags("columns", "sync", "person.city")...).want(0, "never person.reset_token")
	w.levada(flags("columns", "never", "person.reset_token")...).want(0, "before you deploy them: mark.")
	w.levada(flags("apply")...).want(0)
	u.agree(all, "SELECT id, name, city FROM person")
	w.untilStatus(w.Nodes[0], "All is well.")

	w.exec("ALTER TABLE person RENAME city TO town; ALTER TABLE person DROP name")
	u.agree(all, "SELECT id, town FROM person")
	w.levada(flags("apply")...).want(0)
	w.levada(flags("generate")...).want(0, "town")
	w.levada(flags("columns")...).want(0, "levada columns update")
	w.levada(flags("columns", "update")...).want(0, "[id, town]", "No column waits")
	w.levada(flags("apply")...).want(0)
}
