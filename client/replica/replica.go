// Package replica owns a client's rows: those that patches confirmed, with pending writes laid on top, and the
// answers that queries give on them.
//
// A Replica belongs to one goroutine at a time. The Rows that it returns never change, and any goroutine may read them.
package replica

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/protocol"
)

// Replica holds rows as they are shown. An undo list leads back from there to the confirmed rows.
type Replica struct {
	// Salt keys the fingerprints. It must not change between a content and the patch that answers it.
	Salt protocol.Salt
	// CompleteQueries returns the open queries that a node has answered.
	CompleteQueries func() []*Query
	// Indexed has large tables sorted for each shape of query. That repays a replica which lasts, but not one that is read once,
	// and takes memory. See journal/2961.
	Indexed bool
	// Confirm, if set, is told of each row that a patch has changed. Its data is nil if it has left.
	Confirm func(item Item, data []byte)
	// Toll, if set, has answers paid for while they are made.
	Toll Toll

	schema   *row.Schema // as patches have it
	whole    *row.Schema // as queries and writes name it, which differs for the tables that have column families
	tables   []table     // by table id
	digest   uint32      // of the rows as shown
	undo     []edit
	absent   absences
	unknowns unknowns
	touched  touches
	meter    meter
	lists    query.Lists
	searched map[aggregateOf]bool // whether a subquery has a row, by its join; any change unsets it
	changes  int                  // so far
	written  map[Item]bool        // the rows that pending writes name
	Pending  *Span                // the writes that are laid, or nil; new rows of answers keep it

	confirmedDigest uint32 // of the rows without the pending writes
	// confirmed, if set, is a replica of the rows without the pending writes. Any change unsets it.
	confirmed *Replica
	overlays  overlays            // from which that is made
	beneath   map[uint32]*overlay // is set only in that replica

	// For tests: the rows that lists and totals have looked at, and whether small tables are indexed too.
	read       int
	indexesAll bool
}

type table struct {
	rows map[string]row.Row // by key, as patches have them
	// joined has, if the table has column families, the pieces of each row put together (pieces.go). Queries read those.
	joined  map[string]row.Row
	indexes []index   // made when a query or a write first needs them
	sorted  []*sorted // likewise, in the order of their last use
}

type edit struct {
	table uint32
	key   string
	old   row.Row
}

// touch is a row that was added or removed since the last Forget.
type touch struct {
	table uint32
	row   row.Row
}

// Item names one row.
type Item struct {
	Table uint32
	Key   string
}

// Compare orders items by their tables, and then by their keys' bytes.
func (a Item) Compare(b Item) int {
	return cmp.Or(cmp.Compare(a.Table, b.Table), cmp.Compare(a.Key, b.Key))
}

// New returns an empty replica for the schema of a welcome.
func New(schemaText []byte) (*Replica, error) {
	schema, err := row.ParseSchema(schemaText)
	if err != nil {
		return nil, err
	}
	for _, t := range schema.Tables {
		for _, c := range t.Columns {
			if !validType(&c.Type) {
				return nil, fmt.Errorf("schema: %s.%s is an array of nothing", t.Name, c.Name)
			}
		}
	}
	schema.Tables[row.AggregateTable] = row.Aggregates
	whole, err := wholeSchema(schema)
	if err != nil {
		return nil, err
	}
	return &Replica{schema: schema, whole: whole, tables: make([]table, len(schema.Tables)), CompleteQueries: func() []*Query { return nil }}, nil
}

// Inherit fills a new replica with the confirmed rows that a patch keeps of one under another schema. A patch by content
// names them. Any other keeps the tables that have not changed.
func (r *Replica) Inherit(old *Replica, p *protocol.Patch) {
	dropped := old.droppedBy(p)
	for item, data := range old.Unordered {
		was := old.schema.Tables[item.Table]
		t := r.schema.Table(was.Name)
		if (!p.ByContent || was.ID == row.AggregateTable) && r.hasTable(was.ID) {
			t = r.schema.Tables[was.ID]
		}
		unchanged := t != nil && t.ID == was.ID && t.Revision == was.Revision
		if t != nil && (p.ByContent || unchanged) && !dropped[item] && validRow(t, data) {
			r.set(t.ID, string(t.AppendKey(nil, data)), data)
		}
	}
}

