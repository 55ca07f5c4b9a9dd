package core

import (
	"errors"
	"fmt"
	"time"

	"github.com/levada-sync/levada/client/link"
	"github.com/levada-sync/levada/protocol"
)

// ErrBadPatch is wrapped by the reason for a Hangup when a patch could not be applied. The client then resyncs.
var ErrBadPatch = errors.New("bad patch")

// Receive takes a frame. A binary one must stay unchanged afterwards.
func (c *Core) Receive(now time.Time, socket uint64, frame []byte, binary bool) {
	c.driver.now = now
	defer c.followLink()
	if !c.driver.link.Heard(now, socket) {
		c.driver.link.HeardOnSpare(now, socket, frame)
		return
	}
	frame, binary, whole, err := c.inbox.add(frame, binary)
	if ledger := c.inbox.waiting.Ledger; ledger != nil && c.welcome != nil && !c.driver.live() {
		c.inbox.waiting.Ledger = nil
		c.writes.foresee(ledger)
	}
	if whole && c.config.Received != nil {
		c.config.Received(frame, binary)
	}
	if whole && binary {
		err = c.receivePatch(frame)
	} else if whole {
		if err := c.receiveMessage(frame); err != nil {
			c.driver.link.Leave(now, err)
		}
	}
	if err != nil {
		c.stats.BadPatches++
		c.synced.distrust = true
		c.inbox.waiting.Forget()
		c.driver.link.Reconnect(now, fmt.Errorf("%w: %w", ErrBadPatch, err))
	}
}

// Receiving reports that bytes have come which the caller has yet to pass on, so that this is not taken for silence.
func (c *Core) Receiving(now time.Time, socket uint64) {
	c.driver.now = now
	c.driver.link.Heard(now, socket)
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
	case *protocol.Line:
		if c.welcome != nil {
			c.welcome.Line = m.Line
		}
	case *protocol.Got:
		c.driver.out.Got = m
	case *protocol.NeedContent:
		c.driver.send(&protocol.Have{Content: c.synced.content(c.driver.link.Brief(true))})
	case *protocol.Verify:
		if c.synced.verifies(m) {
			c.driver.send(&protocol.Verified{})
		} else {
			c.synced.tracker = tracker{since: c.position.Step} // so that the next hello gives the content
			c.driver.link.Mistaken(c.driver.now)
		}
	case *protocol.Stored:
		c.synced.tracker.stored(m.Step, c.position.Step)
		c.driver.out.Save = c.driver.out.Save || c.stored != nil
	case *protocol.Error:
		c.writes.early.refused = c.writes.early.refused || c.writes.early.sending
		if c.receiveError(m); m.NoSession {
			c.forgetRows()
		}
	}
	c.rooms.receive(message)
	c.driver.link.Receive(c.driver.now, message)
	return nil
}

// forgetRows empties the replica, and leaves its position and the pending writes. The next hello gives its content.
func (c *Core) forgetRows() {
	if c.inbox.waiting.Forget(); c.synced.replica == nil || c.synced.replica.Len() == 0 {
		return
	}
	_ = c.synced.apply(&protocol.Welcome{SchemaID: c.synced.schema.id}, &protocol.Patch{Reset: true}) // that schema was read before
	c.synced.tracker.since = c.position.Step
	c.queries.recompile()
	c.writes.unshown, c.driver.out.Save = true, true
}

// receiveWelcome leaves the epoch and the schema for the first patch: until then the old rows are still shown.
func (c *Core) receiveWelcome(w *protocol.Welcome) error {
	if c.driver.link.Phase() != link.Handshaking || w.Client == "" || c.client != "" && w.Client != c.client {
		return errors.New("the node sent a welcome out of turn, or for another group")
	}
	if c.client == "" {
		c.client, c.driver.out.Save = w.Client, true
	}
	c.welcome, c.writes.early.sending = w, false
	c.writes.hearOfFormer(w.Former)
	c.writes.hearOfTries(w.Tried)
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
	rows := c.synced.replica
	if err := c.synced.apply(c.welcome, p); err != nil {
		c.writes.replay()
		return err
	}
	if rows != nil && p.Reset {
		c.stats.Resets++
	}
	c.position = c.welcome.After(p)
	c.writes.moveTo(c.welcome.Line, c.position)
	if p.First {
		c.driver.link.MarkLive(c.driver.now)
		c.writes.goLive()
		c.token.refusal, c.token.refusals = nil, 0
	}
	if p.First || p.Claims {
		c.synced.claims, c.token.unanswered = claimsOf(c.token.offered), false
	}
	if p.First || p.Claims || c.synced.replica != rows {
		c.queries.recompile()
		c.writes.seen.see(c.synced.replica)
		c.driver.out.Save = true // so it is not gathered
	}
	c.queries.receiveStates(p)
	if p.Ledger != nil && c.writes.settle(c.client, p.Ledger) {
		c.renumber()
		c.driver.link.Reconnect(c.driver.now, errCopied)
	}
	c.writes.unshown = true
	c.driver.out.Applied = append(c.driver.out.Applied, Applied{p, c.position})
	return nil
}

func (c *Core) checkStart(p *protocol.Patch) error {
	if c.welcome == nil || p.First == c.driver.live() {
		return errors.New("it came out of turn")
	}
	if !p.Reset && c.synced.replica == nil {
		return errors.New("it keeps rows, and there are none")
	}
	return c.welcome.Allows(c.position, p)
}
