package replica

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/protocol"
)

// tasks has n confirmed rows: an id, a project of ten, a rank that is NULL in every seventh, and a title.
func tasks(t testing.TB, n int) *Replica {
	const schema = `{"tables": [{"id": 1, "name": "task", "key": [0], "columns": [
		{"name": "id", "type": {"kind": "int", "name": "int8"}}, {"name": "project", "type": {"kind": "int", "name": "int8"}},
		{"name": "rank", "type": {"kind": "int", "name": "int8"}, "nullable": true},
		{"name": "title", "type": {"kind": "text", "name": "text", "collated": true}}]}]}`
	var rows protocol.Items
	var digest uint32
	for id := range int64(n) {
		rank := row.AppendInt(nil, id*7919%101)
		if id%7 == 0 {
			rank = nil
		}
		title := fmt.Sprintf("A title that starts alike: %c%d", "aBcD"[id%4], id%50)
		data := row.Row{}.Append(row.AppendInt(nil, id)).Append(row.AppendInt(nil, id%10)).Append(rank).Append(row.Cell(title))
		rows, digest = rows.Append(1, data), digest+protocol.Hash(1, data)
	}
	r := Load([]byte(schema), slices.Values([]protocol.Items{rows}), nil, digest)
	if r == nil {
		t.Fatal("the rows were not loaded")
	}
	r.Indexed = true
	return r
}

func compile(t testing.TB, r *Replica, clauses string) *Query {
	t.Helper()
	q, err := r.Compile([]byte(`{"from": "task", `+clauses+`}`), nil, nil)
	if err != nil {
		t.Fatal(clauses, err)
	}
	return q
}

func writeTask(t testing.TB, r *Replica, op protocol.Op, id, project int, rank any) {
	op.Row = Values{"id": fmt.Append(nil, id), "project": fmt.Append(nil, project), "rank": fmt.Append(nil, rank), "title": []byte(`"new"`)}
	if err := r.Try(nil, func(tx *Tx) error { return tx.Apply(op) }); err != nil {
		t.Fatal(err)
	}
}

func TestAQueryOfALargeTableReadsLittleMoreThanItShows(t *testing.T) {
	r := tasks(t, 20_000)
	for clauses, want := range map[string]int{
		`"where": ["id", "=", 5]`:          1,
		`"where": ["id", "in", [5, 6, 7]]`: 3,
		`"limit": 20`:                      20,
		`"where": ["project", "=", 3]`:     2000,
		`"where": ["project", "=", 3], "order": [["title", "desc"]], "limit": 20`:                     20,
		`"where": ["project", "in", [3, 4]], "order": [["rank", "asc"]], "limit": 20`:                 40,
		`"order": [["rank", "desc"]], "after": {"rank": 50, "id": 9000}, "limit": 20`:                 20,
		`"where": {"and": [["id", ">=", 700], ["id", "<", 720]]}`:                                     21,
		`"order": [["id", "desc"]], "after": {"id": 700}, "through": {"id": 680}`:                     20,
		`"limit": 2, "related": {"next": {"from": "task", "on": {"project": "project"}, "limit": 5}}`: 12,
	} {
		r.read = 0
		if r.Answer(compile(t, r, clauses), nil); r.read != want {
			t.Errorf("%s read %d rows, want %d", clauses, r.read, want)
		}
	}
}

func TestAWriteToALargeTableReadsOnlyWhatItMust(t *testing.T) {
	r := tasks(t, 20_000)
	for clauses, most := range map[string]int{
		`"where": ["project", "=", 3], "order": [["rank", "asc"]]`:              4,
		`"where": ["project", "=", 3], "order": [["rank", "asc"]], "limit": 20`: 70, // it is filled again, and compared with what was sent
	} {
		q := compile(t, r, clauses)
		q.Complete = true
		rows := r.Answer(q, nil)
		for range 3 {
			r.Forget()
			r.read = 0
			writeTask(t, r, protocol.Op{Delete: "task"}, int(rows[0].Get("id").(int64)), 0, 0)
			rows = r.Answer(q, rows)
			r.InDoubt(q, rows)
			if read := r.read + r.withoutPending().read; read > most {
				t.Errorf("%s read %d rows after a write", clauses, read)
			}
		}
	}
}

