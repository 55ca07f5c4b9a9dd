package gateway

import (
	"bytes"
	"io"
	"runtime"
	"testing"
	"time"

	"github.com/levada-sync/levada/protocol"
)

func TestFramesOfEverySizeLeaveWholeAndInOrder(t *testing.T) {
	everyWay(t, func(t *testing.T, r *rig) {
		p, g := r.connect(helloOf(1))
		sizes := []int{1, 125, 126, 65_535, 65_536, 200, 8 << 20, 3, 300_000, 0}
		patch := func(i int) []byte { return bytes.Repeat([]byte{byte(i)}, sizes[i%len(sizes)]) }
		for round := range 3 {
			for i := range sizes {
				frame := patch(round*len(sizes) + i)
				g.Socket.SendPatch(frame, false)
				clear(frame)
			}
			for i := range sizes {
				if sizes[i] >= largeFrameBytes {
					expect[*protocol.Large](p)
				}
				if got := p.frame().Payload; !bytes.Equal(got, patch(round*len(sizes)+i)) {
					t.Fatalf("frame %d came with %d bytes", i, len(got))
				}
			}
			eventually(t, func() bool { return !g.Socket.Busy() }, func() any { return "still busy" })
		}
		g.Socket.Send(&protocol.Stored{Step: 1})
		g.Socket.Send(protocol.Errorf(protocol.Replaced, "by another socket"))
		g.Socket.SendPatch([]byte("too late"), false)
		expect[*protocol.Stored](p)
		p.expectError(protocol.Replaced)
		receive(t, g.left)
	})
}

func TestABurstIsPaced(t *testing.T) {
	const n, perSecond = 600, 2000
	simulated(t, func(t *testing.T, r *rig) {
		peers, groups := r.connectMany(n)
		start := time.Now()
		for _, g := range groups {
			g.Socket.SendPatch([]byte("hot"), false)
		}
		for _, p := range peers {
			p.frame()
		}
		least := (n - maxSenders*sendBatch - savedWrites) * time.Second / perSecond
		if took := time.Since(start); took < least || took > n*time.Second/perSecond {
			t.Errorf("the burst left in %v, and should have taken about %v", took, least)
		}
	}, func(cfg *Config) { cfg.Limits.FramesPerSecond = perSecond })
}

// queueOf returns an outbox with no senders, in which so many sockets wait in a queue.
func queueOf(n int, u priority) (*outbox, []socket) {
	o, sockets := &outbox{awake: 1, passing: time.Hour, started: time.Now()}, make([]socket, n)
	for i := range sockets {
		o.push(&sockets[i], u)
	}
	return o, sockets
}

func TestAPromptFrameBringsItsSocketOutOfABurst(t *testing.T) {
	o, _ := queueOf(10_000, inBurst)
	outside, last := new(socket), new(socket)
	o.push(last, inBurst)
	o.push(outside, prompt)
	o.push(last, prompt)
	if batch, _ := o.next(nil); batch[0] != outside || batch[1] != last {
		t.Error("ordinary frames wait behind the burst")
	}
}

func TestPromptFramesPassABurstWhichPassesIdleOnes(t *testing.T) {
	o, _ := queueOf(1000, idle)
	hot, ordinary := new(socket), new(socket)
	o.push(hot, inBurst)
	o.push(ordinary, prompt)
	if batch, _ := o.next(nil); batch[0] != ordinary || batch[1] != hot {
		t.Error("they left in another order")
	}
}

func TestNothingPassesFramesThatAreOverdue(t *testing.T) {
	for _, u := range []priority{inBurst, idle} {
		o, overdue := queueOf(1000, u)
		o.started = o.started.Add(-2 * o.passing)
		for sent := 0; overdue[len(overdue)-1].queues != 0; sent += sendBatch {
			for range sendBatch {
				o.push(new(socket), prompt)
				o.push(new(socket), inBurst)
			}
			o.next(nil)
			if sent > len(overdue) {
				t.Fatalf("later frames hold queue %d back", u)
			}
		}
	}
}

func TestSendingAllocatesNothing(t *testing.T) {
	r := newRig(t)
	p, g := r.connect(helloOf(1))
	patch, beat := make([]byte, 100), &protocol.Beat{}
	received := make([]byte, 2+100+2+len(`{"type":"beat","behind_ms":0}`))
	perRound := testing.AllocsPerRun(2000, func() {
		g.Socket.SendPatch(patch, false)
		g.Socket.Send(beat)
		_, _ = io.ReadFull(p.Conn, received)
	})
	if perRound > 0 && runtime.GOOS == "linux" {
		t.Errorf("%v allocations", perRound)
	}
}

func TestAnIdleSocketIsSmall(t *testing.T) {
	const n = 500
	r := newRig(t)
	r.connectMany(10)
	before := liveBytes()
	r.connectMany(n)
	// This counts the test's own ends of the sockets too.
	if each := (liveBytes() - before) / n; each > 6000 && runtime.GOOS == "linux" {
		t.Errorf("each takes %.0f bytes", each)
	}
}

func TestFramesThatCrowdTheSendersAreHeldOnAnyLink(t *testing.T) {
	r := newRig(t)
	p, g := r.connect(helloOf(1))
	if hold := r.Hold(); hold != 0 {
		t.Fatalf("an idle node holds changes for %v", hold)
	}
	g.Socket.SendPatch([]byte("one"), false)
	p.frame()
	used := &r.outbox.used
	eventually(t, func() bool { return used.share(time.Now()) > 0 }, func() any { return "the frame was not counted" })
	used.add(crowdingSpan / 2)
	if hold := r.Hold(); hold < crowdedHold/2 {
		t.Errorf("with its senders half used, a node holds changes for %v", hold)
	}
}

func TestALongLaneGathersAddressesAndKeepsItsTimes(t *testing.T) {
	const n, peers = 3*gathered + 100, 8
	var l sendQueue
	sockets, places := make([]socket, n), map[*socket]int{}
	for i := range sockets {
		sockets[i].peer, places[&sockets[i]] = uint32(1+i%peers), i
		l.push(waiter{&sockets[i], time.Duration(i), sockets[i].peer})
	}
	changes, last := 0, uint32(0)
	for i := range n {
		due, s := l.due(), l.pop()
		if place, waited := places[s]; due != time.Duration(i) || !waited || place/gathered != i/gathered {
			t.Fatalf("socket %d left as number %d, due at %d", place, i, due)
		}
		delete(places, s)
		if s.peer != last {
			changes, last = changes+1, s.peer
		}
	}
	if changes > 4*peers {
		t.Errorf("the address changed %d times", changes)
	}
}
