package core

import (
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/protocol"
)

const (
	testSchema = `{"tables": [{"id": 1, "name": "note", "key": [0], "columns": [
		{"name": "id", "type": {"kind": "int", "name": "int8"}},
		{"name": "text", "type": {"kind": "text", "name": "text"}, "nullable": true}]}]}`
	allNotes = `{"from": "note"}`
	beat     = 3 * time.Second
)

var errBroken = errors.New("broken pipe")

// harness plays the node, and the caller that carries out effects.
type harness struct {
	*Core
	t    testing.TB
	now  time.Time
	last Effects

	epoch   string
	history string
	line    string
	rewound bool
	client  string
	former  map[string]uint64
	notes   map[int64]string // that the client should hold
	results map[uint32]Result
	disk    []byte
	parts   memoryStore // has the same as disk
}

func testConfig(addrs ...string) Config {
	return Config{Addrs: append(addrs, "a"), Rand: rand.New(rand.NewPCG(1, 2)), Mutators: map[string]Mutator{}}
}

func jwt(claims string) string {
	return "h." + base64.RawURLEncoding.EncodeToString([]byte(claims)) + ".s"
}

func newHarness(t testing.TB, addrs ...string) *harness {
	h := &harness{t: t, now: time.Unix(1000, 0), epoch: "e1", client: "c1", results: map[uint32]Result{}}
	h.Core = New(testConfig(addrs...), h.now)
	h.SetToken(h.now, jwt(`{"sub": 1}`))
	return h
}

// liveHarness has one complete query, whose id is 1, of the notes 1 and 2.
func liveHarness(t testing.TB, addrs ...string) *harness {
	h := newHarness(t, addrs...)
	h.open(allNotes)
	h.connect()
	h.patch(protocol.Patch{First: true, Reset: true, Queries: complete(1)}, map[int64]string{1: "a", 2: "b"})
	return h
}

func complete(id uint32) []protocol.QueryState {
	return []protocol.QueryState{{ID: id, State: protocol.Complete}}
}

func (h *harness) take() Effects {
	if h.last = h.Take(); h.last.Save {
		h.disk = h.Save()
		h.saveParts()
	}
	for _, change := range h.last.Changed {
		h.results[change.ID] = change.Result
	}
	return h.last
}

// crash goes on from what was saved, and nothing else.
func (h *harness) crash() {
	var err error
	config := testConfig()
	config.Stored, h.now = h.config.Stored, h.now.Add(time.Microsecond) // so that the run gets another name
	if h.Core, err = Restore(config, h.now, h.disk); err != nil {
		h.t.Fatal(err)
	}
	h.SetToken(h.now, jwt(`{"sub": 1}`))
	h.open(allNotes)
}

func (h *harness) open(text string) uint32 {
	id, err := h.Open([]byte(text), nil)
	if err != nil {
		h.t.Fatal(err)
	}
	return id
}

// until lets time pass from deadline to deadline, and returns how much did.
func (h *harness) until(done func(Effects) bool) time.Duration {
	h.t.Helper()
	start := h.now
	for !done(h.last) && !done(h.take()) {
		if h.now = h.Deadline(); h.now.IsZero() || h.now.Sub(start) > time.Hour {
			h.t.Fatal("it never happened")
		}
		h.Tick(h.now)
	}
	return h.now.Sub(start)
}

func dials(e Effects) bool   { return e.Dial != "" }
func hangsUp(e Effects) bool { return e.Hangup != nil }

// connect goes as far as the welcome.
func (h *harness) connect() *protocol.Hello {
	h.until(dials)
	h.Connected(h.now, h.last.Socket)
	hello := h.take().Send[0].(*protocol.Hello)
	h.say(&protocol.Welcome{
		Client: h.client, Epoch: h.epoch, History: h.history, Rewound: h.rewound, Line: h.line, Former: h.former,
		SchemaID: "s", Schema: []byte(testSchema), BeatMS: beat.Milliseconds(),
	})
	return hello
}

func (h *harness) reconnect() *protocol.Hello {
	h.Disconnected(h.now, h.last.Socket, errBroken)
	return h.connect()
}

func (h *harness) say(m protocol.Message) Effects {
	frame, _ := protocol.Marshal(m)
	h.Receive(h.now, h.last.Socket, frame, false)
	return h.take()
}

func key(id int64) row.Row { return row.Row{}.Append(row.AppendInt(nil, id)) }

// frame completes a patch that makes these changes; an empty text deletes a note.
func (h *harness) frame(p protocol.Patch, changes map[int64]string) *protocol.Patch {
	if p.Reset {
		h.notes = map[int64]string{}
	}
	for id, text := range changes {
		h.notes[id] = text
		if text == "" {
			delete(h.notes, id)
			p.Deletes, p.DeleteCount = p.Deletes.Append(1, key(id)), p.DeleteCount+1
		} else {
			p.Puts, p.PutCount = p.Puts.Append(1, key(id).Append(row.Cell(text))), p.PutCount+1
		}
	}
	for id, text := range h.notes {
		p.Digest += protocol.Hash(1, key(id).Append(row.Cell(text)))
	}
	p.FromVersion, p.FromStep, p.Version = h.position.Version, h.position.Step, h.position.Version+10
	return &p
}

func (h *harness) patch(p protocol.Patch, changes map[int64]string) Effects {
	h.Receive(h.now, h.last.Socket, h.frame(p, changes).Append(nil), true)
	return h.take()
}

func (h *harness) write(ops string) Effects {
	h.t.Helper()
	var list []protocol.Op
	if err := json.Unmarshal([]byte("["+ops+"]"), &list); err != nil {
		h.t.Fatal(err)
	}
	if _, err := h.Write(list); err != nil {
		h.t.Fatal(err)
	}
	return h.take()
}

func (h *harness) shows(id uint32, want string) {
	h.t.Helper()
	got := h.results[id].State.String()
	for _, r := range h.results[id].Rows {
		got += fmt.Sprintf(" %v:%v", r.Get("id"), r.Get("text"))
	}
	if got != want {
		h.t.Fatalf("query %d shows %q, want %q", id, got, want)
	}
}

// sent writes the last effects' messages in brief.
func (h *harness) sent(want string) {
	h.t.Helper()
	var got []string
	for _, message := range h.last.Send {
		if w, ok := message.(*protocol.Write); ok {
			got = append(got, fmt.Sprintf("write %d settled %d", w.ID, w.Settled))
		} else {
			frame, _ := protocol.Marshal(message)
			got = append(got, string(frame))
		}
	}
	if text := strings.Join(got, "; "); text != want {
		h.t.Fatalf("sent %q, want %q", text, want)
	}
}

func ids(keys protocol.Items) (list []int64) {
	for _, data := range keys.All() {
		list = append(list, row.Row(data).Cell(0).Int())
	}
	return list
}
