package explain

import (
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"

	"github.com/levada-sync/levada/internal/ivm"
	"github.com/levada-sync/levada/internal/ivm/rows"
	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/query/compile"
	"github.com/levada-sync/levada/internal/query/permit"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store"
	"github.com/levada-sync/levada/internal/store/storetest"
)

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

// fixture is a real copy of those tables, with an index on task (project).
type fixture struct {
	*testing.T
	compiler *compile.Compiler
	store    *store.Store
}

func newFixture(t *testing.T) *fixture {
	all := []*row.Table{row.Ledger()}
	for _, spec := range tables {
		all = append(all, storetest.IntTable(spec.name, spec.key, strings.Fields(spec.columns)))
	}
	all[2].Indexes = []*row.Index{{Order: []row.Sort{{Column: 1}}}}
	schema := row.NewSchema(all)
	parsed, err := permit.ParseRules(schema, []byte(rules))
	must(t, err)
	var ops []row.Op
	for _, spec := range tables {
		for i := range spec.count {
			ops = append(ops, storetest.IntOp(row.Insert, schema.Table(spec.name), spec.values(i)...))
		}
	}
	f := &fixture{t, compile.NewCompiler(schema, parsed), storetest.Open(t, schema)}
	tick, err := f.store.Apply([]row.Transaction{{Version: 2, Ops: ops}})
	must(t, err)
	tick.Snapshot.Release()
	return f
}

func (f *fixture) explain(text, user string) (*Report, error) {
	snapshot := f.store.Snapshot()
	defer snapshot.Release()
	env := ivm.Env{Rows: rows.NewTable(rows.Hasher{}), MaxRows: 1000, MaxBytes: 1 << 20}
	return Run(f.compiler, snapshot, env, Question{Query: []byte(text), Claims: query.Values{"sub": []byte(user)}})
}

// build has the copy build indexes that are given as a report names them, such as "task (project, rank desc)".
// They may have those computed columns.
func (f *fixture) build(indexes []string, computed []int) {
	var specs []store.IndexSpec
	for _, text := range indexes {
		name, columns, _ := strings.Cut(strings.TrimSuffix(text, ")"), " (")
		spec := store.IndexSpec{Table: f.compiler.Schema().Table(name)}
		for column := range strings.SplitSeq(columns, ", ") {
			column, desc := strings.CutSuffix(column, " desc")
			spec.Order = append(spec.Order, row.Sort{Column: spec.Table.Naming(computed).Column(column), Desc: desc})
		}
		specs = append(specs, spec)
	}
	f.store.Want(specs)
	must(f.T, f.store.AwaitIndexes(f.Context()))
	tick, err := f.store.Apply([]row.Transaction{{Version: 3}}) // the first tick that has them
	must(f.T, err)
	tick.Snapshot.Release()
}

func (f *fixture) computed(text string) []int {
	if !strings.Contains(text, `"computed"`) {
		return nil
	}
	template, err := query.Parse(f.compiler.Schema(), []byte(text))
	must(f.T, err)
	q, err := template.Bind(query.Values{}, query.Values{"sub": []byte("1")})
	must(f.T, err)
	return q.Computed
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// Each case in the file is "explain user=N", a query, and its report. Every index that a report names must do some good.
// After a deliberate change, run the test with -rewrite and read the diff.
func TestReports(t *testing.T) {
	datadriven.RunTest(t, "testdata/reports.txt", func(t *testing.T, d *datadriven.TestData) string {
		var user string
		d.ScanArgs(t, "user", &user)
		f := newFixture(t)
		report, err := f.explain(d.Input, user)
		if err != nil {
			return "error: " + err.Error()
		}
		if report.Took = 0; report.Indexes != nil {
			f.build(report.Indexes, f.computed(d.Input))
			after, err := f.explain(d.Input, user)
			if must(t, err); after.Read > report.Read/2 || after.Indexes != nil || after.Sent != report.Sent {
				t.Errorf("%s\nafter taking the advice:\n%v", d.Input, after)
			}
		}
		return strings.ReplaceAll(report.String(), "\n\n", "\n") // a blank line would end the case
	})
}

func TestShapeHasNoValues(t *testing.T) {
	compiler := newFixture(t).compiler
	request, err := compiler.Request([]byte(`{"from": "note", "where": ["task", "in", [12345, 6]], "order": [["task", "desc"]],
		"limit": 9, "related": {"tags": {"from": "tag", "on": {"task": "task"}}}}`), nil)
	must(t, err)
	compiled, err := compiler.For(query.Values{"sub": []byte("777")}).Compile(request)
	must(t, err)
	parts, _ := compiled.Parts(nil)
	const want = "note where owner = ? and task in (?) order by task desc limit 9 with (tag)"
	if got := Shape(parts[0]); got != want {
		t.Errorf("got %q", got)
	}
}
