package egress

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/gobwas/ws"

	"github.com/levada-sync/levada/internal/net/egress/patchtest"
	"github.com/levada-sync/levada/internal/net/wire"
	"github.com/levada-sync/levada/protocol"
)

func TestRowsThatManyClientsGetAreCompressedOnce(t *testing.T) {
	const clients = 100
	var d deflater
	var total int64
	for client := range clients {
		patch := patchtest.Of(uint64(client), -7*client, 20_000) // each starts somewhere else, and none is aligned with another
		patchtest.WantSame(t, d.append(protocol.AppendCompressedHeader(nil, len(patch)), patch), patch)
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
	shared, noise, random := patchtest.Of(0, 0, 20_000), make([]byte, generationBytes/7), rand.NewChaCha8([32]byte{})
	for round := range 30 {
		before := d.compressedBytes
		patchtest.WantSame(t, d.append(protocol.AppendCompressedHeader(nil, len(shared)), shared), shared)
		if round > 0 && d.compressedBytes != before {
			t.Fatalf("in round %d, %d bytes were compressed again", round, d.compressedBytes-before)
		}
		_, _ = random.Read(noise)
		d.append(nil, noise)
	}
}

func TestPatchesLeaveAsTheyAreWhileTheCompressorIsBehind(t *testing.T) {
	c := newCompressor(new(counters)) // which does not run
	f := new(wire.Frames)
	f.Add(ws.OpBinary, make([]byte, maxCompressingBytes/2))
	if got := []bool{c.offer(nil, f), c.offer(nil, f), c.offer(nil, f)}; !slices.Equal(got, []bool{true, true, false}) {
		t.Errorf("it took %v", got)
	}
}
