package ivm_test

import (
	"cmp"
	"fmt"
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

// routedChanges is a route.Watcher that notes which changes reach a view.
type routedChanges map[int]bool

func (r routedChanges) Hit(_ struct{}, changes route.Changes) int {
	r[changes.Change(0)] = true
	return 1
}
func (routedChanges) Passed(struct{}) {}

// Post n has the tags n%1000 and n%7, and the same two numbers in its jsonb column.
func TestTestsOfArraysAndJSONAreIndexedAndRouted(t *testing.T) {
	const posts = 20_000
	integer := row.Type{Kind: row.Int, Name: "int4"}
	table := &row.Table{Name: "post", Key: []int{0}, Columns: []row.Column{{Name: "id", Type: integer},
		{Name: "tags", Type: row.Type{Kind: row.Array, Elem: &integer}}, {Name: "meta", Type: row.Type{Kind: row.JSON, Name: "jsonb"}}}}
	schema := row.NewSchema([]*row.Table{row.Ledger(), table})
	check := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	var inserts []row.Op
	for n := range posts {
		var cells row.Row
		for i, format := range []string{"%[1]d", "[%[2]d, %[3]d]", `{"by": {"id": %[2]d.0, "name": "n%[2]d"}, "days": [%[3]d, "d%[2]d"]}`} {
			cell, err := table.Type(i).ParseJSON(fmt.Appendf(nil, format, n, n%1000, n%7))
			check(err)
			cells = cells.Append(cell)
		}
		inserts = append(inserts, row.Op{Kind: row.Insert, Table: table.ID, Row: cells})
	}
	var huge row.Row
	for i, format := range []string{"%.1[1]s", "[%[1]s0]", `{"days": [%[1]s0]}`} {
		cell, err := table.Type(i).ParseJSON(fmt.Appendf(nil, format, strings.Repeat("0, ", 10_000)))
		check(err)
		huge = huge.Append(cell)
	}
	rules, err := permit.ParseRules(schema, []byte(`{"post": {"read": true}}`))
	check(err)

	for where, want := range map[string]struct{ rows, routed int }{
		`["tags", "contains", [500]]`:                                   {20, 20},
		`["tags", "overlaps", [500, 501, null]]`:                        {40, 40},
		`[["meta", "by", "id"], "in", [500, 501, "502"]]`:               {40, 40},
		`[["meta", "days"], "contains", ["d500", 3]]`:                   {3, 20},
		`{"or": [["id", "=", 1], [["meta", "by", "id"], "=", 500.00]]}`: {21, 21},

		// A range is routed with its ends included, also beside an order and a limit if the list was read by that range.
		`[["meta", "by", "id"], ">=", 997.5]`:                                        {40, 40},
		`{"and": [[["meta", "by", "id"], ">", 7], [["meta", "by", "id"], "<=", 9]]}`: {40, 60},
		`[["meta", "by", "name"], "<", "n1"]`:                                        {20, 40},
		`[["meta", "by", "id"], ">", 998], "order": [["id", "desc"]], "limit": 30`:   {20, 40},
	} {
		db, compiler := storetest.Open(t, schema), compile.NewCompiler(schema, rules)
		tick, err := db.Apply([]row.Transaction{{Version: 2, Ops: inserts}})
		check(err)
		request, err := compiler.Request([]byte(`{"from": "post", "where": `+where+`}`), nil)
		check(err)
		compiled, err := compiler.For(nil).Compile(request)
		check(err)
		parts, _ := compiled.Parts(nil)
		form := parts[0]
		plan, env := ivm.NewPlan(form), &ivm.Env{Rows: rows.NewTable(rows.Hasher{}), Advisor: new(access.Advisor), MaxRows: posts, MaxBytes: 1 << 30}
		hydrate := func(s store.Snapshot) ivm.Output {
			view, reader := ivm.NewView(plan, form.Key.ArgsRow()), s.Reader()
			out := view.Hydrate(env, ivm.Input{Snapshot: reader})
			if check(cmp.Or(out.Err, reader.Close())); out.Rows.Len() != want.rows {
				t.Errorf("%s finds %d rows, and not %d", where, out.Rows.Len(), want.rows)
			}
			return out
		}

		// One scan of the table wastes enough for the advisor to ask for an index.
		before := hydrate(tick.Snapshot)
		db.Want(env.Advisor.Wanted(0, schema))
		after := hydrate(db.Snapshot())
		t.Logf("%s takes the work of %d rows, and then of %d", where, before.Work, after.Work)
		if after.Work > posts/20 {
			t.Errorf("%s takes the work of %d rows with its index", where, after.Work)
		}

		index, routed := route.NewIndex[struct{}](64), routedChanges{}
		index.AddTemplates(plan.Routing.Templates, 1)
		owner := index.NewOwner(struct{}{})
		index.SetRange(owner, after.Routes.Range)
		index.Add(owner, after.Routes.Keys)
		if index.Route(&route.Batch{Changes: tick.Changes, Snapshot: tick.Snapshot}, routed); len(routed) != want.routed {
			t.Errorf("%s hears of %d of the inserts, and not of %d", where, len(routed), want.routed)
		}
		clear(routed)
		if index.Route(&route.Batch{Changes: []store.Change{{Table: table, New: store.Stored{Row: huge}}}}, routed); !routed[0] {
			t.Errorf("%s does not hear of a row that has too many members for a key each", where)
		}
	}
}
