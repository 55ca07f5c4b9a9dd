package check

import (
	"github.com/levada-sync/levada/lab/check/verdict"
	"github.com/levada-sync/levada/protocol"
)

// mayKeepRows says that the client offered its replica for a resume, and gave no malformed content. Nothing then calls
// for a resync: not a migration, a new epoch, or keys that the record does not agree with.
func (c *client) mayKeepRows() bool {
	if content := c.socket.content; len(content) > 0 {
		_, wellFormed := content.Index()
		return wellFormed
	}
	return c.socket.offer.Held != nil
}

func (c *client) checkReset(patch *protocol.Patch) {
	if patch.Reset && (!patch.First || c.mayKeepRows()) {
		c.violate(verdict.NoNeedlessNo, "", "its replica was reset, though it had offered it for a resume")
	}
}

func (c *client) checkError(e *protocol.Error) {
	if e.Code == protocol.BadResume && c.mayKeepRows() {
		c.violate(verdict.NoNeedlessNo, "", "it was told %s, though its offer was well formed", e.Code)
	}
}
