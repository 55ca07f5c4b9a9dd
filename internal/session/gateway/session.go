package gateway

import (
	"errors"
	"io"
	"net"
	"net/netip"
	"runtime/debug"
	"sync/atomic"
	"time"

	"github.com/levada-sync/levada/internal/engine/sched"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/session/admit"
	"github.com/levada-sync/levada/internal/session/place"
	"github.com/levada-sync/levada/internal/session/presence"
	"github.com/levada-sync/levada/internal/session/spare"
	"github.com/levada-sync/levada/internal/sys/stack"
	"github.com/levada-sync/levada/protocol"
)

// session is one socket from its upgrade to its end. It reads the client's messages, and passes them on to the engine or
// the queue of writes. One goroutine at a time runs it; others touch only its socket and its atomic fields.
type session struct {
	server      *Server
	socket      socket
	reader      reader
	credentials credentials
	polled      bool
	dialed      bool // it came by the door for its hello, and was no spare first
	index       int  // in the session table, counted from 1; guarded by that table's lock

	group        Group
	joined       atomic.Bool // from then on any goroutine may read group
	signedOut    bool        // a copy, which any goroutine may read from then on too
	seat         *place.Seat // likewise; may be nil
	writes       WriteQueue
	visitor      *presence.Visitor
	verification *verification // as in the arrival
	askedAt      atomic.Int64  // when it was last asked to move, as an uptime; 0 if never

	cover spare.Cover
	kept  *kept // nil unless the socket is a spare that watches another node

	compared *row.Public // the last schema with which the client has compared its own
}

func newSession(s *Server, conn net.Conn, source netip.Addr) *session {
	c := &session{server: s, credentials: credentials{server: s, source: source}}
	c.socket.init(conn, c)
	c.reader.init(s, &c.socket)
	return c
}

func (c *session) newHandshake(hello protocol.EarlyHello) *handshake {
	c.reader.handshake = &handshake{
		credentials: &c.credentials, reader: &c.reader, earlyHello: hello,
		register: func() *protocol.Error { return c.server.sessions.add(c, c.credentials.account()) },
	}
	return c.reader.handshake
}

// arrive takes the client as far as the engine. The serial rises with each socket that the node accepts.
func (c *session) arrive(serial uint64, h *handshake) error {
	stack.Grow()
	a := &arrival{credentials: &c.credentials, socket: &c.socket, reader: &c.reader, serial: serial}
	early, err := a.run(h)
	if err != nil {
		return err
	}
	c.group, c.verification, c.signedOut = a.group, a.verification, c.credentials.who.SignedOut
	c.seat = a.seat
	if c.joined.Store(true); c.server.evacuations.Load() > 0 {
		c.server.askToMove(c)
	}
	for _, m := range early {
		if err := c.handle(m.text, m.heard); err != nil {
			return err
		}
	}
	return nil
}

// start takes what the socket does before it first waits for its client. It never blocks.
func (c *session) start(open func() error) { c.server.warm.run(func() { c.begin(open) }) }

func (c *session) begin(open func() error) {
	if err := c.guard(open); err != nil {
		c.end(err)
		return
	}
	c.reader.share.release()
	if c.polled = c.server.poller != nil && c.server.poller.Add(&c.socket.Conn, &c.socket); c.polled {
		c.run()
	} else {
		go c.run() // it keeps its stack, and the hello has grown this one
	}
}

// run handles messages until the socket closes, or until it has to wait and the poller can do that instead.
func (c *session) run() {
	c.reader.input.doing.Store(handling)
	err := c.guard(c.serve)
	c.reader.input.doing.Store(listening)
	switch {
	case err != nil:
		c.end(err)
	case c.socket.park(c.run):
		if !c.server.poller.Watch(&c.socket.Conn) {
			c.socket.Close(nil)
		}
	default:
		c.end(errGone)
	}
}

// guard keeps a bug that one client's input reaches from taking all the other clients with it.
func (c *session) guard(step func() error) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			c.server.cfg.Log.Error("a bug closed a socket; please report it",
				"panic", cause, "stack", string(debug.Stack()))
			err = protocol.Errorf(protocol.Internal, "the node failed on a message")
		}
	}()
	return step()
}

// serve returns nil when the session is to be parked.
func (c *session) serve() error {
	for !c.polled || c.reader.input.poll() {
		c.reader.input.deadline = (time.Time{})
		if !c.reader.input.wait() {
			return errGone
		}
		if err := c.receive(); err != nil {
			return err
		}
	}
	return nil
}

// receive handles the message or control frame whose first byte has come, and any that pass between its parts.
func (c *session) receive() error {
	if c.kept != nil {
		return c.receiveOnSpare()
	}
	c.reader.input.deadline = time.Now().Add(c.server.cfg.patience.message)
	c.reader.beginInput()
	defer c.reader.share.release()
	for {
		text, err := c.reader.readText(protocol.MaxWriteBytes)
		if err == nil && text != nil {
			c.socket.Heard()
			err = c.handle(text, c.reader.input.heardAt())
		}
		if err != nil || len(c.reader.upload.partial) == 0 {
			if !c.reader.input.buffered() {
				c.reader.endInput()
			}
			return err
		}
	}
}

var errTooManyOps = protocol.Errorf(protocol.TooLarge, "a write may have %d operations", maxOps)

