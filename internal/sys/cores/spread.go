package cores

import (
	"cmp"
	"sync"
	"sync/atomic"
)

// Spread does some jobs, which it begins in the order of their numbers, on up to so many workers. The caller is worker 0, and
// each other has a goroutine. After an error no further job begins.
func Spread(workers, jobs int, do func(worker, job int) error) (err error) {
	if workers = min(workers, jobs); workers <= 1 {
		for job := 0; job < jobs && err == nil; job++ {
			err = do(0, job)
		}
		return err
	}
	Rush()
	var next atomic.Int64
	var helpers sync.WaitGroup
	errs := make([]error, workers)
	work := func(worker int) {
		for job := next.Add(1) - 1; job < int64(jobs); job = next.Add(1) - 1 {
			if errs[worker] = do(worker, int(job)); errs[worker] != nil {
				next.Store(int64(jobs))
			}
		}
	}
	for worker := 1; worker < workers; worker++ {
		helpers.Go(func() { work(worker) })
	}
	work(0)
	helpers.Wait()
	return cmp.Or(errs...)
}
