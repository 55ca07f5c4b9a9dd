package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/protocol"
)

func TestAMissingOrMistypedClaimGrantsNothingAndIsReported(t *testing.T) {
	t.Parallel()
	const rule = `{"and": [
		{"or": [[{"auth": "app.role"}, "=", "admin"], ["owner", "=", {"auth": "sub"}]]},
		{"not": {"exists": {"from": "ban", "where": ["org", "=", {"auth": "app.org"}]}}}]}`
	w := start(t, app{
		ddl: `CREATE TABLE ban (org int8 PRIMARY KEY); INSERT INTO ban VALUES (13);
			CREATE TABLE doc (id int8 PRIMARY KEY, owner int8, body text); INSERT INTO doc VALUES (1, 1), (2, 2);`,
		config: `{"tables": {"ban": {}, "doc": {}}, "rules": {"doc": {"read": ` + rule + `, ` + allColumns + `, "write": ` + rule + `}}}`,
	}, devcluster.Options{})
	for _, c := range []struct {
		claims string
		rows   int
	}{
		{`{"app": {"org": 7, "role": "user"}}`, 1},
		{`{"app": {"org": 7, "role": "admin"}}`, 2},
		{`{"app": {"org": 13, "role": "admin"}}`, 0},
		{`{"app": {"role": "admin"}}`, 0},
		{`{"app": {"role": "user"}}`, 0},
		{`{"app": {"org": "thirteen", "role": "admin"}}`, 0},
		{`{"app": {"org": 7, "role": "user"}, "sub": "02"}`, 0},
	} {
		var claims query.Values
		w.must(json.Unmarshal([]byte(c.claims), &claims))
		u := w.connect(2, client.Options{Token: client.StaticToken(sign(2, time.Hour, claims))})
		if got := len(u.complete(`{"from": "doc"}`, nil).Result().Rows); got != c.rows {
			t.Errorf("%s reads %d rows, want %d", c.claims, got, c.rows)
		}
		err := u.write(client.Update("doc", client.Values{"id": 2, "body": "mine"})).Wait(w.ctx())
		denied := codeOf(err) == protocol.Forbidden || codeOf(err) == protocol.NotFound // as the row is hidden
		if c.rows == 0 && !denied || c.rows > 0 && err != nil {
			t.Errorf("%s writes with the outcome %v", c.claims, err)
		}
		u.Close()
	}
	if missing, mistyped := w.stat("claims_missing"), w.stat("claims_mistyped"); missing < 2 || mistyped < 2 {
		t.Errorf("the node counts %d tokens with a missing claim and %d with a mistyped one", missing, mistyped)
	}
	log, err := os.ReadFile(w.Nodes[0].LogFile)
	w.must(err)
	if n := strings.Count(string(log), "a token lacks a claim"); n != 1 || !strings.Contains(string(log), "app.org") {
		t.Errorf("the log tells of the missing claim %d times, want once:\n%s", n, log)
	}
}

// Each rule lets in all but organisation 13, and guards the rows of one table, and a column and the updates of another.
func TestAnUnusableClaimPassesNoDenialOfARowAColumnOrAWrite(t *testing.T) {
	t.Parallel()
	denials := []string{
		`{"not": {"exists": {"from": "ban", "where": ["org", "=", {"auth": "org"}]}}}`,
		`{"not": ["orgs", "contains", [{"auth": "org"}]]}`,
		`{"not": ["orgs", "overlaps", {"auth": "orgs"}]}`,
		`{"not": [["meta", "org"], "=", {"auth": "org"}]}`,
		`{"not": ["id", "in", {"auth": "orgs"}]}`,
		`["id", "is not", {"auth": "org"}]`,
	}
	ddl := `CREATE TABLE ban (org int8 PRIMARY KEY); INSERT INTO ban VALUES (13);`
	tables, rules := []string{`"ban": {}`}, []string{}
	for i, rule := range denials {
		for _, name := range []string{fmt.Sprint("doc", i), fmt.Sprint("card", i)} {
			ddl += fmt.Sprintf(`CREATE TABLE %s (id int8 PRIMARY KEY, orgs int8[], meta jsonb, title text, body text);
				INSERT INTO %[1]s VALUES (13, '{13}', '{"org": 13}', '', 'text');`, name)
			tables = append(tables, fmt.Sprintf(`%q: {}`, name))
		}
		rules = append(rules, fmt.Sprintf(`"doc%d": {"read": %s}, "card%[1]d": {"read": true,
			"families": [{"columns": ["body"], "read": %[2]s}], "update": {"before": %[2]s, "columns": ["title"]}}`, i, rule))
	}
	config := fmt.Sprintf(`{"tables": {%s}, "rules": {%s}}`, strings.Join(tables, ","), strings.Join(rules, ","))
	w := start(t, app{ddl, config}, devcluster.Options{})
	for text, allowed := range map[string]bool{
		`{"org": 7, "orgs": [7]}`: true, `{"org": 13, "orgs": [13]}`: false, `{}`: false, `{"org": null, "orgs": null}`: false,
		`{"org": [13], "orgs": ["x"]}`: false, `{"org": {}, "orgs": [null]}`: false,
	} {
		var claims query.Values
		w.must(json.Unmarshal([]byte(text), &claims))
		u := w.connect(2, client.Options{Token: client.StaticToken(sign(2, time.Hour, claims))})
		finds := func(query string, i int) bool { return len(u.complete(fmt.Sprintf(query, i), nil).Result().Rows) > 0 }
		for i, rule := range denials {
			row, column := finds(`{"from": "doc%d"}`, i), finds(`{"from": "card%d", "where": ["body", "=", "text"]}`, i)
			err := u.write(client.Update(fmt.Sprint("card", i), client.Values{"id": 13, "title": "mine"})).Wait(w.ctx())
			if row != allowed || column != allowed || allowed && err != nil || !allowed && codeOf(err) != protocol.Forbidden {
				t.Errorf("under %s, %s reads the row: %v, and the column: %v. Its write ends with %v", rule, text, row, column, err)
			}
		}
		u.Close()
	}
}
