package write

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/write/sqlgen"
)

// randomRule returns a condition on a row with the columns a and b, and the same in SQL.
func randomRule(r *rand.Rand, parent string, depth int) (rule, sql string) {
	column := []string{"a", "b"}[r.IntN(2)]
	switch kind := r.IntN(6); {
	case depth == 0:
		value := r.IntN(3)
		return fmt.Sprintf(`[%q, ">=", %d]`, column, value), fmt.Sprintf("%s.%s >= %d", parent, column, value)
	case kind < 2:
		op := []string{"and", "or"}[kind]
		left, leftSQL := randomRule(r, parent, depth-1)
		right, rightSQL := randomRule(r, parent, depth-1)
		return fmt.Sprintf(`{%q: [%s, %s]}`, op, left, right), fmt.Sprintf("(%s %s %s)", leftSQL, op, rightSQL)
	default:
		from, alias := r.IntN(3), parent+"x"
		where, whereSQL := randomRule(r, alias, depth-1)
		rule = fmt.Sprintf(`{"exists": {"from": "t%d", "on": {"a": %q}, "where": %s}}`, from, column, where)
		sql = fmt.Sprintf("EXISTS (SELECT FROM t%d %s WHERE %[2]s.a = %s.%s AND %s)", from, alias, parent, column, whereSQL)
		if kind > 2 {
			return `{"not": ` + rule + `}`, "NOT " + sql
		}
		return rule, sql
	}
}

// With nobody else writing, a write is saved if its rule held, whatever its trigger then does to the rows that the rule has read.
func TestAWritesLastRunIsNotStoppedByItsOwnTrigger(t *testing.T) {
	f := newFixture(t, `CREATE TABLE post (id int8 PRIMARY KEY, a int8, b int8);
		CREATE TABLE t0 (id bigserial PRIMARY KEY, a int8, b int8); CREATE TABLE t1 (LIKE t0 INCLUDING ALL); CREATE TABLE t2 (LIKE t0 INCLUDING ALL);
		CREATE FUNCTION upset() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN EXECUTE TG_ARGV[0]; RETURN NULL; END $$`)
	w, r := f.node(Config{}), rand.New(rand.NewPCG(1, 2))
	tables := []*row.Table{row.Ledger()}
	for _, name := range []string{"post", "t0", "t1", "t2"} {
		tables = append(tables, table(name, 1, "id int8", "a int8", "b int8"))
	}
	for id := uint64(1); id <= 150; id++ {
		effect := ""
		for n := range 3 {
			f.exec(fmt.Sprintf("DELETE FROM t%d", n))
			for range 4 {
				f.exec(fmt.Sprintf("INSERT INTO t%d (a, b) VALUES (%d, %d)", n, r.IntN(3), r.IntN(3)))
			}
			effects := []string{"DELETE FROM t%d WHERE b = %d;", "UPDATE t%d SET b = %d;", "INSERT INTO t%d (a, b) VALUES (%d, 2);"}
			effect += fmt.Sprintf(effects[r.IntN(3)], n, r.IntN(3))
		}
		f.exec("CREATE OR REPLACE TRIGGER upset AFTER INSERT ON post FOR EACH ROW EXECUTE FUNCTION upset('" + effect + "')")
		rule, sql := randomRule(r, "p", 1+r.IntN(4))
		schema := row.NewSchema(tables)
		schema.Rules = []byte(`{"post": {` + allColumns + `, "write": ` + rule + `}}`)
		policy, err := w.policyFor(schema)
		if err != nil {
			t.Fatal(err)
		}
		allowed := f.value("SELECT "+sql+" FROM (SELECT 1 AS a, 2 AS b) p") == "true"
		last := sqlgen.Manner{Firm: true, BansItself: true, AtCommit: id%2 == 0}
		from := ticket{Client: fmt.Sprint(id), Issued: time.Now(), ID: 1}
		write := ops(1, fmt.Sprintf(`{"insert": "post", "row": {"id": %d, "a": 1, "b": 2}}`, id))
		o, _ := w.runOps(f.Context(), from, pending{write: write, claims: personOne, manner: last}, policy, false)
		if o.retry != nil || (o == outcome{}) != allowed {
			t.Fatalf("under %s, with %s, the write gave %+v, and was allowed: %v", sql, effect, o, allowed)
		}
	}
}
