package rows

import (
	"sync"
	"sync/atomic"

	"github.com/levada-sync/levada/internal/sys/slab"
)

// garbage is what has been let go of, perhaps under the engine's lock, and waits for a worker.
type garbage struct {
	sync.Mutex
	// What was let go of in the present epoch, in the one before, and earlier. No open turn can see the last.
	fresh, aging, ripe pile
	some               atomic.Bool
	turns              turns
	closing            bool // nobody reads any more, so no turn counts
}

type pile struct {
	blocks []discarded
	rows   []Row // each with a reference that is to end
}

func (p *pile) isEmpty() bool { return len(p.blocks)+len(p.rows) == 0 }

// empty keeps the pile's room, unless that is large.
func (p *pile) empty() {
	const mostKept = 1 << 16
	if p.blocks, p.rows = p.blocks[:0], p.rows[:0]; cap(p.rows)+cap(p.blocks) > mostKept {
		*p = pile{}
	}
}

// discarded is a Set without a reference, or a Bundle.
type discarded struct {
	block  slab.Block
	bundle bool
}

func (g *garbage) add(d discarded) {
	g.Lock()
	defer g.Unlock()
	g.fresh.blocks = append(g.fresh.blocks, d)
	g.some.Store(true)
}

// Release ends a reference to each of some rows. A later Sweep frees those that have no other.
func (t *Table) Release(rows ...Row) {
	if len(rows) > 0 {
		g := &t.garbage
		g.Lock()
		defer g.Unlock()
		g.fresh.rows = append(g.fresh.rows, rows...)
		g.some.Store(true)
	}
}

// ripen begins new epochs as far as the open turns allow, and reports whether anything is ripe. It needs the lock.
func (g *garbage) ripen() bool {
	for (!g.fresh.isEmpty() || !g.aging.isEmpty()) && (g.closing || g.turns.advance()) {
		if g.ripe.isEmpty() {
			g.ripe, g.aging = g.aging, g.ripe
		}
		g.ripe.blocks, g.ripe.rows = append(g.ripe.blocks, g.aging.blocks...), append(g.ripe.rows, g.aging.rows...)
		g.aging.empty()
		g.aging, g.fresh = g.fresh, g.aging
	}
	return !g.ripe.isEmpty()
}

// take returns some ripe rows, or else a ripe block, or else neither.
func (g *garbage) take(room []Row) (rows []Row, d discarded) {
	g.Lock()
	defer g.Unlock()
	p := &g.ripe
	if p.isEmpty() && !g.ripen() {
		return nil, d
	}
	if rest := max(len(p.rows)-cap(room), 0); len(p.rows) > 0 {
		rows, p.rows = append(room, p.rows[rest:]...), p.rows[:rest]
	} else {
		d, p.blocks = p.blocks[len(p.blocks)-1], p.blocks[:len(p.blocks)-1]
	}
	if p.isEmpty() {
		p.empty()
		g.some.Store(!g.fresh.isEmpty() || !g.aging.isEmpty())
	}
	return rows, d
}

// HasGarbage reports whether Sweep has work, or will have once the open turns have ended.
func (t *Table) HasGarbage() bool { return t.garbage.some.Load() }

// CanSweep reports whether Sweep has work now.
func (t *Table) CanSweep() bool {
	if !t.HasGarbage() {
		return false
	}
	t.garbage.Lock()
	defer t.garbage.Unlock()
	return t.garbage.ripen()
}

// sweptAtOnce is half a millisecond's work. It is more references than a slice of a task takes, so a worker that sweeps after each
// slice never falls behind.
const sweptAtOnce = 4096

var rooms = sync.Pool{New: func() any { return new([sweptAtOnce]Row) }}

// Sweep frees some of what has been released and no open Turn can see, and reports whether there is more of that. Workers
// call it without the engine's lock.
func (t *Table) Sweep() (more bool) {
	if !t.CanSweep() {
		return false
	}
	const perBlock = 4
	room := rooms.Get().(*[sweptAtOnce]Row)
	defer rooms.Put(room)
	for left := sweptAtOnce; left > 0 && t.HasGarbage(); {
		rows, d := t.garbage.take(room[:0:left])
		if d.bundle {
			rows = Bundle{d.block}.free(room[:0])
		} else if d.block != 0 {
			rows = t.free(Set{block: d.block}, room[:0])
		} else if len(rows) == 0 {
			break
		}
		if len(rows) > left {
			t.Release(rows...)
			rows = nil
		}
		t.release(rows...)
		left -= perBlock + len(rows)
	}
	return t.CanSweep()
}

// Bundle is a block that has references to some sets and rows, and bytes that only its owner understands.
type Bundle struct{ block slab.Block }

type bundleHeader struct{ sets, rows uint32 }

// NewBundle takes over a reference to each of the sets and rows.
func (t *Table) NewBundle(sets []Set, rows []Row, data []byte) Bundle {
	b := Bundle{t.heap.Alloc(slab.SizeOf[bundleHeader](1) + slab.SizeOf[Set](len(sets)) + slab.SizeOf[Row](len(rows)) + len(data))}
	*slab.At[bundleHeader](b.block) = bundleHeader{uint32(len(sets)), uint32(len(rows))}
	ownSets, ownRows, ownData := b.Contents()
	copy(ownSets, sets)
	copy(ownRows, rows)
	copy(ownData, data)
	return b
}

// Contents returns what the bundle was made of. Some zeros may follow the data.
func (b Bundle) Contents() (sets []Set, rows []Row, data []byte) {
	h, at := slab.At[bundleHeader](b.block), slab.SizeOf[bundleHeader](1)
	sets, at = slab.From[Set](b.block, at)[:h.sets], at+slab.SizeOf[Set](int(h.sets))
	rows, at = slab.From[Row](b.block, at)[:h.rows], at+slab.SizeOf[Row](int(h.rows))
	return sets, rows, b.block.Bytes()[at:]
}

// Table returns the table that made the bundle.
func (b Bundle) Table() *Table { return tableOf(b.block) }

// Unwrap frees the bundle's block, and leaves its references to the caller.
func (b Bundle) Unwrap() { b.Table().heap.Free(b.block) }

// Release ends the bundle, unless it is zero. A later Sweep ends its references.
func (b Bundle) Release() {
	if b.block != 0 {
		b.Table().garbage.add(discarded{b.block, true})
	}
}

func (b Bundle) free(ended []Row) []Row {
	sets, rows, _ := b.Contents()
	for _, s := range sets {
		s.Release()
	}
	ended = append(ended, rows...)
	b.Unwrap()
	return ended
}
