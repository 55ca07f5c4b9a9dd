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
	bothWays(t, func(t *testing.T, r *rig) {
		p, g := r.connect(helloOf(1))
		sizes := []int{1, 125, 126, 65_535, 65_536, 200, 8 << 20, 3, 300_000, 0}
		patch := func(i int) []byte { return bytes.Repeat([]byte{byte(i)}, sizes[i%len(sizes)]) }
		for round := range 3 {
			for i := range sizes {
				frame := patch(round*len(sizes) + i)
				g.Socket.SendPatch(frame)
				clear(frame)
			}
			for i := range sizes {
				if got := p.frame().Payload; !bytes.Equal(got, patch(round*len(sizes)+i)) {
					t.Fatalf("frame %d came with %d bytes", i, len(got))
				}
			}
			eventually(t, func() bool { return !g.Socket.Busy() }, func() any { return "still busy" })
		}
		g.Socket.Send(&protocol.Stored{Step: 1})
		g.Socket.Send(protocol.Errorf(protocol.Replaced, "by another socket"))
		g.Socket.SendPatch([]byte("too late"))
		expect[*protocol.Stored](p)
		p.expectError(protocol.Replaced)
		receive(t, g.left)
	})
}

func TestABurstIsPaced(t *testing.T) {
	const n, perSecond = 600, 2000
	r := newRig(t, func(cfg *Config) { cfg.Limits.FramesPerSecond = perSecond })
	peers, groups := r.connectMany(n)
	start := time.Now()
	for _, g := range groups {
		g.Socket.SendPatch([]byte("hot"))
	}
	for _, p := range peers {
		p.frame()
	}
	least := (n-maxSenders*sendBatch)*time.Second/perSecond - paceSlack
	if took := time.Since(start); took < least {
		t.Errorf("the burst left in %v, and should have taken %v", took, least)
	}
}

func TestLaterFramesPassABurstWithoutStarvingIt(t *testing.T) {
	o := &outbox{awake: 1}
	burst := make([]socket, 10_000)
	for i := range burst {
		o.push(&burst[i])
	}
	var batch []*socket
	for o.lanes[frontLane].length() > 0 {
		batch, _ = o.next(batch, 0)
	}
	outside, last := new(socket), &burst[len(burst)-1]
	o.push(outside)
	o.push(last)
	if batch, _ = o.next(batch, 0); batch[0] != outside || batch[1] != last {
		t.Error("ordinary frames wait behind the burst")
	}
	for rounds := 0; o.lanes[burstLane].length() > 0; rounds++ {
		for range sendBatch - burstShare {
			o.push(new(socket))
		}
		if batch, _ = o.next(batch, 0); rounds > len(burst)/burstShare {
			t.Fatal("the burst starves")
		}
	}
}

func TestNothingPassesABurstThatIsOverdue(t *testing.T) {
	o := &outbox{awake: 1}
	burst := make([]socket, 3*frontLaneLength)
	for i := range burst {
		o.push(&burst[i])
	}
	o.burstFrom = time.Now().Add(-2 * burstPatience)
	batch, _ := o.next(nil, 0)
	for sent := len(batch); burst[len(burst)-1].lanes != 0; sent += len(batch) {
		for range sendBatch {
			o.push(new(socket))
		}
		if batch, _ = o.next(batch, 0); sent > len(burst) {
			t.Fatal("later frames hold the burst back")
		}
	}
	for o.length() > 0 {
		batch, _ = o.next(batch, 0)
	}
	if o.push(new(socket)); o.lanes[frontLane].length() != 1 {
		t.Error("the front lane stays shut after the burst")
	}
}

func TestCrowdingFollowsTheUseOfTheShare(t *testing.T) {
	o, now := new(outbox), time.Now()
	for _, want := range []float64{0.8, 0} {
		var got float64
		for range 30 {
			now, o.paidSince = now.Add(time.Second), time.Duration(want*float64(time.Second))
			got = o.crowding(now)
		}
		if got < want-0.01 || got > want+0.01 {
			t.Errorf("it is %.2f, and should be %.2f", got, want)
		}
	}
}

func TestSendingAllocatesNothing(t *testing.T) {
	r := newRig(t)
	p, g := r.connect(helloOf(1))
	patch, beat := make([]byte, 100), &protocol.Beat{}
	received := make([]byte, 2+100+2+len(`{"type":"beat","behind_ms":0}`))
	perRound := testing.AllocsPerRun(2000, func() {
		g.Socket.SendPatch(patch)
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
