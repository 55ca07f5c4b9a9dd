package sqlgen

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/query/permit"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/write/tabletest"
)

func TestMain(m *testing.M) { pgtest.Main(m) }

type fixture struct {
	*testing.T
	conn *pgx.Conn
}

func newFixture(t *testing.T, ddl ...string) *fixture {
	t.Parallel()
	return &fixture{T: t, conn: pgtest.Connect(t, pgtest.Database(t, ddl...))}
}

// No text column compares by its bytes in Postgres, and the operators of citext are not in the search path.
const awkwardDDL = `
CREATE SCHEMA extensions; CREATE EXTENSION citext SCHEMA extensions;
CREATE TYPE mood AS ENUM ('sad', 'fine', 'happy');
CREATE DOMAIN feeling AS mood;
CREATE TABLE t (id int8 PRIMARY KEY, folded extensions.citext, sorted text COLLATE "en-x-icu", padded char(8),
                f float8, n numeric, m feeling, human text COLLATE "und-x-icu",
                doc jsonb, sizes int2[], emails extensions.citext[]);
CREATE INDEX ON t (folded);`

var (
	awkward = row.NewSchema([]*row.Table{row.Ledger(), withTraits(tabletest.New("t", 1,
		"id int8", "folded citext", "sorted text", "padded char(8)", "f float8", "n numeric", "m mood", "human text"))})
	words    = []any{"a", "A", "B", "é", "É", "", "a\nb", "İ", "i", "ı", "K", "k", `"\`, "%", "NULL", "ſ", "s", "😀", nil}
	patterns = []any{"a%", "%b", "_", "a_b", "é", "I", "k", "S", "A_______", "% ", `\%`, `_\\`, "", "[a]", "%"}
	samples  = map[row.Kind][]any{
		row.Int: {1, 2, 30}, row.Text: words, row.Float: {0, -1.5, "NaN", "Infinity", nil},
		row.Numeric: {"1.0", "1.00", "-3", "NaN", nil}, row.Enum: {"sad", "fine", "happy", nil},
	}
)

// withTraits puts a column in Levada's order, gives text its way of lowercasing, and adds the columns that have parts.
func withTraits(t *row.Table) *row.Table {
	t.Type(t.Column("human")).Collated, t.Type(t.Column("human")).Lower = true, row.FoldFull
	t.Type(t.Column("padded")).Lower, t.Type(t.Column("sorted")).Lower = row.FoldFull, row.FoldFull
	t.Columns = append(t.Columns, row.Column{Name: "doc", Type: row.Type{Kind: row.JSON, Name: "jsonb", Lower: row.FoldFull}},
		row.Column{Name: "sizes", Type: row.Type{Kind: row.Array, Elem: &row.Type{Kind: row.Int, Name: "int2"}}},
		row.Column{Name: "emails", Type: row.Type{Kind: row.Array, Elem: t.Type(t.Column("folded"))}})
	return t
}

const scalarColumns = 8

var scalars = []any{1, 1.5, -2, "a", "B", `"\`, "1", true, nil}

func randomList(random *rand.Rand, values []any) []any {
	list := []any{}
	for range random.IntN(3) {
		list = append(list, pick(random, values))
	}
	return list
}

func randomValue(random *rand.Rand, t *row.Type) any {
	switch {
	case t.Kind == row.Array && random.IntN(8) > 0:
		return randomList(random, samples[t.Elem.Kind])
	case t.Kind == row.JSON:
		return map[string]any{pick(random, []string{"a", "a", "a", "b"}): pick(random, []any{pick(random, scalars), randomList(random, scalars)})}
	case t.Kind == row.Array:
		return nil
	}
	return pick(random, samples[t.Kind])
}

func randomNestedTest(random *rand.Rand, column row.Column) any {
	path, elements := []any{"doc", "a"}, pick(random, []string{"contains", "overlaps"})
	if column.Type.Kind == row.Array {
		return []any{column.Name, elements, randomList(random, append([]any{nil}, samples[column.Type.Elem.Kind]...))}
	}
	return pick(random, [][]any{
		{path, pick(random, []string{elements, "in"}), randomList(random, scalars)},
		{path, pick(random, []string{"=", "!=", "<", ">=", "is", "is not"}), pick(random, scalars)},
		{path, pick(random, []string{"like", "ilike"}), pick(random, patterns)},
	})
}

func pick[T any](random *rand.Rand, list []T) T { return list[random.IntN(len(list))] }

func randomCond(random *rand.Rand, depth int) any {
	if depth > 0 && random.IntN(2) == 0 {
		if random.IntN(3) == 0 {
			return map[string]any{"not": randomCond(random, depth-1)}
		}
		parts := []any{randomCond(random, depth-1), randomCond(random, depth-1)}
		return map[string]any{pick(random, []string{"and", "or"}): parts}
	}
	column := pick(random, awkward.Table("t").Columns)
	if !column.Type.Ordered() {
		return randomNestedTest(random, column)
	}
	values := samples[column.Type.Kind]
	switch op := pick(random, []string{"=", "!=", "<", "<=", ">", ">=", "in", "is", "is not", "like", "ilike"}); {
	case column.Type.Collated && strings.ContainsAny(op, "<>"): // which no rule may ask
		return []any{"sorted", op, pick(random, values)}
	case op == "in":
		return []any{column.Name, op, []any{pick(random, values), pick(random, values)}}
	case !strings.HasSuffix(op, "like"):
		return []any{column.Name, op, pick(random, values)}
	default:
		return []any{pick(random, []string{"folded", "sorted", "padded", "human"}), op, pick(random, patterns)}
	}
}

func (f *fixture) randomRows(random *rand.Rand, t *row.Table) (rows []row.Row) {
	for id := range 60 {
		var r row.Row
		var args [][]byte
		for i := range t.Columns {
			value := randomValue(random, t.Type(i))
			if i == 0 {
				value = id
			}
			raw, _ := json.Marshal(value)
			cell, err := t.Type(i).ParseJSON(raw)
			if err != nil {
				f.Fatal(err)
			}
			r, args = r.Append(cell), append(args, cellText(t.Type(i), cell))
		}
		f.rows("INSERT INTO t VALUES ($1, $2, $3, $4, $5, $6, $7, $8, $9, $10, $11)", args)
		rows = append(rows, r)
	}
	return rows
}

func (f *fixture) rows(sql string, args [][]byte) (firstCells []string) {
	result := f.conn.PgConn().ExecParams(f.Context(), sql, args, nil, nil, nil).Read()
	if result.Err != nil {
		f.Fatalf("%s %q: %v", sql, args, result.Err)
	}
	for _, cells := range result.Rows {
		firstCells = append(firstCells, string(cells[0]))
	}
	return firstCells
}

func (f *fixture) rule(cond any) *query.Cond {
	text, _ := json.Marshal(map[string]any{"t": map[string]any{"delete": cond}})
	rules, err := permit.ParseRules(awkward, text)
	if err != nil {
		f.Fatalf("%s: %v", text, err)
	}
	return rules.Writes.Permission(awkward.Table("t"), permit.Delete, nil).Before
}

func selectIDs(c *query.Cond) (string, [][]byte) {
	var b sqlBuilder
	b.add("SELECT id FROM t r WHERE ")
	b.cond(c, subject{table: awkward.Table("t"), alias: "r"})
	return string(b.text), b.args
}

func TestRulesMeanInSQLWhatTheyMeanInViews(t *testing.T) {
	f := newFixture(t, awkwardDDL)
	random, table := rand.New(rand.NewPCG(1, 2)), awkward.Table("t")
	rows := f.randomRows(random, table)
	for n := range 2500 {
		c := f.rule(randomCond(random, 2))
		if n%10 == 0 {
			c = &query.Cond{Op: query.After, Inclusive: random.IntN(2) == 0}
			for range 2 {
				column := random.IntN(scalarColumns)
				if table.Type(column).Collated {
					column = table.Column("sorted")
				}
				c.Order = append(c.Order, row.Sort{Column: column, Desc: random.IntN(2) == 0, NullsLow: random.IntN(2) == 0})
				c = c.With(append(c.Values(), pick(random, rows).Cell(column))...)
			}
		}
		var want []string
		for id, r := range rows {
			if c.Test(table, r) {
				want = append(want, fmt.Sprint(id))
			}
		}
		sql, args := selectIDs(c)
		mustBeQualified([]Statement{{SQL: sql}})
		if got := f.rows(sql+" ORDER BY id", args); fmt.Sprint(got) != fmt.Sprint(want) {
			t.Fatalf("%s %q\ngives %v\nwant  %v", sql, args, got, want)
		}
	}
}

func TestEqualityIgnoresTheCaseOfCitextAndUsesIndexes(t *testing.T) {
	f := newFixture(t, awkwardDDL, "INSERT INTO t (id, folded) SELECT n, 'w' || n FROM generate_series(1, 5000) n",
		"INSERT INTO t (id, folded, sorted) VALUES (-1, 'W7', 'x'), (-2, 'W7x', 'y')", "CREATE INDEX ON t (sorted)", "ANALYZE t")
	sql, args := selectIDs(f.rule([]any{"folded", "in", []any{"w1", "W2"}}))
	sql += " ORDER BY id + 0"
	if plan := fmt.Sprint(f.rows("EXPLAIN "+sql, args)); strings.Contains(plan, "Seq Scan") {
		t.Errorf("%s scans the table: %s", sql, plan)
	}
	if got := fmt.Sprint(f.rows(sql, args)); got != "[1 2]" {
		t.Errorf("%s gives %s", sql, got)
	}
	sql, args = selectIDs(f.rule(map[string]any{"and": []any{[]any{"id", "<", 0},
		map[string]any{"exists": map[string]any{"from": "t", "on": map[string]any{"folded": "folded"},
			"where": []any{"id", ">", 0}}}}}))
	if plan := fmt.Sprint(f.rows("EXPLAIN "+sql, args)); strings.Contains(plan, "Seq Scan") {
		t.Errorf("%s scans the table: %s", sql, plan)
	}
	if got := fmt.Sprint(f.rows(sql, args)); got != "[-1]" {
		t.Errorf("%s gives %s", sql, got)
	}
}

func TestRulesDependOnNeitherTheSessionsZoneNorAColumnsWidth(t *testing.T) {
	f := newFixture(t, "CREATE TABLE t (id int2 PRIMARY KEY, naive timestamp, zoned timestamptz)",
		"INSERT INTO t VALUES (1, '2026-01-01 12:00', '2026-01-01 12:00Z')")
	f.rows("SET timezone = 'Asia/Kathmandu'", nil)
	schema := row.NewSchema([]*row.Table{row.Ledger(), tabletest.New("t", 1, "id int2", "naive timestamp", "zoned timestamptz")})
	for _, cond := range []string{
		`{"exists": {"from": "t", "on": {"naive": "zoned"}}}`, `{"exists": {"from": "t", "on": {"zoned": "naive"}}}`,
		`["id", "<", 100000]`, `["id", "in", [1, 100000]]`,
	} {
		rules, err := permit.ParseRules(schema, []byte(`{"t": {"read": `+cond+`}}`))
		if err != nil {
			t.Fatal(err)
		}
		var b sqlBuilder
		b.add("SELECT id FROM t r WHERE ")
		b.cond(rules.Read(schema.Table("t"), nil), subject{table: schema.Table("t"), alias: "r"})
		if got := fmt.Sprint(f.rows(string(b.text), b.args)); got != "[1]" {
			t.Errorf("%s gives %s", b.text, got)
		}
	}
}
