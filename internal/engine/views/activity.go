package views

import "github.com/levada-sync/levada/internal/engine/sched"

// activity is the part of a view that it needs only while it has work. Nothing may write to the one that resting views share.
type activity struct {
	backlog
	task    sched.Task
	created int64 // the latest whole tick when the view was first asked for
}

// activities lends those out.
type activities struct {
	resting activity
	spare   []*activity
}

// rouse gives a view an activity of its own, unless it has one.
func (as *activities) rouse(v *View) {
	if v.activity != &as.resting {
		return
	} else if n := len(as.spare) - 1; n >= 0 {
		v.activity, as.spare = as.spare[n], as.spare[:n]
	} else {
		v.activity = new(activity)
	}
	*v.activity = activity{backlog: backlog{through: never, hits: v.hits[:0]}, task: sched.Task{Job: v}}
}

// rest takes the activity of a view that is current.
func (as *activities) rest(v *View) {
	const mostSpare = 1024
	if v.state != current || v.task.Busy() {
		return
	} else if v.task = (sched.Task{}); len(as.spare) < mostSpare {
		as.spare = append(as.spare, v.activity)
	}
	v.activity = &as.resting
}

func (a *activity) waitsInBulk() bool {
	return a.task.Busy() && !a.task.Begun() && a.task.Class() == sched.Bulk
}
