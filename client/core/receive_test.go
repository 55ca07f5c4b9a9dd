package core

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"testing"

	"github.com/levada-sync/levada/client/link"
	"github.com/levada-sync/levada/internal/row"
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
			if hello := h.connect(); hello.Held != nil || hello.Content != nil || hello.Position != before {
				t.Fatalf("%+v", hello)
			}
			h.patch(protocol.Patch{First: true, Reset: true, Queries: complete(1)}, map[int64]string{4: "d"})
			h.shows(1, "complete 4:d 5:mine")
			if h.reconnect().Content == nil {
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

func TestANewEpochKeepsNoRowByItsVersion(t *testing.T) {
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

func (h *harness) noteFingerprint(id int64, text string) uint64 {
	return h.synced.salt.Fingerprint("note", key(id).Append(row.Cell(text)))
}

// keeping returns a first patch by content, which keeps these notes of those that the hello offered.
func (h *harness) keeping(hello *protocol.Hello, ids ...int64) protocol.Patch {
	content, _ := hello.Content.Index()
	p := protocol.Patch{First: true, Queries: complete(1), ByContent: true, Kept: protocol.NewBitmap(content.Len())}
	maps.DeleteFunc(h.notes, func(id int64, _ string) bool { return !slices.Contains(ids, id) })
	for id, text := range h.notes {
		place, found := content.Find(h.noteFingerprint(id, text))
		if !found {
			h.t.Fatalf("note %d was not offered", id)
		}
		p.Kept.Set(place)
	}
	return p
}

func TestAPatchByContentKeepsRowsAndPendingWritesInAnyHistory(t *testing.T) {
	h := liveHarness(t)
	h.patch(protocol.Patch{}, map[int64]string{3: "c"})
	h.write(`{"update": "note", "row": {"id": 1, "text": "pending"}}`)
	h.epoch = "e2"
	h.patch(h.keeping(h.reconnect(), 1), map[int64]string{2: "other", 4: "d"})
	h.shows(1, "complete 1:pending 2:other 4:d")
	h.sent("write 1 settled 0")
	if stats := h.Status().Stats; stats.Resets+stats.BadPatches > 0 {
		t.Fatalf("%+v", stats)
	}
}

func TestAClientVerifiesABriefContentAndGivesItInFullAfterAMistake(t *testing.T) {
	h := liveHarness(t)
	notes := map[int64]string{}
	for id := range int64(100) {
		notes[id+10] = "x"
	}
	h.patch(protocol.Patch{}, notes)
	h.reconnect() // a try that comes to nothing
	hello := h.reconnect()
	content, _ := hello.Content.Index()
	verify := func(means uint64) Effects {
		m := &protocol.Verify{Kept: protocol.NewBitmap(content.Len()), Sum: binary.BigEndian.AppendUint64(nil, means)}
		place, _ := content.Find(h.noteFingerprint(10, "x"))
		m.Kept.Set(place)
		text, _ := protocol.Marshal(m)
		h.Receive(h.now, h.last.Socket, text, false)
		return h.take()
	}
	if e := verify(h.noteFingerprint(10, "x")); !content.Brief() || !reflect.DeepEqual(e.Send, []protocol.Message{&protocol.Verified{}}) {
		t.Fatalf("with a content that is brief: %v, it did %+v", content.Brief(), e)
	}
	if e := verify(h.noteFingerprint(10, "y")); !errors.Is(e.Hangup, link.ErrMistaken) {
		t.Fatalf("told of a row that it lacks, it did %+v", e)
	}
	if content, _ = h.reconnect().Content.Index(); content.Brief() || content.Len() != len(h.notes) {
		t.Errorf("it then offered %d rows; briefly: %v", content.Len(), content.Brief())
	}
}

func TestAnotherHistoryOfTheSameEpochIsNotTrusted(t *testing.T) {
	h := liveHarness(t)
	h.history = "h2"
	h.reconnect()
	if e := h.patch(protocol.Patch{First: true}, nil); !errors.Is(e.Hangup, ErrBadPatch) {
		t.Fatal("it kept its rows on the word of a version")
	}
}

func TestAReplicaGoesBackOnlyIfItsWelcomeSaysSo(t *testing.T) {
	for _, rewound := range []bool{false, true} {
		h := liveHarness(t)
		h.history, h.rewound = "h2", rewound
		p := h.frame(h.keeping(h.reconnect(), 2), nil)
		p.Version = 1
		h.Receive(h.now, h.last.Socket, p.Append(nil), true)
		if refused := errors.Is(h.take().Hangup, ErrBadPatch); refused == rewound {
			t.Errorf("with rewound %v, the patch was refused: %v", rewound, refused)
		}
	}
}

func TestResumeSendsTheKeysMovedSinceStored(t *testing.T) {
	h := liveHarness(t)
	content := func() protocol.Content {
		var fingerprints []uint64
		for id, text := range h.notes {
			fingerprints = append(fingerprints, h.noteFingerprint(id, text))
		}
		return h.synced.salt.NewContent(fingerprints, false)
	}
	resume := func(want string) {
		t.Helper()
		hello, got, digest := h.reconnect(), "nothing", uint32(0)
		for id := range h.notes {
			digest += protocol.Hash(1, key(id))
		}
		if held := hello.Held; held == nil && bytes.Equal(hello.Content, content()) {
			got = "content"
		} else if held != nil && hello.Content == nil && held.Digest == digest {
			got = fmt.Sprint(ids(held.Gained), ids(held.Lost))
		}
		if got != want {
			t.Fatalf("it offered %s, want %s", got, want)
		}
		h.patch(protocol.Patch{First: true, Queries: complete(1)}, nil)
	}
	h.write(`{"insert": "note", "row": {"id": 9}}, {"delete": "note", "row": {"id": 2}}`)
	resume("content")

	h.patch(protocol.Patch{}, map[int64]string{3: "c"})
	stored := h.position.Step
	h.patch(protocol.Patch{}, map[int64]string{1: "", 2: "edited", 4: "d", 5: "e"})
	h.say(&protocol.Stored{Step: stored})
	h.patch(protocol.Patch{}, map[int64]string{1: "back", 5: ""})
	resume("[1 4] [5]") // 1 and 5 moved twice, and a record in between may be the stored one

	h.reconnect()
	if have := h.say(&protocol.NeedContent{}).Send[0].(*protocol.Have); !bytes.Equal(have.Content, content()) {
		t.Fatalf("it has %x", have.Content)
	}
	h.patch(protocol.Patch{First: true, Queries: complete(1)}, nil)
	churn := func(keys int64) {
		for id := range keys {
			h.patch(protocol.Patch{}, map[int64]string{100 + id: "x"})
			h.patch(protocol.Patch{}, map[int64]string{100 + id: ""})
		}
	}
	churn(3)
	resume("content") // which is now the shorter
	churn(2 * trackerSlack)
	h.say(&protocol.Stored{Step: stored + 3})
	resume("content")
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
