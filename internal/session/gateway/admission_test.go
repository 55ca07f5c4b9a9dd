package gateway

import (
	"context"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/levada-sync/levada/internal/session/admit"
	"github.com/levada-sync/levada/protocol"
)

func TestArrivalsGoAtTheEnginesPace(t *testing.T) {
	simulated(t, func(t *testing.T, r *rig) {
		r.change(func(s *State) { s.Opening = 40 })
		r.greet(helloOf(1))
		r.greet(helloOf(2))
		first, second := receive(t, r.joins), receive(t, r.joins)
		r.await("clients_waiting", 0)
		for user := 3; user <= 5; user++ {
			p := r.greet(helloOf(user))
			for beats := 0; beats < 2; {
				if _, ok := p.message().(*protocol.Beat); ok {
					beats++
				}
			}
			if user == 3 {
				p.Close()
			}
		}
		r.await("clients_waiting", 2)
		r.greet(helloOf(6))
		r.await("clients_waiting", 3)
		r.greet(helloOf(7)).expectError(protocol.Overloaded)
		if len(r.joins) > 0 {
			t.Fatal("a third client is loading")
		}
		first.Loaded()
		first.Loaded()
		if g := receive(t, r.joins); g.User != "4" || r.Stats()["clients_loading"] != 2 {
			t.Errorf("user %s came next, with %v", g.User, r.Stats())
		}
		second.Loaded()
		receive(t, r.joins)
	}, func(cfg *Config) {
		cfg.Limits.Loading, cfg.Limits.Waiting, cfg.patience.turn = 2, 3, time.Millisecond
		cfg.Beat = 20 * time.Millisecond
	})
}

func TestACrowdGivesWayWhileTheEngineIsLate(t *testing.T) {
	simulated(t, func(t *testing.T, r *rig) {
		r.change(func(s *State) { s.Late = time.Second })
		if r.lineUp(40, helloOf); len(r.joins) != 4 {
			t.Errorf("%d are loading on a late node", len(r.joins))
		}
		r.change(func(s *State) { s.Late = 0 })
		r.await("clients_loading", 32)
	}, func(cfg *Config) { cfg.Limits.Loading, cfg.patience.turn = 32, time.Hour })
}

func TestASlowGroupDoesNotHoldUpAnIdleEngine(t *testing.T) {
	simulated(t, func(t *testing.T, r *rig) {
		for user := range 3 {
			r.greet(helloOf(user))
			receive(t, r.joins)
		}
	}, func(cfg *Config) { cfg.Limits.Loading, cfg.patience.turn = 1, time.Millisecond })
}

func TestOneUserHasOnlyAFewTurnsAtOnce(t *testing.T) {
	simulated(t, func(t *testing.T, r *rig) {
		for range 40 {
			r.greet(helloOf(1))
		}
		if synctest.Wait(); len(r.joins) != admit.ForUser {
			t.Fatalf("the user has %d turns", len(r.joins))
		}
		receive(t, r.joins).Loaded()
		r.greet(helloOf(2))
		if synctest.Wait(); len(r.joins) != admit.ForUser+1 {
			t.Errorf("after one of those has ended, and another user has come, %d are loading", len(r.joins))
		}
	}, func(cfg *Config) { cfg.patience.turn = time.Hour })
}

func TestNoViewsAreOpenedForAClientThatHasGone(t *testing.T) {
	r := newRig(t, func(cfg *Config) { cfg.Limits.Loading, cfg.patience.turn = 1, time.Hour })
	r.greet(helloOf(1))
	loading, gone := receive(t, r.joins), r.greet(helloOf(2))
	expect[*protocol.Welcome](gone)
	gone.Close()
	r.greet(helloOf(3))
	r.await("clients_waiting", 2)
	loading.Loaded()
	if g := receive(t, r.joins); g.User != "3" && runtime.GOOS == "linux" { // elsewhere only a beat finds it out
		t.Errorf("user %s came next", g.User)
	}
}

func TestTheWaitForATurnEnds(t *testing.T) {
	simulated(t, func(t *testing.T, r *rig) {
		r.greet(helloOf(1))
		receive(t, r.joins)
		r.greet(helloOf(2)).expectError(protocol.Overloaded)
	}, func(cfg *Config) {
		cfg.Limits.Loading, cfg.patience.turn, cfg.patience.queue = 1, time.Hour, 200*time.Millisecond
	})
}

func (r *rig) connectMany(n int) (peers []*peer, groups []*joined) {
	for user := range n {
		p, g := r.connect(helloOf(user))
		peers, groups = append(peers, p), append(groups, g)
	}
	return peers, groups
}

func TestDrainingIsGradual(t *testing.T) {
	const n = 100
	simulated(t, func(t *testing.T, r *rig) {
		peers, groups := r.connectMany(n)
		start, drained := time.Now(), make(chan struct{})
		go func() {
			r.Drain(context.Background())
			close(drained)
		}()
		for _, g := range groups {
			receive(t, g.left)
		}
		if took := time.Since(start); took < (n-1)*longestDrainGap {
			t.Errorf("all were closed within %v", took)
		}
		r.greet(helloOf(n)).expectError(protocol.Draining)
		if r.readiness().Ready {
			t.Error("a draining node is ready")
		}
		for _, p := range peers {
			p.expectError(protocol.Draining)
		}
		receive(t, drained)
	})
}

func TestOnlyArrivalsThatHaveAChoiceAreSteered(t *testing.T) {
	simulated(t, func(t *testing.T, r *rig) {
		movable := helloOf(1)
		movable.Movable = true
		r.Steer(1)
		r.connect(movable) // there is nowhere to go

		r.SendTo(func() string { return "other" })
		r.Steer(1)
		r.connect(helloOf(2))
		if reason := r.greet(movable).expectError(protocol.Draining); reason.Try != "other" || reason.RetryMS != 0 {
			t.Errorf("it was told %+v", reason)
		}
		r.connect(movable)
		if r.Stats()["clients_steered"] != 1 {
			t.Errorf("got %v", r.Stats())
		}
	})
}

func resumerOf(user int) *protocol.Hello {
	hello := helloOf(user)
	hello.Position, hello.Held = protocol.Position{Epoch: testEpoch}, &protocol.Held{}
	return hello
}

func TestKeysAreLookedForOnlyInTheClientsTurn(t *testing.T) {
	simulated(t, func(t *testing.T, r *rig) {
		r.greet(helloOf(0))
		loading := receive(t, r.joins)
		last := r.greet(resumerOf(100))
		expect[*protocol.Welcome](last)
		if synctest.Wait(); r.Stats()["resumed_by_asking"] > 0 {
			t.Error("its keys were looked for before its turn")
		}
		loading.Loaded()
		expect[*protocol.NeedContent](last)
	}, func(cfg *Config) { cfg.Limits.Loading, cfg.patience.turn = 1, time.Hour })
}

func TestClientsThatOweTheirKeysHoldUpNobody(t *testing.T) {
	simulated(t, func(t *testing.T, r *rig) {
		for user := range 16 {
			p := r.greet(resumerOf(user))
			expect[*protocol.Welcome](p)
			expect[*protocol.NeedContent](p)
		}
		r.connect(helloOf(100))
	}, func(cfg *Config) { cfg.Limits.Loading, cfg.patience.message = 1, time.Hour })
}
