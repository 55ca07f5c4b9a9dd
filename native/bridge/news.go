//go:build cgo

package bridge

import (
	"slices"
	"sync"

	"github.com/levada-sync/levada/client"
)

// news has what the host is yet to be told, and no later snapshot says. It also knows whether the host needs waking.
type news struct {
	ring chan struct{} // has a value if the host may need waking

	mu    sync.Mutex
	items []any // outcomes and events; with tracing, also snapshots
	rung  bool  // the host has been woken, and has not come yet
}

type tokenEvent struct {
	Event string `json:"event"`
}

func (n *news) add(item any) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.items = append(n.items, item)
	n.wakeHost()
}

// askForToken asks once, however long the host stays away.
func (n *news) askForToken() {
	n.mu.Lock()
	defer n.mu.Unlock()
	if !slices.ContainsFunc(n.items, func(item any) bool { _, asks := item.(tokenEvent); return asks }) {
		n.items = append(n.items, tokenEvent{"token"})
	}
	n.wakeHost()
}

func (n *news) wakeHost() {
	select {
	case n.ring <- struct{}{}:
	default:
	}
}

func (n *news) take() (items []any) {
	n.mu.Lock()
	defer n.mu.Unlock()
	items, n.items, n.rung = n.items, nil, false
	return items
}

// claimRing reports whether the host should be woken, and notes that it is.
func (n *news) claimRing() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	was := n.rung
	n.rung = true
	return !was
}

// keepWaking runs until the client has ended, which is news too. It begins at a snapshot that the host has not gone beyond.
func (s *session) keepWaking(wake func(), seen *client.Snapshot) {
	for ended := false; !ended; {
		select {
		case <-seen.Next():
			seen = s.client.Snapshot()
		case <-s.news.ring:
		case <-s.client.Done():
			ended = true
		}
		if s.client.Err() != client.ErrClosed && s.news.claimRing() {
			wake()
		}
	}
}

func (n *news) observer(trace bool) client.Observer {
	o := client.Observer{Settled: func(o client.Outcome) { n.add(o) }, Acknowledges: true}
	if !trace {
		return o
	}
	frame := func(kind string, content any) { n.add(map[string]any{"event": "frame", kind: content}) }
	o.Stepwise = true
	o.Hello = func(addr string) { frame("hello", addr) }
	o.Sent = func(text []byte) { frame("sent", string(text)) }
	o.Disconnected = func(_ string, reason error) { frame("disconnected", reason.Error()) }
	o.Shown = func(s *client.Snapshot, _ []uint32) { n.add(s) }
	o.Received = func(data []byte, binary bool) {
		if binary {
			frame("patch", data)
		} else {
			frame("received", string(data))
		}
	}
	return o
}

// firstWith returns the earliest snapshot that has a query, so that a trace goes on from the query's first result.
func (n *news) firstWith(query uint32, latest *client.Snapshot) *client.Snapshot {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, item := range n.items {
		if s, ok := item.(*client.Snapshot); ok {
			if _, has := s.Results[query]; has {
				return s
			}
		}
	}
	return latest
}
