package write

import (
	"cmp"
	"encoding/json"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/write/ledger"
	"github.com/levada-sync/levada/internal/write/sqlgen"
	"github.com/levada-sync/levada/protocol"
)

const (
	docs      = "SELECT string_agg(concat_ws(' ', id, team, title), ', ' ORDER BY id) FROM doc"
	seedDocs  = "1 1 ours, 2 2 hidden"
	resetDocs = `DELETE FROM doc; INSERT INTO doc (id, team, title) VALUES (1, 1, 'ours'), (2, 2, 'hidden');
		DELETE FROM member; INSERT INTO member VALUES (1, 1), (2, 2)`
)

// Person 1 writes. They are in team 1 only.
var opCases = []struct {
	name, ops string
	code      protocol.Code
	docs      string // afterwards, if they changed
}{
	{"insert", `{"insert": "doc", "row": {"id": 3, "team": 1, "title": ""}}`, "", seedDocs + ", 3 1 "},
	{"update", `{"update": "doc", "row": {"id": 1, "title": "x"}}`, "", "1 1 x, 2 2 hidden"},
	{"update of nothing", `{"update": "doc", "row": {"id": 1}}`, "", ""},
	{"delete", `{"delete": "doc", "row": {"id": 1, "team": 2}}`, "", "2 2 hidden"},
	{"upsert, new", `{"upsert": "doc", "row": {"id": 3, "team": 1, "title": "x"}}`, "", seedDocs + ", 3 1 x"},
	{"upsert of a part", `{"upsert": "doc", "row": {"id": 1, "parent": 1}}`, "", ""},
	{"upsert of a key", `{"upsert": "member", "row": {"team": 1, "person": 1}}`, "", ""},
	{"all defaults", `{"insert": "event", "row": {}}`, "", ""},
	{"quoted names", `{"upsert": "Other.a\"b", "row": {"Key": "'; --"}}`, "", ""},
	{"later ops see earlier", `{"insert": "doc", "row": {"id": 3, "team": 1, "title": "x", "parent": 4}},
		{"insert": "doc", "row": {"id": 4, "team": 1, "title": "y"}}, {"delete": "doc", "row": {"id": 3}}`,
		"", seedDocs + ", 4 1 y"},
	{"a member adds a member", `{"insert": "member", "row": {"team": 1, "person": 3}}`, "", ""},
	{"delete of a missing key", `{"delete": "member", "row": {"team": 1, "person": 9}}`, "", ""},

	{"no rule", `{"insert": "fixed", "row": {"id": 1}}`, protocol.Forbidden, ""},
	{"insert elsewhere", `{"insert": "doc", "row": {"id": 3, "team": 2, "title": "x"}}`, protocol.Forbidden, ""},
	{"by default", `{"insert": "doc", "row": {"id": 3, "title": "x"}}`, protocol.Forbidden, ""},
	{"by a trigger", `{"update": "doc", "row": {"id": 1, "title": "move"}}`, protocol.Forbidden, ""},
	{"by a trigger, upsert", `{"upsert": "doc", "row": {"id": 1, "title": "move"}}`, protocol.Forbidden, ""},
	{"give away", `{"update": "doc", "row": {"id": 1, "team": 2}}`, protocol.Forbidden, ""},
	{"take over", `{"update": "notice", "row": {"id": 1, "author": 1}}`, protocol.Forbidden, ""},
	{"take over by upsert", `{"upsert": "doc", "row": {"id": 2, "team": 1, "title": "x"}}`, protocol.Forbidden, ""},
	{"delete another's", `{"delete": "notice", "row": {"id": 1}}`, protocol.Forbidden, ""},
	{"NULL is not true", `{"insert": "notice", "row": {"id": 2, "author": null}}`, protocol.Forbidden, ""},
	{"vouch for oneself", `{"insert": "member", "row": {"team": 2, "person": 1}}`, protocol.Forbidden, ""},
	{"all or nothing", `{"update": "doc", "row": {"id": 1, "title": "x"}},
		{"delete": "member", "row": {"team": 1, "person": 1}}, {"delete": "doc", "row": {"id": 1}}`, protocol.NotFound, ""},

	{"unique", `{"insert": "doc", "row": {"id": 3, "team": 1, "title": "ours"}}`, protocol.Constraint, ""},
	{"not null", `{"insert": "doc", "row": {"id": 3, "team": 1}}`, protocol.Constraint, ""},
	{"deferred", `{"update": "doc", "row": {"id": 1, "title": "x", "parent": 99}}`, protocol.Constraint, ""},
	{"trigger", `{"update": "doc", "row": {"id": 1, "title": "raise"}}`, protocol.Constraint, ""},

	{"no ops", ``, protocol.BadWrite, ""},
	{"two verbs", `{"insert": "doc", "delete": "doc", "row": {"id": 1}}`, protocol.BadWrite, ""},
	{"unknown table", `{"insert": "no\u0000pe", "row": {}}`, protocol.BadWrite, ""},
	{"the ledger", `{"delete": "levada.ledger", "row": {"client": "c"}}`, protocol.BadWrite, ""},
	{"unsynced column", `{"update": "doc", "row": {"id": 1, "secret": "x"}}`, protocol.BadWrite, ""},
	{"no key", `{"update": "doc", "row": {"title": "x"}}`, protocol.BadWrite, ""},
	{"a key past the limit", `{"insert": "Other.a\"b", "row": {"Key": "` + strings.Repeat("k", 8<<10+1) + `"}}`, protocol.BadWrite, ""},
	{"wrong type", `{"update": "doc", "row": {"id": 1, "team": "one"}}`, protocol.BadWrite, ""},
	{"too long", `{"update": "doc", "row": {"id": 1, "title": "123456789012345678901"}}`, protocol.BadWrite, ""},
	{"NUL", `{"update": "doc", "row": {"id": 1, "title": "\u0000"}}`, protocol.BadWrite, ""},
}

