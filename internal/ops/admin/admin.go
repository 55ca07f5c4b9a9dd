// Package admin serves an operator: metrics, profiles, the cluster's status, explanations of queries and of waits,
// and one page.
//
// Everything but /metrics needs the admin token, since an explanation tells about any user's rows. It only reads, and
// asks Postgres and the other nodes only while somebody is looking. Any goroutine may use a Server.
package admin

import (
	"context"
	"embed"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"net/http/pprof"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/levada-sync/levada/internal/changelog"
	"github.com/levada-sync/levada/internal/engine"
	"github.com/levada-sync/levada/internal/ivm"
	"github.com/levada-sync/levada/internal/ops/explain"
	"github.com/levada-sync/levada/internal/pg/inspect"
	"github.com/levada-sync/levada/internal/pg/install"
	"github.com/levada-sync/levada/internal/query/compile"
	"github.com/levada-sync/levada/internal/query/declare"
	"github.com/levada-sync/levada/internal/store"
	"github.com/levada-sync/levada/internal/write"
	"github.com/levada-sync/levada/internal/write/unsaved"
)

//go:embed page
var page embed.FS

// Config is the node that a Server looks at.
type Config struct {
	Name     string
	Settings string // a digest of the configuration file and its secrets
	Token    string // opens everything but /metrics

	Stats   func() map[string]int64
	Phase   func() Phase  // must not wait for anything
	Unfit   func() string // why other nodes would serve its clients better, or ""
	Writes  func() write.Trouble
	Indexes func() []store.IndexStatus
	// Unreached, if set, names the nodes whose peer ports this one has never reached, each with the reason.
	Unreached func() []string
	// Missing gives the nodes that are no longer heard through the log, though they have not left.
	Missing   func(context.Context) (cutOff, down []string)
	Failures  *unsaved.Log
	KeptUsage *declare.Usage
	Lag       *Lag
	Messages  *Messages

	Engine       *engine.Engine
	Installation *install.Installation
	Log          *changelog.Log
}

// Server is the admin port of one node, and the recent past that it shows.
type Server struct {
	config  Config
	started time.Time
	history history
	slot    *cached[*inspect.Slot]
	stream  *cached[*changelog.Stream]
	status  *cached[*Status]

	explaining sync.Mutex // one at a time, since each takes a core outside the scheduler
}

// New returns a Server. Watch must run for it to have a past, and for other nodes to know of it.
func New(config Config) *Server {
	s := &Server{config: config, started: time.Now(), slot: cachedSlot(config.Installation.DB)}
	s.stream = cachedStream(config.Log)
	s.status = &cached[*Status]{life: time.Second, fetch: s.gather}
	return s
}

// Serve answers until the context ends.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	files, _ := fs.Sub(page, "page") // cannot fail
	mux := processMux(s.slot, statsCollector(s.config.Stats), s.config.Lag.histogram, s.readiness(),
		streamCollector{s.stream}, newNeedsCollector(s.config.Installation))
	mux.Handle("GET /{$}", http.FileServerFS(files))
	mux.Handle("GET /page/", http.FileServerFS(page))
	mux.HandleFunc("GET /stats", func(w http.ResponseWriter, _ *http.Request) { answer(w, s.config.Stats()) })
	mux.HandleFunc("GET /status", func(w http.ResponseWriter, _ *http.Request) {
		status, _ := s.status.get() // it has its errors inside
		answer(w, status)
	})
	mux.HandleFunc("GET /recent", func(w http.ResponseWriter, r *http.Request) {
		after, _ := strconv.ParseFloat(r.FormValue("after"), 64)
		answer(w, s.recent(after))
	})
	mux.HandleFunc("GET /waits", s.waits)
	mux.HandleFunc("POST /explain", s.explain)
	return serve(ctx, listener, requireToken(mux, s.config.Token))
}

// ServeTailer is the admin port of a process that only tails: its metrics, the slot's, and profiles.
func ServeTailer(ctx context.Context, listener net.Listener, in *install.Installation, token string) error {
	return serve(ctx, listener, requireToken(processMux(cachedSlot(in.DB), newNeedsCollector(in)), token))
}

// ServeLog is the admin port of a log server, which has the pages of its monitor.
func ServeLog(ctx context.Context, listener net.Listener, monitor http.Handler, token string) error {
	return serve(ctx, listener, requireToken(monitor, token))
}

func processMux(slot *cached[*inspect.Slot], more ...prometheus.Collector) *http.ServeMux {
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(newRegistry(slot, more...), promhttp.HandlerOpts{}))
	mux.HandleFunc("/debug/pprof/", pprof.Index)
	mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("/debug/pprof/symbol", pprof.Symbol)
	mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	return mux
}

func serve(ctx context.Context, listener net.Listener, handler http.Handler) error {
	addr, _ := listener.Addr().(*net.TCPAddr)
	server := &http.Server{
		Handler:           guard(handler, addr != nil && addr.IP.IsLoopback()),
		ReadHeaderTimeout: 10 * time.Second, IdleTimeout: 2 * time.Minute,
	}
	defer context.AfterFunc(ctx, func() { server.Close() })()
	return server.Serve(listener)
}

// guard keeps out the web pages that an operator has open. One of them could point its own name at 127.0.0.1.
func guard(handler http.Handler, loopback bool) http.Handler {
	handler = http.NewCrossOriginProtection().Handler(handler)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		host, _, err := net.SplitHostPort(r.Host)
		if err != nil {
			host = strings.Trim(r.Host, "[]")
		}
		if loopback && host != "localhost" && net.ParseIP(host) == nil {
			http.Error(w, "this port is on loopback, so call it localhost or 127.0.0.1", http.StatusForbidden)
			return
		}
		w.Header().Set("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'")
		handler.ServeHTTP(w, r)
	})
}

func answer(w http.ResponseWriter, value any) {
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Cache-Control", "no-store")
	_ = json.NewEncoder(w).Encode(value) // fails only if the asker has gone
}

func (s *Server) explain(w http.ResponseWriter, r *http.Request) {
	var question explain.Question
	if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, 1<<20)).Decode(&question); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	s.explaining.Lock()
	defer s.explaining.Unlock()
	var report *explain.Report
	var err error
	lent := s.config.Engine.Borrow(func(compiler *compile.Compiler, snapshot store.Snapshot, env ivm.Env) {
		report, err = explain.Run(compiler, snapshot, env, question)
	})
	switch {
	case !lent:
		http.Error(w, fmt.Sprintf("the node is %s", s.config.Phase()), http.StatusServiceUnavailable)
	case errors.Is(err, store.ErrDamaged):
		http.Error(w, err.Error(), http.StatusInternalServerError)
	case err != nil:
		http.Error(w, err.Error(), http.StatusBadRequest)
	default:
		report.Subscribers = s.config.Engine.Subscribers(report.Key)
		report.SetLocalIndexes(s.config.Indexes())
		answer(w, report)
	}
}
