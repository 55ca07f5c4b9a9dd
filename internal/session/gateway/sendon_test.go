package gateway

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/levada-sync/levada/protocol"
)

// noReadAhead keeps a session from waiting for a mutex, which stops the simulated clock, when it is sent on.
func noReadAhead(cfg *Config) { cfg.patience.readAheadGap = time.Hour }

func oneEndlessTurn(cfg *Config) { cfg.Limits.Loading, cfg.patience.turn = 1, time.Hour }

// lineUp has clients arrive one after another.
func (r *rig) lineUp(n int, helloOf func(user int) *protocol.Hello) (line []*peer) {
	for user := range n {
		line = append(line, r.greet(helloOf(100+user)))
		synctest.Wait()
	}
	return line
}

func TestTheLastInLineAreSentOn(t *testing.T) {
	simulated(t, func(t *testing.T, r *rig) {
		r.SendTo(func() string { return "other" })
		line := r.lineUp(20, helloOf)
		if n := r.SendOn(5); n != 0 {
			t.Errorf("%d were sent on as soon as they came", n)
		}
		time.Sleep(settledWait)
		if n := r.SendOn(5); n != 5 {
			t.Errorf("%d were sent on", n)
		}
		for _, p := range line[15:] {
			if reason := p.expectError(protocol.Overloaded); reason.Try != "other" || reason.RetryMS >= 1000 {
				t.Errorf("it was told %+v", reason)
			}
		}
		for range 15 {
			receive(t, r.joins).Loaded()
		}
	}, oneEndlessTurn, noReadAhead)
}

func TestClientsThatKnowAnotherNodeAreSentOnFirst(t *testing.T) {
	simulated(t, func(t *testing.T, r *rig) {
		line := r.lineUp(5, func(user int) *protocol.Hello {
			hello := helloOf(user)
			hello.Movable = user == 102
			return hello
		})
		time.Sleep(settledWait)
		r.SendOn(1)
		line[2].expectError(protocol.Overloaded)
	}, oneEndlessTurn, noReadAhead)
}

func TestNobodyIsSentOnWhoHasMoreToLoseThanAPlace(t *testing.T) {
	simulated(t, func(t *testing.T, r *rig) {
		r.connect(helloOf(1))
		handedOver, _ := r.prepared(helloOf(2))
		uploading := r.greet(resumerOf(4))
		expect[*protocol.Welcome](uploading)
		expect[*protocol.NeedContent](uploading)
		r.greet(helloOf(3))
		receive(t, r.joins)
		handedOver.send(helloWithQueries(2, 0, 30)) // too many to pass the line
		wantNone := func(when string) {
			time.Sleep(2 * settledWait)
			if waiting, sent := r.Stats()["clients_waiting"], r.SendOn(10); waiting != 2 || sent != 0 {
				t.Errorf("%s the upload %d were waiting, and %d were sent on", when, waiting, sent)
			}
		}
		wantNone("during")
		uploading.send(&protocol.Have{Content: contentOf("ab")})
		wantNone("after")
	}, oneEndlessTurn, noReadAhead)
}

func TestANodeThatHandsItsClientsOverSendsItsLineOn(t *testing.T) {
	simulated(t, func(t *testing.T, r *rig) {
		line := r.lineUp(10, helloOf)
		r.SetUnfit("it is behind", true)
		for _, p := range line[1:] {
			if took := elapsed(func() { p.expectError(protocol.Overloaded) }); took > 2*settledWait {
				t.Errorf("it was left in line for %v", took)
			}
		}
	}, oneEndlessTurn, noReadAhead)
}

func TestACrowdThatWaitsForACopyCostsNoMoreThanOneClientAndCanBeSentOn(t *testing.T) {
	const clients, span = 500, 10 * time.Second
	var looks atomic.Int64
	simulated(t, func(t *testing.T, r *rig) {
		var ready State
		r.change(func(s *State) { ready, *s = *s, State{} })
		line := r.lineUp(clients, func(user int) *protocol.Hello {
			hello := helloOf(user)
			hello.Position = protocol.Position{Epoch: testEpoch, Version: testVersion}
			return hello
		})
		looks.Store(0)
		if time.Sleep(span); looks.Load() > int64(span/copyReview)+1 {
			t.Errorf("they looked for the copy %d times", looks.Load())
		}
		r.SendOn(1)
		line[clients-1].expectError(protocol.Overloaded)
		r.change(func(s *State) { *s = ready })
		took := elapsed(func() {
			for range clients - 1 {
				receive(t, r.joins).Loaded()
			}
		})
		if took > copyReview {
			t.Errorf("the last joined %v after the copy came", took)
		}
	}, func(cfg *Config) { cfg.Outage = func() bool { looks.Add(1); return true } })
}
