package follow

import (
	"sync"
	"time"
)

const (
	// lingering is how long a node that has copied from Postgres keeps the turn once it offers its copy. Postgres
	// takes the turn from a node that dies, so nobody waits for that one's offer.
	lingering = 10 * time.Second

	hearingGap = 250 * time.Millisecond
	deafLooks  = 20 // in a row; a change of tailers takes fewer
)

// keepTurn keeps other nodes from copying from Postgres until end, which any goroutine may call, and more than once.
// It ends the turn by itself if the node is cut off from the log, since its copy would then never catch up.
func keepTurn(unlock func(), hearsTailer func() bool) (end func()) {
	ended := make(chan struct{})
	end = sync.OnceFunc(func() { close(ended); unlock() })
	go func() {
		defer end()
		for deaf := 0; deaf < deafLooks; {
			select {
			case <-ended:
				return
			case <-time.After(hearingGap):
			}
			deaf++
			if hearsTailer() {
				deaf = 0
			}
		}
	}()
	return end
}
