// Package gateway is the part of a node that talks to clients. It accepts their sockets, checks their tokens, admits
// them at the pace at which the engine opens views, and carries frames both ways.
//
// A connection passes through it in this order:
//
//   - The connection limiter counts it, and may close it while it has shown no token (package admit).
//   - While the node has a long line, it waits at the door, where it costs next to nothing.
//   - With TLS, it waits for a turn to have its keys computed (tls.go). One admit.Controller gives all such turns.
//   - The handshake reads its hello, checks its credentials, and enters it in the session table (handshake.go, sessions.go).
//   - Its arrival waits in the admission queue, and then joins the engine as a group (hello.go, resume.go).
//     Until its turn, it may be sent on to a node with a shorter queue (sendon.go).
//   - From then on its session has a goroutine only while there is input (session.go, package wire). The engine
//     queues frames on its socket, and a few senders that all sockets share write them (package egress).
//   - Its reader makes messages of its frames, and charges its user for them (message.go, quota.go, memory.go).
//   - The heartbeat loop visits it five times a second (heartbeat.go).
//
// A spare that watches another node stops after its token, and goes on from there if it is ever needed (spare.go).
//
// The package promises that nothing a client does or fails to do blocks the engine, or retains memory or files without
// bound. Any goroutine may call a Server, or queue a frame on a socket. One goroutine at a time runs a session.
package gateway

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gobwas/ws"
	"golang.org/x/sync/semaphore"

	"github.com/levada-sync/levada/internal/net/egress"
	"github.com/levada-sync/levada/internal/net/wire"
	"github.com/levada-sync/levada/internal/session/admit"
	"github.com/levada-sync/levada/internal/sys/cores"
	"github.com/levada-sync/levada/internal/sys/load"
	"github.com/levada-sync/levada/protocol"
)

// Server serves /sync, /ready and /live.
type Server struct {
	cfg         Config
	http        *http.Server
	routes      *http.ServeMux
	connLimiter *admit.Conns
	sessions    *sessionTable
	admission   *admit.Controller
	looking     *semaphore.Weighted // owned by the one client that looks whether the node has a copy yet
	waitingList waitingList
	epochs      *epochCheck
	primary     *epochCheck
	outbox      *egress.Outbox
	heartbeats  heartbeatPlan
	load        load.Meter
	poller      *wire.Poller // nil where there is none
	warm        warmPool
	counters    counters
	digests     latestDigests
	claims      claimMonitor
	spares      spares
	behind      atomic.Int64 // the engine, at the heartbeat loop's last look
	accepted    atomic.Uint64
	toSteer     atomic.Int64
	toShed      atomic.Int64
	elsewhere   atomic.Pointer[func() string]
	line        atomic.Pointer[string] // see shareLine

	punctuality    punctuality
	unfit          atomic.Pointer[string]
	stopEvacuating context.CancelFunc // belongs to the caller of SetUnfit; nil unless clients are being handed over
	stopRelieving  context.CancelFunc // likewise, for Relieve
	reliefHost     atomic.Pointer[string]
	evacuations    atomic.Int32 // how many calls of evacuate are under way

	pools                             pools
	unauthenticatedBytes, clientBytes Budget
	decoder                           decoder

	ctx     context.Context
	stop    context.CancelFunc
	mu      sync.Mutex     // orders the start of a session against Close
	running sync.WaitGroup // the sessions
}

