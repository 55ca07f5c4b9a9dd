package apply

import (
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store"
)

// Sink takes the ticks of a copy that has caught up. One goroutine calls it, and it may block to slow that down.
type Sink interface {
	// Begin starts an unbroken series of ticks. The first has a snapshot at a whole version, and no changes.
	Begin(epoch row.Epoch, first store.Tick)
	// Tick continues the series. Heartbeats give ticks with no changes.
	// A large commit that breaks off is undone by a whole tick of the version before it, in which its tables count as truncated.
	Tick(t store.Tick)
	// End ends the series, because the copy must be replaced. It returns when every snapshot has been released.
	End(reason error)
}
