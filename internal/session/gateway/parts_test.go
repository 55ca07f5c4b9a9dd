package gateway

import (
	"bytes"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gobwas/ws"

	"github.com/levada-sync/levada/internal/net/egress/patchtest"
	"github.com/levada-sync/levada/protocol"
)

func helloInParts() *protocol.Hello {
	hello := helloOf(1)
	hello.Parts = true
	return hello
}

// whole reads a frame that may come in parts.
func (p *peer) whole(joiner *protocol.Joiner) (whole []byte, binary bool) {
	p.t.Helper()
	for {
		frame := p.frame()
		if len(frame.Payload) > protocol.PartBytes+2 {
			p.t.Fatalf("a frame has %d bytes", len(frame.Payload))
		}
		whole, binary, err := joiner.Add(frame.Payload, frame.Header.OpCode == ws.OpBinary)
		if must(p.t, err); !joiner.Midway() {
			return whole, binary
		}
	}
}

// patch reads up to the next patch, and gives it the rows that came ahead.
func (p *peer) patch(joiner *protocol.Joiner, waiting *protocol.Waiting) (patch []byte) {
	p.t.Helper()
	for patch == nil {
		frame, _ := p.whole(joiner)
		var err error
		patch, err = waiting.Add(frame)
		must(p.t, err)
	}
	return patch
}

// wantSameInAnyOrder is for a patch whose rows may have gone ahead, and so have been sorted.
func wantSameInAnyOrder(t *testing.T, got, want []byte) {
	t.Helper()
	sorted := func(frame []byte) []byte {
		var p protocol.Patch
		must(t, p.Decode(frame))
		p.Puts = p.Puts.AppendSorted(nil)
		return p.Append(nil)
	}
	patchtest.WantSame(t, sorted(got), sorted(want))
}

func TestLongFramesOfEveryKindComeInParts(t *testing.T) {
	everyWay(t, func(t *testing.T, r *rig) {
		hello := helloInParts()
		hello.Deflate = true
		p, g := r.connect(hello)
		line, joiner := &protocol.Line{Line: strings.Repeat("é", 20_000)}, new(protocol.Joiner)
		text, _ := protocol.Marshal(line)
		for step, rows := range []int{5000, 1, 200, 700, 30_000} {
			patch := patchtest.Of(uint64(step), step, rows)
			g.Socket.SendPatch(patch, false)
			g.Socket.Send(line)
			wantSameInAnyOrder(t, p.patch(joiner, new(protocol.Waiting)), patch)
			if got, binary := p.whole(joiner); binary || !bytes.Equal(got, text) {
				t.Fatalf("a message of %d bytes came with %d", len(text), len(got))
			}
		}
	})
}

// A part takes ten seconds here, so a write stands still for far longer than the node's patience.
func TestAClientIsNotSlowWhileItGetsParts(t *testing.T) {
	for name, says := range map[string]func(got uint64) uint64{
		"what it has got": func(got uint64) uint64 { return got },
		"the same again":  func(uint64) uint64 { return 1 },
		"too many":        func(got uint64) uint64 { return got + 1000 },
	} {
		simulated(t, func(t *testing.T, r *rig) {
			p, g := r.connect(helloInParts())
			must(t, p.SetDeadline(time.Time{}))
			g.Socket.SendPatch(make([]byte, 2*pipeBytes), false)
			joiner := new(protocol.Joiner)
			for range 10 {
				_, _, err := joiner.Add(p.frame().Payload, true)
				must(t, err)
				_, _ = p.Write(frameOf(&protocol.Got{Parts: says(joiner.Parts)})) // the node may have hung up
				if time.Sleep(10 * time.Second); r.Stats()["closed_slow"] > 0 {
					break
				}
			}
			if slow := r.Stats()["closed_slow"] > 0; slow == (name == "what it has got") {
				t.Errorf("a client that says %s is slow: %v", name, slow)
			}
		})
	}
}

func (p *peer) sendPart(bytes []byte, last bool) {
	p.sendBytes(masked(ws.NewBinaryFrame(protocol.AppendPart(nil, bytes, last, true))))
}

func TestOtherMessagesPassOneThatComesInParts(t *testing.T) {
	simulated(t, func(t *testing.T, r *rig) {
		p, g := r.connect(helloInParts())
		text, _ := protocol.Marshal(&protocol.Open{Queries: []protocol.Query{crowdQuery}})
		p.sendPart(text[:9], false)
		p.send(&protocol.Ask{})
		p.send(&protocol.Close{IDs: []uint32{7}})
		for want := range uint64(2) {
			if got := expect[*protocol.Got](p); got.Parts != want+1 {
				t.Errorf("part %d is confirmed as %d", want+1, got.Parts)
			}
		}
		if synctest.Wait(); g.callCount() != 1 {
			t.Errorf("before the last part, %d messages were handled", g.callCount())
		}
		p.sendPart(text[9:], true)
		if synctest.Wait(); g.callCount() != 2 {
			t.Errorf("after the last part, %d messages were handled", g.callCount())
		}
	})
}

func TestAMessageInPartsHasTheLimitsOfAnyOther(t *testing.T) {
	for code, parts := range map[protocol.Code]int{protocol.Slow: 1, protocol.TooLarge: protocol.MaxWriteBytes>>20 + 1} {
		simulated(t, func(t *testing.T, r *rig) {
			p, _ := r.connect(helloInParts())
			must(t, p.SetDeadline(time.Time{}))
			for range parts {
				p.sendPart(make([]byte, 1<<20), false)
			}
			for {
				if refusal, ok := p.message().(*protocol.Error); ok {
					if synctest.Wait(); refusal.Code != code || r.clientBytes.used.Load() != 0 {
						t.Errorf("%d parts got %v, and %d bytes are still charged", parts, refusal, r.clientBytes.used.Load())
					}
					return
				}
			}
		})
	}
}

func TestAHaveMayNotLeaveAMessageInPartsBehind(t *testing.T) {
	simulated(t, func(t *testing.T, r *rig) {
		hello := resumerOf(1)
		hello.Parts = true
		p := r.greet(hello)
		expect[*protocol.Welcome](p)
		expect[*protocol.NeedContent](p)
		p.sendPart([]byte("{"), false)
		expect[*protocol.Got](p)
		p.send(&protocol.Have{Content: contentOf("ab")})
		p.expectError(protocol.BadMessage)
	})
}
