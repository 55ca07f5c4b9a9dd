package core

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/levada-sync/levada/client/replica"
	"github.com/levada-sync/levada/protocol"
)

func ledger(last uint64, rejected ...uint64) protocol.Patch {
	l := &protocol.Ledger{Last: last}
	for _, id := range rejected {
		l.Rejected = append(l.Rejected, protocol.Rejection{ID: id, Code: protocol.Forbidden, Message: "no"})
	}
	return protocol.Patch{Ledger: l}
}

func first(p protocol.Patch) protocol.Patch {
	p.First, p.Queries = true, complete(1)
	return p
}

func (h *harness) settled(want string) {
	h.t.Helper()
	var list []string
	for _, o := range h.last.Settled {
		list = append(list, fmt.Sprintf("{%d %s %d %v}", o.Ref, o.Client, o.ID, o.Err))
	}
	if got := fmt.Sprint(list); got != want {
		h.t.Fatalf("settled %s, want %s", got, want)
	}
}

func TestWritesAreRebasedAndSettled(t *testing.T) {
	h := liveHarness(t)
	h.write(`{"update": "note", "row": {"id": 1, "text": "mine"}},
		{"update": "note", "row": {"id": 3, "text": "late"}}`)
	h.sent("write 1 settled 0")
	h.write(`{"delete": "note", "row": {"id": 2}}, {"upsert": "note", "row": {"id": 4}}`)
	h.shows(1, "complete 1:mine 4:<absent>")

	h.patch(protocol.Patch{}, map[int64]string{1: "theirs", 2: "b2", 3: "c"})
	h.shows(1, "complete 1:mine 3:late 4:<absent>")

	if e := h.patch(ledger(1), map[int64]string{1: "mine", 3: "late"}); len(e.Changed) > 0 {
		t.Fatal("a write that was guessed right flickered when it was saved")
	}
	h.settled("[{1 c1 1 <nil>}]")
	h.patch(ledger(2, 2), nil)
	h.settled("[{2 c1 2 forbidden: no}]")
	h.shows(1, "complete 1:mine 2:b2 3:late")

	h.patch(ledger(2, 2), nil)
	h.settled("[]")
	h.write(`{"delete": "note", "row": {"id": 1}}, {"insert": "note", "row": {"id": 2}}`)
	h.sent("write 3 settled 2")
	h.shows(1, "complete 1:mine 2:b2 3:late") // its insert fails, so its delete is not shown either
}

func TestCrashLosesNoWriteAndRevivesNone(t *testing.T) {
	h := newHarness(t)
	h.open(allNotes)
	h.write(`{"insert": "note", "row": {"id": 5, "text": "offline"}}`)
	h.connect()
	h.sent("")
	h.crash()
	if hello := h.connect(); hello.Client != "c1" {
		t.Fatal("the client id was not stored with the welcome")
	}
	p := first(ledger(0))
	p.Reset = true
	h.patch(p, map[int64]string{1: "a"})
	h.sent("write 1 settled 0")
	h.write(`{"insert": "note", "row": {"id": 6, "text": "next"}}`)

	h.crash()
	h.connect()
	h.shows(1, "partial 1:a 5:offline 6:next")
	h.patch(first(ledger(1, 1)), nil)
	h.settled("[{1 c1 1 forbidden: no}]")
	h.sent("write 2 settled 1")

	h.crash()
	h.take()
	h.shows(1, "partial 1:a 6:next")
}

func TestDamagedRowsCostOnlyAResync(t *testing.T) {
	h := liveHarness(t)
	h.write(`{"delete": "note", "row": {"id": 1}}`)
	h.disk = bytes.Replace(h.disk, []byte(`"rows":"AQQCAQJh`), []byte(`"rows":"AQQCAQJi`), 1)
	h.crash()
	if hello := h.connect(); hello.Content != nil || h.Status().Pending != 1 {
		t.Fatalf("%+v %+v", hello, h.Status())
	}
}

