package oracle

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/lab/oracle/cases"
	"github.com/levada-sync/levada/lab/oracle/draw"
	"github.com/levada-sync/levada/lab/oracle/pgsql"
)

// The random cases have few values. Here each function gets numbers of any length, and times of any year.
func TestExpressionsAreAsInPostgres(t *testing.T) {
	table := &cases.Table{Name: "t", Key: []string{"id"}, Columns: []cases.Column{
		{Name: "id", Type: "int8"}, {Name: "a", Type: "numeric"}, {Name: "b", Type: "numeric"}, {Name: "at", Type: "timestamp"},
	}}
	model, random := cases.NewModel(&cases.Case{Tables: []*cases.Table{table}}), rand.New(rand.NewPCG(*firstSeed, 1))
	digits := func() (text string) {
		for range random.IntN(draw.Pick(random, 2, 6, 6, 20, 60)) {
			text += draw.Pick(random, "0", "0", "5", "9", fmt.Sprint(random.IntN(10)))
		}
		return text
	}
	number := func() string {
		if random.IntN(20) == 0 {
			return draw.Pick(random, "NaN", "Infinity", "-Infinity")
		}
		return draw.Pick(random, "0", "-0") + digits() + "." + digits()
	}
	statements, records := pgsql.CreateSQL(model.Tables, "TEMPORARY"), []*cases.Record{}
	for i := range 3000 {
		at := fmt.Sprintf("%04d-%02d-%02dT%02d:59:59.999999Z", random.IntN(9999)+1, random.IntN(12)+1, random.IntN(28)+1, random.IntN(24))
		r := model.Record(table, object{"id": cases.Number(i), "a": number(), "b": number(), "at": at})
		statements, records = append(statements, pgsql.ChangeSQL(cases.Change{Table: table, New: r})), append(records, r)
	}
	conn := pgtest.Connect(t, pgtest.DatabaseWith(t, localpg.ByteOrder))
	if _, err := conn.Exec(t.Context(), "SET datestyle = ISO;"+strings.Join(statements, ";")); err != nil {
		t.Fatal(err)
	}
	for _, text := range []string{
		`["+", A, B]`, `["-", A, B]`, `["*", A, B]`, `["/", A, B]`, `["/", ID, B]`, `["/", A, ID]`, `["round", A, 0]`, `["round", A, 3]`,
		`["/", ["/", ["*", A, B], ["-", A, ID]], ["round", ["+", B, B], 30]]`,
		`["day", AT]`, `["week", AT]`, `["month", AT]`, `["quarter", AT]`, `["year", AT]`,
	} {
		text = strings.NewReplacer("AT", `["col", "at"]`, "A", `["col", "a"]`, "B", `["col", "b"]`, "ID", `["col", "id"]`).Replace(text)
		template, err := query.Parse(model.Engine, []byte(`{"from": "t", "computed": {"v": {"expr": `+text+`}}}`))
		cases.Must(err)
		q, err := template.Bind(nil, nil)
		cases.Must(err)
		tree, _ := query.Decode([]byte(text))
		rows, _ := conn.Query(t.Context(), "SELECT coalesce(("+pgsql.ExpressionSQL(table, tree, nil)+")::text, '') FROM t ORDER BY id")
		want, err := pgx.CollectRows(rows, pgx.RowTo[string])
		cases.Must(err)
		for i, r := range records {
			got := ""
			if cell := q.Table.Cell(r.Cells, q.Computed[0]); cell != nil {
				got = q.Table.Type(q.Computed[0]).Text(cell)
			}
			if got != want[i] {
				t.Fatalf("%s of %s is %q, and in Postgres %q", text, r.Label, got, want[i])
			}
		}
	}
}

// TestHiddenValuesChangeNoExpression is as the tests of twins_test.go. Half of its cases hide rows, and half hide cells.
func TestHiddenValuesChangeNoExpression(t *testing.T) {
	runTwinSeeds(t, func(seed uint64) *cases.Case {
		if seed%4 < 2 {
			return hidingCells(draw.SpyOnExpressions(seed))
		}
		return draw.SpyOnExpressions(seed)
	}, "rows that differ", "rows that are absent", "queries refused", "distinct answers with rows and computed columns")
}
