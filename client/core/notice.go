package core

import "github.com/levada-sync/levada/protocol"

// notice is why the client last had to go on as a new group. It is shown for the rest of the run. It is also stored
// until the app has it, since a phone may hear of a restore in the background and be killed there.
type notice struct {
	reason *protocol.Error
	told   bool
}

func (n notice) untold() *protocol.Error {
	if n.told {
		return nil
	}
	return n.reason
}

// NoticeTold says that the app has a Status.Notice, so that the next run does not get it again.
func (c *Core) NoticeTold(reason *protocol.Error) {
	if reason != nil && reason == c.notice.untold() {
		c.notice.told, c.driver.out.Save = true, true
	}
}
