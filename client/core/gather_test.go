package core

import (
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/levada-sync/levada/protocol"
)

// editedQueue has so many new notes pending, each followed by an edit.
func editedQueue(t *testing.T, rows int) *harness {
	h := liveHarness(t)
	for i := range rows {
		h.write(strings.ReplaceAll(newNote, temporary, fmt.Sprint(leastTemporaryID+i)))
		h.write(strings.ReplaceAll(editNote, temporary, fmt.Sprint(leastTemporaryID+i)))
	}
	return h
}

// saveNote settles the insert of one of those, and the edit before it.
func (h *harness) saveNote(i int) Effects {
	return h.patch(savedWith(uint64(2*i+1), "note", fmt.Sprint(i+3)), map[int64]string{int64(i + 3): "new"})
}

func (h *harness) onDisk() (s saved) {
	if err := json.Unmarshal(h.disk, &s); err != nil {
		h.t.Fatal(err)
	}
	return s
}

func TestAQueueThatWaitsForIDsIsNotReplayedOnceForEach(t *testing.T) {
	for _, rows := range []int{100, 150} {
		h, replays, saves, outcomes := editedQueue(t, rows), 0, 0, 0
		h.writes.mutators["count"] = func(*Guess, json.RawMessage) error { replays++; return nil }
		if _, err := h.Mutate("count", nil); err != nil {
			t.Fatal(err)
		}
		for i := range rows {
			effects, disk := h.saveNote(i), h.onDisk()
			h.sentText(fmt.Sprintf(`{"id":%d,"text":"see %[1]d"}`, i+3))
			for _, message := range effects.Send {
				if w := message.(*protocol.Write); w.Settled != disk.Settled || w.ID > disk.Settled+uint64(disk.Sent) {
					t.Fatalf("write %d acknowledges %d, but %d are saved as settled and %d as sent", w.ID, w.Settled, disk.Settled, disk.Sent)
				}
			}
			if outcomes += len(effects.Settled); effects.Save {
				saves++
			}
			if h.Status().Position != disk.Position || uint64(outcomes) != disk.Settled {
				t.Fatalf("it shows %v and %d outcomes, and has saved %v and %d", h.Status().Position, outcomes, disk.Position, disk.Settled)
			}
		}
		outcomes += len(h.patch(ledger(uint64(2*rows+1)), nil).Settled)
		if replays > 50 || saves > 50 || outcomes != 2*rows+1 {
			t.Errorf("for %d outcomes, the queue was replayed %d times and saved %d times", outcomes, replays, saves)
		}
	}
}

func TestGatheredPatchesAreShownInTimeOrWhenTheAppActs(t *testing.T) {
	for name, act := range map[string]func(*harness){
		"time": func(h *harness) {
			if waited := h.until(func(e Effects) bool { return e.Save }); waited > longestGather {
				h.t.Errorf("it waited %v", waited)
			}
		},
		"write":  func(h *harness) { h.write(`{"delete": "note", "row": {"id": 1}}`) },
		"open":   func(h *harness) { h.open(allNotes); h.take() },
		"hangup": func(h *harness) { h.Disconnected(h.now, h.last.Socket, errBroken); h.take() },
	} {
		h := editedQueue(t, 50)
		if e := h.saveNote(0); e.Save || len(e.Applied)+len(e.Changed)+len(e.Settled) > 0 {
			t.Fatal("the patch was not gathered")
		}
		act(h)
		if e := h.last; !e.Save || len(e.Applied) != 1 || len(e.Settled) != 1 || len(e.Changed) == 0 {
			t.Errorf("%s: the patch was not saved and shown", name)
		}
		if sent := h.onDisk().Sent; name == "hangup" && sent != 2 {
			t.Errorf("offline, %d writes count as sent", sent)
		}
	}
}

func TestACrashWhilePatchesAreGatheredChangesNoOutcome(t *testing.T) {
	h := editedQueue(t, 50)
	h.patch(ledger(1, 1), nil)
	h.sentText(`"ops":[{"row":null}]`) // a barrier would be taken for the saved edit
	later := savedWith(3, "note", "4")
	later.Ledger.Rejected = ledger(2, 1, 2).Ledger.Rejected
	h.patch(later, nil)
	h.sent("write 4 settled 0; write 5 settled 0")

	h.crash()
	h.connect()
	later.Ledger.Last = 4
	got := h.patch(first(later), map[int64]string{4: "see 4"}).Settled
	if len(got) != 4 || got[0].Err == nil || !errors.Is(got[1].Err, ErrMissingID) || got[2].Err != nil || got[3].Err != nil {
		t.Errorf("the outcomes are %v", got)
	}
	h.sent("write 5 settled 4")
}

func TestLongResultsAreAcknowledgedBeforeTheyFillTheLedger(t *testing.T) {
	h, long := editedQueue(t, 50), savedWith(1, "note", "3")
	long.Ledger.Results[0].Message = fmt.Sprintf(`{"ids": [["note", "3"]], "value": "%s"}`, strings.Repeat("x", 20_000))
	h.patch(long, nil)
	h.sent("write 2 settled 1; write 3 settled 1")
}

func TestAResultIsAcknowledgedWhileLaterWritesMayWaitForItsRoom(t *testing.T) {
	h := liveHarness(t)
	for i := range 2 {
		h.write(strings.ReplaceAll(newNote, temporary, fmt.Sprint(leastTemporaryID+i)))
	}
	sent := h.patch(savedWith(1, "note", "3"), nil).Send
	if len(sent) != 1 || *sent[0].(*protocol.Got) != (protocol.Got{Settled: 1}) {
		t.Errorf("sent %v", sent)
	}
	if sent = h.patch(savedWith(2, "note", "4"), nil).Send; len(sent) > 0 {
		t.Errorf("with no write pending, sent %v", sent)
	}
}
