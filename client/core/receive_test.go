package core

import (
	"errors"
	"fmt"
	"testing"

	"github.com/levada-sync/levada/protocol"
)

func TestQueryIsAnsweredLocallyAndCompletedByAPatch(t *testing.T) {
	h := liveHarness(t)
	h.shows(1, "complete 1:a 2:b")
	later := h.open(`{"from": "note", "where": ["id", ">", 1]}`)
	empty := h.open(`{"from": "note", "where": ["id", ">", 9]}`)
	if sent := h.take().Send; len(sent) != 1 {
		t.Fatalf("two queries opened together took %d messages", len(sent))
	}
	h.shows(later, "partial 2:b")
	h.shows(empty, "partial")

	both := h.patch(protocol.Patch{Queries: complete(later)}, map[int64]string{3: "c"})
	if len(both.Changed) != 2 {
		t.Fatalf("one patch changed %d queries in one step, want 2", len(both.Changed))
	}
	h.shows(later, "complete 2:b 3:c")
	if changed := h.patch(protocol.Patch{Queries: complete(empty)}, nil).Changed; len(changed) != 1 {
		t.Fatalf("an empty result became complete with %d changes", len(changed))
	}
	if changed := h.patch(protocol.Patch{}, map[int64]string{1: "x"}).Changed; len(changed) != 1 || changed[0].ID != 1 {
		t.Fatalf("a row of one query changed %v", changed)
	}
}

func TestRefusedAndClosedQueriesAreNotAskedAgain(t *testing.T) {
	h := liveHarness(t)
	refused, closed, brief := h.open(allNotes), h.open(allNotes), h.open(allNotes)
	h.Close(brief)
	h.take()
	h.Close(closed)
	refusal := protocol.QueryState{ID: refused, State: protocol.Refused, Code: protocol.OverBudget}
	h.patch(protocol.Patch{Queries: []protocol.QueryState{refusal}}, nil)
	h.sent(`{"type":"close","ids":[3]}`)
	h.shows(refused, "refused")
	if reason := h.results[refused].Reason; reason.Code != protocol.OverBudget {
		t.Fatal(reason)
	}
	if queries := h.reconnect().Queries; len(queries) != 1 || queries[0].ID != 1 {
		t.Fatalf("the hello has %v", queries)
	}
}

func TestBadPatchChangesNothingAndResyncs(t *testing.T) {
	for name, spoil := range map[string]func(*protocol.Patch){
		"digest":        func(p *protocol.Patch) { p.Digest++ },
		"step":          func(p *protocol.Patch) { p.FromStep++ },
		"start version": func(p *protocol.Patch) { p.FromVersion++ },
		"going back":    func(p *protocol.Patch) { p.Version = p.FromVersion - 1 },
		"second first":  func(p *protocol.Patch) { p.First = true },
		"reset digest":  func(p *protocol.Patch) { p.Reset = true },
		"short row":     func(p *protocol.Patch) { p.Puts, p.PutCount = p.Puts.Append(1, key(9)), p.PutCount+1 },
		"table":         func(p *protocol.Patch) { p.Deletes = protocol.Items{}.Append(7, key(1)) },
	} {
		t.Run(name, func(t *testing.T) {
			h := liveHarness(t)
			h.write(`{"insert": "note", "row": {"id": 5, "text": "mine"}}`)
			before := h.Status().Position
			p := h.frame(protocol.Patch{Ledger: &protocol.Ledger{Last: 1}}, map[int64]string{1: "", 3: "c"})
			spoil(p)
			h.Receive(h.now, h.last.Socket, p.Append(nil), true)
			if e := h.take(); !errors.Is(e.Hangup, ErrBadPatch) || len(e.Changed)+len(e.Settled) > 0 {
				t.Fatalf("%+v", e)
			}
			if hello := h.connect(); hello.Held != nil || hello.Position != before {
				t.Fatalf("%+v", hello)
			}
			h.patch(protocol.Patch{First: true, Reset: true, Queries: complete(1)}, map[int64]string{4: "d"})
			h.shows(1, "complete 4:d 5:mine")
			if h.reconnect().Held == nil {
				t.Fatal("it does not resume after the reset")
			}
		})
	}
}

