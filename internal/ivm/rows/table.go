package rows

import (
	"bytes"
	"sync/atomic"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/protocol"
)

// Table makes Rows, and lets views that read the same row share one copy of it. It forgets freely, so it needs no lock and
// no reference counts. Any goroutine may use it.
type Table struct {
	hasher Hasher
	slots  []cacheSlot
}

// cacheSlot has two places. A new row takes the first, and moves to the second when another view asks for it. So rows that
// many views need are not pushed out by those that only one does.
type cacheSlot struct {
	rows [2]atomic.Pointer[stored]
	sums [2]atomic.Uint32 // of those rows, so that a miss does not have to read them
	// packed is the sum of the last row that went into a Block instead.
	packed atomic.Uint32
}

const once, again = 0, 1

// bytesPerSlot bounds what a Table keeps alive: a larger row empties as many more places as it takes their room.
const bytesPerSlot = 256

// NewTable returns a table without rows.
func NewTable(h Hasher) *Table { return &Table{h, make([]cacheSlot, 1<<16)} }

// Intern returns a copy of a stored row that stays valid after its reader has closed.
func (c *Table) Intern(t *row.Table, cells row.Row, version uint64) Row {
	return c.PackedRow(nil, t, cells, version)
}

// PackedRow is Intern, but puts a small row that no other view has lately asked for in a Packer, if one is given.
func (c *Table) PackedRow(p *Packer, t *row.Table, cells row.Row, version uint64) Row {
	sum := protocol.Hash(t.ID, cells)
	slot := &c.slots[int(sum)&(len(c.slots)-1)]
	find := func(place int) *stored {
		if slot.sums[place].Load() != sum {
			return nil
		}
		if r := slot.rows[place].Load(); r != nil && r.Table() == t.ID && r.Version() == version && bytes.Equal(r.Cells(), cells) {
			return r
		}
		return nil
	}
	if r := find(again); r != nil {
		return r.row()
	}
	if r := find(once); r != nil {
		slot.sums[once].Store(slot.sums[again].Load())
		slot.rows[once].Store(slot.rows[again].Load())
		c.put(again, r)
		return r.row()
	}
	var room [64]byte
	key := t.AppendKey(room[:0], cells)
	size := sizeOf(cells, key)
	if p.fits(size) && slot.packed.Swap(sum) != sum {
		return c.newRow(p.take(size), t.ID, cells, key, version, sum).row()
	}
	r := c.newRow(make([]byte, size), t.ID, cells, key, version, sum)
	c.put(once, r)
	return r.row()
}

func (c *Table) put(place int, r *stored) {
	mask := len(c.slots) - 1
	for i := min(int(r.size)/bytesPerSlot, mask); i > 0; i-- {
		c.slots[(int(r.sum)+i)&mask].rows[place].Store(nil)
	}
	slot := &c.slots[int(r.sum)&mask]
	slot.rows[place].Store(r)
	slot.sums[place].Store(r.sum)
}
