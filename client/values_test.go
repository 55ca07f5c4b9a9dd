package client

import "testing"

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
