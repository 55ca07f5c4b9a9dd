package gateway

import (
	"bytes"
	"encoding/binary"
	"iter"
	"math"
	"math/bits"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/gobwas/ws"

	"github.com/levada-sync/levada/protocol"
)

// frames is a run of WebSocket frames that leave in one write. An idle socket has none.
type frames struct {
	bytes    []byte
	count    int
	compress bool          // there is a large patch among them, for a client that can decompress it
	since    time.Duration // when a starved node first had them waiting, or 0
}

// Buffers are pooled by size, each twice the last, so that none has to grow, and a small frame does not pin a large one.
const leastFrameBytes = 512

var framePools [14]sync.Pool // up to 4 MiB, which holds nearly any first load

// sizeClass returns the first pool whose buffers have so much room.
func sizeClass(room int) int { return bits.Len(uint(room-1) / leastFrameBytes) }

// withRoom returns the frames, which may be nil, in a buffer that also has room for a further payload.
func (f *frames) withRoom(payload int) *frames {
	room := payload + ws.MaxHeaderSize
	if f == nil {
		return newFrames(room)
	}
	if room += len(f.bytes); room <= cap(f.bytes) || sizeClass(room) >= len(framePools) {
		return f
	}
	larger := newFrames(room)
	copied := append(larger.bytes, f.bytes...)
	*larger = *f
	larger.bytes = copied
	f.release()
	return larger
}

func newFrames(room int) *frames {
	if class := sizeClass(room); class < len(framePools) {
		if f, ok := framePools[class].Get().(*frames); ok {
			return f
		}
		room = leastFrameBytes << class
	}
	return &frames{bytes: make([]byte, 0, room)}
}

func (f *frames) release() {
	if class := sizeClass(cap(f.bytes)); class < len(framePools) {
		*f = frames{bytes: f.bytes[:0]}
		framePools[class].Put(f)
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

// all yields each frame's kind and payload.
func (f *frames) all() iter.Seq2[ws.OpCode, []byte] {
	return func(yield func(ws.OpCode, []byte) bool) {
		for rest := f.bytes; len(rest) > 0; {
			header, _ := ws.ReadHeader(bytes.NewReader(rest)) // add wrote it
			start := ws.HeaderSize(header)
			end := start + int(header.Length)
			if !yield(header.OpCode, rest[start:end]) {
				return
			}
			rest = rest[end:]
		}
	}
}

// appendHeartbeat does without the JSON encoder, for the one text frame that is sent all the time.
func appendHeartbeat(dst []byte, beat *protocol.Beat) []byte {
	dst = strconv.AppendInt(append(dst, `{"type":"beat","behind_ms":`...), beat.BehindMS, 10)
	if beat.Idle {
		dst = append(dst, `,"idle":true`...)
	}
	return append(dst, '}')
}

// schemaFrame does without it too, since every client is sent the same large text at once, and the encoder would check
// it for each. The id is digits, letters and a dash.
func schemaFrame(m *protocol.Schema) []byte {
	return slices.Concat([]byte(`{"type":"schema","schema_id":"`+m.ID+`","schema":`), m.Schema, []byte("}"))
}

// welcomeFrame keeps the schema from the encoder for the same reason.
func welcomeFrame(w protocol.Welcome) []byte {
	schema := w.Schema
	w.Schema = nil
	text, _ := protocol.Marshal(&w) // it holds no raw JSON
	if len(schema) == 0 {
		return text
	}
	return slices.Concat(text[:len(text)-1], []byte(`,"schema":`), schema, []byte("}"))
}
