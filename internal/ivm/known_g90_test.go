//go:build knownbugs

package ivm

import (
	"cmp"
	"testing"

	"github.com/levada-sync/levada/internal/ivm/rows"
	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store/storetest"
)

// The issues' authors come in rotation, and their rows take more than a query may be sent. No issue is in the answer.
func TestAListCopiesNoWitnessAgainAndAgain(t *testing.T) {
	const authors, rounds = 200, 20
	s := &script{T: t}
	person := storetest.IntTable("person", 1, []string{"id"})
	person.Columns = append(person.Columns, row.Column{Name: "bio", Type: row.Type{Kind: row.Text, Name: "text"}})
	project := storetest.IntTable("project", 1, []string{"id"})
	issue := storetest.IntTable("issue", 1, []string{"id", "project", "author"})
	schema := row.NewSchema([]*row.Table{row.Ledger(), person, project, issue})
	ops := []row.Op{storetest.IntOp(row.Insert, project, 1)}
	for i := range authors {
		author := storetest.IntOp(row.Insert, project, i)
		author.Table, author.Row = person.ID, author.Row.Append(make(row.Cell, personBytes))
		ops = append(ops, author)
	}
	for i := range authors * rounds {
		ops = append(ops, storetest.IntOp(row.Insert, issue, i, 1, i%authors))
	}
	tick, err := storetest.Open(t, schema).Apply([]row.Transaction{{Version: 2, Ops: ops}})
	s.must(err)
	rules, err := query.ParseRules(schema, []byte(`{"person": {"read": true}, "project": {"read": true}, "issue": {"read": true}}`))
	s.must(err)
	compiler := query.NewCompiler(schema, rules)
	request, err := compiler.Request([]byte(`{"from": "issue", "where": {"and": [`+hasAuthor+`, {"not": {"exists":
		{"from": "project", "on": {"id": "project"}}}}]}, "order": [["id", "asc"]], "limit": 5}`), nil)
	s.must(err)
	compiled, err := compiler.For(nil).Compile(request)
	s.must(err)
	parts, _ := compiled.Parts(nil)
	work := func(maxBytes int) (sum int) {
		view, reader := NewView(NewPlan(parts[0]), parts[0].Key.ArgsRow()), tick.Snapshot.Reader()
		env := &Env{Cache: rows.NewCache(64), MaxRows: authors * rounds, MaxBytes: maxBytes}
		out := view.Hydrate(env, Input{Snapshot: reader, Pause: func(int) bool { sum++; return true }})
		s.must(cmp.Or(out.Err, reader.Close()))
		return sum
	}
	if roomy, tight := work(8*queryBytes), work(queryBytes); tight > 2*roomy {
		t.Errorf("its witnesses were copied again and again: %d slices of work in place of %d", tight, roomy)
	}
}
