package gateway

import "sync/atomic"

// mostWarm bounds the goroutines that wait for a session to run.
const mostWarm = 16

// A new goroutine has to grow its stack several times to parse and compile a query, so a few old ones are kept.
var (
	warmWork = make(chan func())
	warm     atomic.Int32
)

// runWarm is a go statement that prefers one of those. It never blocks.
func runWarm(f func()) {
	select {
	case warmWork <- f:
	default:
		go stayWarm(f)
	}
}

func stayWarm(f func()) {
	for {
		f()
		if warm.Add(1) > mostWarm {
			warm.Add(-1)
			return
		}
		f = <-warmWork
		warm.Add(-1)
	}
}
