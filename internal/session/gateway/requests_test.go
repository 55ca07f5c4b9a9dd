package gateway

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/gobwas/ws"

	"github.com/levada-sync/levada/protocol"
)

func TestAPipeIsASessionLikeAnyOther(t *testing.T) {
	r := newRig(t, func(c *Config) { c.Limits.SocketsPerUser = 1 })
	connect := func() (Pipe, *peer) {
		pipe, err := r.Connect(httptest.NewRequest("POST", "/sync", nil))
		must(t, err)
		if pipe.Authenticated() {
			t.Error("a new pipe counts as authenticated")
		}
		p := &peer{t, pipe}
		p.send(helloOf(7))
		return pipe, p
	}
	pipe, p := connect()
	expect[*protocol.Welcome](p)
	g := receive(t, r.joins)
	if g.Loaded(); !pipe.Authenticated() || r.Stats()["connections"] != 0 {
		t.Errorf("authenticated: %v; %v", pipe.Authenticated(), r.Stats())
	}
	r.greet(helloOf(7)).expectError(protocol.Overloaded)
	pipe.Close()
	receive(t, g.left)
}

func TestAConnectionBetweenRequestsMakesRoomForAClient(t *testing.T) {
	const limit = 8
	r := newRig(t, func(c *Config) { c.Limits.Connections = limit })
	r.Handle("GET /kept", http.HandlerFunc(func(w http.ResponseWriter, q *http.Request) {
		defer r.Vouch(q)()
		w.Header().Del("Connection")
	}))
	get := func(conn net.Conn, path string) *http.Response {
		_, err := io.WriteString(conn, "GET "+path+" HTTP/1.1\r\nHost: node\r\n\r\n")
		must(t, err)
		response, err := http.ReadResponse(bufio.NewReader(conn), nil)
		must(t, err)
		return response
	}
	for range limit {
		conn := r.connection()
		for range 2 {
			if get(conn, "/kept").Close {
				t.Fatal("the connection was not kept")
			}
		}
	}
	r.connect(helloOf(7))
	if !get(r.connection(), "/live").Close {
		t.Error("a connection that nobody vouches for was kept")
	}
}

func TestATrialSocketGetsAFrame(t *testing.T) {
	r := newRig(t)
	conn, early, _, err := ws.Dial(t.Context(), "ws://"+r.address+"/sync?"+protocol.TrialQuery)
	must(t, err)
	defer conn.Close()
	if early != nil {
		conn = spokeFirst{conn, early}
	}
	expect[*protocol.Beat](&peer{t, conn})
}
