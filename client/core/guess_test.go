package core

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/levada-sync/levada/protocol"
)

// insertNew shows a new row whose title is its label.
func insertNew(tx *Guess, table, label string) (int64, error) {
	title, _ := json.Marshal(label)
	return tx.InsertNew(protocol.Op{Insert: table, Serial: "id", Row: map[string]json.RawMessage{"title": title}}, label)
}

func TestALabelThatIsRepeatedOrTooLongIsRefused(t *testing.T) {
	h := liveHarness(t)
	var refused []bool
	h.config.Mutators["create"] = func(tx *Guess, _ json.RawMessage) error {
		for _, row := range [][2]string{{"task", "a"}, {"step", "a"}, {"task", "a"}, {"task", strings.Repeat("é", 200)}, {"task", strings.Repeat("é", 201)}} {
			_, err := insertNew(tx, row[0], row[1])
			refused = append(refused, err != nil)
		}
		return nil
	}
	if _, err := h.Mutate("create", nil); err != nil || !slices.Equal(refused, []bool{false, false, true, false, true}) {
		t.Errorf("these were refused: %v; %v", refused, err)
	}
}

func TestALabelMayHaveTemporaryIDs(t *testing.T) {
	for _, saved := range []bool{true, false} {
		h := liveHarness(t)
		bill, children := "5000000000000001", []int64{}
		h.config.Mutators["pay"] = func(tx *Guess, _ json.RawMessage) error {
			parent, _ := insertNew(tx, "task", "bill "+bill)
			child, err := insertNew(tx, "step", fmt.Sprint(parent, ":x"))
			children = append(children, child)
			return err
		}
		h.write(`{"insert": "note", "serial": "id", "row": {"id": ` + bill + `, "text": "bill"}}`)
		if _, err := h.Mutate("pay", nil); err != nil {
			t.Fatal(err)
		}
		if h.take(); h.writes.sentHere != 1 {
			t.Fatal("the mutator did not wait for the id in its label")
		}
		settling, want := ledger(1, 1), `{"read":"`
		if saved {
			settling, bill, want = savedWith(1, "note", "3"), "3", `"3"`
		}
		h.patch(settling, nil)
		got := string(h.writes.message(&h.writes.pending[0]).Guessed)
		if h.writes.sentHere != 1 || !strings.HasPrefix(got, `[["task",["bill ",`+want) || !strings.HasSuffix(got, `["step",[0,":x"]]]`) {
			t.Errorf("the bill is saved: %v; the mutator is sent with %q", saved, got)
		}
		if len(children) < 2 || len(slices.Compact(children)) != 1 {
			t.Errorf("the bill is saved: %v; a row had the ids %v", saved, children)
		}
	}
}

func TestARowThatWasStoredWithoutALabelKeepsItsIDOnlyWhileAllItsValuesAreEqual(t *testing.T) {
	h, long := liveHarness(t), strings.Repeat("é", 13)
	titles, ids := []string{"a", long}, map[string]int64{}
	h.config.Mutators["create"] = func(tx *Guess, _ json.RawMessage) (err error) {
		for _, title := range titles {
			ids[title], err = insertNew(tx, "task", title)
		}
		return err
	}
	if _, err := h.Mutate("create", nil); err != nil {
		t.Fatal(err)
	}
	h.writes.pending[0].Guessed = []byte(`[{"table":"task","values":{"title":"a"}},{"table":"task","values":{"title":"#1l4zrwx 26"},"firm":[]}]`)
	first := maps.Clone(ids)
	titles = []string{long, "b"}
	h.patch(protocol.Patch{}, map[int64]string{1: "replayed"})
	if ids[long] != first[long] || ids["b"] <= first[long] {
		t.Errorf("the ids %v became %v", first, ids)
	}
}

func TestATemporaryIDStaysWithItsRowWhenAReplayInsertsInAnotherOrder(t *testing.T) {
	h := liveHarness(t)
	titles, ids := []string{"junk", "precious"}, map[string]int64{}
	h.config.Mutators["create"] = func(tx *Guess, _ json.RawMessage) error {
		for _, title := range titles {
			ids[title], _ = insertNew(tx, "task", title)
		}
		return nil
	}
	if _, err := h.Mutate("create", nil); err != nil {
		t.Fatal(err)
	}
	junk, precious := ids["junk"], ids["precious"]
	titles = []string{"new", "precious", "junk"}
	h.patch(protocol.Patch{}, map[int64]string{1: "replayed"})
	if ids["junk"] != junk || ids["precious"] != precious || ids["new"] <= precious {
		t.Errorf("the ids %d and %d became %v", junk, precious, ids)
	}
	settling := savedWith(1, "task", "3")
	settling.Ledger.Results[0].Message = `{"ids": [["task", null], ["task", "3"], ["task", "2", false]]}`
	h.patch(settling, nil)
	if got := h.last.Settled[0].IDs; len(got) != 1 || got[precious] != 3 {
		t.Errorf("the real ids are %v", got)
	}
}

func TestARowThatOnlyAReplayShowsGetsNoRealIDAfterAFailedGuess(t *testing.T) {
	h, failure := liveHarness(t), errBroken
	h.config.Mutators["create"] = func(tx *Guess, _ json.RawMessage) error {
		_, _ = insertNew(tx, "note", "")
		return failure
	}
	if _, err := h.Mutate("create", nil); err != nil {
		t.Fatal(err)
	}
	h.take()
	h.sentText(`"guessed":[]`)
	failure = nil
	h.patch(protocol.Patch{}, map[int64]string{1: "replayed"})
	if got := h.patch(savedWith(1, "note", "3"), nil).Settled[0].IDs; len(got) > 0 {
		t.Errorf("the real ids are %v", got)
	}
}
