package client

import (
	"context"
	"errors"
	"fmt"
	"runtime/debug"
)

// ErrPanic is wrapped by the error of a client that Options.Recover has ended.
var ErrPanic = errors.New("a bug in Levada has ended the client")

// Pause hangs up until Resume, as for an app that has left the screen. Queries and writes go on working.
func (c *Client) Pause() { c.tell(c.core.Pause) }

// NetworkChanged connects anew and at once, since the present connection may be dead without a sign.
func (c *Client) NetworkChanged() { c.tell(c.core.NetworkChanged) }

// Done is closed when the client has ended: by Close, or because its state could not be stored.
func (c *Client) Done() <-chan struct{} { return c.ctx.Done() }

// Err returns why the client has ended, or nil.
func (c *Client) Err() error { return context.Cause(c.ctx) }

// endOnPanic is deferred wherever a client with Options.Recover works. It stores and sends nothing more.
func (c *Client) endOnPanic(err *error) {
	if !c.options.Recover {
		return
	}
	if p := recover(); p != nil {
		if c.cancel(fmt.Errorf("%w: %v\n%s", ErrPanic, p, debug.Stack())); err != nil {
			*err = c.Err()
		}
	}
}

// spawn starts a goroutine for which Close waits.
func (c *Client) spawn(work func()) {
	c.workers.Go(func() {
		defer c.endOnPanic(nil)
		work()
	})
}
