package core

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/levada-sync/levada/client/replica"
	"github.com/levada-sync/levada/internal/sys/invariants"
	"github.com/levada-sync/levada/protocol"
)

// The saved state can also be stored in parts, so that a save costs as much as has changed. The entries are what cannot be
// fetched again: each item of its lists, and a head with the rest. The rows are the replica, and any damage there costs a resync.

// ErrDamaged is wrapped by the error for a saved state of which more than the replica is unreadable.
var ErrDamaged = errors.New("the saved state is damaged; remove it to start as a new group")

// Entry is one part of the saved state, apart from the replica. A store keeps it by its list and its slot.
type Entry struct {
	List string
	Slot int64
	Text []byte // in a Delta, nil removes the entry
}

// StoredRow is one row of the replica. A store keeps it by its table and its key.
type StoredRow struct {
	Table uint32
	Key   string
	Data  protocol.Items // has one; nil removes the row
}

// Delta is what has changed since the last. A store applies all of it or none.
type Delta struct {
	Entries []Entry
	NewRows bool   // every stored row is removed first
	Schema  []byte // if set, replaces the stored one
	Rows    []StoredRow
}

// HasWrites reports whether the delta adds, revises or removes a pending or a kept write.
func (d *Delta) HasWrites() bool {
	return slices.ContainsFunc(d.Entries, func(e Entry) bool { return e.List == pendingList || e.List == keptWritesList })
}

// Parts is what a store has.
type Parts struct {
	Entries []Entry // each list in the order of its slots
	// Replica returns the stored schema and the rows' Data, of which any number may be joined. Some may be lost to damage.
	Replica func() (schema []byte, rows iter.Seq[protocol.Items])
}

// The lists of entries.
const (
	headList       = "head"
	sumList        = "sum"
	pendingList    = "pending"
	keptWritesList = "kept"
	untoldList     = "untold"
	idList         = "ids"
	queryList      = "queries"
	marksList      = "marks"
)

// head is the saved state without its lists, its schema and its rows.
type head struct {
	saved
	SchemaHash uint64         `json:"schema_hash"`
	Sizes      map[uint32]int `json:"sizes,omitempty"`
	Record     *record        `json:"record,omitempty"`
}

// record is a tracker, which lets the next run resume by keys. By content, that takes 4 bytes and a hash for each row.
type record struct {
	Since uint64         `json:"since"`
	Moved protocol.Items `json:"moved,omitempty"`
}

// record returns nil if there is none, or if it would make each save long.
func (t *tracker) record() *record {
	const mostMoved = 128
	if !t.recorded || len(t.moved) > mostMoved {
		return nil
	}
	r := &record{Since: t.since}
	for _, item := range slices.SortedFunc(maps.Keys(t.moved), replica.Item.Compare) {
		r.Moved = r.Moved.Append(item.Table, []byte(item.Key))
	}
	return r
}

// tracker takes each key as moved at the latest step that it can have.
func (r *record) tracker(step uint64) tracker {
	t := tracker{since: r.Since, recorded: true, moved: map[replica.Item]uint64{}}
	for table, key := range r.Moved.All() {
		t.moved[replica.Item{Table: table, Key: string(key)}] = step
	}
	return t
}

// stored is what a Core knows of its store, as of the last Delta.
type stored struct {
	head    storedList[bool]
	pending storedList[uint64]
	kept    storedList[uint64]
	untold  storedList[uint64]
	ids     storedList[madeID]
	queries storedList[uint64]    // are not in the sum, since damage to them loses nothing
	marks   storedList[markedRow] // nor are these, which an earlier release passes over

	replica    *replica.Replica        // whose rows it has; nil if they are unknown
	edited     map[replica.Item][]byte // in that replica since then
	schemaHash uint64
}

// storedList has the entries of a list whose items are told apart by a K.
type storedList[K comparable] struct {
	slots []slot[K]
	sum   uint64 // of their hashes
}

type slot[K comparable] struct {
	item   K
	number int64
	hash   uint64
}

func (e Entry) hash() uint64 {
	return xxhash.Sum64(e.Text) + xxhash.Sum64String(e.List)*uint64(2*e.Slot+1)
}

// checkedItems is how many at each end of a list the invariants compare with what is stored.
const checkedItems = 8

