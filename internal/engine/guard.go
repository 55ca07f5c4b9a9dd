package engine

import (
	"errors"
	"fmt"
	"runtime/debug"

	"github.com/levada-sync/levada/internal/engine/sched"
	"github.com/levada-sync/levada/internal/store"
	"github.com/levada-sync/levada/protocol"
)

var (
	errBug       = errors.New("the views and clients were given up after a bug")
	errAbandoned = protocol.Errorf(protocol.Unavailable, "the node has failed, and is starting again")
)

// guard runs f, which calls the hub. Under the lock anything that groups and views share may be half changed, so a panic there
// cannot be put down to one query: it ends the instance, and the next begins with a new hub. A fault in one of the copy's mapped
// files also has the copy replaced.
func (in *instance) guard(f func()) {
	if crash := in.attempt(f); crash != nil {
		in.abandon(crash)
	}
}

// attempt returns the panic of a function, or nil. One that was caught before, without the lock, is returned as it is.
// The function is one turn, so no row or set is freed under it.
func (in *instance) attempt(f func()) (crash *sched.Panic) {
	defer in.env.Rows.Begin().End()
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			if crash, _ = cause.(*sched.Panic); crash == nil {
				crash = &sched.Panic{Cause: cause, Stack: debug.Stack()}
			}
		}
	}()
	f()
	return nil
}

// abandon ends the instance after a panic. What the hub then fails to release stays in memory, or on the disk, until the process ends.
func (in *instance) abandon(crash *sched.Panic) {
	if in.abandoned {
		return
	} else if !crash.Fault() && !in.config.recovers {
		panic(fmt.Sprintf("%v\n%s", crash.Cause, crash.Stack))
	}
	in.abandoned = true
	in.stopped.Store(true)
	in.alarm.Stop()
	in.work.Broadcast()
	in.roundOver.Broadcast()
	in.hub.Abandon(errAbandoned, in.guard)
	if crash.Fault() {
		in.reportDamage(fmt.Errorf("%w: %w", store.ErrDamaged, crash))
		return
	}
	in.config.Log.Error("the engine has failed, which is a bug; clients are sent away until it has started again",
		"panic", crash.Cause, "stack", string(crash.Stack))
	if in.config.Restart != nil {
		in.running.Go(func() { in.config.Restart(errBug) })
	}
}

func (in *instance) reportDamage(err error) {
	log := in.config.Log
	if crash, ok := errors.AsType[*sched.Panic](err); ok { // a fault outside the copy's files would be a bug
		log = log.With("stack", string(crash.Stack))
	}
	log.Error("a read of the copy failed; clients are sent away until it is replaced", "error", err)
	if in.config.Damaged != nil {
		in.running.Go(func() { in.config.Damaged(err) })
	}
}
