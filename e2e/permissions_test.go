package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/examples/tallyboard"
	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/internal/dev/workload"
	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/session/auth"
	"github.com/levada-sync/levada/protocol"
)

// refuse makes a write that must be rejected with this code, and with a message that has these words.
func (u *user) refuse(code protocol.Code, words string, ops ...client.Op) {
	u.world.Helper()
	if err := u.write(ops...).Wait(u.world.ctx()); codeOf(err) != code || !strings.Contains(err.Error(), words) {
		text, _ := json.Marshal(ops)
		u.world.Errorf("%.300s: got %v, want %s with %q", text, err, code, words)
	}
}

const (
	ownRow = `["id", "=", {"auth": "sub"}]`
	inOrg  = `{"exists": {"from": "member", "on": {"org": "org"}, "where": ["person", "=", {"auth": "sub"}]}}`

	noColumn = `"insert": {"columns": []}, "update": {"columns": []}`
)

// company lists only harmless columns. Its users may delete their own row, and so try to insert it again with other values.
var company = app{
	ddl: `
CREATE TABLE person (id int PRIMARY KEY, name text, email text, is_admin bool NOT NULL DEFAULT false, hash text);
CREATE UNIQUE INDEX ON person (lower(email));
CREATE TABLE member (org int, person int, PRIMARY KEY (org, person));
CREATE TABLE doc (id bigserial PRIMARY KEY, org int NOT NULL, author int REFERENCES person, reviewer int, title text);
CREATE TABLE audit (id int PRIMARY KEY, doc int8 REFERENCES doc ON DELETE CASCADE);
CREATE TABLE salary (id int PRIMARY KEY, amount int);
INSERT INTO person (id, name) VALUES (1, 'Mallory'), (2, 'Colleague');
INSERT INTO member VALUES (1, 1), (1, 2), (3, 1);
INSERT INTO doc (org, author, title) VALUES (1, 2, 'by a colleague');
INSERT INTO salary VALUES (2, 99);`,
	config: `{
"tables": {"person": {"columns": ["id", "name", "email", "is_admin"]}, "member": {}, "doc": {}, "salary": {}},
"rules": {
  "person": {"read": ` + ownRow + `, "write": ` + ownRow + `, "delete": ` + ownRow + `,
    "insert": {"columns": ["name"]}, "update": {"columns": ["name"]}},
  "member": {"read": ` + inOrg + `, "delete": ["person", "=", {"auth": "sub"}]},
  "doc": {"read": ` + inOrg + `, "write": ` + inOrg + `,
    "insert": {"columns": "all"}, "update": {"columns": ["reviewer", "title"]}},
  "salary": {"read": {"exists": {"from": "person", "where": {"and": [` + ownRow + `, ["is_admin", "=", true]]}}}}}}`,
}

func TestAUserCannotWriteWhatARuleOrAKeyDependsOn(t *testing.T) {
	t.Parallel()
	w := start(t, company, devcluster.Options{})
	u := w.connect(1, client.Options{})
	salaries := u.complete(`{"from": "salary"}`, nil)
	admin := client.Values{"id": 1, "is_admin": true}

	u.refuse(protocol.Forbidden, "rules.person.update.columns", client.Update("person", admin))
	u.refuse(protocol.Forbidden, `"is_admin"`, client.Upsert("person", admin))
	u.refuse(protocol.Forbidden, "rules.person.insert.columns", client.Delete("person", admin), client.Insert("person", admin))
	u.refuse(protocol.Forbidden, `"is_admin"`, client.Delete("person", admin), client.Upsert("person", admin))
	u.refuse(protocol.Forbidden, `"email"`, client.Update("person", client.Values{"id": 1, "email": "boss@example.com"}))
	u.refuse(protocol.Forbidden, "no write rule", client.Insert("member", client.Values{"org": 2, "person": 1}))
	u.refuse(protocol.Forbidden, `"author"`, client.Update("doc", client.Values{"id": 1, "author": 1}))
	u.refuse(protocol.Forbidden, `"org"`, client.Update("doc", client.Values{"id": 1, "org": 3}))
	u.refuse(protocol.Forbidden, "sequence", client.Insert("doc", client.Values{"id": 2, "org": 1}))

	u.save(client.Upsert("person", client.Values{"id": 1, "name": "Mallory", "is_admin": false, "email": nil}),
		client.Update("doc", client.Values{"id": 1, "org": 1, "author": 2, "reviewer": 1, "title": "edited"}),
		client.Insert("doc", client.Values{"id": 1 << 52, "org": 3, "author": 1}))
	w.exec("INSERT INTO doc (org) VALUES (2)") // the app's own next id is still free
	if rows := salaries.Result().Rows; len(rows) > 0 {
		t.Errorf("the user reads %v", rows)
	}

	w.apply(company.syncingNewColumns("doc"))
	w.exec("ALTER TABLE doc ADD approver int; UPDATE person SET is_admin = true")
	u.agree(salaries, "SELECT * FROM salary") // so the node has passed the migration
	u.refuse(protocol.Forbidden, `"approver"`, client.Update("doc", client.Values{"id": 1, "approver": 2}))

	w.apply(company.but(`["reviewer", "title"]`, `["org"]`))
	u.save(client.Update("doc", client.Values{"id": 1, "org": 3}))
	u.refuse(protocol.Forbidden, "does not allow", client.Update("doc", client.Values{"id": 1, "org": 2}))
	u.refuse(protocol.Forbidden, `"title"`, client.Update("doc", client.Values{"id": 1, "title": "unlisted"}))
}

