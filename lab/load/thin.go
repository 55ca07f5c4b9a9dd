package load

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/levada-sync/levada/client/core"
	"github.com/levada-sync/levada/internal/dev/workload"
	"github.com/levada-sync/levada/lab/check/verdict"
	"github.com/levada-sync/levada/lab/network"
	"github.com/levada-sync/levada/protocol"
)

// thin is a device that speaks the protocol and keeps no values. The user's lock guards it.
type thin struct {
	user  *user
	route route

	socket   *network.Socket // from the hello on
	node     *node           // from the welcome on
	live     bool            // from the first patch on
	deferred []protocol.Message

	client  string
	queries map[uint32]protocol.Query
	lastID  uint32
	settled uint64
	writes  []protocol.Write // that are not settled
	sent    int              // how many of those this socket has had
	risked  int              // how many any socket has had

	nextLine string // of the socket's next patch
	line     string // of the last patch
	version  uint64 // likewise
}

func newThin(u *user) *thin {
	return &thin{user: u, queries: map[uint32]protocol.Query{}}
}

func (t *thin) addr() string { return t.route.Addr() }

func (t *thin) end() bool { return t.live }

func (t *thin) open(texts []json.RawMessage, params workload.Values) (ids []uint32) {
	message := new(protocol.Open)
	for _, text := range texts {
		t.lastID++
		q := protocol.Query{ID: t.lastID, Query: text, Params: params}
		t.queries[q.ID], message.Queries, ids = q, append(message.Queries, q), append(ids, q.ID)
	}
	t.send(message)
	return ids
}

func (t *thin) close(ids []uint32) {
	message := new(protocol.Close)
	for _, id := range ids {
		if _, open := t.queries[id]; open {
			delete(t.queries, id)
			message.IDs = append(message.IDs, id)
		}
	}
	if message.IDs != nil {
		t.send(message)
	}
}

func (t *thin) refreshToken() { t.send(&protocol.Token{Token: t.user.token()}) }

// send drops a message if no hello is on its way: the next hello says as much.
func (t *thin) send(m protocol.Message) {
	if t.node != nil {
		t.transmit(m)
	} else if c := t.route.present; c != nil && c.greeted {
		t.deferred = append(t.deferred, m)
	}
}

func (t *thin) write(ops []protocol.Op, _ *workload.ClientWrite) error {
	t.writes = append(t.writes, protocol.Write{Ops: ops, Basis: t.basis()})
	t.sendWrites()
	return nil
}

func (t *thin) nextWrite() uint64 { return t.settled + uint64(len(t.writes)) + 1 }

// basis is empty before the first patch.
func (t *thin) basis() string { return protocol.Basis(t.line, protocol.Position{Version: t.version}) }

func (t *thin) sendWrites() {
	for ; t.live && t.sent < min(len(t.writes), protocol.MaxPendingWrites); t.sent++ {
		w := &t.writes[t.sent]
		if w.Basis == "" {
			w.Basis = t.basis()
		}
		t.transmit(&protocol.Write{ID: t.settled + uint64(t.sent) + 1, Settled: t.settled, Ops: w.Ops, Basis: w.Basis})
	}
	t.risked = max(t.risked, t.sent)
}

// hello returns what a hello and a prepare message have in common.
func (t *thin) hello() *protocol.Hello {
	r := &t.user.replica
	hello := &protocol.Hello{
		Protocol: protocol.Version, Token: t.user.token(), Client: t.client, Position: r.position,
		Settled: t.settled, Movable: t.route.Movable(), Deflate: true, Edits: true, Line: t.line, Holds: true,
		Spare: true, Places: true, Placed: t.route.Placed(),
	}
	if r.schema != nil {
		hello.Schema = r.schema.id
	}
	for _, id := range slices.Sorted(maps.Keys(t.queries)) {
		hello.Queries = append(hello.Queries, t.queries[id])
	}
	return hello
}

