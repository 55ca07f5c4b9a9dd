package gateway

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/gobwas/ws"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/session/auth"
	"github.com/levada-sync/levada/protocol"
)

func withTLS(cfg *Config) {
	donor := httptest.NewTLSServer(nil) // of a certificate for loopback
	defer donor.Close()
	cfg.TLS = &tls.Config{Certificates: donor.TLS.Certificates, RootCAs: x509.NewCertPool()}
	cfg.TLS.RootCAs.AddCert(donor.Certificate())
}

// everyWay runs a test with and without TLS, and as other systems than Linux would.
func everyWay(t *testing.T, test func(*testing.T, *rig), tune ...func(*Config)) {
	t.Run("plain", func(t *testing.T) { test(t, newRig(t, tune...)) })
	t.Run("tls", func(t *testing.T) { test(t, newRig(t, append(tune, withTLS)...)) })
	portable := func(cfg *Config) { cfg.portable = true }
	t.Run("portable", func(t *testing.T) { test(t, newRig(t, append(tune, withTLS, portable)...)) })
}

// notedWrites is a write queue that tells what happens to it.
type notedWrites chan string

func (n notedWrites) open(w Writer) WriteQueue {
	n <- w.Client
	return n
}

func (n notedWrites) Acknowledge(uint64)                          {}
func (n notedWrites) Submit(w *protocol.Write, who auth.Identity) { n <- fmt.Sprint(w.ID, who.Token) }
func (n notedWrites) Close()                                      { n <- "closed" }

func TestMessagesArriveInOrderHoweverTheyAreCut(t *testing.T) {
	everyWay(t, func(t *testing.T, r *rig) {
		p, g := r.connect(helloOf(1))
		var stream []byte
		for id := range uint32(300) {
			text := fmt.Appendf(nil, `{"type":"close","ids":[%d],"pad":%q}`, id, strings.Repeat("x", int(id*id/8)))
			stream = append(stream, masked(ws.NewFrame(ws.OpText, false, text[:5]))...)
			stream = append(stream, masked(ws.NewPingFrame([]byte{byte(id)}))...)
			stream = append(stream, masked(ws.NewFrame(ws.OpContinuation, true, text[5:]))...)
		}
		for size := 1; len(stream) > 0; size = size*7%5003 + 1 {
			n := min(size, len(stream))
			p.sendBytes(stream[:n])
			stream = stream[n:]
		}
		for id, call := range g.awaitCalls(t, 300) {
			if pong := p.frame(); call.([]uint32)[0] != uint32(id) || !bytes.Equal(pong.Payload, []byte{byte(id)}) {
				t.Fatalf("message %d became %v, and its ping %v", id, call, pong)
			}
		}
		p.sendBytes(masked(ws.NewCloseFrame(nil)))
		if op := p.frame().Header.OpCode; op != ws.OpClose {
			t.Errorf("a close was answered with %d", op)
		}
		receive(t, g.left)
	})
}

