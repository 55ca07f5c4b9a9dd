package rows

import (
	"sync"
	"sync/atomic"

	"github.com/levada-sync/levada/internal/sys/slab"
)

// garbage is what has been let go of, perhaps under the engine's lock, and waits for a worker.
type garbage struct {
	sync.Mutex
	blocks []discarded
	rows   []Row // each with a hold that is to end
	some   atomic.Bool
}

// discarded is a Set without a hold, or a Bundle.
type discarded struct {
	block  slab.Block
	bundle bool
}

func (g *garbage) add(d discarded) {
	g.Lock()
	defer g.Unlock()
	g.blocks = append(g.blocks, d)
	g.some.Store(true)
}

// Drop is Release, but leaves the work to Sweep.
func (t *Table) Drop(rows []Row) {
	if len(rows) > 0 {
		g := &t.garbage
		g.Lock()
		defer g.Unlock()
		g.rows = append(g.rows, rows...)
		g.some.Store(true)
	}
}

// take returns some rows, or else a block, or else neither.
func (g *garbage) take(room []Row) (rows []Row, d discarded) {
	g.Lock()
	defer g.Unlock()
	if rest := max(len(g.rows)-cap(room), 0); len(g.rows) > 0 {
		rows, g.rows = append(room, g.rows[rest:]...), g.rows[:rest]
	} else if last := len(g.blocks) - 1; last >= 0 {
		d, g.blocks = g.blocks[last], g.blocks[:last]
	}
	const mostKept = 1 << 16
	if len(g.rows)+len(g.blocks) == 0 {
		if g.some.Store(false); cap(g.rows)+cap(g.blocks) > mostKept {
			g.rows, g.blocks = nil, nil
		}
	}
	return rows, d
}

// HasGarbage reports whether Sweep has work.
func (t *Table) HasGarbage() bool { return t.garbage.some.Load() }

// sweptAtOnce is a quarter of a millisecond's work. It is more rows than a slice of a task can keep, so a worker that
// sweeps after each slice never falls behind.
const sweptAtOnce = 2048

var rooms = sync.Pool{New: func() any { return new([sweptAtOnce]Row) }}

// Sweep frees some of what has been released, and reports whether more is left. Workers call it without the engine's lock.
func (t *Table) Sweep() (more bool) {
	if !t.HasGarbage() {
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
			rows = t.free(Set{d.block}, room[:0])
		}
		if len(rows) > left {
			t.Drop(rows)
			rows = nil
		}
		t.Release(rows...)
		left -= perBlock + len(rows)
	}
	return t.HasGarbage()
}

// Bundle is a block that has holds on some sets and rows, and bytes that only its owner understands.
type Bundle struct{ block slab.Block }

type bundleHeader struct{ sets, rows uint32 }

// NewBundle takes over a hold on each of the sets and rows.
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

// Unwrap frees the bundle's block, and leaves its holds to the caller.
func (b Bundle) Unwrap() { b.Table().heap.Free(b.block) }

// Release ends the bundle, unless it is zero. A later Sweep ends its holds.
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
