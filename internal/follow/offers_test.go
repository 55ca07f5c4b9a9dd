package follow

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/levada-sync/levada/internal/dev/ports/porttest"
)

// A node that cannot get the checkpoint which it is offered must copy from Postgres, whatever answers at that address.
func TestAnUnreachableCheckpointLeadsToACopyFromPostgres(t *testing.T) {
	for _, name := range []string{"the address leads to the asker itself", "a proxy answers 503"} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1)
			listen, advertised := porttest.Addr(t), porttest.Addr(t)
			switch name {
			case "the address leads to the asker itself":
				// Two machines, each with --peer-listen :7702, which both reach the log from one private address,
				// such as 127.0.0.1 or a container's 172.17.0.2.
				advertised = listen
			case "a proxy answers 503":
				proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
					http.Error(w, "no healthy upstream", http.StatusServiceUnavailable)
				}))
				defer proxy.Close()
				advertised = proxy.Listener.Addr().String()
			}
			startNode(t, w.url, t.TempDir(), w.connect(), func(c *Config) { c.PeerAdvertise = advertised }).awaitCount(1)
			n := startNode(t, w.url, t.TempDir(), w.connect(), func(c *Config) { c.PeerListen = listen })
			n.awaitCount(1)
		})
	}
}
