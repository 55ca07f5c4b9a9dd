package ivm

import (
	"bytes"
	"cmp"
	"testing"

	"github.com/levada-sync/levada/internal/ivm/rows"
	"github.com/levada-sync/levada/internal/query/compile"
	"github.com/levada-sync/levada/internal/query/permit"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store/storetest"
)

// Each job's rank has the one customer's long name, though the rows have it only once.
func TestARankedListIsChargedForEveryCopyOfItsRanks(t *testing.T) {
	const jobs, nameBytes = 100, 10_000
	s := &script{T: t}
	customer := storetest.IntTable("customer", 1, []string{"id"})
	customer.Columns = append(customer.Columns, row.Column{Name: "name", Type: row.Type{Kind: row.Text, Name: "text"}})
	job := storetest.IntTable("job", 1, []string{"id", "customer", "team"}, []row.Sort{{Column: 1}})
	team := storetest.IntTable("team", 1, []string{"id"})
	schema := row.NewSchema([]*row.Table{row.Ledger(), customer, job, team})
	named := storetest.IntOp(row.Insert, team, 1)
	ops := []row.Op{named}
	named.Table, named.Row = customer.ID, named.Row.Append(bytes.Repeat([]byte("x"), nameBytes))
	ops = append(ops, named)
	for i := range jobs {
		ops = append(ops, storetest.IntOp(row.Insert, job, i, 1, 1))
	}
	rules, err := permit.ParseRules(schema, []byte(`{"customer": {"read": true}, "job": {"read": true}, "team": {"read": true}}`))
	s.must(err)
	const of = `"of": {"from": "customer", "on": {"id": "customer"}`
	for name, text := range map[string]string{
		"relation": `{"from": "job", "related": {` + of + `}}, "order": [["of.name", "asc"]], "limit": 500, "assert": true}`,
		"greatest": `{"from": "job", "related": {` + of + `, "aggregate": ["max", "name"]}},
			"order": [["of.max", "asc"]], "limit": 500, "assert": true}`,
		"junction": `{"from": "team", "related": {"customers": {"from": "customer", "on": {"id": "customer"},
			"via": {"from": "job", "on": {"team": "id"}}, "order": [["name", "asc"]], "limit": 5, "assert": true}}}`,
	} {
		copied, compiler := storetest.Open(t, schema), compile.NewCompiler(schema, rules)
		request, err := compiler.Request([]byte(text), nil)
		s.must(err)
		compiled, err := compiler.For(nil).Compile(request)
		s.must(err)
		parts, _ := compiled.Parts(nil)
		view := NewView(NewPlan(parts[0]), parts[0].Key.ArgsRow())
		env := &Env{Rows: rows.NewTable(rows.Hasher{}), MaxRows: 10 * jobs, MaxBytes: 10 * nameBytes}
		run := func(version uint64, ops []row.Op, pass func(*Env, Input) Output) {
			tick, err := copied.Apply([]row.Transaction{{Version: version, Ops: ops}})
			s.must(err)
			in := Input{Snapshot: tick.Snapshot.Reader()}
			for i := 0; version > 2 && i < len(tick.Changes); i++ {
				in.Changes = append(in.Changes, &tick.Changes[i])
			}
			s.must(cmp.Or(pass(env, in).Err, in.Snapshot.Close()))
			kept := 0
			for _, l := range view.lists {
				for _, e := range l.entries {
					kept += len(e.row.KeyCells())
				}
				for _, key := range l.ranks {
					kept += len(key)
				}
			}
			if size := view.Size(); kept < jobs*nameBytes || size < kept || size > 2*kept {
				t.Errorf("%s: at version %d the ranks take %d bytes, and the view is charged %d", name, version, kept, size)
			}
		}
		run(2, ops, view.Hydrate)
		run(3, []row.Op{storetest.IntOp(row.Insert, job, jobs, 1, 1)}, view.Repair)
	}
}
