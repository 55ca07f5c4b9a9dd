package gateway

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/levada-sync/levada/protocol"
)

// patchOf puts the rows with ids from first on. A row's bytes depend only on its id.
func patchOf(step uint64, first, rows int) []byte {
	p := protocol.Patch{FromStep: step, PutCount: rows}
	for id := first; id < first+rows; id++ {
		p.Puts = p.Puts.Append(1, fmt.Appendf(nil, "issue %d has the title %x", id, rand.NewPCG(uint64(id), 0).Uint64()))
	}
	return p.Append(nil)
}

func wantSamePatch(t *testing.T, got, want []byte) {
	t.Helper()
	var p protocol.Patch
	if err := p.Decode(got); err != nil || !bytes.Equal(p.Append(nil), want) {
		t.Fatalf("a patch of %d bytes did not survive: %v", len(want), err)
	}
}

func TestLargePatchesAreCompressedAndKeepTheirOrder(t *testing.T) {
	everyWay(t, func(t *testing.T, r *rig) {
		hello := helloOf(1)
		hello.Deflate = true
		p, g := r.connect(hello)
		var sent [][]byte
		for step, rows := range []int{5000, 1, 1500, 700, 2000, 2500, 3} {
			sent = append(sent, patchOf(uint64(step), step, rows))
			g.Socket.SendPatch(sent[step], false)
		}
		for i, want := range sent {
			if i > 0 && len(want) >= largeFrameBytes {
				expect[*protocol.Large](p)
			}
			got := p.frame().Payload
			if wantSamePatch(t, got, want); len(got) < len(want) != (len(want) >= leastCompressedBytes) {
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
			patch := patchOf(0, 0, 5000)
			if g.Socket.SendPatch(patch, false); !bytes.Equal(p.frame().Payload, patch) {
				t.Errorf("it was compressed, where the client's wish was %v", clientWants)
			}
		}, func(cfg *Config) { cfg.NoCompression = clientWants })
	}
}

func TestRowsThatManyClientsGetAreCompressedOnce(t *testing.T) {
	const clients = 100
	var d deflater
	var total int64
	for client := range clients {
		patch := patchOf(uint64(client), -7*client, 20_000) // each starts somewhere else, and none is aligned with another
		wantSamePatch(t, d.append(protocol.AppendCompressedHeader(nil, len(patch)), patch), patch)
		total += int64(len(patch))
	}
	if d.compressedBytes > total/10 {
		t.Errorf("%d of %d bytes were compressed afresh", d.compressedBytes, total)
	}
}

func TestTheCacheOfChunksIsBounded(t *testing.T) {
	var d deflater
	noise, random := make([]byte, 1<<20), rand.NewChaCha8([32]byte{})
	for range 5 * generationBytes / len(noise) {
		_, _ = random.Read(noise)
		d.append(nil, noise)
	}
	if held := d.recent.bytes.Len() + d.older.bytes.Len(); held > 2*(generationBytes+2*mostChunk) {
		t.Errorf("it holds %d bytes", held)
	}
}

func TestChunksInUseOutliveTheirGenerationIntact(t *testing.T) {
	var d deflater
	shared, noise, random := patchOf(0, 0, 20_000), make([]byte, generationBytes/7), rand.NewChaCha8([32]byte{})
	for round := range 30 {
		before := d.compressedBytes
		wantSamePatch(t, d.append(protocol.AppendCompressedHeader(nil, len(shared)), shared), shared)
		if round > 0 && d.compressedBytes != before {
			t.Fatalf("in round %d, %d bytes were compressed again", round, d.compressedBytes-before)
		}
		_, _ = random.Read(noise)
		d.append(nil, noise)
	}
}

func TestPatchesLeaveAsTheyAreWhileTheCompressorIsBehind(t *testing.T) {
	c := newCompressor(new(counters)) // which does not run
	f := &frames{bytes: make([]byte, maxCompressingBytes/2)}
	if got := []bool{c.offer(nil, f), c.offer(nil, f), c.offer(nil, f)}; !slices.Equal(got, []bool{true, true, false}) {
		t.Errorf("it took %v", got)
	}
}
