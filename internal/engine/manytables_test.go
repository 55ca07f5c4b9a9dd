package engine

import (
	"fmt"
	"log/slog"
	"strings"
	"testing"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/query/compile"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store/storetest"
)

// followMigration returns what a node does with the rules and declarations of so many tables when a migration comes, until
// a query of another table has been checked under the old schema and opened under the new.
func followMigration(t testing.TB, count int) func() {
	tables, rules, queries := []*row.Table{row.Ledger()}, []string{}, []string{}
	for i := range count {
		tables = append(tables, storetest.IntTable(fmt.Sprint("t", i), 1, []string{"id", "owner"}))
		rules = append(rules, fmt.Sprintf(`"t%d": {"read": {"or": [["id", "<", 5], ["owner", "=", {"auth": "sub"}]]}}`, i))
		queries = append(queries, fmt.Sprintf(`"q%d": {"from": "t%[1]d", "where": ["id", ">", {"param": "p"}], "limit": 20}`, i))
	}
	schema := row.NewSchema(tables)
	schema.Rules, schema.Queries = []byte("{"+strings.Join(rules, ",")+"}"), []byte("{"+strings.Join(queries, ",")+"}")
	next := compilers(Config{DeclaredOnly: true, Log: slog.Default()})
	open := func(c *compile.Compiler) compile.Request {
		user := c.For(query.Values{"sub": []byte("1")})
		r, err := user.Request([]byte(`{"from": "t0", "where": ["id", ">", 3], "limit": 20}`), nil)
		if views, viewsErr := user.Views(r, nil); err != nil || viewsErr != nil || user.Admit(r) != nil || views.Own == nil {
			t.Fatal("the query was refused")
		}
		return r
	}
	first := next(schema)
	request := open(first)
	return func() {
		later := next(schema)
		if open(later); first.Sieve(schema).Fate(request) != compile.Untouched || !later.Alike(request) {
			t.Fatal("the query was disturbed")
		}
	}
}

func TestAMigrationReadsOnlyTheRulesAndDeclarationsThatAreInUse(t *testing.T) {
	few, many := testing.AllocsPerRun(5, followMigration(t, 2)), testing.AllocsPerRun(5, followMigration(t, 2000))
	if many > few+2000/20 { // the map of the tables' names grows a few times
		t.Errorf("it takes %v allocations with 2 tables, and %v with 2,000", few, many)
	}
}

func BenchmarkMigrationOfOneOf5000Tables(b *testing.B) {
	for follow := followMigration(b, 5000); b.Loop(); {
		follow()
	}
}
