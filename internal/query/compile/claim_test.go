package compile

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/query/permit"
	"github.com/levada-sync/levada/internal/row"
)

var claimSchema = row.NewSchema([]*row.Table{row.Ledger(), {Name: "t", Key: []int{0}, Columns: []row.Column{
	{Name: "id", Type: row.Type{Kind: row.Int, Name: "int8"}},
	{Name: "org", Type: row.Type{Kind: row.Int, Name: "int8"}, Nullable: true},
	{Name: "uuid", Type: row.Type{Kind: row.UUID, Name: "uuid"}},
	{Name: "amount", Type: row.Type{Kind: row.Numeric, Name: "numeric"}},
	{Name: "name", Type: row.Type{Kind: row.Text, Name: "text"}},
}}})

func parseReadRule(rule string) (*permit.Rules, error) {
	return permit.ParseRules(claimSchema, []byte(`{"t": {"read": `+rule+`}}`))
}

func parseClaims(t *testing.T, text string) (claims query.Values) {
	if err := json.Unmarshal([]byte(text), &claims); err != nil {
		t.Fatal(err)
	}
	return claims
}

// checkGrants binds a rule for each token, and compares what it grants with the token's mark: "all" rows, "none", or
// "some", which depend on the data. One compiler serves all the tokens, so that its caches cannot mix them up unseen.
func checkGrants(t *testing.T, rule string, tokens map[string]string) {
	t.Helper()
	rules, err := parseReadRule(rule)
	if err != nil {
		t.Fatal(err)
	}
	cached := NewCompiler(claimSchema, rules)
	for token, want := range tokens {
		claims := parseClaims(t, token)
		got := map[query.Op]string{query.True: "all", query.False: "none"}[rules.Read(claimSchema.Table("t"), claims).Op]
		if got != want && (got != "" || want != "some") {
			t.Errorf("%s with %s grants %q, want %s", rule, token, got, want)
		}
		formWith := func(c *Compiler) []Key {
			request, _ := c.Request([]byte(`{"from": "t"}`), nil)
			compiled, err := c.For(claims).Compile(request)
			if err != nil {
				t.Fatal(err)
			}
			return keysOf(compiled, Nothing)
		}
		if !slices.Equal(formWith(cached), formWith(NewCompiler(claimSchema, rules))) {
			t.Errorf("%s with %s compiles differently after other tokens", rule, token)
		}
	}
}

func TestAnUnusableClaimGrantsNothing(t *testing.T) {
	const test = `["org", "=", {"auth": "org"}]`
	exists := func(where string) string { return `{"exists": {"from": "t", "where": ` + where + `}}` }
	not := func(cond string) string { return `{"not": ` + cond + `}` }
	for _, rule := range []string{
		test, not(test), exists(test), not(exists(test)), not(exists(not(test))), not(exists(not(exists(test)))),
		not(`{"or": [["id", "=", 1], ` + exists(test) + `]}`),
		not(exists(`{"or": [["id", "=", 1], ` + test + `]}`)),
		exists(not(exists(test))),
		`["org", "is", {"auth": "org"}]`, `["org", "is not", {"auth": "org"}]`,
		not(`["org", "in", {"auth": "org"}]`), not(exists(`["org", "in", {"auth": "org"}]`)),
		not(exists(`["org", "in", [1, {"auth": "org"}]]`)),
		`{"exists": {"from": "t", "order": [["org", "desc"]], "after": {"org": {"auth": "org"}}}}`,
	} {
		checkGrants(t, rule, map[string]string{
			`{"org": 7}`: "some", `{"org": "7"}`: "some",
			`{}`: "none", `{"org": null}`: "none", `{"org": "seven"}`: "none", `{"org": 7.5}`: "none",
			`{"org": true}`: "none", `{"org": {"id": 7}}`: "none", `{"org": ["seven"]}`: "none",
		})
	}
	// A part that a rule has twice must deny under a negation, although it was first met outside one.
	const part = `{"or": [["id", "=", 1], ` + test + `]}`
	checkGrants(t, `{"and": [`+part+`, `+not(exists(part))+`]}`, map[string]string{`{"org": 7}`: "some", `{"org": "seven"}`: "none", `{}`: "none"})
	// The other branches of a rule still grant, and so do the other elements of a list.
	checkGrants(t, `{"or": [["id", "=", 1], `+not(exists(test))+`]}`, map[string]string{`{}`: "some"})
	checkGrants(t, `["org", "in", {"auth": "orgs"}]`, map[string]string{`{"orgs": [1, "x"]}`: "some"})
	checkGrants(t, not(exists(`["org", "in", {"auth": "orgs"}]`)),
		map[string]string{`{"orgs": [1, "x"]}`: "none", `{"orgs": [1, 2]}`: "some", `{"orgs": []}`: "all"})
}

