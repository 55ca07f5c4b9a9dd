package oracle

import (
	"testing"

	"github.com/levada-sync/levada/lab/oracle/cases"
)

// Only one of the two queries fits the user's budget. A hidden row that matches the first takes that off its common view, so
// the second is ready sooner.
func TestAHiddenRowDoesNotDecideWhichQueryIsOverTheUsersBudget(t *testing.T) {
	c, err := cases.ParseCase([]byte(`{
		"tables": [{"name":"articles","columns":[{"name":"id","type":"int2"},{"name":"u","type":"int2"},{"name":"x","type":"int8"}],"key":["id"]}],
		"rules": {"articles":{"not":{"exists":{"from":"articles","on":{"id":"id"},"where":["u","=",{"auth":"sub"}]}}}},
		"queries": [
			{"from":"articles","related":{"mine":{"from":"articles","where":["u","=",{"auth":"sub"}]}},"where":["x",">=",5]},
			{"from":"articles","related":{"mine":{"from":"articles","where":["u","=",{"auth":"sub"}]}},"where":["x",">=",3]}],
		"users": [{"sub":3}],
		"knobs": {"user_bytes":2840},
		"steps": [
			{"do":"commit","ops":[{"table":"articles","put":{"id":-1}},{"table":"articles","put":{"serial":7,"u":3,"x":3}}]},
			{"do":"open","n":1}, {"do":"open"}, {"do":"reload"}]}`))
	if err != nil {
		t.Fatal(err)
	}
	if _, failure := runTwins(c, t.TempDir()); failure != nil {
		t.Fatal(failure)
	}
}
