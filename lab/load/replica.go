package load

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/lab/part"
	"github.com/levada-sync/levada/protocol"
)

// schema is a node's, with what RowID and Content need of each table.
type schema struct {
	*row.Schema
	id       string
	text     json.RawMessage // as the node sent it
	tableIDs []uint64
	columns  []*columns
	first    atomic.Uint64 // the earliest version at which a client had it, or 0
}

// node is what a socket's welcome said.
type node struct {
	epoch  string
	schema *schema
}

// welcomed parses each schema once for the whole crowd.
func (c *crowd) welcomed(w *protocol.Welcome) (*node, error) {
	if known, ok := c.schemas.Load(w.SchemaID); ok {
		return &node{w.Epoch, known.(*schema)}, nil
	}
	parsed, err := row.ParseSchema(w.Schema)
	if err != nil {
		return nil, err
	}
	s := &schema{Schema: parsed, id: w.SchemaID, text: bytes.Clone(w.Schema)}
	for _, t := range parsed.Tables {
		s.tableIDs, s.columns = append(s.tableIDs, part.TableID(t.Name)), append(s.columns, columnsOf(t))
	}
	known, _ := c.schemas.LoadOrStore(w.SchemaID, s)
	return &node{w.Epoch, known.(*schema)}, nil
}

// told takes a schema message.
func (c *crowd) told(n *node, m *protocol.Schema) (*node, error) {
	if n == nil {
		return nil, errors.New("the node sent a schema before its welcome")
	}
	return c.welcomed(&protocol.Welcome{Epoch: n.epoch, SchemaID: m.ID, Schema: m.Schema})
}

// replica is a client's rows without their values. It has no pointer for each row, so the collector passes over it.
type replica struct {
	schema   *schema // nil if the rows cannot be resumed
	position protocol.Position
	rows     map[part.RowID]held
	digest   uint32
	keys     protocol.Items // of the rows, and of some that have left
	deadKeys int
	scratch  row.Row              // for the key of a put
	older    map[part.RowID]older // the rows that have lost a column since they were put

	moves  []byte // for each key that entered or left after the step since: a varint step, and an item
	since  uint64
	stored uint64 // the step of the group's record, or 0
}

// usualItemBytes is the size of an item with a key of one integer.
const usualItemBytes = 8

type held struct {
	term    uint32 // in the digest
	content part.Content
	key     uint32 // where its item starts in keys
}

// older says what a row's content stands for: these columns, as they were at this version.
type older struct {
	columns *columns
	version uint64
}

// change is a row of a patch.
type change struct {
	row     part.RowID
	was     part.Content
	columns *columns // that was stands for; nil if the replica did not hold the row
}

func (r *replica) forget() { *r = replica{position: r.position} }

// apply returns the rows that a commit may have caused: not those that came with a newly opened query.
func (r *replica) apply(p *protocol.Patch, from *node) (changes []change, err error) {
	if err := r.checkStart(p, from); err != nil {
		return nil, err
	}
	r.position = protocol.Position{Epoch: from.epoch, Version: p.Version, Step: p.FromStep + 1}
	if p.Reset {
		*r = replica{
			schema: from.schema, position: r.position, since: r.position.Step,
			rows: make(map[part.RowID]held, p.PutCount), keys: make(protocol.Items, 0, usualItemBytes*p.PutCount),
		}
	}
	var emptied map[part.RowID]change
	if r.schema.id != from.schema.id {
		emptied = r.migrate(from.schema, p.FromVersion)
	}
	for table, key := range p.Deletes.All() {
		if table == row.LedgerTable || int(table) >= len(r.schema.Tables) {
			return nil, fmt.Errorf("it deletes from table %d", table)
		}
		changes = r.delete(table, key, changes)
	}
	opens := p.First || p.Claims
	for _, q := range p.Queries {
		opens = opens || q.State == protocol.Complete
	}
	for table, data := range p.Puts.All() {
		cells, ok := row.Row(data).Count()
		if !ok || table == row.LedgerTable || int(table) >= len(r.schema.Tables) ||
			cells != len(r.schema.Tables[table].Columns) {
			return nil, fmt.Errorf("it puts a malformed row in table %d", table)
		}
		c := r.put(table, data)
		if was, had := emptied[c.row]; had && was.was == r.rows[c.row].content {
			continue
		} else if had {
			c = was
		}
		if c.columns != nil || !opens {
			changes = append(changes, c)
		}
	}
	if r.digest != p.Digest {
		return nil, fmt.Errorf("the digest at version %d, step %d is wrong", p.Version, r.position.Step)
	}
	r.tidy()
	return changes, nil
}

func (r *replica) checkStart(p *protocol.Patch, from *node) error {
	switch at := r.position; {
	case p.FromVersion != at.Version || p.FromStep != at.Step:
		return fmt.Errorf("it starts from version %d, step %d, and the replica is at %+v", p.FromVersion, p.FromStep,
			at)
	case from.epoch == at.Epoch && p.Version < at.Version:
		return fmt.Errorf("it goes back from version %d to %d", at.Version, p.Version)
	case !p.Reset && (r.schema == nil || from.epoch != at.Epoch):
		return errors.New("it keeps rows that were not offered, or of another epoch")
	}
	return nil
}

