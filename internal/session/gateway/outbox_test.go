package gateway

import (
	"bytes"
	"io"
	"math"
	"runtime"
	"testing"

	"github.com/levada-sync/levada/internal/net/egress"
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
				if sizes[i] >= egress.LargeFrameBytes {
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

func TestSendingAllocatesNothing(t *testing.T) {
	r := newRig(t)
	p, g := r.connect(helloInParts())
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

func TestTheKernelTellsWhetherAWriteWasAcknowledged(t *testing.T) {
	r := newRig(t)
	p, g := r.connect(helloOf(1))
	s, told := g.Socket.(*socket), runtime.GOOS == "linux"
	hasAll := func() bool { return s.Conn.Acknowledged(math.MaxUint64) }
	eventually(t, func() bool { return hasAll() == told }, func() any { return "the welcome is in flight" })
	_, welcome, _ := s.Conn.RoundTrip()
	s.SendPatch(make([]byte, 32<<20), false)
	eventually(t, func() bool { return !hasAll() }, func() any { return "the client has not read that" })
	if s.Conn.Acknowledged(welcome) != told {
		t.Error("a write counts as late because a later one is")
	}
	p.frame()
	eventually(t, func() bool { return hasAll() == told }, func() any { return "the patch is in flight" })

	s.SendPatch(make([]byte, 32<<20), false)
	p.Close()
	receive(t, g.left)
	if _, _, isProbe := s.Conn.RoundTrip(); isProbe || hasAll() != told {
		t.Error("a client that has gone is taken for a link that is backed up")
	}
}

// The pacer holds changes by this figure. Loopback counts as a link only if a rate is set.
func TestASentFrameCountsAsUseOfTheLink(t *testing.T) {
	r := newRig(t, func(c *Config) { c.Limits.FramesPerSecond = 24_000 })
	if use := r.LinkUse(); use != 0 {
		t.Fatalf("a node that has sent nothing uses %v of its link", use)
	}
	p, g := r.connect(helloOf(1))
	g.Socket.SendPatch([]byte("one"), false)
	p.frame()
	eventually(t, func() bool { return r.LinkUse() > 0 }, func() any { return "the frame was not counted" })
}
