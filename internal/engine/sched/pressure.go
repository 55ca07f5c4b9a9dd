package sched

import (
	"slices"
	"time"
)

// Idle reports whether there is no task for another core to take.
func (q *Queue) Idle() bool { return q.accounts.count == 0 }

// HasDue reports whether a user whose turn was due by some time is still waiting for it.
func (q *Queue) HasDue(by time.Duration) bool { return !q.Idle() && q.accounts.first.key <= by }

// HasUpkeep reports whether any task that follows from commits has yet to finish.
func (q *Queue) HasUpkeep() bool {
	for class := range classCount {
		if class.KeepsUp() && q.classes[class].tasks > 0 {
			return true
		}
	}
	return q.keepingUp > 0
}

// Waiting returns how many tasks of some classes are waiting for a core, or of all classes if none is named.
func (q *Queue) Waiting(of ...Class) (tasks int) {
	for class, b := range q.classes {
		if len(of) == 0 || slices.Contains(of, Class(class)) {
			tasks += b.tasks
		}
	}
	return tasks
}

// Backlog estimates how long one core would take to give each waiting task one slice. It is 0 while the queue is Idle.
func (q *Queue) Backlog() (work time.Duration) {
	if q.Idle() {
		return 0
	}
	for _, b := range q.classes {
		work += time.Duration(b.tasks) * max(b.mean, TaskPrice)
	}
	return work
}

func (q *Queue) noteWait(t *Task) {
	if t.state == fresh && !t.payer.Prompt {
		q.overdue += (max(q.Now-max(t.due, t.payer.inDebtUntil), 0) - q.overdue) / 64
	}
}

// Behind returns how long the tasks of users within their share wait beyond their due times. On an overloaded node that is
// several times Late, since each of a user's tasks waits for a turn of its own.
func (q *Queue) Behind() time.Duration {
	if late := q.Late(); late > 0 {
		return max(late, q.overdue)
	}
	return 0
}

// Late returns for how long the first user's turn has been overdue. This is the node's measure of pressure. Users who are
// over their share cannot raise it, because their tasks are not yet due.
func (q *Queue) Late() time.Duration {
	if q.Idle() {
		return 0
	}
	return max(q.Now-q.accounts.first.key, 0)
}
