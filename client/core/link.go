package core

import (
	"errors"
	"time"

	"github.com/levada-sync/levada/protocol"
)

const (
	dialTimeout = 3 * time.Second
	defaultBeat = 3 * time.Second // until a welcome says otherwise
	// DoubtAfter is how long a client's first dial may take before it asks whether the next node would be quicker.
	DoubtAfter   = 500 * time.Millisecond
	firstBackoff = 100 * time.Millisecond
	maxBackoff   = 5 * time.Second
	provenAfter  = time.Second // a socket that was live for this long starts the back-off anew
)

// Reasons for a Hangup, besides the node's own *protocol.Error and the socket's.
var (
	ErrSilent = errors.New("the node did not answer in time")
	ErrMoved  = errors.New("moved to a fresher node")
)

type phase uint8

const (
	waiting  phase = iota // for the back-off, a token, or the app
	dialing               // from here on there is a socket
	greeting              // hello sent
	loading               // welcomed
	live                  // first patch applied
)

// link is the client's hold on a node.
type link struct {
	addrs    []string // in Order
	at       int
	phase    phase
	socket   uint64
	deadline time.Time // of the back-off, the dial, or the node's silence
	failures int
	directed bool // a node has named another since the client was last live
	stopped  *protocol.Error

	beat      time.Duration
	liveSince time.Time
	welcome   *protocol.Welcome
	freshness freshness
}

func newLink(config Config, now time.Time) link {
	return link{addrs: Order(config.Addrs, config.Rand), deadline: now, beat: defaultBeat}
}

func (l *link) addr() string { return l.addrs[l.at] }

func (l *link) nextAddr() string { return l.addrs[(l.at+1)%len(l.addrs)] }

// doubts reports whether the dial is given up for a node that answers first. On a slow network none does, so a user who
// opens the app waits out neither a dead machine nor a short timeout. Later dials come in crowds, and are patient.
func (l *link) doubts() bool { return l.phase == dialing && l.failures == 0 && len(l.addrs) > 1 }

func (l *link) patience() time.Duration { return l.beat * 16 / 10 }

func (c *Core) linkDeadline() time.Time {
	if c.link.phase == waiting && (c.link.stopped != nil || c.token.text == "") {
		return time.Time{}
	}
	return c.link.deadline
}

func (c *Core) dial() {
	c.stats.Sockets++
	c.link.socket++
	c.link.phase, c.link.deadline = dialing, c.now.Add(dialTimeout)
	c.out.Dial = c.link.addr()
	if c.link.doubts() {
		c.link.freshness.probeAt = c.now.Add(DoubtAfter)
	}
}

// current reports whether news of a socket still matters; that of a replaced one can come late.
func (c *Core) current(now time.Time, socket uint64) bool {
	c.now = now
	return socket == c.link.socket && c.link.phase != waiting
}

// Connected reports that a dial succeeded.
func (c *Core) Connected(now time.Time, socket uint64) {
	if !c.current(now, socket) || c.link.phase != dialing {
		return
	}
	c.link.phase, c.link.deadline = greeting, now.Add(c.link.patience())
	held, content := c.offer()
	c.send(&protocol.Hello{
		Protocol: protocol.Version, Token: c.token.offer(), Queries: c.queries.greet(), Client: c.client,
		Schema: c.schema.id, Position: c.position, Held: held, Content: content, Settled: c.writes.settled,
		Movable: len(c.link.addrs) > 1 && !c.link.directed,
	})
}

// Disconnected reports that a dial failed or a socket broke.
func (c *Core) Disconnected(now time.Time, socket uint64, reason error) {
	switch {
	case !c.current(now, socket):
	case c.link.phase == live:
		c.hangUp(reason, sameNode, 0) // it may still have the group's views open
	default:
		c.hangUp(reason, elsewhere, 0)
	}
}

func (c *Core) send(m protocol.Message) { c.out.Send = append(c.out.Send, m) }

// destination is how far along the list of addresses the next dial goes.
type destination int

const (
	sameNode  destination = 0
	elsewhere destination = 1
)

// hangUp ends the socket, and plans the next dial for no sooner than after the given time.
func (c *Core) hangUp(reason error, next destination, after time.Duration) {
	l := &c.link
	if l.phase == live && c.now.Sub(l.liveSince) >= provenAfter {
		l.failures = 0
	}
	backoff := min(firstBackoff<<min(l.failures, 16), maxBackoff)
	l.deadline = c.now.Add(after + c.between(0, max(backoff, after/2)))
	l.failures++
	l.at = (l.at + int(next)) % len(l.addrs)
	l.phase, l.welcome, l.freshness = waiting, nil, freshness{}
	c.out.Hangup, c.out.Dial, c.out.Send = reason, "", nil
}

// receiveError does what the node's last message asks for.
func (c *Core) receiveError(e *protocol.Error) {
	next := sameNode
	switch {
	case e.Code == protocol.TokenExpired:
		c.discardToken()
	case e.Code == protocol.LedgerBehind, e.Code == protocol.ClientExpired:
		c.newGroup(e)
	case e.Action == protocol.Resync:
		c.distrust = true
	case e.Action == protocol.Stop:
		c.link.stopped = e
	case e.Code != protocol.Slow && e.Code != protocol.WriteGap:
		next, c.link.directed = elsewhere, c.link.directed || e.Try != ""
		if i := Named(c.link.addrs, e.Try); i >= 0 && i != c.link.at {
			next = destination(i - c.link.at + len(c.link.addrs))
		}
	}
	c.hangUp(e, next, millis(e.RetryMS, 0, time.Minute))
}

// Resume connects again, with a fresh token, after an error whose action is to stop.
func (c *Core) Resume(now time.Time) {
	c.now = now
	if c.link.stopped != nil {
		c.link.stopped = nil
		c.discardToken()
	}
}

// millis reads a duration that a node sent, within bounds that keep the client going whatever it says.
func millis(ms int64, low, high time.Duration) time.Duration {
	return time.Duration(min(max(ms, low.Milliseconds()), high.Milliseconds())) * time.Millisecond
}
