package node

import (
	"github.com/levada-sync/levada/internal/follow/peer"
	"github.com/levada-sync/levada/internal/httpapi"
	"github.com/levada-sync/levada/internal/session/tunnel"
	"github.com/levada-sync/levada/internal/session/watch"
)

// openHTTP adds what the node serves by plain requests, to clients and to other nodes.
func (n *Node) openHTTP() error {
	n.tunnels = tunnel.New(tunnel.Config{
		Gateway: n.gateway, Node: n.health.id, PeerURL: n.health.peerURL, PeerTLS: n.options.ClusterTLS,
		Credential: func(node string) string {
			if id := n.identity.Load(); id != nil {
				return peer.Credential(id.Secret, n.options.ClusterSecret, "tunnel "+node)
			}
			return ""
		},
	})
	n.onClose(n.tunnels.Close)
	n.gateway.Handle("POST /sync", n.tunnels)
	n.api = httpapi.New(n.gateway, n.engine.State)
	n.follower.PeerRoutes().Handle(healthPath, n.health)
	n.follower.PeerRoutes().HandleFunc(watch.Path, n.servePulses)
	n.follower.PeerRoutes().HandleFunc("POST "+tunnel.PeerPath, n.tunnels.ServePeer)
	return nil
}

func (h *health) peerURL(node string) string {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.directory.PeerURL(node)
}
