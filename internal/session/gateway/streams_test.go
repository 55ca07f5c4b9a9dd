package gateway

import (
	"crypto/tls"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/session/admit"
)

// browser has one connection, by HTTP/2.
func (r *rig) browser(t *testing.T) (get func(path string) *http.Response) {
	transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: r.cfg.TLS.RootCAs}, ForceAttemptHTTP2: true, MaxConnsPerHost: 1}
	t.Cleanup(transport.CloseIdleConnections)
	return func(path string) *http.Response {
		t.Helper()
		request, _ := http.NewRequestWithContext(t.Context(), "GET", "https://"+r.address+path, nil)
		response, err := transport.RoundTrip(request)
		if must(t, err); response.ProtoMajor != 2 {
			t.Fatalf("the node offers a browser only %s", response.Proto)
		}
		return response
	}
}

// hold answers a request with its header, and keeps it open.
func hold(w http.ResponseWriter, q *http.Request) {
	_ = http.NewResponseController(w).Flush()
	<-q.Context().Done()
}

// A browser opens six connections of HTTP/1.1 to a host, and each stream keeps one.
func TestABrowsersRequestsShareOneConnection(t *testing.T) {
	const limit = 4
	r := newRig(t, withTLS, func(c *Config) { c.Limits.Connections = limit })
	r.Handle("GET /held", http.HandlerFunc(func(w http.ResponseWriter, q *http.Request) {
		defer r.Vouch(q)()
		hold(w, q)
	}))
	r.Handle("GET /short", http.HandlerFunc(func(_ http.ResponseWriter, q *http.Request) { r.Vouch(q)() }))
	get := r.browser(t)
	for range 200 {
		get("/held")
	}
	get("/short").Body.Close()
	for person := range limit - 1 {
		r.connect(helloOf(person))
	}
	r.connection().Close() // for which an idle connection would make room
	if status := get("/live").StatusCode; status != http.StatusOK || r.Stats()["connections"] != limit {
		t.Errorf("beside its streams, a request got %d, and the node has %v", status, r.Stats())
	}
}

func TestARequestByHTTP2MayWaitLongerThanAHello(t *testing.T) {
	r := newRig(t, withTLS, func(c *Config) {
		c.patience = defaultPatience
		c.patience.hello = 2 * time.Second
	})
	r.Handle("GET /late", http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		time.Sleep(r.cfg.patience.hello + time.Second)
		_, _ = io.WriteString(w, "late")
	}))
	if text, err := io.ReadAll(r.browser(t)("/late").Body); string(text) != "late" {
		t.Errorf("the answer is %q: %v", text, err)
	}
}

func TestStrangersStreamsAreBounded(t *testing.T) {
	r := newRig(t, withTLS)
	r.Handle("GET /held", http.HandlerFunc(hold))
	const each = 256
	for range admit.MaxUnauthenticated / each {
		for get, i := r.browser(t), 0; i < each; i++ {
			get("/held")
		}
	}
	get := r.browser(t)
	if first, second := get("/held").StatusCode, get("/held").StatusCode; first != 200 || second != 503 {
		t.Errorf("a further connection's requests got %d and %d", first, second)
	}
}
