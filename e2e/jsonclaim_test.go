package e2e

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/internal/query"
)

func TestAClaimOfAnotherTypeThanAPartOfJSONIsReported(t *testing.T) {
	t.Parallel()
	w := start(t, app{
		ddl:    `CREATE TABLE doc (id int PRIMARY KEY, meta jsonb); INSERT INTO doc VALUES (1, '{"org": 7}');`,
		config: `{"tables": {"doc": {}}, "rules": {"doc": {"read": [["meta", "org"], "=", {"auth": "org"}]}}}`,
	}, devcluster.Options{})
	for mistyped, org := range []string{`7`, `"7"`} {
		want := 1 - mistyped
		u := w.connect(2, client.Options{Token: client.StaticToken(sign(2, time.Hour, query.Values{"org": json.RawMessage(org)}))})
		if got := len(u.complete(`{"from": "doc"}`, nil).Result().Rows); got != want {
			t.Fatalf("%s reads %d rows, want %d", org, got, want)
		}
		if got := w.stat("claims_mistyped"); (got > 0) != (mistyped > 0) {
			t.Fatalf("after the claim %s, %d tokens are counted as mistyped", org, got)
		}
		u.Close()
	}
}
