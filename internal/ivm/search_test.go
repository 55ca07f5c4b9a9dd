package ivm_test

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/levada-sync/levada/internal/ivm"
	"github.com/levada-sync/levada/internal/ivm/access"
	"github.com/levada-sync/levada/internal/ivm/route"
	"github.com/levada-sync/levada/internal/ivm/rows"
	"github.com/levada-sync/levada/internal/query/compile"
	"github.com/levada-sync/levada/internal/query/permit"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store"
	"github.com/levada-sync/levada/internal/store/storetest"
)

// notes is a table whose rows are searched by the words of two columns.
type notes struct {
	*testing.T
	table    *row.Table
	db       *store.Store
	tick     store.Tick // that inserted the rows
	compiler *compile.Compiler
	env      *ivm.Env
	clauses  string // further ones for each search, such as an order
}

func (n *notes) check(err error) {
	if n.Helper(); err != nil {
		n.Fatal(err)
	}
}

func note(id int, title, body string) row.Row {
	key, _ := (&row.Type{Kind: row.Int, Name: "int4"}).ParseJSON(fmt.Append(nil, id))
	return row.Row(nil).Append(key).Append(row.Cell(title)).Append(row.Cell(body))
}

func newNotes(t *testing.T, all []row.Row) *notes {
	text := row.Type{Kind: row.Text, Name: "text"}
	n := &notes{T: t, table: &row.Table{Name: "note", Key: []int{0}, Columns: []row.Column{
		{Name: "id", Type: row.Type{Kind: row.Int, Name: "int4"}}, {Name: "title", Type: text}, {Name: "body", Type: text}}}}
	schema := row.NewSchema([]*row.Table{row.Ledger(), n.table})
	rules, err := permit.ParseRules(schema, []byte(`{"note": {"read": true}}`))
	n.check(err)
	n.db, n.compiler = storetest.Open(t, schema), compile.NewCompiler(schema, rules)
	n.env = &ivm.Env{Rows: rows.NewTable(rows.Hasher{}), Advisor: new(access.Advisor), MaxRows: len(all), MaxBytes: 1 << 30}
	var inserts []row.Op
	for _, r := range all {
		inserts = append(inserts, row.Op{Kind: row.Insert, Table: n.table.ID, Row: r})
	}
	n.tick, err = n.db.Apply([]row.Transaction{{Version: 2, Ops: inserts}})
	n.check(err)

	for range 10 { // scans of the table, which waste enough for the advisor to ask for an index
		n.search("absent", n.tick.Snapshot)
	}
	wanted := n.env.Advisor.Wanted(0, schema)
	if n.db.Want(wanted); fmt.Sprint(wanted) != "[note (title, body) by words]" {
		t.Fatalf("the advisor wants %v", wanted)
	}
	return n
}

// search hydrates a view, and also returns a function that says which of some changes its routes hear of.
func (n *notes) search(text string, s store.Snapshot) (ivm.Output, func([]store.Change) routedChanges) {
	literal, _ := json.Marshal(text)
	request, err := n.compiler.Request(
		fmt.Appendf(nil, `{"from": "note", "where": [["body", "title"], "search", %s]%s}`, literal, n.clauses), nil)
	n.check(err)
	compiled, err := n.compiler.For(nil).Compile(request)
	n.check(err)
	parts, _ := compiled.Parts(nil)
	plan, reader := ivm.NewPlan(parts[0]), s.Reader()
	view := ivm.NewView(plan, parts[0].Key.ArgsRow())
	out := view.Hydrate(n.env, ivm.Input{Snapshot: reader})
	n.check(cmp.Or(out.Err, reader.Close()))
	return out, func(changes []store.Change) routedChanges {
		index, routed := route.NewIndex[struct{}](64), routedChanges{}
		index.AddTemplates(plan.Routing.Templates, 1)
		owner := index.NewOwner(struct{}{})
		index.SetRange(owner, out.Routes.Range)
		index.Add(owner, out.Routes.Keys)
		index.Route(&route.Batch{Changes: changes}, routed)
		return routed
	}
}

