package gateway

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/levada-sync/levada/internal/net/egress"
	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/protocol"
)

// socket is a session's connection, and a group.Socket. It adds to the sending side what a close means for the
// goroutine that reads.
type socket struct {
	// What a patch reads comes first, since the engine fetches that ahead.
	session *session
	line    atomic.Pointer[string] // that the client was last told; from Server.shareLine
	courier *courier               // nil unless the client takes parts; set before the engine gets the socket
	egress.Socket

	ctx     context.Context // ends when the socket closes
	cancel  context.CancelFunc
	confirm func() // if set, closes the socket of a client that the ledger seems to be behind

	mu     sync.Mutex // orders a close against parking, and against a new deadline
	parked func()     // what to run at input or a close; nil while the session runs
}

func (s *socket) init(conn net.Conn, c *session) {
	s.session = c
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.Init(conn, c.server.outbox, s)
}

func (s *socket) Send(m protocol.Message) {
	if err, ok := m.(*protocol.Error); ok && err.Code == protocol.LedgerBehind && s.confirm != nil {
		go s.confirm()
	} else if ok && *err == *protocol.SessionUnseen() && s.session.server.cfg.JudgeSession != nil {
		go s.judgeSession()
	} else {
		s.Socket.Send(m)
	}
}

// SendPatch first tells the client if the line has changed. The node's latest is valid for every earlier version too.
func (s *socket) SendPatch(frame []byte, burst bool) {
	if told, line := s.line.Load(), s.session.server.cfg.History().Line; told != nil && *told != line {
		s.line.Store(s.session.server.shareLine(line))
		s.Socket.Send(&protocol.Line{Line: line})
	}
	if s.courier != nil {
		s.courier.sendPatch(frame, burst)
	} else {
		s.Socket.SendPatch(frame, burst)
	}
}

// shareLine returns one copy of a line for all sockets. Each patch reads it, so it should be in the processor's cache.
func (s *Server) shareLine(line string) *string {
	shared := s.line.Load()
	if shared == nil || *shared != line {
		shared = new(line)
		s.line.Store(shared)
	}
	return shared
}

// judgeSession leaves it to Postgres why the engine has found no session.
func (s *socket) judgeSession() {
	c := s.session
	s.Close(c.server.cfg.JudgeSession(s.ctx, Writer{Schema: c.server.schema}, c.credentials.claims.Load().(query.Values)))
}

func (s *socket) Review() { s.session.review() }

// Closed interrupts the session.
func (s *socket) Closed() {
	s.mu.Lock()
	_ = s.Conn.TCP().SetReadDeadline(time.Unix(1, 0))
	s.cancel()
	s.mu.Unlock()
	s.Wake()
}

func (s *socket) isClosed() bool { return s.ctx.Err() != nil }

// park leaves the session to the next Wake, unless the socket has closed.
func (s *socket) park(resume func()) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.isClosed() {
		return false
	}
	s.parked = resume
	return true
}

func (s *socket) Wake() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.parked != nil {
		s.session.server.warm.run(s.parked)
		s.parked = nil
	}
}

// readUntil sets the deadline for reading, but never undoes the one by which a close interrupts it.
func (s *socket) readUntil(deadline time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.isClosed() {
		_ = s.Conn.TCP().SetReadDeadline(deadline)
	}
}
