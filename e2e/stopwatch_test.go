package e2e

import "time"

// whileRunning times some work, and leaves out the standstills of the machine. It knows one by a goroutine that only sleeps,
// and yet wakes very late. A node, a client or Postgres that waits for anything does not delay that goroutine.
func whileRunning(work func()) time.Duration {
	const nap, standstill = 5 * time.Millisecond, 100 * time.Millisecond
	ended, total := make(chan struct{}), make(chan time.Duration, 1)
	last := time.Now()
	go func() {
		var ran time.Duration
		for over := false; !over; {
			select {
			case <-ended:
				over = true
			case <-time.After(nap):
			}
			gap := time.Since(last)
			ran, last = ran+min(gap, standstill), last.Add(gap)
		}
		total <- ran
	}()
	func() {
		defer close(ended) // also if the work ends the test
		work()
	}()
	return <-total
}
