package core

import (
	"encoding/json"
	"fmt"
	"time"

	"github.com/levada-sync/levada/client/replica"
	"github.com/levada-sync/levada/protocol"
)

const savedFormat = 1

// saved is all that outlives a process. It is one value, so that a write leaves Pending in the same instant as its
// effects enter Rows. Queries are not in it: one is complete only when a node says so.
type saved struct {
	Format   int               `json:"format"`
	Client   string            `json:"client,omitempty"`
	Position protocol.Position `json:"position"`
	SchemaID string            `json:"schema_id,omitempty"`
	Schema   json.RawMessage   `json:"schema,omitempty"`
	Claims   replica.Values    `json:"claims,omitempty"`
	Rows     protocol.Items    `json:"rows,omitempty"`
	Digest   uint32            `json:"digest"`

	Settled uint64         `json:"settled"`
	Sent    int            `json:"sent"`
	LastRef uint64         `json:"last_ref"`
	Pending []pendingWrite `json:"pending,omitempty"`
	MadeIDs []madeID       `json:"made_ids,omitempty"`
}

// Save returns the client's id, replica, position and pending writes, for Restore.
func (c *Core) Save() []byte {
	s := saved{
		Format: savedFormat, Client: c.client, Position: c.position, SchemaID: c.schema.id, Schema: c.schema.text,
		Claims: c.claims, Settled: c.writes.settled, Sent: c.writes.sentEver, LastRef: c.writes.lastRef,
		Pending: c.writes.pending, MadeIDs: c.writes.madeIDs,
	}
	for item, data := range c.Confirmed() {
		s.Rows = s.Rows.Append(item.Table, data)
		s.Digest += protocol.Hash(item.Table, data)
	}
	text, _ := json.Marshal(s) // all its raw JSON was parsed or measured on the way in
	return text
}

// Restore returns the client that Save described. Damaged rows cost a resync, and lose no write.
func Restore(config Config, now time.Time, state []byte) (*Core, error) {
	var s saved
	if err := json.Unmarshal(state, &s); err != nil {
		return nil, fmt.Errorf("the saved state is damaged; remove it to start as a new group: %w", err)
	}
	if s.Format != savedFormat || s.Sent < 0 || s.Sent > len(s.Pending) {
		return nil, fmt.Errorf("the saved state is not in format %d; remove it to start as a new group", savedFormat)
	}
	c := New(config, now)
	c.client, c.position, c.claims, c.tracker.since = s.Client, s.Position, s.Claims, s.Position.Step
	c.writes = writes{pending: s.Pending, settled: s.Settled, sentEver: s.Sent, lastRef: s.LastRef}
	for _, id := range s.MadeIDs {
		c.writes.remember(id)
	}
	for i, w := range s.Pending {
		if _, err := measure(w); err != nil {
			// No node would read it, and its id must be used up: an operation on no table gets it rejected.
			c.writes.pending[i] = pendingWrite{Ref: w.Ref, Ops: []protocol.Op{{}}}
		}
	}
	if restored, err := replica.New(s.Schema); err == nil {
		if _, err := restored.Apply(&protocol.Patch{Puts: s.Rows, Digest: s.Digest}); err == nil {
			restored.Salt = c.salt
			c.replica, c.schema = restored, schema{s.SchemaID, s.Schema}
		}
	}
	c.replayWrites()
	return c, nil
}
