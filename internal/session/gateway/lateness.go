package gateway

import (
	"sync/atomic"
	"time"

	"github.com/levada-sync/levada/internal/session/admit"
)

const (
	// An active client races its socket once a frame is 600 ms late. A node says that it is late from lateAfter on,
	// which leaves the time for a pulse to tell the other nodes before any such race reaches them. It goes on saying so
	// for lateFor.
	lateAfter = 250 * time.Millisecond
	lateFor   = time.Second
	// One whose frames are as late as a race takes has stalled, and needs stalledFor to reach all its clients again.
	stalledAfter, stalledFor = 600 * time.Millisecond, 2 * time.Second

	// A client whose closed query is still synced so long after its grace period is let go, which ends the query too.
	mostOverdue = 2 * time.Second
)

var errStarved = admit.Overloaded(admit.LeastRetry, "this node gets too little processor time to drop a closed query")

// punctuality tells whether a node has lately kept its promise of heartbeats. While it is late, a client's silent
// socket says nothing against the path to it. So other nodes let no client of this one win a race (package watch).
//
// If it has stalled, it lets none win here either. Suppose that all nodes stand still for three seconds. Each active
// client then races its socket, and the kernel queues those dials. If a node took them when it woke, before any pulse
// had told it of the others, thousands of clients would drop sockets that are sound.
//
// The heartbeat loop calls note, and any goroutine may ask. Times are uptimes.
type punctuality struct{ notedAt, lateUntil, stalledUntil atomic.Int64 }

func (p *punctuality) note(now, delay time.Duration) {
	delay = max(delay, now-time.Duration(p.notedAt.Load()))
	if delay > lateAfter {
		p.lateUntil.Store(int64(now + lateFor))
	}
	if delay > stalledAfter {
		p.stalledUntil.Store(int64(now + stalledFor))
	}
	p.notedAt.Store(int64(now))
}

// exceeds is also true just after a pause of the whole process, before the heartbeat loop has run again.
func (p *punctuality) exceeds(delay time.Duration, until *atomic.Int64) bool {
	now := uptime()
	return now-time.Duration(p.notedAt.Load()) > delay || now < time.Duration(until.Load())
}

func (s *Server) isLate() bool { return s.punctuality.exceeds(lateAfter, &s.punctuality.lateUntil) }

func (s *Server) hasStalled() bool {
	return s.punctuality.exceeds(stalledAfter, &s.punctuality.stalledUntil)
}

// closeQueries counts their grace period from when the message came, which on a starved node may be seconds before it
// was read.
// The kernel knows only when the last input came. If that leaves it too far in doubt, the client is let go.
func (c *session) closeQueries(ids []uint32, read time.Time) error {
	heard := time.Now().Add(-c.socket.Conn.SilentFor())
	if read.Before(heard) {
		heard = read
	}
	if c.reader.input.unheardFor()-time.Since(heard) > mostOverdue {
		return errStarved
	}
	c.group.Close(ids, heard)
	return nil
}

// review comes before a frame of a node that may be starved or stuck. Such a node can still send frames, by which its
// client stays, while it fails to drop a closed query, or to read the message that closes one. Nothing else is a reason
// to close a socket for the node's own slowness.
func (c *session) review() {
	s, in := c.server, &c.reader.input
	if !c.joined.Load() {
		return
	}
	if s.isLate() {
		in.look()
	}
	owes := c.group.Overdue(mostOverdue) || in.unheardFor() > s.cfg.Grace+mostOverdue
	if owes && (s.ShortOfTime() || s.cfg.Engine.State().Stuck) {
		c.socket.CloseIfFree(errStarved)
	}
}
