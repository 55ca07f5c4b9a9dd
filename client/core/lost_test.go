package core

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/levada-sync/levada/protocol"
)

func TestAfterARestoreAWriteDoesNotReachTheIDOfALostRow(t *testing.T) {
	h := liveHarness(t)
	remove := func(id any) { h.write(fmt.Sprintf(`{"delete": "note", "row": {"id": %v}}`, id)) }
	h.write(newNote)
	h.patch(savedWith(1, "note", "3"), map[int64]string{3: "kept"})
	h.write(strings.ReplaceAll(newNote, temporary, "5000000000000002"))
	h.patch(savedWith(2, "note", "4"), map[int64]string{4: "lost"})
	remove(3)
	remove(4)
	h.crash()
	h.take()
	h.connect()
	restored := protocol.Errorf(protocol.LedgerBehind, "restored")
	restored.LostFrom = 2
	h.say(restored)
	h.crash()
	remove(`"4"`) // it still shows the old rows
	h.write(strings.ReplaceAll(newNote, temporary, "5000000000000003"))
	h.take()
	h.client = "c2"
	h.connect()
	h.patch(first(ledger(0)), map[int64]string{4: "new", 5: "new"})
	h.sentText(`"barrier":true`)
	remove(4) // the new row
	h.patch(ledger(5), nil)
	var got []error
	for _, outcome := range h.last.Settled {
		got = append(got, outcome.Err)
	}
	if want := []error{nil, ErrMissingID, ErrMissingID, nil, nil}; fmt.Sprint(got) != fmt.Sprint(want) {
		t.Fatalf("the outcomes are %v, want %v", got, want)
	}
}

func TestAfterARestoreAWriteReachesAnOlderRowWithAHigherID(t *testing.T) {
	h := liveHarness(t)
	h.write(newNote)
	h.patch(savedWith(1, "note", "4"), map[int64]string{4: "lost", 1000: "imported"})
	h.write(`{"delete": "note", "row": {"id": 1000}}`)
	h.crash()
	h.take()
	h.connect()
	restored := protocol.Errorf(protocol.LedgerBehind, "restored")
	restored.LostFrom = 1
	h.say(restored)
	h.crash()
	h.take()
	h.client = "c2"
	h.connect()
	h.patch(first(ledger(0)), map[int64]string{1000: "imported"})
	h.sentText(`"id":1000`)
}

func TestAWriteThatAnEarlierReleaseStoredGetsTheStoredRowsAsItsBasis(t *testing.T) {
	const state = `{"format": 1, "position": {"epoch": "e", "history": "h", "version": 7}, "last_ref": 1,
		"pending": [{"ref": 1, "ops": [{"delete": "note", "row": {"id": 4}}]}]}`
	c, err := Restore(testConfig(), time.Now(), []byte(state))
	if err != nil {
		t.Fatal(err)
	}
	if basis := c.writes.pending[0].Basis; basis != "h:7" {
		t.Errorf("its basis is %q", basis)
	}
}
