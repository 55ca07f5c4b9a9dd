package core

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"testing"

	"github.com/levada-sync/levada/protocol"
)

type entryKey struct {
	list string
	slot int64
}

type rowKey struct {
	table uint32
	key   string
}

var schemaKey = rowKey{key: "schema"}

// memoryStore is a store of parts.
type memoryStore struct {
	of      *Core
	entries map[entryKey]Entry
	rows    map[rowKey][]byte
	last    Delta
}

func (m *memoryStore) apply(d Delta) {
	if m.last = d; d.NewRows {
		clear(m.rows)
	}
	if d.Schema != nil {
		m.rows[schemaKey] = d.Schema
	}
	for _, e := range d.Entries {
		if m.entries[entryKey{e.List, e.Slot}] = e; e.Text == nil {
			delete(m.entries, entryKey{e.List, e.Slot})
		}
	}
	for _, r := range d.Rows {
		if m.rows[rowKey{r.Table, r.Key}] = r.Data; r.Data == nil {
			delete(m.rows, rowKey{r.Table, r.Key})
		}
	}
}

func (m *memoryStore) load() Parts {
	return Parts{
		Entries: slices.SortedFunc(maps.Values(m.entries), func(a, b Entry) int { return cmp.Compare(a.Slot, b.Slot) }),
		Replica: func() ([]byte, iter.Seq[protocol.Items]) {
			var rows []protocol.Items
			for at, data := range m.rows {
				if at != schemaKey {
					rows = append(rows, data)
				}
			}
			return m.rows[schemaKey], slices.Values(rows)
		},
	}
}

// saveParts has every test of this package show that the deltas add up to what Save returns.
func (h *harness) saveParts() {
	h.t.Helper()
	if _, timed := h.t.(*testing.B); timed {
		return
	}
	if h.parts.of != h.Core {
		h.parts = memoryStore{of: h.Core, entries: map[entryKey]Entry{}, rows: map[rowKey][]byte{}}
	}
	h.parts.apply(h.Delta(nil))
	if n := len(h.parts.entries); n > 50 && n%20 != 0 {
		return // a wrong delta stays wrong, and a long queue is slow to read
	}
	whole, wholeErr := Restore(testConfig(), h.now, h.disk)
	parts, err := RestoreParts(testConfig(), h.now, h.parts.load())
	if err = errors.Join(wholeErr, err); err != nil {
		h.t.Fatal(err)
	} else if string(parts.Save()) != string(whole.Save()) {
		h.t.Fatalf("the parts have\n%s\nand the whole state is\n%s", parts.Save(), whole.Save())
	}
}

// crashToParts is crash for a client that stores parts.
func (h *harness) crashToParts() {
	var err error
	if h.Core, err = RestoreParts(testConfig(), h.now, h.parts.load()); err != nil {
		h.t.Fatal(err)
	}
	h.parts.of = h.Core
	h.SetToken(h.now, jwt(`{"sub": 1}`))
	h.open(allNotes)
	h.take()
}

func (h *harness) wrote(want string) {
	h.t.Helper()
	got := fmt.Sprint(len(h.parts.last.Rows), " rows")
	for _, e := range h.parts.last.Entries {
		got += map[bool]string{false: ", ", true: ", no "}[e.Text == nil] + e.List
	}
	if got != want {
		h.t.Fatalf("the last delta has %q, want %q", got, want)
	}
}

func TestADeltaHasOnlyWhatHasChanged(t *testing.T) {
	h, notes := liveHarness(t), map[int64]string{}
	for id := range int64(1000) {
		notes[id] = "text"
	}
	h.patch(protocol.Patch{}, notes)
	h.patch(protocol.Patch{}, map[int64]string{5: "other", 6: "", 7: "text"})
	h.wrote("2 rows, head, sum")
	for id := range 30 {
		h.write(fmt.Sprintf(`{"update": "note", "row": {"id": %d, "text": "mine"}}`, id))
		h.wrote("0 rows, pending, head, sum")
	}
	h.patch(protocol.Patch{Ledger: &protocol.Ledger{Last: 1}}, map[int64]string{0: "mine"})
	h.wrote("1 rows, no pending, head, sum")

	h.crashToParts()
	h.connect()
	all := maps.Clone(h.notes)
	all[8], all[2000] = "", "new"
	h.patch(protocol.Patch{First: true, Reset: true}, all)
	h.wrote("2 rows, head, sum")
}

