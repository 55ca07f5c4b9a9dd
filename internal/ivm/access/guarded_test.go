package access_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store/storetest"
)

// A test with a long value waits until the rule has passed the row. So a scan gives rows that fail it, and if its column is
// one of the order, those come anywhere.
func TestATestThatWaitsForTheRuleFixesNoOrder(t *testing.T) {
	const rules = `{"page": {"read": {"not": {"exists": {"from": "ban", "on": {"page_id": "id"}}}}}}`
	pages, long := storetest.IntTable("page", 1, []string{"id", "url"}), strings.Repeat("a", 300)
	pages.Columns[1].Type = row.Type{Kind: row.Text, Name: "text"}
	schema := row.NewSchema([]*row.Table{row.Ledger(), pages, storetest.IntTable("ban", 1, []string{"page_id"})})
	other, wanted := storetest.IntRow(1).Append(row.Cell("z")), storetest.IntRow(2).Append(row.Cell(long))
	inserts := []row.Op{{Kind: row.Insert, Table: pages.ID, Row: other}, {Kind: row.Insert, Table: pages.ID, Row: wanted}}
	tryShapes(t, 1, 1, schema, inserts, func(_ int, b *bench, o *outcome) error {
		text := fmt.Sprintf(`{"from": "page", "where": ["url", "=", %q], "order": [["url", "asc"]], "limit": 5}`, long)
		return b.open(o, text, rules, pages, []row.Row{wanted})
	})
}
