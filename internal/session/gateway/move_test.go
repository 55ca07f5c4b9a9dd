package gateway

import (
	"context"
	"encoding/json"
	"fmt"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gobwas/ws"

	"github.com/levada-sync/levada/internal/net/egress"
	"github.com/levada-sync/levada/protocol"
)

func withPeers(cfg *Config) { cfg.HasPeers = func() bool { return true } }

func TestADrainWaitsToHearOfANodeThatHasJustStarted(t *testing.T) {
	var heard atomic.Bool
	simulated(t, func(t *testing.T, r *rig) {
		p, _ := r.connect(helloOf(1))
		time.AfterFunc(time.Second, func() { heard.Store(true) })
		drained := make(chan struct{})
		go func() {
			r.Drain(context.Background())
			close(drained)
		}()
		expect[*protocol.Move](p)
		p.Close()
		receive(t, drained)
		if n := r.Stats()["closed_draining"]; n != 0 {
			t.Errorf("%d sockets were closed", n)
		}
	}, func(cfg *Config) { cfg.HasPeers = heard.Load })
}

func TestADrainingNodeServesItsClientsUntilTheyHaveMoved(t *testing.T) {
	simulated(t, func(t *testing.T, r *rig) {
		r.SendTo(func() string { return "other" })
		p, g := r.connect(helloOf(1))
		drained := make(chan struct{})
		go func() {
			r.Drain(context.Background())
			close(drained)
		}()
		for range 2 { // the second is a reminder
			if move := expect[*protocol.Move](p); move.Try != "other" {
				t.Errorf("it was told %+v", move)
			}
		}
		p.send(&protocol.Close{IDs: []uint32{1}})
		g.awaitCalls(t, 1)
		p.Close()
		receive(t, drained)
		if n := r.Stats()["closed_draining"]; n != 0 {
			t.Errorf("%d sockets were closed", n)
		}
	}, withPeers)
}

// The node cannot tell why a client stays. Its balancer may not have noticed yet, or its next node may have a line.
func TestADrainServesAClientThatStaysUntilItsTimeIsNearlyUp(t *testing.T) {
	for _, allowed := range []time.Duration{10 * time.Second, time.Minute, 10 * time.Minute} {
		simulated(t, func(t *testing.T, r *rig) {
			if took := r.drainOneThatStays(allowed); took != allowed*9/10 {
				t.Errorf("of %v it was given %v", allowed, took)
			}
		}, withPeers)
	}
}

func TestADrainAsksNoFasterThanOtherNodesTakeItsClientsWhileItHasTime(t *testing.T) {
	simulated(t, func(t *testing.T, r *rig) {
		const clients = 4 * mostMoving
		r.connectMany(clients)
		ctx, cancel := context.WithTimeout(t.Context(), 8*time.Second)
		defer cancel()
		var draining sync.WaitGroup
		defer draining.Wait()
		draining.Go(func() { r.Drain(ctx) })
		askedAfter := func(wait time.Duration) int64 { time.Sleep(wait); synctest.Wait(); return r.Stats()["moves_asked"] }
		if asked := askedAfter(500 * time.Millisecond); asked != mostMoving {
			t.Errorf("%d were asked while none had left", asked)
		}
		for _, c := range r.sessions.appendAll(nil) {
			if c.askedAt.Load() != 0 {
				c.socket.Evict()
			}
		}
		if asked := askedAfter(500 * time.Millisecond); asked != 2*mostMoving {
			t.Errorf("%d were asked once those had", asked)
		}
		if asked := askedAfter(3 * time.Second); asked != clients {
			t.Errorf("%d were asked in half of the time", asked)
		}
	}, withPeers)
}

func TestADrainEndsOnceNoOtherNodeIsLeft(t *testing.T) {
	for absence, want := range map[time.Duration]time.Duration{time.Second: 54 * time.Second, time.Hour: 12 * time.Second} {
		var gone atomic.Bool
		simulated(t, func(t *testing.T, r *rig) {
			time.AfterFunc(10*time.Second, func() { gone.Store(true) })
			defer time.AfterFunc(10*time.Second+absence, func() { gone.Store(false) }).Stop()
			if took := r.drainOneThatStays(time.Minute); took != want {
				t.Errorf("with the others away for %v, it was given %v", absence, took)
			}
		}, func(cfg *Config) { cfg.HasPeers = func() bool { return !gone.Load() } })
	}
}

