package e2e

import (
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/protocol"
)

// No text in Postgres has a NUL, and one ends a text in a sort key.
func TestAClaimWithANULGrantsNothingAndLeavesTheRestOfItsRule(t *testing.T) {
	t.Parallel()
	rules := []string{
		`["org", "=", {"auth": "org"}]`, `["org", "in", {"auth": "orgs"}]`, `["org", "like", {"auth": "org"}]`,
		`["orgs", "overlaps", {"auth": "orgs"}]`, `[["meta", "org"], "=", {"auth": "org"}]`, `[["meta", "org"], "in", {"auth": "orgs"}]`,
		`[["meta", "orgs"], "contains", {"auth": "orgs"}]`, `[{"auth": "org"}, "=", "a"]`,
	}
	var ddl string
	tables, all := map[string]struct{}{}, map[string]json.RawMessage{}
	for i, rule := range rules {
		name := fmt.Sprint("doc", i)
		ddl += fmt.Sprintf(`CREATE TABLE %s (id int PRIMARY KEY, n int, org text, orgs text[], meta jsonb);
			INSERT INTO %[1]s SELECT i, 0, 'a', '{a}', '{"org": "a", "orgs": ["a"]}' FROM generate_series(1, 2) i;`, name)
		tables[name], all[name] = struct{}{}, fmt.Appendf(nil, `{"read": %s, "write": %[1]s, "insert": {"columns": "all"}, "update": {"columns": "all"}}`,
			`{"or": [`+rule+`, ["id", "=", {"auth": "sub"}]]}`)
	}
	config, _ := json.Marshal(map[string]any{"tables": tables, "rules": all})
	w := start(t, app{ddl: ddl, config: string(config)}, devcluster.Options{})
	claims := query.Values{"org": json.RawMessage(`"a\u0000"`), "orgs": json.RawMessage(`["a\u0000"]`)}
	u := w.connect(2, client.Options{Token: client.StaticToken(sign(2, time.Hour, claims))})
	for i, rule := range rules {
		t.Log(rule)
		name := fmt.Sprint("doc", i)
		docs := u.complete(fmt.Sprintf(`{"from": %q}`, name), nil)
		u.save(client.Update(name, client.Values{"id": 2, "n": 1}))
		if err := u.write(client.Insert(name, client.Values{"id": 3, "org": "a"})).Wait(w.ctx()); codeOf(err) != protocol.Forbidden {
			t.Errorf("an insert gave %v", err)
		}
		u.agree(docs, "SELECT * FROM "+name+" WHERE id = 2")
	}
}