func TestDamagedPartsLoseNoWriteUnnoticed(t *testing.T) {
	stored := func() *harness {
		h := liveHarness(t)
		h.write(`{"insert": "note", "row": {"id": 3, "text": "c"}}`)
		h.write(`{"insert": "note", "row": {"id": 4, "text": "d"}}`)
		return h
	}
	for at := range stored().parts.rows {
		for _, lost := range []bool{false, true} {
			h := stored()
			h.parts.rows[at] = slices.Clone(h.parts.rows[at])
			if h.parts.rows[at][len(h.parts.rows[at])-1] ^= 1; lost {
				delete(h.parts.rows, at)
			}
			h.crashToParts()
			h.shows(1, "partial")
			if hello := h.connect(); hello.Content != nil || hello.Held != nil {
				t.Fatal("the hello offers damaged rows")
			}
			h.patch(protocol.Patch{First: true, Reset: true, Queries: complete(1)}, map[int64]string{1: "z"})
			h.crashToParts()
			h.shows(1, "partial 1:z 3:c 4:d")
		}
	}
	for at := range stored().parts.entries {
		if at.list == queryList {
			continue
		}
		for _, lost := range []bool{false, true} {
			h := stored()
			text := h.parts.entries[at].Text
			if text[len(text)/2] ^= 1; lost {
				delete(h.parts.entries, at)
			}
			if _, err := RestoreParts(testConfig(), h.now, h.parts.load()); !errors.Is(err, ErrDamaged) {
				t.Errorf("with damage to %v: %v", at, err)
			}
		}
	}
}

func TestTheQueriesOfTheLastRunAreInTheHelloUntilAFirstPatch(t *testing.T) {
	const some = `{"from":"note","limit":1}`
	h := liveHarness(t)
	h.open(some)
	h.take()
	h.patch(protocol.Patch{Queries: complete(2)}, nil)
	asks := func(hello *protocol.Hello, want string) {
		t.Helper()
		var got []string
		for _, q := range hello.Queries {
			got = append(got, fmt.Sprintf("%d %s %t", q.ID, q.Query, q.MayLoad))
		}
		if fmt.Sprint(got) != want {
			t.Fatalf("the hello has %s, want %s", got, want)
		}
	}
	h.crashToParts()
	h.write(`{"delete": "note", "row": {"id": 9}}`) // which stores them again, offline
	h.crashToParts()
	asks(h.connect(), `[1 `+allNotes+` false 2 `+some+` false]`)
	asks(h.reconnect(), `[1 `+allNotes+` false 2 `+some+` false]`)
	h.patch(protocol.Patch{First: true, Reset: true, Queries: append(complete(1), complete(2)...)}, map[int64]string{1: "a"})
	h.sent(`{"type":"close","ids":[2]}; write 1 settled 0`)
	h.crashToParts()
	asks(h.connect(), `[1 `+allNotes+` false]`)
}

func TestTheNextRunResumesByKeys(t *testing.T) {
	h, notes := liveHarness(t), map[int64]string{}
	for id := range int64(200) {
		notes[id] = "text"
	}
	h.patch(protocol.Patch{}, notes)
	h.say(&protocol.Stored{Step: h.position.Step})
	h.patch(protocol.Patch{}, map[int64]string{5: "", 6: "other", 300: "new"})
	before := h.reconnect()
	h.crashToParts()
	hello := h.connect()
	if hello.Held == nil || fmt.Sprint(ids(hello.Held.Gained), ids(hello.Held.Lost)) != "[300] [5]" ||
		hello.Held.Digest != before.Held.Digest || *hello.Held.Rows != *before.Held.Rows {
		t.Errorf("the hello has %+v, and the last run's had %+v", hello.Held, before.Held)
	}
}

func TestAChangedWriteIsStoredThoughNoReplayFollows(t *testing.T) {
	h := newHarness(t)
	h.write(`{"delete": "note", "row": {"id": 1}}`)
	h.writes.moveTo("line", protocol.Position{History: "h", Version: 5})
	if d := h.Delta(nil); !d.HasWrites() {
		t.Error("the write's basis was not stored")
	}
}
