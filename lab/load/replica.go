package load

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/lab/measure"
	"github.com/levada-sync/levada/lab/part"
	"github.com/levada-sync/levada/protocol"
)

// schema is a node's, with what RowID and Content need of each table.
type schema struct {
	*row.Schema
	id       string
	text     json.RawMessage // as the node sent it
	queried  []*row.Table    // the app's tables as queries name them, without the column that tells pieces apart
	tableIDs []uint64
	salts    []uint64 // by table; random, so that equal bytes in another table or schema have another identity
	columns  []*columns
	first    atomic.Uint64 // the earliest version at which a client had it, or 0
}

// name is how the lab knows a row, or a piece of one, that a replica holds.
type name struct {
	row     part.RowID // in Postgres, which has no pieces
	columns *columns   // that it has
}

// nameOf takes the key of a row or a piece. The key of a piece ends with a cell of one byte, which is its column family.
func (s *schema) nameOf(table uint32, key []byte) name {
	all := s.columns[table]
	if n := len(key) - 2; all.pieces != nil && n > 0 && all.pieces[row.Families(key[n+1])] != nil {
		return name{part.NewRowID(s.tableIDs[table], key[:n]), all.pieces[row.Families(key[n+1])]}
	}
	return name{part.NewRowID(s.tableIDs[table], key), all}
}

// named is nameOf for a row that is held. It spares a whole row the hashing of its key.
func (s *schema) named(ref rowRef) name {
	h := ref.row()
	if all := s.columns[h.table]; all.pieces == nil {
		return name{h.id, all}
	}
	return s.nameOf(h.table, ref.key())
}

// node is what a socket's welcome said.
type node struct {
	protocol.Welcome // without its schema
	welcomed         measure.Time
	schema           *schema
}

