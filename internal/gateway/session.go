package gateway

import (
	"errors"
	"net"
	"net/netip"
	"runtime/debug"
	"sync/atomic"
	"time"

	"github.com/levada-sync/levada/internal/auth"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/protocol"
)

var errTokenExpired = protocol.Errorf(protocol.TokenExpired, "the token has expired")

// session is the receiving side of one socket. One goroutine at a time runs it; others touch only its socket.
type session struct {
	server *Server
	serial uint64 // rises with each socket that the node accepts
	socket socket
	input  input
	polled bool
	index  int // in the session table, counted from 1; guarded by that table's lock
	share  share

	rates     [flowCount]rate
	userRates *userRates // from the hello on

	earlyHello protocol.EarlyHello // until it has been read
	handshake  handshake
	who        auth.Identity
	source     netip.Addr   // of the client, as far as the node can tell
	expires    atomic.Int64 // when the token does, in Unix milliseconds
	client     string
	issued     time.Time
	announced  string // the id of the welcome's schema
	group      Group
	joined     atomic.Bool // from then on any goroutine may read group
	writes     WriteQueue
	prepared   *preparation // nil unless the socket began with a prepare message
	askedAt    atomic.Int64 // when it was last asked to move, since processStart; 0 if never
}

func newSession(s *Server, conn net.Conn, source netip.Addr) *session {
	c := &session{server: s, source: source, share: share{budget: &s.unauthenticatedBytes}}
	c.serial = s.accepted.Add(1)
	c.socket.init(conn, s.outbox, !s.cfg.portable)
	c.input.socket, c.socket.isUnserved = &c.socket, c.isUnserved
	return c
}

func (c *session) start() {
	if err := c.guard(c.arrive); err != nil {
		c.end(err)
		return
	}
	c.share.release()
	c.polled = c.socket.raw != nil && c.server.poller != nil && c.server.poller.add(&c.socket)
	go c.run() // on a new stack, since the hello has grown this one
}

// run handles messages until the socket closes, or until it has to wait and the poller can do that instead.
func (c *session) run() {
	c.input.doing.Store(handling)
	err := c.guard(c.serve)
	c.input.doing.Store(listening)
	switch {
	case err != nil:
		c.end(err)
	case c.socket.park(c.run):
		c.server.poller.watch(&c.socket)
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
	for !c.polled || c.input.poll() {
		c.input.deadline = (time.Time{})
		if !c.input.wait() {
			return errGone
		}
		if err := c.receive(); err != nil {
			return err
		}
	}
	return nil
}

// receive handles the message or control frame whose first byte has come.
func (c *session) receive() error {
	c.input.deadline = time.Now().Add(c.server.cfg.patience.message)
	text, err := c.readText(protocol.MaxMessageBytes)
	if err != nil || text == nil {
		return err
	}
	c.socket.heard()
	if err := c.handle(text, c.input.heardAt()); err != nil {
		return err
	}
	c.share.release()
	n := len(text) // so that the text is not kept while the socket waits
	c.throttle(messages, n/messageUnit)
	c.input.rest(c.chargeBytes(n, true))
	return nil
}

func (c *session) handle(text []byte, heard time.Time) error {
	m, err := c.server.parse(text)
	if err != nil {
		return err
	}
	switch m := m.(type) {
	case *protocol.Open:
		if len(m.Queries) > maxQueries {
			return errTooManyQueries
		}
		if c.throttle(opens, len(m.Queries)) {
			c.group.Open(m.Queries)
		}
	case *protocol.Close:
		if c.throttle(opens, len(m.IDs)/closesPerOpen) {
			c.group.Close(m.IDs, heard)
		}
	case *protocol.Write:
		if c.who.SignedOut { // a rejection would be a row in the ledger, which nobody unknown must be able to fill
			return errSignedOutWrite
		}
		if c.throttleWrites(1 + len(m.Ops)/opsPerWrite) {
			c.write(m)
		}
	case *protocol.Token:
		if c.throttle(tokens, 1) {
			return c.refresh(m.Token)
		}
	default:
		return protocol.Errorf(protocol.BadMessage, "after the hello, a client sends only open, close, write and token")
	}
	return nil
}

func (c *session) write(w *protocol.Write) {
	if c.writes == nil {
		c.writes = c.server.cfg.Writes(Writer{
			Client: c.client, User: c.who.User, Issued: c.issued, Schema: c.server.schema, Fail: c.socket.close,
		})
	}
	c.writes.Submit(w, c.who)
}

// schema returns the node's latest, whose rules hold for every write whatever its client has heard; or nil.
func (s *Server) schema() *row.Schema { return s.cfg.Engine.State().Epoch.Schema }

func (c *session) verifySameUser(token string) (auth.Identity, error) {
	who, err := c.verify(token)
	if err == nil && who.User != c.who.User {
		err = protocol.Errorf(protocol.WrongUser, "a fresh token must have the sub of the first")
	}
	return who, err
}

func (c *session) refresh(token string) error {
	who, err := c.verifySameUser(token)
	if err != nil {
		return err
	}
	c.who = who
	// The engine may keep us waiting, and serves the old claims meanwhile. They must not outlive their own token.
	c.expires.Store(min(c.expires.Load(), who.Expires.UnixMilli()))
	c.group.Refresh(who.Claims)
	c.expires.Store(who.Expires.UnixMilli())
	return nil
}

func (c *session) verify(token string) (auth.Identity, error) {
	if token == protocol.SignedOut {
		return c.server.signedOut()
	}
	who, err := c.server.cfg.Verifier.Verify(c.socket.ctx, token)
	switch {
	case errors.Is(err, auth.ErrExpired):
		return who, errTokenExpired
	case errors.Is(err, auth.ErrNoKeys):
		return who, unavailable("%v", auth.ErrNoKeys)
	case err != nil:
		return who, protocol.Errorf(protocol.Unauthorized, "%.200s", err)
	}
	c.server.claims.check(c.server.schema(), who, c.server.cfg.Log)
	return who, nil
}

func unavailable(format string, args ...any) *protocol.Error {
	err := protocol.Errorf(protocol.Unavailable, format, args...)
	err.RetryMS = leastRetry.Milliseconds()
	return err
}

// end is the last thing that a session does. A cause that is a *protocol.Error goes to the client.
func (c *session) end(cause error) {
	reason, _ := errors.AsType[*protocol.Error](cause)
	c.socket.close(reason)
	c.share.release()
	if c.writes != nil {
		c.writes.Close()
	}
	if c.group != nil {
		c.group.Leave()
	}
	if c.socket.releaseHello != nil {
		c.socket.releaseHello()
	}
	if c.prepared != nil {
		c.prepared.release()
	}
	if c.polled {
		c.server.poller.remove(&c.socket)
	}
	c.socket.hangUp(c.server.cfg.patience.linger)
	c.server.sessions.remove(c, c.account())
	c.server.running.Done()
}
