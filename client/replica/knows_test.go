package replica

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/protocol"
)

// newItems returns a replica of one table, with an id and some more columns, after some operations.
func newItems(t *testing.T, table, columns string, ops ...string) *Replica {
	t.Helper()
	r, err := New(fmt.Appendf(nil, `{"tables": [{"id": 1, "name": "item", "key": [0], %s
		"columns": [{"name": "id", "type": {"kind": "int", "name": "int8"}}, %s]}]}`, table, columns))
	if err != nil {
		t.Fatal(err)
	}
	for _, text := range ops {
		if err := r.Try(nil, func(tx *Tx) error { return tx.Apply(decoded[protocol.Op](t, text)) }); err != nil {
			t.Fatal(err)
		}
	}
	return r
}

func decoded[T any](t *testing.T, text string) (value T) {
	t.Helper()
	if err := json.Unmarshal([]byte(text), &value); err != nil {
		t.Fatal(err)
	}
	return value
}

// given spells the rows that a program gets, and why it gets no more.
func given(t *testing.T, r *Replica, query, knows string) string {
	t.Helper()
	q, err := r.Compile([]byte(query), nil, nil)
	if err != nil {
		t.Fatal(err)
	}
	rows, misfit := q.Reading(decoded[*Knows](t, knows)).Fit(r.Answer(q, nil))
	var parts []string
	for _, row := range rows {
		text, _ := row.MarshalJSON()
		parts = append(parts, string(text))
	}
	if misfit != nil {
		parts = append(parts, [...]string{"unsaved", "backfilled", "outdated"}[misfit.Cause])
	}
	return strings.Join(parts, " ")
}

func typeJSON(label string) string {
	if element, isArray := strings.CutSuffix(label, "[]"); isArray {
		return fmt.Sprintf(`{"kind": "array", "name": "_%s", "elem": %s}`, element, typeJSON(element))
	}
	return fmt.Sprintf(`{"kind": %q, "name": %q}`, row.BaseKinds[label], label)
}

func TestARowIsGivenWithAllThatItsProgramKnowsOrNotAtAll(t *testing.T) {
	const integer = `"type": {"kind": "int", "name": "int4"}`
	for name, c := range map[string]struct{ table, column, given, known, want string }{
		"renamed":    {"", `"name": "m", "formerly": ["n"]`, `, "m": 5`, ``, `{"id":1,"n":5}`},
		"dropped":    {"", `"name": "m"`, `, "m": 5`, `, "null": true, "absent": true`, `outdated`},
		"backfilled": {`"lacks": {"n": {"passing": true}},`, `"name": "m"`, `, "m": 5`, `, "null": true`, `backfilled`},
		"now NULL":   {"", `"name": "n", "nullable": true`, `, "n": null`, ``, `outdated`},
		"bad NULL":   {"", `"name": "n"`, `, "n": null`, ``, `unsaved`},
		"left out":   {"", `"name": "n"`, ``, ``, `unsaved`},
		"absent":     {"", `"name": "n", "default": {"value": 7}`, ``, `, "null": true, "absent": true`, `{"id":1}`},
		"constant":   {"", `"name": "n", "nullable": true, "default": {"value": 7}`, ``, `, "null": true`, `{"id":1,"n":7}`},
	} {
		r := newItems(t, c.table, "{"+c.column+", "+integer+"}", `{"insert": "item", "row": {"id": 1`+c.given+`}}`)
		knows := `{"columns": [{"name": "id"}, {"name": "n", "type": "int4"` + c.known + `}]}`
		if got := given(t, r, `{"from": "item"}`, knows); got != c.want {
			t.Errorf("%s: got %s, want %s", name, got, c.want)
		}
	}
}

