//go:build knownbugs

package core

import "testing"

func TestAWriteIsShownBeforeTheFirstSync(t *testing.T) {
	h := newHarness(t)
	notes := h.open(allNotes)
	if h.write(`{"insert": "note", "row": {"id": 1, "text": "a"}}`); len(h.results[notes].Rows) != 1 {
		t.Error("the pending write is not shown")
	}
}
