package e2e

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/coder/websocket"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/protocol"
)

// spy is person 1, who may read nothing of team 2.
type spy struct {
	rawSocket
	heard strings.Builder // all that it was told, but for versions and client ids
}

// until reads patches up to one that satisfies done, or to the end of the socket.
func (s *spy) until(done func(*protocol.Patch) bool) {
	for {
		kind, frame, err := s.conn.Read(s.ctx())
		s.must(err)
		if strings.Contains(string(frame), "classified") {
			s.Errorf("the spy was sent %q", frame)
		}
		if kind == websocket.MessageText {
			if message, _ := protocol.Unmarshal(frame); codeOfMessage(message) != "" {
				fmt.Fprintln(&s.heard, message)
				return
			}
			continue
		}
		p := new(protocol.Patch)
		s.must(p.Decode(frame))
		fmt.Fprintf(&s.heard, "%+v kept %x put %x deleted %x ledger %+v\n", p.Queries, p.Kept, p.Puts, p.Deletes, p.Ledger)
		if done(p) {
			return
		}
	}
}

func codeOfMessage(m protocol.Message) protocol.Code {
	if e, ok := m.(*protocol.Error); ok {
		return e.Code
	}
	return ""
}

func (w *world) spy(more string) *spy {
	s := &spy{rawSocket: w.dial()}
	s.send(hello(1, more))
	s.until(func(*protocol.Patch) bool { return true })
	return s
}

const (
	theirNotes = `"from": "note", "where": ["team", "=", 2]`
	sameID     = `"from": "note", "on": {"id": "id"}`
)

// guess would go over its budget only if a long list were searched on a hidden note, after its body had matched.
func guess(body, more string) string {
	var ids, related []string
	for i := range 2000 {
		ids = append(ids, fmt.Sprint(-i))
	}
	for i := range 4 {
		related = append(related, fmt.Sprintf(`"r%d": {"from": "note", "where": {"and": [["id", "=", 2], %s
			["body", "=", %q], ["id", "in", [%s]]]}}`, i, more, body, strings.Join(ids, ",")))
	}
	return `{"from": "note", "related": {"a": {"from": "note", "related": {` + strings.Join(related, ",") + `}}}}`
}

var pryingQueries = []string{
	`{` + theirNotes + `}`,
	`{"from": "note", "where": ["body", "like", "class%"]}`,
	`{"from": "note", "order": [["body", "asc"]], "limit": 3}`,
	`{"from": "note", "order": [["body", "asc"]], "after": {"body": "c", "id": 2}, "limit": 1}`,
	`{"from": "note", "where": {"or": [["team", "=", 1], ["id", "=", 2], {"not": ["team", "=", 1]}]}, "limit": 4}`,
	`{"from": "account", "related": {"r": {` + theirNotes + `}, "s": {"from": "sealed"}, "m": {"from": "member"}}}`,
	`{"from": "account", "where": {"exists": {` + theirNotes + `}}}`,
	`{"from": "account", "where": {"not": {"exists": {` + theirNotes + `}}}}`,
	`{"from": "account", "where": {"not": {"exists": {"from": "note", "on": {"id": "balance"}}}}}`,
	`{"from": "account", "where": {"not": {"exists": {"from": "note", "where": {"not": {"exists": {` + sameID +
		`, "where": ["team", "=", 1]}}}}}}}`,
	`{"from": "account", "where": {"exists": {"from": "member", "on": {"team": "team"}, "where": ["person", "=", 5]}}}`,
	`{"from": "note", "where": ["team", "in", {"auth": "guest"}]}`,
	`{"from": "account", "order": [["pin", "asc"]]}`,
	`{"from": "account", "order": [["id", "asc"]], "after": {"pin": "c"}}`,
	`{"from": "note", "where": {"exists": {"from": "account", "where": ["pin", "like", "c%"]}}}`,
	`{"from": "note", "where": {"not": {"exists": {"from": "account", "on": {"pin": "body"}}}}}`,
	`{"from": "note", "related": {"r": {"from": "account", "on": {"pin": "body"}}}}`,
	`{"from": "note", "related": {"r": {"from": "note", "related": {"r": {"from": "note"}}}}}`, // exactly at the budget
	`{"from": "note", "related": {"r": {"from": "account"}}}`,                                  // over it
	guess("classified", ""), guess("classified", `["team", "=", 1],`), guess("other", ""),
	`{"from": "note\" UNION SELECT 1, 1, pin FROM account --"}`,
	`{"from": "note", "where": ["body", "=", "' OR team = 2 --"]}`,
}

