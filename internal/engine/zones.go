package engine

import "github.com/levada-sync/levada/internal/engine/groups"

// RereadZones calls a function that has Config.Zones forget its rules. From then on, a client with a query in a time
// zone is shown nothing later until that zone has been read again. No other client waits.
func (e *Engine) RereadZones(forget func()) {
	review := func() bool {
		in := e.instance.Load()
		return in != nil && in.do(func(h *groups.Hub) { forget(); h.ReviewZones() })
	}
	if !review() {
		forget()
		review() // in case an instance has begun meanwhile
	}
}
