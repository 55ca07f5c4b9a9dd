package access_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/levada-sync/levada/internal/ivm/access"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store"
	"github.com/levada-sync/levada/internal/store/storetest"
)

func TestTheAdvisorAsksForTheIndexThatEndsTheWaste(t *testing.T) {
	const rows = 20_000
	for name, c := range map[string]struct{ query, index string }{
		"a box whose order is served": {
			`"where": {"and": [["x", ">=", 100], ["x", "<", 150], ["y", ">=", 0], ["y", "<", 5000]]}, "limit": 400`, "[spot (x, id)]"},
		"many ties, whose keys the index has the wrong way round": {
			`"order": [["votes", "desc"]], "limit": 20`, "[spot (votes desc, id)]"},
	} {
		spots := storetest.IntTable("spot", 1, []string{"id", "x", "y", "votes"}, []row.Sort{{Column: 3}})
		schema, random := row.NewSchema([]*row.Table{row.Ledger(), spots}), rand.New(rand.NewPCG(1, 2))
		var inserts []row.Op
		for i := range rows {
			inserts = append(inserts, storetest.IntOp(row.Insert, spots, i, random.IntN(1e4), random.IntN(1e4), max(i-rows+5, 0)))
		}
		db, advisor := storetest.Open(t, schema), new(access.Advisor)
		reads := func(s store.Snapshot) int {
			b, o := newBench(schema, s), new(outcome)
			b.advisor = advisor
			if err := b.open(o, `{"from": "spot", `+c.query+`}`, `{"spot": {"read": true}}`, spots, nil); err != nil {
				t.Fatal(err)
			}
			return o.reads
		}
		tick, err := db.Apply([]row.Transaction{{Version: 2, Ops: inserts}})
		if err != nil {
			t.Fatal(err)
		}
		before, wanted := reads(tick.Snapshot), advisor.Wanted(0, schema)
		db.Want(wanted)
		if after := reads(db.Snapshot()); fmt.Sprint(wanted) != c.index || after > rows/100 {
			t.Errorf("%s: after %d reads it wants %v, and then takes %d", name, before, wanted, after)
		}
	}
}

// searchCounter counts how often a trigram index is asked.
type searchCounter struct {
	store.Reader
	rows     int // that the table is said to have
	searches *int
}

func (r searchCounter) Rows(*row.Table) int { return r.rows }

func (r searchCounter) Search(t *row.Table, column int, fragments [][]byte) (store.Cursor, int, bool) {
	*r.searches++
	return r.Reader.Search(t, column, fragments)
}

func TestASearchOfTheWholeTableIsRunOnlyIfItCostsLessThanTheRangeItWouldSpare(t *testing.T) {
	lots := storetest.IntTable("lot", 1, []string{"id", "sale", "caption"}, []row.Sort{{Column: 1}})
	lots.Columns[2].Type = row.Type{Kind: row.Text, Name: "text"}
	schema := row.NewSchema([]*row.Table{row.Ledger(), lots})
	var inserts []row.Op
	for i := range 3000 {
		inserts = append(inserts, row.Op{Kind: row.Insert, Table: lots.ID, Row: storetest.IntRow(i, i%2).Append(row.Cell("a chair"))})
	}
	db := storetest.Open(t, schema)
	db.Want([]store.IndexSpec{{Table: lots, Order: []row.Sort{{Column: 2}}, Trigram: true}})
	tick, err := db.Apply([]row.Transaction{{Version: 2, Ops: inserts}})
	if err != nil {
		t.Fatal(err)
	}
	for tableRows, want := range map[int]int{3000: 1, 10_000_000: 0} {
		b, searches := newBench(schema, tick.Snapshot), 0
		b.wrap = func(r store.Reader) store.Reader { return searchCounter{r, tableRows, &searches} }
		const text = `{"from": "lot", "where": {"and": [["sale", "=", 1], ["caption", "ilike", "%wardrobe%"]]}, "limit": 10}`
		if err := b.open(new(outcome), text, `{"lot": {"read": true}}`, lots, nil); err != nil || searches != want {
			t.Errorf("in a table of %d rows there are %d searches, and not %d: %v", tableRows, searches, want, err)
		}
	}
}

func TestADeclaredIndexInUseComesBeforeAnyThatWasLearned(t *testing.T) {
	spots := storetest.IntTable("spot", 1, []string{"id", "x", "y", "z"})
	schema, advisor := row.NewSchema([]*row.Table{row.Ledger(), spots}), new(access.Advisor)
	tick, err := storetest.Open(t, schema).Apply([]row.Transaction{{Version: 2,
		Ops: slices.Collect(func(yield func(row.Op) bool) {
			for i := 0; i < 20_000 && yield(storetest.IntOp(row.Insert, spots, i, i, i, i)); i++ {
			}
		})}})
	if err != nil {
		t.Fatal(err)
	}
	advisor.Declare([]store.IndexSpec{{Table: spots, Order: spots.TotalOrder([]row.Sort{{Column: 1}})}})
	for _, c := range []struct {
		column string
		times  int
		want   string
	}{
		{"y", 2, "[spot (y, id) spot (x, id)]"},
		{"z", 1, "[spot (y, id) spot (z, id) spot (x, id)]"},
		{"z", 3, "[spot (z, id) spot (y, id) spot (x, id)]"},
		{"x", 1, "[spot (x, id) spot (z, id) spot (y, id)]"},
	} {
		for range c.times {
			b := newBench(schema, tick.Snapshot)
			b.advisor = advisor
			text := `{"from": "spot", "order": [["` + c.column + `", "asc"]], "limit": 1}`
			if err := b.open(new(outcome), text, `{"spot": {"read": true}}`, spots, nil); err != nil {
				t.Fatal(err)
			}
		}
		if got := fmt.Sprint(advisor.Wanted(0, schema)); got != c.want {
			t.Errorf("after lists by %s it wants %s", c.column, got)
		}
	}
}