// drainOneThatStays returns after how many seconds a drain closes the socket of a client that does not move.
func (r *rig) drainOneThatStays(allowed time.Duration) time.Duration {
	p, _ := r.connect(helloOf(1))
	must(r.t, p.SetDeadline(time.Now().Add(2*allowed)))
	ctx, cancel := context.WithTimeout(r.t.Context(), allowed)
	defer cancel()
	var draining sync.WaitGroup
	defer draining.Wait()
	draining.Go(func() { r.Drain(ctx) })
	return elapsed(func() { p.expectError(protocol.Draining) }).Round(time.Second)
}

func TestADrainGoesOnWhileClientsLeaveUntilItsTimeIsNearlyUp(t *testing.T) {
	simulated(t, func(t *testing.T, r *rig) {
		peers, _ := r.connectMany(20)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		var draining sync.WaitGroup
		defer draining.Wait()
		draining.Go(func() { r.Drain(ctx) })
		for _, p := range peers[:13] {
			time.Sleep(4 * time.Second)
			p.Close()
		}
		if early := r.Stats()["closed_draining"]; early > 0 {
			t.Errorf("%d were disconnected within 52 s", early)
		}
		if time.Sleep(3 * time.Second); r.Stats()["closed_draining"] != 7 {
			t.Errorf("after 55 s: %v", r.Stats())
		}
	}, withPeers)
}

// dialSpare returns how the node answers the upgrade of a spare socket.
func (r *rig) dialSpare() error {
	_, _, err := ws.Dialer{}.Upgrade(r.connection(), &url.URL{Host: "node", Path: "/sync", RawQuery: "spare=self"})
	return err
}

func TestSheddingAsksThatManyAndClosesNone(t *testing.T) {
	simulated(t, func(t *testing.T, r *rig) {
		r.connectMany(10)
		r.Shed(4)
		r.await("moves_asked", 4)
		asked := 0
		for _, c := range r.sessions.appendAll(nil) {
			if c.askedAt.Load() != 0 && !c.socket.isClosed() {
				asked++
			}
		}
		if answer := r.readiness(); !answer.Ready || r.toShed.Load() != 0 || asked != 4 || answer.Clients != 10 {
			t.Errorf("%d were asked, with %+v and %v", asked, answer, r.Stats())
		}
	})
}

func TestAnUnfitNodeIsNotReadyAndAsksItsClientsToMove(t *testing.T) {
	simulated(t, func(t *testing.T, r *rig) {
		p, _ := r.connect(helloOf(1))
		r.SetUnfit("it is behind", true)
		expect[*protocol.Move](p)
		r.greet(helloOf(2)).expectError(protocol.Unavailable)
		if answer := r.readiness(); answer.Ready || answer.Reason != "it is behind" {
			t.Errorf("got %+v", answer)
		}
		if err := r.dialSpare(); err != ws.StatusError(503) {
			t.Errorf("a spare socket got %v", err)
		}
		r.SetUnfit("", false)
		r.connect(helloOf(2))
	})
}

func TestANodeThatIsOnlyBusyAsksNobodyToMove(t *testing.T) {
	simulated(t, func(t *testing.T, r *rig) {
		r.connect(helloOf(1))
		r.SetUnfit("it is busy", false)
		r.greet(helloOf(2)).expectError(protocol.Unavailable)
		if time.Sleep(10 * time.Second); r.readiness().Ready || r.Stats()["moves_asked"] != 0 {
			t.Errorf("got %+v, and %v", r.readiness(), r.Stats())
		}
	})
}