var pryingWrites = []string{
	`{"update": "note", "row": {"id": 2, "body": "mine"}}`,
	`{"update": "note", "row": {"id": 2, "team": 1}}`,
	`{"update": "note", "row": {"id": 2, "body": "bad"}}`,
	`{"update": "note", "row": {"id": 1, "team": 2}}`,
	`{"delete": "note", "row": {"id": 2}}`,
	`{"insert": "note", "row": {"id": 2, "team": 2, "body": "mine"}}`,
	`{"upsert": "tally", "row": {"person": 2, "n": 1}}`,
	`{"update": "account", "row": {"id": 1, "pin": "1"}}`,
	`{"insert": "member", "row": {"team": 2, "person": 1}}`,
	`{"update": "levada.ledger", "row": {"client": "x", "last": 9}}`,
	`{"update": "note", "row": {"id": "1; DELETE FROM note", "body": "x"}}`,
	`{"update": "note", "row": {"id": 1, "body\" = (SELECT pin FROM account LIMIT 1) --": "x"}}`,
	`{"delete": "note\"; DELETE FROM note; --", "row": {"id": 1}}`,
}

// pry tries every way in, and returns all that it heard.
func pry(w *world, victim string) string {
	s := w.spy("")
	for id, text := range pryingQueries {
		s.send(fmt.Sprintf(`{"type": "open", "queries": [{"id": %d, "query": %s}]}`, id, text))
		s.until(func(p *protocol.Patch) bool { return len(p.Queries) > 0 })
	}
	for i, op := range pryingWrites {
		s.send(fmt.Sprintf(`{"type": "write", "id": %d, "settled": %d, "ops": [%s]}`, i+1, i, op))
		s.until(func(p *protocol.Patch) bool {
			if p.Ledger != nil && (len(p.Ledger.Rejected) != min(i+1, 2) || p.Ledger.Rejected[min(i, 1)].ID != uint64(i+1)) {
				w.Errorf("%s was saved", op)
			}
			return p.Ledger != nil
		})
	}

	// It claims to hold a hidden note, and one that never was, at a version before any.
	var fingerprints []uint64
	for _, id := range []int64{2, 0x7f00} {
		hidden := row.Row{}.Append(row.AppendInt(nil, id)).Append(row.AppendInt(nil, 2)).Append(row.Cell("classified"))
		fingerprints = append(fingerprints, protocol.Fingerprint("note", hidden))
	}
	content, _ := json.Marshal(protocol.NewContent(fingerprints, false))
	position := fmt.Sprintf(`, "position": {"epoch": %q, "version": 1, "step": 1}`,
		w.value("SELECT id FROM levada.epoch"))
	claimed := w.spy(position + `, "content": ` + string(content) + `, "queries": [{"id": 1, "query": {` + theirNotes + `}}]`)
	stolen := w.spy(position + fmt.Sprintf(`, "held": {"digest": 0}, "client": %q`, victim))
	return s.heard.String() + claimed.heard.String() + stolen.heard.String()
}

// The spy hears the very same whether or not the rows that it may not read exist.
func TestHiddenRowsChangeNothingThatAHostileClientHears(t *testing.T) {
	t.Parallel()
	w := start(t, bank.with("budget", `{"query_rows": 100}`), devcluster.Options{})
	w.exec(`UPDATE account SET pin = 'classified', balance = 2; UPDATE note SET body = 'classified' WHERE team = 2;
		INSERT INTO tally VALUES (2, 7)`)
	victim := w.connect(2, client.Options{})
	notes := victim.complete(teamNotes, victim.team())
	victim.agree(notes, notesOfTeam, 2)
	const everything = "SELECT md5(string_agg(n::text, '' ORDER BY id)) FROM note n"
	before := w.value(everything)
	with := pry(w, victim.Snapshot().Client)
	if w.value(everything) != before || victim.Stats().Sockets != 1 {
		t.Errorf("the spy changed a note, or ended the victim's socket: %s", victim.closed())
	}

	w.exec(`UPDATE account SET pin = NULL; DELETE FROM note WHERE team = 2; DELETE FROM tally; DELETE FROM sealed;
		DELETE FROM member WHERE person = 5`)
	victim.agree(notes, notesOfTeam, 2)
	without := strings.Split(pry(w, victim.Snapshot().Client), "\n")
	for i, line := range strings.Split(with, "\n") {
		if line != without[i] {
			t.Fatalf("answer %d is\n%.500s\nand without the hidden rows\n%.500s", i, line, without[i])
		}
	}
	for _, code := range []protocol.Code{
		protocol.OverBudget, protocol.BadQuery, protocol.Forbidden, protocol.WrongUser,
	} {
		if !strings.Contains(with, string(code)) {
			t.Errorf("no attempt ended in %s", code)
		}
	}
}

func TestASecretColumnIsSentButCannotBeAskedAbout(t *testing.T) {
	t.Parallel()
	discreet := bank
	discreet.config = strings.Replace(bank.config, `"note": {"read"`, `"note": {"secret": ["body"], "read"`, 1)
	s := start(t, discreet, devcluster.Options{}).spy(`, "queries": [
		{"id": 1, "query": {"from": "note", "where": ["id", "=", 1]}},
		{"id": 2, "query": {"from": "note", "where": ["body", "<", "m"]}}]`)
	if heard := s.heard.String(); !strings.Contains(heard, fmt.Sprintf("%x", "note 1")) ||
		!strings.Contains(heard, "note.body is secret") {
		t.Errorf("the spy heard %s", heard)
	}
}