// pay charges for a message's queries or operations, and refuses one that has too many.
func (c *session) pay(m outline) error {
	paid := true
	switch {
	case m.Type == "open" && m.Queries > maxQueries:
		return errTooManyQueries
	case m.Type == "open":
		paid = c.reader.meter.payToRead(time.Duration(m.Queries) * sched.OpenPrice)
	case m.Type != "write":
	case c.credentials.who.SignedOut: // a rejection would be a row in the ledger, which nobody unknown must be able to fill
		return errSignedOutWrite
	case m.Ops > maxOps:
		return errTooManyOps
	default:
		paid = c.reader.meter.payToWrite(1 + int(m.Ops)/opsPerWrite)
	}
	if !paid {
		return errGone
	}
	return nil
}

// checkLength refuses a message that is too long for its type.
func checkLength(kind string, text []byte) error {
	limit := protocol.MaxMessageBytes
	if kind == "write" {
		limit = protocol.MaxWriteBytes
	}
	if len(text) > limit {
		return errTooLong(limit)
	}
	return nil
}

// decodePaid returns a message once it has been paid for. Decoded, it can take many times its text, so a large one waits
// for its user's rate as a text, which counts against the user's memory.
func (c *session) decodePaid(text []byte) (protocol.Message, error) {
	if len(text) <= messageUnit {
		m, err := c.server.decoder.message(text)
		if err != nil {
			return nil, err
		}
		return m, c.pay(outlineOf(m))
	}
	head, err := c.server.decoder.skim(text)
	if err == nil {
		err = checkLength(head.Type, text)
	}
	if err == nil {
		err = c.pay(head)
	}
	if err != nil {
		return nil, err
	}
	m, err := c.server.decoder.message(text)
	if err == nil && outlineOf(m).Type != "" && outlineOf(m).Type != head.Type {
		return nil, protocol.Errorf(protocol.BadMessage, "a message has one type")
	}
	return m, err
}

func (c *session) handle(text []byte, heard time.Time) error {
	m, err := c.decodePaid(text)
	if err != nil {
		return err
	}
	switch m := m.(type) {
	case *protocol.Open:
		c.group.Open(m.Queries)
	case *protocol.Close:
		return c.closeQueries(m.IDs, heard)
	case *protocol.Write:
		if !c.credentials.holds {
			return errCannotHold
		}
		c.write(m)
	case *protocol.Token:
		return c.takeToken(m)
	case *protocol.Enter:
		return c.enterRoom(m)
	case *protocol.Here:
		return c.atSeat(m.ID, func(v *presence.Visitor) { v.Here(m) })
	case *protocol.Leave:
		return c.atSeat(m.ID, func(v *presence.Visitor) { v.Leave(m) })
	case *protocol.Got:
		if c.socket.Got(m.Parts); c.socket.courier != nil {
			c.socket.courier.got(m.Rows)
		}
		if m.Settled > 0 && c.writes != nil {
			c.writes.Acknowledge(m.Settled)
		}
	case *protocol.Ask:
		c.reader.confirm()
	case *protocol.Watched:
		c.takeWatcher(m.By)
	case *protocol.Ping:
		c.sendHeartbeat()
	case *protocol.Compare:
		c.compare(m)
	case *protocol.Verified:
		return c.verification.takeAnswer()
	default:
		return protocol.Errorf(protocol.BadMessage, "after the hello, a client sends only open, close, write, token, got, ask, compare, watched, ping, enter, here and leave")
	}
	return nil
}

func (c *session) takeToken(m *protocol.Token) error {
	if !c.reader.meter.payToRead(sched.TokenPrice) {
		return nil
	}
	if !m.Extend {
		return c.credentials.renew(c.socket.ctx, m.Token, c.group.Refresh)
	}
	if who, ok := c.credentials.extend(c.socket.ctx, m.Token); ok {
		c.credentials.who = who // a write takes its token to the mutator backend
	}
	return nil
}

func (c *session) write(w *protocol.Write) {
	if c.writes == nil {
		c.writes = c.server.cfg.Writes(Writer{
			Client: c.credentials.client, User: c.credentials.who.User, Issued: c.credentials.issued,
			Schema: c.server.schema, Fail: c.socket.Close,
		})
	}
	c.writes.Submit(w, c.credentials.who)
}

// schema returns the node's latest, whose rules apply to every write whatever its client has heard; or nil.
func (s *Server) schema() *row.Schema { return s.cfg.Engine.State().Epoch.Schema }

func unavailable(format string, args ...any) *protocol.Error {
	err := protocol.Errorf(protocol.Unavailable, format, args...)
	err.RetryMS = admit.LeastRetry.Milliseconds()
	return err
}

// end is the last thing that a session does. A cause that is a *protocol.Error goes to the client.
func (c *session) end(cause error) {
	if reason, _ := errors.AsType[*protocol.Error](cause); reason == nil && c.reader.input.err == io.EOF {
		c.socket.Abandon()
	} else {
		c.socket.Close(reason)
	}
	c.leaveSpares()
	c.reader.share.release()
	if c.writes != nil {
		c.writes.Close()
	}
	if c.visitor != nil {
		c.visitor.Close()
	}
	if c.seat.Leave(); c.group != nil {
		c.group.Leave()
	}
	if c.socket.courier != nil {
		c.socket.courier.close()
	}
	if c.socket.FirstPatch != nil {
		c.socket.FirstPatch()
	}
	if c.polled {
		c.server.poller.Remove(&c.socket.Conn, &c.socket)
	}
	c.reader.input.close()
	c.socket.HangUp(c.server.cfg.patience.linger)
	c.server.sessions.remove(c, c.credentials.account())
	c.server.running.Done()
}
