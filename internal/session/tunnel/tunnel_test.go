package tunnel

import (
	"bufio"
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	mathrand "math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/levada-sync/levada/internal/session/gateway"
)

// fakeGateway hands the session's end of each connection to the test.
type fakeGateway struct {
	sessions chan net.Conn
	noToken  bool
	vouched  atomic.Int32
}

type fakePipe struct {
	net.Conn
	hasToken bool
}

func (p fakePipe) Authenticated() bool { return p.hasToken }

func (p fakePipe) Budget() *gateway.Budget {
	if p.hasToken {
		return new(gateway.Budget)
	}
	return nil
}

func (g *fakeGateway) Connect(*http.Request) (gateway.Pipe, error) {
	theirs, ours := net.Pipe()
	g.sessions <- ours
	return fakePipe{theirs, !g.noToken}, nil
}

func (g *fakeGateway) Vouch(*http.Request) func() {
	g.vouched.Add(1)
	return func() { g.vouched.Add(-1) }
}

func (g *fakeGateway) RefuseSpare(http.ResponseWriter, *http.Request) bool { return false }

func (g *fakeGateway) Calm() bool { return true }

func newNode(name string, urls map[string]string) (*Server, *fakeGateway) {
	g := &fakeGateway{sessions: make(chan net.Conn, 1)}
	return New(Config{
		Gateway: g, Node: name,
		PeerURL: func(node string) string { return urls[node] }, Credential: func(node string) string { return "for " + node },
	}), g
}

func post(ctx context.Context, s *Server, format string, args ...any) *httptest.ResponseRecorder {
	w := httptest.NewRecorder()
	s.ServeHTTP(w, httptest.NewRequestWithContext(ctx, "POST", "/sync", strings.NewReader(fmt.Sprintf(format, args...))))
	return w
}

func open(t *testing.T, s *Server, g *fakeGateway) (id string, session net.Conn) {
	id = strings.TrimPrefix(post(t.Context(), s, "open\n").Body.String(), "levada ")
	t.Cleanup(func() { post(context.Background(), s, "close %s 0\n", id) })
	return id, <-g.sessions
}

// exchange sends random bytes through a session that echoes them. Requests are repeated late, and answers lost or cut.
func exchange(t *testing.T, size int, nodes []*Server, g *fakeGateway) {
	id, session := open(t, nodes[0], g)
	go io.Copy(session, session)
	want := make([]byte, size)
	rand.Read(want)
	ctx, stopCopies := context.WithCancel(t.Context())
	var running, copies sync.WaitGroup
	ask := func(format string, args ...any) (answer []byte) {
		node := func() *Server { return nodes[mathrand.N(len(nodes))] }
		if mathrand.N(4) == 0 {
			copies.Go(func() {
				time.Sleep(mathrand.N(5 * time.Millisecond))
				post(ctx, node(), format, args...)
			})
		}
		if w := post(ctx, node(), format, args...); w.Code == http.StatusOK && mathrand.N(8) > 0 {
			return w.Body.Bytes()
		}
		return nil
	}
	running.Go(func() {
		for at := 0; at < size; {
			if answer := ask("send %s %d\n%s", id, at, want[at:min(size, at+1+mathrand.N(mostSentBytes))]); answer != nil {
				at, _ = strconv.Atoi(strings.TrimPrefix(string(answer), "levada "))
			}
		}
	})
	var got []byte
	for len(got) < size {
		answer := bytes.TrimPrefix(ask("poll %s %d\n", id, len(got)), []byte(preamble))
		if mathrand.N(4) == 0 {
			answer = answer[:mathrand.N(len(answer)+1)]
		}
		got = append(got, answer...)
	}
	running.Wait()
	stopCopies()
	copies.Wait()
	if !bytes.Equal(got, want) {
		t.Errorf("the %d bytes that came back are not the %d that were sent", len(got), size)
	}
}

func TestBytesArriveOnceAndInOrderWhateverHappensToRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, g := newNode("A", nil)
		exchange(t, 16<<20, []*Server{s}, g)
	})
}

func listenForPeers(t *testing.T, s *Server) string {
	server := httptest.NewUnstartedServer(http.HandlerFunc(s.ServePeer))
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	t.Cleanup(server.Close)
	return server.URL
}

func TestAnyNodeTakesATunnelsRequests(t *testing.T) {
	owner, g := newNode("A", nil)
	other, _ := newNode("B", map[string]string{"A": listenForPeers(t, owner)})
	defer other.Close()
	exchange(t, 2<<20, []*Server{owner, other}, g)
	if other.Stats()["tunnel_requests_passed_on"] == 0 {
		t.Error("no request was passed on")
	}
}

