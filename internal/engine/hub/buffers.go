package hub

import (
	"sync"
	"time"

	"github.com/levada-sync/levada/internal/engine/group"
	"github.com/levada-sync/levada/internal/engine/sched"
)

// buffers is the memory in which a running step makes a patch or a record.
type buffers struct {
	run   *sched.Run
	maker group.Maker
	frame []byte
}

var spareBuffers = sync.Pool{New: func() any {
	b := new(buffers)
	b.maker.Pause = b.pause
	return b
}}

func takeBuffers(run *sched.Run) *buffers {
	b := spareBuffers.Get().(*buffers)
	b.run = run
	return b
}

func (b *buffers) release() {
	const largestFrame = 4 << 20
	b.run.Spent(patchPrice(b.maker.Reset()))
	if b.run = nil; cap(b.frame) <= largestFrame {
		spareBuffers.Put(b)
	}
}

func patchPrice(rows, bytes int) time.Duration {
	return time.Duration(rows)*sched.PatchRowPrice + time.Duration(bytes)*sched.KiBPrice/1024
}

// abandoned is the panic that takes a step out of a group.Maker when its group has left.
type abandoned struct{}

func (b *buffers) pause(rows, bytes int) {
	if !b.run.Spend(patchPrice(rows, bytes)) {
		panic(abandoned{})
	}
}

func endIfAbandoned() {
	if cause := recover(); cause != nil && cause != (abandoned{}) {
		panic(cause)
	}
}
