package core

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"

	"github.com/levada-sync/levada/protocol"
)

func TestATemporaryIDThatNoInsertMakesIsNeverSent(t *testing.T) {
	h := liveHarness(t)
	shown, unused := h.writes.ids.Draw(), h.writes.ids.Draw()
	guess := protocol.Op{Insert: "note", Row: map[string]json.RawMessage{"id": fmt.Append(nil, shown), "text": []byte(`"new"`)}}
	if _, err := h.Mutate("create", []byte(`{}`), guess); err != nil {
		t.Fatal(err)
	}
	h.take()
	h.sentText(`"mutator":"create"`)
	h.write(fmt.Sprintf(`{"update": "note", "row": {"id": 1, "text": "see %d"}}`, unused))
	h.sentText(`"barrier":true`)

	h.crash()
	h.write(fmt.Sprintf(`{"update": "note", "row": {"id": 1, "text": "see %d"}}`, shown))
	h.shows(1, fmt.Sprintf("partial 1:a 2:b %d:new", shown))
	h.connect()
	got := h.patch(first(ledger(2)), nil).Settled
	if got = append(got, h.patch(ledger(3), nil).Settled...); len(got) != 3 || got[0].Err != nil || got[1].Err != ErrMissingID || got[2].Err != ErrMissingID {
		t.Errorf("the outcomes are %v", got)
	}
}

func TestNewRowsSortInTheirOrderWhoeverMakesThemAndAcrossRestarts(t *testing.T) {
	h := liveHarness(t)
	var ids []int64
	for launch := range 20 {
		config := testConfig()
		config.IDs = NewTemporaryIDs(config.Rand.Uint64() * uint64(launch+1))
		config.Mutators["create"] = func(tx *Guess, _ json.RawMessage) error {
			id, err := insertNew(tx, "note", "a")
			if !slices.Contains(ids, id) {
				ids = append(ids, id)
			}
			return err
		}
		var err error
		if h.Core, err = Restore(config, h.now, h.Save()); err == nil {
			_, err = h.Mutate("create", nil)
		}
		if err != nil {
			t.Fatal(err)
		}
		ids = append(ids, config.IDs.Draw())
		h.write(fmt.Sprintf(`{"insert": "note", "serial": "id", "row": {"id": %d}}`, ids[len(ids)-1]))
	}
	if len(ids) != 40 || !slices.IsSorted(ids) {
		t.Errorf("the ids are %v", ids)
	}
}
