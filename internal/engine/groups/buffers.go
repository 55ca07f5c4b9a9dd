package groups

import (
	"sync"
	"time"

	"github.com/levada-sync/levada/internal/engine/patch"
	"github.com/levada-sync/levada/internal/engine/sched"
	"github.com/levada-sync/levada/protocol"
)

// buffers is the memory in which a running step makes a patch or a record.
type buffers struct {
	fiber *sched.Fiber
	maker patch.Maker
}

var spareBuffers = sync.Pool{New: func() any {
	b := new(buffers)
	b.maker.Pause = b.pause
	return b
}}

func takeBuffers(fiber *sched.Fiber) *buffers {
	b := spareBuffers.Get().(*buffers)
	b.fiber = fiber
	return b
}

func (b *buffers) release() {
	b.fiber.Spent(patchPrice(b.maker.Reset()))
	b.fiber = nil
	spareBuffers.Put(b)
}

// spareFrames are apart from the buffers, since a step needs one only after its last pause.
var spareFrames = sync.Pool{New: func() any { return new([]byte) }}

func sendPatch(to patch.Socket, patch *protocol.Patch, burst bool) (bytes int) {
	const largestFrame = 4 << 20
	frame := spareFrames.Get().(*[]byte)
	*frame = patch.Append((*frame)[:0])
	to.SendPatch(*frame, burst)
	if bytes = len(*frame); cap(*frame) <= largestFrame {
		spareFrames.Put(frame)
	}
	return bytes
}

func patchPrice(rows, bytes int) time.Duration {
	return time.Duration(rows)*sched.PatchRowPrice + time.Duration(bytes)*sched.KiBPrice/1024
}

// abandoned is the panic that takes a step out of a patch.Maker when its group has left.
type abandoned struct{}

func (b *buffers) pause(rows, bytes int) {
	if !b.fiber.Spend(patchPrice(rows, bytes)) {
		panic(abandoned{})
	}
}

func endIfAbandoned() {
	if cause := recover(); cause != nil && cause != (abandoned{}) {
		panic(cause)
	}
}