func TestAnOverloadedNodeAsksAllItsClientsToMoveWithinTwoSeconds(t *testing.T) {
	simulated(t, func(t *testing.T, r *rig) {
		r.connectMany(20)
		r.change(func(s *State) { s.Late = time.Minute })
		r.Relieve(true, "")
		time.Sleep(2 * time.Second)
		for _, c := range r.sessions.appendAll(nil) {
			if c.askedAt.Load() == 0 {
				t.Fatalf("a client has not been asked: %v", r.Stats())
			}
		}
	})
}

func TestABusyNodeSendsItsClientsToTheNodeThatHasTime(t *testing.T) {
	simulated(t, func(t *testing.T, r *rig) {
		p, _ := r.connect(helloOf(1))
		r.Relieve(true, "calm:7700")
		if move := expect[*protocol.Move](p); move.Try != "calm:7700" || move.Spare {
			t.Errorf("got %+v", move)
		}
		r.Relieve(false, "")
		if time.Sleep(time.Minute); r.Stats()["moves_asked"] != 1 {
			t.Errorf("it went on asking: %v", r.Stats())
		}
	})
}

func TestAClientThatWasStillArrivingIsAskedToMoveAsItJoins(t *testing.T) {
	simulated(t, func(t *testing.T, r *rig) {
		p, _ := r.prepared(helloOf(1))
		r.SetUnfit("it is behind", true)
		time.Sleep(7 * time.Second) // reminders are far apart by then
		p.send(helloOf(1))
		receive(t, r.joins).Loaded()
		expect[*protocol.Welcome](p)
		if took := elapsed(func() { expect[*protocol.Move](p) }); took >= firstReminder {
			t.Errorf("it was asked after %v", took)
		}
	})
}

func TestANodeThatHasJustStalledRefusesSpares(t *testing.T) {
	const stall = 3 * time.Second
	stallOnce := sync.OnceFunc(func() { time.Sleep(stall) })
	simulated(t, func(t *testing.T, r *rig) {
		began := time.Now()
		wantAt := func(at time.Duration, want error) {
			time.Sleep(time.Until(began.Add(at)))
			if got := r.dialSpare(); got != want {
				t.Errorf("after %v a spare got %v", at, got)
			}
		}
		wantAt(stalledAfter/2, nil)
		wantAt(stall-time.Second, ws.StatusError(503))
		r.connect(helloOf(1)) // a client that has no socket is still welcome
		wantAt(stall+stalledFor/2, ws.StatusError(503))
		wantAt(stall+2*stalledFor, nil)
	}, withSlowLoop(stallOnce))
}

func helloWithQueries(user, first, n int) *protocol.Hello {
	hello := helloOf(user)
	for id := first; id < first+n; id++ {
		hello.Queries = append(hello.Queries, protocol.Query{ID: uint32(id), Query: json.RawMessage(fmt.Sprint(id))})
	}
	return hello
}

// prepared takes a client as far as the answer to its prepare message.
func (r *rig) prepared(hello *protocol.Hello) (*peer, *joined) {
	p := r.dial()
	p.send((*protocol.Prepare)(hello))
	placeholder := receive(r.t, r.joins)
	placeholder.Socket.SendPatch([]byte("for nobody"), false)
	placeholder.Loaded()
	expect[*protocol.Prepared](p)
	return p, placeholder
}

func TestAPreparedClientPassesTheLineAndFindsItsViewsOpen(t *testing.T) {
	simulated(t, func(t *testing.T, r *rig) {
		p, placeholder := r.prepared(helloWithQueries(1, 0, 30))
		cheat, _ := r.prepared(helloOf(2))
		r.greet(helloOf(3))
		loading := receive(t, r.joins) // and so the only turn is taken

		cheat.send(helloWithQueries(2, 0, 30))
		r.await("clients_waiting", 1)
		p.send(helloWithQueries(1, 2, 30))
		real := receive(t, r.joins)
		select {
		case <-placeholder.left:
			t.Error("the views were let go before the real group had them")
		default:
		}
		if real.User != "1" || real.Client == placeholder.Client || len(placeholder.Queries) != 30 {
			t.Errorf("after %+v came %+v", placeholder.Arrival, real.Arrival)
		}
		real.Loaded()
		receive(t, placeholder.left)
		loading.Loaded()
	}, func(cfg *Config) { cfg.Limits.Loading, cfg.patience.turn = 1, time.Hour })
}

