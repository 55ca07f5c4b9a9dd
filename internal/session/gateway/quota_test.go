package gateway

import (
	"bytes"
	"io"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gobwas/ws"

	"github.com/levada-sync/levada/internal/engine/sched"
	"github.com/levada-sync/levada/internal/net/egress"
	"github.com/levada-sync/levada/internal/session/auth"
	"github.com/levada-sync/levada/protocol"
)

// flood has a user send a frame without end, on each of so many sockets.
func (r *rig) flood(user, sockets int, frame []byte) (groups []*joined) {
	frames := bytes.Repeat(frame, 1+(32<<10)/len(frame))
	for range sockets {
		p, g := r.connect(helloOf(user))
		g.mu.Lock()
		g.forget, groups = true, append(groups, g)
		g.mu.Unlock()
		must(r.t, p.SetDeadline(time.Time{}))
		go func() { _, _ = io.Copy(io.Discard, p) }()
		go func() {
			for err := error(nil); err == nil; {
				_, err = p.Write(frames)
			}
		}()
	}
	return groups
}

func (g *joined) callCount() int {
	g.mu.Lock()
	defer g.mu.Unlock()
	return len(g.calls)
}

// eachSecond returns by how much a count grows in a second, once the bursts have been spent.
func eachSecond(count func() int64) float64 {
	const seconds = 2
	time.Sleep(2 * time.Second)
	before := count()
	time.Sleep(seconds * time.Second)
	return float64(count()-before) / seconds
}

func about(t *testing.T, what string, got, want float64) {
	t.Helper()
	if got < want*0.9 || got > want*1.1 {
		t.Errorf("%s: got %.4g, want about %.4g", what, got, want)
	}
}

func TestAFloodTakesATenthOfACoreWhateverItSendsAndOnHoweverManySockets(t *testing.T) {
	for name, c := range map[string]struct {
		message protocol.Message
		price   time.Duration // apart from that of its frame and its bytes
	}{
		"opens":  {&protocol.Open{Queries: slices.Repeat([]protocol.Query{crowdQuery}, 100)}, 100 * sched.OpenPrice},
		"tokens": {&protocol.Token{Token: helloOf(1).Token}, sched.TokenPrice},
		"closes": {&protocol.Close{}, 0},
		"bytes":  {&protocol.Close{IDs: make([]uint32, 10_000)}, 0},
	} {
		for _, sockets := range []int{1, 16} {
			simulated(t, func(t *testing.T, r *rig) {
				frame := frameOf(c.message)
				r.flood(1, sockets, frame)
				price := c.price + sched.ReceivePrice + time.Duration(len(frame))*sched.DecodePrice
				about(t, "cores taken by "+name, eachSecond(r.counters.receivedMessages.Load)*price.Seconds(), 0.1)
			})
		}
	}
	simulated(t, func(t *testing.T, r *rig) {
		// A client with more unread pongs than a socket queues is closed as slow. So this one reads each lot's pongs, which
		// takes no simulated time, and the rate is all that holds it back.
		const lot, pongBytes = egress.MaxQueuedFrames / 4, 2
		p, _ := r.connect(helloOf(1))
		must(t, p.SetDeadline(time.Time{}))
		go func() {
			for err := error(nil); err == nil; {
				if _, err = p.Write(bytes.Repeat(masked(ws.NewPingFrame(nil)), lot)); err == nil {
					_, err = io.CopyN(io.Discard, p, lot*pongBytes)
				}
			}
		}()
		about(t, "cores taken by pings", eachSecond(func() int64 { return r.Stats()["sent_frames"] })*sched.ReceivePrice.Seconds(), 0.1)
	})
}

func TestUsersWhoSendMuchShareOneRateOfBytes(t *testing.T) {
	simulated(t, func(t *testing.T, r *rig) {
		frame := frameOf(&protocol.Close{IDs: make([]uint32, 10_000)})
		for user := range 4 {
			r.flood(user, 2, frame)
		}
		price := sched.ReceivePrice + time.Duration(len(frame))*sched.DecodePrice
		about(t, "cores taken by four users", eachSecond(r.counters.receivedMessages.Load)*price.Seconds(), 0.1)
	})
}

func TestALargeHelloIsChargedWhereverItsTokenIs(t *testing.T) {
	const bytes = 2 << 20 // which is more than its user's own burst
	for place, greet := range map[string]func(*rig) *peer{
		"first": func(r *rig) *peer { return r.greet(helloOfSize(1, bytes)) },
		"last":  func(r *rig) *peer { return r.greetWithTokenLast(helloOf(1).Token, bytes) },
	} {
		simulated(t, func(t *testing.T, r *rig) {
			const overdrawn = 3 * time.Second
			r.pools.reading.borrow(pooledReading.burst + overdrawn.Seconds()*pooledReading.perSecond)
			if took := elapsed(func() { expect[*protocol.Welcome](greet(r)) }); took < overdrawn {
				t.Errorf("with its token %s, it waited only %v for the pool", place, took)
			}
		})
	}
}

