//go:build knownbugs

package declare

import (
	"fmt"
	"strings"
	"testing"

	"github.com/levada-sync/levada/internal/row"
)

// The queries are what the builder sends for a declaration that begins with some filters such as
// whereGiven(p.who, (c, who) => c.and(c.test("a0", "=", who), c.test("open", "=", "yes"))), and goes on with plain ones.
func TestAnyNumberOfOptionalFiltersMatchesItsDeclaration(t *testing.T) {
	table := &row.Table{Name: "t", Key: []int{0}}
	names := []string{"id", "open"}
	for i := range 24 {
		names = append(names, fmt.Sprint("a", i))
	}
	for _, name := range names {
		table.Columns = append(table.Columns, row.Column{Name: name, Type: row.Type{Kind: row.Text, Name: "text"}})
	}
	schema := row.NewSchema([]*row.Table{row.Ledger(), table})

	for _, c := range []struct{ optional, compound, given int }{
		{24, 0, 24}, {24, 1, 2}, // the controls
		{12, 1, 12}, {24, 1, 8}, {11, 3, 11}, {24, 4, 7},
	} {
		var declared, sent []string
		for i := range c.optional {
			filter := fmt.Sprintf(`["a%d", "=", VALUE]`, i)
			if i < c.compound {
				filter = `{"and": [` + filter + `, ["open", "=", "yes"]]}`
			}
			declared = append(declared, `{"optional": `+strings.Replace(filter, "VALUE", fmt.Sprintf(`{"param": "p%d"}`, i), 1)+`}`)
			if i < c.given {
				sent = append(sent, strings.Replace(filter, "VALUE", `"x"`, 1))
			}
		}
		queryOf := func(filters []string) string {
			return `{"from": "t", "where": {"and": [` + strings.Join(filters, ",") + `]}}`
		}
		set, err := Parse(schema, []byte(`{"search": `+queryOf(declared)+`}`))
		if err != nil {
			t.Fatal(err)
		}
		if _, err := set.Check([]byte(queryOf(sent)), nil); err != nil {
			t.Errorf("of %d optional filters, %d of them compound, the first %d were given: %v", c.optional, c.compound, c.given, err)
		}
	}
}
