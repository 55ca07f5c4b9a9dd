package mend

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/levada-sync/levada/internal/follow/peer"
)

const (
	differencesSubject = "levada.peer.differences"
	differencePath     = "/difference/"

	differenceLasts = 2 * time.Minute
	differenceWait  = 300 * time.Millisecond // for an offer
)

// differenceServer gives the difference that this node has found to the others that stand where it stood. A name says where
// that is. Unlike a checkpoint it goes to all at once, and at full speed, since every client is waiting for it.
type differenceServer struct {
	peers *peer.Endpoint

	mu         sync.Mutex
	difference *Difference // nil while there is none
	name       string
	secret     []byte
}

// open offers a difference for a while, in place of the last.
func (s *differenceServer) open(name string, d *Difference, secret []byte) {
	s.withdraw(nil)
	s.mu.Lock()
	defer s.mu.Unlock()
	d.Retain()
	s.difference, s.name, s.secret = d, name, secret
	time.AfterFunc(differenceLasts, func() { s.withdraw(d) })
}

// withdraw stops offering a difference, or given nil, whichever is offered.
func (s *differenceServer) withdraw(d *Difference) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.difference != nil && (d == nil || d == s.difference) {
		s.difference.Release()
		s.difference = nil
	}
}

// find returns the difference of a name, for the caller to release, or nil.
func (s *differenceServer) find(name string) (_ *Difference, secret []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.difference == nil || name != s.name {
		return nil, nil
	}
	s.difference.Retain()
	return s.difference, s.secret
}

func (s *differenceServer) answer(name string) *peer.Offer {
	d, _ := s.find(name)
	if d == nil {
		return nil
	}
	defer d.Release()
	return &peer.Offer{Version: d.Version}
}

func (s *differenceServer) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	d, secret := s.find(r.URL.Path[len(differencePath):])
	if d == nil {
		http.NotFound(w, r)
		return
	}
	defer d.Release()
	if !s.peers.Admits(r, secret) {
		http.Error(w, http.StatusText(http.StatusUnauthorized), http.StatusUnauthorized)
		return
	}
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(differenceLasts))
	_, _ = io.Copy(w, d.Open()) // the receiver notices if it is cut short
}

// fetchDifference returns nil unless another node gives one that this node has not tried.
func (m *Mender) fetchDifference(ctx context.Context, name string) (d *Difference) {
	var o peer.Offer
	reply, err := m.config.Log.Bus().Request(differencesSubject, []byte(name), differenceWait)
	if err != nil || json.Unmarshal(reply.Data, &o) != nil || o.Version <= m.spent {
		return nil
	}
	download := m.config.Peers.Download(m.secret)
	defer download.Stop()
	source, err := download.Connect(ctx, o, differencePath+name)
	if err == nil {
		defer source.Close()
		d, err = Receive(m.config.Dir, source)
	}
	if err != nil {
		m.config.Logger.Warn("no difference from another node; check its --peer-advertise", "from", o.URL, "error", err)
	}
	return d
}
