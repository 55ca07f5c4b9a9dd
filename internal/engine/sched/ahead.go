package sched

import (
	"time"

	"github.com/levada-sync/levada/internal/sys/mapped"
)

// Prefetcher is a Job that knows which memory its Start will read, beyond the lines that follow its Task.
type Prefetcher interface{ Prefetch() }

// TaskCacheLines is how much of a job, from its Task on, is fetched ahead.
const TaskCacheLines = 14

// laneOf returns the lane for the account of a task, which may be nil. Tasks that are not yet due have one of their
// own, or a burst's would keep all later patches out.
func (q *Queue) laneOf(t *Task, due time.Duration) int32 {
	switch {
	case t == nil || !t.Flocks:
		return noLane
	case due > q.Now:
		return 1
	}
	return 0
}

// fetchAhead overlaps the cache misses of the tasks that are next in line, which are otherwise most of their cost. The
// way from the agenda to a job has four steps, so each task takes one step at each of the four turns before its own.
func (q *Queue) fetchAhead() {
	soon := q.accounts.soon()
	for _, a := range soon[3] {
		mapped.Prefetch(a.value, 2)
	}
	for _, a := range soon[2] {
		if a.value != nil {
			mapped.Prefetch(a.value.nextClient(), 2)
		}
	}
	for _, a := range soon[1] {
		if a.value != nil {
			mapped.Prefetch(a.value.nextClient().next(), TaskCacheLines)
		}
	}
	for _, a := range soon[0] {
		if a.value == nil {
		} else if job, ok := a.value.nextClient().next().Job.(Prefetcher); ok {
			job.Prefetch()
		}
	}
}
