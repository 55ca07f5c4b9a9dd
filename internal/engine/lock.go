package engine

import (
	"sync"
	"time"

	"github.com/levada-sync/levada/internal/sys/cores"
)

// spinLock is a mutex whose waiters spin for longer than those of sync.Mutex do. The hub's lock is taken a hundred thousand
// times a second, for a few microseconds each. Putting a thread to sleep and waking it takes ten times as long as that.
type spinLock struct{ sync.Mutex }

// A waiter spins for longestSpin. The bound on its tries is for tests, whose clock stands still meanwhile.
const longestSpin, mostTries = 50 * time.Microsecond, 4096

func (l *spinLock) Lock() {
	if l.TryLock() {
		return
	}
	if cores.InUse() > 1 {
		for began, tries := time.Now(), 0; time.Since(began) < longestSpin && tries < mostTries; tries++ {
			if l.TryLock() {
				return
			}
		}
	}
	l.Mutex.Lock()
}
