package replica

import (
	"encoding/json"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/levada-sync/levada/protocol"
)

func TestAColumnThatANewRowLeavesOutIsAbsentUntilItIsGiven(t *testing.T) {
	r, err := New([]byte(`{"tables": [{"id": 1, "name": "t", "key": [0], "columns": [
		{"name": "id", "type": {"kind": "int", "name": "int4"}}, {"name": "due", "type": {"kind": "text"}, "nullable": true}]}]}`))
	if err != nil {
		t.Fatal(err)
	}
	compile := func(text string) *Query {
		q, err := r.Compile([]byte(text), nil, nil)
		if err != nil {
			t.Fatal(err)
		}
		return q
	}
	list, groups := compile(`{"from": "t"}`), compile(`{"from": "t", "aggregate": ["count"], "group": ["due"]}`)
	write := func(text string, failure error) {
		var op protocol.Op
		if err := json.Unmarshal([]byte(text), &op); err != nil {
			t.Fatal(err)
		}
		if err := r.Try(nil, func(tx *Tx) error { return errors.Join(tx.Apply(op), failure) }); !errors.Is(err, failure) {
			t.Fatal(err)
		}
	}
	var shown []Row
	expect := func(want string, due any) {
		t.Helper()
		if rows := r.Answer(list, shown); r.Affects(list) && !Equal(rows, shown) { // as a client decides what to show
			shown = rows
		}
		r.Forget()
		got, _ := json.Marshal(append(r.Answer(groups, nil), shown...))
		if string(got) != want || shown[0].Get("due") != due || shown[0].Has("due") != (due == nil) {
			t.Fatalf("it shows %s, whose due is %v; want %s and %v", got, shown[0].Get("due"), want, due)
		}
	}
	const absent, null = `[{"id":1}]`, `[{"due":null,"count":1},{"id":1,"due":null}]`
	for _, verb := range []string{"insert", "upsert"} {
		r.Rewind()
		write(`{"`+verb+`": "t", "row": {"id": 1}}`, nil)
		expect(absent, Absent{})
		write(`{"update": "t", "row": {"id": 1, "due": null}}`, errors.New("the mutator failed"))
		expect(absent, Absent{})
		write(`{"update": "t", "row": {"id": 1, "due": null}}`, nil)
		expect(null, nil)
	}
}

func TestAGeneratedColumnIsAbsentWhileAChangeOfItsSourceIsPending(t *testing.T) {
	const number = `"type": {"kind": "int", "name": "int4"}`
	r, err := New([]byte(`{"tables": [{"id": 1, "name": "t", "key": [0], "columns": [{"name": "id", ` + number + `},
		{"name": "price", ` + number + `}, {"name": "total", "sources": ["price"], ` + number + `}]}]}`))
	if err != nil {
		t.Fatal(err)
	}
	saved := []byte{2, 1, 2, 5, 2, 10}
	patch := protocol.Patch{Digest: protocol.Hash(1, saved)}
	patch.Puts = patch.Puts.Append(1, saved)
	_, err = r.Apply(&patch)
	list, refusal := r.Compile([]byte(`{"from": "t"}`), nil, nil)
	if err = errors.Join(err, refusal); err != nil {
		t.Fatal(err)
	}
	for _, step := range [][2]string{{"5", `[{"id":1,"price":5,"total":10}]`}, {"6", `[{"id":1,"price":6}]`}} {
		whole := Values{"id": []byte("1"), "price": []byte(step[0]), "total": []byte("10")}
		err := r.Try(nil, func(tx *Tx) error { return tx.Apply(protocol.Op{Update: "t", Row: whole}) })
		if got, _ := json.Marshal(r.Answer(list, nil)); err != nil || string(got) != step[1] {
			t.Errorf("it shows %s, with the error %v; want %s", got, err, step[1])
		}
	}
}

