package client

import (
	"strings"
	"testing"
	"time"
)

func TestANilSliceIsWrittenAsNull(t *testing.T) {
	got, unsure, err := Values{
		"bytes": []byte(nil), "list": []any(nil), "no bytes": []byte{}, "empty": []any{}, "inside": []any{[]byte(nil)},
	}.written()
	if err != nil || unsure != nil {
		t.Fatal(unsure, err)
	}
	for name, want := range map[string]string{
		"bytes": `null`, "list": `null`, "no bytes": `"\\x"`, "empty": `[]`, "inside": `[null]`,
	} {
		if string(got[name]) != want {
			t.Errorf("%s is written as %s, want %s", name, got[name], want)
		}
	}
}

func TestANilListAsAParamIsEmpty(t *testing.T) {
	if got, err := (Values{"ids": []any(nil)}).literals(); err != nil || string(got["ids"]) != `[]` {
		t.Errorf("it is %s, with the error %v", got["ids"], err)
	}
}

func TestAnAbsentValueIsLeftOutOrRefused(t *testing.T) {
	row := Values{"note": nil, "due": Absent}
	if got, _, err := row.written(); err != nil || len(got) != 1 || string(got["note"]) != "null" {
		t.Errorf("a write has %s, with the error %v", got, err)
	}
	if got, err := encodeArgs([]any{row}); err != nil || string(got) != `[{"note":null}]` {
		t.Errorf("arguments have %s, with the error %v", got, err)
	}
	if got, err := encodeArgs(struct{ Due any }{Absent}); err == nil {
		t.Errorf("a struct has %s", got)
	}
	if got, err := row.literals(); err == nil {
		t.Errorf("params have %s", got)
	}
}

func TestATimeKeepsItsInstantThoughItsOffsetHasSeconds(t *testing.T) {
	noon := time.Date(1905, 6, 21, 12, 0, 0, 0, time.FixedZone("Paris", 9*60+21))
	for _, value := range []any{noon, &noon, []time.Time{noon}, []any{noon, nil}, struct{ At time.Time }{noon}, map[string]any{"at": noon}} {
		written, _, _ := Values{"v": value}.written()
		params, _ := Values{"v": value}.literals()
		args, _ := encodeArgs(value)
		for _, text := range [][]byte{written["v"], params["v"], args} {
			if !strings.Contains(string(text), "1905-06-21T11:50:39Z") {
				t.Errorf("%T is sent as %s", value, text)
			}
		}
	}
}

func TestANegativeDurationHasOneSign(t *testing.T) {
	if got := literal(-90*time.Minute - time.Millisecond); got != "-01:30:00.001000" {
		t.Error(got)
	}
}