func TestWritesCarryTheTokenOfTheirTime(t *testing.T) {
	writes := make(notedWrites, 8)
	r, hello := newRig(t, func(cfg *Config) { cfg.Writes = writes.open }), helloOf(1)
	p, g := r.connect(hello)
	fresh := tokenUntil(1, time.Now().Add(2*time.Hour))
	p.send(&protocol.Write{ID: 1})
	p.send(&protocol.Token{Token: fresh})
	p.send(&protocol.Write{ID: 2})
	p.send(&protocol.Token{Token: helloOf(2).Token})
	p.send(&protocol.Write{ID: 3})
	p.expectError(protocol.WrongUser)
	for _, want := range []string{g.Client, "1" + hello.Token, "2" + fresh, "closed"} {
		if got := receive(t, writes); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
	receive(t, g.left)
	if len(g.calls) != 1 || string(g.calls[0].(query.Values)["sub"]) != "1" {
		t.Errorf("the engine was given %s", g.calls)
	}
}

func TestATokenExpiresOnALiveSocketUnlessRefreshed(t *testing.T) {
	simulated(t, func(t *testing.T, r *rig) {
		soon, later := helloOf(1), helloOf(2)
		soon.Token, later.Token = tokenUntil(1, time.Now().Add(3*time.Second)), tokenUntil(2, time.Now().Add(4*time.Second))
		refreshed, kept := r.connect(soon)
		refreshed.send(&protocol.Token{Token: helloOf(1).Token})
		expiring, g := r.connect(later)
		took := elapsed(func() { expiring.expectError(protocol.TokenExpired) })
		if took < 4*time.Second || took > 4250*time.Millisecond {
			t.Errorf("a token of 4 s lasted %v", took)
		}
		receive(t, g.left)
		kept.Socket.Send(&protocol.Beat{BehindMS: 12})
		if beat := expect[*protocol.Beat](refreshed); beat.BehindMS != 12 {
			t.Errorf("got %+v", beat)
		}
	})
}

// The engine makes a user who compiles much wait, and until then serves the old claims.
func TestAFreshTokenExtendsNothingUntilTheEngineHasItsClaims(t *testing.T) {
	simulated(t, func(t *testing.T, r *rig) {
		r.onJoin = func(g *joined) { g.stuck = true; r.joins <- g }
		hello := helloOf(1)
		hello.Token = tokenUntil(1, time.Now().Add(3*time.Second))
		p, g := r.connect(hello)
		p.send(&protocol.Token{Token: helloOf(1).Token})
		g.awaitCalls(t, 1)
		p.expectError(protocol.TokenExpired)
	})
}

func TestABugInOneSessionSparesTheRest(t *testing.T) {
	simulated(t, func(t *testing.T, r *rig) {
		p, g := r.connect(helloOf(1))
		p.send(&protocol.Write{ID: 1})
		p.expectError(protocol.Internal)
		receive(t, g.left)
		r.connect(helloOf(2))
	}, func(cfg *Config) { cfg.Writes = func(Writer) WriteQueue { panic("a bug") } })
}

func (r *rig) readiness() (answer protocol.Readiness) {
	r.t.Helper()
	dial := func(context.Context, string, string) (net.Conn, error) { return r.dialTCP() }
	client := http.Client{Transport: &http.Transport{DialContext: dial}}
	response, err := client.Get("http://node/ready")
	must(r.t, err)
	defer response.Body.Close()
	must(r.t, json.NewDecoder(response.Body).Decode(&answer))
	origins := response.Header.Get("Access-Control-Allow-Origin")
	if answer.Ready != (response.StatusCode == http.StatusOK) || origins != "*" {
		r.t.Errorf("%+v came with %s and %v", answer, response.Status, response.Header)
	}
	return answer
}

func TestReadinessTellsTheTruth(t *testing.T) {
	r := newRig(t)
	r.connect(helloOf(1))
	r.change(func(s *State) { s.Behind = 3 * time.Second })
	want := protocol.Readiness{Ready: true, Epoch: testEpoch, Version: testVersion, BehindMS: 3000, Clients: 1}
	if got := r.readiness(); got != want {
		t.Errorf("got %+v", got)
	}
	r.change(func(s *State) { *s = State{} })
	if r.readiness().Ready {
		t.Error("ready without a copy")
	}
	response, err := http.Get("http://" + r.address + "/live")
	must(t, err)
	response.Body.Close()
	if response.StatusCode != http.StatusOK {
		t.Errorf("/live said %s", response.Status)
	}
}

func TestOnlyAClientThatSaysGoodbyeIsAnswered(t *testing.T) {
	everyWay(t, func(t *testing.T, r *rig) {
		gone, _ := r.connect(helloOf(1))
		polite, _ := r.connect(helloOf(2))
		must(t, gone.Close())
		polite.sendBytes(masked(ws.NewCloseFrame(nil)))
		if op := polite.frame().Header.OpCode; op != ws.OpClose {
			t.Errorf("the answer is a frame of the kind %v", op)
		}
		must(t, polite.Close())
		r.await("connections", 0)
		r.await("sent_frames", 3) // with the two welcomes
	})
}
