package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/protocol"
)

// These tests script the far end of a real socket, to make it do what a healthy node never would.
// Package oracle runs the client against real nodes.

const noteSchema = `{"tables": [{"id": 1, "name": "note", "key": [0],
	"columns": [{"name": "id", "type": {"kind": "int", "name": "int8"}}]}]}`

type peer struct {
	t    *testing.T
	addr string
	conn *websocket.Conn
}

// listen starts n servers, and returns their addresses and the sockets that they accept.
func listen(t *testing.T, n int) (addrs []string, peers chan peer) {
	peers = make(chan peer, 100)
	for range n {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if conn, err := websocket.Accept(w, r, nil); err == nil && r.URL.Path == "/sync" {
				peers <- peer{t, r.Host, conn}
			}
		}))
		t.Cleanup(server.Close)
		addrs = append(addrs, server.Listener.Addr().String())
	}
	return addrs, peers
}

func (p peer) read() protocol.Message {
	p.t.Helper()
	_, frame, err := p.conn.Read(deadline(p.t))
	if err != nil {
		p.t.Fatal(err)
	}
	message, _ := protocol.Unmarshal(frame)
	return message
}

func (p peer) say(m protocol.Message) {
	frame, _ := protocol.Marshal(m)
	_ = p.conn.Write(p.t.Context(), websocket.MessageText, frame)
}

func (p peer) patch(patch protocol.Patch) {
	_ = p.conn.Write(p.t.Context(), websocket.MessageBinary, patch.Append(nil))
}

// load answers a hello with a replica that holds note 1.
func (p peer) load(beatMS int64) *protocol.Hello {
	hello := p.read().(*protocol.Hello)
	p.say(&protocol.Welcome{Client: "c", Epoch: "e", SchemaID: "s", Schema: []byte(noteSchema), BeatMS: beatMS})
	note := row.Row{}.Append(row.Cell{1})
	p.patch(protocol.Patch{
		First: true, Reset: true, FromVersion: hello.Position.Version, FromStep: hello.Position.Step, Version: 5,
		Puts: protocol.Items{}.Append(1, note), PutCount: 1, Digest: protocol.Hash(1, note),
	})
	return hello
}

func deadline(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	return ctx
}