// welcomed parses each schema once for the whole crowd.
func (c *crowd) welcomed(w *protocol.Welcome) (*node, error) {
	n := &node{Welcome: *w, welcomed: c.clock.Now()}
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
		s.salts = append(s.salts, rand.Uint64())
	}
	for _, t := range parsed.Tables[row.AggregateTable+1:] {
		s.queried = append(s.queried, t.Whole())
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

// replica is a client's rows, of which only the long ones keep their values. It holds each of them in heldRows until it forgets them.
type replica struct {
	schema   *schema // nil if the rows cannot be resumed
	position protocol.Position
	rows     rowSet
	digest   uint32
	scratch  row.Row              // for the key of a put
	older    map[part.RowID]older // the rows that have lost a column since they were put
	salted   *saltedRows          // set while a full client's patch is applied

	moves  []byte // for each key that entered or left after the step since: a varint step, and an item
	since  uint64
	stored uint64 // the step of the group's record, or 0
}

// usualItemBytes is the size of an item with a key of one integer.
const usualItemBytes = 8

// older says what a row's content stands for: these columns, as they were at this version.
type older struct {
	columns *columns
	version uint64

	// A resume by content keeps a row for its bytes, and so can give a name to a cell that had none, or another one.
	// keptAs is the columns of the latest resume that did, or nil, and keptAt is the version that it led to.
	keptAs *columns
	keptAt uint64
}

// change is a row of a patch.
type change struct {
	row     part.RowID
	was     part.Content
	columns *columns // that was stands for; nil if the replica did not hold the row
	older   bool     // those are the columns of an earlier schema
}

func (r *replica) forget() {
	for ref := range r.rows.all() {
		ref.release()
	}
	*r = replica{position: r.position, salted: r.salted}
}

// apply returns the rows that a commit may have caused: not those that came with a newly opened query.
func (r *replica) apply(p *protocol.Patch, from *node) (changes []change, err error) {
	if err := r.checkStart(p, from); err != nil {
		return nil, err
	}
	if err := p.Expand(r.editable); err != nil {
		return nil, err
	}
	r.position = from.After(p)
	if p.Reset {
		r.forget()
		r.schema, r.since, r.rows = from.schema, r.position.Step, newRowSet(p.PutCount)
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
		if int(table) >= len(r.schema.Tables) {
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
		c, held := r.put(table, data)
		if was, had := emptied[held]; had && was.was == r.rows.get(held).row().content {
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

// editable returns the row with a key, if the replica holds that and a patch may edit it.
func (r *replica) editable(table uint32, key []byte) []byte {
	if r.schema != nil && int(table) < len(r.schema.Tables) {
		if ref := r.rows.get(part.NewRowID(r.schema.tableIDs[table], key)); ref != 0 {
			return ref.cells()
		}
	}
	return nil
}

func (r *replica) fits(table uint32, data row.Row) bool {
	cells, ok := data.Count()
	return ok && int(table) < len(r.schema.Tables) &&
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
	keeps := r.keptBy(p)
	replaced := map[part.RowID]bool{}
	for table, data := range p.Puts.All() {
		if r.fits(table, data) {
			replaced[part.NewRowID(r.schema.tableIDs[table], r.schema.Tables[table].AppendKey(nil, data))] = true
		}
	}
	for _, ref := range slices.Collect(r.rows.all()) {
		if h := ref.row(); !keeps(h) && !replaced[h.id] {
			changes = r.delete(h.table, ref.key(), changes)
		}
	}
	return changes
}

// carryOver takes the rows that a patch by content keeps to another schema, and returns what the others were.
func (r *replica) carryOver(p *protocol.Patch, to *schema) map[part.RowID]change {
	keeps := r.keptBy(p)
	emptied := r.adopt(to, p.FromVersion, func(h *heldRow) *row.Table {
		if !keeps(h) {
			return nil
		} else if h.table == row.AggregateTable {
			return to.Tables[h.table]
		}
		return to.Table(r.schema.Tables[h.table].Name)
	})
	for id, old := range r.older {
		now := to.named(r.rows.get(id)).columns
		for place := range now.names {
			if now.namesMoreThan(old.columns, place) && now.namesMoreThan(cmp.Or(old.keptAs, old.columns), place) {
				old.keptAs, old.keptAt = now, p.Version
				r.older[id] = old
			}
		}
	}
	return emptied
}

// migrate empties the tables that another schema has changed, and returns what their rows were.
func (r *replica) migrate(to *schema, version uint64) map[part.RowID]change {
	return r.adopt(to, version, func(h *heldRow) *row.Table {
		if int(h.table) >= len(to.Tables) || to.Tables[h.table].Hidden ||
			to.Tables[h.table].Revision != r.schema.Tables[h.table].Revision {
			return nil
		}
		return to.Tables[h.table]
	})
}

// adopt moves each row to the table of another schema that heir gives, and returns what the rows were that have none.
func (r *replica) adopt(to *schema, version uint64, heir func(*heldRow) *row.Table) map[part.RowID]change {
	emptied := map[part.RowID]change{}
	if r.older == nil {
		r.older = map[part.RowID]older{}
	}
	for _, ref := range slices.Collect(r.rows.all()) {
		h := ref.row()
		t := heir(h)
		if t == nil {
			id := h.id
			emptied[id] = r.retire(r.rows.remove(id))
			continue
		}
		had := r.schema.named(ref).columns
		if r.older[h.id].columns == nil && !had.equal(to.nameOf(t.ID, ref.key()).columns) {
			r.older[h.id] = older{columns: had, version: version}
		}
		if t.ID != h.table { // a new epoch numbers the tables afresh
			moved := heldRow{
				id: h.id, fingerprint: h.fingerprint, term: rehash(h.term, h.table, t.ID), content: h.content,
				byPlace: h.byPlace, table: t.ID,
			}
			key := ref.key()
			r.digest += moved.term - h.term
			r.rows.put(holdRow(h.identity+to.salts[t.ID], ref.cells(), func() (heldRow, []byte) { return moved, key })).release()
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

// retire accounts for a row that has just been taken out of r.rows, releases it, and returns its change.
func (r *replica) retire(ref rowRef) change {
	defer ref.release()
	h := ref.row()
	former, named := r.older[h.id].columns, r.schema.named(ref)
	c := change{row: named.row, was: h.content, columns: cmp.Or(former, named.columns), older: former != nil}
	delete(r.older, h.id)
	r.digest -= h.term
	return c
}

func (r *replica) delete(table uint32, key []byte, changes []change) []change {
	old := r.rows.remove(part.NewRowID(r.schema.tableIDs[table], key))
	if old == 0 {
		return changes
	}
	r.moved(table, key)
	return append(changes, r.retire(old))
}

// put returns the change, and the id under which the replica holds the row.
func (r *replica) put(table uint32, data row.Row) (change, part.RowID) {
	ref := holdRow(xxhash.Sum64(data)^r.schema.salts[table], data, func() (heldRow, []byte) {
		t := r.schema.Tables[table]
		r.scratch = t.AppendKey(r.scratch[:0], data)
		content, byPlace := r.schema.nameOf(table, r.scratch).columns.content(data)
		return heldRow{
			id: part.NewRowID(r.schema.tableIDs[table], r.scratch), fingerprint: protocol.Fingerprint(t.Name, data),
			term: protocol.Hash(table, data), content: content, byPlace: byPlace, table: table,
		}, r.scratch
	})
	if r.salted != nil {
		r.salted.note(r, ref.row().fingerprint, r.schema.Tables[table].Name, data)
	}
	r.digest += ref.row().term
	if old := r.rows.put(ref); old != 0 {
		return r.retire(old), ref.row().id
	}
	r.moved(table, ref.key())
	return change{row: r.schema.named(ref).row}, ref.row().id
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

// tidy bounds the memory of the moves. A replica that has dropped them offers its content instead.
func (r *replica) tidy() {
	if len(r.moves) > 4096+4*usualItemBytes*r.rows.len {
		r.moves, r.since = nil, r.position.Step
	}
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

func (r *replica) content(brief bool) protocol.Content {
	return protocol.NewContent(r.fingerprints(), brief)
}

func (r *replica) fingerprints() []uint64 {
	fingerprints := make([]uint64, 0, r.rows.len)
	for ref := range r.rows.all() {
		fingerprints = append(fingerprints, ref.row().fingerprint)
	}
	return fingerprints
}

// hasRecord reports whether the replica can be described by how it differs from a stored record.
func (r *replica) hasRecord() bool { return r.schema != nil && r.stored == r.since }

// offer describes the replica for a hello, in the shorter of two ways, as the real clients do. With byRecord, it goes by
// the record whenever there is one.
func (r *replica) offer(byRecord, brief bool) (*protocol.Held, protocol.Content) {
	if r.schema == nil {
		return nil, nil
	}
	if r.hasRecord() {
		if held := r.held(); byRecord || len(held.Gained)+len(held.Lost) <= protocol.ContentSize(r.rows.len, brief) {
			return held, nil
		}
	}
	return nil, r.content(brief)
}

func (r *replica) held() *protocol.Held {
	offer, listed := new(protocol.Held), map[part.RowID]bool{}
	for ref := range r.rows.all() {
		offer.Digest += protocol.Hash(ref.row().table, ref.key())
	}
	for rest := r.moves; len(rest) > 0; {
		_, n := binary.Uvarint(rest)
		table, key, after := firstItem(rest[n:])
		id := part.NewRowID(r.schema.tableIDs[table], key)
		if r.rows.get(id) != 0 && !listed[id] {
			offer.Gained = offer.Gained.Append(table, key)
		} else if !listed[id] {
			offer.Lost = offer.Lost.Append(table, key)
		}
		rest, listed[id] = after, true
	}
	return offer
}