// migrate empties the tables that another schema has changed, and returns what their rows were.
func (r *replica) migrate(to *schema, version uint64) map[part.RowID]change {
	emptied := map[part.RowID]change{}
	if r.older == nil {
		r.older = map[part.RowID]older{}
	}
	for id, h := range r.rows {
		table, _, _ := firstItem(r.keys[h.key:])
		if int(table) >= len(to.Tables) || to.Tables[table].Hidden ||
			to.Tables[table].Revision != r.schema.Tables[table].Revision {
			emptied[id], r.digest, r.deadKeys = r.replace(id, table, h), r.digest-h.term, r.deadKeys+1
			delete(r.rows, id)
		} else if had := r.schema.columns[table]; r.older[id].columns == nil && !had.equal(to.columns[table]) {
			r.older[id] = older{had, version}
		}
	}
	r.schema, r.moves, r.since = to, nil, r.position.Step
	return emptied
}

// replace returns the change of a held row that is about to be put again or deleted.
func (r *replica) replace(id part.RowID, table uint32, h held) change {
	c := change{id, h.content, cmp.Or(r.older[id].columns, r.schema.columns[table])}
	delete(r.older, id)
	return c
}

func (r *replica) delete(table uint32, key []byte, changes []change) []change {
	id := part.NewRowID(r.schema.tableIDs[table], key)
	old, had := r.rows[id]
	if !had {
		return changes
	}
	changes = append(changes, r.replace(id, table, old))
	delete(r.rows, id)
	r.digest -= old.term
	r.deadKeys++
	r.moved(table, key)
	return changes
}

func (r *replica) put(table uint32, data row.Row) change {
	key := r.schema.Tables[table].AppendKey(r.scratch[:0], data)
	r.scratch = key
	id := part.NewRowID(r.schema.tableIDs[table], key)
	old, had := r.rows[id]
	c := change{row: id}
	if had {
		c = r.replace(id, table, old)
	} else {
		old = held{key: uint32(len(r.keys))}
		r.keys = r.keys.Append(table, key)
		r.moved(table, key)
	}
	now := held{term: protocol.Hash(table, data), content: r.schema.columns[table].content(data), key: old.key}
	r.rows[id] = now
	r.digest += now.term - old.term
	return c
}

func (r *replica) moved(table uint32, key []byte) {
	if r.position.Step > r.since {
		r.moves = protocol.Items(binary.AppendUvarint(r.moves, r.position.Step)).Append(table, key)
	}
}

// firstItem splits well-formed items.
func firstItem(items []byte) (table uint32, key, rest []byte) {
	id, n := binary.Uvarint(items)
	length, m := binary.Uvarint(items[n:])
	return uint32(id), items[n+m:][:length], items[n+m+int(length):]
}

// tidy bounds the memory of rows that have left.
func (r *replica) tidy() {
	if len(r.moves) > 4096+4*len(r.keys) {
		r.moves, r.since = nil, r.position.Step
	}
	if r.deadKeys <= 64+len(r.rows) {
		return
	}
	var keys protocol.Items
	for id, h := range r.rows {
		table, key, _ := firstItem(r.keys[h.key:])
		h.key, keys = uint32(len(keys)), keys.Append(table, key)
		r.rows[id] = h
	}
	r.keys, r.deadKeys = keys, 0
}

// recorded takes the news that the group's record is durable up to a step.
func (r *replica) recorded(step uint64) {
	if step < r.since || step > r.position.Step {
		return
	}
	r.stored, r.since = step, step
	for len(r.moves) > 0 {
		at, n := binary.Uvarint(r.moves)
		if at > step {
			return
		}
		_, _, r.moves = firstItem(r.moves[n:])
	}
	r.moves = nil
}

func (r *replica) allKeys() (keys protocol.Items, digest uint32) {
	for _, h := range r.rows {
		table, key, _ := firstItem(r.keys[h.key:])
		keys, digest = keys.Append(table, key), digest+protocol.Hash(table, key)
	}
	return keys, digest
}

// offer returns the held of a hello.
func (r *replica) offer() *protocol.Held {
	if r.schema == nil {
		return nil
	}
	keys, digest := r.allKeys()
	if r.stored != r.since {
		return &protocol.Held{Digest: digest, All: true, Gained: keys}
	}
	offer, listed := &protocol.Held{Digest: digest}, map[part.RowID]bool{}
	for rest := r.moves; len(rest) > 0; {
		_, n := binary.Uvarint(rest)
		table, key, after := firstItem(rest[n:])
		id := part.NewRowID(r.schema.tableIDs[table], key)
		if _, has := r.rows[id]; has && !listed[id] {
			offer.Gained = offer.Gained.Append(table, key)
		} else if !listed[id] {
			offer.Lost = offer.Lost.Append(table, key)
		}
		rest, listed[id] = after, true
	}
	return offer
}
