// Package clock tells the time as a duration, which fits an atomic integer. Any goroutine may use it.
package clock

import (
	"sync/atomic"
	"time"
)

var start atomic.Pointer[time.Time]

func init() { start.Store(new(time.Now())) }

// Uptime returns the time since the process started.
func Uptime() time.Duration { return time.Since(*start.Load()) }

// Simulate moves the process's start to the clock of a simulated test, which therefore cannot be parallel.
func Simulate(started time.Time) (undo func()) {
	was := start.Swap(&started)
	return func() { start.Store(was) }
}