func TestANewRowIsFilteredByItsDefaults(t *testing.T) {
	r, err := New([]byte(`{"tables": [{"id": 1, "name": "t", "key": [0], "columns": [
		{"name": "id", "type": {"kind": "int", "name": "int4"}},
		{"name": "done", "type": {"kind": "bool", "name": "bool"}, "default": {"value": false}},
		{"name": "at", "type": {"kind": "timestamp", "name": "timestamptz"}, "default": true},
		{"name": "parent", "type": {"kind": "int", "name": "int4"}, "default": true}]}]}`))
	if err == nil {
		err = r.Try(nil, func(tx *Tx) error {
			tx.Now = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
			return tx.Apply(protocol.Op{Insert: "t", Row: Values{"id": []byte("0")}})
		})
	}
	if err != nil {
		t.Fatal(err)
	}
	for _, c := range [][2]string{
		{`"where": ["done", "=", false]`, `[{"id":0}]`},
		{`"where": ["done", "is", null]`, `null`},
		{`"where": ["at", ">", "2026-01-01T00:00:00Z"]`, `[{"id":0}]`},
		{`"aggregate": ["count"], "group": ["done"]`, `[{"done":false,"count":1}]`},
		{`"aggregate": ["min", "parent"]`, `[{"min":null}]`},
		{`"related": {"up": {"from": "t", "on": {"id": "parent"}}}`, `[{"id":0,"up":[]}]`},
		{`"related": {"down": {"from": "t", "on": {"parent": "id"}}}`, `[{"id":0,"down":[]}]`},
	} {
		q, err := r.Compile([]byte(`{"from": "t", `+c[0]+`}`), nil, nil)
		if err != nil {
			t.Fatal(err)
		}
		if got, _ := json.Marshal(r.Answer(q, nil)); string(got) != c[1] {
			t.Errorf("%s gives %s, want %s", c[0], got, c[1])
		}
	}
}

func TestATimeWithNoOffsetIsAbsentWhileItsWriteIsPending(t *testing.T) {
	r, err := New([]byte(`{"tables": [{"id": 1, "name": "t", "key": [0], "columns": [
		{"name": "id", "type": {"kind": "int", "name": "int4"}}, {"name": "at", "type": {"kind": "timestamp", "name": "timestamptz"}}]}]}`))
	if err != nil {
		t.Fatal(err)
	}
	for i, offset := range []string{"", "Z", ""} {
		at := fmt.Sprintf("202%d-02-01T09:00:00", i)
		list, _ := r.Compile([]byte(`{"from": "t", "where": ["at", "=", "`+at+`Z"]}`), nil, nil)
		op := protocol.Op{Upsert: "t", Row: Values{"id": []byte("1"), "at": []byte(`"` + at + offset + `"`)}}
		if err := r.Try(nil, func(tx *Tx) error { return tx.Apply(op) }); err != nil {
			t.Fatal(err)
		}
		if shown := r.Answer(list, nil)[0]; shown.Has("at") != (offset != "") {
			t.Errorf("with the offset %q it shows %v", offset, shown.Get("at"))
		}
	}
}

func TestTheDefaultsOfAnUpsertedRowCountInNoAggregate(t *testing.T) {
	r, err := New([]byte(`{"tables": [{"id": 1, "name": "t", "key": [0], "columns": [{"name": "id", "type": {"kind": "int", "name": "int4"}},
		{"name": "n", "type": {"kind": "int", "name": "int4"}, "default": {"value": 100}}]}]}`))
	if err != nil {
		t.Fatal(err)
	}
	most, _ := r.Compile([]byte(`{"from": "t", "aggregate": ["max", "n"]}`), nil, nil)
	err = r.Try(nil, func(tx *Tx) error { return tx.Apply(protocol.Op{Upsert: "t", Row: Values{"id": []byte("1")}}) })
	if got := r.Answer(most, nil)[0].Get("max"); got != nil || err != nil {
		t.Errorf("the greatest is %v, with the error %v", got, err)
	}
}