func TestARuleComparesAClaimWithAConstant(t *testing.T) {
	checkGrants(t, `{"or": [[{"auth": "app.role"}, "=", "admin"], ["id", "=", {"auth": "sub"}]]}`, map[string]string{
		`{"sub": 1, "app": {"role": "admin"}}`: "all", `{"sub": 1, "app": {"role": "guest"}}`: "some",
		`{"sub": 1, "app": {"role": "Admin"}}`: "some", `{"sub": 1, "app": "admin"}`: "some",
		`{"sub": 1, "app": {"role": ["admin"]}}`: "some", `{"sub": 1, "role": "admin"}`: "some",
	})
	checkGrants(t, `{"not": [{"auth": "role"}, "in", ["banned", "left"]]}`, map[string]string{
		`{"role": "staff"}`: "all", `{"role": "left"}`: "none", `{"role": 3}`: "none", `{}`: "none",
	})
	checkGrants(t, `[{"auth": "level"}, ">=", 3]`, map[string]string{
		`{"level": 10}`: "all", `{"level": 3.0}`: "all", `{"level": 2.5}`: "none", `{"level": "high"}`: "none",
	})
	checkGrants(t, `[{"auth": "verified"}, "!=", false]`, map[string]string{
		`{"verified": true}`: "all", `{"verified": false}`: "none", `{"verified": "true"}`: "none", `{}`: "none",
	})
	checkGrants(t, `[{"auth": "email"}, "ilike", "%@example.com"]`, map[string]string{
		`{"email": "ann@Example.com"}`: "all", `{"email": "ann@example.com.evil"}`: "none",
	})
	checkGrants(t, `[{"auth": "roles"}, "contains", "admin"]`, map[string]string{
		`{"roles": ["a", "admin"]}`: "all", `{"roles": "admin"}`: "all", `{"roles": ["a", "b"]}`: "none", `{}`: "none",
	})
	checkGrants(t, `{"not": [{"auth": "roles"}, "contains", "banned"]}`, map[string]string{
		`{"roles": ["a"]}`: "all", `{"roles": []}`: "all",
		`{"roles": ["a", "banned"]}`: "none", `{"roles": ["a", 1]}`: "none", `{}`: "none",
	})
	checkGrants(t, `{"not": {"exists": {"from": "t", "where": [{"auth": "role"}, "=", "banned"]}}}`,
		map[string]string{`{"role": "staff"}`: "all", `{"role": "banned"}`: "some", `{}`: "none"})

	for _, rule := range []string{
		`[{"auth": "a"}, "=", null]`, `[{"auth": "a"}, "is not", "x"]`, `[{"auth": "a"}, "=", {"auth": "b"}]`,
		`[{"auth": "a"}, "in", [1, "x"]]`, `[{"auth": "a"}, "=", ["x"]]`, `[{"auth": "a"}, "like", 1]`,
		`[{"auth": "a"}, "in", "x"]`, `[{"claim": "a"}, "=", 1]`, `[{"auth": "a"}, [], 1]`,
		`["id", "=", {"auth": "` + strings.Repeat("a.", 200) + `"}]`,
	} {
		if _, err := parseReadRule(rule); err == nil {
			t.Errorf("%s is accepted", rule)
		}
	}
}

func TestOneSubjectIsOneUser(t *testing.T) {
	for _, column := range []string{"id", "amount"} {
		checkGrants(t, `["`+column+`", "=", {"auth": "sub"}]`, map[string]string{
			`{"sub": 2}`: "some", `{"sub": "2"}`: "some", `{"sub": "20"}`: "some", `{"sub": "\u0032"}`: "some",
			`{"sub": "02"}`: "none", `{"sub": "+2"}`: "none", `{"sub": "2.0"}`: "none", `{"sub": "2e0"}`: "none",
			`{"sub": "2."}`: "none", `{"sub": "-0"}`: "none",
		})
	}
	checkGrants(t, `["uuid", "in", {"auth": "sub"}]`, map[string]string{
		`{"sub": "7fffffff-0000-0000-0000-00000000000a"}`: "some",
		`{"sub": "7FFFFFFF-0000-0000-0000-00000000000A"}`: "none", `{"sub": "7fffffff00000000000000000000000a"}`: "none",
	})
	checkGrants(t, `["name", "=", {"auth": "sub"}]`, map[string]string{`{"sub": "02"}`: "some"})
}

func TestUnusableNamesTheClaimsAndSaysWhy(t *testing.T) {
	rules, err := permit.ParseRules(claimSchema, []byte(`{"t": {"read": {"and": [["id", "=", {"auth": "sub"}],
		{"exists": {"from": "t", "where": ["org", "in", {"auth": "app.orgs"}]}}]},
		"insert": {"columns": "all"}, "update": {"columns": "all"}, "write": [{"auth": "role"}, "=", "admin"]}}`))
	if err != nil {
		t.Fatal(err)
	}
	for token, want := range map[string]string{
		`{"sub": 2, "app": {"orgs": []}, "role": "x"}`:   "",
		`{"sub": "02", "app": {"orgs": [1]}, "role": 1}`: "sub int8 false; role text false; ",
		`{"sub": 2, "app": {"orgs": [1, "x"]}}`:          "app.orgs int8 false; role text true; ",
	} {
		got := ""
		for _, claim := range query.Unusable(rules.Claims, parseClaims(t, token)) {
			got += fmt.Sprintf("%s %s %v; ", claim.Name, claim.Type.Name, claim.Missing)
		}
		if got != want {
			t.Errorf("%s: got %q, want %q", token, got, want)
		}
	}
}
