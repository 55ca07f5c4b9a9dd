package check

import "github.com/levada-sync/levada/protocol"

// mayKeepRows says that the hello offered the keys that the replica has, in the epoch of the welcome.
// Nothing then calls for a resync, not even a migration.
func (c *client) mayKeepRows() bool {
	s := c.socket
	if s.offer.Held == nil || s.offer.Position.Epoch != s.epoch {
		return false
	}
	var digest uint32
	c.current.rows.Scan(func(place string, _ *heldRow) bool {
		for id, key := range protocol.Items(place).All() {
			digest += protocol.Hash(id, key)
		}
		return true
	})
	return digest == s.offer.Held.Digest
}

func (c *client) checkReset(patch *protocol.Patch) {
	if patch.Reset && (!patch.First || c.mayKeepRows()) {
		c.violate(NoNeedlessNo, "", "its replica was reset within epoch %s, though the node knew its keys", c.socket.epoch)
	}
}

func (c *client) checkError(e *protocol.Error) {
	if e.Code == protocol.BadResume && c.mayKeepRows() {
		c.violate(NoNeedlessNo, "", "it was told %s, though its digest was that of its keys", e.Code)
	}
}
