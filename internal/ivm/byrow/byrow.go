// Package byrow finds a tick's changes by their rows. It answers two questions for the thousands of views that a large commit
// reaches, without a look at any row: whether a later tick changes a row again, and which of a view's own rows a tick updates.
//
// Each table of answers is made by the first who asks. Any goroutine may use an Index.
package byrow

import (
	"math/bits"
	"sync"

	"github.com/levada-sync/levada/internal/ivm/rows"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store"
)

// Index is of some changes, which must stay as they are for as long as it is asked.
type Index struct {
	changes []store.Change
	rows    *rows.Table

	named  sync.Once
	names  []Name // by change
	byName places

	mu      sync.Mutex
	updates []*updates
}

// New reads nothing yet.
func New(changes []store.Change, of *rows.Table) *Index { return &Index{changes: changes, rows: of} }

// Name is the same for all changes of one row, in any tick and however its key is spelled. Two rows rarely have one name.
type Name uint32

// Name returns that of one of the changes.
func (x *Index) Name(change int) Name {
	x.named.Do(x.name)
	return x.names[change]
}

// MayChange reports false only if none of the changes is of the row with that name.
func (x *Index) MayChange(name Name) bool {
	x.named.Do(x.name)
	var room [4]int32
	return len(x.byName.find(room[:0], uint32(name))) > 0
}

func (x *Index) name() {
	x.names, x.byName = make([]Name, len(x.changes)), newPlaces(len(x.changes))
	var key []byte
	for i := range x.changes {
		c := x.fetched(i)
		cells := c.New.Row
		if cells == nil {
			cells = c.Old.Row
		}
		key = c.Table.Indexes[0].AppendSortKey(key[:0], cells)
		x.names[i] = Name(x.rows.Hasher().Key(c.Table.ID, key))
		x.byName.add(uint32(x.names[i]), i)
	}
}

// fetched returns a change, and starts to fetch a later one's key.
func (x *Index) fetched(change int) *store.Change {
	const ahead = 8
	if change+ahead < len(x.changes) {
		x.changes[change+ahead].Prefetch(1)
	}
	return &x.changes[change]
}

// Piece is a form in which views keep a table's rows.
type Piece struct {
	Table    *row.Table
	Families row.Families  // none for the whole row
	Columns  store.Columns // of those families
}

// isAlteredBy reports whether an update gives the piece a new version.
func (p *Piece) isAlteredBy(c *store.Change) bool {
	return c.Table == p.Table && (p.Families == 0 || c.Alters(p.Columns))
}

// appendKey adds the key cells that the piece of a row has in a rows.Table.
func (p *Piece) appendKey(key []byte, of row.Row) []byte {
	if key = p.Table.AppendKey(key, of); p.Families != 0 {
		key = row.Row(key).Append(row.Cell{byte(p.Families)})
	}
	return key
}

// updates is those that alter one Piece.
type updates struct {
	table    *row.Table
	families row.Families
	made     sync.Once
	byClass  places
}

// updatesOf returns the places of the changes that update a piece, by its rows.Table.Class. It returns nil if there are none.
func (x *Index) updatesOf(piece *Piece) places {
	u := x.entryOf(piece)
	u.made.Do(func() {
		var key []byte
		for i := range x.changes {
			if c := x.fetched(i); c.Old.Row != nil && c.New.Row != nil && piece.isAlteredBy(c) {
				if u.byClass == nil {
					u.byClass = newPlaces(len(x.changes) - i)
				}
				key = piece.appendKey(key[:0], c.New.Row)
				u.byClass.add(uint32(x.rows.Class(piece.Table.ID, key)), i)
			}
		}
	})
	return u.byClass
}

func (x *Index) entryOf(piece *Piece) *updates {
	x.mu.Lock()
	defer x.mu.Unlock()
	for _, u := range x.updates {
		if u.table == piece.Table && u.families == piece.Families {
			return u
		}
	}
	x.updates = append(x.updates, &updates{table: piece.Table, families: piece.Families})
	return x.updates[len(x.updates)-1]
}

// places is a hash table with linear probing, which is never over half full. A hash may have several places.
type places []struct {
	hash uint32
	next int32 // one more than the place, or 0 in a free slot
}

func newPlaces(most int) places { return make(places, 2<<bits.Len(uint(most))) }

func (ps places) home(hash uint32) int { return int(uint64(hash) * uint64(len(ps)) >> 32) }

func (ps places) add(hash uint32, place int) {
	i := ps.home(hash)
	for ps[i].next != 0 {
		i = (i + 1) & (len(ps) - 1)
	}
	ps[i].hash, ps[i].next = hash, int32(place)+1
}

func (ps places) find(found []int32, hash uint32) []int32 {
	for i := ps.home(hash); ps[i].next != 0; i = (i + 1) & (len(ps) - 1) {
		if ps[i].hash == hash {
			found = append(found, ps[i].next-1)
		}
	}
	return found
}
