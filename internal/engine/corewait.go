package engine

import (
	"fmt"
	"os"
	"path/filepath"
	"time"
)

// coreWait follows how long the process's threads wait for a core. Time is by the clock, so on a machine that is short
// of cores a loop looks busy, and a further one would only add work.
type coreWait struct {
	times func() (ran, waited time.Duration)

	at          time.Duration
	ran, waited time.Duration
}

// ranShare returns for how much of the time that they wanted to the threads have run since the last call. It is 0 if
// that call was too long ago to tell about the present.
func (w *coreWait) ranShare(now time.Duration) float64 {
	ran, waited := w.times()
	before := *w
	w.at, w.ran, w.waited = now, ran, waited
	ran, waited = ran-before.ran, waited-before.waited
	switch {
	case before.at == 0 || now-before.at > 8*reviewEvery:
		return 0
	case ran <= 0 || waited <= 0: // the system does not tell
		return 1
	}
	return float64(ran) / float64(ran+waited)
}

// threadTimes asks Linux's scheduler, and elsewhere returns zeros.
func threadTimes() (ran, waited time.Duration) {
	names, _ := filepath.Glob("/proc/self/task/*/schedstat") // the pattern is well formed
	for _, name := range names {
		var r, w time.Duration
		text, _ := os.ReadFile(name) // a thread that has ended counts nothing
		_, _ = fmt.Sscan(string(text), &r, &w)
		ran, waited = ran+r, waited+w
	}
	return ran, waited
}
