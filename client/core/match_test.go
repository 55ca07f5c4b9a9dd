package core

import (
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strconv"
	"testing"

	"github.com/levada-sync/levada/protocol"
)

func TestRowsAreMatchedAsTheTypeScriptClientMatchesThem(t *testing.T) {
	var cases []struct {
		Name    string
		Guessed []protocol.GuessedRow
		Made    []map[string]string
		Want    []int
	}
	if text, err := os.ReadFile("../../testdata/matches.json"); err != nil || json.Unmarshal(text, &cases) != nil {
		t.Fatal("the cases cannot be read", err)
	}
	for _, c := range cases {
		var made []madeRow
		for i, values := range c.Made {
			made = append(made, madeRow{"t", strconv.Itoa(i), values})
		}
		got := slices.Repeat([]int{-1}, len(c.Guessed))
		for guess, row := range matchRows(c.Guessed, made) {
			got[guess] = row
		}
		if !slices.Equal(got, c.Want) {
			t.Errorf("%s: %v", c.Name, got)
		}
	}
	if got := brief([]byte(`"ééééééééééééé"`)); got != "#1l4zrwx 26" {
		t.Errorf("a long value becomes %q", got)
	}
}

func TestATemporaryIDStaysWithItsRowWhenAReplayInsertsInAnotherOrder(t *testing.T) {
	h := liveHarness(t)
	titles, ids := []string{"junk", "precious"}, map[string]int64{}
	h.config.Mutators["create"] = func(tx *Guess, _ json.RawMessage) error {
		for _, title := range titles {
			ids[title] = tx.NewID("task")
			values := map[string]json.RawMessage{"id": fmt.Append(nil, ids[title]), "title": fmt.Appendf(nil, "%q", title)}
			if err := tx.Apply(protocol.Op{Insert: "task", Serial: "id", Row: values}); err != nil {
				return err
			}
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
		tx.NewID("note")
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
