package core

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/levada-sync/levada/protocol"
)

const (
	temporary = "5000000000000001"
	newNote   = `{"insert": "note", "serial": "id", "row": {"id": ` + temporary + `, "text": "new"}}`
	editNote  = `{"update": "note", "row": {"id": ` + temporary + `, "text": "see ` + temporary + `"}}`
)

// savedWith is a ledger whose last write made one id.
func savedWith(last uint64, table, id string) protocol.Patch {
	result, _ := json.Marshal(protocol.Result{IDs: [][2]string{{table, id}}})
	p := ledger(last)
	p.Ledger.Results = []protocol.Rejection{{ID: last, Code: protocol.Saved, Message: string(result)}}
	return p
}

func (h *harness) sentText(want string) {
	h.t.Helper()
	if text, _ := json.Marshal(h.last.Send); !strings.Contains(string(text), want) {
		h.t.Fatalf("sent %s, want %s in it", text, want)
	}
}

func TestAWriteWaitsForTheRealIDThatItUses(t *testing.T) {
	h := liveHarness(t)
	h.write(newNote)
	h.sent("write 1 settled 0")
	h.write(editNote)
	h.write(`{"delete": "note", "row": {"id": 1}}`)
	h.sent("")
	h.shows(1, "complete 2:b "+temporary+":see "+temporary)

	h.crash()
	h.connect()
	h.patch(first(savedWith(1, "note", "3")), map[int64]string{3: "new"})
	if got := fmt.Sprint(h.last.Settled[0].IDs); got != "map["+temporary+":3]" {
		t.Errorf("the outcome has the ids %s", got)
	}
	h.sent("write 2 settled 1; write 3 settled 1")
	h.sentText(`{"id":3,"text":"see 3"}`)
	h.shows(1, "complete 2:b 3:see 3")

	h.crash()
	h.write(`{"delete": "note", "row": {"id": ` + temporary + `}}`)
	h.shows(1, "partial 2:b")
}

func TestAKeyThatIsNoIntegerTakesTheTemporaryIDsPlaceAsAText(t *testing.T) {
	h := liveHarness(t)
	h.write(newNote)
	h.write(editNote)
	if _, err := h.Mutate("edit", []byte(`[`+temporary+`,{"$bigint":"`+temporary+`"},"#`+temporary+`"]`)); err != nil {
		t.Fatal(err)
	}
	if ids := h.patch(savedWith(1, "note", `"007"`), nil).Settled[0].IDs; len(ids) > 0 {
		t.Errorf("the outcome has the integers %v", ids)
	}
	h.sentText(`{"id":"007","text":"see 007"}`)
	h.sentText(`["007","007","#007"]`)
}

func TestAWriteThatUsesTheIDOfARejectedRowIsRejectedAndNeverSent(t *testing.T) {
	h := liveHarness(t)
	h.write(newNote)
	h.write(`{"upsert": "note", "row": {"id": ` + temporary + `, "text": "revived"}}`)
	h.patch(ledger(1, 1), nil)
	h.sentText(`[{"id":2,"settled":1,"barrier":true}]`)
	h.shows(1, "complete 1:a 2:b")
	h.patch(ledger(2), nil)
	h.settled("[{2 c1 2 " + ErrMissingID.Error() + "}]")
}

func TestAGuessGetsTheSameIDsInEachRunAndTheyFollowTheirTable(t *testing.T) {
	h := liveHarness(t)
	var runs []int64
	h.config.Mutators["create"] = func(tx *Guess, _ json.RawMessage) error {
		id, err := insertNew(tx, "note", "")
		runs = append(runs, id)
		return err
	}
	if _, err := h.Mutate("create", nil); err != nil {
		t.Fatal(err)
	}
	h.patch(protocol.Patch{}, map[int64]string{1: "replayed"})
	settling := savedWith(1, "note", "3")
	settling.Ledger.Results[0].Message = `{"ids": [["audit", "90"], ["note", "3"]], "value": "done"}`
	h.patch(settling, nil)
	if o := h.last.Settled[0]; len(runs) != 2 || runs[0] != runs[1] || o.IDs[runs[0]] != 3 || string(o.Value) != `"done"` {
		t.Errorf("the guess had the ids %v, and the outcome is %+v", runs, o)
	}
}