func TestWritesAreBounded(t *testing.T) {
	h := liveHarness(t)
	huge := json.RawMessage(`"` + strings.Repeat("x", protocol.MaxWriteBytes) + `"`)
	if _, err := h.Mutate("m", huge); err == nil {
		t.Fatal("it took a write that no node would read")
	}
	for range MaxPendingWrites {
		if _, err := h.Mutate("m", []byte("0")); err != nil {
			t.Fatal(err)
		}
	}
	if _, err := h.Mutate("m", nil); !errors.Is(err, ErrTooManyWrites) {
		t.Fatal(err)
	}
	if sent := len(h.take().Send); sent != protocol.MaxPendingWrites {
		t.Fatalf("it sent %d writes ahead", sent)
	}
	h.patch(ledger(1), nil)
	h.sent("write 257 settled 1")

	h.disk = bytes.Replace(h.disk, []byte(`"args":0`), append([]byte(`"args":`), huge...), 1)
	h.crash()
	h.connect()
	if frame, _ := protocol.Marshal(h.patch(first(ledger(1)), nil).Send[0]); len(frame) > 100 {
		t.Fatalf("an oversized stored write was sent with %d bytes", len(frame))
	}
}

func TestMutatorThatPanicsInARebaseIsOnlyHidden(t *testing.T) {
	h := liveHarness(t)
	h.config.Mutators["copy"] = func(tx *Guess, id json.RawMessage) error {
		_ = tx.Apply(protocol.Op{Delete: "note", Row: replica.Values{"id": []byte("2")}})
		rows, _ := tx.Query([]byte(`{"from": "note", "where": ["id", "=", 1]}`), nil)
		text, _ := json.Marshal(rows[0].Get("text"))
		return tx.Apply(protocol.Op{Insert: "note", Row: replica.Values{"id": id, "text": text}})
	}
	_, _ = h.Mutate("copy", []byte("7"))
	h.write(`{"insert": "note", "row": {"id": 8, "text": "after"}}`)
	h.shows(1, "complete 1:a 7:a 8:after")
	h.patch(protocol.Patch{}, map[int64]string{1: "z"})
	h.shows(1, "complete 1:z 7:z 8:after")
	h.patch(protocol.Patch{}, map[int64]string{1: ""})
	h.shows(1, "complete 2:b 8:after")
}

func TestEveryAnswerIsPartialUntilAnUncertainReadIsSettled(t *testing.T) {
	h := liveHarness(t)
	h.config.Mutators["peek"] = func(tx *Guess, _ json.RawMessage) error {
		_ = tx.Apply(protocol.Op{Upsert: "note", Row: replica.Values{"id": []byte("7")}})
		_, _ = tx.Query([]byte(`{"from": "note", "where": ["id", "=", 7]}`), nil) // Postgres may have it, with any text
		return tx.Apply(protocol.Op{Delete: "note", Row: replica.Values{"id": []byte("7")}})
	}
	_, _ = h.Mutate("peek", []byte("0"))
	h.take()
	h.shows(1, "partial 1:a 2:b")
	h.patch(ledger(1), nil)
	h.shows(1, "complete 1:a 2:b")
}

func TestLedgerBehindSendsPendingWritesAsANewGroup(t *testing.T) {
	h := liveHarness(t)
	h.write(`{"delete": "note", "row": {"id": 1}}`)
	h.write(`{"delete": "note", "row": {"id": 2}}`)
	h.patch(ledger(1), map[int64]string{1: ""})
	h.say(protocol.Errorf(protocol.LedgerBehind, "restored"))
	h.crash()
	h.client = "c2"
	if hello := h.connect(); hello.Client != "" || hello.Settled != 0 {
		t.Fatalf("%+v", hello)
	}
	h.patch(first(ledger(0)), nil)
	h.sent("write 1 settled 0")
	h.patch(ledger(1), map[int64]string{2: ""})
	h.settled("[{2 c2 1 <nil>}]")
}

func TestLedgerAheadOfAnOldBackupSavesNothing(t *testing.T) {
	h := liveHarness(t)
	h.reconnect()
	h.write(`{"delete": "note", "row": {"id": 1}}`)
	h.patch(first(ledger(4)), nil)
	h.settled("[]")
	h.client = "c2"
	if hello := h.connect(); hello.Client != "" {
		t.Fatalf("it keeps the id %s", hello.Client)
	}
	h.patch(first(ledger(0)), nil)
	h.sent("write 1 settled 0")
}

