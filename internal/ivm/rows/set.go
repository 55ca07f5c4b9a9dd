package rows

import (
	"bytes"
	"iter"
	"sync/atomic"

	"github.com/levada-sync/levada/internal/sys/invariants"
	"github.com/levada-sync/levada/internal/sys/slab"
	"github.com/levada-sync/levada/internal/sys/threshold"
)

// Member is a row of a Set, with the number of places in the view that need it. As an argument of Apply, it is a change
// of that number.
type Member struct {
	Row
	Count int32
}

// Set is the rows that one view needs at one version. It has at most one version of each row. The zero Set is empty, and
// retaining or releasing it does nothing.
//
// Nearly every set is one page. A large one is a header and a power of two of pages, chosen by the top bits of the keys.
// Apply copies only the pages that it changes, so a small change of a large set is cheap, and so is the Diff between the two.
type Set struct {
	block      slab.Block
	generation uint32 // as in its header
}

// header starts a page, and a set of several.
type header struct {
	tables uint64 // has the bit of each table id, modulo 64, that a member has or once had
	bytes  int64
	refs   atomic.Int32 // of a set
	rows   int32
	// The live versions before and after this one (lineage.go), guarded by the lineage's lock.
	earlier, later slab.Block
	lineage        uint8
	width          uint8 // of a set: how many bits of a key choose its page
	wide           bool  // of a page: its counts take four bytes each, and not one
	// generation tells a set from all that have had its block before. It counts the process's sets.
	generation uint32
}

var headerSize = slab.SizeOf[header](1)

var noHeader header

func headerOf(b slab.Block) *header {
	if b == 0 {
		return &noHeader
	}
	return slab.At[header](b)
}

// page is a header, some rows in the order of their keys, and their counts. The zero page is empty.
type page slab.Block

func (p page) header() *header { return headerOf(slab.Block(p)) }

func (p page) rows() []Row {
	if p == 0 {
		return nil
	}
	return slab.From[Row](slab.Block(p), headerSize)[:p.header().rows]
}

func (p page) appendMembers(to []Member) []Member {
	rows := p.rows()
	if countsAt := headerSize + slab.SizeOf[Row](len(rows)); p.header().wide {
		for i, count := range slab.From[int32](slab.Block(p), countsAt)[:len(rows)] {
			to = append(to, Member{rows[i], count})
		}
	} else if p != 0 {
		for i, count := range slab.Block(p).Bytes()[countsAt:][:len(rows)] {
			to = append(to, Member{rows[i], int32(count)})
		}
	}
	return to
}

func (p page) count(i int) int32 {
	h := p.header()
	countsAt := headerSize + slab.SizeOf[Row](int(h.rows))
	if h.wide {
		return slab.From[int32](slab.Block(p), countsAt)[i]
	}
	return int32(slab.Block(p).Bytes()[countsAt+i])
}

// page returns one of the set's pages.
func (s Set) page(i int) page {
	if headerOf(s.block).width == 0 {
		return page(s.block)
	}
	return slab.From[page](s.block, headerSize)[i]
}

func (s Set) pages() int { return 1 << s.live().width }

func pageNumber(key Key, width uint8) int { return int(uint64(key) << width >> 32) }

// live returns the header for one of the set's readers. A turn would cover a late reader, but a step that pauses outlasts its
// turn. So tests ask that every reader know of a reference.
func (s Set) live() *header {
	h := headerOf(s.block)
	if invariants.Enabled && s.block != 0 && (h.refs.Load() <= 0 || h.generation != s.generation) {
		panic("rows: a set is read after its last release")
	}
	return h
}

// ID differs from that of each of the two billion sets before and after this one, so it can name the set in a cache
// that retains nothing. It is 0 for the zero Set. Like a block, it must not decide an order, a price or a refusal.
func (s Set) ID() uint64 { return uint64(s.generation)<<32 | uint64(s.block) }

// Len returns the number of distinct rows.
func (s Set) Len() int { return int(s.live().rows) }

// Bytes returns the size of the rows' cells.
func (s Set) Bytes() int { return int(s.live().bytes) }

// Tables returns a mask that has the TableBit of every member.
func (s Set) Tables() uint64 { return s.live().tables }

// TableBit returns a table's bit in a mask of tables.
func TableBit(table uint32) uint64 {
	if lastTableBit.ExceededBy(int(table)) {
		table %= uint32(lastTableBit.Value() + 1)
	}
	return 1 << table
}

var lastTableBit = threshold.New("tables in a mask", 63, 0, 1)

// All yields the members in the order of their keys.
func (s Set) All() iter.Seq[Member] {
	return func(yield func(Member) bool) {
		for i := range s.pages() {
			p := s.page(i)
			for j, r := range p.rows() {
				if !yield(Member{r, p.count(j)}) {
					return
				}
			}
		}
	}
}

