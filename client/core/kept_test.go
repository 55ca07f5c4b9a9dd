package core

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/levada-sync/levada/protocol"
)

const deleteNote = `{"delete": "note", "row": {"id": 1}}`

// storedHarness is liveHarness for a client with storage, at version 10 of the line g.1.a.
func storedHarness(t *testing.T) *harness {
	h := newHarness(t)
	h.config.Stored, h.line = true, "g.1.a"
	h.open(allNotes)
	h.connect()
	h.patch(protocol.Patch{First: true, Reset: true, Queries: complete(1)}, map[int64]string{1: "a", 2: "b"})
	return h
}

// settling is a ledger that gives some ids one code.
func settling(code protocol.Code, last uint64, ids ...uint64) protocol.Patch {
	p := ledger(last, ids...)
	for i := range p.Ledger.Rejected {
		p.Ledger.Rejected[i].Code = code
	}
	return p
}

// forNote gives an operation on the first temporary id the one that is n further on.
func forNote(n uint64, op string) string {
	return strings.ReplaceAll(op, temporary, fmt.Sprint(leastTemporaryID+1+n))
}

// restart goes on from what was saved, as far as a first patch in a line.
func (h *harness) restart(line string, p protocol.Patch) {
	h.crash()
	h.take()
	h.line = line
	h.connect()
	h.patch(first(p), nil)
}

func (h *harness) sentWrites() (writes []*protocol.Write) {
	for _, m := range h.last.Send {
		if w, ok := m.(*protocol.Write); ok {
			writes = append(writes, w)
		}
	}
	return writes
}

// keeps checks the list, in which a question mark stands for MaybeSaved.
func (h *harness) keeps(want string) {
	h.t.Helper()
	var list []string
	for _, k := range h.Kept() {
		list = append(list, fmt.Sprint(k.Ref, ":", k.Reason.Code, map[bool]string{true: "?"}[k.MaybeSaved]))
	}
	if got := strings.Join(list, " "); got != want {
		h.t.Fatalf("it keeps %q, want %q", got, want)
	}
}

func (h *harness) retry(ref uint64) {
	h.t.Helper()
	if _, err := h.Retry(ref); err != nil {
		h.t.Fatal(err)
	}
	h.take()
}

func TestAHeldWriteIsKeptUntilItsRetryWhichHasItsOriginAndTodaysBasis(t *testing.T) {
	h := storedHarness(t)
	h.write(deleteNote)
	made := h.sentWrites()[0]
	h.write(`{"delete": "note", "row": {"id": 2}}`)
	e := h.patch(settling(protocol.WriteHeld, 2, 1), map[int64]string{2: ""})
	reason, _ := errors.AsType[*protocol.Error](e.Settled[0].Err)
	if err := e.Settled[0].Err; !errors.Is(err, ErrHeld) || !errors.Is(err, ErrUnknown) || reason.Code != protocol.WriteHeld ||
		e.Settled[1].Err != nil || !e.Kept {
		t.Fatalf("the effects are %+v", e)
	}
	h.shows(1, "complete 1:a")

	h.restart("g.1.b", ledger(2))
	h.keeps("1:held")
	h.retry(1)
	h.keeps("")
	h.shows(1, "complete")
	if w := h.sentWrites()[0]; w.ID != 3 || !w.Retry || w.Origin != made.Origin || w.Run != h.writes.launch || w.Run == made.Run ||
		w.Basis != "g.1.b:30" || made.Basis != "g.1.a:10" || w.Ops[0].Delete != "note" {
		t.Errorf("the write was %+v, and its retry is %+v", made, w)
	}
	if _, err := h.Retry(1); err != ErrNotKept {
		t.Errorf("a second retry gave %v", err)
	}
}

func TestTheRetryOfARejectedWriteIsANewWrite(t *testing.T) {
	h := storedHarness(t)
	h.write(deleteNote)
	made := h.sentWrites()[0]
	h.patch(ledger(1, 1), nil)
	h.restart("other.1.a", ledger(1))
	h.keeps("1:forbidden")
	h.retry(1)
	if w := h.sentWrites()[0]; w.Retry || w.Origin == made.Origin || w.Origin == "" {
		t.Errorf("the write was %+v, and its retry is %+v", made, w)
	}
}

