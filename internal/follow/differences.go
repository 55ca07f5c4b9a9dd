package follow

import (
	"context"
	"crypto/hmac"
	"encoding/json"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/nats-io/nats.go"

	"github.com/levada-sync/levada/internal/follow/repair"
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
	offer    offer
	question *nats.Subscription

	mu         sync.Mutex
	difference *repair.Difference // nil while there is none
	name       string
	credential string
}

func startDifferenceServer(bus *nats.Conn, o offer) (s *differenceServer, err error) {
	s = &differenceServer{offer: o}
	s.question, err = bus.Subscribe(differencesSubject, s.answer)
	return s, err
}

func (s *differenceServer) close() {
	s.question.Unsubscribe()
	s.withdraw(nil)
}

// open offers a difference for a while, in place of the last.
func (s *differenceServer) open(name string, d *repair.Difference, secret []byte, clusterSecret string) {
	s.withdraw(nil)
	s.mu.Lock()
	defer s.mu.Unlock()
	d.Retain()
	s.difference, s.name, s.credential = d, name, credential(secret, clusterSecret, s.offer.Nonce)
	time.AfterFunc(differenceLasts, func() { s.withdraw(d) })
}

// withdraw stops offering a difference, or given nil, whichever is offered.
func (s *differenceServer) withdraw(d *repair.Difference) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.difference != nil && (d == nil || d == s.difference) {
		s.difference.Release()
		s.difference = nil
	}
}

// find returns the difference of a name, for the caller to release, or nil.
func (s *differenceServer) find(name string) (_ *repair.Difference, credential string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.difference == nil || name != s.name {
		return nil, ""
	}
	s.difference.Retain()
	return s.difference, s.credential
}

func (s *differenceServer) answer(question *nats.Msg) {
	if d, _ := s.find(string(question.Data)); d != nil {
		defer d.Release()
		o := s.offer
		o.Version = d.Version
		text, _ := json.Marshal(o)
		_ = question.Respond(text) // the other node can scan Postgres itself
	}
}

func (s *differenceServer) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	d, credential := s.find(r.URL.Path[len(differencePath):])
	if d == nil {
		http.NotFound(w, r)
		return
	}
	defer d.Release()
	if !hmac.Equal([]byte(r.Header.Get("Authorization")), []byte(credential)) {
		http.Error(w, http.StatusText(http.StatusUnauthorized), http.StatusUnauthorized)
		return
	}
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(differenceLasts))
	_, _ = io.Copy(w, d.Open()) // the receiver notices if it is cut short
}

// fetchDifference returns nil unless another node gives one that this node has not tried.
func (t *ticker) fetchDifference(ctx context.Context, name string) (d *repair.Difference) {
	var o offer
	reply, err := t.config.Log.Bus().Request(differencesSubject, []byte(name), differenceWait)
	if err != nil || json.Unmarshal(reply.Data, &o) != nil || o.Version <= t.spent {
		return nil
	}
	download := t.newDownload(t.current.secret)
	defer download.stop()
	source, err := download.connect(ctx, o, differencePath+name)
	if err == nil {
		defer source.Close()
		d, err = repair.Receive(t.config.Dir, source)
	}
	if err != nil {
		t.logger.Warn("no difference from another node; check its --peer-advertise", "from", o.URL, "error", err)
	}
	return d
}
