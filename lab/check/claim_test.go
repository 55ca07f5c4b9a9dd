package check

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/lab/check/pgdata"
	"github.com/levada-sync/levada/lab/check/translate"
)

func TestRulesReadClaimsAsDocumented(t *testing.T) {
	t.Parallel()
	conn := must(pgdata.Connect(t.Context(), pgtest.Database(t, familySQL)))
	defer conn.Close(t.Context())
	tables := must(pgdata.LoadCatalog(t.Context(), conn))
	var claims map[string]json.RawMessage
	const token = `{"sub": "02", "app": {"c": 10, "role": "admin", "roles": ["a", "b"], "level": 3}, "mixed": [1, "x"]}`
	if err := json.Unmarshal([]byte(token), &claims); err != nil {
		t.Fatal(err)
	}
	unlessChild := func(claim string) string {
		return `{"not": {"exists": {"from": "c", "on": {"p": "id"}, "where": ["id", "in", {"auth": "` + claim + `"}]}}}`
	}
	const all = "1 2 3 4 5"
	for rule, want := range map[string]string{
		unlessChild("app.c"): "2 3 4 5", unlessChild("absent"): "", unlessChild("app.role"): "", unlessChild("mixed"): "",
		`["id", "in", {"auth": "mixed"}]`:                     "1",
		`["n", "is", {"auth": "absent"}]`:                     "",
		`["id", "=", {"auth": "sub"}]`:                        "",
		`[{"auth": "app.role"}, "=", "admin"]`:                all,
		`[{"auth": "app.level"}, "in", [2, 3]]`:               all,
		`[{"auth": "app.level"}, "!=", "admin"]`:              "",
		`[{"auth": "app.roles"}, "contains", "b"]`:            all,
		`{"not": [{"auth": "app.roles"}, "contains", "c"]}`:   all,
		`{"not": [{"auth": "app.missing"}, "contains", "c"]}`: "",
	} {
		k := &checker{byteOrder: true}
		only := &era{catalog: tables, rules: must(translate.ParseRules([]byte(`{"p": {"read": ` + rule + `}}`)))}
		trial := &trial{judge: &judge{k, only, conn}, claims: claims}
		var ids []string
		for _, row := range must(trial.ask(t.Context(), k.queries.Ask([]byte(`{"from": "p"}`), nil), false)).Rows {
			ids = append(ids, strings.Trim(row.Tag, "p()"))
		}
		if got := strings.Join(ids, " "); got != want {
			t.Errorf("%s grants %q, want %q", rule, got, want)
		}
	}
}

func TestAClaimOfAnotherTypeThanAPartOfJSONPassesNoDenial(t *testing.T) {
	t.Parallel()
	conn := must(pgdata.Connect(t.Context(), pgtest.Database(t, `CREATE TABLE p (id int PRIMARY KEY, meta jsonb);
		INSERT INTO p VALUES (1, '{"a": 7}'), (2, '{"a": 8}'), (3, '{"a": "7"}'), (4, '{"a": [8, "7"]}'), (5, '{}')`)))
	defer conn.Close(t.Context())
	tables := must(pgdata.LoadCatalog(t.Context(), conn))
	const test = `[["meta", "a"], "=", {"auth": "org"}]`
	for rule, want := range map[string]string{
		test: "1", `{"not": ` + test + `}`: "2", `[["meta", "a"], "is not", {"auth": "org"}]`: "2 5",
		`{"not": {"exists": {"from": "p", "on": {"id": "id"}, "where": ` + test + `}}}`: "2 5",
		`{"not": [["meta", "a"], "overlaps", [{"auth": "org"}]]}`:                       "",
	} {
		k := &checker{byteOrder: true}
		only := &era{catalog: tables, rules: must(translate.ParseRules([]byte(`{"p": {"read": ` + rule + `}}`)))}
		trial := &trial{judge: &judge{k, only, conn}, claims: map[string]json.RawMessage{"org": []byte("7")}}
		var ids []string
		for _, row := range must(trial.ask(t.Context(), k.queries.Ask([]byte(`{"from": "p"}`), nil), false)).Rows {
			ids = append(ids, strings.Trim(row.Tag, "p()"))
		}
		if got := strings.Join(ids, " "); got != want {
			t.Errorf("%s grants %q, want %q", rule, got, want)
		}
	}
}
