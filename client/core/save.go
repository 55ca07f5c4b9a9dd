package core

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"time"

	"github.com/levada-sync/levada/client/replica"
	"github.com/levada-sync/levada/protocol"
)

// savedFormat is 2 since there are kept writes. See upgrade.go for format 1.
const savedFormat = 2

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

	Settled uint64          `json:"settled"`
	Sent    int             `json:"sent"`
	LastRef uint64          `json:"last_ref"`
	Pending []pendingWrite  `json:"pending,omitempty"`
	MadeIDs []madeID        `json:"made_ids,omitempty"`
	Forgot  spans           `json:"forgotten_ids,omitempty"`
	Former  ledgerIDs       `json:"former,omitempty"`
	Kept    []keptWrite     `json:"kept,omitempty"`
	Marks   []marks         `json:"marks,omitempty"`
	Line    string          `json:"line,omitempty"`
	User    string          `json:"user,omitempty"`
	Untold  []untold        `json:"untold,omitempty"`
	Notice  *protocol.Error `json:"notice,omitempty"`
	Place   protocol.Place  `json:"place,omitzero"`
	Check   uint32          `json:"check,omitempty"` // zero in the state of an older client
}

// checksum covers what numbers the writes. With a wrong digit there, a node would take a new write for an old one.
func (s *saved) checksum() uint32 {
	return crc32.ChecksumIEEE(fmt.Appendf(nil, "%q %d %d", s.Client, s.Settled, s.Sent))
}

// untold is an Outcome that may not have been reported. If it is neither saved, held nor rejected, it is unknown.
type untold struct {
	Ref       uint64          `json:"ref"`
	Client    string          `json:"client"`
	ID        uint64          `json:"id"`
	Saved     bool            `json:"saved,omitempty"`
	Skipped   bool            `json:"skipped,omitempty"`
	Rejection *protocol.Error `json:"rejection,omitempty"`
	IDs       map[int64]int64 `json:"ids,omitempty"`
	Value     json.RawMessage `json:"value,omitempty"`
}

func (u untold) outcome() Outcome {
	o := Outcome{Ref: u.Ref, Client: u.Client, ID: u.ID, IDs: u.IDs, Value: u.Value}
	if u.Rejection != nil {
		o.Err = failure(u.Rejection)
	} else if u.Skipped {
		o.Err = ErrSkipped
	} else if !u.Saved {
		o.Err = ErrUnknown
	}
	return o
}

// Save returns the client's id, replica, position, and pending and kept writes, for Restore.
func (c *Core) Save() []byte { return c.SaveUntold(nil) }

// SaveUntold is Save for a driver that has yet to report some outcomes. A client that is restored from this state has
// them in its first Effects, so that a crash cannot hide one. Save again once they are reported.
func (c *Core) SaveUntold(outcomes []Outcome) []byte {
	s := c.withoutRows(outcomes)
	for item, data := range c.Confirmed() {
		s.Rows = s.Rows.Append(item.Table, data)
	}
	text, _ := json.Marshal(s) // all its raw JSON was parsed or measured on the way in
	return text
}

// WantSave has the next Effects ask for a save, as when some outcomes have been reported.
func (c *Core) WantSave() { c.driver.out.Save = true }

func (c *Core) withoutRows(outcomes []Outcome) saved {
	s := saved{
		Format: savedFormat, Client: c.client, Position: c.position, SchemaID: c.synced.schema.id, Schema: c.synced.schema.text,
		Claims: c.synced.claims, Settled: c.writes.settled, Sent: max(c.writes.sentEver, c.writes.marked), LastRef: c.writes.lastRef,
		Pending: c.writes.pending, MadeIDs: c.writes.madeIDs, Forgot: c.writes.forgotten, User: c.token.user,
		Kept: c.writes.kept.writes, Marks: c.writes.log.marks.all,
		Line: c.writes.line, Former: c.writes.former, Place: c.driver.link.Place(),
	}
	s.Notice, s.Check = c.notice.untold(), s.checksum()
	for _, o := range outcomes {
		u := untold{Ref: o.Ref, Client: o.Client, ID: o.ID, Saved: o.Err == nil, Skipped: o.Err == ErrSkipped, IDs: o.IDs, Value: o.Value}
		errors.As(o.Err, &u.Rejection)
		s.Untold = append(s.Untold, u)
	}
	if c.synced.replica != nil {
		s.Digest = c.synced.replica.Digest()
	}
	return s
}