func start(t *testing.T, options Options) *Client {
	options.Token, options.User = StaticToken("token"), "1"
	c, err := New(options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	return c
}

func waitLive(t *testing.T, c *Client) {
	t.Helper()
	if _, err := c.Wait(deadline(t), func(s *Snapshot) bool { return s.Live }); err != nil {
		t.Fatal(err)
	}
}

func TestRejectionIsStoredBeforeItIsReported(t *testing.T) {
	addrs, peers := listen(t, 1)
	file := File(filepath.Join(t.TempDir(), "state"))
	pendingOnDisk := func() bool { state, _ := file.Load(); return bytes.Contains(state, []byte(`"pending"`)) }
	c := start(t, Options{Addrs: addrs, Storage: file, Observer: Observer{
		Sent: func(frame []byte) {
			if bytes.Contains(frame, []byte(`"write"`)) && !pendingOnDisk() {
				t.Error("a write was sent before it was stored")
			}
		},
		Settled: func(Outcome) {
			if pendingOnDisk() {
				t.Error("a rejection was reported before it was stored")
			}
		},
	}})
	node := <-peers
	node.load(0)
	waitLive(t, c)
	q, _ := c.Open(`{"from": "note"}`, nil)
	w, err := c.Write(Delete("note", Values{"id": 1}))
	if err != nil || len(q.Result().Rows) != 0 {
		t.Fatalf("the delete is not shown at once: %v", err)
	}
	<-q.Changed()
	node.read()
	node.read()
	node.patch(protocol.Patch{
		FromVersion: 5, FromStep: 1, Version: 6, Digest: protocol.Hash(1, row.Row{}.Append(row.Cell{1})),
		Ledger: &protocol.Ledger{Last: 1, Rejected: []protocol.Rejection{{ID: 1, Code: protocol.Forbidden}}},
	})
	var rejection *protocol.Error
	if err := w.Wait(deadline(t)); !errors.As(err, &rejection) || len(q.Result().Rows) != 1 || len(q.Changed()) != 1 {
		t.Fatalf("%v, with %v", err, q.Result())
	}
	c.Close()
	if _, err := c.Open(`{"from": "note"}`, nil); !errors.Is(err, ErrClosed) {
		t.Fatal(err)
	}

	q, _ = start(t, Options{Addrs: addrs, Storage: file}).Open(`{"from": "note"}`, nil)
	if result := q.Result(); result.State != Partial || len(result.Rows) != 1 {
		t.Fatalf("after a restart: %v", result)
	}
	if hello := (<-peers).load(0); hello.Client != "c" || hello.Settled != 1 || hello.Position.Step != 2 {
		t.Fatalf("%+v", hello)
	}
}

func TestARejectionThatWasStoredJustBeforeACrashIsReportedAfterIt(t *testing.T) {
	addrs, peers := listen(t, 1)
	file, atCrash := File(filepath.Join(t.TempDir(), "state")), File(filepath.Join(t.TempDir(), "state"))
	c := start(t, Options{Addrs: addrs, Storage: file, Observer: Observer{Settled: func(Outcome) {
		state, _ := file.Load()
		_ = atCrash.Save(state)
	}}})
	node := <-peers
	node.load(0)
	waitLive(t, c)
	w, _ := c.Write(Delete("note", Values{"id": 1}))
	node.read()
	node.patch(protocol.Patch{
		FromVersion: 5, FromStep: 1, Version: 6, Digest: protocol.Hash(1, row.Row{}.Append(row.Cell{1})),
		Ledger: &protocol.Ledger{Last: 1, Rejected: []protocol.Rejection{{ID: 1, Code: protocol.Forbidden}}},
	})
	want := fmt.Sprint([]any{w.Ref(), w.Wait(deadline(t))})
	c.Close()

	told := func(storage Storage) string {
		var all []any
		c := start(t, Options{Addrs: addrs, Storage: storage, Observer: Observer{Settled: func(o Outcome) {
			all = append(all, o.Ref, o.Err)
		}}})
		c.RefreshToken() // any step reports
		c.Close()
		return fmt.Sprint(all)
	}
	if first, second, clean := told(atCrash), told(atCrash), told(file); first != want || second != "[]" || clean != "[]" {
		t.Errorf("after a crash it told %s, want %s; then %s; and without a crash %s", first, want, second, clean)
	}
}

func TestClientEndsRatherThanActOnWhatItCannotStore(t *testing.T) {
	addrs, peers := listen(t, 1)
	c := start(t, Options{Addrs: addrs, Storage: File(filepath.Join(t.TempDir(), "absent", "state"))})
	(<-peers).load(0)
	if s, err := c.Wait(deadline(t), func(s *Snapshot) bool { return s.Client != "" }); err == nil {
		t.Fatalf("it went on as %q", s.Client)
	}
}

func TestClientLeavesAFrozenNode(t *testing.T) {
	addrs, peers := listen(t, 2)
	start(t, Options{Addrs: addrs})
	frozen := <-peers
	frozen.load(100)
	if next := <-peers; next.addr == frozen.addr {
		t.Fatal("it tried the frozen node again")
	}
}

func TestStoppedClientWaitsForTheApp(t *testing.T) {
	addrs, peers := listen(t, 1)
	c := start(t, Options{Addrs: addrs})
	q, _ := c.Open(`{"from": "note"}`, nil)
	node := <-peers
	node.read()
	node.say(protocol.Errorf(protocol.WrongUser, "who?"))
	var reason *protocol.Error
	if _, err := q.Complete(deadline(t)); !errors.As(err, &reason) || reason.Code != protocol.WrongUser {
		t.Fatal(err)
	}
	c.Resume()
	(<-peers).load(0)
	waitLive(t, c)
}

func TestEndpoint(t *testing.T) {
	for addr, want := range map[string]string{
		"host:1":                "http://host:1/sync?spare",
		"ws://host/sync":        "http://host/sync?spare",
		"wss://host/app/":       "https://host/app/sync?spare",
		"https://host/sync?k=v": "https://host/sync?k=v&spare",
		"ftp://host":            "",
	} {
		if got, _ := endpoint(addr, "spare"); got != want {
			t.Errorf("%s gives %q, want %q", addr, got, want)
		}
	}
}

func TestAQueryWaitsOutAnOverloadedNodeAndTheLogIsTold(t *testing.T) {
	addrs, peers := listen(t, 1)
	var log bytes.Buffer
	c, err := New(Options{Addrs: addrs, Token: StaticToken("t"), Logger: slog.New(slog.NewTextHandler(&log, nil))})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	p := <-peers
	p.read()
	p.say(&protocol.Welcome{Client: "c", Epoch: "e", SchemaID: "s", Schema: []byte(noteSchema), BeatMS: 600_000})
	p.patch(protocol.Patch{First: true, Reset: true})
	if _, err := c.Wait(deadline(t), func(s *Snapshot) bool { return s.Live }); err != nil {
		t.Fatal(err)
	}
	q, _ := c.Open(`{"from": "note"}`, nil)
	refused := protocol.QueryState{State: protocol.Refused, Code: protocol.Overloaded, Message: "too busy"}
	for step, state := range []protocol.QueryState{refused, refused, {State: protocol.Complete}} {
		state.ID = p.read().(*protocol.Open).Queries[0].ID
		p.patch(protocol.Patch{FromStep: uint64(step + 1), Queries: []protocol.QueryState{state}})
	}
	if _, err := q.Complete(deadline(t)); err != nil {
		t.Fatal(err)
	}
	if c.Close(); strings.Count(log.String(), "too busy") != 1 {
		t.Errorf("the log should give the reason once, and has %q", log.String())
	}
}