// takeMessage handles a text frame. An error ends the socket.
func (t *thin) takeMessage(message protocol.Message) (err error) {
	switch m := message.(type) {
	case *protocol.Welcome:
		return t.takeWelcome(m)
	case *protocol.Schema:
		t.node, err = t.user.crowd.told(t.node, m)
	case *protocol.Line:
		t.nextLine = m.Line
	case *protocol.NeedContent:
		t.socket.Send(&protocol.Have{Content: t.user.replica.content(t.route.Brief(true))})
		t.user.crowd.tally.Event("a node had no use of a record, and asked for the content")
	case *protocol.Verify:
		if m.Holds(t.user.replica.fingerprints()) {
			t.socket.Send(&protocol.Verified{})
		} else {
			t.route.Mistaken(time.Now())
		}
	case *protocol.Stored:
		t.user.replica.recorded(m.Step)
	case *protocol.Move:
		t.user.uplink.Asked.Store(true)
	case *protocol.Error:
		t.takeError(m)
	}
	return err
}

func (t *thin) takeWelcome(w *protocol.Welcome) (err error) {
	if t.node != nil || t.client != "" && t.client != w.Client {
		return errors.New("the node sent a welcome out of turn, or for another group")
	}
	if t.node, err = t.user.crowd.welcomed(w); err != nil {
		return err
	}
	t.client, t.nextLine = w.Client, w.Line
	for _, m := range t.deferred {
		t.socket.Send(m)
	}
	t.deferred = nil
	return nil
}

func (t *thin) takePatch(frame []byte) error {
	// A resume is measured as a share of a first load, which must not depend on which of the two was compressed.
	t.user.uplink.Received.Add(int64(protocol.PatchSize(frame) - len(frame)))
	var p protocol.Patch
	if p.Decode(frame) != nil || t.node == nil || p.First == t.live || p.First && p.Ledger == nil {
		t.user.replica.forget()
		return fmt.Errorf("%w: it is malformed, or came out of turn", core.ErrBadPatch)
	}
	if err := t.user.patched(&p, t.node, 0); err != nil {
		return err
	}
	t.line, t.version = t.nextLine, p.Version
	if p.First {
		t.live, t.sent = true, 0
		t.route.MarkLive(time.Now())
	}
	for _, q := range p.Queries {
		if q.State == protocol.Refused && q.Code != protocol.Migrating {
			delete(t.queries, q.ID)
		}
	}
	if p.Ledger != nil {
		t.settle(p.Ledger)
		t.sendWrites()
	}
	return nil
}

func (t *thin) settle(ledger *protocol.Ledger) {
	if ledger.Last < t.settled || ledger.Last > t.settled+uint64(t.risked) {
		t.user.crowd.violation(t.user, verdict.SettledByLedger, "a ledger lost a write, or settled one never sent",
			fmt.Sprintf("it is at %d, with %d settled and %d more sent", ledger.Last, t.settled, t.risked))
		return
	}
	for t.settled < ledger.Last {
		var code protocol.Code
		for _, rejection := range ledger.Rejected {
			if rejection.ID == t.settled+1 {
				code = rejection.Code
			}
		}
		if code == protocol.WriteHeld { // none of the lab's faults loses a commit that a device has seen
			t.user.crowd.violation(t.user, verdict.NoNeedlessNo, "a write was held though nothing was lost", t.writes[0].Basis)
		}
		t.settleOne(code)
	}
}

func (t *thin) settleOne(code protocol.Code) {
	t.settled, t.writes, t.sent, t.risked = t.settled+1, t.writes[1:], max(0, t.sent-1), t.risked-1
	t.user.settled(code, t.user.crowd.clock.Now())
}

// newGroup keeps the writes that are sure not to have been applied.
func (t *thin) newGroup(why protocol.Code) {
	for why == protocol.ClientExpired && t.risked > 0 {
		t.settleOne(unknownOutcome)
	}
	t.client, t.settled, t.risked = "", 0, 0
}