// New returns a Server, which must be closed.
func New(cfg Config) *Server {
	paceLoopback := cfg.Limits.FramesPerSecond != 0
	cfg.Limits = cfg.Limits.withDefaults()
	cfg.Beat = cmp.Or(cfg.Beat, 3*time.Second)
	cfg.Log = cmp.Or(cfg.Log, slog.Default())
	cfg.patience = cmp.Or(cfg.patience, defaultPatience)
	s := &Server{
		cfg:         cfg,
		connLimiter: admit.NewConns(cfg.Limits.Connections, cfg.patience.unauthenticated),
		sessions:    newSessionTable(cfg.Limits),
		epochs:      newEpochCheck(cfg),
		primary:     newPrimaryCheck(cfg),
		looking:     semaphore.NewWeighted(1),
	}
	writes := float64(cfg.Limits.WritesPerSecond)
	s.pools.reading.rate, s.pools.writing.rate, s.pools.skimming.rate = pooledReading, rate{writes, writes}, skimming
	s.ctx, s.stop = context.WithCancel(context.Background())
	s.warm.work, s.warm.closed = make(chan func()), s.ctx.Done()
	s.unfit.Store(new(string))
	s.punctuality.notedAt.Store(int64(uptime()))
	s.heartbeats = newHeartbeatPlan(cfg)
	s.outbox = egress.New(egress.Config{
		MostWrites: cfg.Limits.FramesPerSecond, PaceLoopback: paceLoopback, BehindProxies: cfg.Limits.Proxies > 0,
		Portable: cfg.portable, Patience: cfg.patience.write, Passing: min(longestPassing, cfg.Beat/4), MostUnsent: cfg.MostUnsent,
		Quick: s.heartbeats.quick, Idle: s.heartbeats.idle, Late: s.isLate,
	})
	s.admission = admit.New(admit.Config{
		Cores: cores.Most(), Loading: cfg.Limits.Loading, Waiting: cfg.Limits.Waiting,
		Handshake: cfg.patience.signature, MostWait: cfg.patience.queue, Turn: cfg.patience.turn, Node: s.connected,
	})
	s.decoder.admission, s.connLimiter.ShedDial = s.admission, s.admission.ShedDial
	if !cfg.portable {
		var err error
		if s.poller, err = wire.NewPoller(); err != nil {
			cfg.Log.Warn("cannot make an epoll instance, so each idle socket takes more memory", "error", err)
		}
	}
	s.routes = http.NewServeMux()
	s.routes.HandleFunc("GET /sync", s.upgrade)
	s.routes.HandleFunc("GET /ready", probe(s.answerReady))
	s.routes.HandleFunc("GET /live", probe(s.answerLive))
	s.http = s.newHTTPServer()
	go s.load.Run(s.ctx, cores.Most(), cores.TimeUsed)
	s.startSpares()
	go s.shedSlowly()
	go s.runHeartbeats()
	if cfg.AdmitEvery > 0 {
		go s.readmit()
	}
	return s
}

// readmit does for the clients that stay connected what a hello does. That keeps a client's ledger row, or has the client
// take a new id while it is idle. It would otherwise hear that its id had expired only from a write, and lose that write.
func (s *Server) readmit() {
	for pause(s.ctx, s.cfg.AdmitEvery) {
		for _, c := range s.sessions.appendAll(nil) {
			if !c.joined.Load() || c.signedOut {
				continue
			}
			refusal := s.cfg.Admit(s.ctx, c.credentials.client, c.credentials.issued)
			if refusal != nil && refusal.Code == protocol.ClientExpired {
				c.socket.Close(refusal)
			}
		}
	}
}

// Serve takes connections from a TCP listener until Close, after which it returns nil.
func (s *Server) Serve(l net.Listener) error {
	l = admit.Listen(l, s.connLimiter, s.admission, s.outbox.Link.Spare, s.cfg.patience.hello, s.ctx.Done())
	if s.cfg.TLS != nil {
		l = newTLSListener(l, s.cfg.TLS, s.admission, &s.counters)
	}
	if err := s.http.Serve(l); !errors.Is(err, http.ErrServerClosed) && s.ctx.Err() == nil {
		return err
	}
	return nil
}

// Load returns the measure of the whole process's load.
func (s *Server) Load() *load.Meter { return &s.load }

// LinkUse returns how much of its link the node has used lately, from 0 to 1.
func (s *Server) LinkUse() float64 { return s.outbox.Link.Crowding(time.Now()) }

// HasCrowd reports whether far more clients are waiting to be loaded than do at ordinary times.
func (s *Server) HasCrowd() bool { return s.admission.HasCrowd() || s.connLimiter.HasCrowd() }

// ShortOfTime is the one sign that a node should be sent no client for load: its own work waits, or its line is long.
// How far behind Postgres it is says nothing of that.
func (s *Server) ShortOfTime() bool {
	return s.isLate() || s.connected().Late > lateAfter || s.admission.IsLong()
}

// FirstWait returns how long the first client in the queue has waited to be loaded.
func (s *Server) FirstWait() time.Duration { return s.admission.FirstWait() }

// A node whose work has waited for coresShort uses every core that it can get.
const coresShort = 30 * time.Millisecond