func TestARowWhoseRelatedRowDoesNotFitIsLeftOut(t *testing.T) {
	r := newItems(t, "", `{"name": "up", "type": `+typeJSON("int8")+`}, {"name": "n", "formerly": ["m"], "type": `+typeJSON("int8")+`}`,
		`{"insert": "item", "row": {"id": 1, "up": 0, "n": 1}}`, `{"insert": "item", "row": {"id": 2, "up": 1}}`,
		`{"insert": "item", "row": {"id": 0, "up": 9, "n": 3}}`)
	got := given(t, r, `{"from": "item", "where": ["id", "in", [0, 1]], "related": {"below": {"from": "item", "on": {"up": "id"}}}}`,
		`{"columns": [{"name": "id"}], "related": {"below": {"columns": [{"name": "m"}]}}}`)
	if want := `{"id":0,"below":[{"m":1}]} unsaved`; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

func TestAValueOfAnotherTypeIsReadExactlyAndWrittenBackAsItWas(t *testing.T) {
	for _, c := range []struct{ known, held, value, read string }{
		{"int4", "numeric", `"5.00"`, `5`}, {"int4", "numeric", `"5.5"`, ``}, {"int4", "text", `"7"`, `7`},
		{"int4", "text", `"007"`, ``}, {"float8", "text", `"1.0"`, `1`}, {"float8", "text", `"01.5"`, ``},
		{"float8", "text", `"12345678901234567891"`, ``}, {"bool", "text", `"yes"`, ``}, {"bool", "text", `"true"`, `true`},
		{"date", "text", `"2026-01-31 10:00"`, ``}, {"timestamp", "text", `"2026-01-31 10:00:00+02"`, ``},
		{"int4", "text", `"seven"`, ``}, {"int4", "float8", `0.5`, ``}, {"float8", "numeric", `"1.50"`, `1.5`},
		{"float8", "numeric", `"0.12345678901234567890"`, ``}, {"float8", "int8", `9007199254740993`, ``},
		{"text", "int4", `5`, `"5"`}, {"text", "bytea", `"\\x6869"`, ``}, {"bytea", "text", `"hi"`, ``},
		{"bool", "int4", `1`, `true`}, {"bool", "int4", `2`, ``},
		{"timestamp", "timestamptz", `"2026-01-31T10:00:00Z"`, `"2026-01-31T10:00:00Z"`},
		{"timestamptz", "timestamp", `"2026-01-31T10:00:00Z"`, `"2026-01-31T10:00:00Z"`},
		{"timestamp", "text", `"2026-01-31 10:00:00"`, `"2026-01-31T10:00:00Z"`},
		{"timestamptz", "date", `"2026-01-31"`, `"2026-01-31T00:00:00Z"`},
		{"date", "timestamp", `"2026-01-31T00:00:00Z"`, `"2026-01-31"`}, {"date", "timestamp", `"2026-01-31T10:00:00Z"`, ``},
		{"int4[]", "numeric[]", `["1.0",null]`, `[1,null]`}, {"int4[]", "int4", `1`, ``}, {"int4", "int4[]", `[1]`, ``},
	} {
		r := newItems(t, "", `{"name": "n", "type": `+typeJSON(c.held)+`}`, `{"insert": "item", "row": {"id": 1, "n": `+c.value+`}}`)
		want := `{"n":` + c.read + `}`
		if c.read == "" {
			want = "outdated"
		}
		if got := given(t, r, `{"from": "item"}`, `{"columns": [{"name": "n", "type": "`+c.known+`"}]}`); got != want {
			t.Errorf("%v: got %s", c, got)
		} else if c.read != "" {
			ops := decoded[[]protocol.Op](t, fmt.Sprintf(`[{"update": "item", "row": {"id": 1, "n": %s}, "types": {"n": %q}}]`, c.read, c.known))
			if r.Restore(ops, nil); string(ops[0].Row["n"]) != c.value || ops[0].Types["n"] != c.held {
				t.Errorf("%v: it is written as %s, for %s", c, ops[0].Row["n"], ops[0].Types["n"])
			}
		}
	}
}

func TestOnlyAValueThatWasReadGetsTheReplicasType(t *testing.T) {
	r := newItems(t, "", `{"name": "n", "type": `+typeJSON("timestamptz")+`}`,
		`{"insert": "item", "row": {"id": 1, "n": "2026-01-31T10:00:00Z"}}`)
	ops := decoded[[]protocol.Op](t, `[{"insert": "item", "row": {"id": 2, "n": "2026-01-31T10:00:00"}, "types": {"n": "timestamp"}},
		{"insert": "item", "row": {"id": 3, "n": "2026-01-31T11:00:00"}}]`)
	if r.Restore(ops, nil); ops[0].Types["n"] != "timestamptz" || ops[1].Types["n"] != "timestamp" {
		t.Errorf("the copy is for %s, and the new value for %s", ops[0].Types["n"], ops[1].Types["n"])
	}
}

func TestTheJSONOfAProgramOfUnknownAgeCanBeEditedAndWrittenBack(t *testing.T) {
	r := newItems(t, `"lacks": {"budget": {"passing": true}},`, `{"name": "headline", "formerly": ["title"], "type": `+typeJSON("text")+`}`,
		`{"insert": "item", "row": {"id": 1, "headline": "a"}}`)
	text := given(t, r, `{"from": "item"}`, `null`)
	if decoded[struct{ Title string }](t, text).Title != "a" || json.Unmarshal([]byte(text), new(struct{ Budget int })) == nil {
		t.Errorf("%s lacks the title, or has a budget", text)
	}
	for edits, want := range map[string]string{
		`{}`: `{"headline":"a","id":1}`, `{"title": "b"}`: `{"id":1,"title":"b"}`, `{"headline": "b"}`: `{"headline":"b","id":1}`,
		`{"title": "b", "headline": "c"}`: `{"headline":"c","id":1,"title":"b"}`,
	} {
		values := decoded[Values](t, text)
		_ = json.Unmarshal([]byte(edits), &values) // they are well formed
		Unwrap(values)
		if got, _ := json.Marshal(values); string(got) != want {
			t.Errorf("with %s, it writes %s", edits, got)
		}
	}
}

func TestARenamedTableWithFamiliesKeepsItsFormerName(t *testing.T) {
	r, err := New([]byte(`{"tables": [{"id": 1, "name": "item", "formerly": ["thing"], "key": [0, 2], "columns": [
		{"name": "id", "type": ` + typeJSON("int8") + `}, {"name": "n", "family": 1, "type": ` + typeJSON("int8") + `},
		{"name": "", "type": ` + typeJSON("int2") + `}]}]}`))
	if err != nil {
		t.Fatal(err)
	} else if _, err := r.Compile([]byte(`{"from": "thing"}`), nil, nil); err != nil {
		t.Error(err)
	}
}

func TestARowThatLacksAFamilyOutdatesItsProgramOnlyIfARuleHidesThat(t *testing.T) {
	for guarded, want := range map[bool]string{true: "outdated", false: ""} { // a query lists no row without its other families
		r, err := New(fmt.Appendf(nil, `{"tables": [{"id": 1, "name": "item", "key": [0, 2], "columns": [{"name": "id", "type": %[1]s},
			{"name": "n", "family": 1, "guarded": %t, "nullable": true, "type": %[1]s}, {"name": "", "type": %[1]s}]}]}`, typeJSON("int8"), guarded))
		if err != nil {
			t.Fatal(err)
		}
		key := row.Row{}.Append(row.AppendInt(nil, 1))
		r.edit(1, pieceKey(string(key), 1), key.Append(nil).Append(row.Cell{1}))
		if got := given(t, r, `{"from": "item"}`, `{"columns": [{"name": "n", "null": true}]}`); got != want {
			t.Errorf("guarded is %t: got %s", guarded, got)
		}
	}
}

func BenchmarkFit(b *testing.B) {
	board := newBoard(b, 0)
	q, _ := board.Compile([]byte(`{"from": "post"}`), nil, nil)
	for id := range 100_000 {
		board.write(protocol.Op{Insert: "post"}, id, id, id)
	}
	rows, knows := board.Answer(q, nil), &Knows{Columns: []KnownColumn{{Name: "id"}, {Name: "post"}, {Name: "by"}}}
	for _, n := range []int{50, len(rows)} {
		b.Run(fmt.Sprint(n), func(b *testing.B) {
			for b.Loop() {
				q.Reading(knows).Fit(rows[:n])
			}
		})
	}
}

func TestAParamFindsTheRowInWhichItsValueIsRead(t *testing.T) {
	for _, c := range []struct{ known, held, test, given, want string }{
		{"date", "timestamptz", "=", `"2026-01-31"`, `"2026-01-31T00:00:00Z"`},
		{"timestamp", "timestamptz", "<", `"2026-01-31T10:00:00"`, `"2026-01-31T10:00:00Z"`},
		{"int4", "text", "in", `[1, 2]`, `["1","2"]`}, {"bool", "int4", "=", `true`, `1`},
		{"float8", "int4", "=", `0.5`, `0.5`}, {"int4", "text", "is", `null`, `null`},
	} {
		r := newItems(t, "", `{"name": "n", "nullable": true, "type": `+typeJSON(c.held)+`}`)
		text := fmt.Appendf(nil, `{"from": "item", "where": ["n", %q, {"param": "p"}]}`, c.test)
		if got := r.ParamsFor(text, Values{"p": []byte(c.given)}, map[string]string{"p": c.known})["p"]; string(got) != c.want {
			t.Errorf("%v: got %s", c, got)
		}
	}
}
