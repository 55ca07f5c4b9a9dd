package compile

import (
	"errors"
	"strings"
	"testing"

	"github.com/levada-sync/levada/internal/query/permit"
	"github.com/levada-sync/levada/internal/row"
)

func withSecret(t *testing.T, column string) (*Compiler, error) {
	schema := testCompiler(t).schema
	schema.Rules = []byte(strings.Replace(testRules, `"task":   {`, `"task": {"secret": ["`+column+`"], `, 1))
	rules, err := permit.RulesOf(schema)
	return NewCompiler(schema, rules), err
}

func TestASecretColumnSteersNoQuery(t *testing.T) {
	c, err := withSecret(t, "rank")
	if err != nil {
		t.Fatal(err)
	}
	for _, text := range []string{
		`{"from": "task", "where": ["rank", "=", "1"]}`,
		`{"from": "task", "where": ["id", "<", {"expr": ["col", "rank"]}]}`,
		`{"from": "task", "computed": {"c": {"expr": ["coalesce", ["col", "rank"], "1"]}}, "order": [["c", "asc"]]}`,
		`{"from": "task", "where": {"not": {"or": [["id", "=", "1"], ["rank", "is", null]]}}}`,
		`{"from": "task", "where": [["project", "rank"], "search", "1"]}`,
		`{"from": "task", "order": [["rank", "asc"]], "after": {"rank": "1"}}`,
		`{"from": "tag", "order": [["r.rank", "asc"]], "related": {"r": {"from": "task", "on": {"id": "task"}}}}`,
		`{"from": "task", "related": {"r": {"from": "tag", "on": {"label": "rank"}}}}`,
		`{"from": "tag", "where": {"exists": {"from": "task", "on": {"rank": "label"}}}}`,
		`{"from": "tag", "related": {"r": {"from": "tag",
			"where": {"exists": {"from": "task", "where": ["rank", "<", "1"]}}}}}`,
	} {
		if _, err := compile(c, text, "ann"); err == nil || !strings.Contains(err.Error(), "task.rank is secret") {
			t.Errorf("%s: %v", text, err)
		}
	}
}

func TestATableIsClosedIfItsSecretDoesNotFit(t *testing.T) {
	for _, column := range []string{"renamed", "id"} {
		c, problem := withSecret(t, column)
		if _, err := compile(c, `{"from": "task"}`, "ann"); problem == nil || !errors.Is(err, row.ErrMigrating) {
			t.Errorf("%s: the rules had the problem %v, and a query %v", column, problem, err)
		}
	}
}
