package core

import (
	"errors"
	"fmt"
	"time"

	"github.com/levada-sync/levada/client/link"
	"github.com/levada-sync/levada/client/replica"
	"github.com/levada-sync/levada/protocol"
)

// ErrBadPatch is wrapped by the reason for a Hangup when a patch could not be applied. The client then resyncs.
var ErrBadPatch = errors.New("bad patch")

// Receive takes a frame. A binary one must stay unchanged while the Effects that follow are in use.
func (c *Core) Receive(now time.Time, socket uint64, frame []byte, binary bool) {
	c.now = now
	defer c.followLink()
	switch {
	case !c.link.Heard(now, socket):
		c.link.HeardOnSpare(now, socket, frame)
	case binary:
		if err := c.receivePatch(frame); err != nil {
			c.stats.BadPatches++
			c.distrust = true
			c.link.Reconnect(now, fmt.Errorf("%w: %w", ErrBadPatch, err))
		}
	default:
		if err := c.receiveMessage(frame); err != nil {
			c.link.Leave(now, err)
		}
	}
}

// Receiving reports that part of a frame has come, so that a long patch on a slow network is not taken for silence.
func (c *Core) Receiving(now time.Time, socket uint64) {
	c.now = now
	c.link.Heard(now, socket)
	c.followLink()
}

func (c *Core) receiveMessage(frame []byte) error {
	message, err := protocol.Unmarshal(frame)
	if err != nil {
		return err
	}
	switch m := message.(type) {
	case *protocol.Welcome:
		if err := c.receiveWelcome(m); err != nil {
			return err
		}
	case *protocol.Schema:
		if c.welcome != nil {
			c.welcome.SchemaID, c.welcome.Schema = m.ID, m.Schema
		}
	case *protocol.NeedContent:
		c.send(&protocol.Have{Content: c.content(c.link.Brief(true))})
	case *protocol.Verify:
		if c.holds(m) {
			c.send(&protocol.Verified{})
		} else {
			c.tracker = tracker{since: c.position.Step} // so that the next hello gives the content
			c.link.Mistaken(c.now)
		}
	case *protocol.Stored:
		c.tracker.stored(m.Step, c.position.Step)
	case *protocol.Error:
		c.receiveError(m)
	}
	c.receivePresence(message)
	c.link.Receive(c.now, message)
	return nil
}

// receiveWelcome leaves the epoch and the schema for the first patch: until then the old rows are still shown.
func (c *Core) receiveWelcome(w *protocol.Welcome) error {
	if c.link.Phase() != link.Handshaking || w.Client == "" || c.client != "" && w.Client != c.client {
		return errors.New("the node sent a welcome out of turn, or for another group")
	}
	if c.client == "" {
		c.client, c.out.Save = w.Client, true
	}
	c.welcome = w
	if c.writes.keepRealIDs(func(former string, write uint64) bool { return former == "" || write <= w.Former[former] }) {
		c.out.Save = true
		c.replayWrites()
	}
	return nil
}

func (c *Core) receivePatch(frame []byte) error {
	p := new(protocol.Patch)
	if err := p.Decode(frame); err != nil {
		return err
	}
	if err := c.checkStart(p); err != nil {
		return err
	}
	rows := c.replica
	if err := c.applyRows(p); err != nil {
		c.replayWrites()
		return err
	}
	c.position = c.welcome.After(p)
	if p.First {
		c.link.MarkLive(c.now)
		c.writes.sentHere, c.writes.lost = 0, nil
		c.token.refusal, c.token.refusals = nil, 0
	}
	if p.First || p.Claims {
		c.claims, c.token.unanswered = claimsOf(c.token.offered), false
	}
	if p.First || p.Claims || c.replica != rows {
		c.queries.recompile()
	}
	c.receiveStates(p)
	if p.Ledger != nil {
		c.settle(p.Ledger)
	}
	c.writes.unshown = true
	c.out.Save, c.out.Applied = true, append(c.out.Applied, Applied{p, c.position})
	return nil
}

func (c *Core) checkStart(p *protocol.Patch) error {
	if c.welcome == nil || p.First == c.live() {
		return errors.New("it came out of turn")
	}
	if !p.Reset && c.replica == nil {
		return errors.New("it keeps rows, and there are none")
	}
	return c.welcome.Allows(c.position, p)
}

func (c *Core) applyRows(p *protocol.Patch) error {
	if !p.Reset && c.welcome.SchemaID == c.schema.id {
		moved, err := c.replica.Apply(p)
		if err == nil {
			c.tracker.add(moved, p.FromStep+1, c.replica.Len())
		}
		return err
	}
	next := c.schema
	if w := c.welcome; w.SchemaID != next.id {
		next = schema{w.SchemaID, w.Schema}
	}
	fresh, err := replica.New(next.text)
	if err != nil {
		return err
	}
	if fresh.Salt = c.salt; !p.Reset {
		fresh.Inherit(c.replica, p)
	}
	if _, err := fresh.Apply(&protocol.Patch{Deletes: p.Deletes, Puts: p.Puts, Digest: p.Digest}); err != nil {
		return err
	}
	if c.replica != nil && p.Reset {
		c.stats.Resets++
	}
	c.replica, c.schema, c.distrust, c.tracker = fresh, next, false, tracker{since: p.FromStep + 1}
	return nil
}
