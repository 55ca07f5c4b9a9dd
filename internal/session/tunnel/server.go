// Package tunnel carries a socket's bytes in plain HTTP requests, for clients whose network refuses WebSockets.
// protocol/README.md has the requests. To the gateway, a tunnel is a connection like any other.
//
// It promises that bytes arrive once and in order, however requests are repeated, reordered or cut, and whichever node
// they reach. A tunnel's id is its only credential, so it travels in bodies alone and is never logged. Any goroutine
// may use a Server.
package tunnel

import (
	"bufio"
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/levada-sync/levada/internal/session/gateway"
	"github.com/levada-sync/levada/protocol"
)

const (
	// longestRequest is within the 30 s after which many proxies give up.
	longestRequest = 20 * time.Second
	// abandonedAfter is how long a tunnel lasts with no request. A client on a slow link sends one every 2 s.
	abandonedAfter = 15 * time.Second
	// transferTime is for a request's body to come, or a response's bytes to leave.
	transferTime = 30 * time.Second

	mostHeadBytes, mostSentBytes = 128, 128 << 10

	// preamble begins the answer to poll and stream. It shows the client that the node has answered, and whether a proxy buffers.
	preamble = "\x01"
	// vouchedHeader tells the node that has passed a request on that its client has shown a token.
	vouchedHeader = "Levada-Vouched"
)

// Gateway is what a Server needs of a gateway.Server.
type Gateway interface {
	Connect(*http.Request) (gateway.Pipe, error)
	RefuseSpare(http.ResponseWriter, *http.Request) bool
	Vouch(*http.Request) (done func())
	Calm() bool
}

// Config is what a Server is made of.
type Config struct {
	Gateway Gateway
	Node    string // the id of this run of the node

	// PeerURL returns where the node with an id takes requests from other nodes, or "" if no such node is known.
	PeerURL func(node string) string
	// Credential returns the Authorization that a node asks of the others, or "" if it is not known yet.
	Credential func(node string) string
	PeerTLS    *tls.Config
}

// Server answers POST /sync.
type Server struct {
	cfg   Config
	peers *http.Transport

	requests, passedOn atomic.Int64
	// Strangers cannot take the memory in which clients' bytes are read.
	clients, strangers gateway.Bodies

	mu      sync.Mutex
	tunnels map[[sha256.Size]byte]*tunnel // by the hash of the id, so that the time of a lookup tells nothing
}

// New returns a Server, which must be closed.
func New(cfg Config) *Server {
	return &Server{cfg: cfg, peers: newPeerTransport(cfg.PeerTLS), tunnels: map[[sha256.Size]byte]*tunnel{}}
}

// Close follows the gateway's, which has ended every tunnel's connection.
func (s *Server) Close() { s.peers.CloseIdleConnections() }

// Stats returns the Server's counters.
func (s *Server) Stats() map[string]int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return map[string]int64{
		"tunnels": int64(len(s.tunnels)), "tunnel_requests": s.requests.Load(), "tunnel_requests_passed_on": s.passedOn.Load(),
	}
}

// request is the first line of a body, and the bytes that follow.
type request struct {
	line     string
	verb, id string
	offset   uint64
	rest     io.Reader
}

func readRequest(w http.ResponseWriter, r *http.Request) (q request, ok bool) {
	body := bufio.NewReaderSize(http.MaxBytesReader(w, r.Body, mostHeadBytes+mostSentBytes), mostHeadBytes)
	line, err := body.ReadSlice('\n')
	q.line, q.rest = string(line), body
	words := strings.Fields(q.line)
	if err == nil && len(words) > 0 {
		q.verb = words[0]
	}
	switch q.verb {
	case "probe", "open":
		ok = len(words) == 1
	case "send", "poll", "stream", "close":
		if len(words) == 3 {
			q.id = words[1]
			q.offset, err = strconv.ParseUint(words[2], 10, 64)
			ok = err == nil
		}
	}
	if !ok {
		http.Error(w, "/sync is for Levada's clients; plain requests go to /query and /write (docs/http.md)", http.StatusBadRequest)
	}
	return q, ok
}

// ServeHTTP answers a client. Like a socket's upgrade, it allows any origin, with the cookies that a proxy may need.
// The node reads no cookie, so a page gains nothing by them.
func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	s.requests.Add(1)
	h := w.Header()
	if origin := r.Header.Get("Origin"); origin != "" {
		h.Set("Access-Control-Allow-Origin", origin)
		h.Set("Access-Control-Allow-Credentials", "true")
	}
	h.Set("Cache-Control", "no-store, no-transform")
	h.Set("Content-Type", "application/octet-stream")
	h.Set("X-Content-Type-Options", "nosniff")
	h.Set("X-Accel-Buffering", "no")
	q, ok := readRequest(w, r)
	if !ok {
		return
	}
	switch owner, _, _ := strings.Cut(q.id, "."); {
	case q.verb == "probe" && s.cfg.Gateway.Calm():
		_, _ = io.WriteString(w, "levada")
	case q.verb == "probe":
		http.Error(w, "this node may be slow to answer a socket", http.StatusServiceUnavailable)
	case q.verb == "open":
		s.open(w, r)
	case owner == s.cfg.Node:
		s.answer(w, r, q)
	default:
		s.passOn(w, r, q, owner)
	}
}