func TestAPreparedSocketIsStillOneUsersAndPreparesOnce(t *testing.T) {
	simulated(t, func(t *testing.T, r *rig) {
		for code, next := range map[protocol.Code]protocol.Message{
			protocol.WrongUser: helloOf(2), protocol.BadMessage: (*protocol.Prepare)(helloOf(1)),
			protocol.Unauthorized: &protocol.Hello{Protocol: protocol.Version, Token: "forged"},
		} {
			p, placeholder := r.prepared(helloOf(1))
			p.send(next)
			p.expectError(code)
			receive(t, placeholder.left)
		}
	})
}

func TestHeartbeatsAreQuickOnlyWhileASocketIsActive(t *testing.T) {
	simulated(t, func(t *testing.T, r *rig) {
		p, g := r.connect(helloOf(1))
		wantBeats := func(after string) {
			for i, ms := range []time.Duration{1400, 1400, 1400, 1400, 3000, 3000} {
				var beat *protocol.Beat
				gap := elapsed(func() { beat = expect[*protocol.Beat](p) })
				if early := ms*time.Millisecond - gap; early < 0 || early > longestRound/roundSlices || beat.Idle != (i >= egress.QuickHeartbeats) {
					t.Errorf("after %s, heartbeat %d took %v and was %+v", after, i, gap, beat)
				}
			}
		}
		g.Socket.SendPatch([]byte("patch"), false)
		p.frame()
		wantBeats("a patch")
		p.send(&protocol.Close{})
		wantBeats("a message")
	}, func(cfg *Config) { cfg.Beat = 0 })
}

// The burst takes the link 2.5 s, and the last socket in it has been silent for a while before.
func TestAnActiveSocketIsNotLeftSilentBehindABurst(t *testing.T) {
	const n, perSecond = 1250, 500
	simulated(t, func(t *testing.T, r *rig) {
		_, others := r.connectMany(n)
		p, g := r.connect(helloOf(n + 1))
		g.Socket.SendPatch([]byte("patch"), false)
		p.frame()
		silence := elapsed(func() {
			time.Sleep(time.Second)
			for _, other := range append(others, g) {
				other.Socket.SendPatch([]byte("hot"), true)
			}
			if got := p.frame().Payload; string(got) != "hot" {
				t.Errorf("got %s", got)
			}
		})
		if silence >= 2*time.Second {
			t.Errorf("it heard nothing for %v", silence)
		}
	}, func(cfg *Config) { cfg.Beat, cfg.Limits.FramesPerSecond = 0, perSecond })
}

func TestANodeThatCanHaveNoPeersSendsNoQuickHeartbeats(t *testing.T) {
	simulated(t, func(t *testing.T, r *rig) {
		p := r.greet(helloOf(1))
		welcome := expect[*protocol.Welcome](p)
		receive(t, r.joins).Socket.SendPatch([]byte("patch"), false)
		p.frame()
		if gap := elapsed(func() { p.frame() }); welcome.QuickBeatMS != 0 || gap.Round(time.Second) != 3*time.Second {
			t.Errorf("it promised a heartbeat in %d ms, and sent one in %v", welcome.QuickBeatMS, gap)
		}
	}, func(cfg *Config) { cfg.Beat, cfg.Alone = 0, true })
}

func TestALargePatchIsAnnounced(t *testing.T) {
	simulated(t, func(t *testing.T, r *rig) {
		p, g := r.connect(helloOf(1))
		large := []byte(strings.Repeat("x", egress.LargeFrameBytes))
		g.Socket.SendPatch(large, false) // a client waits long for its first in any case
		g.Socket.SendPatch(large, false)
		if first, notice := p.frame(), expect[*protocol.Large](p); len(first.Payload) != len(large) || notice.Bytes != len(large) {
			t.Errorf("after %d bytes came %+v", len(first.Payload), notice)
		}
	})
}
