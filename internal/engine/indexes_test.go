package engine

import (
	"fmt"
	"slices"
	"testing"

	"github.com/levada-sync/levada/internal/ivm"
	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/query/compile"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store"
	"github.com/levada-sync/levada/internal/store/storetest"
)

// indexedNode is an engine on a real copy, which has built the indexes that the engine first asked for.
type indexedNode struct {
	*Engine
	built []string
}

func startIndexed(t *testing.T, tables []*row.Table, rules, queries string, fill func(*row.Schema) []row.Op) indexedNode {
	schema := row.NewSchema(append([]*row.Table{row.Ledger()}, tables...))
	schema.Rules, schema.Queries = []byte(rules), []byte(queries)
	copied, version := storetest.Open(t, schema), uint64(1)
	commit := func(ops []row.Op) store.Tick {
		version++
		tick, err := copied.Apply([]row.Transaction{{Version: version, Ops: ops}})
		if err != nil {
			t.Fatal(err)
		}
		return tick
	}
	for ops := range slices.Chunk(fill(schema), 50_000) {
		commit(ops).Snapshot.Release()
	}
	wanted := make(chan []store.IndexSpec, 8)
	config := Config{Want: func(specs []store.IndexSpec) { copied.Want(specs); wanted <- specs }}
	n := indexedNode{Engine: begin(t, config, row.Epoch{ID: "test", Schema: schema}, commit(nil))}
	for _, spec := range <-wanted {
		n.built = append(n.built, spec.String())
	}
	n.Tick(commit(nil))
	return n
}

// hydrate returns the work and the memory of a query's first view.
func (n indexedNode) hydrate(t *testing.T, text string) (work, bytes int) {
	n.Borrow(func(compiler *compile.Compiler, snapshot store.Snapshot, env ivm.Env) {
		request, err := compiler.Request([]byte(text), nil)
		if err != nil {
			t.Error(err)
			return
		}
		compiled, _ := compiler.For(query.Values{"sub": []byte("1")}).Compile(request)
		parts, _ := compiled.Parts(nil)
		view, reader := ivm.NewView(ivm.NewPlan(parts[0]), parts[0].Key.ArgsRow()), snapshot.Reader()
		out := view.Hydrate(&env, ivm.Input{Snapshot: reader})
		if err := reader.Close(); err != nil || out.Err != nil {
			t.Error(err, out.Err)
		}
		work, bytes = out.Work, view.Size()
		view.Close()
	})
	return work, bytes
}

func TestTheIndexesOfDeclaredQueriesAreBuiltBeforeAnyClientAsks(t *testing.T) {
	tables := func() []*row.Table {
		return []*row.Table{
			storetest.IntTable("issue", 1, []string{"id", "project", "assignee", "rank"}, []row.Sort{{Column: 1}}),
			storetest.IntTable("comment", 1, []string{"id", "issue", "at"}, []row.Sort{{Column: 1}}),
			storetest.IntTable("event", 1, []string{"id", "tenant", "project", "at"}, []row.Sort{{Column: 2}, {Column: 3}}),
			storetest.IntTable("label", 1, []string{"id", "issue", "name"}),
			storetest.IntTable("member", 1, []string{"id", "project", "person"}),
			storetest.IntTable("project", 1, []string{"id", "name"}),
		}
	}
	const rules = `{"comment": {"read": true}, "event": {"read": ["tenant", "=", {"auth": "tenant"}]},
		 "label": {"read": true}, "project": {"read": true}, "issue": {"read":
		{"exists": {"from": "member", "on": {"project": "project"}, "where": ["person", "=", {"auth": "sub"}]}}}}`
	const queries = `{
		"board": {"from": "issue", "order": [["rank", "desc"]], "limit": 50,
			"where": {"and": [["project", "=", {"param": "p"}], {"optional": ["assignee", "=", {"param": "a"}]}]},
			"related": {"labels": {"from": "label", "on": {"issue": "id"}}}},
		"comments": {"from": "comment", "where": ["issue", "=", {"param": "i"}], "order": [["at", "desc"]], "limit": 20},
		"events": {"from": "event", "where": ["project", "=", {"param": "p"}], "order": [["at", "desc"]], "limit": 20},
		"projects": {"from": "project", "order": [["name", "asc"]], "limit": 10}}`
	fill := func(schema *row.Schema) (ops []row.Op) {
		insert := func(table string, values ...int) {
			ops = append(ops, storetest.IntOp(row.Insert, schema.Table(table), values...))
		}
		for i := range 5000 {
			insert("issue", i, i%10, i%100, i)
			insert("comment", i, i/5, i)
			insert("event", i, i%5, i%10, i)
			insert("label", i, i, i%7)
			insert("member", i, i%10, i/10)
		}
		for i := range 10 {
			insert("project", i, i)
		}
		return ops
	}
	// An issue has few comments to sort, there are few projects, a project implies its tenant, and the board's index
	// serves its optional filter too.
	want := []string{"issue (project, rank desc, id)", "label (issue, id)", "member (project, person, id)"}
	for range 2 { // the second is a node that joins
		if n := startIndexed(t, tables(), rules, queries, fill); !slices.Equal(n.built, want) {
			t.Errorf("the node built %q", n.built)
		}
	}
}

func TestAWordWithNoHitInAMillionRowsReadsAndRetainsAlmostNothing(t *testing.T) {
	text := row.Type{Kind: row.Text, Name: "text"}
	notes := storetest.IntTable("note", 1, []string{"id"})
	notes.Columns = append(notes.Columns, row.Column{Name: "title", Type: text}, row.Column{Name: "code", Type: text})
	search := func(column, pattern string) string {
		return fmt.Sprintf(`{"from": "note", "where": [%q, "ilike", %s], "order": [["id", "desc"]], "limit": 20}`, column, pattern)
	}
	declared := `{"find": ` + search("title", `{"param": "p"}`) + `, "short": ` + search("code", `"%zq%"`) + `}`
	n := startIndexed(t, []*row.Table{notes}, `{"note": {"read": true}}`, declared, func(*row.Schema) []row.Op {
		ops := make([]row.Op, 1_000_000)
		for i := range ops {
			cells := storetest.IntRow(i).Append(fmt.Appendf(nil, "note %x", i%5000)).Append(row.Cell("a"))
			ops[i] = row.Op{Kind: row.Insert, Table: notes.ID, Row: cells}
		}
		return ops
	})
	// A unit of work takes 0.4 µs, so this is 0.4 ms, where a scan takes half a second.
	for _, word := range []string{"zebra", "noted"} {
		if work, bytes := n.hydrate(t, search("title", `"%`+word+`%"`)); work > 1000 || bytes > 1024 {
			t.Errorf("looking for %s took %d work, and holds %d bytes", word, work, bytes)
		}
	}

	// No trigram index can serve a pattern without three letters in a row, however slow that is.
	n.hydrate(t, search("code", `"%zq%"`))
	specs := n.indexes.advisor.Wanted(0, n.State().Epoch.Schema)
	if fmt.Sprint(specs) != "[note (title) by trigrams]" {
		t.Errorf("the node wants %v", specs)
	}
}