// The second replica never has a pending write, and each is also read without any index.
func TestIndexesGiveWhatAScanDoesWithAndWithoutPendingWrites(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	pick := func(of ...string) string { return of[random.IntN(len(of))] }
	rank := func() string { return pick("null", "0", "50", "51", "100") }
	r, confirmed := tasks(t, 1100), tasks(t, 1100)
	scan := func(r *Replica, q *Query) (rows []Row) {
		for _, data := range r.tables[1].rows {
			if r.matches(q.root, data) {
				rows = append(rows, Row{query: q.root, data: data})
			}
		}
		return r.first(q, q.root, rows)
	}
	for range 600 {
		var filters []string
		for range random.IntN(3) {
			bound := fmt.Sprintf(`["rank", %q, %s]`, pick("<", "<=", ">", ">=", "="), pick("0", "50", "100"))
			filters = append(filters, pick(`["project", "=", 3]`, `["project", "in", [1, 3]]`, `["rank", "in", [0, 50]]`, `["rank", "is", null]`,
				`["id", "in", [1, 13, 1103]]`, `["id", ">", 900]`, bound, `{"or": [`+bound+`, ["rank", "is", null]]}`))
		}
		direction := pick(`"asc"`, `"desc"`, `"asc", "nulls first"`, `"desc", "nulls last"`)
		cursor := fmt.Sprintf(`{"rank": %s, "id": %d}`, rank(), random.IntN(1100))
		clauses := `"where": {"and": [` + strings.Join(filters, ", ") + `]}` + pick(``, `, "limit": 1`, `, "limit": 7`) +
			pick(``, `, "order": [["title", "desc"]]`, `, "order": [["rank", `+direction+`]]`+pick(``, `, "after": `+cursor, `, "start": `+cursor))
		if strings.Contains(clauses, `"order": [["rank"`) && !strings.Contains(clauses, `"limit"`) {
			clauses += pick(``, fmt.Sprintf(`, "through": {"rank": %s, "id": 500}`, rank()))
		}
		q := compile(t, r, clauses)
		before := r.Answer(q, nil)
		r.Forget()
		for range 1 + random.IntN(3) {
			id := random.IntN(1110)
			if len(before) > 0 && random.IntN(2) == 0 {
				id = int(before[random.IntN(len(before))].Get("id").(int64))
			}
			writeTask(t, r, []protocol.Op{{Upsert: "task"}, {Delete: "task"}}[random.IntN(2)], id, random.IntN(4), rank())
		}
		same := func(a, b Row) bool { return bytes.Equal(a.data, b.data) }
		if !slices.EqualFunc(r.Answer(q, before), scan(r, q), same) || !slices.EqualFunc(r.Answer(q, nil), scan(r, q), same) {
			t.Fatalf("%s differs with the pending writes", clauses)
		} else if !slices.EqualFunc(r.withoutPending().Answer(q, nil), scan(confirmed, q), same) {
			t.Fatalf("%s differs without the pending writes", clauses)
		}
		if random.IntN(20) == 0 {
			r.Rewind()
		}
	}
}

func TestAnIndexThatIsSortedInPartsIsInOrder(t *testing.T) {
	r := tasks(t, 30_000)
	table := r.whole.Tables[1]
	x := r.tables[1].sortedBy(table, []row.Sort{{Column: 2, Desc: true}, {Column: 3}})
	if rows := x.rows.Items(); len(rows) != 30_000 || !slices.IsSortedFunc(rows, func(a, b row.Row) int { return table.Compare(x.order, a, b) }) {
		t.Errorf("its %d rows are not all, or not in order", len(rows))
	}
}
