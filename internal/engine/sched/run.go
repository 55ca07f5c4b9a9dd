package sched

import (
	"errors"
	"fmt"
	"iter"
	"runtime/debug"
	"time"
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

// Run is a step that has begun. The step runs in a coroutine, so it can be paused anywhere, however deep in its lookups,
// and go on later on another core.
type Run struct {
	task     *Task
	step     Step
	began    time.Duration
	taken    time.Duration // when a worker last took it
	ran      time.Duration // the time that its slices have had a core
	expected time.Duration
	cost     time.Duration // of the present slice
	slice    time.Duration // the cost at which it pauses
	err      error

	memory     int     // as Task.Holds last gave it
	resumedFor *Client // among whose account's resumed tasks the present slice counts, even if the payer changes meanwhile

	leadsUntil time.Duration // it is among the leaders until ran reaches this
	gaveTurn   bool          // its last turn went to a leader

	class     Class // in which the task began
	finished  bool  // the step's Run has returned
	cancelled bool  // guarded by the owner's lock
	mayWait   bool  // the goroutine that runs the present slice is no worker
	waited    bool  // the present slice has waited for the disk, so how long it took says nothing of its work
	abandoned bool  // the step is to unwind; only set while it is paused

	resume func() (struct{}, bool)
	yield  func(struct{}) bool
	stop   func()
}

// Expected returns what the slice is likely to cost, going by others of its class.
func (r *Run) Expected() time.Duration { return r.expected }

// Class returns the class of the run's task.
func (r *Run) Class() Class { return r.task.class }

// Job returns the job whose step it is.
func (r *Run) Job() Job { return r.task.Job }

// Slice runs the step until it ends or has used up a slice. It needs no lock.
func (r *Run) Slice() {
	r.mayWait = true
	r.resume()
}

// TrySlice is Slice for a worker that others are waiting for. It returns false if the step is about to wait for the disk.
// Another goroutine must then call Slice, which does the waiting and the rest of this slice.
func (r *Run) TrySlice() (ended bool) {
	r.mayWait = false
	r.resume()
	return !r.mayWait
}

// StepAside returns once the step has a goroutine that may wait.
func (r *Run) StepAside() {
	if !r.mayWait {
		r.mayWait, r.waited = true, true
		r.yield(struct{}{})
	}
}

// Spend counts work that the step has done, and pauses it if its slice is used up. If Spend returns false, the step must
// return without delay.
func (r *Run) Spend(cost time.Duration) bool {
	if r.cost += cost; r.cost >= r.slice && !r.abandoned {
		r.expected = SliceTime
		r.yield(struct{}{})
	}
	return !r.abandoned
}

// Spent counts the last of a step's work, after which a pause would only delay its result.
func (r *Run) Spent(cost time.Duration) { r.cost += cost }

func (q *Queue) newRun(t *Task) *Run {
	var r *Run
	if n := len(q.spare) - 1; n >= 0 {
		r, q.spare = q.spare[n], q.spare[:n]
	} else {
		r = new(Run)
		r.resume, r.stop = iter.Pull(func(yield func(struct{}) bool) {
			debug.SetPanicOnFault(true)
			for r.yield = yield; ; {
				r.runStep(q.Recover)
				if r.finished = true; !yield(struct{}{}) {
					return
				}
			}
		})
	}
	r.task, r.began, r.taken, r.expected = t, q.Now, q.Now, max(q.classes[t.class].mean, TaskPrice)
	if r.class = t.class; r.class.KeepsUp() {
		q.keepingUp++
	}
	r.slice = q.sliceFor(r)
	return r
}

func (r *Run) runStep(recovers bool) {
	if recovers {
		defer func() {
			if cause := recover(); cause != nil {
				r.err = &Panic{cause, debug.Stack()}
			}
		}()
	}
	r.step.Run(r)
}

func (q *Queue) recycle(r *Run) {
	const mostSpare = 256
	if r.class.KeepsUp() {
		q.keepingUp--
	}
	*r = Run{resume: r.resume, yield: r.yield, stop: r.stop}
	if len(q.spare) < mostSpare {
		q.spare = append(q.spare, r)
	} else {
		r.stop()
	}
}
