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
	headStart   = time.Second // by which a rival may recover sooner from a stall
)

// freshness looks for a fresher node while the client's own is behind.
//
// Two nodes are compared by when each last had news, not by how far behind they were at different moments, and only
// by a beat that comes well after the rival's answer. So a stall that all share moves nobody, however it ends.
type freshness struct {
	behindMS int64 // of the last beat
	beatAt   time.Time
	probeAt  time.Time // zero while the node is not behind

	rival      string
	answeredAt time.Time
	rivalNews  time.Time
}

// recent reports whether the last beat still holds. A node that has caught up and is busy sends no beat to say so.
func (c *Core) recent() bool { return c.now.Sub(c.link.freshness.beatAt) <= c.link.patience() }

func (c *Core) receiveBeat(b *protocol.Beat) {
	f := &c.link.freshness
	if rival := f.rival; rival != "" && c.now.Sub(f.answeredAt) >= headStart {
		f.rival = ""
		if f.rivalNews.Sub(c.news(b.BehindMS)).Milliseconds() >= staleMS {
			c.stats.Moves++
			c.hangUp(ErrMoved, sameNode, 0)
			c.link.at = slices.Index(c.link.addrs, rival)
			return
		}
	}
	f.behindMS, f.beatAt = b.BehindMS, c.now
	if f.behindMS > staleMS && f.probeAt.IsZero() {
		f.probeAt = c.now.Add(c.between(minProbeGap, maxProbeGap))
	}
}

// news is when a node that is so far behind now last heard from Postgres.
func (c *Core) news(behindMS int64) time.Time {
	return c.now.Add(-time.Duration(behindMS) * time.Millisecond)
}

// probe asks another address, or the only one, which may be a load balancer.
func (c *Core) probe() {
	l := &c.link
	if l.doubts() {
		c.out.Probe = l.nextAddr()
	}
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
	if answer.Ready && c.link.doubts() && addr == c.link.nextAddr() {
		c.hangUp(ErrSilent, elsewhere, 0)
	} else if answer.Ready && !f.beatAt.IsZero() && slices.Contains(c.link.addrs, addr) && f.rival == "" {
		f.rival, f.answeredAt, f.rivalNews = addr, c.now, c.news(answer.BehindMS)
	}
}
