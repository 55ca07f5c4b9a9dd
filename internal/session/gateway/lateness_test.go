package gateway

import (
	"math/rand/v2"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gobwas/ws"

	"github.com/levada-sync/levada/internal/net/egress"
	"github.com/levada-sync/levada/protocol"
)

func usualBeat(cfg *Config) { cfg.Beat = 3 * time.Second }

// slowEngine keeps the heartbeat loop waiting, which asks for the state in each of its slices.
type slowEngine struct {
	Engine
	wait func()
}

func (e slowEngine) State() State {
	if caller, _, _, _ := runtime.Caller(1); strings.HasSuffix(runtime.FuncForPC(caller).Name(), ".awaitSlice") {
		e.wait()
	}
	return e.Engine.State()
}

// withSlowLoop has each slice of the heartbeat loop call wait.
func withSlowLoop(wait func()) func(*Config) {
	return func(cfg *Config) { cfg.Engine = slowEngine{cfg.Engine, wait} }
}

// served connects a client, and gives it its first patch.
func (r *rig) served(user int) (*peer, *joined) {
	p, g := r.greet(helloOf(user)), receive(r.t, r.joins)
	must(r.t, p.SetDeadline(time.Time{}))
	g.Loaded()
	for g.Socket.SendPatch([]byte("patch"), false); p.frame().Header.OpCode != ws.OpBinary; {
	}
	return p, g
}

// The node is late throughout, and takes all of a grace period to handle a message.
func TestASlowNodeDoesNotFallSilentToItsClients(t *testing.T) {
	simulated(t, func(t *testing.T, r *rig) {
		p, g := r.served(1)
		g.mu.Lock()
		g.stuck = true
		g.mu.Unlock()
		p.send(&protocol.Token{Token: helloOf(1).Token})
		g.awaitCalls(t, 1)
		for began := time.Now(); time.Since(began) < r.cfg.Grace-r.cfg.Beat; {
			if silence := elapsed(func() { expect[*protocol.Beat](p) }); silence > r.cfg.Beat*16/10 {
				t.Fatalf("the client heard nothing for %v", silence)
			}
		}
		if !r.isLate() {
			t.Error("the node does not say that it is late")
		}
		// A close may lie behind that message, and its drop would by now be overdue.
		if took := elapsed(func() { skipTo[*protocol.Error](p) }); took > 4*r.cfg.Beat {
			t.Errorf("the client was let go only after %v more", took)
		}
	}, usualBeat, withSlowLoop(func() { time.Sleep(40 * time.Millisecond) }))
}

func TestAStarvedNodeLetsGoOnlyTheClientThatItOwesADrop(t *testing.T) {
	for name, starve := range map[string]func(*State){
		"late": func(s *State) { s.Late = time.Second }, "stuck": func(s *State) { s.Stuck = true },
	} {
		simulated(t, func(t *testing.T, r *rig) {
			owed, g := r.served(1)
			r.served(2)
			r.change(starve)
			g.dropDue.Store(new(time.Now()))
			took := elapsed(func() { skipTo[*protocol.Error](owed) })
			if closed := r.Stats()["closed_overloaded"]; took < mostOverdue || took > 5*time.Second || closed != 1 {
				t.Errorf("a %s node closed %d sockets, after %v", name, closed, took)
			}
		}, usualBeat)
	}
}

func TestAClientIsLetGoIfNobodyKnowsWhenItsCloseCame(t *testing.T) {
	simulated(t, func(t *testing.T, r *rig) {
		p, g := r.served(1)
		c := g.Socket.(*socket).session
		time.Sleep(time.Second)
		c.reader.input.unheardAt.Store(int64(uptime()))
		time.Sleep(mostOverdue + time.Millisecond)
		if p.send(&protocol.Close{IDs: []uint32{1}}); *skipTo[*protocol.Error](p) != *errStarved {
			t.Error("it was told something else")
		}
	}, usualBeat)
}

// The heartbeat loop stands still, while the senders go on.
func TestAStarvedNodeSendsNoPatchInPlaceOfAnOverdueDrop(t *testing.T) {
	var stands atomic.Bool
	simulated(t, func(t *testing.T, r *rig) {
		p, g := r.served(1)
		stands.Store(true)
		g.dropDue.Store(new(time.Now()))
		time.Sleep(mostOverdue)
		g.Socket.SendPatch([]byte("patch"), false)
		p.expectError(protocol.Overloaded) // which fails at a patch
		stands.Store(false)
	}, usualBeat, withSlowLoop(func() {
		for stands.Load() {
			time.Sleep(time.Second)
		}
	}))
}

