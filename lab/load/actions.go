package load

import (
	"sync"

	"github.com/levada-sync/levada/lab/measure"
	"github.com/levada-sync/levada/lab/part"
)

// action is a user's write, which others wait for from the moment that it was due.
type action struct {
	write uint64 // its id in its group
	due   measure.Time
	seat  int32
}

// actions finds the commit of each action by the ledger. Any goroutine may use it.
type actions struct {
	mu      sync.Mutex
	pending map[string][]action // by group, the oldest first
}

func (a *actions) begin(group string, next action) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.pending == nil {
		a.pending = map[string][]action{}
	}
	a.pending[group] = append(a.pending[group], next)
}

// end returns the earliest of the actions that one commit settled, or the zero action.
func (a *actions) end(claims []part.Claim) (earliest action) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, claim := range claims {
		pending := a.pending[claim.Group]
		for ; len(pending) > 0 && pending[0].write <= claim.Last; pending = pending[1:] {
			if earliest.due == 0 || pending[0].due < earliest.due {
				earliest = pending[0]
			}
		}
		if len(pending) > 0 {
			a.pending[claim.Group] = pending
		} else {
			delete(a.pending, claim.Group)
		}
	}
	return earliest
}
