package core

import (
	"math/rand/v2"
	"time"

	"github.com/levada-sync/levada/client/link"
	"github.com/levada-sync/levada/protocol"
)

// driver is all that a Core's parts know of whoever runs it: the time, chance, the link, and the effects so far.
type driver struct {
	now    time.Time // of the latest input
	random *rand.Rand
	link   *link.Link
	stored bool    // as in Config
	out    Effects // since the last Take
}

func (d *driver) due(t time.Time) bool { return !t.IsZero() && !t.After(d.now) }

// between draws a duration from [low, high].
func (d *driver) between(low, high time.Duration) time.Duration {
	return low + time.Duration(d.random.Int64N(int64(high-low)+1))
}

func (d *driver) live() bool { return d.link.Phase() == link.Live }

func (d *driver) send(m protocol.Message) {
	d.out.Send = append(d.out.Send, m)
	d.link.Sent(d.now)
}
