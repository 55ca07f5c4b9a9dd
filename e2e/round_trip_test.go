package e2e

import (
	"encoding/json"
	"maps"
	"math"
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/protocol"
)

var oddValues = app{
	ddl: `
CREATE TABLE doc (id int PRIMARY KEY, n int, meta jsonb, needed jsonb NOT NULL DEFAULT 'null', raw json, ratio float8,
  bounded int[], grid jsonb[], raws json[], padded bpchar, pads bpchar[]);
INSERT INTO doc (id, meta, raw) VALUES (1, '{"id": 1234567890123456789, "price": 19.90}', '{"b": "<",  "a": 1E2}'),
  (2, 'null', ' null'), (3, NULL, NULL), (4, '{"$json": "1"}', '{"$json":"1"}');
UPDATE doc SET ratio = '-0', bounded = '[0:1]={1,2}', grid = '{{1.0,"null"},{NULL,2}}', padded = 'a  ',
  pads = '{"a  ",b}',
  raws = ARRAY['{"b": "\u0000"}'::json] WHERE id = 1;`,
	config: `{"tables": {"doc": {}}, "rules": {"doc": {"read": true, ` + allColumns + `, "write": true}}}`,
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

	for _, row := range result.Rows[1:] { // a copy keeps both kinds of null
		u.save(client.Insert("doc", client.Values{"id": 10 + row.Get("id").(int64), "meta": row.Get("meta")}))
	}
	if n := w.value("SELECT count(*) FROM doc a JOIN doc b ON b.id = a.id + 10 AND a.meta IS NOT DISTINCT FROM b.meta"); n != "3" {
		t.Errorf("of 3 copies, %s are as their rows", n)
	}

	null := client.JSONNull()
	u.save(client.Update("doc", client.Values{"id": 2, "meta": nil, "raw": json.RawMessage(nil)}),
		client.Update("doc", client.Values{"id": 3, "n": null, "meta": null, "bounded": json.RawMessage("[1, 2]"),
			"raw": []any{json.RawMessage(`{"a": 1}`), null}}))
	got := w.value("(SELECT string_agg(format('%s|%s|%s|%s', n, meta, bounded, raw), ' ' ORDER BY id) FROM doc WHERE id IN (2, 3))")
	if want := `||| |null|{1,2}|[{"a": 1},null]`; got != want {
		t.Errorf("Postgres has %s, want %s", got, want)
	}
}

// An app unmarshals a row's JSON, and changes one value. Such a null may be JSON's or SQL's.
func TestARowThatHasBeenThroughJSONKeepsEveryValue(t *testing.T) {
	t.Parallel()
	w := start(t, oddValues, devcluster.Options{})
	u := w.connect(1, client.Options{})
	const stored = "(SELECT string_agg(doc::text, ' ' ORDER BY id) FROM doc)"
	before := w.value(stored)
	rows := u.complete(`{"from": "doc"}`, nil).Result().Rows
	for _, changed := range []client.Values{{}, {"n": nil}} {
		for _, row := range rows {
			var fields map[string]json.RawMessage
			text, _ := row.MarshalJSON()
			w.must(json.Unmarshal(text, &fields))
			values := client.Values{}
			for column, field := range fields {
				values[column] = field
			}
			maps.Copy(values, changed)
			u.save(client.Update("doc", values))
		}
		if after := w.value(stored); after != before {
			t.Fatalf("with %v, the rows were\n%s\nand are\n%s", changed, before, after)
		}
	}
}

