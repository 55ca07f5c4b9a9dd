package gateway

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/gobwas/ws"

	"github.com/levada-sync/levada/internal/net/wire"
	"github.com/levada-sync/levada/internal/session/admit"
	"github.com/levada-sync/levada/internal/session/auth"
	"github.com/levada-sync/levada/protocol"
)

// idleBetweenRequests is longer than common proxies keep a connection, so that they are the ones to close it.
const idleBetweenRequests = 75 * time.Second

type connKey struct{}

// newHTTPServer keeps a connection open after an answer by HTTP/1.1 only if the handler asks for that.
func (s *Server) newHTTPServer() *http.Server {
	strangers := new(atomic.Int64)
	return &http.Server{
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.ProtoMajor == 2 && r.TLS != nil {
				s.serveStream(w, r)
				return
			}
			w.Header().Set("Connection", "close")
			s.routes.ServeHTTP(w, r)
		}),
		ConnContext: func(ctx context.Context, conn net.Conn) context.Context {
			ctx = context.WithValue(ctx, requestsKey{}, &requests{conn: tcpOf(conn), strangers: strangers})
			return context.WithValue(ctx, connKey{}, tcpOf(conn))
		},
		MaxHeaderBytes: maxHeaderBytes, IdleTimeout: idleBetweenRequests, HTTP2: http2Config(),
		ReadTimeout: s.cfg.patience.hello, WriteTimeout: s.cfg.patience.hello,
		ErrorLog: slog.NewLogLogger(s.cfg.Log.Handler(), slog.LevelDebug),
	}
}

// Handle serves further requests on the clients' port. Like a socket, each ends if its client stops acknowledging: the
// heartbeats of a stream would never fill the kernel's buffer, so no deadline would pass.
func (s *Server) Handle(pattern string, handler http.Handler) {
	s.routes.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
		if conn, ours := r.Context().Value(connKey{}).(*admit.Conn); ours {
			wire.EndIfPeerDies(conn)
		}
		handler.ServeHTTP(w, r)
	})
}

// Vouch treats a request's connection as one that has shown a good token, until done is called.
func (s *Server) Vouch(r *http.Request) (done func()) {
	c := requestsOf(r)
	if c == nil {
		return func() {}
	}
	c.change(0, 1, s.connLimiter)
	return func() { c.change(0, -1, s.connLimiter) }
}

// Identify checks a token as a hello does. The account is the name under which all that the client takes is charged.
func (s *Server) Identify(r *http.Request, token string) (who auth.Identity, account string, err error) {
	c := credentials{server: s, source: sourceOf(r, s.cfg.Limits.Proxies)}
	c.who, err = c.verify(r.Context(), token)
	return c.who, c.account(), err
}

// Reach waits as a hello with that position does. It reports false if Postgres has since left that epoch, or lost that version.
func (s *Server) Reach(ctx context.Context, at protocol.Position, line string) (has bool, err error) {
	node, err := s.reach(ctx, at, line)
	return err == nil && node.Epoch.ID == at.Epoch && node.Version >= at.Version, err
}

// SocketsPerUser returns that limit.
func (s *Server) SocketsPerUser() int { return s.cfg.Limits.SocketsPerUser }

// Calm reports whether the node would answer a socket's upgrade at once, and then serve it.
func (s *Server) Calm() bool { return s.replaces(nil) && !s.HasCrowd() }

// answerTrial shows a client that a socket can reach it. That needs a frame, since some proxies pass only the upgrade.
// The client is the one to close, since others hold that frame back until the node does.
func (s *Server) answerTrial(w http.ResponseWriter, r *http.Request) {
	conn, _, _, err := ws.HTTPUpgrader{Timeout: s.cfg.patience.hello}.Upgrade(r, w)
	if conn == nil {
		return
	}
	defer tcpOf(conn).Close()
	if err == nil && ws.WriteFrame(conn, ws.NewTextFrame([]byte(`{"type":"beat"}`))) == nil {
		_ = conn.SetDeadline(time.Now().Add(s.cfg.patience.hello))
		_, _ = ws.ReadHeader(conn)
		_ = ws.WriteFrame(conn, ws.NewCloseFrame(ws.NewCloseFrameBody(ws.StatusNormalClosure, "")))
	}
}