// readSaved returns a state in the present format.
func readSaved(state []byte) (s saved, err error) {
	if err = json.Unmarshal(state, &s); err == nil && s.Format == 1 {
		s.Format, err = savedFormat, s.upgrade(state)
	}
	if err != nil {
		return s, fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return s, s.check()
}

func (s *saved) check() error {
	switch {
	case s.Format != savedFormat:
		return fmt.Errorf("the saved state is in format %d, and this release reads up to %d", s.Format, savedFormat)
	case s.Sent < 0 || s.Sent > len(s.Pending) || s.Check != 0 && s.Check != s.checksum(),
		slices.ContainsFunc(s.Kept, func(k keptWrite) bool { return k.Reason == nil }):
		return ErrDamaged
	}
	return nil
}

// Restore returns the client that Save described. Damaged rows cost a resync, and lose no write.
func Restore(config Config, now time.Time, state []byte) (*Core, error) {
	s, err := readSaved(state)
	if err != nil {
		return nil, err
	}
	return restore(config, now, s, func() (*replica.Replica, json.RawMessage) {
		return replica.Load(s.Schema, slices.Values([]protocol.Items{s.Rows}), nil, s.Digest), s.Schema
	})
}

// restore takes the replica and its schema from a function, which gives nil if they are damaged.
func restore(config Config, now time.Time, s saved, rows func() (*replica.Replica, json.RawMessage)) (*Core, error) {
	// An earlier client kept the last user's rows and group under the next one's name, who could then send nothing.
	if owner := userOf(s.Claims); s.User == "" {
		s.User = owner
	} else if owner != "" && !isSavedAs(owner, s.User) && s.Sent == 0 {
		s = saved{User: s.User, Pending: s.Pending, LastRef: s.LastRef}
		rows = func() (*replica.Replica, json.RawMessage) { return nil, nil }
	}
	if isSavedAs(config.User, s.User) {
		s.User = config.User
	}
	unsaved := len(s.Pending) > 0 || slices.ContainsFunc(s.Kept, func(k keptWrite) bool { return k.held() })
	if config.User != "" && s.User != "" && s.User != config.User && unsaved {
		return nil, anothersWrites(s.User)
	}
	c := New(config, now)
	c.token.user = cmp.Or(config.User, s.User)
	if s.User != "" && s.User != c.token.user {
		return c, nil // the rows, the group and the outcomes are the last user's
	}
	for _, u := range s.Untold {
		c.driver.out.Settled = append(c.driver.out.Settled, u.outcome())
	}
	c.notice.reason = s.Notice
	c.driver.link.StartIn(s.Place)
	c.client, c.position, c.synced.claims, c.synced.tracker.since = s.Client, s.Position, s.Claims, s.Position.Step
	c.writes.pending, c.writes.settled, c.writes.lastRef = s.Pending, s.Settled, s.LastRef
	c.writes.ids.followPending(s.Pending, uint64(c.synced.salt))
	c.writes.sentEver, c.writes.restored = s.Sent, len(s.Pending)
	c.writes.forgotten, c.writes.former, c.writes.line, c.writes.at = s.Forgot, s.Former, s.Line, s.Position
	for _, id := range s.MadeIDs {
		c.writes.remember(id)
	}
	c.writes.log.marks.all, c.writes.log.begun = s.Marks, c.writes.span().After
	for _, k := range s.Kept {
		c.writes.kept.add(k)
	}
	for i, w := range s.Pending {
		if _, err := measure(pendingWrite{Ops: w.Ops, Mutator: w.Mutator, Args: w.Args}, maxWriteBytes); err != nil {
			// No node would read it, and its id must be used up: an operation on no table gets it rejected.
			c.writes.pending[i] = pendingWrite{Ref: w.Ref, Ops: []protocol.Op{{}}, Temporary: w.Temporary}
		}
	}
	if restored, text := rows(); restored != nil {
		restored.Salt, restored.Indexed = c.synced.salt, config.Stored
		c.synced.replica, c.synced.schema = restored, schema{s.SchemaID, text}
	}
	c.writes.noteNameless()
	c.writes.replay()
	return c, nil
}
