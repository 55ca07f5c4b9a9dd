package client

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/levada-sync/levada/client/core"
	"github.com/levada-sync/levada/protocol"
)

// Store is like Storage, but keeps the state in parts, so that a save costs as much as has changed. Package sqlite has one.
type Store interface {
	// Load returns what the deltas so far have made.
	Load() (core.Parts, error)
	// Apply stores all of a delta or none, so that it survives a kill of the process. It is called before a patch or a
	// write is shown. If it fails, the Client ends.
	Apply(core.Delta) error
	// Flush returns once all that was applied survives a loss of power. It is called soon after a write, and before anything is
	// sent. It may run beside Apply, and beside itself.
	Flush() error
}

// ErrDamaged is wrapped by the error of New if the stored writes cannot be read. Damaged rows are just fetched again.
var ErrDamaged = core.ErrDamaged

// ErrUnstored is wrapped by the error of a client that has ended because a save failed.
var ErrUnstored = errors.New("client: stopped, since its state could not be stored")

func (o *Options) stores() bool { return o.Storage != nil || o.Store != nil }

// restore returns the core that was stored, or a new one.
func (o *Options) restore(config core.Config) (*core.Core, error) {
	switch {
	case o.Store != nil:
		parts, err := o.Store.Load()
		if err != nil {
			return nil, fmt.Errorf("client: %w", err)
		}
		return core.RestoreParts(config, time.Now(), parts)
	case o.Storage != nil:
		state, err := o.Storage.Load()
		if err != nil {
			return nil, fmt.Errorf("client: %w", err)
		} else if state != nil {
			return core.Restore(config, time.Now(), state)
		}
	}
	return core.New(config, time.Now()), nil
}

// save stores the state, or ends the client and returns false.
func (c *Client) save() bool {
	var err error
	switch {
	case c.options.Store != nil:
		delta := c.core.Delta(c.untold)
		if err = c.options.Store.Apply(delta); delta.HasWrites() {
			signal(c.unflushed)
		}
	case c.options.Storage != nil:
		err = c.options.Storage.Save(c.core.SaveUntold(c.untold))
	}
	if err != nil {
		c.endUnstored(err)
	}
	return err == nil
}

func (c *Client) endUnstored(cause error) {
	c.end(fmt.Errorf("%w: %w", ErrUnstored, cause))
}

// flush must come before anything is sent. It ends the client if it fails. The caller must not hold the lock.
func (c *Client) flush() error {
	if c.options.Store == nil {
		return nil
	}
	err := c.options.Store.Flush()
	if err != nil {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.endUnstored(err)
	}
	return err
}

// keepFlushing brings writes to the disk although there may be no node to send them to.
func (c *Client) keepFlushing() {
	for {
		select {
		case <-c.unflushed:
			_ = c.flush() // which has ended the client
		case <-c.ctx.Done():
			return
		}
	}
}

// Acknowledge says that the app has dealt with the next n outcomes that Observer.Settled was given. See Observer.Acknowledges.
func (c *Client) Acknowledge(n int) {
	c.tell(func(time.Time) {
		c.untold = slices.Delete(c.untold, 0, min(n, len(c.untold)))
		c.core.WantSave()
	})
}

// AcknowledgeNotice says that the app has dealt with a Snapshot's Notice. See Observer.Acknowledges.
func (c *Client) AcknowledgeNotice(notice *protocol.Error) {
	c.tell(func(time.Time) { c.core.NoticeTold(notice) })
}
