package sched

import (
	"errors"
	"fmt"
	"iter"
	"runtime/debug"
	"time"

	"github.com/levada-sync/levada/internal/ivm/rows"
)

// ErrCancelled is the error of a step whose task was cancelled.
var ErrCancelled = errors.New("the task was cancelled")

// Panic is the error of a step that panicked.
type Panic struct {
	Cause any
	Stack []byte
}

func (p *Panic) Error() string { return fmt.Sprint("panic: ", p.Cause) }

// Fault reports whether the cause was a failed read of a mapped file, and not a bug.
func (p *Panic) Fault() bool {
	_, ok := p.Cause.(interface{ Addr() uintptr })
	return ok
}

// Fiber is a step that has begun. The step runs in a coroutine, so it can be paused anywhere, however deep in its lookups,
// and go on later on another core.
type Fiber struct {
	task     *Task
	step     Step
	began    time.Duration
	taken    time.Duration // when a worker last took it
	ran      time.Duration // the time that its slices have had a core
	expected time.Duration
	cost     time.Duration // of the present slice
	slice    time.Duration // the cost at which it pauses
	err      error
	retainer rows.Retainer

	// With a meter, the present slice is charged at a rate. It also notes its work by the plain prices.
	meter  *Meter
	rate   rate
	priced time.Duration

	// With a clock, a slice is timed: from its start if it has a meter, and otherwise from its first look at the clock.
	clock      func() time.Duration
	timed      bool
	since      time.Duration
	took       time.Duration // as of the latest look
	lookAt     time.Duration // the cost at which Spend looks again
	overranFor time.Duration // how long the slice before took, if that was far more than it cost

	memory       int     // as Task.SetMemory last gave it
	continuedFor *Client // among whose account's continued tasks the present slice counts, even if the payer changes meanwhile

	leadsUntil time.Duration // it is among the leaders until ran reaches this
	gaveTurn   bool          // its last turn went to a leader

	class     Class // in which the task began
	finished  bool  // the step's Run has returned
	cancelled bool  // guarded by the owner's lock
	wasDue    bool  // the present slice was due when it was taken
	senior    bool  // the present slice runs in the turn of a loading client
	mayWait   bool  // the goroutine that runs the present slice is no worker
	waited    bool  // the present slice has waited for the disk, so how long it took says nothing of its work
	abandoned bool  // the step is to unwind; only set while it is paused

	next  func() (struct{}, bool)
	yield func(struct{}) bool
	stop  func()
}

// Expected returns what the slice is likely to cost, going by others of its class.
func (f *Fiber) Expected() time.Duration { return f.expected }

// Class returns the class of the fiber's task.
func (f *Fiber) Class() Class { return f.task.class }

// Job returns the job whose step it is.
func (f *Fiber) Job() Job { return f.task.Job }

// Slice runs the step until it ends or has used up a slice. It needs no lock.
func (f *Fiber) Slice() {
	f.mayWait = true
	f.goOn()
}

func (f *Fiber) goOn() {
	if f.timed, f.took, f.lookAt = false, 0, lookEvery; f.meter != nil {
		f.Late()
	}
	if f.next(); f.timed {
		f.took = f.clock() - f.since
	}
}

// lookEvery is the cost between two looks at the clock, which then take a few thousandths of the time.
const lookEvery = 12 * time.Microsecond

// Late reports whether the present slice is used up by the clock, whatever its work has cost. The next Spend then
// pauses.
func (f *Fiber) Late() bool {
	if f.clock == nil {
		return false
	}
	now := f.clock()
	if !f.timed {
		f.timed, f.since = true, now
	}
	f.took, f.lookAt = now-f.since, f.cost+lookEvery
	return f.isOverrun()
}

func (f *Fiber) isOverrun() bool { return f.took >= tolerance*f.slice }

// chargeOverrun has a step pay for its time if two slices in a row have taken far more than their price. One alone may
// have met a pause of the process.
func (f *Fiber) chargeOverrun() {
	before := f.overranFor
	if f.overranFor = 0; f.took >= tolerance*max(f.slice, f.cost) {
		f.overranFor, f.cost = f.took, max(f.cost, min(f.took, before)/tolerance)
	}
}

// TrySlice is Slice for a worker that others are waiting for. It returns false if the step is about to wait for the disk.
// Another goroutine must then call Slice, which does the waiting and the rest of this slice.
func (f *Fiber) TrySlice() (ended bool) {
	f.mayWait = false
	f.goOn()
	return !f.mayWait
}

// StepAside returns once the step has a goroutine that may wait.
func (f *Fiber) StepAside() {
	if !f.mayWait {
		f.mayWait, f.waited = true, true
		f.yield(struct{}{})
	}
}

// Spend counts work that the step has done, and pauses it if its slice is used up. If Spend returns false, the step must
// return without delay.
func (f *Fiber) Spend(cost time.Duration) bool {
	if f.Spent(cost); (f.cost >= f.slice || f.isOverrun() || f.cost >= f.lookAt && f.Late()) && !f.abandoned {
		f.expected = SliceTime
		f.yield(struct{}{})
	}
	return !f.abandoned
}

// Spent counts the last of a step's work, after which a pause would only delay its result.
func (f *Fiber) Spent(cost time.Duration) { f.cost, f.priced = f.cost+f.rate.of(cost), f.priced+cost }

func (q *Queue) newFiber(t *Task) *Fiber {
	var f *Fiber
	if n := len(q.spare) - 1; n >= 0 {
		f, q.spare = q.spare[n], q.spare[:n]
	} else {
		f = new(Fiber)
		f.next, f.stop = iter.Pull(func(yield func(struct{}) bool) {
			debug.SetPanicOnFault(true)
			for f.yield = yield; ; {
				f.runStep(q.Recover)
				if f.finished = true; !yield(struct{}{}) {
					return
				}
			}
		})
	}
	f.task, f.began, f.taken, f.expected = t, q.Now, q.Now, max(q.classes[t.class].mean, TaskPrice)
	if f.class = t.class; f.class.KeepsUp() {
		q.keepingUp++
	}
	f.slice, f.rate, f.clock = q.sliceFor(f), atPar, q.Clock
	return f
}

func (f *Fiber) runStep(recovers bool) {
	if recovers {
		defer func() {
			if cause := recover(); cause != nil {
				f.err = &Panic{cause, debug.Stack()}
			}
		}()
	}
	f.step.Run(f)
}

func (q *Queue) recycle(f *Fiber) {
	const mostSpare = 256
	f.retainer.Release()
	*f = Fiber{retainer: f.retainer, next: f.next, yield: f.yield, stop: f.stop}
	if len(q.spare) < mostSpare {
		q.spare = append(q.spare, f)
	} else {
		f.stop()
	}
}
