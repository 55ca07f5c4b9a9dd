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
	protocol.Welcome // without its schema
	schema           *schema
}

// welcomed parses each schema once for the whole crowd.
func (c *crowd) welcomed(w *protocol.Welcome) (*node, error) {
	n := &node{Welcome: *w}
	n.Schema = nil
	if known, ok := c.schemas.Load(w.SchemaID); ok {
		n.schema = known.(*schema)
		return n, nil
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
	n.schema = known.(*schema)
	return n, nil
}

// told takes a schema message.
func (c *crowd) told(n *node, m *protocol.Schema) (*node, error) {
	if n == nil {
		return nil, errors.New("the node sent a schema before its welcome")
	}
	next := n.Welcome
	next.SchemaID, next.Schema = m.ID, m.Schema
	return c.welcomed(&next)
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
	fingerprint uint64
	term        uint32 // in the digest
	content     part.Content
	key         uint32 // where its item starts in keys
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
	r.position = from.After(p)
	if p.Reset {
		*r = replica{
			schema: from.schema, position: r.position, since: r.position.Step,
			rows: make(map[part.RowID]held, p.PutCount), keys: make(protocol.Items, 0, usualItemBytes*p.PutCount),
		}
	}
	var emptied map[part.RowID]change
	if p.ByContent && r.schema.id != from.schema.id {
		emptied = r.carryOver(p, from.schema)
	} else if r.schema.id != from.schema.id {
		emptied = r.migrate(from.schema, p.FromVersion)
	} else if p.ByContent {
		changes = r.deleteUnkept(p)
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
		if !r.fits(table, data) {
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

func (r *replica) fits(table uint32, data row.Row) bool {
	cells, ok := data.Count()
	return ok && table != row.LedgerTable && int(table) < len(r.schema.Tables) &&
		cells == len(r.schema.Tables[table].Columns)
}

func (r *replica) checkStart(p *protocol.Patch, from *node) error {
	if !p.Reset && r.schema == nil {
		return errors.New("it keeps rows that were not offered")
	}
	return from.Allows(r.position, p)
}

// deleteUnkept deletes the rows that a patch by content neither keeps nor puts again.
func (r *replica) deleteUnkept(p *protocol.Patch) (changes []change) {
	content, _ := r.content().Index()
	replaced := map[part.RowID]bool{}
	for table, data := range p.Puts.All() {
		if r.fits(table, data) {
			replaced[part.NewRowID(r.schema.tableIDs[table], r.schema.Tables[table].AppendKey(nil, data))] = true
		}
	}
	for id, h := range r.rows {
		if !p.Keeps(content, h.fingerprint) && !replaced[id] {
			table, key, _ := firstItem(r.keys[h.key:])
			changes = r.delete(table, key, changes)
		}
	}
	return changes
}

// carryOver takes the rows that a patch by content keeps to another schema, and returns what the others were.
func (r *replica) carryOver(p *protocol.Patch, to *schema) map[part.RowID]change {
	content, _ := r.content().Index()
	return r.adopt(to, p.FromVersion, func(table uint32, h held) *row.Table {
		if !p.Keeps(content, h.fingerprint) {
			return nil
		}
		return to.Table(r.schema.Tables[table].Name)
	})
}

// migrate empties the tables that another schema has changed, and returns what their rows were.
func (r *replica) migrate(to *schema, version uint64) map[part.RowID]change {
	return r.adopt(to, version, func(table uint32, _ held) *row.Table {
		if int(table) >= len(to.Tables) || to.Tables[table].Hidden ||
			to.Tables[table].Revision != r.schema.Tables[table].Revision {
			return nil
		}
		return to.Tables[table]
	})
}

// adopt moves each row to the table of another schema that heir gives, and returns what the rows were that have none.
func (r *replica) adopt(to *schema, version uint64, heir func(uint32, held) *row.Table) map[part.RowID]change {
	emptied := map[part.RowID]change{}
	if r.older == nil {
		r.older = map[part.RowID]older{}
	}
	for id, h := range r.rows {
		table, key, _ := firstItem(r.keys[h.key:])
		t := heir(table, h)
		if t == nil {
			emptied[id], r.digest, r.deadKeys = r.replace(id, table, h), r.digest-h.term, r.deadKeys+1
			delete(r.rows, id)
			continue
		}
		if had := r.schema.columns[table]; r.older[id].columns == nil && !had.equal(to.columns[t.ID]) {
			r.older[id] = older{had, version}
		}
		if t.ID != table { // a new epoch numbers the tables afresh
			term := rehash(h.term, table, t.ID)
			r.digest, h.term, h.key = r.digest-h.term+term, term, uint32(len(r.keys))
			r.keys, r.rows[id], r.deadKeys = r.keys.Append(t.ID, key), h, r.deadKeys+1
		}
	}
	r.schema, r.moves, r.since = to, nil, r.position.Step
	return emptied
}

// rehash returns the protocol.Hash that a row has in another table, without the row. It undoes the hash's finalizer.
func rehash(term, from, to uint32) uint32 {
	h := (term ^ term>>16) * 0x7ed1b41d
	h = (h ^ h>>13 ^ h>>26) * 0xa5cb9243
	const tableFactorInverse = 0x0e8b2f51
	// The CRC of no bytes is 0, so this table id stands in for the row's CRC too.
	return protocol.Hash(((h^h>>16)*tableFactorInverse)-from+to, nil)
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
	now := held{
		fingerprint: protocol.Fingerprint(r.schema.Tables[table].Name, data), term: protocol.Hash(table, data),
		content: r.schema.columns[table].content(data), key: old.key,
	}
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

func (r *replica) content() protocol.Content {
	fingerprints := make([]uint64, 0, len(r.rows))
	for _, h := range r.rows {
		fingerprints = append(fingerprints, h.fingerprint)
	}
	return protocol.NewContent(fingerprints)
}

// offer describes the replica for a hello, in the shorter of two ways, as the real clients do.
func (r *replica) offer() (*protocol.Held, protocol.Content) {
	if r.schema == nil {
		return nil, nil
	}
	if r.stored == r.since {
		if held := r.held(); len(held.Gained)+len(held.Lost) <= protocol.ContentSize(len(r.rows)) {
			return held, nil
		}
	}
	return nil, r.content()
}

func (r *replica) held() *protocol.Held {
	offer, listed := new(protocol.Held), map[part.RowID]bool{}
	for _, h := range r.rows {
		table, key, _ := firstItem(r.keys[h.key:])
		offer.Digest += protocol.Hash(table, key)
	}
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