// No verb has a condition of its own, so each goes by its table's "write" rule.
func TestTheWriteRuleGrantsOnlyListedColumnsAndHarmlessDeletes(t *testing.T) {
	t.Parallel()
	w := start(t, app{
		ddl: `
CREATE TABLE person (id int PRIMARY KEY, credits int NOT NULL DEFAULT 0, is_admin bool NOT NULL DEFAULT false);
CREATE TABLE member (org int, person int, rank text NOT NULL DEFAULT 'member', PRIMARY KEY (org, person));
CREATE TABLE doc (id int PRIMARY KEY, org int NOT NULL, author int, "assigneeId" int, created_at timestamptz DEFAULT now(),
                  role text, is_superuser bool, is_staff bool, title text, priority int, paid bool);
CREATE TABLE section (id int PRIMARY KEY, doc int REFERENCES doc ON DELETE CASCADE);
CREATE TABLE audit (id int PRIMARY KEY, section int REFERENCES section ON DELETE CASCADE);
CREATE TABLE login (id int PRIMARY KEY, failures int NOT NULL DEFAULT 0);
CREATE TABLE list (id int PRIMARY KEY, person int, title text);
CREATE TABLE item (id int PRIMARY KEY, list int REFERENCES list ON DELETE CASCADE, done bool);
INSERT INTO person VALUES (1); INSERT INTO member VALUES (1, 1); INSERT INTO login VALUES (1, 9);
INSERT INTO doc (id, org, author) VALUES (1, 1, 2); INSERT INTO section VALUES (1, 1); INSERT INTO audit VALUES (1, 1);`,
		config: `{
"tables": {"person": {}, "member": {}, "doc": {}, "section": {}, "login": {"columns": ["id"]}, "list": {}, "item": {}},
"rules": {
  "person": {"read": ` + ownRow + `, "write": ` + ownRow + `, ` + noColumn + `},
  "login": {"read": ` + ownRow + `, "write": ` + ownRow + `, ` + allColumns + `},
  "member": {"read": ` + inOrg + `, "write": ` + inOrg + `, ` + noColumn + `},
  "doc": {"read": ` + inOrg + `, "write": ` + inOrg + `,
    "insert": {"columns": ["org", "author", "title"]}, "update": {"columns": ["title", "priority", "paid"]}},
  "section": {` + allColumns + `,
    "write": {"exists": {"from": "person", "where": {"and": [` + ownRow + `, ["is_admin", "=", true]]}}}},
  "list": {"read": ["person", "=", {"auth": "sub"}], "write": ["person", "=", {"auth": "sub"}], ` + allColumns + `},
  "item": {` + allColumns + `,
    "write": {"exists": {"from": "list", "on": {"id": "list"}, "where": ["person", "=", {"auth": "sub"}]}}}}}`,
	}, devcluster.Options{})
	u := w.connect(1, client.Options{})
	first := client.Values{"id": 1}

	u.refuse(protocol.Forbidden, `"credits"`, client.Update("person", client.Values{"id": 1, "credits": 1e9}))
	u.refuse(protocol.Forbidden, `"rank"`, client.Update("member", client.Values{"org": 1, "person": 1, "rank": "admin"}))
	u.refuse(protocol.Forbidden, "rules.person.insert.columns", client.Insert("person", client.Values{"id": 1, "credits": 1e9}))
	for column, value := range (client.Values{
		"author": 1, "assigneeId": 9, "created_at": "2001-01-01T00:00:00Z", "role": "x", "is_superuser": true, "is_staff": true,
	}) {
		u.refuse(protocol.Forbidden, "rules.doc.update.columns", client.Update("doc", client.Values{"id": 1, column: value}))
	}
	u.refuse(protocol.Forbidden, "reset its credits, is_admin", client.Delete("person", first), client.Insert("person", first))
	u.refuse(protocol.Forbidden, "reset its unsynced columns", client.Delete("login", first), client.Insert("login", first))
	w.exec("ALTER TABLE doc DROP role, DROP is_superuser, DROP is_staff, DROP created_at")
	u.agree(u.complete(`{"from": "doc"}`, nil), "SELECT * FROM doc") // so the node has passed the migration
	u.refuse(protocol.Forbidden, "cascades", client.Delete("doc", first))

	u.save(client.Update("doc", client.Values{"id": 1, "author": 2, "title": "edited", "priority": 3, "paid": true}),
		client.Insert("doc", client.Values{"id": 2, "org": 1, "author": 1, "title": "new"}),
		client.Insert("list", client.Values{"id": 1, "person": 1, "title": "shopping"}),
		client.Insert("item", client.Values{"id": 1, "list": 1, "done": false}),
		client.Update("item", client.Values{"id": 1, "done": true}),
		client.Delete("list", first))
	w.exec("DROP TABLE audit")
	u.save(client.Delete("doc", first))
}

