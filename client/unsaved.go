package client

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/levada-sync/levada/client/replica"
	"github.com/levada-sync/levada/protocol"
)

// ErrNotSeen is what Write returns if the client lacks a row or a value that IfUnchanged needs.
var ErrNotSeen = replica.ErrNotSeen

// IfUnchanged makes an Update or a Delete conditional. Its write is rejected as protocol.Changed, and kept, unless Postgres
// still has in these columns what the client shows when Write is called.
func (o Op) IfUnchanged(columns ...string) Op {
	if o.unchanged = slices.Concat(o.unchanged, columns); o.err == nil && o.op.Update == "" && o.op.Delete == "" {
		o.err = errors.New("only an Update or a Delete can have IfUnchanged")
	}
	return o
}

// conditionsOf is called within a step.
func (c *Client) conditionsOf(ops []Op) (conditions []protocol.Op, _ error) {
	for _, o := range ops {
		if len(o.unchanged) == 0 {
			continue
		}
		seen, err := c.core.Seen(o.op, o.unchanged)
		if err != nil {
			return nil, fmt.Errorf("write: %w", err)
		}
		condition := newOp(protocol.Op{Expect: o.op.Table()}, seen)
		if condition.err != nil {
			return nil, condition.err
		}
		conditions = append(conditions, condition.op)
	}
	return conditions, nil
}

// IsPending reports whether a write that is not yet settled inserts, changes or deletes the row with a key. A mutator's
// rows are those that its Mutator shows.
func (c *Client) IsPending(table string, key Values) (pending bool) {
	if named := Delete(table, key); named.err == nil {
		c.tell(func(time.Time) { pending = c.core.IsPending(named.op) })
	}
	return pending
}

// HasUnsaved reports whether to delete the client's storage would lose a write. It also answers once the client has ended.
func (c *Client) HasUnsaved() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.core.HasUnsaved()
}
