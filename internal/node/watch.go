package node

import (
	"fmt"
	"net/http"
	"slices"

	"github.com/levada-sync/levada/internal/session/balance"
)

// watchedAs returns the name by which other nodes and clients know this run of the node, or "" if nobody is to watch it.
func (n *Node) watchedAs() string {
	if !n.log.Shared() {
		return ""
	}
	return shortID(n.health.id)
}

// shortID keeps 40 random bits, since each welcome has one id and each pulse many.
func shortID(id string) string { return id[:min(len(id), 8)] }

func (n *Node) watch(load balance.Load) {
	if watcher := n.watcher.Load(); watcher != nil {
		watcher.Know(shortID(load.Node), load.PeerURL, load.Machine == n.machine())
	}
}

// unreached says for each node that reports through the log, and whose peer port this one has never reached, why not.
func (n *Node) unreached() (problems []string) {
	h := n.health
	h.mu.Lock()
	present := h.directory.Present(h.reportGap)
	h.mu.Unlock()
	for _, other := range present {
		if err := n.watcher.Load().Unreached(shortID(other.Node)); err != nil {
			problems = append(problems, fmt.Sprintf("%s at %s: %v", other.Name, other.PeerURL, err))
		}
	}
	slices.Sort(problems)
	return problems
}

func (n *Node) noteSilence(node string) {
	select {
	case n.silenced <- node:
	default: // its report expires soon anyway
	}
}

// servePulses may be asked by a node that knew this port's last process, before there is a gateway.
func (n *Node) servePulses(w http.ResponseWriter, r *http.Request) {
	if watcher := n.watcher.Load(); watcher != nil {
		watcher.ServeHTTP(w, r)
	} else {
		http.NotFound(w, r)
	}
}