// connected returns how the clients that the node has are doing.
func (s *Server) connected() admit.Node {
	state := s.cfg.Engine.State()
	forCores := max(state.Late, s.load.Delay())
	node := admit.Node{Late: max(forCores, s.outbox.Delay()), Opening: state.Opening}
	if forCores > coresShort {
		node.Lacks = (1 - s.load.Busy()) * float64(cores.Most())
	}
	return node
}

// Close ends every socket at once, and returns when each group has left the engine.
func (s *Server) Close() {
	s.mu.Lock()
	s.stop()
	s.mu.Unlock()
	_ = s.http.Close()
	s.connLimiter.CloseAll()
	s.spares.table.Close()
	for _, c := range s.sessions.startDraining() {
		c.socket.Close(nil)
	}
	s.running.Wait()
	s.outbox.Stop()
	if s.poller != nil {
		s.poller.Close()
	}
}

// upgrade checks no origin: a socket gets only public rows without a token, which no browser sends by itself.
func (s *Server) upgrade(w http.ResponseWriter, r *http.Request) {
	if r.URL.Query().Has(protocol.TrialQuery) {
		s.answerTrial(w, r)
		return
	}
	watched, refused := s.refuseSpare(w, r)
	if refused {
		return
	}
	upgrader := ws.HTTPUpgrader{Timeout: s.cfg.patience.hello}
	early := protocol.FindEarlyHello(r.Header.Values("Sec-WebSocket-Protocol"))
	if early != "" {
		upgrader.Protocol = func(offered string) bool { return offered == protocol.Subprotocol }
	}
	conn, buffered, agreed, err := upgrader.Upgrade(r, w)
	if conn == nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	// A WebSocket client must not send before it has the answer to its upgrade.
	if err != nil || buffered.Reader.Buffered() > 0 || s.ctx.Err() != nil {
		_ = tcpOf(conn).Close()
		return
	}
	s.running.Add(1)
	c := newSession(s, conn, sourceOf(r, s.cfg.Limits.Proxies))
	if agreed.Protocol == "" {
		early = ""
	}
	if serial := s.accepted.Add(1); watched == nil {
		c.dialed = tcpOf(conn).Waited
		c.start(func() error { return c.arrive(serial, c.newHandshake(early)) })
	} else {
		c.start(func() error { return c.keep(watched) })
	}
}

// whyNotReady returns "" if the node should be sent clients. A full node stays ready and refuses arrivals itself, since some
// load balancers close every connection to a node that is not ready.
func (s *Server) whyNotReady(state State) string {
	switch {
	case !state.Ready || s.cfg.Secret() == nil:
		return "it has no current copy"
	case s.sessions.isDraining():
		return "it is draining"
	}
	return s.Unfit()
}

// whyNotLive returns "" unless the node should be restarted.
func (s *Server) whyNotLive() string {
	if s.cfg.LockedOut != nil && s.cfg.LockedOut() {
		return "Postgres refuses its login"
	}
	return ""
}

// probe lets the next probe of the same prober pass the door.
func probe(answer http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if conn, ours := r.Context().Value(connKey{}).(*admit.Conn); ours {
			conn.NoteProbe()
		}
		answer(w, r)
	}
}

func (s *Server) answerLive(w http.ResponseWriter, _ *http.Request) {
	if why := s.whyNotLive(); why != "" {
		http.Error(w, why, http.StatusServiceUnavailable)
		return
	}
	_, _ = w.Write([]byte("live\n"))
}

func (s *Server) answerReady(w http.ResponseWriter, _ *http.Request) {
	state := s.cfg.Engine.State()
	answer := protocol.Readiness{
		Reason: cmp.Or(s.whyNotLive(), s.whyNotReady(state)),
		Epoch:  state.Epoch.ID, Version: state.Version, BehindMS: state.Behind.Milliseconds(), Clients: s.sessions.size(),
	}
	answer.Ready = answer.Reason == ""
	w.Header().Set("Access-Control-Allow-Origin", "*")
	w.Header().Set("Cache-Control", "no-store")
	w.Header().Set("Content-Type", "application/json")
	if !answer.Ready {
		w.WriteHeader(http.StatusServiceUnavailable)
	}
	_ = json.NewEncoder(w).Encode(answer)
}