func TestAnIDIsFoundBesideLettersAndEscapesButNotInDecimals(t *testing.T) {
	for text, want := range map[string]string{
		`"a:\n#"`: `"a:\n7"`, `"\u003e#\u003c"`: `"\u003e7\u003c"`, `"note_#_small"`: `"note_7_small"`,
		`"1.#.2"`: `"1.7.2"`, `["\\",#,"\"",0.#]`: `["\\",7,"\"",0.#]`, `"%20##1"`: `"%20771"`, `1#`: `1#`, `#`: `7`,
	} {
		text, want = strings.ReplaceAll(text, "#", temporary), strings.ReplaceAll(want, "#", temporary)
		real := func(id []byte) []byte { return []byte(strings.Replace(string(id), temporary, "7", 1)) }
		if got := protocol.ReplaceIDs([]byte(text), real); string(got) != want {
			t.Errorf("%s became %s, want %s", text, got, want)
		}
	}
	h := liveHarness(t)
	h.write(newNote)
	h.write(`{"update": "note", "row": {"id": 1, "text": "note_` + temporary + `"}}`)
	h.sent("")
	h.patch(savedWith(1, "note", "3"), map[int64]string{3: "new"})
	h.sentText(`"note_3"`)
}

func TestTheIDOfARefusedInsertIsMissingUntilTheInsertIsTriedAgain(t *testing.T) {
	h := liveHarness(t)
	var insert protocol.Op
	if err := json.Unmarshal([]byte(strings.Replace(newNote, "new", strings.Repeat("x", 3<<20), 1)), &insert); err != nil {
		t.Fatal(err)
	}
	if _, err := h.Write([]protocol.Op{insert}); err == nil {
		t.Fatal("a write of 3 MiB was taken")
	}
	h.write(editNote)
	h.sentText(`[{"id":1,"barrier":true}]`)

	h.write(newNote)
	h.write(editNote)
	h.patch(savedWith(2, "note", "3"), map[int64]string{3: "new"})
	h.sentText(`{"id":3,"text":"see 3"}`)
}

func TestAWriteThatTheLongestRealIDsWouldMakeTooLargeIsRefused(t *testing.T) {
	h := liveHarness(t)
	h.write(newNote)
	list := func(length int) error {
		_, err := h.Mutate("any", json.RawMessage(`"`+strings.Repeat(temporary+" ", length)+`"`))
		return err
	}
	if tooLong, fits := list(124_000), list(101_000); tooLong == nil || fits != nil {
		t.Errorf("the errors of a list that may outgrow a message and of one that cannot are %v and %v", tooLong, fits)
	}
}

func TestTheIDOfAStoredInsertThatCannotBeSentIsMissing(t *testing.T) {
	h := liveHarness(t)
	h.write(newNote)
	h.write(editNote)
	h.disk = []byte(strings.Replace(string(h.disk), `"new"`, "\"caf\xe9\"", 1))
	h.crash()
	h.connect()
	h.patch(first(ledger(1, 1)), nil)
	h.sentText(`[{"id":2,"settled":1,"barrier":true}]`)
}

func TestAForgottenIDIsMissingAlsoAfterARestart(t *testing.T) {
	h := liveHarness(t)
	h.write(newNote)
	h.patch(savedWith(1, "note", "3"), map[int64]string{3: "new"})
	later := make([]protocol.Op, maxRememberedIDs+5)
	for i := range later {
		id := fmt.Append(nil, leastTemporaryID+3+i)
		later[i] = protocol.Op{Insert: "note", Serial: "id", Row: map[string]json.RawMessage{"id": id}}
	}
	h.Refuse(later)
	h.write(editNote)
	h.sentText(`"barrier":true`)
	h.patch(ledger(2), nil)

	h.crash()
	h.connect()
	h.patch(first(ledger(2)), nil)
	h.write(editNote)
	h.sentText(`"barrier":true`)
	h.write(`{"update": "note", "row": {"id": 1, "text": "card 5105105105105100"}}`)
	h.sentText(`card 5105105105105100`)

	// An operation may be written long after it was made, so its id can lie among the forgotten ones.
	h.write(strings.ReplaceAll(newNote, temporary, "5000000000000002"))
	h.write(strings.ReplaceAll(editNote, temporary, "5000000000000002"))
	h.patch(savedWith(5, "note", "4"), map[int64]string{4: "new"})
	h.sentText(`{"id":4,"text":"see 4"}`)
}
