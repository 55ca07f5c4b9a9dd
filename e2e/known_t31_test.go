//go:build knownbugs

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
	for org, want := range map[string]int{`7`: 1, `"7"`: 0} {
		u := w.connect(2, client.Options{Token: client.StaticToken(sign(2, time.Hour, query.Values{"org": json.RawMessage(org)}))})
		if got := len(u.complete(`{"from": "doc"}`, nil).Result().Rows); got != want {
			t.Fatalf("%s reads %d rows, want %d", org, got, want)
		}
		u.Close()
	}
	if w.stat("claims_mistyped") == 0 {
		t.Fatal("the claim was denied for its type, and not counted")
	}
}
