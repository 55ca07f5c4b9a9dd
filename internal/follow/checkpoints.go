package follow

import (
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"sync"
	"time"

	"github.com/nats-io/nats.go"

	"github.com/levada-sync/levada/internal/store"
)

const (
	checkpointPath = "/checkpoint"
	offersSubject  = "levada.peer.checkpoints"

	// A node gives its checkpoint to one other at a time. That one is then done soonest, and can give it on.
	maxTransfers = 1
	stallTimeout = 15 * time.Second // of a transfer that moves nothing
)

// offer is a node's reply to a poll for copies of an epoch.
type offer struct {
	URL     string `json:"url"`
	Nonce   string `json:"nonce"` // to be signed by whoever fetches
	Version uint64 `json:"version"`
	History uint64 `json:"history,omitempty"` // a run of Postgres that had that version
	Busy    bool   `json:"busy,omitempty"`
	Idle    bool   `json:"idle,omitempty"` // it has no clients to spare; see Config.Idle
}

// checkpointServer gives checkpoints to other nodes, while this one has a copy that follows the log. It answers their
// polls through the log's NATS, and sends the checkpoint over HTTP.
type checkpointServer struct {
	copy    *store.Store
	damaged func(error)
	logger  *slog.Logger
	url     string
	nonce   string
	throttle
	history  func() History
	slots    chan struct{}
	server   *http.Server
	question *nats.Subscription

	differences *differenceServer

	mu       sync.Mutex
	offering *offering // nil while there is nothing to offer
}

// offering is a period in which the copy is not replaced, so that transfers may read it.
type offering struct {
	ctx        context.Context
	epoch      string
	credential string
	transfers  sync.WaitGroup
}

// nonceHeader shows that an answer is from the node that made the offer, and not from whatever else has its address.
const nonceHeader = "Levada-Nonce"

func credential(secret []byte, clusterSecret, nonce string) string {
	mac := hmac.New(sha256.New, secret)
	fmt.Fprintf(mac, "levada checkpoint %s %s", nonce, clusterSecret)
	return "Bearer " + hex.EncodeToString(mac.Sum(nil))
}

func startCheckpointServer(f *Follower) (*checkpointServer, error) {
	config := f.config
	listener, err := net.Listen("tcp", config.PeerListen)
	if err != nil {
		return nil, fmt.Errorf("--peer-listen: %w", err)
	}
	address := cmp.Or(config.PeerAdvertise, reachable(listener.Addr().(*net.TCPAddr), config.Log.Bus()))
	s := &checkpointServer{
		copy: f.copy, damaged: f.ReportDamage, logger: config.Logger, nonce: rand.Text(), history: f.History,
		slots:    make(chan struct{}, maxTransfers),
		url:      "http://" + address,
		throttle: newThrottle(config),
	}
	if config.TLS != nil {
		listener, s.url = tls.NewListener(listener, config.TLS), "https://"+address
	}
	if s.question, err = config.Log.Bus().Subscribe(offersSubject, s.answer); err != nil {
		listener.Close()
		return nil, err
	}
	if s.differences, err = startDifferenceServer(config.Log.Bus(), offer{URL: s.url, Nonce: s.nonce}); err != nil {
		s.question.Unsubscribe()
		listener.Close()
		return nil, err
	}
	routes := http.NewServeMux()
	routes.Handle(differencePath, s.differences)
	routes.Handle("/", s)
	for path, handler := range config.PeerRoutes {
		routes.Handle(path, handler)
	}
	s.server = &http.Server{
		Handler: routes, ReadHeaderTimeout: stallTimeout, IdleTimeout: stallTimeout,
		ErrorLog: slog.NewLogLogger(config.Logger.Handler(), slog.LevelDebug),
	}
	go s.server.Serve(listener)
	return s, nil
}

// reachable puts the address by which this machine reaches the log in place of "every address".
func reachable(listening *net.TCPAddr, bus *nats.Conn) string {
	if !listening.IP.IsUnspecified() {
		return listening.String()
	}
	host, _, err := net.SplitHostPort(bus.LocalAddr())
	if err != nil {
		host, _ = os.Hostname()
	}
	return net.JoinHostPort(host, fmt.Sprint(listening.Port))
}

func (s *checkpointServer) close() {
	s.question.Unsubscribe()
	s.server.Close()
	s.differences.close()
}

// open offers the copy. The function that it returns stops that, and waits until no transfer reads the copy.
func (s *checkpointServer) open(epoch string, secret []byte, clusterSecret string) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	o := &offering{ctx: ctx, epoch: epoch, credential: credential(secret, clusterSecret, s.nonce)}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.offering = o
	return func() {
		s.mu.Lock()
		s.offering = nil
		s.mu.Unlock()
		cancel()
		o.transfers.Wait()
	}
}

func (s *checkpointServer) answer(question *nats.Msg) {
	s.mu.Lock()
	have := s.offering != nil && s.offering.epoch == string(question.Data)
	s.mu.Unlock()
	if have {
		busy, idle := len(s.slots) == cap(s.slots), s.idle()
		text, _ := json.Marshal(offer{s.url, s.nonce, s.copy.Version(), s.history().ID, busy, idle})
		_ = question.Respond(text) // it will be asked again
	}
}

func (s *checkpointServer) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	w.Header().Set(nonceHeader, s.nonce)
	control := http.NewResponseController(w)
	_ = control.EnableFullDuplex() // the request's body asks for the runs, one by one
	o, status := s.admit(r)
	if o == nil {
		http.Error(w, http.StatusText(status), status)
		return
	}
	defer func() { <-s.slots; o.transfers.Done() }()
	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()
	defer context.AfterFunc(o.ctx, cancel)()
	defer context.AfterFunc(ctx, func() { control.SetWriteDeadline(time.Now()); control.SetReadDeadline(time.Now()) })()
	defer s.limiter.SetLimit(usualRate)

	started := time.Now()
	paced := &transfer{throttle: s.throttle, ctx: ctx, to: w, requests: r.Body, control: control}
	if err := s.copy.Give(ctx, paced, paced); err != nil {
		s.logger.Warn("a checkpoint for another node was cut short", "to", r.RemoteAddr, "error", err)
		if errors.Is(err, store.ErrDamaged) {
			s.damaged(err)
		}
		return
	}
	s.logger.Info("gave a checkpoint to another node", "to", r.RemoteAddr, "mib", paced.sent>>20, "took", time.Since(started))
}

func (s *checkpointServer) admit(r *http.Request) (*offering, int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.offering == nil {
		return nil, http.StatusServiceUnavailable
	}
	if !hmac.Equal([]byte(r.Header.Get("Authorization")), []byte(s.offering.credential)) {
		return nil, http.StatusUnauthorized
	}
	select {
	case s.slots <- struct{}{}:
		s.offering.transfers.Add(1)
		return s.offering, http.StatusOK
	default:
		return nil, http.StatusServiceUnavailable
	}
}
