package node

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/session/balance"
)

// network carries a request to the node that has its address, and loses any other. The host "gone" refuses connections.
type network map[string]*health

func (n network) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Hostname() == "gone" {
		return nil, syscall.ECONNREFUSED
	} else if n[r.URL.Host] == nil {
		return nil, os.ErrDeadlineExceeded
	}
	w := httptest.NewRecorder()
	n[r.URL.Host].ServeHTTP(w, r)
	return w.Result(), nil
}

func TestNodesOnTheSameMachineDoNotShowThatItHasANetwork(t *testing.T) {
	for name, c := range map[string]struct {
		answering, silent []string
		cutOff            bool
	}{
		"its machine is cut off":                   {[]string{"a:2", "a:3"}, []string{"b:1", "b:2", "b:3"}, true},
		"all have lost the log and Postgres":       {[]string{"a:2", "b:1", "b:2"}, []string{"a:3", "c:1"}, false},
		"so they have, and share one machine":      {[]string{"a:2"}, []string{"a:3"}, false},
		"it alone is cut off on the one machine":   {nil, []string{"a:2", "a:3"}, true},
		"the others have been restarted elsewhere": {nil, []string{"gone:1", "gone:2"}, true},
		"it knows of no other":                     {nil, nil, true},
	} {
		peers := network{}
		h := &health{id: "a:1", client: &http.Client{Transport: peers}}
		for _, address := range c.answering {
			peers[address] = &health{id: address}
		}
		for _, address := range append(c.answering, c.silent...) {
			h.hear(balance.Load{Node: address, PeerURL: "http://" + address}, time.Hour)
		}
		for range 20 { // the nodes to ask are drawn at random
			h.fitness = balance.Fitness{}
			h.fitness.Observe(balance.Vitals{Serving: true, Behind: time.Minute, PostgresLost: time.Minute, LogLost: true}, time.Now())
			if h.compare(t.Context(), "http://a:1"); h.fitness.Verdict().HandOver != c.cutOff {
				t.Fatalf("%s: the verdict is %+v", name, h.fitness.Verdict())
			}
		}
	}
}

func TestANodeWithoutPostgresGoesByMostOthersWhoeverAnswersFirst(t *testing.T) {
	for writable, handOver := range map[int]bool{2: false, 10: true} {
		peers, now := network{}, time.Now()
		h := &health{id: "a:1", client: &http.Client{Transport: peers}}
		for i := range 14 {
			peer, vitals := &health{id: fmt.Sprint("b:", i)}, balance.Vitals{Serving: true}
			if i >= writable {
				vitals.PostgresLost = time.Minute
			}
			peer.fitness.Observe(vitals, now.Add(-time.Minute))
			peers[peer.id] = peer
			h.hear(balance.Load{Node: peer.id, PeerURL: "http://" + peer.id}, time.Hour)
		}
		for range 20 {
			h.fitness = balance.Fitness{}
			h.fitness.Observe(balance.Vitals{Serving: true, PostgresLost: time.Minute}, now)
			if h.compare(t.Context(), "http://a:1"); h.fitness.Verdict().HandOver != handOver {
				t.Fatalf("with %d of 14 others well, the verdict is %+v", writable, h.fitness.Verdict())
			}
		}
	}
}
