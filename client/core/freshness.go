package core

import (
	"slices"
	"time"

	"github.com/levada-sync/levada/protocol"
)

const (
	staleMS     = 2000 // a node further behind is worth leaving, for one that is this much less behind
	minProbeGap = time.Second
	maxProbeGap = 5 * time.Second
)

// freshness looks for a fresher node while the client's own is behind.
//
// A rival is judged against the beats before and after its answer, never against the earlier alone. When a stall of
// Postgres ends, every node is fresh at once, and a client that compared an old beat with a new answer would move.
type freshness struct {
	behindMS int64 // of the last beat
	beatAt   time.Time
	probeAt  time.Time // zero while the node is not behind

	rival         string
	rivalBehindMS int64
}

// recent reports whether the last beat still holds. A node that has caught up and is busy sends no beat to say so.
func (c *Core) recent() bool { return c.now.Sub(c.link.freshness.beatAt) <= c.link.patience() }

func (c *Core) receiveBeat(b *protocol.Beat) {
	f := &c.link.freshness
	if rival := f.rival; rival != "" && c.recent() && min(f.behindMS, b.BehindMS)-f.rivalBehindMS >= staleMS {
		c.stats.Moves++
		c.hangUp(ErrMoved, sameNode, 0)
		c.link.at = slices.Index(c.link.addrs, rival)
		return
	}
	f.behindMS, f.beatAt, f.rival = b.BehindMS, c.now, ""
	if f.behindMS > staleMS && f.probeAt.IsZero() {
		f.probeAt = c.now.Add(c.between(minProbeGap, maxProbeGap))
	}
}

// probe asks another address, or the only one, which may be a load balancer.
func (c *Core) probe() {
	l := &c.link
	if l.freshness.behindMS <= staleMS || !c.recent() {
		l.freshness.probeAt = time.Time{}
		return
	}
	l.freshness.probeAt = c.now.Add(c.between(minProbeGap, maxProbeGap))
	c.out.Probe = l.addrs[(l.at+1+c.config.Rand.IntN(max(len(l.addrs)-1, 1)))%len(l.addrs)]
}

// Probed reports the answer to a Probe.
func (c *Core) Probed(now time.Time, addr string, answer protocol.Readiness) {
	c.now = now
	f := &c.link.freshness
	if answer.Ready && slices.Contains(c.link.addrs, addr) && (f.rival == "" || answer.BehindMS < f.rivalBehindMS) {
		f.rival, f.rivalBehindMS = addr, answer.BehindMS
	}
}
