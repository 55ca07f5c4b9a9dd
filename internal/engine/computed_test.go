package engine

import (
	"fmt"
	"slices"
	"testing"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store/storetest"
)

func TestAListInTheOrderOfAnExpressionOpensWithoutReadingItsTable(t *testing.T) {
	list := func(tenant, more string) string {
		return `{"from": "sale", "computed": {"score": {"expr": ["number", ["col", "extra"], "score"]}},
			"where": ["tenant", "=", ` + tenant + `], "order": [["score", "desc"]], "limit": 20` + more + `}`
	}
	workAt := func(size int) (first, later int) {
		sales := storetest.IntTable("sale", 1, []string{"id", "tenant"})
		sales.Columns = append(sales.Columns, row.Column{Name: "extra", Type: row.Type{Kind: row.JSON, Name: "jsonb"}})
		declared := `{"best": ` + list(`{"param": "t"}`, `, "paged": true`) + `}`
		n := startIndexed(t, []*row.Table{sales}, `{"sale": {"read": true}}`, declared, func(*row.Schema) (ops []row.Op) {
			for i := range size {
				op := storetest.IntOp(row.Insert, sales, i, i%2)
				op.Row = op.Row.Append(fmt.Appendf(nil, `{"score": %d.5}`, i*7919%size))
				ops = append(ops, op)
			}
			return ops
		})
		if !slices.Equal(n.built, []string{"sale (tenant, score desc, id)"}) {
			t.Errorf("the node built %q", n.built)
		}
		first, _ = n.hydrate(t, list("1", ""))
		later, _ = n.hydrate(t, list("1", fmt.Sprintf(`, "after": {"score": %d}`, size/2)))
		return first, later
	}
	for _, size := range []int{10_000, 100_000} {
		if first, later := workAt(size); first == 0 || max(first, later) > 200 {
			t.Errorf("of %d rows, the first page cost %d and a later one %d", size, first, later)
		}
	}
}
