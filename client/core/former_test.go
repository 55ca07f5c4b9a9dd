package core

import (
	"fmt"
	"testing"

	"github.com/levada-sync/levada/protocol"
)

func TestAWriteIsHeldForJustAsLongAsTheLedgerIsShortOfItsIDsInsert(t *testing.T) {
	h := storedHarness(t)
	h.write(newNote)
	h.patch(savedWith(1, "note", "3"), map[int64]string{3: "kept"})
	h.write(forNote(1, newNote))
	h.patch(savedWith(2, "note", "4"), map[int64]string{4: "lost"})
	h.write(editNote)
	h.write(forNote(1, editNote))
	holds := func(want string) {
		t.Helper()
		var got []bool
		for _, w := range h.sentWrites() {
			got = append(got, w.Hold != "" && w.Ops == nil)
		}
		if fmt.Sprint(got) != want {
			t.Fatalf("the writes are held: %v, want %s", got, want)
		}
	}

	h.say(&protocol.Error{Code: protocol.LedgerBehind, LostFrom: 2})
	h.shows(1, "complete 1:a 2:b 3:see 3 4:lost")
	h.client = "c2"
	h.restart("g.1.a", ledger(0))
	holds("[false true]")
	h.patch(settling(protocol.WriteHeld, 2, 2), nil)
	h.retry(4)
	holds("[true]")

	h.former = map[string]uint64{"c1": 2} // the restore is undone
	if hello := h.reconnect(); fmt.Sprint(hello.Former) != "[c1]" {
		t.Fatalf("the hello asks about %v", hello.Former)
	}
	h.patch(first(ledger(2)), nil)
	holds("[false]")
}

func TestARetryKeepsTheBasisOfARealID(t *testing.T) {
	h := storedHarness(t)
	h.write(newNote)
	h.patch(savedWith(1, "note", "3"), nil)
	h.write(editNote)
	h.restart("g.1.b", settling(protocol.WriteHeld, 2, 2))
	if h.retry(2); fmt.Sprint(h.sentWrites()[0].Bases) != "[g.1.a:20]" {
		t.Errorf("it sent %+v", h.sentWrites()[0])
	}
}