func TestAWriteThatNeedsAHeldIDIsHeldAndReachesTheRowOnceBothAreRetried(t *testing.T) {
	h := storedHarness(t)
	h.write(newNote)
	h.write(editNote)
	h.patch(settling(protocol.WriteHeld, 1, 1), nil)
	h.shows(1, "complete 1:a 2:b")
	h.restart("g.1.a", ledger(1))
	h.write(editNote) // while the insert is on the list
	h.restart("g.1.a", ledger(1))
	if w := h.sentWrites(); len(w) != 2 || w[0].Hold == "" || w[1].Hold == "" || w[0].Ops != nil || w[0].Origin == "" {
		t.Fatalf("it sent %+v", w)
	}
	h.patch(settling(protocol.WriteHeld, 3, 2, 3), nil)

	h.retry(3) // out of order
	if w := h.sentWrites()[0]; w.Hold == "" || !w.Retry {
		t.Fatalf("it sent %+v", w)
	}
	h.patch(settling(protocol.WriteHeld, 4, 4), nil)
	h.keeps("1:held 2:held 4:held")

	h.retry(1)
	h.retry(2)
	h.sent("")
	h.patch(savedWith(5, "note", "7"), map[int64]string{7: "new"})
	h.sentText(`{"id":7,"text":"see 7"}`)
}

func TestAWriteThatNeedsTheIDOfADiscardedOneIsRejected(t *testing.T) {
	h := storedHarness(t)
	h.write(newNote)
	h.patch(settling(protocol.WriteHeld, 1, 1), nil)
	if err := h.Discard(1); err != nil || !h.take().Kept || h.Discard(1) != ErrNotKept {
		t.Fatal(err)
	}
	h.restart("g.1.a", ledger(1))
	h.write(editNote)
	h.patch(ledger(2), nil)
	h.keeps("2:missing_id")
}

func TestARealIDPassesOnTheBasisOfThePatchThatBroughtIt(t *testing.T) {
	h := storedHarness(t)
	for n := range uint64(3) {
		h.write(forNote(n, newNote))
	}
	h.write(forNote(0, editNote) + "," + forNote(1, editNote) + "," + forNote(2, editNote))
	h.patch(savedWith(1, "note", "3"), nil)
	h.patch(savedWith(2, "note", "4"), nil)
	h.restart("g.1.b", savedWith(3, "note", "5"))
	if w := h.sentWrites()[0]; w.Basis != "g.1.a:10" || fmt.Sprint(w.Bases) != "[g.1.a:30 g.1.b:40]" {
		t.Errorf("it sent %+v", w)
	}
	h.patch(ledger(4), nil)

	h.say(protocol.Errorf(protocol.LedgerBehind, "restored"))
	h.client = "c2"
	h.restart("g.1.c", ledger(0))
	h.write(editNote)
	if w := h.sentWrites()[0]; w.Basis != "g.1.c:60" || fmt.Sprint(w.Bases) != "[g.1.a:20]" {
		t.Errorf("after a restore it sent %+v", w)
	}
}

func TestOnlyAWriteOfThisRunTakesTheBasisOfTheFirstPatch(t *testing.T) {
	h := newHarness(t)
	h.config.Stored, h.line = true, "g.1.a"
	h.write(deleteNote)
	h.crash()
	h.write(deleteNote)
	if _, err := h.Barrier(); err != nil {
		t.Fatal(err)
	}
	if hello := h.connect(); !hello.Holds {
		t.Error("the hello does not say that it holds")
	}
	h.patch(protocol.Patch{First: true, Reset: true, Queries: complete(1)}, nil)
	h.restart("g.1.b", ledger(0))
	if w := h.sentWrites(); w[0].Basis != "" || w[0].Origin == "" || w[1].Basis != "g.1.a:10" || w[2].Basis+w[2].Origin != "" {
		t.Errorf("it sent %+v, %+v and %+v", w[0], w[1], w[2])
	}
}

