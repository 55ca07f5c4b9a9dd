package core

import (
	"slices"
	"testing"
)

func TestAWriteNamesTheColumnsThatRepeatWhatWasSynced(t *testing.T) {
	h := storedHarness(t)
	for _, c := range []struct {
		op   string
		same []string
	}{
		{`{"update": "note", "row": {"id": 1, "text": "a"}}`, []string{"text"}},
		{`{"upsert": "note", "row": {"id": 2, "text": "b"}}`, []string{"text"}},
		{`{"update": "note", "row": {"id": 1, "text": "mine"}}`, nil},
		{`{"update": "note", "row": {"id": 1, "text": "mine"}}`, nil}, // only a pending write has that value
		{`{"update": "note", "row": {"id": 3, "text": null}}`, nil},
	} {
		h.write(c.op)
		if got := h.sentWrites()[0].Ops[0].Same; !slices.Equal(got, c.same) {
			t.Errorf("%s names %q, want %q", c.op, got, c.same)
		}
	}
}