// Pages yields the rows in the order of their keys, some at a time.
func (s Set) Pages() iter.Seq[[]Row] {
	return func(yield func([]Row) bool) {
		for i := 0; i < s.pages() && yield(s.page(i).rows()); i++ {
		}
	}
}

// AppendRows adds the rows to a list, in the order of their keys.
func (s Set) AppendRows(to []Row) []Row {
	for page := range s.Pages() {
		to = append(to, page...)
	}
	return to
}

// from returns the rows of a key's page, from that key on.
func (s Set) from(key Key) []Row {
	width := s.live().width
	rows := s.page(pageNumber(key, width)).rows()
	return rows[search(rows, key, width):]
}

// search takes rows whose keys have so many top bits in common. Keys are spread evenly, so the rest tells about where one is.
func search(rows []Row, key Key, width uint8) int {
	i := int(uint64(key<<width) * uint64(len(rows)) >> 32)
	for i > 0 && rows[i-1].Key >= key {
		i--
	}
	for i < len(rows) && rows[i].Key < key {
		i++
	}
	return i
}

// Has returns the set's version of the row with a key. It reads no row.
func (s Set) Has(key Key) (Row, bool) {
	if rows := s.from(key); len(rows) > 0 && rows[0].Key == key {
		return rows[0], true
	}
	return Row{}, false
}

// Version returns the set's version of a row, or the zero Row.
func (s Set) Version(of Row) Row {
	r, _ := s.Has(of.Key)
	return r
}

// Find returns the set's version of the row with some key cells, or the zero Row.
func (s Set) Find(table uint32, key []byte) Row {
	if s.block == 0 {
		return Row{}
	}
	t := tableOf(s.block)
	class := t.Class(table, key)
	for _, r := range s.from(class) {
		if r.Key > class|t.ownBits {
			break
		} else if c := r.content(); c.table == table && bytes.Equal(c.key, key) {
			return r
		}
	}
	return Row{}
}

// refs returns the set's count of references. In any build, it panics if the set's block has become another's.
func (s Set) refs() *atomic.Int32 {
	h := headerOf(s.block)
	if h.generation != s.generation {
		panic("rows: a set is retained or released after its block was used again")
	}
	return &h.refs
}

// Retain keeps the set and its rows until a Release, and returns it. The caller must know of another reference.
func (s Set) Retain() Set {
	if s.block != 0 && s.refs().Add(1) <= 1 {
		panic("rows: a set is retained again after its last release")
	}
	return s
}

// Release ends a reference. After the last, a later Sweep frees the set.
func (s Set) Release() {
	if s.block == 0 {
		return
	}
	if refs := s.refs().Add(-1); refs == 0 {
		tableOf(s.block).garbage.add(discarded{block: s.block})
	} else if refs < 0 {
		panic("rows: a set is released more often than it was retained")
	}
}

// Diff calls yield for each row that is not the very same in both sets, in the order of their keys. Old or new is zero for
// a row that one set lacks. If both are given, they can still have the same cells.
func Diff(from, to Set, yield func(old, new Row)) {
	a, b := cursor{set: from}, cursor{set: to}
	width := max(from.live().width, to.live().width)
	for i := 0; from != to && i < 1<<width; i++ {
		if from.pages() == to.pages() && from.page(i) == to.page(i) {
			continue
		}
		diffSorted(a.part(i, width), b.part(i, width), yield)
	}
}

// cursor reads a set as if it had more pages.
type cursor struct {
	set  Set
	rest []Row
}

// part returns the rows that a page would have at some width. If that is not the set's own, they must be asked for in turn.
func (c *cursor) part(i int, width uint8) (rows []Row) {
	finer := width - headerOf(c.set.block).width
	if finer == 0 {
		return c.set.page(i).rows()
	} else if i%(1<<finer) == 0 {
		c.rest = c.set.page(i >> finer).rows()
	}
	n := 0
	for n < len(c.rest) && pageNumber(c.rest[n].Key, width) == i {
		n++
	}
	rows, c.rest = c.rest[:n], c.rest[n:]
	return rows
}

func diffSorted(from, to []Row, yield func(old, new Row)) {
	for i, j := 0, 0; i < len(from) || j < len(to); {
		var old, new Row
		switch {
		case j == len(to) || i < len(from) && from[i].Key < to[j].Key:
			old, i = from[i], i+1
		case i == len(from) || to[j].Key < from[i].Key:
			new, j = to[j], j+1
		default:
			old, new, i, j = from[i], to[j], i+1, j+1
		}
		if old != new {
			yield(old, new)
		}
		for i < len(from) && j < len(to) && from[i] == to[j] {
			i, j = i+1, j+1
		}
	}
}
