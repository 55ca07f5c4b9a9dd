package wire

import (
	"bytes"
	"runtime"
	"testing"

	"github.com/gobwas/ws"
)

func TestLargeFramesWaitOutsideTheHeap(t *testing.T) {
	const count = 400
	payload := bytes.Repeat([]byte("0123456789"), 10_000)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	var f *Frames
	for i := range count {
		f = f.WithRoom(len(payload) - i)
		f.Add(ws.OpBinary, payload[i:])
	}
	defer f.Release()
	if runtime.ReadMemStats(&after); after.TotalAlloc-before.TotalAlloc > uint64(f.Len()/10) {
		t.Errorf("%d bytes of frames took %d of the heap", f.Len(), after.TotalAlloc-before.TotalAlloc)
	}
	whole := 0
	for _, got := range f.All() {
		if bytes.Equal(got, payload[whole:]) {
			whole++
		}
	}
	if whole != count || f.Count() != count {
		t.Errorf("%d of %d frames are whole, and it counts %d", whole, count, f.Count())
	}
}