// Fingerprints describes the confirmed rows, for a node that cannot trust their version. They are in no order.
func (r *Replica) Fingerprints() []uint64 {
	fingerprints := make([]uint64, 0, r.Len())
	for item, data := range r.Unordered {
		fingerprints = append(fingerprints, r.fingerprint(item, data))
	}
	return fingerprints
}

func (r *Replica) fingerprint(item Item, data []byte) uint64 {
	return r.Salt.Fingerprint(r.schema.Tables[item.Table].Name, data)
}

// droppedBy returns the confirmed rows that do not outlast a patch, its deletes and puts aside.
func (r *Replica) droppedBy(p *protocol.Patch) map[Item]bool {
	if !p.ByContent {
		return nil
	}
	items, fingerprints, dropped := make([]Item, 0, r.Len()), make([]uint64, 0, r.Len()), map[Item]bool{}
	for item, data := range r.Unordered {
		items, fingerprints = append(items, item), append(fingerprints, r.fingerprint(item, data))
	}
	content, _ := protocol.NewContent(fingerprints, p.Brief).Index()
	for i, item := range items {
		if !p.Keeps(content, fingerprints[i]) {
			dropped[item] = true
		}
	}
	return dropped
}

// Taking a row out of an index searches its group. So past bulkTouches in one step, an index whose groups have over longGroup
// rows on average is dropped, and made again when it is wanted.
const bulkTouches, longGroup = 1024, 64

func (r *Replica) set(id uint32, key string, to row.Row) (old row.Row) {
	t := &r.tables[id]
	r.confirmed, r.searched, old = nil, nil, t.rows[key]
	r.changes++
	if bytes.Equal(old, to) {
		return old
	}
	if old != nil {
		r.digest -= protocol.Hash(id, old)
	}
	if to != nil {
		r.digest += protocol.Hash(id, to)
	}
	store(&t.rows, key, to)
	was, now := old, to
	if whole := r.whole.Tables[id]; whole.Families() != 0 {
		was, now = t.join(whole, key[:len(key)-familyCellSize])
	}
	if len(r.touched) > bulkTouches {
		t.indexes = slices.DeleteFunc(t.indexes, func(x index) bool { return len(x.groups)*longGroup < len(t.rows) })
	}
	if len(r.touched) > max(bulkTouches, len(t.rows)/2) { // sorting anew is then cheaper
		t.sorted = nil
	}
	t.reindex(r.whole.Tables[id], was, now)
	for _, data := range []row.Row{was, now} {
		if data != nil {
			r.touched = append(r.touched, touch{id, data})
		}
	}
	return old
}

// store puts a row in a map, or with nil takes it out.
func store(rows *map[string]row.Row, key string, to row.Row) {
	switch {
	case to == nil:
		delete(*rows, key)
	case *rows == nil:
		*rows = map[string]row.Row{key: to}
	default:
		(*rows)[key] = to
	}
}

func (r *Replica) edit(id uint32, key string, to row.Row) {
	r.undo = append(r.undo, edit{id, key, r.set(id, key, to)})
}

// rewind takes back all edits but the first n.
func (r *Replica) rewind(n int) {
	for _, e := range slices.Backward(r.undo[n:]) {
		r.set(e.table, e.key, e.old)
	}
	if n < len(r.undo) { // even a row that comes back is joined anew
		r.undo, r.overlays = r.undo[:n], overlays{}
	}
	r.touched = append(r.touched, r.absent.rewind(n)...)
}

// Rewind takes back every pending write.
func (r *Replica) Rewind() {
	r.rewind(0)
	r.written = nil
	r.unknowns.rewind(0, 0)
	r.unknowns.deleted, r.unknowns.temporary, r.unknowns.reads = nil, nil, nil
}

// ErrDigest says that a patch would leave the replica with other rows than the node expects.
var ErrDigest = errors.New("the replica's digest differs from the patch's")