func TestAfterAnExpiryASentWriteRunsAgainOnlyIfPostgresCanKnowIt(t *testing.T) {
	for _, stored := range []bool{true, false} {
		h := storedHarness(t)
		h.config.Stored = stored
		h.write(deleteNote)
		h.reconnect()
		h.write(deleteNote)
		if e := h.say(protocol.Errorf(protocol.ClientExpired, "away")); len(e.Settled) > 0 {
			t.Fatalf("it gave up %v", e.Settled)
		}
		h.client = "c2"
		h.connect()
		h.patch(first(ledger(0)), nil)
		if w := h.sentWrites(); len(w) != 2 || w[0].ID != 1 || (w[0].Hold == "") != stored || w[1].Hold != "" {
			t.Fatalf("with storage: %v; it sent %+v", stored, w)
		}
		h.patch(settling(protocol.WriteHeld, 2, 1), nil)
		h.keeps(map[bool]string{true: "1:held", false: "1:held?"}[stored])
	}
}

func TestAHeldWriteMayBeSavedOnceTheGenerationDiffers(t *testing.T) {
	h := storedHarness(t)
	h.write(deleteNote)
	h.patch(settling(protocol.WriteHeld, 1, 1), nil)
	h.keeps("1:held")
	h.line = "next.1.a"
	h.reconnect()
	if !h.patch(first(ledger(1)), nil).Kept {
		t.Error("the caller is not told")
	}
	h.keeps("1:held?")
	h.retry(1)
	h.patch(settling(protocol.WriteHeld, 2, 2), nil)
	h.keeps("2:held?")
}

func TestARetryThatPostgresCannotClearStaysOnTheListWithItsOrigin(t *testing.T) {
	h := storedHarness(t)
	h.write(deleteNote)
	origin := h.sentWrites()[0].Origin
	h.patch(settling(protocol.WriteHeld, 1, 1), nil)
	h.retry(1)
	h.patch(settling(protocol.Restored, 2, 2), nil)
	h.keeps("2:held?")
	if h.retry(2); h.sentWrites()[0].Origin != origin {
		t.Errorf("it sent %+v", h.sentWrites()[0])
	}
}

func TestARefusedRetrySaysNothingOfTheWritesBeforeIt(t *testing.T) {
	h := storedHarness(t)
	h.write(deleteNote)
	h.patch(settling(protocol.WriteHeld, 1, 1), nil)
	h.write(deleteNote)
	h.retry(1)
	if s := h.patch(settling(protocol.Restored, 3, 3), nil).Settled; len(s) != 2 || s[0].Err != nil {
		t.Errorf("the outcomes are %v", s)
	}
}

func TestHeldWritesFillTheQueueAndOnlyRejectedOnesAreDropped(t *testing.T) {
	h := liveHarness(t)
	fill := func(n int) {
		for range n {
			if _, err := h.Mutate("m", []byte("0")); err != nil {
				t.Fatal(err)
			}
		}
		h.take()
	}
	settle := func(code protocol.Code) {
		for h.Status().Pending > 0 {
			var ids []uint64
			for i := range min(h.Status().Pending, protocol.MaxPendingWrites) {
				ids = append(ids, h.writes.settled+1+uint64(i))
			}
			h.patch(settling(code, ids[len(ids)-1], ids...), nil)
		}
	}
	fill(1)
	settle(protocol.WriteHeld)
	for _, n := range []int{10, MaxRejectedWrites - 5} {
		fill(n)
		settle(protocol.Forbidden)
	}
	if list := h.Kept(); len(list) != 1+MaxRejectedWrites || list[0].Ref != 1 || list[1].Ref != 7 {
		t.Fatalf("it keeps %d writes, from %+v", len(list), list[:2])
	}
	fill(MaxPendingWrites - 1)
	settle(protocol.WriteHeld)
	_, wrote := h.Mutate("m", nil)
	if _, retried := h.Retry(7); wrote != ErrTooManyWrites || retried != ErrTooManyWrites || h.Status().Held != MaxPendingWrites {
		t.Errorf("with %d held, a write gave %v and the retry of a rejected one %v", h.Status().Held, wrote, retried)
	}
	h.retry(1)
}

