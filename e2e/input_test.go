package e2e

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"

	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/internal/session/auth"
	"github.com/levada-sync/levada/protocol"
)

// rawSocket says what the Go client never would.
type rawSocket struct {
	*world
	conn *websocket.Conn
}

func (w *world) dial() rawSocket {
	conn, _, err := websocket.Dial(w.ctx(), "ws://"+w.Nodes[0].Addr+"/sync", nil)
	w.must(err)
	conn.SetReadLimit(-1)
	w.Cleanup(func() { conn.CloseNow() })
	return rawSocket{w, conn}
}

// send ignores errors, since a node may close the socket before it has read all of a message.
func (s rawSocket) send(text string) { _ = s.conn.Write(s.ctx(), websocket.MessageText, []byte(text)) }

// next returns the next patch or message that is of interest.
func (s rawSocket) next() any {
	s.Helper()
	for {
		kind, frame, err := s.conn.Read(s.ctx())
		s.must(err)
		if kind == websocket.MessageBinary {
			patch := new(protocol.Patch)
			s.must(patch.Decode(frame))
			return patch
		}
		message, err := protocol.Unmarshal(frame)
		s.must(err)
		switch message.(type) {
		case *protocol.Error, *protocol.Welcome:
			return message
		}
	}
}

func hello(person int, more string) string {
	return fmt.Sprintf(`{"type": "hello", "protocol": 1, "token": %q, "holds": true%s}`, sign(person, time.Hour, nil), more)
}

func (w *world) greeted(person int) (s rawSocket, client string) {
	s = w.dial()
	s.send(hello(person, ""))
	client = s.next().(*protocol.Welcome).Client
	s.next()
	return s, client
}

func TestBadInputFailsOnlyWhatItBelongsTo(t *testing.T) {
	t.Parallel()
	w := start(t, bank, devcluster.Options{})
	c := w.gather(4, nil)
	sockets := c.sockets()
	badMessages(w)
	badQueries(w)
	badWrites(w)
	c.finish(0)
	if c.sockets() != sockets {
		t.Errorf("%d bystanders reconnected", c.sockets()-sockets)
	}
}

func badMessages(w *world) {
	_, stolen := w.greeted(101)
	var signing []byte
	w.must(w.db.QueryRow(w.ctx(), "SELECT secret FROM levada.meta").Scan(&signing))
	lastYear := time.Now().AddDate(-1, 0, 0)
	collected := fmt.Sprintf(`, "client": %q, "settled": 7`, auth.IssueClient(signing, "101", lastYear))
	for _, c := range []struct {
		greeted bool
		text    string
		code    protocol.Code
		action  protocol.Action
	}{
		{false, `{"type": "hello"`, protocol.BadMessage, protocol.Stop},
		{false, `{"type": "open"}`, protocol.BadMessage, protocol.Stop},
		{false, `{"type": "hello", "protocol": 0}`, protocol.OldProtocol, protocol.Stop},
		{false, `{"type": "hello", "protocol": 1, "token": "x"}`, protocol.Unauthorized, protocol.Stop},
		{false, hello(102, fmt.Sprintf(`, "client": %q`, stolen)), protocol.WrongUser, protocol.Stop},
		{false, hello(101, collected), protocol.ClientExpired, protocol.Resync},
		{true, `{"type": "open", "queries": 7}`, protocol.BadMessage, protocol.Stop},
		{true, `{"type": "close", "x": "` + strings.Repeat("x", 2<<20) + `"}`, protocol.TooLarge, protocol.Stop},
		{true, `{"type": "write", "id": 5, "ops": []}`, protocol.WriteGap, protocol.Retry},
		{true, `{"type": "write", "id": 5, "settled": 4, "ops": []}`, protocol.LedgerBehind, protocol.Resync},
	} {
		s := w.dial()
		if c.greeted {
			s, _ = w.greeted(101)
		}
		s.send(c.text)
		if got, _ := s.next().(*protocol.Error); got == nil || got.Code != c.code || got.Action != c.action {
			w.Errorf("%.60s gave %+v, want %s", c.text, got, c.code)
		}
	}
}

func badQueries(w *world) {
	s, _ := w.greeted(101)
	id := 0
	open := func(text string) protocol.QueryState {
		id++
		s.send(fmt.Sprintf(`{"type": "open", "queries": [{"id": %d, "query": %s}]}`, id, text))
		for {
			if patch := s.next().(*protocol.Patch); len(patch.Queries) > 0 {
				return patch.Queries[0]
			}
		}
	}
	for text, mention := range map[string]string{
		`{"from": "audit"}`:                                      "audit",
		`{"from": "levada.ledger"}`:                              "levada.ledger",
		`{"from": "account", "where": ["pin", "=", "1"]}`:        "pin",
		`{"from": "note", "where": ["id", "=", "one"]}`:          "id",
		`{"from": "note", "where": ["id", "=", {"param": "p"}]}`: "p",
		`{"from": "note", "limit": -1}`:                          "limit",
		`[]`:                                                     "object",
	} {
		if got := open(text); got.Code != protocol.BadQuery || !strings.Contains(got.Message, mention) {
			w.Errorf("%s gave %+v", text, got)
		}
	}
	if got := open(`{"from": "note", "limit": 1}`); got.State != protocol.Complete {
		w.Errorf("a good query after bad ones gave %+v", got)
	}
}

func badWrites(w *world) {
	s, _ := w.greeted(101)
	writes := []string{
		`{"insert": "audit", "row": {}}`,
		`{"update": "note", "row": {"id": 1, "nope": 1}}`,
		`{"update": "note", "row": {"id": "one"}}`,
		`{"insert": "note", "row": {"id": 5000, "team": 1, "body": "good"}}`,
	}
	for i, op := range writes {
		s.send(fmt.Sprintf(`{"type": "write", "id": %d, "ops": [%s]}`, i+1, op))
	}
	for {
		if ledger := s.next().(*protocol.Patch).Ledger; ledger != nil && ledger.Last == uint64(len(writes)) {
			text, _ := json.Marshal(ledger.Rejected)
			if len(ledger.Rejected) != 3 || strings.Count(string(text), string(protocol.BadWrite)) != 3 {
				w.Errorf("the rejections are %s", text)
			}
			w.until("Postgres shows the good one", func() bool { return w.value("SELECT max(id) FROM note") == "5000" })
			return
		}
	}
}
