package rows

import (
	"math"
	"math/bits"
	"sync"
	"sync/atomic"

	"github.com/levada-sync/levada/internal/sys/slab"
	"github.com/levada-sync/levada/internal/sys/threshold"
)

// A set is laid out with about half to all of pageRows in a page, and again when it has twice or an eighth as many.
var pageRows = threshold.New("rows in a set", 96, 1, 2, 8)

// narrowCount is the largest count that a page keeps in one byte.
var narrowCount = threshold.New("uses of a row in a set", math.MaxUint8, 1)

// builder makes a set from another, in memory that it reuses.
type builder struct {
	*Table
	// What the new set's header will say.
	rows, bytes int
	tables      uint64
	lineage     uint8

	changed, visible bool
	old, merged      []Member
}

var builders = sync.Pool{New: func() any { return new(builder) }}

// Apply returns the set with some counts changed, with a reference for the caller, and reports whether a row came, went or got
// other cells. It reorders the changes, whose rows must be retained. To replace a row, take the old version away and add the new.
func (t *Table) Apply(s Set, changes []Member) (_ Set, visible bool) {
	if changes = net(changes); len(changes) == 0 {
		return s.Retain(), false
	}
	b, h := builders.Get().(*builder), headerOf(s.block)
	*b = builder{Table: t, rows: s.Len(), bytes: s.Bytes(), tables: h.tables, lineage: h.lineage, old: b.old, merged: b.merged}
	next := b.apply(s, changes)
	const mostKept = 1 << 15
	if visible, b.Table = b.visible, nil; cap(b.merged)+cap(b.old) <= mostKept {
		builders.Put(b)
	}
	return next, visible
}

func (b *builder) apply(s Set, changes []Member) Set {
	if s.block == 0 {
		return b.layOut(b.merge(nil, changes))
	}
	next, followed := b.follow(s, changes)
	if !followed {
		return b.layOut(b.merge(b.membersOf(s), changes))
	}
	if perPage := next.Len() / next.pages(); perPage > 2*pageRows.Value() || perPage < pageRows.Value()/8 && next.pages() > 1 {
		defer next.Release()
		return b.layOut(b.membersOf(next))
	}
	return next
}

func (b *builder) membersOf(s Set) []Member {
	b.old = b.old[:0]
	for i := range s.pages() {
		b.old = s.page(i).appendMembers(b.old)
	}
	return b.old
}

// follow makes the next version in a set's lineage, unless the set has one.
func (b *builder) follow(s Set, changes []Member) (next Set, followed bool) {
	h := headerOf(s.block)
	b.lineages[h.lineage].Lock()
	defer b.lineages[h.lineage].Unlock()
	if h.later != 0 {
		return Set{}, false
	}
	var pages []page
	for len(changes) > 0 {
		number, n := pageNumber(changes[0].Key, h.width), 1
		for n < len(changes) && pageNumber(changes[n].Key, h.width) == number {
			n++
		}
		old := s.page(number)
		b.old = old.appendMembers(b.old[:0])
		members := b.merge(b.old, changes[:n])
		if changes = changes[n:]; !b.changed {
			continue
		} else if h.width == 0 {
			return b.finish(slab.Block(b.newPage(members, old))), true
		} else if next.block == 0 {
			next.block, pages = b.newRoot(h.width)
			copy(pages, slab.From[page](s.block, headerSize))
			b.link(s.block, next.block)
		}
		pages[number] = b.newPage(members, old)
	}
	if next.block == 0 {
		return s.Retain(), true
	}
	return b.finish(next.block), true
}

// layOut makes a set that begins a lineage.
func (b *builder) layOut(members []Member) Set {
	if len(members) == 0 {
		return Set{}
	}
	if b.lineage = uint8(b.begun.Add(1)); !pageRows.ExceededBy((len(members) + 1) / 2) {
		return b.finish(slab.Block(b.newPage(members, 0)))
	}
	width := uint8(min(bits.Len(uint(len(members)/pageRows.Value())), bits.LeadingZeros32(uint32(b.ownBits))))
	root, pages := b.newRoot(width)
	for len(members) > 0 {
		number, n := pageNumber(members[0].Key, width), 1
		for n < len(members) && pageNumber(members[n].Key, width) == number {
			n++
		}
		pages[number], members = b.newPage(members[:n], 0), members[n:]
	}
	return b.finish(root)
}

