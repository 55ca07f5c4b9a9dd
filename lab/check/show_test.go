package check

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/lab/check/pgdata"
	"github.com/levada-sync/levada/lab/check/replica"
	"github.com/levada-sync/levada/lab/check/verdict"
	"github.com/levada-sync/levada/lab/history"
	"github.com/levada-sync/levada/protocol"
)

// A client in another language shows a row as one object of literals. That form cannot tell JSON's null from SQL's,
// and a relation hides the column of its name. Neither is a fault of the client, and all else is still compared.
func TestRowsShownAsLiterals(t *testing.T) {
	t.Parallel()
	const tables = `CREATE TABLE owner (id int PRIMARY KEY);
		CREATE TABLE doc (id int PRIMARY KEY, owner int, body jsonb, parts jsonb[]);
		CREATE TABLE seat (owner int PRIMARY KEY, name text);
		INSERT INTO owner VALUES (1), (2); INSERT INTO seat VALUES (1, 'a'), (2, 'b');
		INSERT INTO doc VALUES (1, 1, '7', NULL)`
	const rules = `{"owner": {"read": true}, "doc": {"read": true}, "seat": {"read": true}}`
	const withOwner = `, "related": {"owner": {"from": "owner", "on": {"id": "owner"}}}}`
	const owner1, owner2 = `"related": {"owner": [{"values": {"id": 1}}]}`, `"related": {"owner": [{"values": {"id": 2}}]}`
	const docs, seats = `{"from": "doc"`, `{"from": "seat"`
	for name, c := range map[string]struct {
		query, shown string
		wrong        bool
	}{
		"a JSON null": {docs + "}", `[{"values": {"id": 1, "owner": 1, "body": null, "parts": [null, 1]}}]`, false},
		"null for a value": {docs + "}", `[{"values": {"id": 1, "owner": 1, "body": null, "parts": [null, null]}}]`,
			true},
		"a hidden column":     {docs + withOwner, `[{"values": {"id": 1, "parts": [null, 1]}, ` + owner1 + `}]`, false},
		"a column left out":   {docs + "}", `[{"values": {"id": 1, "parts": [null, 1]}}]`, true},
		"a hidden key":        {seats + withOwner, `[{"values": {"name": "a"}, ` + owner1 + `}, {"values": {"name": "b"}, ` + owner2 + `}]`, false},
		"hidden keys swapped": {seats + withOwner, `[{"values": {"name": "b"}, ` + owner2 + `}, {"values": {"name": "a"}, ` + owner1 + `}]`, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newForger(t, pgtest.Database(t, ledgerSQL, tables), rules)
			f.connect(`{}`, protocol.Query{ID: 1, Query: []byte(c.query)}, protocol.Query{ID: 2, Query: []byte(docs + "}")},
				protocol.Query{ID: 3, Query: []byte(seats + withOwner)})
			f.recorder.Watched(1, []byte(c.query), nil)
			f.commit(`UPDATE doc SET body = 'null', parts = ARRAY['null', '1']::jsonb[]`)
			rows := f.rows("owner: true", "seat: true")
			doc := must(f.schema.Named("doc"))
			cells := []pgdata.Cell{pgdata.IntCell(1), pgdata.IntCell(1), pgdata.Cell("null"), must(doc.Sent[3].Type.Parse(`{"null",1}`))}
			rows[doc.Place(cells)] = &replica.Row{Table: doc}
			for _, value := range cells {
				rows[doc.Place(cells)].Data = pgdata.AppendCell(rows[doc.Place(cells)].Data, value)
			}
			f.patch(states(protocol.Complete, 1, 2, 3), rows)
			var shown []history.Row
			if err := json.Unmarshal([]byte(c.shown), &shown); err != nil {
				t.Fatal(err)
			}
			f.recorder.Showed(1, f.position.Step, 0, true, shown)
			if r := f.finish(); r.Passed() == c.wrong || r.ViolationCount != r.ByPromise[verdict.ShowsReplica] ||
				!c.wrong && r.CheckedShows != 1 {
				t.Error(r)
			}
		})
	}
}

func TestAShownAggregateIsPostgressUnlessAWriteIsPending(t *testing.T) {
	t.Parallel()
	const tables = `CREATE TABLE doc (id int PRIMARY KEY, owner int); INSERT INTO doc VALUES (1, 1)`
	const none = `{"from": "doc", "where": ["id", "<", 0], "aggregate": `
	const nested = `{"from": "doc", "related": {"n": {"from": "doc", "on": {"id": "owner"}, "where": ["id", "<", 0], "aggregate": ["count"]}}}`
	const doc = `[{"values": {"id": 1, "owner": 2}, "related": {"n": [{"values": {"count": %d}}]}}]`
	for name, c := range map[string]struct {
		query, shown   string
		pending, wrong bool
	}{
		"a count":             {query: none + `["count"]}`, shown: `[{"values": {"count": 0}}]`},
		"a wrong count":       {query: none + `["count"]}`, shown: `[{"values": {"count": 1}}]`, wrong: true},
		"no count":            {query: none + `["count"]}`, shown: `[]`, wrong: true},
		"a guess":             {query: none + `["count"]}`, shown: `[{"values": {"count": 1}}]`, pending: true},
		"a sum of nothing":    {query: none + `["sum", "id"]}`, shown: `[{"values": {"sum": null}}]`},
		"zero for nothing":    {query: none + `["sum", "id"]}`, shown: `[{"values": {"sum": 0}}]`, wrong: true},
		"an empty group":      {query: none + `["count"], "group": ["owner"]}`, shown: `[{"values": {"owner": 2, "count": 0}}]`, wrong: true},
		"a relation's":        {query: nested, shown: fmt.Sprintf(doc, 0)},
		"a relation's, wrong": {query: nested, shown: fmt.Sprintf(doc, 1), wrong: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newForger(t, pgtest.Database(t, ledgerSQL, tables), `{"doc": {"read": true}}`)
			f.connect(`{}`, protocol.Query{ID: 1, Query: []byte(c.query)}, protocol.Query{ID: 2, Query: []byte(`{"from": "doc"}`)})
			f.recorder.Watched(1, []byte(c.query), nil)
			f.commit(`UPDATE doc SET owner = 2`)
			f.patch(states(protocol.Complete, 1, 2), f.rows("doc: true"))
			var shown []history.Row
			if err := json.Unmarshal([]byte(c.shown), &shown); err != nil {
				t.Fatal(err)
			}
			if c.pending {
				f.write(true, `[{"insert": "doc", "row": {"id": -1}}]`)
			}
			f.recorder.Showed(1, f.position.Step, f.last, true, shown)
			if c.pending {
				f.commit(f.claim(true))
				f.settle(true, f.held)
			}
			if r := f.finish(); r.Passed() == c.wrong || r.ViolationCount != r.ByPromise[verdict.ShowsReplica] ||
				(r.CheckedShownAggregates == 0) != c.pending {
				t.Error(r)
			}
		})
	}
}
