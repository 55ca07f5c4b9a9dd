package replica

import (
	"encoding/json"
	"fmt"
	"math"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/levada-sync/levada/protocol"
)

var samples = []struct {
	column, literal string
	want            any
}{
	{`"kind": "int", "name": "int8"`, `9007199254740993`, int64(9007199254740993)},
	{`"kind": "bool"`, `true`, true},
	{`"kind": "float", "name": "float4"`, `0.1`, 0.1},
	{`"kind": "float", "name": "float8"`, `"-Infinity"`, math.Inf(-1)},
	{`"kind": "numeric"`, `"1.10000000000000000001"`, "1.10000000000000000001"},
	{`"kind": "text"`, `""`, ""},
	{`"kind": "text"`, `null`, nil},
	{`"kind": "enum", "labels": ["x"]`, `"x"`, "x"},
	{`"kind": "uuid"`, `"00112233-4455-6677-8899-aabbccddeeff"`, "00112233-4455-6677-8899-aabbccddeeff"},
	{`"kind": "date"`, `"1969-12-31"`, time.Date(1969, 12, 31, 0, 0, 0, 0, time.UTC)},
	{`"kind": "date"`, `"infinity"`, "infinity"},
	{`"kind": "time"`, `"01:00:00.5"`, time.Hour + time.Second/2},
	{`"kind": "timestamp"`, `"1999-12-31T23:59:59.999999Z"`, time.Date(1999, 12, 31, 23, 59, 59, 999999000, time.UTC)},
	{`"kind": "json"`, `{"n":1.000}`, json.RawMessage(`{"n":1.000}`)},
	{`"kind": "bytes"`, `"\\x00ff"`, []byte{0, 0xff}},
	{`"kind": "array", "elem": {"kind": "int"}`, `[[1],[null]]`, []any{[]any{int64(1)}, []any{nil}}},
	{`"kind": "array", "elem": {"kind": "text"}`, `[]`, []any{}},
}

// sampleReplica shows one row, with a column for each sample.
func sampleReplica(t testing.TB) *Replica {
	var columns []string
	values := Values{}
	for i, s := range samples {
		columns = append(columns, fmt.Sprintf(`{"name": "c%d", "type": {%s}}`, i, s.column))
		values[fmt.Sprint("c", i)] = []byte(s.literal)
	}
	r, err := New(fmt.Appendf(nil, `{"tables": [{"id": 1, "name": "t", "key": [0], "columns": [%s]}]}`,
		strings.Join(columns, ",")))
	if err == nil {
		err = r.Try(nil, func(tx *Tx) error { return tx.Apply(protocol.Op{Insert: "t", Row: values}) })
	}
	if err != nil {
		t.Fatal(err)
	}
	return r
}

func allRows(t testing.TB, r *Replica) []Row {
	q, err := r.Compile([]byte(`{"from": "t", "order": [["c3", "asc"], ["c2", "asc"], ["c11", "asc"]]}`), nil, nil)
	if err != nil {
		t.Fatal(err)
	}
	return r.Answer(q, nil)
}

func TestValuesAreExact(t *testing.T) {
	got := allRows(t, sampleReplica(t))[0]
	var literals Values
	if text, err := json.Marshal(got); err != nil || json.Unmarshal(text, &literals) != nil {
		t.Fatal(err)
	}
	for i, column := range got.Columns() {
		if s := samples[i]; !reflect.DeepEqual(got.Get(column), s.want) || string(literals[column]) != s.literal {
			t.Errorf("%s came back as %#v and as %s", s.literal, got.Get(column), literals[column])
		}
	}
}

// FuzzRow gives the right digest, which a fuzzed frame hardly ever has, so that a row gets past the checks if it can.
func FuzzRow(f *testing.F) {
	sample := allRows(f, sampleReplica(f))[0].Bytes()
	f.Add(sample)
	f.Fuzz(func(t *testing.T, data []byte) {
		r := sampleReplica(t)
		patch := protocol.Patch{Puts: protocol.Items{}.Append(1, data), Digest: protocol.Hash(1, data)}
		if _, err := r.Apply(&patch); err != nil {
			return
		}
		got := allRows(t, r)[0]
		got.query.Table.Compare(got.query.Order, data, sample)
		for _, column := range got.Columns() {
			got.Get(column)
		}
		_, _ = got.MarshalJSON()
	})
}

func TestAColumnThatIsGoneKeepsItsCellsAndIsNeverShown(t *testing.T) {
	const schema = `{"tables": [{"id": 2, "name": "t", "key": [0], "columns": [
		{"name": "id", "type": {"kind": "int"}}, {"name": "%s", "type": {"kind": "text"}}]}]}`
	old, _ := New(fmt.Appendf(nil, schema, "secret"))
	narrowed, _ := New(fmt.Appendf(nil, schema, ""))
	cells := []byte("\x02\x01\x02x")
	patch := &protocol.Patch{Puts: protocol.Items{}.Append(2, cells), Digest: protocol.Hash(2, cells)}
	if _, err := old.Apply(patch); err != nil {
		t.Fatal(err)
	}
	narrowed.Inherit(old, new(protocol.Patch))
	q, _ := narrowed.Compile([]byte(`{"from": "t"}`), nil, nil)
	r := narrowed.Answer(q, nil)[0]
	if text, _ := r.MarshalJSON(); string(text) != `{"id":1}` || len(r.Columns()) != 1 || r.Get("") != (Absent{}) {
		t.Fatalf("it shows %s, with the columns %q", text, r.Columns())
	}
}
