package ivm

import (
	"cmp"
	"testing"

	"github.com/levada-sync/levada/internal/ivm/rows"
	"github.com/levada-sync/levada/internal/query/compile"
	"github.com/levada-sync/levada/internal/query/permit"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store/storetest"
)

const (
	hasAuthor = `{"exists": {"from": "person", "on": {"id": "author"}}}`
	isDone    = `{"exists": {"from": "state", "on": {"id": "state"}, "where": ["done", "=", 1]}}`
	isOpen    = `{"exists": {"from": "state", "on": {"id": "state"}, "where": ["done", "=", 0]}}`

	people, personBytes, queryBytes = 2000, 8 << 10, 1 << 20
)

// readIssues hydrates a query over one project, whose issues each have an author with a wide row. Only the last ten issues
// are open. It calls paused often, with the bytes that the view is charged, and those of the witnesses that it remembers.
func readIssues(t *testing.T, text string, paused func(charged, remembered int)) {
	s := &script{T: t}
	person := storetest.IntTable("person", 1, []string{"id"})
	person.Columns = append(person.Columns, row.Column{Name: "bio", Type: row.Type{Kind: row.Text, Name: "text"}})
	project, state := storetest.IntTable("project", 1, []string{"id"}), storetest.IntTable("state", 1, []string{"id", "done"})
	issue := storetest.IntTable("issue", 1, []string{"id", "project", "author", "state"}, []row.Sort{{Column: 1}})
	schema := row.NewSchema([]*row.Table{row.Ledger(), person, project, state, issue})
	ops := []row.Op{storetest.IntOp(row.Insert, project, 1)}
	for i := range people {
		author, done := storetest.IntOp(row.Insert, project, i), min(max(people-10-i, 0), 1)
		author.Table, author.Row = person.ID, author.Row.Append(make(row.Cell, personBytes))
		ops = append(ops, author, storetest.IntOp(row.Insert, state, i, done), storetest.IntOp(row.Insert, issue, i, 1, i, i))
	}
	tick, err := storetest.Open(t, schema).Apply([]row.Transaction{{Version: 2, Ops: ops}})
	s.must(err)
	rules, err := permit.ParseRules(schema,
		[]byte(`{"person": {"read": true}, "project": {"read": true}, "state": {"read": true}, "issue": {"read": true}}`))
	s.must(err)
	compiler := compile.NewCompiler(schema, rules)
	request, err := compiler.Request([]byte(text), nil)
	s.must(err)
	compiled, err := compiler.For(nil).Compile(request)
	s.must(err)
	parts, _ := compiled.Parts(nil)
	view, reader := NewView(NewPlan(parts[0]), parts[0].Key.ArgsRow()), tick.Snapshot.Reader()
	env := &Env{Rows: rows.NewTable(rows.Hasher{}), MaxRows: people, MaxBytes: queryBytes}
	out := view.Hydrate(env, Input{Snapshot: reader, Pause: func(int) bool {
		remembered := 0
		for _, f := range view.active.judge.findings {
			remembered += bytesOf(f.witnesses)
			for _, w := range f.witnesses {
				for _, copied := range *w.copies {
					remembered += len(copied.Cells())
				}
			}
		}
		paused(view.Size(), remembered)
		return true
	}})
	s.must(cmp.Or(out.Err, reader.Close()))
}

func TestWitnessesThatWereDroppedAreNotCharged(t *testing.T) {
	for _, open := range []string{isOpen, `{"not": ` + isDone + `}`} {
		most := 0
		readIssues(t, `{"from": "project", "where": {"exists": {"from": "issue", "on": {"project": "id"},
			"where": {"and": [`+hasAuthor+`, `+open+`]}}}}`, func(charged, _ int) { most = max(most, charged) })
		if most == 0 || most > 2*queryBytes {
			t.Errorf("with %s, a query that keeps one author was charged %d bytes", open, most)
		}
	}
}

func TestRememberedWitnessesAreChargedAndBounded(t *testing.T) {
	most := 0
	readIssues(t, `{"from": "issue", "where": {"and": [`+hasAuthor+`, {"not": {"exists": {"from": "project",
		"on": {"id": "project"}}}}]}, "order": [["id", "asc"]], "limit": 5}`, func(charged, remembered int) {
		if most = max(most, remembered); charged < remembered {
			t.Fatalf("the run remembers %d bytes of witnesses, and is charged %d", remembered, charged)
		}
	})
	// It remembers where each author is, and copies none. The last pause comes before the last author.
	if least := bytesOf(make([]witness, people*3/4)); most < least || most > queryBytes/4 {
		t.Errorf("the run remembered %d bytes of witnesses", most)
	}
}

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
	rules, err := permit.ParseRules(schema, []byte(`{"person": {"read": true}, "project": {"read": true}, "issue": {"read": true}}`))
	s.must(err)
	compiler := compile.NewCompiler(schema, rules)
	request, err := compiler.Request([]byte(`{"from": "issue", "where": {"and": [`+hasAuthor+`, {"not": {"exists":
		{"from": "project", "on": {"id": "project"}}}}]}, "order": [["id", "asc"]], "limit": 5}`), nil)
	s.must(err)
	compiled, err := compiler.For(nil).Compile(request)
	s.must(err)
	parts, _ := compiled.Parts(nil)
	work := func(maxBytes int) (sum int) {
		view, reader := NewView(NewPlan(parts[0]), parts[0].Key.ArgsRow()), tick.Snapshot.Reader()
		env := &Env{Rows: rows.NewTable(rows.Hasher{}), MaxRows: authors * rounds, MaxBytes: maxBytes}
		out := view.Hydrate(env, Input{Snapshot: reader, Pause: func(int) bool { sum++; return true }})
		s.must(cmp.Or(out.Err, reader.Close()))
		return sum
	}
	if roomy, tight := work(8*queryBytes), work(queryBytes); tight > 2*roomy {
		t.Errorf("its witnesses were copied again and again: %d slices of work in place of %d", tight, roomy)
	}
}
