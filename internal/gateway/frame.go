package gateway

import (
	"encoding/binary"
	"math"
	"strconv"
	"sync"

	"github.com/gobwas/ws"

	"github.com/levada-sync/levada/protocol"
)

// frames is a run of WebSocket frames that leave in one write. An idle socket has none.
type frames struct {
	bytes []byte
	count int
}

// Large buffers are pooled apart, so that a burst of small frames does not pin one for each socket.
const (
	smallFrameBytes  = 2 << 10
	pooledFrameBytes = 256 << 10
)

var framePools [2]sync.Pool

func poolFor(size int) *sync.Pool {
	if size <= smallFrameBytes {
		return &framePools[0]
	}
	return &framePools[1]
}

func newFrames(size int) *frames {
	if f, ok := poolFor(size).Get().(*frames); ok {
		return f
	}
	return &frames{bytes: make([]byte, 0, max(size+ws.MaxHeaderSize, 256))}
}

func (f *frames) release() {
	if cap(f.bytes) <= pooledFrameBytes {
		f.bytes, f.count = f.bytes[:0], 0
		poolFor(cap(f.bytes)).Put(f)
	}
}

// add writes the header by hand, since the library's way allocates.
func (f *frames) add(op ws.OpCode, payload []byte) {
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

// appendBeat does without the JSON encoder, for the one text frame that is sent all the time.
func appendBeat(dst []byte, beat *protocol.Beat) []byte {
	return append(strconv.AppendInt(append(dst, `{"type":"beat","behind_ms":`...), beat.BehindMS, 10), '}')
}
