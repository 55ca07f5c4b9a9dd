package client

import "time"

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
