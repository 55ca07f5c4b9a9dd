package rows

import (
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/sys/mapped"
)

// InternedAtOnce is the most rows that a Batch takes.
const InternedAtOnce = 32

// Batch is some stored rows that are to be interned together. Finding a row is two waits for memory, one for its slot and one
// for the row in that, and those of a batch overlap. The zero Batch is empty.
type Batch struct {
	contents []content
	keys     []byte
}

// Len returns how many rows have been added.
func (b *Batch) Len() int { return len(b.contents) }

// Add takes a row whose cells stay valid until InternAll.
func (b *Batch) Add(of *row.Table, cells row.Row, version uint64) {
	start := len(b.keys)
	b.keys = of.AppendKey(b.keys, cells)
	b.contents = append(b.contents, content{of.ID, cells, b.keys[start:], version})
}

// InternAll is Intern for the rows of a batch, which it empties. It gives each to take, with its number, in any order.
func (t *Table) InternAll(b *Batch, take func(number int, r Row)) {
	var (
		classes [InternedAtOnce]Key
		slots   [InternedAtOnce]mapped.Span
		rivals  [InternedAtOnce]Row
	)
	for i := range b.contents {
		classes[i] = t.Class(b.contents[i].table, b.contents[i].key)
	}
	for i, class := range classes[:len(b.contents)] {
		slots[i] = t.shardOf(class).span(class)
	}
	mapped.Fetch(slots[:len(b.contents)]...)
	for i, class := range classes[:len(b.contents)] {
		if r, added := t.addFirst(&b.contents[i], class); added {
			take(i, r)
		} else {
			rivals[i] = r
			r.Prefetch()
		}
	}
	for i, rival := range rivals[:len(b.contents)] {
		if !rival.IsZero() {
			take(i, t.intern(&b.contents[i], classes[i]))
		}
	}
	clear(b.contents)
	b.contents, b.keys = b.contents[:0], b.keys[:0]
}

// addFirst adds a row if the table has none of its class. Otherwise it returns one that it has, without a reference.
func (t *Table) addFirst(c *content, class Key) (_ Row, added bool) {
	s := t.shardOf(class)
	s.Lock()
	defer s.Unlock() // the cells may lie in a file that was cut short
	slots := s.slots()
	if rival := slots[s.seek(slots, class)]; rival.block != 0 && rival.Key <= class|t.ownBits {
		return rival, false
	}
	r := c.write(t.heap, class+1)
	s.insert(r)
	return r, true
}
