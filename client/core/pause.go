package core

import (
	"errors"
	"time"

	"github.com/levada-sync/levada/client/link"
)

// Reasons for a Hangup.
var (
	errPaused     = errors.New("the app has paused the client")
	errNewNetwork = errors.New("the device's network has changed")
)

// Pause hangs up, and neither dials nor asks for a token until Resume.
func (c *Core) Pause(now time.Time) {
	c.paused = true
	c.startOver(now, errPaused)
}

// NetworkChanged gives up the sockets, whose path may be gone, and dials without a back-off.
func (c *Core) NetworkChanged(now time.Time) { c.startOver(now, errNewNetwork) }

func (c *Core) startOver(now time.Time, reason error) {
	if c.driver.now = now; c.driver.link.Phase() != link.Waiting {
		c.driver.link.Reconnect(now, reason)
	}
	c.driver.link.SkipBackoff(now)
	c.followLink()
}

// tokenDue returns when to ask the app for a token, or zero.
func (c *Core) tokenDue() time.Time {
	if c.paused {
		return time.Time{}
	}
	return c.token.refreshAt
}
