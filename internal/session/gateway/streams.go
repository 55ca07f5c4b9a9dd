package gateway

import (
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/levada-sync/levada/internal/session/admit"
)

// With TLS a node also speaks HTTP/2, since a browser opens only six connections of HTTP/1.1 to a host, and each followed
// query or tunnel keeps one. A browser still opens a connection of HTTP/1.1 for each socket.

// streamTime is for a request of HTTP/2 whose handler sets no deadline for writing. Its stream ends then, even if it only waits.
const streamTime = 2 * time.Minute

func http2Config() *http.HTTP2Config {
	return &http.HTTP2Config{
		MaxConcurrentStreams: 300, MaxReadFrameSize: 16 << 10,
		MaxReceiveBufferPerConnection: 128 << 10, MaxReceiveBufferPerStream: 64 << 10,
	}
}

// requests counts those that are under way on one connection.
type requests struct {
	conn      *admit.Conn
	strangers *atomic.Int64 // the node's requests of HTTP/2 for which nobody vouches

	mu           sync.Mutex
	all, vouched int // all counts only those of HTTP/2
}

// change applies a change to the counts, and returns how many of the requests are strangers'.
func (c *requests) change(all, vouched int, limiter *admit.Conns) (strangers int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	before := max(c.all-c.vouched, 0)
	c.all, c.vouched = c.all+all, c.vouched+vouched
	if vouched > 0 {
		limiter.MarkAuthenticated(c.conn)
	} else if vouched < 0 && c.vouched == 0 {
		limiter.MarkIdle(c.conn)
	}
	strangers = max(c.all-c.vouched, 0)
	c.strangers.Add(int64(strangers - before))
	return strangers
}

func requestsOf(r *http.Request) *requests {
	c, _ := r.Context().Value(requestsKey{}).(*requests)
	return c
}

type requestsKey struct{}

// serveStream answers a request of HTTP/2. Once strangers have as many of those as they may have connections, each
// connection gets only one, as by HTTP/1.1.
func (s *Server) serveStream(w http.ResponseWriter, r *http.Request) {
	c := requestsOf(r)
	defer c.change(-1, 0, s.connLimiter)
	if c.change(1, 0, s.connLimiter) > 1 && c.strangers.Load() > admit.MaxUnauthenticated {
		http.Error(w, "this node has too many requests that have shown no token", http.StatusServiceUnavailable)
		return
	}
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(streamTime))
	s.routes.ServeHTTP(w, r)
}
