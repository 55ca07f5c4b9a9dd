package wire

import (
	"bytes"
	"encoding/binary"
	"iter"
	"math"
	"math/bits"
	"runtime"
	"sync"

	"github.com/gobwas/ws"

	"github.com/levada-sync/levada/internal/sys/mapped"
)

// Frames is a run of WebSocket frames that leave in one write. An idle socket has none.
type Frames struct {
	bytes   []byte
	count   int
	written int              // of the bytes, once a write has blocked
	unmap   *runtime.Cleanup // if the bytes lie outside the heap; it frees those of frames that are dropped
}

// Buffers are pooled by size, each twice the last, so that none has to grow, and a small frame does not pin a large one.
const leastFrameBytes = 512

// The pools go up to 256 KiB. A larger buffer lies outside the heap, where it takes only the pages that are written, and only
// until it has been sent. In the heap, each byte that waits for a client would also let the collector keep a byte of garbage.
var framePools [10]sync.Pool

// sizeClass returns the first pool whose buffers have so much room.
func sizeClass(room int) int { return bits.Len(uint(room-1) / leastFrameBytes) }

// WithRoom returns the frames, which may be nil, in a buffer that also has room for a further payload.
func (f *Frames) WithRoom(payload int) *Frames {
	room := payload + ws.MaxHeaderSize
	if f == nil {
		return newFrames(room)
	}
	if room += len(f.bytes); room <= cap(f.bytes) {
		return f
	}
	larger := newFrames(room)
	larger.bytes, larger.count, larger.written = append(larger.bytes, f.bytes...), f.count, f.written
	f.Release()
	return larger
}

// Len returns the frames' bytes, and Count their number.
func (f *Frames) Len() int   { return len(f.bytes) }
func (f *Frames) Count() int { return f.count }

func newFrames(room int) *Frames {
	class := sizeClass(room)
	if room = leastFrameBytes << class; class < len(framePools) {
		if f, ok := framePools[class].Get().(*Frames); ok {
			return f
		}
	} else if region, err := mapped.Zeroes(room); err == nil {
		mapped.AdviseHuge(region, false)
		f := &Frames{bytes: region[:0]}
		f.unmap = new(runtime.AddCleanup(f, mapped.Free, region))
		return f
	}
	return &Frames{bytes: make([]byte, 0, room)}
}

// Release gives the buffer back. Nobody may touch the frames or their payloads afterwards.
func (f *Frames) Release() {
	if f.unmap != nil {
		f.unmap.Stop()
		mapped.Free(f.bytes[:cap(f.bytes)])
		*f = Frames{}
	} else if class := sizeClass(cap(f.bytes)); class < len(framePools) {
		*f = Frames{bytes: f.bytes[:0]}
		framePools[class].Put(f)
	}
}

// Add follows WithRoom. It writes the header by hand, since the library's way allocates.
func (f *Frames) Add(op ws.OpCode, payload []byte) {
	const final, length16, length64 = 0x80, 126, 127
	b := append(f.bytes, final|byte(op))
	switch n := len(payload); {
	case n < length16:
		b = append(b, byte(n))
	case n <= math.MaxUint16:
		b = binary.BigEndian.AppendUint16(append(b, length16), uint16(n))
	default:
		b = binary.BigEndian.AppendUint64(append(b, length64), uint64(n))
	}
	f.bytes = append(b, payload...)
	f.count++
}

// All yields each frame's kind and payload.
func (f *Frames) All() iter.Seq2[ws.OpCode, []byte] {
	return func(yield func(ws.OpCode, []byte) bool) {
		for rest := f.bytes; len(rest) > 0; {
			header, _ := ws.ReadHeader(bytes.NewReader(rest)) // Add wrote it
			start := ws.HeaderSize(header)
			end := start + int(header.Length)
			if !yield(header.OpCode, rest[start:end]) {
				return
			}
			rest = rest[end:]
		}
	}
}
