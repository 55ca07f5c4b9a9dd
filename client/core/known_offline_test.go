//go:build knownbugs

package core

import "testing"

func TestASecondOpeningOfACompleteQueryIsCompleteOffline(t *testing.T) {
	h := liveHarness(t)
	h.Disconnected(h.now, h.last.Socket, errBroken)
	second := h.open(allNotes)
	h.take()
	if h.shows(1, "complete 1:a 2:b"); h.results[second].State != Complete {
		t.Errorf("the same query, opened again, is %v", h.results[second].State)
	}
}

func TestAWriteIsShownBeforeTheFirstSync(t *testing.T) {
	h := newHarness(t)
	notes := h.open(allNotes)
	if h.write(`{"insert": "note", "row": {"id": 1, "text": "a"}}`); len(h.results[notes].Rows) != 1 {
		t.Error("the pending write is not shown")
	}
}