func TestDoctorWarnsOfLooseWriteRules(t *testing.T) {
	t.Parallel()
	w := start(t, company.but(`"update": {"columns": ["name"]}`, `"update": {"columns": ["is_admin"]}`),
		devcluster.Options{})
	w.levada("doctor", "--upstream", w.Upstream, "--data", t.TempDir()).want(0,
		"rules.salary.read depends on person.is_admin, and a client that may update the row",
		"may insert a row of doc chooses its org, author, reviewer, title",
		"deleting a row of person and inserting it again resets its email, is_admin",
		"deleting a row of doc also deletes rows of audit")
}

// exampleApp returns an example's empty tables, with the given rules.
func exampleApp(t *testing.T, name string, rules any, seed string) app {
	w := &world{T: t}
	folder := "examples/" + name + "/workload"
	loaded, err := workload.Load(os.DirFS("../" + folder))
	w.must(err)
	tables := map[string]struct{}{}
	for _, table := range loaded.Tables() {
		tables[table] = struct{}{}
	}
	config, err := json.Marshal(map[string]any{"tables": tables, "rules": rules})
	w.must(err)
	return app{strings.NewReplacer(":scale", "0.001", ":seed", "1").Replace(w.file(folder+"/schema.sql")) + seed, string(config)}
}

const colleaguesIssue = `INSERT INTO member VALUES (2, 1), (2, 2);
	INSERT INTO issue (id, project_id, creator_id, title) VALUES (1, 2, 2, 't')`

func TestTallyboardsMembersCannotForgeAnIssue(t *testing.T) {
	t.Parallel()
	rules := tallyboard.Declared().Rules
	delete(rules, "attachment") // only the demo has that table
	w := start(t, exampleApp(t, "tallyboard", rules, colleaguesIssue), devcluster.Options{})
	u := w.connect(1, client.Options{})
	issue := func(creator, assignee any) client.Op {
		return client.Insert("issue", client.Values{
			"id": 2, "project_id": 2, "title": "t", "creator_id": creator, "assignee_id": assignee,
		})
	}
	u.refuse(protocol.Forbidden, `"creator_id"`, client.Update("issue", client.Values{"id": 1, "creator_id": 777}))
	u.refuse(protocol.Forbidden, `"assignee_id"`, client.Update("issue", client.Values{"id": 1, "assignee_id": 999}))
	u.refuse(protocol.Forbidden, "does not allow", issue(777, nil))
	u.refuse(protocol.Forbidden, "does not allow", issue(1, 999))
	u.save(issue(1, 2), client.Update("issue", client.Values{"id": 1, "title": "renamed"}))
}

func TestQuaydesksAgentsCannotMoveToAnotherTenant(t *testing.T) {
	t.Parallel()
	const id = "00000000-0000-0000-0000-000000000001"
	rules := json.RawMessage(`{"agent": {"read": ["tenant", "=", {"auth": "tenant"}], "write": ` + ownRow + `,
		"insert": {"columns": ["name"]}, "update": {"columns": ["name"]}}}`)
	w := start(t, exampleApp(t, "quaydesk", rules, "INSERT INTO agent VALUES ('"+id+"', 'acme', 'Mallory', '{}')"),
		devcluster.Options{})
	claims := query.Values{"sub": fmt.Appendf(nil, "%q", id), "tenant": []byte(`"acme"`)}
	token, err := auth.Sign(auth.Config{Secret: secret}, claims, time.Now().Add(time.Hour))
	w.must(err)
	u := w.connect(1, client.Options{Token: client.StaticToken(token)})
	moved := client.Values{"id": id, "tenant": "other", "name": "IT support"}
	u.refuse(protocol.Forbidden, `"tenant"`, client.Update("agent", moved))
	u.refuse(protocol.Forbidden, `"tenant"`, client.Insert("agent", moved))
	u.refuse(protocol.Forbidden, "reset its tenant", client.Delete("agent", moved), client.Insert("agent", moved))
	u.save(client.Update("agent", client.Values{"id": id, "tenant": "acme", "name": "Mal"}))
}
