package gateway

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gobwas/ws"

	"github.com/levada-sync/levada/internal/net/egress/patchtest"
	"github.com/levada-sync/levada/protocol"
)

// watching makes the rig one of two nodes. The other is called "peer", and only sends pulses, until it is killed.
func watching(t *testing.T, test func(t *testing.T, r *rig, kill func()), tune ...func(*Config)) {
	pulses := new(pulseSource)
	pulses.watchedBy(t, func(t *testing.T, r *rig) { test(t, r, pulses.kill) }, tune...)
}

func (s *pulseSource) watchedBy(t *testing.T, test func(*testing.T, *rig), tune ...func(*Config)) {
	simulated(t, func(t *testing.T, r *rig) {
		r.Watcher().Know("peer", "http://peer", false)
		time.Sleep(time.Second)
		test(t, r)
	}, append(tune, func(cfg *Config) {
		cfg.Node, cfg.Peers, cfg.Beat = "self", &http.Client{Transport: s}, 3*time.Second
	})...)
}

type pulseSource struct{ dead, late, deaf atomic.Bool }

func (s *pulseSource) kill() { s.dead.Store(true) }

func (s *pulseSource) RoundTrip(r *http.Request) (*http.Response, error) {
	body, pulses := io.Pipe()
	context.AfterFunc(r.Context(), func() { pulses.Close() })
	go func() {
		for err := error(nil); err == nil && pause(r.Context(), 200*time.Millisecond); {
			if !s.dead.Load() {
				lost := map[bool]string{true: `"self"`}[s.deaf.Load()]
				_, err = fmt.Fprintf(pulses, `{"room":true,"late":%v,"lost":[%s]}`+"\n", s.late.Load(), lost)
			}
		}
	}()
	return &http.Response{StatusCode: http.StatusOK, Body: body}, nil
}

func (r *rig) upgrade(query string) (*peer, error) {
	p := &peer{t: r.t, Conn: r.connection()}
	must(r.t, p.SetDeadline(time.Time{}))
	_, _, err := ws.Dialer{}.Upgrade(p.Conn, &url.URL{Host: "node", Path: "/sync", RawQuery: query})
	return p, err
}

// keepSpare opens a spare for a client of the other node.
func (r *rig) keepSpare(user int) *peer {
	r.t.Helper()
	p, err := r.upgrade("watch=peer")
	must(r.t, err)
	p.send(&protocol.Token{Token: tokenUntil(user, time.Now().Add(time.Minute))})
	expect[*protocol.Watching](p)
	return p
}

// invited connects a client of this node, and returns once it has been invited.
func (r *rig) invited(user int) (*peer, *joined) {
	hello := helloOf(user)
	hello.Spare = true
	p, g := r.connect(hello)
	must(r.t, p.SetDeadline(time.Time{}))
	g.Socket.SendPatch(patchtest.Of(0, 0, 1), false)
	p.frame()
	skipTo[*protocol.Invite](p)
	return p, g
}

func skipTo[M protocol.Message](p *peer) M {
	for {
		if m, ok := p.message().(M); ok {
			return m
		}
	}
}

func TestASpareAnnouncesADeathAndThenTakesAHello(t *testing.T) {
	watching(t, func(t *testing.T, r *rig, kill func()) {
		p := r.keepSpare(1)
		if took := elapsed(func() { expect[*protocol.Beat](p); expect[*protocol.Beat](p) }); took < 48*time.Second || took > 49*time.Second {
			t.Errorf("two heartbeats took %v", took)
		}
		time.Sleep(20 * time.Second) // its token expires, and the hello brings another
		kill()
		if took := elapsed(func() { expect[*protocol.Alarm](p) }); took > 1550*time.Millisecond || r.Stats()["sockets"] != 0 {
			t.Errorf("after %v: %v", took, r.Stats())
		}
		p.send(&protocol.Ping{})
		if took := elapsed(func() { expect[*protocol.Ready](p) }); took != 300*time.Millisecond {
			t.Errorf("the other node had %v to answer", took)
		}
		p.send(helloOf(1))
		expect[*protocol.Beat](p)
		expect[*protocol.Welcome](p)
		if receive(t, r.joins).Loaded(); r.Stats()["sockets"] != 1 || r.Stats()["spares"] != 0 {
			t.Errorf("got %v", r.Stats())
		}
	})
}

func TestASpareNeedsAGoodTokenTwice(t *testing.T) {
	watching(t, func(t *testing.T, r *rig, _ func()) {
		p, _ := r.upgrade("watch=peer")
		p.send(&protocol.Token{Token: "forged"})
		p.expectError(protocol.Unauthorized)
		p = r.keepSpare(1)
		p.send(&protocol.Hello{Protocol: protocol.Version, Token: "forged"})
		p.expectError(protocol.Unauthorized)
		p = r.keepSpare(1)
		p.send(&protocol.Open{})
		p.expectError(protocol.BadMessage)
		r.await("connections", 0)
		for _, query := range []string{"watch=self", "watch=unknown", "watch"} {
			if _, err := r.upgrade(query); err != ws.StatusError(503) || r.Stats()["spares"] != 0 {
				t.Errorf("%s got %v, with %v", query, err, r.Stats())
			}
		}
	})
}

