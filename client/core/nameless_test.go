package core

import (
	"slices"
	"testing"
)

// writeNameless queues an edit as an earlier release stored it, and returns its name.
func (h *harness) writeNameless(id string) string {
	h.write(`{"update": "note", "row": {"id": ` + id + `, "text": "x"}}, {"expect": "note", "row": {"id": ` + id + `, "text": "a"}}`)
	w := h.writes.revise(len(h.writes.pending) - 1)
	w.As = ""
	h.disk = h.Save()
	return w.Origin
}

func TestANamelessEditFollowsEarlierRunsAndItsRetryNamesTheirWrites(t *testing.T) {
	h := storedHarness(t)
	run := h.writes.launch
	first := h.writeNameless("1")
	h.writeNameless("2")
	h.crash()
	second := h.writeNameless("1")

	h.restart("g.1.a", ledger(0))
	if sent := h.sentWrites()[2]; !slices.Equal(sent.Follows, []string{run}) || sent.As != "" || len(sent.Ops) != 2 {
		t.Errorf("the first try is %+v", sent)
	}
	h.patch(ledger(3, 1, 3), nil)
	if err := h.Discard(1); err != nil {
		t.Fatal(err)
	}
	h.take()
	h.restart("g.1.a", ledger(3))
	h.retry(3)
	if sent := h.sentWrites()[0]; sent.As != second || len(sent.Ops) != 4 || !slices.Equal(sent.Ops[2].After, []string{first}) {
		t.Errorf("the retry is %+v", sent)
	}
}
