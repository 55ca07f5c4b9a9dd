package sched

import "github.com/levada-sync/levada/internal/sys/mapped"

// Prefetcher is a Job that knows which memory its Start will read, beyond the lines that follow its Task.
type Prefetcher interface{ Prefetch() }

// taskCacheLines is how much of a job, from its Task on, is fetched ahead.
const taskCacheLines = 14

// fetchAhead overlaps the cache misses of the tasks that are next in line, which are otherwise most of their cost. The
// way from the heap to a job has four steps, and an account comes at most one level nearer to the top with each task.
// So each level takes one step. A short queue's tasks were added a moment ago, and are still in the cache.
func (q *Queue) fetchAhead() {
	const levels = 15
	if len(q.accounts) < levels {
		return
	}
	next := q.accounts[:levels]
	for _, a := range next[7:] {
		mapped.Prefetch(a.value, 2)
	}
	for _, a := range next[3:7] {
		mapped.Prefetch(a.value.clients.heap[0].value, 2)
	}
	for _, a := range next[1:3] {
		mapped.Prefetch(a.value.clients.heap[0].value.next(), taskCacheLines)
	}
	if job, ok := next[0].value.clients.heap[0].value.next().Job.(Prefetcher); ok {
		job.Prefetch()
	}
}
