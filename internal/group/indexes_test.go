package group

import (
	"testing"

	"github.com/levada-sync/levada/internal/row"
)

// Each of these reads a few rows in Postgres. By the wrong index it would read or hold more than its budget.
func TestQueriesFindTheIndexesThatPostgresWould(t *testing.T) {
	only := func(column int, test string, values ...row.Cell) []row.Restriction {
		return []row.Restriction{{Column: column, Ranges: row.Ranges(test, values...)}}
	}
	posts := intTable("post", 1, []string{"id", "author", "parent", "public", "at", "due"},
		[]row.Sort{{Column: 1}}, []row.Sort{{Column: 2}}, []row.Sort{{Column: 4, Desc: true}}, []row.Sort{{Column: 5}})
	posts.Indexes[1].Only, posts.Indexes[2].Only = only(2, "is not null"), only(3, "=", row.AppendInt(nil, 1))
	n := newNodeOf(t, `{"post": {"read": true}, "person": {"read": true}}`,
		[]*row.Table{posts, intTable("person", 1, []string{"id", "team"})})
	n.insert("person", 300, func(i int) []int { return []int{i, i} })
	n.insert("post", 25_000, func(i int) []int { return []int{i, i / 5, i + 1, count(i%5000 == 0), i, i} })

	const mine = `["author", "=", {"param": "p"}]`
	for where, rows := range map[string]int{
		`{"exists": {"from": "post", "on": {"id": "parent"}, "where": ` + mine + `}}`:       6,
		`{"or": [["parent", "=", 9000], ` + mine + `]}`:                                     6,
		`{"or": [["public", "=", 1], ` + mine + `]}`:                                        10,
		`{"or": [["due", "<", 3], ` + mine + `]}`:                                           8,
		`{"exists": {"from": "person", "on": {"id": "author"}, "where": ["team", "=", 7]}}`: 6,
	} {
		d := n.connect(0)
		d.open(`{"from": "post", "order": [["at", "desc"]], "limit": 20, "where": `+where+`}`, 7)
		n.wait(0)
		n.expect(where, len(d.rows), rows)
	}
}
