package e2e

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/protocol"
)

func TestAClaimOfAnotherTypePassesNoDenialByJSON(t *testing.T) {
	t.Parallel()
	const barred = `[["meta", "barred"], "=", {"auth": "org"}]`
	exists := func(where string) string { return `{"exists": {"from": "ban", "where": ` + where + `}}` }
	not := func(cond string) string { return `{"not": ` + cond + `}` }
	denials := []string{
		not(barred), not(exists(barred)), exists(not(barred)), not(exists(not(exists(not(barred))))),
		// The same text, which must grant by the first and deny by the second.
		`{"and": [` + exists(not(not(not(barred)))) + `, ` + not(exists(not(not(barred)))) + `]}`,
		`[["meta", "barred"], "is not", {"auth": "org"}]`,
		not(`[["meta", "barred"], "in", {"auth": "orgs"}]`),
		not(`[["meta", "all"], "contains", [{"auth": "org"}]]`),
		not(`[["meta", "all"], "overlaps", {"auth": "orgs"}]`),
		not(exists(`[["meta", "all"], "contains", {"auth": "orgs"}]`)),
		not(exists(`[["meta", "barred"], "<=", {"auth": "org"}]`)),
		not(exists(not(`[["meta", "barred"], ">", {"auth": "org"}]`))),
	}
	const meta = `'{"barred": 13, "all": [13, null, {}]}'`
	ddl := `CREATE TABLE ban (id int PRIMARY KEY, meta jsonb);
		INSERT INTO ban VALUES (1, ` + meta + `), (2, '{"barred": null, "all": []}'), (3, NULL);`
	tables, rules := []string{`"ban": {}`}, []string{}
	for i, rule := range denials {
		for _, name := range []string{fmt.Sprint("doc", i), fmt.Sprint("card", i)} {
			ddl += fmt.Sprintf(`CREATE TABLE %s (id int PRIMARY KEY, meta jsonb, title text, body text);
				INSERT INTO %[1]s VALUES (1, %s, '', 'text');`, name, meta)
			tables = append(tables, fmt.Sprintf(`%q: {}`, name))
		}
		rules = append(rules, fmt.Sprintf(`"doc%d": {"read": %s}, "card%[1]d": {"read": true,
			"families": [{"columns": ["body"], "read": %[2]s}], "update": {"before": %[2]s, "columns": ["title"]}}`, i, rule))
	}
	config := fmt.Sprintf(`{"tables": {%s}, "rules": {%s}}`, strings.Join(tables, ","), strings.Join(rules, ","))
	w := start(t, app{ddl, config}, devcluster.Options{})
	for org, allowed := range map[string]bool{`7`: true, `13`: false, `"13"`: false, `"7"`: false, `true`: false} {
		claims := query.Values{"org": json.RawMessage(org), "orgs": json.RawMessage("[" + org + "]")}
		u := w.connect(2, client.Options{Token: client.StaticToken(sign(2, time.Hour, claims))})
		finds := func(query string, i int) bool { return len(u.complete(fmt.Sprintf(query, i), nil).Result().Rows) > 0 }
		for i, rule := range denials {
			row, column := finds(`{"from": "doc%d"}`, i), finds(`{"from": "card%d", "where": ["body", "=", "text"]}`, i)
			err := u.write(client.Update(fmt.Sprint("card", i), client.Values{"id": 1, "title": "mine"})).Wait(w.ctx())
			if row != allowed || column != allowed || allowed && err != nil || !allowed && codeOf(err) != protocol.Forbidden {
				t.Errorf("under %s, %s reads the row: %v, and the column: %v. Its write ends with %v", rule, org, row, column, err)
			}
		}
		u.Close()
	}
}
