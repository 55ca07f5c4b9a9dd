//go:build knownbugs

package groups

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store/storetest"
)

// wantShortSlices opens a query on some rows with one long cell each. A slice keeps its core from all other users. The
// fault is work without a price, so only a real clock shows it.
func wantShortSlices(t *testing.T, kind row.Type, rows int, cell func(i int) string, query string) {
	items := storetest.IntTable("item", 1, []string{"id", "product"})
	items.Columns = append(items.Columns, row.Column{Name: "long", Type: kind})
	n := newNodeOf(t, `{"item": {"read": true}}`, []*row.Table{items})
	for i := range rows {
		op := n.op(row.Insert, "item", i, i)
		op.Row = op.Row.Append(row.Cell(cell(i)))
		n.commit(op)
	}
	d, longest := n.connect(1), time.Duration(0)
	answered := d.answered(d.open(query, 0))
	for !answered() {
		began := time.Now()
		n.runOnce(n.now() + time.Second)
		longest = max(longest, time.Since(began))
	}
	if d.complete() != 1 {
		t.Fatalf("the query is %+v", d.states[0])
	} else if longest > 250*time.Millisecond {
		t.Errorf("one slice kept its core for %v", longest.Round(time.Millisecond))
	}
}

func TestGroupsByTheAverageOfLongNumbersKeepNoCoreForLong(t *testing.T) {
	price := strings.Repeat("9", 131_000) + "." + strings.Repeat("7", 16_000)
	wantShortSlices(t, row.Type{Kind: row.Numeric, Name: "numeric"}, 15, func(int) string { return price },
		`{"from": "item", "aggregate": ["avg", "long"], "group": ["product"],
		"top": {"order": [["avg", "asc"]], "limit": 1}}`)
}

func TestAListByAPartOfLongJSONKeepsNoCoreForLong(t *testing.T) {
	fields := func(i int) string { return fmt.Sprintf(`{"title": "%s%d"}`, strings.Repeat(`é\n`, 250_000), i*37%60) }
	wantShortSlices(t, row.Type{Kind: row.JSON, Name: "jsonb"}, 60, fields,
		`{"from": "item", "computed": {"title": {"expr": ["text", ["col", "long"], "title"]}},
		"order": [["title", "asc"]], "limit": 1}`)
}
