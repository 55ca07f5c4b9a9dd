package gateway

import (
	"bytes"
	"testing"

	"github.com/levada-sync/levada/internal/net/egress"
	"github.com/levada-sync/levada/internal/net/egress/patchtest"
	"github.com/levada-sync/levada/protocol"
)

func TestLargePatchesAreCompressedAndKeepTheirOrder(t *testing.T) {
	everyWay(t, func(t *testing.T, r *rig) {
		hello := helloOf(1)
		hello.Deflate = true
		p, g := r.connect(hello)
		var sent [][]byte
		for step, rows := range []int{5000, 1, 1500, 700, 2000, 2500, 3} {
			sent = append(sent, patchtest.Of(uint64(step), step, rows))
			g.Socket.SendPatch(sent[step], false)
		}
		for i, want := range sent {
			if i > 0 && len(want) >= egress.LargeFrameBytes {
				expect[*protocol.Large](p)
			}
			got := p.frame().Payload
			if patchtest.WantSame(t, got, want); len(got) < len(want) != (len(want) >= egress.LeastCompressedBytes) {
				t.Errorf("a patch of %d bytes came in %d", len(want), len(got))
			}
		}
	})
}

func TestPatchesAreCompressedOnlyIfBothSidesWantThat(t *testing.T) {
	for _, clientWants := range []bool{false, true} {
		simulated(t, func(t *testing.T, r *rig) {
			hello := helloOf(1)
			hello.Deflate = clientWants
			p, g := r.connect(hello)
			patch := patchtest.Of(0, 0, 5000)
			if g.Socket.SendPatch(patch, false); !bytes.Equal(p.frame().Payload, patch) {
				t.Errorf("it was compressed, where the client's wish was %v", clientWants)
			}
		}, func(cfg *Config) { cfg.NoCompression = clientWants })
	}
}