// Apply takes back every pending write, and then applies all of a patch's rows or none.
// It returns the keys that entered or left; after a patch by content, also those whose rows were replaced.
// It leaves the patch with its edits expanded.
// The caller handles Reset, by applying the patch to a new replica.
func (r *Replica) Apply(p *protocol.Patch) (moved []Item, err error) {
	r.Rewind()
	if err := r.editAll(p); err != nil {
		r.Rewind()
		return nil, err
	}
	for _, e := range r.undo {
		now := r.tables[e.table].rows[e.key]
		if (now != nil) != (e.old != nil) {
			moved = append(moved, Item{e.table, e.key})
		}
		if r.Confirm != nil && !bytes.Equal(now, e.old) {
			r.Confirm(Item{e.table, e.key}, now)
		}
	}
	r.undo, r.confirmedDigest = nil, r.digest
	return moved, nil
}

func (r *Replica) held(table uint32, key []byte) []byte {
	if !r.hasTable(table) {
		return nil
	}
	return r.tables[table].rows[string(key)]
}

func (r *Replica) editAll(p *protocol.Patch) error {
	if err := p.Expand(r.held); err != nil {
		return err
	}
	for item := range r.droppedBy(p) {
		r.edit(item.Table, item.Key, nil)
	}
	for id, key := range p.Deletes.All() {
		if !r.hasTable(id) {
			return fmt.Errorf("a delete names table %d, which the schema lacks", id)
		}
		r.edit(id, string(key), nil)
	}
	var key row.Row
	for id, data := range p.Puts.All() {
		if !r.hasTable(id) || !validRow(r.schema.Tables[id], data) {
			return fmt.Errorf("a row of table %d does not fit the schema", id)
		}
		key = r.schema.Tables[id].AppendKey(key[:0], data)
		r.edit(id, string(key), bytes.Clone(data)) // a copy, so that one row does not keep a whole frame alive
	}
	if r.digest != p.Digest {
		return ErrDigest
	}
	return nil
}

func (r *Replica) hasTable(id uint32) bool {
	return int(id) < len(r.tables) && !r.schema.Tables[id].Hidden
}

// Confirmed yields the rows that patches put there, without pending writes, in the order of their tables and key bytes.
func (r *Replica) Confirmed() iter.Seq2[Item, []byte] {
	return func(yield func(Item, []byte) bool) {
		type held struct {
			item Item
			data []byte
		}
		rows := make([]held, 0, r.Len())
		for item, data := range r.Unordered {
			rows = append(rows, held{item, data})
		}
		slices.SortFunc(rows, func(a, b held) int { return a.item.Compare(b.item) })
		for _, next := range rows {
			if !yield(next.item, next.data) {
				return
			}
		}
	}
}

// Unordered is Confirmed in any order, which copies and sorts nothing. The replica must not change meanwhile.
func (r *Replica) Unordered(yield func(Item, []byte) bool) {
	replaced := map[Item]row.Row{}
	for _, e := range slices.Backward(r.undo) {
		replaced[Item{e.table, e.key}] = e.old
	}
	for id := range r.tables {
		for key, data := range r.tables[id].rows {
			item := Item{uint32(id), key}
			if _, pending := replaced[item]; !pending && !yield(item, data) {
				return
			}
		}
	}
	for item, data := range replaced {
		if data != nil && !yield(item, data) {
			return
		}
	}
}

// HasConfirmed reports whether patches have put any row in a table.
func (r *Replica) HasConfirmed(name string) bool {
	t := r.schema.TableCalled(name)
	if t == nil {
		return false
	}
	rows, touched := r.tables[t.ID].rows, map[string]bool{}
	for _, e := range r.undo {
		if e.table == t.ID && !touched[e.key] {
			if touched[e.key] = true; e.old != nil {
				return true
			}
		}
	}
	for key := range rows {
		if !touched[key] {
			return true
		}
	}
	return false
}

// Len returns the number of rows shown, of which each piece counts as one.
func (r *Replica) Len() (n int) {
	for _, t := range r.tables {
		n += len(t.rows)
	}
	return n
}

// Schema has the tables as queries and writes name them. The caller must not change it.
func (r *Replica) Schema() *row.Schema { return r.whole }
