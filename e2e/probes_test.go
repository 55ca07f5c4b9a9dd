package e2e

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/protocol"
)

// tenants is an ordinary app with many organisations, whose rows have values that are worth stealing.
var tenants = app{
	ddl: `
CREATE TABLE member (org int, person int, PRIMARY KEY (person, org));
CREATE TABLE person (id int PRIMARY KEY, org int, name text, handle text UNIQUE, email text UNIQUE, reset_token uuid UNIQUE);
CREATE TABLE link (token text PRIMARY KEY, org int, made timestamptz);
CREATE TABLE product (id int PRIMARY KEY, code text UNIQUE, price numeric);
ALTER TABLE link ENABLE ROW LEVEL SECURITY;
INSERT INTO person SELECT n, n / 10, 'n', n, n || '@example.com', gen_random_uuid() FROM generate_series(1, 1000) n;
INSERT INTO member SELECT org, id FROM person;
INSERT INTO product SELECT n, n, n FROM generate_series(1, 1000) n;`,
	config: `{"tables": {"member": {}, "person": {}, "link": {}, "product": {}},
"rules": {"person": {"read": ` + inOrg + `}, "link": {"read": ` + inOrg + `}, "product": {"read": true}},
"queries": {
  "colleagues": {"from": "person", "orders": [[], [["name", "asc"]]], "limit": 50, "paged": true, "where": {"and": [
    ["org", "=", {"param": "org"}], {"optional": ["name", "ilike", {"param": "name"}]}, ["reset_token", "is", null]]}},
  "profile": {"from": "person", "where": ["handle", "=", {"param": "handle"}]},
  "link": {"from": "link", "where": ["token", "=", {"param": "token"}]},
  "products": {"from": "product", "where": {"or": [["code", "like", {"param": "code"}], ["price", ">", {"param": "price"}]]}}}}`,
}

func TestAUserCannotOpenAQueryThatIsBuiltToGuess(t *testing.T) {
	t.Parallel()
	w := start(t, tenants, devcluster.Options{})
	u := w.connect(1, client.Options{})
	const byHandle = `"from": "person", "where": ["handle", "=", "2"]`
	u.complete(`{`+byHandle+`}`, nil)
	guess := `{"from": "person", "where": {"and": [["id", "=", 424], ["reset_token", "<=", "80000000-0000-0000-0000-000000000000"]]}}`
	for _, text := range []string{
		guess,
		`{` + byHandle + `, "related": {"multiplied": {"from": "person", "related": {"guess": ` + guess + `}}}}`,
		`{` + byHandle + `, "order": [["reset_token", "asc"]], "limit": 1}`,
		`{"from": "person", "where": ["handle", "<=", "2"]}`,
		`{"from": "link", "where": ["token", "like", "8%"]}`,
		`{"from": "link", "where": ["token", "=", "8"], "after": {"token": "8"}}`,
	} {
		u.refused(u.open(text, nil), protocol.Undeclared, "")
	}
}

func TestALongNumberInADeclaredQueryIsRefusedUnrun(t *testing.T) {
	t.Parallel()
	w := start(t, tenants, devcluster.Options{})
	c := w.spy("")
	c.send(fmt.Sprintf(`{"type": "open", "queries": [{"id": 1, "params": {"p": %q}, "query":
		{"from": "product", "where": {"or": [["code", "like", "1"], ["price", ">", {"param": "p"}]]}}}]}`, strings.Repeat("9", 120_000)))
	if state := c.next().(*protocol.Patch).Queries[0]; state.Code != protocol.BadQuery && state.Code != protocol.OverBudget ||
		w.stat("views_opened") > 0 {
		t.Errorf("after %d views were opened, it ended as %.300v", w.stat("views_opened"), state)
	}
}

func TestDoctorNamesTheDeclarationsThatProbeASensitiveColumn(t *testing.T) {
	t.Parallel()
	w := start(t, tenants.but(`"queries": {`, `"queries": {
		"links": {"from": "link", "order": [["made", "desc"]], "limit": 20, "paged": true},
		"invitee": {"from": "product", "related": {"r": {"from": "person", "where": ["email", "in", [{"param": "a"}]]}}},
		"mention": {"from": "product", "where": {"optional": {"exists": {"from": "person", "where": {"or": [
			["handle", "=", {"param": "a"}], {"not": ["handle", "like", {"param": "b"}]}]}}}}},`), devcluster.Options{})
	doctor := func(flag, pattern string, want ...string) {
		t.Helper()
		said := w.levada("doctor", "--upstream", w.Upstream, "--data", t.TempDir(), flag)
		said.want(0, "row-level security does not apply", "the rules of link hide")
		if got := find(said.text, pattern); !slices.Equal(got, want) {
			t.Errorf("it named %q, and not %q:\n%s", got, want, said.text)
		}
	}
	doctor("--any-query=false", `by timing (.*), and`,
		"queries.invitee, a user may learn whether a hidden row has a given person.email",
		"queries.links, a user may learn a hidden row's link.token",
		"queries.mention, a user may learn a hidden row's person.handle")
	doctor("--any-query", `to guess (\S+) in hidden rows`, "link.token", "person.handle", "person.email", "person.reset_token")
}