func TestAFloodDelaysNeitherOtherUsersNorItsUsersQuietSocket(t *testing.T) {
	simulated(t, func(t *testing.T, r *rig) {
		r.flood(1, 8, frameOf(&protocol.Open{Queries: helloOfSize(1, 100<<10).Queries}))
		time.Sleep(3 * time.Second)
		took := elapsed(func() {
			r.connect(helloOfSize(2, 700<<10))
			p, g := r.connect(helloOf(1))
			p.send(&protocol.Open{Queries: []protocol.Query{crowdQuery}})
			if synctest.Wait(); g.callCount() != 1 {
				t.Error("the quiet socket's query was not read")
			}
		})
		if took != 0 {
			t.Errorf("they waited for %v", took)
		}
	})
}

// The attacker holds as much of the memory for large messages as it can, and keeps the pool for reading empty.
func TestOneUserCannotKeepOutTheLargestHello(t *testing.T) {
	simulated(t, func(t *testing.T, r *rig) {
		nearlyAll := append(promise(protocol.MaxMessageBytes), make([]byte, protocol.MaxMessageBytes-1)...)
		for range 100 {
			p, _ := r.connect(helloOf(1))
			go func() { _, _ = p.Write(nearlyAll) }()
		}
		r.flood(1, 100, frameOf(&protocol.Close{IDs: make([]uint32, 10_000)}))
		time.Sleep(20 * time.Second)
		if took := elapsed(func() { r.connect(helloOfSize(2, protocol.MaxHelloBytes-1000)) }); took > 10*time.Second {
			t.Errorf("it took %v", took)
		}
	}, func(cfg *Config) { cfg.patience.message = time.Hour })
}

// A key opens one search and closes another. A page is one more query.
func TestTypingAndScrollingAreNeverSlowedBesideAFlood(t *testing.T) {
	simulated(t, func(t *testing.T, r *rig) {
		r.flood(1, 8, frameOf(&protocol.Close{IDs: make([]uint32, 10_000)}))
		p, g := r.connect(helloOf(2))
		must(t, p.SetDeadline(time.Time{}))
		for key := range 300 {
			p.send(&protocol.Open{Queries: helloOfSize(2, 500).Queries})
			p.send(&protocol.Close{IDs: []uint32{uint32(key)}})
			if synctest.Wait(); g.callCount() != 2*(key+1) {
				t.Fatalf("key %d had to wait", key)
			}
			time.Sleep(80 * time.Millisecond)
		}
	})
}

type countedWrites struct{ *joined }

func (w countedWrites) Acknowledge(uint64)                    {}
func (w countedWrites) Submit(*protocol.Write, auth.Identity) { w.note(nil) }
func (w countedWrites) Close()                                {}

func TestUsersWhoWriteMuchShareOneRateEqually(t *testing.T) {
	counts := map[string]*joined{"1": {}, "2": {}, "3": {}}
	count := func(user string) func() int64 {
		return func() int64 {
			synctest.Wait()
			return int64(counts[user].callCount())
		}
	}
	simulated(t, func(t *testing.T, r *rig) {
		write := frameOf(&protocol.Write{})
		r.flood(1, 1, write)
		r.flood(2, 16, write)
		about(t, "writes of a user with one socket", eachSecond(count("1")), 5+100)
		about(t, "and of one with 16", eachSecond(count("2")), 5+100)
		p, _ := r.connect(helloOf(3))
		p.sendBytes(bytes.Repeat(write, 2*protocol.MaxPendingWrites))
		if passed := count("3")(); passed != protocol.MaxPendingWrites {
			t.Errorf("with the pool used up, %d writes of a third user passed at once", passed)
		}
	}, func(cfg *Config) {
		cfg.Limits.WritesPerSecond = 200
		cfg.Writes = func(w Writer) WriteQueue { return countedWrites{counts[w.User]} }
	})
}

func TestAUserWhoHangsUpLeavesNoDebtInThePool(t *testing.T) {
	simulated(t, func(t *testing.T, r *rig) {
		for range 20 {
			g := r.flood(1, 1, frameOf(&protocol.Open{Queries: helloOfSize(1, 900<<10).Queries}))[0]
			synctest.Wait()
			g.Socket.Send(errDraining)
			receive(t, g.left)
		}
		if wait := r.pools.reading.borrow(0); wait > 0 {
			t.Errorf("the pool is overdrawn for %v", wait)
		}
	})
}
