package write

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/protocol"
)

var withSessions = testSchema.With(testSchema.Tables, json.RawMessage(
	strings.Replace(testRules, `"member": {`, `"member": {"session": {"while": ["person", "=", {"auth": "sub"}]}, `, 1)))

func sessionRuled() *row.Schema { return withSessions }

func TestARowWriteDoesNotOutliveItsSession(t *testing.T) {
	f := newFixture(t)
	w, ending := f.node(Config{}), pgtest.Connect(t, f.url)
	failed := make(chan *protocol.Error, 1)
	socket := Socket{Client: "a", Issued: time.Now(), Schema: sessionRuled, Fail: func(e *protocol.Error) { failed <- e }}
	q := w.Open(socket)
	q.Submit(ops(1, `{"insert": "notice", "row": {"id": 2, "author": 1}}`), personOne)
	f.untilLast("a", "1")
	if got := w.JudgeSession(t.Context(), socket, personOne); *got != *protocol.SessionUnseen() {
		t.Errorf("a user whose session Postgres has is told %v", got)
	}

	if _, err := ending.Exec(t.Context(), "BEGIN; DELETE FROM member WHERE person = 1"); err != nil {
		t.Fatal(err)
	}
	q.Submit(ops(2, `{"delete": "notice", "row": {"id": 2}}`), personOne)
	f.until("the write waits", func() bool { return f.value("SELECT bool_or(NOT granted) FROM pg_locks") == "true" })
	if _, err := ending.Exec(t.Context(), "COMMIT"); err != nil {
		t.Fatal(err)
	}
	for _, got := range []*protocol.Error{<-failed, w.JudgeSession(t.Context(), socket, personOne)} {
		if *got != *protocol.SessionEnded() {
			t.Errorf("the client is told %v", got)
		}
	}
	f.want("SELECT (last, rejected, (SELECT count(*) FROM notice)) FROM levada.ledger", "(1,[],2)")
}

func TestASessionWhoseRowIsReplacedHasNotEnded(t *testing.T) {
	f := newFixture(t)
	w, moving := f.node(Config{}), pgtest.Connect(t, f.url)
	if _, err := moving.Exec(t.Context(), "BEGIN; DELETE FROM member WHERE person = 1; INSERT INTO member VALUES (9, 1)"); err != nil {
		t.Fatal(err)
	}
	told := make(chan *protocol.Error, 1)
	go func() { told <- w.JudgeSession(t.Context(), Socket{Schema: sessionRuled}, personOne) }()
	f.until("the test waits", func() bool { return len(told) > 0 || f.value("SELECT bool_or(NOT granted) FROM pg_locks") == "true" })
	if _, err := moving.Exec(t.Context(), "COMMIT"); err != nil {
		t.Fatal(err)
	}
	if got := <-told; *got != *protocol.SessionUnseen() {
		t.Errorf("a user who has had a session at every commit is told %v", got)
	}
}

func TestAClaimTestsTheSessionAndKeepsIt(t *testing.T) {
	f := newFixture(t)
	call, err := f.node(Config{}).sessionCall(t.Context(), pending{claims: personOne, schema: sessionRuled}, false)
	if err != nil {
		t.Fatal(err)
	}
	backend := pgtest.Connect(t, f.url)
	claim := func(id uint64) error {
		ticket := ticket{Client: "a", Issued: time.Now(), ID: id, Owner: "o", Session: call}
		_, err := backend.Exec(t.Context(), "COMMIT; BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT levada.claim('"+ticket.String()+"')")
		return err
	}
	if err := claim(1); err != nil {
		t.Fatal(err)
	}
	f.want("SELECT array_agg(person) FROM (SELECT person FROM member FOR NO KEY UPDATE SKIP LOCKED) free", "{2}")
	if _, err := backend.Exec(t.Context(), "DELETE FROM member WHERE person = 1"); err != nil {
		t.Fatal(err)
	}
	if err := claim(2); err == nil || !strings.Contains(err.Error(), "has ended") {
		t.Errorf("a claim without a session gives %v", err)
	}
	f.want("SELECT last FROM levada.ledger", "1")
}
