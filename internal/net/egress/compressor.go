package egress

import (
	"sync/atomic"

	"github.com/gobwas/ws"

	"github.com/levada-sync/levada/internal/net/wire"
	"github.com/levada-sync/levada/protocol"
)

const (
	// TCP's slow start carries 43 KB in two round trips. Compressing a shorter patch seldom saves one of them, and those
	// patches are so many that it would cost a node a twelfth of its time.
	LeastCompressedBytes = 40 << 10
	leastCompressedRows  = 1 << 10
	// maxCompressingBytes take about 50 ms. While so many wait, further patches leave as they are.
	maxCompressingBytes = 8 << 20
)

// isWorthCompressing takes a binary frame. One of rows is a piece of something longer.
func isWorthCompressing(frame []byte) bool {
	return len(frame) >= LeastCompressedBytes || len(frame) >= leastCompressedRows && protocol.IsRows(frame)
}

// compressor is the goroutine that compresses large patches and then writes them, so that neither the engine nor the
// senders wait for that. It is the writer of each socket that it has been given, which keeps that socket's frames in order.
type compressor struct {
	queue    chan compression
	waiting  atomic.Int64 // bytes
	counters *counters
	deflater deflater
	scratch  []byte
}

type compression struct {
	socket *Socket
	frames *wire.Frames
}

func newCompressor(c *counters) *compressor {
	return &compressor{queue: make(chan compression, maxCompressingBytes/leastChunk), counters: c}
}

// offer never blocks. It reports whether the compressor has taken over the write of these frames.
func (c *compressor) offer(s *Socket, f *wire.Frames) bool {
	size := int64(f.Len())
	if c.waiting.Add(size)-size < maxCompressingBytes {
		select {
		case c.queue <- compression{s, f}:
			return true
		default:
		}
	}
	c.waiting.Add(-size)
	return false
}

// run returns once the queue has been closed and emptied.
func (c *compressor) run() {
	w := wire.NewWriter()
	for next := range c.queue {
		size, f := next.frames.Len(), c.compress(next.frames)
		c.waiting.Add(-int64(size))
		c.counters.sentBytes.Add(int64(f.Len()))
		c.counters.savedBytes.Add(int64(size - f.Len()))
		next.socket.write(w, f)
	}
}

// compress exchanges frames for the same with their large patches compressed, unless that makes them no shorter.
func (c *compressor) compress(plain *wire.Frames) (shorter *wire.Frames) {
	defer plain.Release()
	for op, payload := range plain.All() {
		if op == ws.OpBinary && isWorthCompressing(payload) {
			head := protocol.RowsHeadLength(payload)
			c.scratch = appendStored(protocol.AppendCompressedHeader(c.scratch[:0], len(payload)), payload[:head])
			c.scratch = c.deflater.append(c.scratch, payload[head:])
			if len(c.scratch) < len(payload) {
				payload = c.scratch
			}
		}
		shorter = shorter.WithRoom(len(payload))
		shorter.Add(op, payload)
	}
	if cap(c.scratch) > maxCompressingBytes/8 {
		c.scratch = nil
	}
	return shorter
}