func TestARequestIsPassedOnlyToAKnownNodeThatIsTheOwner(t *testing.T) {
	owner, g := newNode("A", nil)
	url := listenForPeers(t, owner)
	other, _ := newNode("B", map[string]string{"A": url, "FORMER": url})
	defer other.Close()
	id, _ := open(t, owner, g)
	_, secret, _ := strings.Cut(id, ".")
	for id, want := range map[string]int{
		id: http.StatusOK, "A.GUESS": http.StatusGone, "FORMER." + secret: http.StatusGone,
		url + "." + secret: http.StatusServiceUnavailable, "C." + secret: http.StatusServiceUnavailable,
	} {
		if got := post(t.Context(), other, "send %s 0\n", id).Code; got != want {
			t.Errorf("%s: status %d, want %d", id, got, want)
		}
	}
	w := httptest.NewRecorder()
	if owner.ServePeer(w, httptest.NewRequest("POST", PeerPath, strings.NewReader("close "+id+" 0\n"))); w.Code != http.StatusUnauthorized {
		t.Errorf("a request with no credential got %d", w.Code)
	}
}

func TestAClientThatConfirmsNothingIsSentABoundedAmount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, g := newNode("A", nil)
		id, session := open(t, s, g)
		go session.Write(make([]byte, 4*mostUnconfirmed))
		for range 3 {
			if got := post(t.Context(), s, "stream %s 0\n", id).Body.Len(); got != len(preamble)+mostUnconfirmed {
				t.Errorf("a response has %d bytes", got)
			}
		}
		if got := post(t.Context(), s, "poll %s %d\n", id, mostUnconfirmed+1).Code; got != http.StatusConflict {
			t.Errorf("an offset that was never reached got %d", got)
		}
	})
}

func TestOnlyTheLatestRequestKeepsItsConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, g := newNode("A", nil)
		id, _ := open(t, s, g)
		for range 50 {
			go post(t.Context(), s, "stream %s 0\n", id)
			go post(t.Context(), s, "send %s 0\nunread", id)
		}
		time.Sleep(time.Second)
		if n := g.vouched.Load(); n != 2 {
			t.Errorf("%d connections are kept, want one each way", n)
		}
	})
}

func TestATunnelEndsWithoutRequestsOrWithoutAToken(t *testing.T) {
	for _, c := range []struct{ polls, noToken, lasts bool }{{true, false, true}, {false, false, false}, {true, true, false}} {
		synctest.Test(t, func(t *testing.T) {
			s, g := newNode("A", nil)
			g.noToken = c.noToken
			id, _ := open(t, s, g)
			for range 10 {
				if time.Sleep(abandonedAfter / 2); c.polls {
					post(t.Context(), s, "poll %s 0\n", id)
				}
			}
			if lasts := s.Stats()["tunnels"] == 1; lasts != c.lasts {
				t.Errorf("%+v: it lasts: %v", c, lasts)
			}
		})
	}
}

func TestAMalformedRequestIsRefused(t *testing.T) {
	s, g := newNode("A", nil)
	id, _ := open(t, s, g)
	for _, body := range []string{
		"", "open", "\n", "fetch\n", "poll " + id + "\n", "poll " + id + " -1\n", strings.Repeat("x", 500) + "\n",
		"send " + id + " 0\n" + strings.Repeat("x", 2*mostSentBytes),
	} {
		if got := post(t.Context(), s, "%s", body).Code; got != http.StatusBadRequest {
			t.Errorf("%.40q got %d", body, got)
		}
	}
}

func TestATunnelHasOneUnfinishedBodyAtATime(t *testing.T) {
	const sends = 20
	s, g := newNode("A", nil)
	g.noToken = true
	server := httptest.NewServer(s)
	defer server.Close()
	id, _ := open(t, s, g)
	statuses := make(chan int, sends)
	for range sends {
		conn, err := net.Dial("tcp", server.Listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		body := "send " + id + " 0\n" + strings.Repeat("x", mostSentBytes-1)
		fmt.Fprintf(conn, "POST /sync HTTP/1.1\r\nHost: node\r\nContent-Length: %d\r\n\r\n%s", len(body)+1, body)
		go func() {
			status := http.StatusConflict // which a reset may overtake
			if response, err := http.ReadResponse(bufio.NewReader(conn), nil); err == nil {
				status = response.StatusCode
			}
			statuses <- status
		}()
	}
	for range sends - 1 {
		if status := <-statuses; status != http.StatusConflict {
			t.Fatalf("a send that another has replaced got %d", status)
		}
	}
}

func TestASendThatIsTooLongIsWrongOnEveryNode(t *testing.T) {
	owner, g := newNode("A", nil)
	peers := httptest.NewUnstartedServer(http.HandlerFunc(owner.ServePeer))
	peers.Config.Protocols = new(http.Protocols)
	peers.Config.Protocols.SetUnencryptedHTTP2(true)
	peers.Start()
	defer peers.Close()
	other, _ := newNode("B", map[string]string{"A": peers.URL})
	defer other.Close()
	id, _ := open(t, owner, g)
	for _, s := range []*Server{owner, other} {
		for _, length := range []int64{2 * mostSentBytes, -1} {
			body := "send " + id + " 0\n"
			r := httptest.NewRequest("POST", "/sync", strings.NewReader(body+strings.Repeat("x", 2*mostSentBytes-len(body))))
			r.ContentLength = length
			w := httptest.NewRecorder()
			if s.ServeHTTP(w, r); w.Code != http.StatusBadRequest {
				t.Errorf("node %s answered %d to a send with the length %d", s.cfg.Node, w.Code, length)
			}
		}
	}
}
