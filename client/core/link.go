package core

import (
	"time"

	"github.com/levada-sync/levada/protocol"
)

func (c *Core) mayDial() bool { return c.stopped == nil && !c.paused && c.token.text != "" }

// Connected reports that a dial succeeded.
func (c *Core) Connected(now time.Time, socket uint64) {
	c.driver.now = now
	c.driver.link.Connected(now, socket)
	c.followLink()
}

// Disconnected reports that a dial failed or a socket broke.
func (c *Core) Disconnected(now time.Time, socket uint64, reason error) {
	c.driver.now = now
	c.driver.link.Disconnected(now, socket, reason)
	c.followLink()
}

// GiveUp leaves a socket that brings frames, but does not work otherwise, for another node.
func (c *Core) GiveUp(now time.Time, socket uint64, reason error) {
	if c.driver.now = now; socket == c.socket {
		c.driver.link.Leave(now, reason)
		c.followLink()
	}
}

// followLink does what the link has decided. It must follow each call that may change the link's sockets.
func (c *Core) followLink() {
	e, out := c.driver.link.Take(), &c.driver.out
	if e.Socket != c.socket { // what was meant for the former socket goes with it
		c.socket, c.welcome, out.Dial, out.Send, out.Got = e.Socket, nil, "", nil, nil
		if e.Socket == c.spare {
			out.Dial, out.Query = out.DialSpare, out.SpareQuery
		}
	}
	if e.Spare != c.spare {
		c.spare, out.DialSpare, out.SendSpare = e.Spare, e.DialSpare, nil
		out.SpareQuery = c.driver.link.Query(true)
	}
	if e.Hangup != nil {
		out.Hangup = e.Hangup
	}
	if e.Dial != "" {
		out.Dial, out.Query = e.Dial, c.driver.link.Query(false)
	}
	if e.SendHello {
		hello, rest := c.hello()
		hello.Token, c.queries.unsent, c.queries.closing = c.token.offer(), rest, nil
		hello.Held, hello.Content = c.synced.offer()
		hello.Ahead = c.inbox.restart(c.synced.salt)
		c.driver.send(hello)
	}
	if e.Prepare {
		hello, _ := c.hello()
		e.SendSpare = (*protocol.Prepare)(hello)
	} else if e.SendToken {
		e.SendSpare = &protocol.Token{Token: c.token.text}
	}
	if e.SendSpare != nil {
		out.SendSpare = e.SendSpare
	}
	if e.Send != nil {
		out.Send = append(out.Send, e.Send)
	}
}

// hello returns what a hello and a prepare message have in common, and the queries that they have no room for.
func (c *Core) hello() (_ *protocol.Hello, rest []uint32) {
	queries, rest := c.queries.forHello()
	return &protocol.Hello{
		Protocol: protocol.Version, Token: c.token.text, Queries: queries, Client: c.client,
		Schema: c.synced.schema.id, Position: c.position, Settled: c.writes.settled, Movable: c.driver.link.Movable(),
		Places: true, Placed: c.driver.link.Placed(),
		Line: c.writes.line, Former: c.writes.former.clients(), Deflate: true, Subset: true, Tables: c.config.Tables,
		HeldRuns: c.writes.kept.heldRuns(), Edits: true, Holds: true, Parts: true, Spare: true,
	}, rest
}

// receiveError does what the node's last message asks of the client. The link chooses the next node.
func (c *Core) receiveError(e *protocol.Error) {
	switch {
	case e.TokenMayPass():
		c.token.refused(e)
	case e.Code == protocol.TokenExpired:
		c.token.discard()
	case e.Code == protocol.LedgerBehind, e.Code == protocol.ClientExpired:
		c.notice = notice{reason: e}
		c.newGroup(e)
	case e.Code == protocol.NewEpoch:
		c.synced.tracker = tracker{since: c.position.Step} // the record is of no use in another epoch
	case e.Action == protocol.Resync:
		c.synced.distrust = true
		c.inbox.waiting.Forget()
	case c.driver.link.MustStop(c.driver.now, e):
		c.stopped = e
	}
}

// Resume connects again, with a fresh token, after an error whose action is to stop. It also ends a Pause.
func (c *Core) Resume(now time.Time) {
	c.driver.now, c.paused = now, false
	if c.stopped != nil {
		c.stopped = nil
		c.token.discard()
	}
}
