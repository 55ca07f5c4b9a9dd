package e2e

import (
	"encoding/json"
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/devcluster"
	"github.com/levada-sync/levada/protocol"
)

var oddValues = app{
	ddl: `
CREATE TABLE doc (id int PRIMARY KEY, n int, meta jsonb, needed jsonb NOT NULL DEFAULT 'null', raw json, ratio float8,
  bounded int[], grid jsonb[], raws json[], padded bpchar);
INSERT INTO doc (id, meta, raw) VALUES (1, '{"id": 1234567890123456789, "price": 19.90}', '{"b": "<",  "a": 1E2}'),
  (2, 'null', ' null'), (3, NULL, NULL), (4, '{"$json": "1"}', '{"$json":"1"}');
UPDATE doc SET ratio = '-0', bounded = '[0:1]={1,2}', grid = '{{1.0,"null"},{NULL,2}}', padded = 'a  ',
  raws = ARRAY['{"b": "\u0000"}'::json] WHERE id = 1;`,
	config: `{"tables": {"doc": {}}, "rules": {"doc": {"read": true, "write": true}}}`,
}

func TestARowThatIsSavedBackKeepsEveryValue(t *testing.T) {
	t.Parallel()
	w := start(t, oddValues, devcluster.Options{})
	u := w.connect(1, client.Options{})
	const stored = "(SELECT string_agg(doc::text, ' ' ORDER BY id) FROM doc)"
	before := w.value(stored)
	result, err := u.open(`{"from": "doc"}`, nil).Complete(w.ctx())
	if err != nil {
		t.Fatal(err)
	}
	for _, verb := range []func(string, client.Values) client.Op{client.Update, client.Upsert} {
		for _, row := range result.Rows {
			values := client.Values{}
			for _, column := range row.Columns() {
				values[column] = row.Get(column)
			}
			u.save(verb("doc", values))
		}
	}
	if after := w.value(stored); after != before {
		t.Errorf("the rows were\n%s\nand are\n%s", before, after)
	}

	null := json.RawMessage("null")
	u.save(client.Update("doc", client.Values{"id": 2, "meta": nil, "raw": json.RawMessage(nil)}),
		client.Update("doc", client.Values{"id": 3, "n": null, "meta": null, "bounded": json.RawMessage("[1, 2]"),
			"raw": []any{json.RawMessage(`{"a": 1}`), null}}))
	got := w.value("(SELECT string_agg(format('%s|%s|%s|%s', n, meta, bounded, raw), ' ' ORDER BY id) FROM doc WHERE id IN (2, 3))")
	if want := `||| |null|{1,2}|[{"a": 1},null]`; got != want {
		t.Errorf("Postgres has %s, want %s", got, want)
	}
}

func TestAnExponentCannotHideInSpelledJSON(t *testing.T) {
	t.Parallel()
	w := start(t, oddValues, devcluster.Options{})
	u := w.connect(1, client.Options{})
	for column, literal := range map[string]string{
		"meta": `{"$json": "1\u0065131071"}`, "grid": `[{"$json": "1e131071"}]`, "raws": `{"$json": "[1e131071]"}`,
	} {
		row := map[string]json.RawMessage{"id": json.RawMessage("1"), column: json.RawMessage(literal)}
		u.refuse(protocol.BadWrite, "exponents", client.RawOp(protocol.Op{Update: "doc", Row: row}))
	}
}