func (s *Server) open(w http.ResponseWriter, r *http.Request) {
	if s.cfg.Gateway.RefuseSpare(w, r) {
		return
	}
	pipe, err := s.cfg.Gateway.Connect(r)
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	id := s.cfg.Node + "." + rand.Text()
	t := &tunnel{pipe: pipe, reading: newTurn(), sending: newTurn(), receiving: newTurn()}
	s.mu.Lock()
	s.tunnels[sha256.Sum256([]byte(id))] = t
	t.expiry = time.AfterFunc(abandonedAfter, func() {
		if t.requests.Load() == 0 || !t.prolong() {
			s.close(id, t)
		}
	})
	s.mu.Unlock()
	w.Header().Del("Connection")
	_, _ = io.WriteString(w, "levada "+id)
}

// prolong keeps a tunnel only while the gateway counts it against a user's limits.
func (t *tunnel) prolong() bool {
	counted := t.pipe.Authenticated()
	if counted {
		t.expiry.Reset(abandonedAfter)
	}
	return counted
}

func (s *Server) close(id string, t *tunnel) {
	_ = t.pipe.Close()
	s.mu.Lock()
	defer s.mu.Unlock()
	t.expiry.Stop()
	delete(s.tunnels, sha256.Sum256([]byte(id)))
}

var (
	errGone     = errors.New("that connection has ended")
	errReplaced = errors.New("a later request has taken this one's place")
)

// answer serves a request for one of this node's tunnels.
func (s *Server) answer(w http.ResponseWriter, r *http.Request, q request) {
	s.mu.Lock()
	t := s.tunnels[sha256.Sum256([]byte(q.id))]
	s.mu.Unlock()
	if t == nil {
		http.Error(w, errGone.Error(), http.StatusGone)
		return
	}
	t.requests.Add(1)
	defer t.prolong()
	defer t.requests.Add(-1)
	w.Header().Del("Connection")

	control := http.NewResponseController(w)
	_ = control.SetReadDeadline(time.Now().Add(transferTime))
	bytes, release, err := s.readSent(r.Context(), t, q, control)
	if err != nil {
		refuseBody(w, err)
		return
	}
	defer release()
	_ = control.SetReadDeadline(time.Time{})
	if t.pipe.Authenticated() { // only now, since the turns bound how many connections a tunnel keeps from being closed
		w.Header().Set(vouchedHeader, "1")
		defer s.cfg.Gateway.Vouch(r)()
	}
	deadline := time.Now().Add(longestRequest)
	_ = control.SetWriteDeadline(deadline.Add(transferTime))
	switch q.verb {
	case "close":
		s.close(q.id, t)
	case "send":
		var taken uint64
		if taken, err = t.send(r.Context(), q.offset, bytes, deadline); err == nil {
			_, _ = io.WriteString(w, "levada "+strconv.FormatUint(taken, 10))
		}
	default:
		out := &httpResponse{w: w, control: control}
		if err = t.receive(r.Context(), q.offset, askedFor(r, q), out); out.begun {
			return
		}
	}
	if errors.Is(err, net.ErrClosed) {
		http.Error(w, errGone.Error(), http.StatusGone)
	} else if err != nil {
		http.Error(w, errReplaced.Error(), http.StatusConflict)
	}
}

// askedFor reads how a client wants its response. Its path may pass only short ones, or have few connections.
func askedFor(r *http.Request, q request) asked {
	query := r.URL.Query()
	bound := func(name string, least, most int64) int64 {
		if n, err := strconv.ParseInt(query.Get(name), 10, 64); err == nil {
			return min(max(n, least), most)
		}
		return most
	}
	wait := time.Duration(bound("wait", 0, longestRequest.Milliseconds())) * time.Millisecond
	return asked{
		streaming: q.verb == "stream", deadline: time.Now().Add(wait), most: int(bound("most", leastRoom, mostUnconfirmed)),
	}
}

// readSent returns the bytes of a send. They are read in a turn, so a tunnel has no more than one body unfinished.
func (s *Server) readSent(ctx context.Context, t *tunnel, q request, control *http.ResponseController) (
	bytes []byte, release func(), err error,
) {
	if q.verb != "send" {
		_, err = io.Copy(io.Discard, q.rest)
		return nil, func() {}, err
	}
	bodies, user := &s.clients, t.pipe.Budget()
	if user == nil {
		bodies = &s.strangers
	}
	err = t.reading.run(ctx, func() { _ = control.SetReadDeadline(past) }, func(ctx context.Context) (err error) {
		if bytes, release, err = bodies.Read(q.rest, mostSentBytes, user); err != nil {
			return cmp.Or(ctx.Err(), err)
		}
		return nil
	})
	return bytes, release, err
}

func refuseBody(w http.ResponseWriter, err error) {
	w.Header().Set("Connection", "close")
	if full, is := errors.AsType[*protocol.Error](err); is {
		http.Error(w, full.Message, http.StatusServiceUnavailable)
	} else if errors.Is(err, context.Canceled) {
		http.Error(w, errReplaced.Error(), http.StatusConflict)
	} else {
		http.Error(w, "a request may send 128 KiB, within 30 s", http.StatusBadRequest)
	}
}

type httpResponse struct {
	w       http.ResponseWriter
	control *http.ResponseController
	begun   bool
}

func (r *httpResponse) write(bytes []byte, last bool) error {
	if !r.begun {
		r.begun = true
		_, _ = io.WriteString(r.w, preamble)
	}
	if _, err := r.w.Write(bytes); err != nil || last {
		return err
	}
	return r.control.Flush()
}

func (r *httpResponse) interrupt() { _ = r.control.SetWriteDeadline(past) }
