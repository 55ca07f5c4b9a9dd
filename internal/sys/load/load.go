// Package load measures how short of cores the whole process is.
//
// It counts all that the process does, whether or not the engine's scheduler orders it: sockets, handshakes, clients'
// writes and the garbage collector. Both the admission of clients and the pace of patches go by it.
package load

import (
	"context"
	"math"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/levada-sync/levada/internal/sys/clock"
)

const (
	lookEvery = 20 * time.Millisecond
	// A process that uses under idleShare of its cores is looked at less often.
	idleLook, idleShare = 200 * time.Millisecond, 0.02
	busySpan            = 250 * time.Millisecond
)

// Meter has the latest measurements. The zero Meter reads as idle. One goroutine calls Run, and any may read.
type Meter struct {
	busy   atomic.Uint64 // the bits of a float64
	waited atomic.Int64  // by the last look, for its core
	due    atomic.Int64  // the uptime of the next look, or 0 while Run is not running
}

// Busy returns the share of its cores that the process has used lately, from 0 to 1. It stays low if other processes
// take those cores, which only Delay shows.
func (m *Meter) Busy() float64 { return math.Float64frombits(m.busy.Load()) }

// Delay returns how long a goroutine that can run now waits for a core.
func (m *Meter) Delay() time.Duration {
	due := time.Duration(m.due.Load())
	if due == 0 {
		return 0
	}
	return max(time.Duration(m.waited.Load()), clock.Uptime()-due)
}

// Run measures until the context ends. It takes the process's cores, and what returns all the processor time so far.
func (m *Meter) Run(ctx context.Context, cores int, timeUsed func() time.Duration) {
	defer m.due.Store(0)
	alarm := time.NewTimer(lookEvery)
	defer alarm.Stop()
	at, used, busy := clock.Uptime(), timeUsed(), 0.0
	for gap := lookEvery; ; alarm.Reset(gap) {
		m.due.Store(int64(at + gap))
		select {
		case <-ctx.Done():
			return
		case <-alarm.C:
		}
		runtime.Gosched() // a timer's goroutine runs next, so only the back of the queue shows how long that is
		now, usedNow := clock.Uptime(), timeUsed()
		m.waited.Store(int64(max(now-at-gap, 0)))
		busy += (float64(usedNow-used)/float64(cores) - busy*float64(now-at)) / float64(max(now-at, busySpan))
		m.busy.Store(math.Float64bits(min(busy, 1)))
		if at, used, gap = now, usedNow, lookEvery; busy < idleShare {
			gap = idleLook
		}
	}
}
