//go:build knownbugs

package e2e

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/devcluster"
	"github.com/levada-sync/levada/internal/query"
)

func TestAClaimOfAnotherTypePassesNoDenialByJSON(t *testing.T) {
	t.Parallel()
	w := start(t, app{
		ddl:    `CREATE TABLE doc (id int PRIMARY KEY, meta jsonb); INSERT INTO doc VALUES (1, '{"barred": 13}')`,
		config: `{"tables": {"doc": {}}, "rules": {"doc": {"read": {"not": [["meta", "barred"], "=", {"auth": "org"}]}}}}`,
	}, devcluster.Options{})
	var claims query.Values
	w.must(json.Unmarshal([]byte(`{"org": "13"}`), &claims))
	u := w.connect(2, client.Options{Token: client.StaticToken(sign(2, time.Hour, claims))})
	if len(u.complete(`{"from": "doc"}`, nil).Result().Rows) > 0 {
		t.Error("a claim of another type passed the denial")
	}
}
