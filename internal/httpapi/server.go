// Package httpapi serves declared queries and writes to plain HTTP requests, as docs/http.md describes.
//
// It decides nothing about rows. Each request is a client of the node's own gateway, through a connection within the
// process, so a socket's rules, budgets and limits hold for it. What it adds to a socket's cost, which is a replica and
// its JSON, has bounds of its own (users.go). Any goroutine may use a Server.
package httpapi

import (
	"context"
	"encoding/json"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/levada-sync/levada/internal/query/declare"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/session/auth"
	"github.com/levada-sync/levada/internal/session/gateway"
	"github.com/levada-sync/levada/protocol"
)

const (
	// longestWait is for a read's answer or a write's outcome.
	longestWait = 25 * time.Second
	// transferTime is for a body to come, or for each chunk of an answer to leave.
	transferTime = 20 * time.Second
)

// Server answers /query, /write and /mutate.
type Server struct {
	gateway *gateway.Server
	state   func() gateway.State
	users   users
	writers writers
	bodies  gateway.Bodies

	reads, writes, following atomic.Int64

	mu       sync.Mutex
	schema   *row.Schema
	declared *declare.Set // of that schema
}

// New adds the routes to a gateway.
func New(g *gateway.Server, state func() gateway.State) *Server {
	s := &Server{gateway: g, state: state}
	s.users.mostRequests = g.SocketsPerUser()
	for path, methods := range map[string]map[string]func(*request) error{
		"/query/{name...}":  {http.MethodGet: s.read, http.MethodPost: s.read},
		"/write":            {http.MethodPost: s.write},
		"/mutate/{name...}": {http.MethodPost: s.mutate},
	} {
		g.Handle(path, s.route(methods))
	}
	return s
}

// Stats returns the Server's counters.
func (s *Server) Stats() map[string]int64 {
	return map[string]int64{"http_reads": s.reads.Load(), "http_writes": s.writes.Load(), "http_following": s.following.Load()}
}

// request is one whose token is good.
type request struct {
	*http.Request
	w       http.ResponseWriter
	control *http.ResponseController
	token   string
	who     auth.Identity
	*share

	answering bool // the status has been sent
}

// route allows any origin: a request gets only public rows without a token, which no browser sends by itself.
func (s *Server) route(methods map[string]func(*request) error) http.HandlerFunc {
	allowed := http.MethodPost
	if methods[http.MethodGet] != nil {
		allowed = "GET, POST"
	}
	return func(w http.ResponseWriter, r *http.Request) {
		h := w.Header()
		h.Set("Access-Control-Allow-Origin", "*")
		h.Set("Access-Control-Expose-Headers", "Idempotency-Key, Retry-After")
		h.Set("Cache-Control", "no-store")
		h.Set("X-Content-Type-Options", "nosniff")
		q := &request{Request: r, w: w, control: http.NewResponseController(w)}
		if handle := methods[r.Method]; handle != nil {
			q.fail(s.serve(q, handle))
		} else if h.Set("Allow", allowed); r.Method == http.MethodOptions {
			h.Set("Access-Control-Allow-Headers", "Authorization, Content-Type, Idempotency-Key, Last-Event-ID")
			h.Set("Access-Control-Max-Age", "7200")
			w.WriteHeader(http.StatusNoContent)
		} else {
			q.fail(protocol.Errorf(badMethod, "use %s", allowed))
		}
	}
}

func (s *Server) serve(q *request, handle func(*request) error) (err error) {
	if q.token, err = tokenOf(q.Request); err != nil {
		return err
	}
	var account string
	if q.who, account, err = s.gateway.Identify(q.Request, q.token); err != nil {
		return err
	}
	if q.share, err = s.users.enter(account); err != nil {
		return err
	}
	defer q.leave()
	if !q.who.SignedOut {
		q.w.Header().Del("Connection")
		defer s.gateway.Vouch(q.Request)()
	}
	return handle(q)
}

func tokenOf(r *http.Request) (string, error) {
	switch words := strings.Fields(r.Header.Get("Authorization")); {
	case len(words) == 0:
		return protocol.SignedOut, nil
	case len(words) == 2 && strings.EqualFold(words[0], "Bearer"):
		return words[1], nil
	}
	return "", protocol.Errorf(protocol.Unauthorized, `give the header "Authorization: Bearer TOKEN"`)
}

// send writes a part of the answer, at the user's pace.
func (q *request) send(text []byte) error {
	q.answering = true
	if err := q.pay(q.Context(), len(text)); err != nil {
		return err
	}
	_ = q.control.SetWriteDeadline(time.Now().Add(transferTime))
	_, err := q.w.Write(text)
	return err
}

// answer writes a whole, short answer.
func (q *request) answer(status int, value any) {
	_ = q.control.SetWriteDeadline(time.Now().Add(transferTime))
	q.w.Header().Set("Content-Type", "application/json")
	q.w.WriteHeader(status)
	e := json.NewEncoder(q.w)
	e.SetEscapeHTML(false)
	_ = e.Encode(value) // the caller has gone
}

// patiently returns the context of a wait for the gateway.
func (q *request) patiently() (context.Context, context.CancelFunc) {
	return context.WithTimeoutCause(q.Context(), longestWait, errNoAnswer)
}

// declarations returns the node's latest, with their schema.
func (s *Server) declarations() (*declare.Set, *row.Schema, error) {
	schema := s.state().Epoch.Schema
	if schema == nil {
		return nil, nil, errNotReady
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if schema != s.schema {
		s.schema, s.declared = schema, declare.Of(schema, s.declared)
	}
	return s.declared, schema, nil
}
