package core

import (
	"errors"
	"fmt"
	"time"

	"github.com/levada-sync/levada/client/replica"
	"github.com/levada-sync/levada/protocol"
)

// ErrBadPatch is wrapped by the reason for a Hangup when a patch could not be applied. The client then resyncs.
var ErrBadPatch = errors.New("bad patch")

// Receive takes a frame. A binary one must stay unchanged while the Effects that follow are in use.
func (c *Core) Receive(now time.Time, socket uint64, frame []byte, binary bool) {
	if !c.current(now, socket) || c.link.phase == dialing {
		return
	}
	if binary {
		if err := c.receivePatch(frame); err != nil {
			c.stats.BadPatches++
			c.distrust = true
			c.hangUp(fmt.Errorf("%w: %w", ErrBadPatch, err), sameNode, 0)
		}
	} else if err := c.receiveMessage(frame); err != nil {
		c.hangUp(err, elsewhere, 0)
	}
	if c.link.phase != waiting {
		c.link.deadline = now.Add(c.link.patience())
	}
}

// Receiving reports that part of a frame has come, so that a long patch on a slow network is not taken for silence.
func (c *Core) Receiving(now time.Time, socket uint64) {
	if c.current(now, socket) && c.link.phase != dialing {
		c.link.deadline = now.Add(c.link.patience())
	}
}

func (c *Core) receiveMessage(frame []byte) error {
	message, err := protocol.Unmarshal(frame)
	if err != nil {
		return err
	}
	switch m := message.(type) {
	case *protocol.Welcome:
		return c.receiveWelcome(m)
	case *protocol.Schema:
		if c.link.welcome != nil {
			c.link.welcome.SchemaID, c.link.welcome.Schema = m.ID, m.Schema
		}
	case *protocol.NeedContent:
		c.send(&protocol.Have{Content: c.content()})
	case *protocol.Stored:
		c.tracker.stored(m.Step, c.position.Step)
	case *protocol.Beat:
		c.receiveBeat(m)
	case *protocol.Error:
		c.receiveError(m)
	}
	return nil
}

// receiveWelcome leaves the epoch and the schema for the first patch: until then the old rows are still shown.
func (c *Core) receiveWelcome(w *protocol.Welcome) error {
	if c.link.phase != greeting || w.Client == "" || c.client != "" && w.Client != c.client {
		return errors.New("the node sent a welcome out of turn, or for another group")
	}
	if c.client == "" {
		c.client, c.out.Save = w.Client, true
	}
	if w.BeatMS > 0 {
		c.link.beat = millis(w.BeatMS, 10*time.Millisecond, time.Hour)
	}
	c.link.phase, c.link.welcome = loading, w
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
	c.position = c.link.welcome.After(p)
	if p.First {
		c.link.phase, c.link.liveSince, c.link.directed, c.writes.sentHere = live, c.now, false, 0
	}
	if p.First || p.Claims {
		c.claims, c.token.unanswered = claimsOf(c.token.offered), false
	}
	if p.First || p.Claims || c.replica != rows {
		c.queries.recompile()
	}
	c.queries.receive(p)
	if p.Ledger != nil {
		c.settle(p.Ledger)
	}
	c.replayWrites()
	c.out.Save, c.out.Applied = true, append(c.out.Applied, p)
	return nil
}

func (c *Core) checkStart(p *protocol.Patch) error {
	if c.link.phase == greeting || p.First != (c.link.phase == loading) {
		return errors.New("it came out of turn")
	}
	if !p.Reset && c.replica == nil {
		return errors.New("it keeps rows, and there are none")
	}
	return c.link.welcome.Allows(c.position, p)
}

func (c *Core) applyRows(p *protocol.Patch) error {
	if !p.Reset && c.link.welcome.SchemaID == c.schema.id {
		moved, err := c.replica.Apply(p)
		if err == nil {
			c.tracker.add(moved, p.FromStep+1, c.replica.Len())
		}
		return err
	}
	next := c.schema
	if w := c.link.welcome; w.SchemaID != next.id {
		next = schema{w.SchemaID, w.Schema}
	}
	fresh, err := replica.New(next.text)
	if err != nil {
		return err
	}
	if !p.Reset {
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
