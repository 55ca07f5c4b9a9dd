package explain

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store/storetest"
	"github.com/levada-sync/levada/internal/view"
)

var rewrite = flag.Bool("rewrite", false, "write what is explained now into testdata")

const (
	isMember = `{"exists": {"from": "member", "on": {"project": "project"}, "where": ["person", "=", {"auth": "sub"}]}}`
	rules    = `{"task": {"read": ` + isMember + `}, "tag": {"read": true},
		"note": {"read": ["owner", "=", {"auth": "sub"}]}}`
)

// tables has, by name, the columns, how many of them are the key, and the rows. Person 1 is in projects 0 and 1,
// person 2 in all 40, and person 3 in none.
var tables = []struct {
	name, columns string
	key, count    int
	values        func(i int) []int
}{
	{"member", "person project", 2, 42, func(i int) []int { return []int{1 + min(i/2, 1), max(i-2, i%2)} }},
	{"task", "id project rank", 1, 4000, func(i int) []int { return []int{i, i % 40, i * 7 % 1000} }},
	{"tag", "task label", 2, 4000, func(i int) []int { return []int{i, i % 500} }},
	{"note", "id owner task", 1, 300, func(i int) []int { return []int{i, i % 100, i} }},
}

// explain runs a query on a real copy that has these indexes, each given as an Index.Config.
func explain(t *testing.T, text, user string, indexes []string) (*Report, *query.Compiled) {
	var configured map[string]struct{ Indexes [][][2]string }
	all := []*row.Table{row.Ledger()}
	var ops []row.Op
	for id, spec := range tables {
		table := &row.Table{Name: spec.name, Key: []int{0, 1}[:spec.key]}
		for name := range strings.FieldsSeq(spec.columns) {
			table.Columns = append(table.Columns, row.Column{Name: name, Type: row.Type{Kind: row.Int, Name: "int8"}})
		}
		for _, config := range append(indexes, `"task": {"indexes": [[["project", "asc"]]]}`) {
			clear(configured)
			must(t, json.Unmarshal([]byte("{"+config+"}"), &configured))
			for _, sorts := range configured[spec.name].Indexes {
				index := new(row.Index)
				for _, s := range sorts {
					index.Order = append(index.Order, row.Sort{Column: table.Column(s[0]), Desc: s[1] == "desc"})
				}
				table.Indexes = append(table.Indexes, index)
			}
		}
		for i := range spec.count {
			op := row.Op{Kind: row.Insert, Table: uint32(id + 1)}
			for _, v := range spec.values(i) {
				op.Row = op.Row.Append(row.AppendInt(nil, int64(v)))
			}
			ops = append(ops, op)
		}
		all = append(all, table)
	}
	schema := row.NewSchema(all)
	tick, err := storetest.Open(t, schema).Apply([]row.Transaction{{Version: 2, Ops: ops}})
	must(t, err)
	defer tick.Snapshot.Release()
	parsed, err := query.ParseRules(schema, []byte(rules))
	must(t, err)

	compiler, claims := query.NewCompiler(schema, parsed), query.Values{"sub": []byte(user), "role": []byte(`"x"`)}
	budget := view.Budget{Rows: 1000, Bytes: 1 << 20, OpenReads: 50_000}
	report, err := Run(compiler, tick.Snapshot, budget, Question{Query: []byte(text), Claims: claims})
	must(t, err)
	report.Took = 0
	request, _ := compiler.Request([]byte(text), nil)
	compiled, _ := compiler.For(claims).Compile(request)
	return report, compiled
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// Each case in the file is "== USER QUERY", and then the report. Every index that one advises must also do some good.
func TestReports(t *testing.T) {
	const file = "testdata/reports.txt"
	want, err := os.ReadFile(file)
	must(t, err)
	var got strings.Builder
	for line := range strings.Lines(string(want)) {
		if fields := strings.SplitN(line, " ", 3); fields[0] == "==" {
			report, _ := explain(t, fields[2], fields[1], nil)
			fmt.Fprintf(&got, "%s%v\n", line, report)
			var indexes []string
			for _, index := range report.Indexes {
				indexes = append(indexes, index.Config)
			}
			if indexes == nil {
				continue
			}
			after, _ := explain(t, fields[2], fields[1], indexes)
			if after.Read > report.Read/2 || after.Indexes != nil {
				t.Errorf("%safter taking the advice:\n%v", line, after)
			}
		}
	}
	if *rewrite {
		must(t, os.WriteFile(file, []byte(got.String()), 0o644))
	} else if got.String() != string(want) {
		t.Errorf("the reports differ from %s; see how with -rewrite and git diff", file)
	}
}

func TestShapeHasNoValues(t *testing.T) {
	_, compiled := explain(t, `{"from": "note", "where": ["task", "in", [12345, 6]], "order": [["task", "desc"]],
		"limit": 9, "related": {"tags": {"from": "tag", "on": {"task": "task"}}}}`, "777", nil)
	const want = "note where owner = ? and task in (?) order by task desc limit 9 with (tag)"
	if got := Shape(compiled.Form(nil).Plan); got != want {
		t.Errorf("got %q", got)
	}
}