// Pipe is the client's end of a connection within this process. It carries WebSocket frames, as a socket does after
// its upgrade, and has no buffer: each write waits until the other end has read it.
type Pipe interface {
	net.Conn
	// Authenticated reports whether a good token has come through it, and it is still open.
	Authenticated() bool
	// Budget returns that of its user's large messages, or nil before a good token has come.
	Budget() *Budget
}

var errNoRoom = errors.New("this node takes no further connection now")

// RefuseSpare answers a request that asks for a spare, as an upgrade may, if it is not to have a Pipe. No Pipe only watches.
func (s *Server) RefuseSpare(w http.ResponseWriter, r *http.Request) (refused bool) {
	watched, refused := s.refuseSpare(w, r)
	if watched != nil && !refused {
		http.Error(w, errNoSpare.Message, http.StatusServiceUnavailable)
	}
	return refused || watched != nil
}

// Connect starts a session for a client that has yet to show a token, if its address has room for one more.
func (s *Server) Connect(r *http.Request) (Pipe, error) {
	return s.connect(r, false)
}

// ConnectIdentified starts a session for a request that Identify has accepted. The caller bounds those of each account.
// Its client id has the protocol.RequestsSuffix.
func (s *Server) ConnectIdentified(r *http.Request) (Pipe, error) {
	return s.connect(r, true)
}

func (s *Server) connect(r *http.Request, identified bool) (Pipe, error) {
	theirs, ours := net.Pipe()
	remote, _ := net.ResolveTCPAddr("tcp", r.RemoteAddr) // a literal, by which the outbox knows whether frames cross the link
	source := sourceOf(r, s.cfg.Limits.Proxies)
	var conn *admit.Conn
	if identified {
		conn = s.connLimiter.EnterKnown(sessionEnd{ours, remote})
	} else if conn = s.connLimiter.EnterStranger(sessionEnd{ours, remote}, source); conn == nil {
		return nil, errNoRoom
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ctx.Err() != nil {
		_ = conn.Close()
		return nil, errNoRoom
	}
	s.running.Add(1)
	c, serial := newSession(s, conn, source), s.accepted.Add(1)
	if identified {
		c.credentials.suffix = protocol.RequestsSuffix
	}
	h, user := c.newHandshake(""), new(atomic.Pointer[Budget])
	register := h.register
	h.register = func() (refusal *protocol.Error) {
		if refusal = register(); refusal == nil {
			user.Store(&c.reader.meter.user.large)
		}
		return refusal
	}
	c.start(func() error { return c.arrive(serial, h) })
	return clientEnd{theirs, s.connLimiter, user, conn}, nil
}

// clientEnd may outlast its session, and must not keep that in memory.
type clientEnd struct {
	net.Conn
	limiter *admit.Conns
	user    *atomic.Pointer[Budget]
	other   *admit.Conn
}

func (p clientEnd) Authenticated() bool { return p.limiter.Authenticated(p.other) }

func (p clientEnd) Budget() *Budget { return p.user.Load() }

// sessionEnd is the session's end of a Pipe. The other end learns of a close from the last frame.
type sessionEnd struct {
	net.Conn
	remote *net.TCPAddr
}

func (p sessionEnd) RemoteAddr() net.Addr                { return p.remote }
func (sessionEnd) SyscallConn() (syscall.RawConn, error) { return nil, errors.ErrUnsupported }
func (sessionEnd) CloseWrite() error                     { return nil }
func (sessionEnd) SetLinger(int) error                   { return nil }