func TestADropThatWaitsForItsClientCostsNoSocket(t *testing.T) {
	simulated(t, func(t *testing.T, r *rig) {
		p, g := r.served(1)
		r.change(func(s *State) { s.Late = time.Second })
		g.Socket.SendPatch(make([]byte, pipeBytes+egress.BusyBytes), false)
		g.dropDue.Store(new(time.Now()))
		time.Sleep(3 * mostOverdue)
		for p.frame().Header.OpCode != ws.OpBinary {
		}
		if time.Sleep(mostOverdue / 2); r.Stats()["closed_overloaded"] > 0 {
			t.Error("the socket was closed as soon as its client had read")
		}
	}, usualBeat)
}

// Whenever a frame is so late that its client races, the node must have said so for as long as a pulse may take.
func TestANodeSaysThatItIsLateBeforeAnyClientRaces(t *testing.T) {
	const pulseTime = 350 * time.Millisecond
	races := 0
	for seed := range uint64(8) {
		random := rand.New(rand.NewPCG(seed, 0))
		simulated(t, func(t *testing.T, r *rig) {
			p, g := r.served(1)
			var heardAt atomic.Int64
			heardAt.Store(int64(uptime()))
			go func() {
				frames := make([]byte, 1<<10)
				for _, err := p.Read(frames); err == nil; _, err = p.Read(frames) {
					heardAt.Store(int64(uptime()))
				}
			}()
			punctualAt, patchedAt := uptime(), uptime()
			for began := time.Now(); time.Since(began) < 20*time.Second; time.Sleep(10 * time.Millisecond) {
				synctest.Wait()
				if !r.isLate() {
					punctualAt = uptime()
				}
				if uptime()-time.Duration(heardAt.Load()) >= 2*time.Second {
					if races++; uptime()-punctualAt < pulseTime {
						t.Fatalf("seed %d: it said that it was punctual %v before a race", seed, uptime()-punctualAt)
					}
				}
				if uptime()-patchedAt > 4*time.Second { // which keeps the socket active
					patchedAt = uptime()
					g.Socket.SendPatch([]byte("patch"), false)
				}
			}
		}, usualBeat, withSlowLoop(func() {
			if random.IntN(50) == 0 {
				time.Sleep(time.Duration(random.IntN(1500)) * time.Millisecond)
			}
		}))
	}
	if races == 0 {
		t.Error("no client would have raced")
	}
}

func TestNoRaceIsWonAgainstANodeThatIsOnlySlow(t *testing.T) {
	pulses := new(pulseSource)
	pulses.watchedBy(t, func(t *testing.T, r *rig) {
		p := r.keepSpare(1)
		pulses.late.Store(true)
		time.Sleep(time.Second)
		for query, want := range map[string]time.Duration{"spare=peer": longestHold, "spare": 0} {
			var err error
			if held := elapsed(func() { _, err = r.upgrade(query) }); held != want || err != nil {
				t.Errorf("a dial for %q was held for %v, and got %v", query, held, err)
			}
		}
		p.send(&protocol.Ping{})
		time.AfterFunc(10*time.Second, pulses.kill)
		if after := elapsed(func() { skipTo[*protocol.Ready](p) }) - 10*time.Second; after < 0 || after > 2*time.Second {
			t.Errorf("the spare was ready %v after the slow node's death", after)
		}
	})
}

func TestALateNodeStillTakesHandOvers(t *testing.T) {
	for pause, refused := range map[time.Duration]string{300 * time.Millisecond: "", 900 * time.Millisecond: "spare=gone"} {
		var pausedAt time.Time
		watching(t, func(t *testing.T, r *rig, _ func()) {
			time.Sleep(5 * time.Second)
			for _, query := range []string{"spare", "spare=gone"} {
				if _, err := r.upgrade(query); (err != nil) != (query == refused) || !r.isLate() {
					t.Errorf("with pauses of %v, a dial for %q got %v", pause, query, err)
				}
			}
			if refused == "" {
				r.keepSpare(1)
			}
		}, withSlowLoop(func() {
			if time.Since(pausedAt) >= time.Second {
				pausedAt = time.Now()
				time.Sleep(pause)
			}
		}))
	}
}

func TestANodeWithoutSparesStillNamesItselfForRaces(t *testing.T) {
	watching(t, func(t *testing.T, r *rig, _ func()) {
		hello := helloOf(1)
		hello.Spare = true
		welcome := expect[*protocol.Welcome](r.greet(hello))
		receive(t, r.joins).Socket.SendPatch([]byte("patch"), false)
		time.Sleep(10 * time.Second)
		if _, err := r.upgrade("watch=peer"); err == nil || welcome.Node != "self" || r.Stats()["spares_invited"] > 0 {
			t.Errorf("a spare got %v, after %+v and with %v", err, welcome, r.Stats())
		}
	}, func(cfg *Config) { cfg.NoSpares = true })
}