func TestSparesNeverCostAClientItsPlace(t *testing.T) {
	watching(t, func(t *testing.T, r *rig, _ func()) {
		for user := range 2 {
			for range 29 {
				r.keepSpare(user)
			}
		}
		p, _ := r.upgrade("watch=peer")
		p.send(&protocol.Token{Token: helloOf(1).Token})
		p.expectError(protocol.Overloaded) // for that user
		r.await("connections", 58)
		r.keepSpare(2)
		if _, err := r.upgrade("watch=peer"); err != ws.StatusError(503) {
			t.Errorf("with no file to spare: %v", err)
		}
		if took := elapsed(func() { r.connectMany(r.Limit()) }); took > time.Second || r.Stats()["spares"] != 20 {
			t.Errorf("after %v: %v", took, r.Stats())
		}
	}, func(cfg *Config) { cfg.Limits.Connections, cfg.Limits.SocketsPerUser = 80, 29 })
}

func TestAWatchedClientRestsUntilItSpeaksOrItsWatcherDies(t *testing.T) {
	watching(t, func(t *testing.T, r *rig, kill func()) {
		p, g := r.invited(1)
		want := func(restMS int64, within time.Duration) {
			t.Helper()
			began := time.Now()
			if b, took := expect[*protocol.Beat](p), time.Since(began); b.RestMS != restMS || took > within || took < within/2 {
				t.Fatalf("after %v came %+v", took, b)
			}
		}
		p.send(&protocol.Watched{By: "peer"})
		want(9000, 0)
		want(9000, 9*time.Second)
		g.Socket.SendPatch(patchtest.Of(1, 0, 1), false)
		p.frame()
		want(9000, 9*time.Second)
		p.send(&protocol.Close{IDs: []uint32{1}})
		want(9000, 700*time.Millisecond)
		p.send(&protocol.Open{})
		g.awaitCalls(t, 2)
		g.Socket.SendPatch(patchtest.Of(2, 0, 1), false)
		p.frame()
		want(9000, 0) // with the answer
		kill()
		want(3000, 1800*time.Millisecond) // with no other node, it needs no quick heartbeats either
		if time.Sleep(time.Minute); r.Stats()["spares_invited"] != 1 {
			t.Errorf("with no node to go to: %v", r.Stats())
		}
	})
}

// A quick heartbeat has little time in hand, so a bad second on the link would cost the client its socket.
func TestANewClientRestsBeforeItNeedsAQuickHeartbeat(t *testing.T) {
	watching(t, func(t *testing.T, r *rig, _ func()) {
		var first *protocol.Beat
		took := elapsed(func() {
			p, _ := r.invited(1)
			p.send(&protocol.Watched{By: "peer"})
			first = expect[*protocol.Beat](p)
		})
		if took < 500*time.Millisecond || took > 800*time.Millisecond || first.RestMS == 0 {
			t.Errorf("after %v came %+v", took, first)
		}
	})
}

func TestAClientWhoseSpareWasClosedIsInvitedBeforeItNeedsAQuickHeartbeat(t *testing.T) {
	watching(t, func(t *testing.T, r *rig, _ func()) {
		p, _ := r.invited(1)
		p.send(&protocol.Watched{By: "peer"})
		expect[*protocol.Beat](p)
		p.send(&protocol.Watched{})
		if took := elapsed(func() { skipTo[*protocol.Invite](p) }); took > 1300*time.Millisecond {
			t.Errorf("it was invited after %v", took)
		}
		if took := elapsed(func() { skipTo[*protocol.Invite](p) }); took < 3*time.Second {
			t.Errorf("its dial had only %v", took)
		}
	})
}

func TestAClientDoesNotRestOnceItsWatcherHasLostItsNode(t *testing.T) {
	pulses := new(pulseSource)
	pulses.watchedBy(t, func(t *testing.T, r *rig) {
		p, _ := r.invited(1)
		p.send(&protocol.Watched{By: "peer"})
		rest := expect[*protocol.Beat](p).RestMS
		pulses.deaf.Store(true)
		var next *protocol.Beat
		if took := elapsed(func() { next = expect[*protocol.Beat](p) }); rest == 0 || next.RestMS != 0 || took > time.Second {
			t.Errorf("%v into a rest of %d ms came %+v", took, rest, next)
		}
	})
}

func TestAClientWhoseSparesAreRefusedIsInvitedEverMoreRarely(t *testing.T) {
	watching(t, func(t *testing.T, r *rig, _ func()) {
		r.connect(helloOf(2)) // it knows nothing of spares
		p, _ := r.invited(1)
		for began := time.Now(); time.Since(began) < 10*time.Minute; skipTo[*protocol.Invite](p) {
			p.send(&protocol.Watched{})
		}
		if invited := r.Stats()["spares_invited"]; invited != 9 {
			t.Errorf("%d invitations", invited)
		}
	})
}
