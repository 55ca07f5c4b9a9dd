package translate

import (
	"encoding/json"
	"testing"
)

// A node names a list's assertions by the params that it uses, so a client finds them again whatever the others are.
func TestOnlyTheParamsThatAQueryUsesTellItFromAnother(t *testing.T) {
	var queries Queries
	text := func(team, tag string) string {
		params := map[string]json.RawMessage{"team": []byte(team), "tag": []byte(tag)}
		return queries.Ask([]byte(`{"from": "ticket", "where": ["tag", "=", {"param": "team"}]}`), params).Text
	}
	if text("1", "1") != text("1", "2") || text("1", "1") == text("2", "1") {
		t.Errorf("the texts are %s, %s and %s", text("1", "1"), text("1", "2"), text("2", "1"))
	}
}
