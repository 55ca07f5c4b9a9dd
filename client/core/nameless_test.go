package core

import (
	"encoding/json"
	"slices"
	"testing"

	"github.com/levada-sync/levada/protocol"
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

func TestAnIDThatAnEarlierReleaseDrewForAGuessIsNeverSent(t *testing.T) {
	for known, wantDoomed := range map[string]bool{"nowhere": true, "in the arguments": false, "in a row": false} {
		h := storedHarness(t)
		args := map[bool]string{true: temporary, false: "{}"}[known == "in the arguments"]
		if known == "in a row" {
			h.patch(protocol.Patch{}, map[int64]string{2: "of " + temporary})
		}
		guess := protocol.Op{Insert: "note", Row: map[string]json.RawMessage{"id": []byte(temporary)}}
		if _, err := h.Mutate("create", []byte(args), guess); err != nil {
			t.Fatal(err)
		}
		h.writes.revise(0).As = ""
		h.take()
		h.crash()
		if h.write(editNote); h.writes.pending[1].Doomed != wantDoomed {
			t.Errorf("with its key %s, the edit is doomed: %v", known, !wantDoomed)
		}
	}
}
