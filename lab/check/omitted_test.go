package check

import (
	"encoding/json"
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/lab/check/verdict"
	"github.com/levada-sync/levada/lab/history"
	"github.com/levada-sync/levada/protocol"
)

func TestAPendingRowShowsOnlyWhatItWasGivenAndIsListedByItsConstantDefaults(t *testing.T) {
	t.Parallel()
	const tables = `CREATE TABLE doc (id int PRIMARY KEY, n int DEFAULT 7, note text, body jsonb DEFAULT '{}', lot int DEFAULT pg_backend_pid())`
	const docs, sevens, eights = `{"from": "doc"}`, `{"from": "doc", "where": ["n", "=", 7]}`, `{"from": "doc", "where": ["n", "=", 8]}`
	const withLot, byLot = `{"from": "doc", "where": ["lot", "is not", null]}`, `{"from": "doc", "order": [["lot", "asc"]]}`
	const right = `"id": 1`
	for name, c := range map[string]struct {
		verb, query, shown string
		partial, wrong     bool
	}{
		"as it was given":                 {verb: "insert", query: docs, shown: right},
		"with its constant":               {verb: "insert", query: docs, shown: right + `, "n": 7`, wrong: true},
		"with its constant of JSON":       {verb: "insert", query: docs, shown: right + `, "body": {}`, wrong: true},
		"with another constant":           {verb: "insert", query: docs, shown: right + `, "n": 8`, wrong: true},
		"with NULL for a constant":        {verb: "insert", query: docs, shown: right + `, "n": null`, wrong: true},
		"with NULL for no default":        {verb: "insert", query: docs, shown: right + `, "note": null`, wrong: true},
		"with a guess at a computed one":  {verb: "insert", query: docs, shown: right + `, "lot": 0`, wrong: true},
		"with NULL for a computed one":    {verb: "insert", query: docs, shown: right + `, "lot": null`, wrong: true},
		"listed by its constant":          {verb: "insert", query: sevens, shown: right},
		"not listed by its constant":      {verb: "insert", query: sevens, wrong: true},
		"listed by another constant":      {verb: "insert", query: eights, shown: right, wrong: true},
		"partly listed by another":        {verb: "insert", query: eights, shown: right, partial: true, wrong: true},
		"listed by a stand-in":            {verb: "insert", query: withLot, shown: right, partial: true},
		"complete by a stand-in":          {verb: "insert", query: withLot, shown: right, wrong: true},
		"sorted by a stand-in":            {verb: "insert", query: byLot, shown: right, partial: true},
		"complete, in a stand-in's order": {verb: "insert", query: byLot, shown: right, wrong: true},
		"an upsert with no values":        {verb: "upsert", query: docs, shown: right},
		"an upsert with a default":        {verb: "upsert", query: docs, shown: right + `, "n": 7`, wrong: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newForger(t, pgtest.Database(t, ledgerSQL, tables), `{"doc": {"read": true, "write": true}}`)
			f.connect(`{}`, protocol.Query{ID: 1, Query: []byte(c.query)})
			f.recorder.Watched(1, []byte(c.query), nil)
			f.commit(`INSERT INTO doc VALUES (9); DELETE FROM doc`)
			f.patch(states(protocol.Complete, 1), nil)
			f.write(true, `[{"`+c.verb+`": "doc", "row": {"id": 1}}]`)
			var shown []history.Row
			if err := json.Unmarshal([]byte(`[{"values": {`+c.shown+`}}]`), &shown); err != nil {
				t.Fatal(err)
			} else if c.shown == "" {
				shown = nil
			}
			f.recorder.Showed(1, f.position.Step, 1, !c.partial, shown)
			if r := f.finish(); (r.ByPromise[verdict.ShowsReplica] > 0) != c.wrong {
				t.Error(r)
			}
		})
	}
}