func TestASearchByWordsIsIndexedAndRouted(t *testing.T) {
	var all []row.Row
	for id := range 5000 {
		all = append(all, note(id, fmt.Sprint("Crème ", id%7), fmt.Sprintf("Žofie's n%03dx", id%500)))
	}
	n := newNotes(t, all)
	for text, want := range map[string]struct{ rows, routed int }{
		"N123X":        {10, 10},
		"n12":          {100, 100},
		"n123x 4":      {2, 10},
		"creme n123":   {10, 5000}, // the longest word is taken for the rarest
		"zofie n123x ": {10, 5000},
		"q":            {0, 0},
		"cremes":       {0, 5000}, // it is routed by its first five letters
	} {
		out, hears := n.search(text, n.db.Snapshot())
		if out.Rows.Len() != want.rows || out.Work > 400+10*want.rows {
			t.Errorf("%q finds %d rows with the work of %d, and not %d", text, out.Rows.Len(), out.Work, want.rows)
		}
		routed := 0
		for batch := range slices.Chunk(n.tick.Changes, 100) {
			routed += len(hears(batch))
		}
		if routed != want.routed {
			t.Errorf("%q hears of %d of the inserts, and not of %d", text, routed, want.routed)
		}
	}

	// What would take too long to split into words reaches every search.
	_, hears := n.search("absent", n.db.Snapshot())
	if !hears([]store.Change{{Table: n.table, New: store.Stored{Row: note(0, "", strings.Repeat("a ", 10_000))}}})[0] {
		t.Error("a search does not hear of a very long text")
	}
	if routed := hears(slices.Repeat(n.tick.Changes, 2)); routed[0] || !routed[2*len(all)-1] {
		t.Errorf("of a bulk change, a search hears of %d rows, which should be the last ones", len(routed))
	}
}

func TestAWordThatOnlyOldRowsHaveIsFoundWithoutReadingThemOrTheNewOnes(t *testing.T) {
	const rows = 40_000
	var all []row.Row
	for id := range rows {
		all = append(all, note(id, map[bool]string{true: "bygone", false: "recent"}[id < rows/4], "days"))
	}
	n := newNotes(t, all)
	n.clauses = `, "order": [["id", "desc"]], "limit": 20`
	if out, _ := n.search("bygone", n.db.Snapshot()); out.Rows.Len() < 20 || out.Work > rows/8 {
		t.Errorf("%d rows were found with the work of %d", out.Rows.Len(), out.Work)
	}
}

// Neither the index nor the routes may miss a row that a scan finds, whatever the lengths of the words and of their characters.
func TestAnIndexOfWordsAndItsRoutesMissNothing(t *testing.T) {
	random, letters := rand.New(rand.NewPCG(1, 2)), []rune("aaabbÉßж語한\u0301 - ")
	text := func(most int) string {
		drawn := make([]rune, random.IntN(most))
		for i := range drawn {
			drawn[i] = letters[random.IntN(len(letters))]
		}
		return string(drawn)
	}
	var all []row.Row
	for id := range 4000 {
		all = append(all, note(id, text(12), text(40)))
	}
	n, found := newNotes(t, all), 0
	for range 300 {
		id := random.IntN(len(all))
		words := strings.Fields(string(all[id].Cell(1)) + " " + string(all[id].Cell(2)) + " a")
		last := []rune(words[random.IntN(len(words))])
		search := strings.Repeat(words[0]+" ", random.IntN(2)) + string(last[:1+random.IntN(len(last))])
		scanned, _ := n.search(search, n.tick.Snapshot)
		indexed, hears := n.search(search, n.db.Snapshot())
		if found += scanned.Rows.Len(); indexed.Rows.Len() != scanned.Rows.Len() {
			t.Errorf("%q finds %d rows by the index, and %d by a scan", search, indexed.Rows.Len(), scanned.Rows.Len())
		}
		if string(last) != "a" && !hears([]store.Change{{Table: n.table, Old: store.Stored{Row: all[id]}}})[0] {
			t.Errorf("%q does not hear of %q, %q", search, all[id].Cell(1), all[id].Cell(2))
		}
	}
	if found == 0 {
		t.Error("no search found anything")
	}
}
