package fetch

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"sync"
	"time"

	"github.com/levada-sync/levada/internal/follow/peer"
	"github.com/levada-sync/levada/internal/store"
)

const (
	checkpointPath = "/checkpoint"
	offersSubject  = "levada.peer.checkpoints"

	// A node gives its checkpoint to one other at a time. That one is then done soonest, and can give it on.
	maxTransfers = 1
)

// GiverConfig is what a Giver needs.
type GiverConfig struct {
	Copy    *store.Store
	Peers   *peer.Endpoint
	History func() uint64 // of Postgres, which had the copy's version
	Damaged func(error)   // is told if a transfer finds the copy damaged
	Strain  func() Strain // if set, slows what is given
	Idle    func() bool   // if set, reports that slowing it would protect fewer clients than it delays
	Logger  *slog.Logger
}

// Giver gives checkpoints to other nodes, while this one has a copy that follows the log. Any goroutine may use it.
type Giver struct {
	config   GiverConfig
	throttle throttle
	slots    chan struct{}
	Close    func() // stops answering polls

	mu       sync.Mutex
	offering *offering // nil while there is nothing to offer
}

// NewGiver answers other nodes, but has nothing for them until Offer.
func NewGiver(config GiverConfig) (s *Giver, err error) {
	s = &Giver{config: config, throttle: newThrottle(config), slots: make(chan struct{}, maxTransfers)}
	config.Peers.Routes.Handle("/", s)
	s.Close, err = config.Peers.Answer(offersSubject, s.answer)
	return s, err
}

// offering is a period in which the copy is not replaced, so that transfers may read it.
type offering struct {
	ctx       context.Context
	epoch     string
	secret    []byte
	transfers sync.WaitGroup
}

// Offer offers the copy. The function that it returns stops that, and waits until no transfer reads the copy.
func (s *Giver) Offer(epoch string, secret []byte) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	o := &offering{ctx: ctx, epoch: epoch, secret: secret}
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

func (s *Giver) answer(epoch string) *peer.Offer {
	s.mu.Lock()
	have := s.offering != nil && s.offering.epoch == epoch
	s.mu.Unlock()
	if !have {
		return nil
	}
	return &peer.Offer{
		Version: s.config.Copy.Version(), History: s.config.History(), Busy: len(s.slots) == cap(s.slots), Idle: s.throttle.idle(),
	}
}

func (s *Giver) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	w.Header().Set(peer.NonceHeader, s.config.Peers.Nonce)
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
	defer s.throttle.limiter.SetLimit(usualRate)

	started := time.Now()
	paced := &transfer{throttle: s.throttle, ctx: ctx, to: w, requests: r.Body, control: control}
	if err := s.config.Copy.Give(ctx, paced, paced); err != nil {
		s.config.Logger.Warn("a checkpoint for another node was cut short", "to", r.RemoteAddr, "error", err)
		if errors.Is(err, store.ErrDamaged) {
			s.config.Damaged(err)
		}
		return
	}
	s.config.Logger.Info("gave a checkpoint to another node", "to", r.RemoteAddr, "mib", paced.sent>>20, "took", time.Since(started))
}

func (s *Giver) admit(r *http.Request) (*offering, int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.offering == nil {
		return nil, http.StatusServiceUnavailable
	}
	if !s.config.Peers.Admits(r, s.offering.secret) {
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
