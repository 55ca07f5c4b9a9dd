package client

import (
	"encoding/json"
	"time"

	"github.com/levada-sync/levada/protocol"
)

// KeptWrite is a write that needs a person: one that was rejected, or held because a restore of Postgres has lost
// something that this client had seen. It stays in Storage until Retry or Discard, except that only the latest 10,000
// rejected ones are kept. Held ones count towards the limit of pending writes.
type KeptWrite struct {
	Ref uint64 // as in its Write and its Outcome

	// The contents, which must not be changed: Ops, or else Mutator and Args.
	Ops     []protocol.Op
	Mutator string
	Args    json.RawMessage // json.Unmarshal turns these back into what Mutate was given
	RawArgs json.RawMessage // as RawMutate takes them

	Reason *protocol.Error
	Held   bool // then the Reason has the code protocol.WriteHeld
	// MaybeSaved says that an earlier try may have been applied, so look for its effect before you retry.
	MaybeSaved bool

	client *Client
}

// KeptWrites returns the held and rejected writes, oldest first. Each change of the list makes a new Snapshot.
func (c *Client) KeptWrites() []KeptWrite { return c.snapshot.Load().KeptWrites() }

// KeptWrites returns the held and rejected writes, oldest first. The list must not be changed.
func (s *Snapshot) KeptWrites() []KeptWrite { return s.kept }

func (c *Client) listKept() (list []KeptWrite) {
	for _, k := range c.core.Kept() {
		list = append(list, KeptWrite{
			Ref: k.Ref, Ops: k.Ops, Mutator: k.Mutator, Args: untagged(k.Args), RawArgs: k.Args,
			Reason: k.Reason, Held: k.Held, MaybeSaved: k.MaybeSaved, client: c,
		})
	}
	return list
}

// Retry takes the write off the list and queues it, in one step. It runs on today's rows, where an id in it may mean
// another row than it did. Retry in the list's order, so that a temporary id reaches the row of the insert before it.
// Retry fails with ErrNotKept if the write has left the list, and otherwise as Client.Write does.
func (k KeptWrite) Retry() (*Write, error) {
	k.client.awaitUser()
	return k.client.track(func() (uint64, error) { return k.client.core.Retry(k.Ref) })
}

// RetryAnyway is Retry without the conditions of Op.IfUnchanged, so it overwrites what has changed.
func (k KeptWrite) RetryAnyway() (*Write, error) {
	k.client.awaitUser()
	return k.client.track(func() (uint64, error) { return k.client.core.RetryAnyway(k.Ref) })
}

// Discard takes the write off the list for good. It fails with ErrNotKept if the write has left the list.
func (k KeptWrite) Discard() error {
	return k.client.step(func(time.Time) error { return k.client.core.Discard(k.Ref) })
}