func TestJSONForWhichANodeWouldCloseTheSocketIsRefused(t *testing.T) {
	h := liveHarness(t)
	for _, text := range []string{"\"caf\xe9\"", strings.Repeat("[", 9999) + strings.Repeat("]", 9999)} {
		value := json.RawMessage(text)
		_, wrote := h.Write([]protocol.Op{{Insert: "note", Row: map[string]json.RawMessage{"text": value}}})
		_, mutated := h.Mutate("any", value)
		_, opened := h.Open(value, nil)
		if wrote == nil || mutated == nil || opened == nil {
			t.Errorf("%.10q: the errors of a write, a mutator and a query are %v, %v, %v", text, wrote, mutated, opened)
		}
	}
}

func TestAStateWhoseNumberingIsDamagedIsRefused(t *testing.T) {
	h := liveHarness(t)
	damaged := bytes.Replace(h.Save(), []byte(`"settled":0`), []byte(`"settled":1`), 1)
	if _, err := Restore(testConfig(), h.now, damaged); err == nil {
		t.Error("it was restored")
	}
}

func TestWritesThatNoNodeHasSeenAreNotSentAsAnotherUser(t *testing.T) {
	h := liveHarness(t)
	h.Core = New(testConfig(), h.now)
	h.SetToken(h.now, jwt(`{"sub": 1}`))
	h.write(`{"delete": "note", "row": {"id": 1}}`)
	for token, stops := range map[string]bool{jwt(`{"sub": 2}`): true, protocol.SignedOut: true, jwt(`{"sub": "1"}`): false} {
		c, err := Restore(testConfig(), h.now, h.disk)
		if err != nil {
			t.Fatal(err)
		}
		if c.SetToken(h.now, token); (c.Status().Stopped != nil) != stops || c.mayDial() == stops {
			t.Errorf("with the token %s, it has stopped with %v", token, c.Status().Stopped)
		}
	}
}

func TestTheLargestWriteSurvivesARestore(t *testing.T) {
	h := newHarness(t)
	h.config.Stored = true
	for size := maxWriteBytes; h.Status().Pending == 0; size-- {
		_, _ = h.Mutate("m", []byte(`"`+strings.Repeat("x", size)+`"`)) // until it fits
	}
	h.take()
	h.crash()
	if w := h.writes.pending[0]; w.Mutator != "m" {
		t.Errorf("it was restored as %+v", w.Ops)
	}
}

func TestAWriteWhoseEntryTheLedgerHasDroppedIsNotTakenForSaved(t *testing.T) {
	h := liveHarness(t)
	for range 3 {
		h.write(`{"delete": "note", "row": {"id": 1}}`)
	}
	p := ledger(3)
	p.Ledger.Rejected = []protocol.Rejection{{ID: 2, Code: protocol.Restored}}
	h.patch(p, nil)
	s := h.last.Settled
	if len(s) != 3 || !errors.Is(s[0].Err, ErrUnknown) || !errors.Is(s[1].Err, ErrUnknown) || s[2].Err != nil {
		t.Fatal(s)
	}
}

func TestAnotherUserGetsNoneOfTheSavedRows(t *testing.T) {
	h, config := liveHarness(t), testConfig()
	for user, want := range map[string]bool{"1": true, "2": false} {
		config.User = user
		if c, err := Restore(config, h.now, h.Save()); err != nil || (c.synced.replica != nil) != want {
			t.Errorf("the user %s should have rows: %v; the error is %v", user, want, err)
		}
	}
}

func TestASkippedInsertIsUnknownEvenIfThatIsToldAfterACrash(t *testing.T) {
	h := liveHarness(t)
	h.write(newNote)
	p := ledger(1)
	p.Ledger.Results = []protocol.Rejection{{ID: 1, Code: protocol.Saved, Message: `{"ids":[["note","3"]],"skipped":true}`}}
	outcomes := h.patch(p, nil).Settled
	restored, err := Restore(testConfig(), h.now, h.SaveUntold(outcomes))
	if err != nil {
		t.Fatal(err)
	}
	for _, o := range []Outcome{outcomes[0], restored.Take().Settled[0]} {
		if o.Err != ErrSkipped || !errors.Is(o.Err, ErrUnknown) || len(o.IDs) != 1 {
			t.Errorf("the outcome is %v", o)
		}
	}
}
