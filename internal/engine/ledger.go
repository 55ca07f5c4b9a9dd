package engine

import (
	"github.com/levada-sync/levada/internal/engine/groups"
)

// LastWrites returns the id of the last write that the copy's ledger has of each client. It leaves out a client that has
// no row there, and returns nil if there is no copy.
func (e *Engine) LastWrites(clients []string) map[string]uint64 {
	return ask(e, func(_ *instance, h *groups.Hub) map[string]uint64 { return h.LastWrites(clients) })
}