// update adds to a delta what makes a stored list like another, of which so many leading items are known to be unchanged.
// The delta is short if items have only been removed, revised or appended.
func update[T any, K comparable](d *Delta, name string, l *storedList[K], items []T, unchanged int, identify func(*T) K) {
	rest, next := l.slots, int64(0)
	if l.slots = rest[:0]; len(rest) > 0 {
		next = rest[len(rest)-1].number + 1
	}
	remove := func(s slot[K]) { d.Entries, l.sum = append(d.Entries, Entry{name, s.number, nil}), l.sum-s.hash }
	for i := range items {
		s := slot[K]{item: identify(&items[i]), number: next}
		for ; len(rest) > 0 && rest[0].item != s.item; rest = rest[1:] {
			remove(rest[0])
		}
		known := len(rest) > 0
		if known {
			s, rest = rest[0], rest[1:]
		} else {
			next++
		}
		// Only the ends of a long list are checked, or else a test with a full queue would take quadratic time.
		trusted, checked := known && i < unchanged, invariants.Enabled && min(i, len(items)-i) < checkedItems
		if !trusted || checked {
			text, _ := json.Marshal(&items[i]) // all its raw JSON was parsed or measured on the way in
			if e := (Entry{name, s.number, text}); e.hash() != s.hash {
				if trusted {
					panic("an item of the stored list " + name + " has changed without a mark")
				}
				d.Entries, l.sum, s.hash = append(d.Entries, e), l.sum+e.hash()-s.hash, e.hash()
			}
		}
		l.slots = append(l.slots, s)
	}
	for _, s := range rest {
		remove(s)
	}
}

// read returns the items of a stored list.
func read[T any, K comparable](entries []Entry, name string, l *storedList[K], identify func(*T) K) (items []T) {
	for _, e := range entries {
		var item T
		if e.List == name && json.Unmarshal(e.Text, &item) == nil { // the sum tells if one is lost
			l.slots, l.sum = append(l.slots, slot[K]{identify(&item), e.Slot, e.hash()}), l.sum+e.hash()
			items = append(items, item)
		}
	}
	return items
}

func onlyHead(*head) bool                 { return true }
func refOfPending(w *pendingWrite) uint64 { return w.Ref }
func refOfKept(k *keptWrite) uint64       { return k.Write.Ref }
func refOfUntold(u *untold) uint64        { return u.Ref }
func wholeID(id *madeID) madeID           { return *id }

func (st *stored) sum() Entry {
	return Entry{sumList, 0, binary.BigEndian.AppendUint64(nil, st.head.sum+st.pending.sum+st.kept.sum+st.untold.sum+st.ids.sum)}
}

// AreWhole reports whether a store's entries agree with their sum, as RestoreParts needs.
func AreWhole(entries []Entry) bool {
	var st stored
	var sum []byte
	for _, e := range entries {
		switch e.List {
		case sumList:
			sum = e.Text
		case headList, pendingList, keptWritesList, untoldList, idList:
			st.head.sum += e.hash()
		}
	}
	return bytes.Equal(sum, st.sum().Text)
}

// Delta is SaveUntold for a store of parts, which must be empty or the one that this Core was restored from.
func (c *Core) Delta(outcomes []Outcome) (d Delta) {
	if c.stored == nil {
		c.stored = new(stored)
	}
	st, s := c.stored, c.withoutRows(outcomes)
	st.updateRows(&d, &c.synced)
	update(&d, pendingList, &st.pending, s.Pending, c.writes.unrevised, refOfPending)
	unrevised := len(s.Kept)
	if c.writes.kept.revised {
		unrevised = 0
	}
	update(&d, keptWritesList, &st.kept, s.Kept, unrevised, refOfKept)
	update(&d, untoldList, &st.untold, s.Untold, len(s.Untold), refOfUntold)
	update(&d, idList, &st.ids, s.MadeIDs, len(s.MadeIDs), wholeID)
	open := c.queries.toStore()
	update(&d, queryList, &st.queries, open, len(open), hashOfAsked)
	if unrevised = len(s.Marks); c.writes.log.marks.revised {
		unrevised = 0
	}
	update(&d, marksList, &st.marks, s.Marks, unrevised, markedRowOf)
	c.writes.unrevised, c.writes.kept.revised, c.writes.log.marks.revised = len(s.Pending), false, false
	s.Pending, s.Kept, s.Untold, s.MadeIDs, s.Marks, s.Schema = nil, nil, nil, nil, nil, nil
	h := head{saved: s, SchemaHash: st.schemaHash}
	if st.replica != nil {
		h.Sizes, h.Record = st.replica.Sizes(), c.synced.tracker.record()
	}
	update(&d, headList, &st.head, []head{h}, 0, onlyHead)
	if len(d.Entries) > 0 {
		d.Entries = append(d.Entries, st.sum())
	}
	return d
}

