package compile

import (
	"errors"
	"strings"
	"testing"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/query/permit"
	"github.com/levada-sync/levada/internal/row"
)

// divided returns a schema of staff whose rules have these families.
func divided(families string, more ...row.Column) *row.Schema {
	number := row.Type{Kind: row.Int, Name: "int4"}
	staff := &row.Table{Name: "staff", Key: []int{0}, Columns: []row.Column{
		{Name: "id", Type: number}, {Name: "team", Type: number}, {Name: "salary", Type: number}, {Name: "bonus", Type: number},
	}}
	staff.Columns = append(staff.Columns, more...)
	rules := `{"read": true, "write": true, "insert": {"columns": ["bonus"]}, "update": {"columns": ["bonus"]},
		"families": ` + families + `}`
	staff.Divide([]byte(rules))
	schema := row.NewSchema([]*row.Table{row.Ledger(), staff})
	schema.Rules = []byte(`{"staff": ` + rules + `}`)
	return schema
}

const ownSalary = `[{"columns": ["salary"], "read": ["id", "=", {"auth": "sub"}]}]`

func TestMistakesInFamiliesAreNamed(t *testing.T) {
	for families, want := range map[string]string{
		`{"columns": ["salary"]}`:                             "give a list",
		`[{"columns": []}]`:                                   "needs a list of columns",
		`[{"columns": ["id"]}]`:                               "id is part of the key",
		`[{"columns": ["wage"]}]`:                             `no synced column "wage"`,
		`[{"columns": ["salary"]}, {"columns": ["salary"]}]`:  "salary is named twice",
		`[{"columns": ["salary"], "reed": false}]`:            `no field "reed"`,
		`[{"columns": ["salary"], "read": ["wage", "=", 1]}]`: `no synced column "wage"`,
		`[{"columns": ["salary"], "read": null}]`:             "a condition is true, false",
		`[{}, {}, {}, {}, {}, {}, {}]`:                        "at most 6",
	} {
		schema := divided(families)
		if _, err := permit.ParseRules(schema, schema.Rules); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: %v", families, err)
		}
	}
}

func TestATableIsClosedIfAGuardedFamilyDoesNotFit(t *testing.T) {
	undivided := divided("[]")
	undivided.Rules = divided(ownSalary).Rules
	for name, schema := range map[string]*row.Schema{
		"a column is gone": divided(strings.Replace(ownSalary, "salary", "renamed", 1)), "the table lacks the family": undivided,
	} {
		rules, problem := permit.RulesOf(schema)
		_, err := NewCompiler(schema, rules).Request([]byte(`{"from": "staff"}`), nil)
		if problem == nil || !errors.Is(err, row.ErrMigrating) {
			t.Errorf("%s: the rules had the problem %v, and a query %v", name, problem, err)
		}
	}
}

func TestAGeneratedColumnCannotShowAHiddenOneByAccident(t *testing.T) {
	total := row.Column{Name: "total", Type: row.Type{Kind: row.Int, Name: "int4"}, Generated: true, Sources: []string{"salary", "bonus"}}
	const salary, bonus = `{"columns": ["salary"], "read": false}`, `{"columns": ["bonus"], "read": false}`
	for families, fits := range map[string]bool{
		salary:                              true,
		salary + `, {"columns": ["bonus"]}`: true,
		salary + `, {"columns": ["total"]}`: false,
		salary + `, ` + bonus:               false,
		salary + `, ` + bonus + `, {"columns": ["total"], "read": true}`: true,
	} {
		schema := divided("["+families+"]", total)
		_, refusal := permit.ParseRules(schema, schema.Rules)
		_, problem := permit.RulesOf(schema)
		if guarded := schema.Table("staff").Columns[4].Guarded; guarded != fits || (refusal == nil) != fits || (problem == nil) != fits {
			t.Errorf("%s: guarded is %v, applying gives %v, and the stored rules %v", families, guarded, refusal, problem)
		}
	}
}

func TestAListIsSharedWhoeverMaySeeWhichCells(t *testing.T) {
	schema := divided(ownSalary)
	rules, _ := permit.RulesOf(schema)
	compiler := NewCompiler(schema, rules)
	request, _ := compiler.Request([]byte(`{"from": "staff", "where": ["team", "=", 1], "limit": 50}`), nil)
	var shared []Key
	for _, sub := range []string{"1", "2"} {
		compiled, err := compiler.For(query.Values{"sub": []byte(sub)}).Compile(request)
		if err != nil {
			t.Fatal(err)
		}
		parts, _ := compiled.Parts(nil)
		if len(parts) != 2 {
			t.Fatalf("user %s has %d parts, want a shared and a personal one", sub, len(parts))
		}
		shared = append(shared, parts[0].Key)
	}
	if shared[0] != shared[1] {
		t.Error("two users have different views of the list")
	}
}

func TestAGuardedColumnIsWritableOnlyIfItIsListed(t *testing.T) {
	schema := divided(`[{"columns": ["salary"], "read": false}, {"columns": ["bonus"]}]`)
	rules, _ := permit.RulesOf(schema)
	staff := schema.Table("staff")
	for _, verb := range []permit.Verb{permit.Insert, permit.Update} {
		if rules.Writes.Writable(staff, verb, staff.Column("salary")) || !rules.Writes.Writable(staff, verb, staff.Column("bonus")) {
			t.Errorf("an %s may set the guarded column, or not the unguarded one", verb)
		}
	}
}