func TestAFailedRetryKeepsItsPlace(t *testing.T) {
	h := storedHarness(t)
	h.write(deleteNote)
	h.write(deleteNote)
	h.patch(settling(protocol.Forbidden, 2, 1, 2), nil)
	h.retry(1)
	h.restart("g.1.a", settling(protocol.Forbidden, 3, 3))
	h.keeps("3:forbidden 2:forbidden")
	h.retry(3)
	h.patch(settling(protocol.Forbidden, 4, 4), nil)
	h.restart("g.1.a", ledger(4))
	h.keeps("4:forbidden 2:forbidden")
}

func TestKeptWritesNeverPassToAnotherUser(t *testing.T) {
	for code, stops := range map[protocol.Code]bool{protocol.WriteHeld: true, protocol.Forbidden: false} {
		h := storedHarness(t)
		h.write(deleteNote)
		h.patch(settling(code, 1, 1), nil)
		config := testConfig()
		c, _ := Restore(config, h.now, h.disk)
		if c.SetToken(h.now, jwt(`{"sub": 2}`)); (c.Status().Stopped != nil) != stops || !stops && len(c.Kept()) > 0 {
			t.Errorf("%s: with another's token it keeps %v, and has stopped with %v", code, c.Kept(), c.Status().Stopped)
		}
		if _, err := c.Retry(1); err == nil {
			t.Errorf("%s: another user could retry it", code)
		}
		config.User = "2"
		if c, err := Restore(config, h.now, h.disk); (err != nil) != stops || !stops && len(c.Kept()) > 0 {
			t.Errorf("%s: as another user it was restored with the error %v", code, err)
		}
	}
}

func TestAHeldWriteIsReportedAsSuchAfterACrash(t *testing.T) {
	h := storedHarness(t)
	h.write(deleteNote)
	c, err := Restore(testConfig(), h.now, h.SaveUntold(h.patch(settling(protocol.WriteHeld, 1, 1), nil).Settled))
	if err != nil {
		t.Fatal(err)
	}
	if err := c.Take().Settled[0].Err; !errors.Is(err, ErrHeld) {
		t.Errorf("the outcome is %v", err)
	}
}

func TestABackupAsksOnceWhetherAWriteWhoseEntryIsGoneWasHeld(t *testing.T) {
	h := storedHarness(t)
	for range 3 {
		h.write(deleteNote)
	}
	dropped := func(last, id uint64) protocol.Patch {
		return protocol.Patch{Ledger: &protocol.Ledger{Last: last, Rejected: []protocol.Rejection{{ID: id, Code: protocol.Restored}}}}
	}
	h.restart("g.1.a", dropped(3, 2))
	h.settled("[{3 c1 3 <nil>}]")
	if w := h.sentWrites(); len(w) != 2 || w[0].Hold == "" || w[0].Ops != nil || w[0].Retry || w[0].Run != h.writes.launch {
		t.Fatalf("it sent %+v", w)
	}
	p := dropped(5, 4)
	p.Ledger.Rejected = append(p.Ledger.Rejected, protocol.Rejection{ID: 5, Code: protocol.WriteHeld})
	if s := h.patch(p, nil).Settled; len(s) != 2 || !errors.Is(s[0].Err, ErrUnknown) || errors.Is(s[0].Err, ErrHeld) {
		t.Errorf("the outcomes are %v", s)
	}
	h.keeps("2:held")
}

func TestAHeldWriteMayBeSavedOnceAWelcomeTellsOfAnotherTry(t *testing.T) {
	h := storedHarness(t)
	run := h.writes.launch
	h.write(deleteNote)
	h.write(deleteNote)
	h.patch(settling(protocol.WriteHeld, 2, 1, 2), nil)
	if hello := h.reconnect(); fmt.Sprint(hello.HeldRuns) != "["+run+"]" {
		t.Errorf("the hello asks about %v", hello.HeldRuns)
	}
	h.writes.hearOfTries(protocol.Tried{run: {{2, 9}}})
	h.take()
	h.crashToParts()
	h.keeps("1:held 2:held?")
}