// outcomeOf runs a client's next write, and returns its rejection without the id.
func (f *fixture) outcomeOf(w *Writer, id uint64, text string) protocol.Rejection {
	write := ops(id, text)
	write.Settled = id - 1
	if code := f.settle(w, "c", time.Now(), write); code != "" {
		f.Fatalf("%s closed the socket with %s", text, code)
	}
	list := f.rejections("c")
	if len(list) == 0 {
		return protocol.Rejection{}
	}
	if len(list) > 1 || list[0].ID != id {
		f.Fatalf("after write %d the ledger has %v", id, list)
	}
	list[0].ID = 0
	return list[0]
}

func TestOperations(t *testing.T) {
	f := newFixture(t)
	w := f.node(Config{})
	for i, c := range opCases {
		f.exec(resetDocs)
		got := f.outcomeOf(w, uint64(i+1), c.ops)
		if got.Code != c.code || strings.Contains(got.Message, "hidden") {
			t.Errorf("%s: got %v, want the code %q", c.name, got, c.code)
		}
		if c.docs == "" {
			c.docs = seedDocs
		}
		if got := f.value(docs); got != c.docs {
			t.Errorf("%s left %q, want %q", c.name, got, c.docs)
		}
	}
}

func TestHiddenRowsChangeNoOutcome(t *testing.T) {
	f := newFixture(t)
	w, id := f.node(Config{}), uint64(0)
	for _, probe := range []string{
		`{"update": "doc", "row": {"id": 2, "title": "x"}}`,
		`{"update": "doc", "row": {"id": 2, "team": 1}}`,
		`{"update": "doc", "row": {"id": 1, "team": 2, "title": "hidden"}}`,
		`{"delete": "doc", "row": {"id": 2}}`,
		`{"delete": "member", "row": {"team": 2, "person": 2}}`,
		`{"insert": "member", "row": {"team": 2, "person": 2}}`,
		`{"insert": "doc", "row": {"id": 2, "team": 2, "title": "x"}}`,
		`{"insert": "doc", "row": {"id": 3, "team": 2, "title": "hidden"}}`,
		`{"insert": "doc", "row": {"id": 3, "title": "hidden"}}`,
		`{"upsert": "doc", "row": {"id": 2, "team": 2}}`,
		`{"upsert": "doc", "row": {"id": 2}}`,
		`{"upsert": "doc", "row": {"id": 2, "parent": 1}}`,
	} {
		f.exec(resetDocs)
		with := f.outcomeOf(w, id+1, probe)
		f.exec("DELETE FROM doc WHERE team = 2; DELETE FROM member WHERE team = 2")
		without := f.outcomeOf(w, id+2, probe)
		id += 2
		if with != without || with.Code == "" {
			t.Errorf("%s\nwith the hidden rows: %v\nwithout: %v", probe, with, without)
		}
	}
}

func TestWriteIsOneRoundTrip(t *testing.T) {
	f := newFixture(t)
	w := f.node(Config{})
	const text = `{"update": "doc", "row": {"id": 1, "title": "x"}}, {"insert": "event", "row": {"n": 1}}`
	f.outcomeOf(w, 1, text)
	f.outcomeOf(w, 2, `{"update": "doc", "row": {"id": 2, "title": "x"}}`)
	before := w.pool.roundTrips.Load()
	f.outcomeOf(w, 3, text)
	if trips := w.pool.roundTrips.Load() - before; trips != 1 {
		t.Errorf("a write of a known shape took %d round trips", trips)
	}
}

func FuzzCompile(f *testing.F) {
	for _, c := range opCases {
		f.Add("[" + c.ops + "]")
	}
	p, err := new(Writer).policyFor(testSchema)
	if err != nil {
		f.Fatal(err)
	}
	f.Fuzz(func(t *testing.T, text string) {
		var list []protocol.Op
		if json.Unmarshal([]byte(text), &list) != nil {
			return
		}
		if _, rejection := p.Compile(claimOf(ticket{}), sqlgen.Manner{}, sqlgen.Write{Write: &protocol.Write{Ops: list}, Claims: personOne}); rejection != nil {
			stored := ticket{}.Reject(rejection).Args[4]
			if !json.Valid(stored) || len(stored) > 8*ledger.MaxRejectionRunes {
				t.Fatalf("cannot store the rejection %s", stored)
			}
		}
	})
}

func BenchmarkCompile(b *testing.B) {
	p, _ := new(Writer).policyFor(testSchema)
	write := ops(1, `{"update": "doc", "row": {"id": 1, "title": "x", "parent": 7}}`)
	b.ReportAllocs()
	for b.Loop() {
		p.Compile(claimOf(ticket{Client: "c", ID: 1}), sqlgen.Manner{}, sqlgen.Write{Write: write, Claims: personOne})
	}
}

// BenchmarkWrite reports this process's CPU for a write, which is what a node pays.
func BenchmarkWrite(b *testing.B) {
	url := pgtest.Database(b, testDDL)
	w, err := New(Config{URL: url})
	if err = cmp.Or(err, Install(b.Context(), url)); err != nil {
		b.Fatal(err)
	}
	defer w.Close()
	cpu := func() int64 {
		var usage syscall.Rusage
		_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
		return usage.Utime.Nano() + usage.Stime.Nano()
	}
	p := pending{write: ops(1, retitle), claims: personOne, schema: ruled}
	t, before := ticket{Client: "c", Issued: time.Now()}, cpu()
	for b.Loop() {
		t.ID++
		w.settle(b.Context(), t, p)
	}
	b.ReportMetric(float64(cpu()-before)/float64(b.N), "cpu-ns/op")
}
