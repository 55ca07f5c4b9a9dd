// Package cores fits the Go runtime to a node's work: how many cores it runs on, and when it collects garbage.
//
// A node's work comes in thousands of small pieces a second, each handed from goroutine to goroutine. With an idle core
// at hand, every hand-over wakes it, and the piece starts on cold caches. That is a third of all the time. So the node
// runs on as few cores as keep its work from waiting, and on all of them the moment that it does wait.
//
// All of this concerns the whole process. Any goroutine may call anything here.
package cores

import (
	"context"
	"os"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/levada-sync/levada/internal/sys/clock"
)

const (
	lookEvery = 10 * time.Millisecond
	idleLook  = 100 * time.Millisecond
	idleUse   = 0.03
)

var (
	most   = runtime.GOMAXPROCS(0)
	unused atomic.Int32 // how many fewer than the most the process runs on
	rushes = make(chan struct{}, 1)
)

// Most returns how many cores the process may use. Size work by this, since runtime.GOMAXPROCS comes and goes.
func Most() int { return most }

// InUse returns how many cores the process runs on at present.
func InUse() int { return most - int(unused.Load()) }

// Rush says that work for every core is about to start.
func Rush() {
	select {
	case rushes <- struct{}{}:
	default:
	}
	if unused.Load() > 0 {
		runtime.Gosched() // the caller may have the only core
	}
}

// Govern sets the number of cores until the context ends, unless the operator has set it. It also tunes how the kernel
// treats the process.
func Govern(ctx context.Context) {
	slacken()
	go keepHeapGathered(ctx)
	go keepLoanCurrent(ctx)
	// Setting GOMAXPROCS takes about 2 ms off the median wait. It is not the default because a node then used 0.96
	// cores in place of 0.83. Set it if the node has its cores to itself. See journal/0172-fewer-cores.md.
	if os.Getenv("GOMAXPROCS") != "" {
		return
	}
	defer use(most)
	governed.Store(most > 1)
	defer governed.Store(false)
	started, plan, collector := time.Now(), newPlan(most), newCollector()
	alarm := time.NewTimer(lookEvery)
	defer alarm.Stop()
	for due := lookEvery; most > 1; {
		select {
		case <-ctx.Done():
			return
		case <-rushes:
			use(plan.rush(time.Since(started)))
		case <-alarm.C:
			runtime.Gosched() // to the back of the line, to see how long that is
			now := time.Since(started)
			use(plan.look(now, now-due, TimeUsed()))
		}
		// The number cannot change during a collection, so each is started here, with all of them.
		if collector.due(time.Since(started)) {
			use(most)
			collector.collect(plan.busy)
			plan.rush(time.Since(started))
		}
		pause := lookEvery
		if plan.busy < idleUse {
			pause = idleLook
		}
		due = time.Since(started) + pause
		alarm.Reset(pause)
	}
}

// keepHeapGathered follows the heap as it grows.
func keepHeapGathered(ctx context.Context) {
	const gatherEvery = 5 * time.Second
	for g := new(gatherer); clock.Sleep(ctx, gatherEvery); {
		g.gatherHeap()
	}
}

// use stops the world for a moment, unless nothing changes.
func use(n int) {
	unused.Store(int32(most - n))
	if n != runtime.GOMAXPROCS(0) {
		runtime.GOMAXPROCS(n)
	}
}

// TimeUsed returns all the processor time that the process has had.
func TimeUsed() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it fails only for bad arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