// revise is the only way to change a pending write, since the next Delta looks only at those from its place on.
func (ws *writes) revise(place int) *pendingWrite {
	ws.unrevised = min(ws.unrevised, place)
	return &ws.pending[place]
}

// follow starts to note the changes of a replica whose rows are stored.
func (st *stored) follow(rows *replica.Replica) {
	if st.replica, st.edited = rows, nil; rows != nil {
		rows.Confirm = func(item replica.Item, data []byte) {
			if st.edited == nil {
				st.edited = map[replica.Item][]byte{}
			}
			st.edited[item] = data
		}
	}
}

func (st *stored) updateRows(d *Delta, synced *syncedRows) {
	if d.NewRows = st.replica == nil || synced.replica == nil; synced.replica == nil {
		st.follow(nil)
		return
	}
	if hash := xxhash.Sum64(synced.schema.text); st.replica != synced.replica && (d.NewRows || hash != st.schemaHash) {
		d.Schema, st.schemaHash = synced.schema.text, hash
	}
	changed := st.edited
	if st.replica != synced.replica {
		changed = replica.Difference(st.replica, synced.replica, slices.Collect(maps.Keys(st.edited)))
	}
	for _, item := range slices.SortedFunc(maps.Keys(changed), replica.Item.Compare) {
		stored := StoredRow{Table: item.Table, Key: item.Key}
		if data := changed[item]; data != nil {
			stored.Data = stored.Data.Append(item.Table, data)
		}
		d.Rows = append(d.Rows, stored)
	}
	st.follow(synced.replica)
}

// RestoreParts is Restore for a store of parts, which may be empty.
func RestoreParts(config Config, now time.Time, parts Parts) (*Core, error) {
	if len(parts.Entries) == 0 {
		return New(config, now), nil
	}
	st := new(stored)
	heads := read(parts.Entries, headList, &st.head, onlyHead)
	if len(heads) != 1 {
		return nil, ErrDamaged
	}
	s := heads[0].saved
	s.Pending = read(parts.Entries, pendingList, &st.pending, refOfPending)
	s.Kept = read(parts.Entries, keptWritesList, &st.kept, refOfKept)
	s.Untold = read(parts.Entries, untoldList, &st.untold, refOfUntold)
	s.MadeIDs = read(parts.Entries, idList, &st.ids, wholeID)
	s.Marks = read(parts.Entries, marksList, &st.marks, markedRowOf)
	if sum := st.sum().hash(); s.Format <= savedFormat && !slices.ContainsFunc(parts.Entries, func(e Entry) bool { return e.hash() == sum }) {
		return nil, fmt.Errorf("%w: its checksum is wrong", ErrDamaged)
	}
	if err := s.check(); err != nil {
		return nil, err
	}
	c, err := restore(config, now, s, func() (*replica.Replica, json.RawMessage) {
		schema, rows := parts.Replica()
		if xxhash.Sum64(schema) != heads[0].SchemaHash {
			return nil, nil
		}
		return replica.Load(schema, rows, heads[0].Sizes, s.Digest), schema
	})
	if err != nil {
		return nil, err
	}
	c.stored, st.schemaHash = st, heads[0].SchemaHash
	if open := read(parts.Entries, queryList, &st.queries, hashOfAsked); c.synced.replica != nil {
		c.queries.inherit(open)
	}
	if r := heads[0].Record; r != nil && c.synced.replica != nil {
		c.synced.tracker = r.tracker(c.position.Step)
	}
	st.follow(c.synced.replica)
	return c, nil
}