func TestFramesOfAReplacedSocketAreIgnored(t *testing.T) {
	h := liveHarness(t)
	old := h.last.Socket
	h.reconnect()
	h.patch(protocol.Patch{First: true, Queries: complete(1)}, nil)
	h.Receive(h.now, old, h.frame(protocol.Patch{}, map[int64]string{3: "late"}).Append(nil), true)
	h.Disconnected(h.now, old, errBroken)
	if e := h.take(); e.Hangup != nil || len(e.Changed) > 0 {
		t.Fatalf("%+v", e)
	}
}

func TestNewEpochMustReset(t *testing.T) {
	h := liveHarness(t)
	h.epoch = "e2"
	h.reconnect()
	if e := h.patch(protocol.Patch{First: true}, nil); !errors.Is(e.Hangup, ErrBadPatch) {
		t.Fatal("it kept the rows of another epoch")
	}
	h.connect()
	p := h.frame(protocol.Patch{First: true, Reset: true, Queries: complete(1)}, map[int64]string{7: "g"})
	p.Version = 1
	h.Receive(h.now, h.last.Socket, p.Append(nil), true)
	h.take()
	h.shows(1, "complete 7:g")
	if at := h.Status().Position; at != (protocol.Position{Epoch: "e2", Version: 1, Step: 2}) {
		t.Fatal(at)
	}
}

func TestResumeSendsTheKeysMovedSinceStored(t *testing.T) {
	h := liveHarness(t)
	resume := func(want string) {
		t.Helper()
		held, digest := h.reconnect().Held, uint32(0)
		for id := range h.notes {
			digest += protocol.Hash(1, key(id))
		}
		if got := fmt.Sprint(held.All, ids(held.Gained), ids(held.Lost)); got != want || held.Digest != digest {
			t.Fatalf("held %s with digest %d, want %s with %d", got, held.Digest, want, digest)
		}
		h.patch(protocol.Patch{First: true, Queries: complete(1)}, nil)
	}
	h.write(`{"insert": "note", "row": {"id": 9}}, {"delete": "note", "row": {"id": 2}}`)
	resume("true [1 2] []")

	h.patch(protocol.Patch{}, map[int64]string{3: "c"})
	stored := h.position.Step
	h.patch(protocol.Patch{}, map[int64]string{1: "", 2: "edited", 4: "d", 5: "e"})
	h.say(&protocol.Stored{Step: stored})
	h.patch(protocol.Patch{}, map[int64]string{1: "back", 5: ""})
	resume("false [1 4] [5]") // 1 and 5 moved twice, and a record in between may be the stored one

	h.reconnect()
	if keys := h.say(&protocol.NeedKeys{}).Send[0].(*protocol.Keys).Keys; fmt.Sprint(ids(keys)) != "[1 2 3 4]" {
		t.Fatal(ids(keys))
	}
	h.patch(protocol.Patch{First: true, Queries: complete(1)}, nil)
	for id := range int64(2 * trackerSlack) {
		h.patch(protocol.Patch{}, map[int64]string{100 + id: "x"})
		h.patch(protocol.Patch{}, map[int64]string{100 + id: ""})
	}
	h.say(&protocol.Stored{Step: stored + 3})
	resume("true [1 2 3 4] []")
}

func FuzzReceive(f *testing.F) {
	f.Add([]byte(`{"type":"error","code":"slow","retry_ms":-5}`), false)
	f.Add([]byte(`{"type":"beat","behind_ms":9000}`), false)
	h := liveHarness(f)
	f.Add(h.frame(ledger(1, 1), map[int64]string{1: "", 3: "c"}).Append(nil), true)
	f.Fuzz(func(t *testing.T, frame []byte, binary bool) {
		h := liveHarness(t)
		h.write(`{"update": "note", "row": {"id": 1, "text": "x"}}`)
		h.Receive(h.now, h.last.Socket, frame, binary)
		h.take()
		h.crash()
	})
}

func FuzzRestore(f *testing.F) {
	h := liveHarness(f)
	_, _ = h.Write([]protocol.Op{{Delete: "note"}})
	f.Add(h.Save())
	f.Fuzz(func(t *testing.T, state []byte) {
		h := newHarness(t)
		var err error
		if h.Core, err = Restore(testConfig(), h.now, state); err == nil {
			h.SetToken(h.now, "t")
			h.open(allNotes)
			h.connect()
			h.patch(protocol.Patch{First: true, Reset: true, Ledger: &protocol.Ledger{Last: 1}}, nil)
		}
	})
}
