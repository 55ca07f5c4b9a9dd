package fetch

import (
	"context"
	"sync"
	"time"

	"github.com/levada-sync/levada/internal/pg/snapshot"
	"github.com/levada-sync/levada/internal/sys/scratch"
)

const (
	// LockLinger is how long a node that has copied from Postgres keeps the copy lock after it has begun to offer
	// its copy. Until then the other nodes fetch from it instead of copying too. The lock is Postgres's, and so is
	// freed if the node dies.
	LockLinger = 10 * time.Second

	tailerCheckGap  = 250 * time.Millisecond
	maxSilentChecks = 20 // in a row; a change of tailers takes fewer
)

// TryLock takes the copy lock, which lets only one node at a time read all of Postgres.
func (f *Fetcher) TryLock(ctx context.Context) (unlock func(), err error) {
	return snapshot.TryLockCopy(ctx, f.config.Upstream, func() { scratch.Probe(f.config.Dir) })
}

// keepLock keeps other nodes from copying from Postgres until end is called, which any goroutine may do, and more
// than once. It frees the lock by itself if the node is cut off from the log, since the node's copy would then never
// catch up.
func keepLock(unlock func(), hearsTailer func() bool) (end func()) {
	ended := make(chan struct{})
	end = sync.OnceFunc(func() { close(ended); unlock() })
	go func() {
		defer end()
		for silentChecks := 0; silentChecks < maxSilentChecks; {
			select {
			case <-ended:
				return
			case <-time.After(tailerCheckGap):
			}
			silentChecks++
			if hearsTailer() {
				silentChecks = 0
			}
		}
	}()
	return end
}