var generations atomic.Uint32

// finish makes a page or a root the set that has been built.
func (b *builder) finish(block slab.Block) Set {
	if block == 0 {
		return Set{}
	}
	h := headerOf(block)
	h.rows, h.bytes, h.tables, h.lineage = int32(b.rows), int64(b.bytes), b.tables, b.lineage
	h.generation = generations.Add(2) | 1
	h.refs.Store(1)
	return Set{block, h.generation}
}

func (b *builder) alloc(size int) slab.Block { return b.heap.Alloc((headerSize + size + 7) &^ 7) }

func (b *builder) newRoot(width uint8) (slab.Block, []page) {
	root := b.alloc(slab.SizeOf[page](1 << width))
	headerOf(root).width = width
	return root, slab.From[page](root, headerSize)[:1<<width]
}

// newPage makes the page that follows another, which may be zero.
func (b *builder) newPage(members []Member, earlier page) page {
	if len(members) == 0 {
		return 0
	}
	countSize, rowsSize := 1, slab.SizeOf[Row](len(members))
	for _, m := range members {
		if narrowCount.ExceededBy(int(m.Count)) {
			countSize = 4
		}
	}
	block := b.alloc(rowsSize + countSize*len(members))
	h := headerOf(block)
	h.rows, h.wide = int32(len(members)), countSize > 1
	rows, narrow, wide := page(block).rows(), block.Bytes()[headerSize+rowsSize:], slab.From[int32](block, headerSize+rowsSize)
	for i, m := range members {
		if rows[i] = m.Row; h.wide {
			wide[i] = m.Count
		} else {
			narrow[i] = byte(m.Count)
		}
	}
	b.succeed(earlier, page(block))
	return page(block)
}

// merge returns some members with their changes applied, and notes whether that has changed them.
func (b *builder) merge(old, changes []Member) []Member {
	out := b.merged[:0]
	for b.changed = false; len(changes) > 0; {
		var change Member
		var added bool
		change, added, changes = takeRow(changes)
		n := 0
		for n < len(old) && old[n].Key < change.Key {
			n++
		}
		out, old = append(out, old[:n]...), old[n:]

		var was Member
		if len(old) > 0 && old[0].Key == change.Key {
			was, old = old[0], old[1:]
		}
		m := was
		m.Count += change.Count
		switch {
		case m.Count == 0:
			m.Row = Row{}
		case was.IsZero(), added && change.Row != was.Row && (change.Version() != was.Version() || !change.SameCells(was.Row)):
			m.Row = change.Row
		}
		if m.Count != 0 {
			out = append(out, m)
		}
		if b.changed = b.changed || m != was; m.Row != was.Row {
			b.visible = b.visible || was.IsZero() || m.IsZero() || !m.SameCells(was.Row)
			b.count(was.Row, -1)
			b.count(m.Row, 1)
		}
	}
	b.merged = append(out, old...)
	return b.merged
}

// takeRow adds up the changes of all versions of the first row, and returns the other changes. If any version is added,
// the sum has that version: a view only ever gains the present version of a row.
func takeRow(changes []Member) (sum Member, added bool, rest []Member) {
	sum, added = changes[0], changes[0].Count > 0
	for rest = changes[1:]; len(rest) > 0 && rest[0].Key == sum.Key; rest = rest[1:] {
		if sum.Count += rest[0].Count; rest[0].Count > 0 {
			sum.Row, added = rest[0].Row, true
		}
	}
	return sum, added, rest
}

func (b *builder) count(r Row, n int) {
	if !r.IsZero() {
		_, table, start, end := r.item()
		b.rows, b.bytes, b.tables = b.rows+n, b.bytes+n*(end-start), b.tables|TableBit(table)
	}
}
