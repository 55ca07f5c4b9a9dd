package core

import (
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/levada-sync/levada/protocol"
)

// withThreeInserts has saved the notes 31, 32 and 33 in three writes, and has then queued an edit of each by its temporary id.
func withThreeInserts(t *testing.T) *harness {
	h := liveHarness(t)
	for n := range uint64(3) {
		h.write(forNote(n, newNote))
		h.patch(savedWith(n+1, "note", fmt.Sprint(31+n)), map[int64]string{int64(31 + n): "new"})
	}
	h.Disconnected(h.now, h.last.Socket, errBroken)
	h.editAll()
	return h
}

func forNote(n uint64, op string) string {
	return strings.ReplaceAll(op, temporary, fmt.Sprint(leastTemporaryID+1+n))
}

func (h *harness) editAll() {
	for n := range uint64(3) {
		h.write(forNote(n, editNote))
	}
}

// returnAs starts the client again, and welcomes it under an id.
func (h *harness) returnAs(client string, former map[string]uint64) *protocol.Hello {
	h.crash()
	h.take()
	h.client, h.former = client, former
	return h.connect()
}

func (h *harness) loseFrom(write uint64) {
	behind := protocol.Errorf(protocol.LedgerBehind, "restored")
	behind.LostFrom = write
	h.say(behind)
}

// wantEdits sends the first patch, and checks which notes the client then edits.
func (h *harness) wantEdits(want string) {
	h.t.Helper()
	var edited []string
	for _, m := range h.patch(first(ledger(0)), nil).Send {
		if w, ok := m.(*protocol.Write); ok && len(w.Ops) > 0 && w.Ops[0].Update != "" {
			edited = append(edited, string(w.Ops[0].Row["id"]))
		}
	}
	if got := strings.Join(edited, " "); got != want {
		h.t.Fatalf("it edited the notes %q, want %q", got, want)
	}
}

func TestATemporaryIDKeepsItsRealIDWhileTheLedgerHasItsInsert(t *testing.T) {
	for want, former := range map[string]map[string]uint64{
		"31 32 31 32": {"c1": 2},
		"31 31":       {"c1": 1}, // a second restore, which has cost the new id nothing
		"":            nil,
	} {
		h := withThreeInserts(t)
		h.returnAs("c1", nil)
		h.loseFrom(3)
		h.editAll()
		if hello := h.returnAs("c2", former); fmt.Sprint(hello.Former) != "[c1]" {
			t.Errorf("the hello asked about %v", hello.Former)
		}
		h.returnAs("c2", map[string]uint64{"c1": 2}) // an id that was given up does not come back
		h.wantEdits(want)
	}
}

func TestATemporaryIDOutlivesTwoClientIDs(t *testing.T) {
	h := withThreeInserts(t)
	h.returnAs("c1", nil)
	h.loseFrom(3)
	h.returnAs("c2", map[string]uint64{"c1": 2})
	h.wantEdits("31 32")
	h.patch(ledger(3), nil)
	h.returnAs("c2", map[string]uint64{"c1": 1})
	h.loseFrom(1)
	h.editAll()
	h.returnAs("c3", map[string]uint64{"c1": 1})
	h.wantEdits("31")
}

func TestAWriteThatWasSentBeforeItsIDCameInDoubtHasItsTrueOutcome(t *testing.T) {
	h := withThreeInserts(t)
	h.returnAs("c1", nil)
	h.loseFrom(4)
	h.returnAs("c2", map[string]uint64{"c1": 3})
	h.wantEdits("31 32 33")
	h.returnAs("c2", nil) // the row of c1 has been collected
	h.wantEdits("")
	h.sentText(`"ops":[{`)
	if s := h.patch(ledger(2, 2), nil).Settled; s[0].Err != nil || s[1].Err != ErrMissingID {
		t.Errorf("a saved write and a withheld one had the outcomes %v", s)
	}
}

func TestAStateThatDoesNotSayWhichIDsItsWritesNeedKeepsTheSurvivors(t *testing.T) {
	h := withThreeInserts(t)
	h.disk = regexp.MustCompile(`"needs":\{[^}]*\}`).ReplaceAll(h.disk, []byte(`"resolved":true`))
	if n := strings.Count(string(h.disk), "resolved"); n != 3 {
		t.Fatalf("%d writes were given a real id", n)
	}
	h.returnAs("c1", nil)
	h.loseFrom(3)
	h.returnAs("c2", map[string]uint64{"c1": 2})
	h.wantEdits("31 32")
}