func TestColumnsThatMayNotChangeCanBeGivenAsTheyWereRead(t *testing.T) {
	t.Parallel()
	w := start(t, app{ddl: oddValues.ddl, config: `{"tables": {"doc": {}},
"rules": {"doc": {"read": true, "write": true, "insert": false, "update": {"columns": ["n"]}}}}`}, devcluster.Options{})
	u := w.connect(1, client.Options{})
	for _, row := range u.complete(`{"from": "doc"}`, nil).Result().Rows {
		values := client.Values{}
		for _, column := range row.Columns() {
			values[column] = row.Get(column)
		}
		values["n"] = 1
		u.save(client.Update("doc", values))
	}
	u.save(client.Update("doc", client.Values{"id": 2, "n": 2, "meta": json.RawMessage("null")}))
	for column, value := range map[string]any{"meta": json.RawMessage("null"), "bounded": []any{1, 3}, "grid": nil, "raw": 1} {
		u.refuse(protocol.Forbidden, column, client.Update("doc", client.Values{"id": 1, "n": 3, column: value}))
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

// One null that could be either kind says nothing about the other columns of its row.
func TestANullOfUnknownKindKeepsOnlyItsOwnColumn(t *testing.T) {
	t.Parallel()
	w := start(t, oddValues, devcluster.Options{})
	u := w.connect(1, client.Options{})
	unsure := json.RawMessage("null")
	u.save(client.Update("doc", client.Values{"id": 2, "n": unsure, "raw": unsure, "meta": nil}),
		client.Update("doc", client.Values{"id": 3, "meta": json.RawMessage("1.5")}),
		client.Upsert("doc", client.Values{"id": 3, "n": unsure, "meta": json.RawMessage("1.50")}),
		client.Update("doc", client.Values{"id": 4, "meta": unsure, "raw": unsure}))
	got := w.value("(SELECT string_agg(format('%s|%s', meta, raw), ',' ORDER BY id) FROM doc WHERE id > 1)")
	if want := "| null,1.50|,|"; got != want {
		t.Errorf("Postgres has %s, want %s", got, want)
	}
}

func TestACopyKeepsItsArraysAndAChangeKeepsTheOtherElements(t *testing.T) {
	t.Parallel()
	w := start(t, oddValues, devcluster.Options{})
	u := w.connect(1, client.Options{})
	first := u.complete(`{"from": "doc"}`, nil).Result().Rows[0]
	has := func(id, want string) {
		t.Helper()
		if got := w.value("(SELECT concat_ws(' ', bounded, grid, raws, meta) FROM doc WHERE id = " + id + ")"); got != want {
			t.Errorf("Postgres has %s, want %s", got, want)
		}
	}
	u.save(client.Insert("doc", client.Values{"id": 9, "bounded": first.Get("bounded"), "grid": first.Get("grid"),
		"meta": first.Get("grid")}))
	has("9", `[0:1]={1,2} {{1.0,"null"},{NULL,2}} [[1.0, null], [null, 2]]`)

	raw := func(text string) json.RawMessage { return json.RawMessage(text) }
	u.save(client.Update("doc", client.Values{"id": 9, "grid": append(first.Get("grid").([]any), []any{3, client.JSONNull()}),
		"raws": []any{raw("1.0"), client.JSONNull()}, "bounded": []any{[]any{raw("1"), nil}}, "meta": nil}))
	has("9", `{{1,NULL}} {{1.0,"null"},{NULL,2},{3,"null"}} {1.0,"null"}`)
	u.save(client.Update("doc", client.Values{"id": 9, "grid": []any{[]any{1, nil}}, "raws": []any{raw("1.00"), nil}}))
	has("9", `{{1,NULL}} {"[1, null]"} {1.00,NULL}`)
	u.save(client.Update("doc", client.Values{"id": 9, "raws": raw("[1,null]"), "grid": nil,
		"meta": raw(`{"$array":[],"lower":[]}`)}))
	has("9", `{{1,NULL}} {1,NULL} {"lower": [], "$array": []}`)

	u.refuse(protocol.BadWrite, "JSON null", client.Update("doc", client.Values{"id": 1, "grid": raw("[[1.0,null],[null,3]]")}))
	for _, literal := range []string{`{"$array": [1, 2], "lower": [2147483647]}`, `{"$array": [{"$json": ""}], "lower": [1]}`} {
		write, err := u.Write(client.RawOp(protocol.Op{Update: "doc", Row: map[string]json.RawMessage{"id": raw("9"), "bounded": raw(literal)}}))
		if w.must(err); write.Wait(w.ctx()) == nil {
			t.Errorf("%s was saved", literal)
		}
	}
	has("9", `{{1,NULL}} {1,NULL} {"lower": [], "$array": []}`)
}

func TestANumberThatIsNotFiniteIsNoStringInJSON(t *testing.T) {
	t.Parallel()
	odd := oddValues
	odd.ddl += "ALTER TABLE doc ADD ratios float8[], ADD amount numeric"
	w := start(t, odd, devcluster.Options{})
	u := w.connect(1, client.Options{})
	nan, low := math.NaN(), math.Inf(-1)
	for _, holdsTheTable := range []bool{false, true} {
		if holdsTheTable {
			u.complete(`{"from": "doc"}`, nil)
		}
		for _, values := range []client.Values{
			{"meta": nan}, {"raw": low}, {"meta": []any{1, nan}}, {"meta": []any{1, []any{[]any{low}}}},
			{"grid": []any{nan}}, {"grid": []any{[]any{nan}}},
		} {
			values["id"] = 3
			if write, err := u.Write(client.Update("doc", values)); err == nil && write.Wait(w.ctx()) == nil {
				t.Errorf("%v was saved", values)
			}
		}
		u.save(client.Update("doc", client.Values{"id": 3, "ratio": nan, "amount": low, "meta": json.RawMessage(`"NaN"`),
			"ratios": []any{[]any{1.5, nan}, []any{nil, math.Inf(1)}}}))
		const want = `NaN -Infinity "NaN" {{1.5,NaN},{NULL,Infinity}}`
		if got := w.value("(SELECT concat_ws(' ', ratio, amount, meta, ratios) FROM doc WHERE id = 3)"); got != want {
			t.Errorf("Postgres has %s, want %s", got, want)
		}
	}
}

func TestTheRefusalOfAnUnclearArrayTellsNothingOfAHiddenOne(t *testing.T) {
	t.Parallel()
	w := start(t, app{
		ddl: `CREATE TABLE doc (id int PRIMARY KEY, grid jsonb[]);
			INSERT INTO doc VALUES (1, '{"null"}'), (2, '{"null"}'), (3, '{{1},{2}}'), (4, '{1}')`,
		config: `{"tables": {"doc": {}}, "rules": {"doc": {"read": true, ` + allColumns + `, "write": true,
			"families": [{"columns": ["grid"], "read": ["id", "=", 1]}]}}}`,
	}, devcluster.Options{})
	u := w.connect(1, client.Options{})
	change := func(id int) client.Op {
		return client.Update("doc", client.Values{"id": id, "grid": json.RawMessage("[null,[3]]")})
	}
	u.refuse(protocol.BadWrite, "JSON null", change(1))
	for id := 2; id <= 4; id++ {
		u.save(change(id))
	}
	if got := w.value(`(SELECT count(*) FROM doc WHERE grid::text = '{NULL,[3]}')`); got != "3" {
		t.Errorf("%s of the 3 hidden arrays are as they were written", got)
	}
}
