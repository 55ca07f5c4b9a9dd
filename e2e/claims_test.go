package e2e

import (
	"encoding/json"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/devcluster"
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
		config: `{"tables": {"ban": {}, "doc": {}}, "rules": {"doc": {"read": ` + rule + `, "write": ` + rule + `}}}`,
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
