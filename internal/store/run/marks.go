package run

import (
	"math"
	"math/bits"
	"sort"
	"sync/atomic"

	"github.com/levada-sync/levada/internal/sys/mapped"
)

// marks says which entries of an index are dead.
//
// It has one bit for each entry, which shows the latest tick, and an undo log of deaths. A reader of an earlier tick
// takes the bits and then undoes the deaths since its tick. Those are chained for each cache line of bits, newest
// first, and there are rarely more than a few. So a snapshot copies nothing.
type marks struct {
	lines   []markLine
	deaths  []death       // an entry dies once, so they cannot outnumber the entries; the first is unused
	trimmed atomic.Uint32 // deaths up to this one may have given back their memory
	used    uint32
	cut     uint32        // deaths up to this one are being saved,
	saved   atomic.Uint32 // or have been
	last    atomic.Uint64 // the tick of the latest death
	some    atomic.Bool   // at least one entry is dead
}

const leavesInLine = 15

// markLine fills a cache line.
type markLine struct {
	words  [leavesInLine]uint32
	latest uint32 // a place in deaths, or 0
}

// death is that of one entry. A large commit keeps one for each index of each row that it changes, until it ends.
type death struct {
	tick              uint64
	position, earlier uint32
}

func (d death) leaf() int   { return int(d.position / leafEntries) }
func (d death) bit() uint32 { return 1 << (d.position % leafEntries) }

func (m *marks) word(number int) (*markLine, *uint32) {
	line := &m.lines[uint(number)/leavesInLine]
	return line, &line.words[uint(number)%leavesInLine]
}

func (m *marks) span(number int) mapped.Span {
	return mapped.SpanOf(&m.lines[uint(number)/leavesInLine], 1)
}

// markDead reports whether the entry was alive. Its bit is set last: whoever sees that also finds its death.
func (m *marks) markDead(position int, tick uint64) bool {
	d := death{tick: tick, position: uint32(position)}
	line, word := m.word(d.leaf())
	if *word&d.bit() != 0 {
		return false
	}
	m.used++
	d.earlier = line.latest
	m.deaths[m.used] = d
	atomic.StoreUint32(&line.latest, m.used)
	if m.last.Load() != tick {
		m.last.Store(tick)
		m.some.Store(true)
	}
	atomic.OrUint32(word, d.bit())
	return true
}

// deadAt returns the entries of a leaf that were dead at a tick.
func (m *marks) deadAt(number int, tick uint64) uint32 {
	line, word := m.word(number)
	dead := atomic.LoadUint32(word)
	if dead == 0 || m.last.Load() <= tick {
		return dead
	}
	// A death that is being trimmed just now reads as it was, or as of tick 0. Either ends the walk.
	for i := atomic.LoadUint32(&line.latest); i > m.trimmed.Load() && m.deaths[i].tick > tick; i = m.deaths[i].earlier {
		if d := m.deaths[i]; d.leaf() == number {
			dead &^= d.bit()
		}
	}
	return dead
}

func (m *marks) isDead(position int, tick uint64) bool {
	return m.deadAt(position/leafEntries, tick)>>(position%leafEntries)&1 != 0
}

// deadAmong returns which of a set of entries of a leaf were dead at a tick. The leaf must have been read if the index
// is in a side file, since each of its rows is then looked up in the marks of the primary index.
func (x *Index) deadAmong(l *leaf, number int, entries uint32, tick uint64) (dead uint32) {
	if !x.side {
		return entries & x.marks.deadAt(number, tick)
	}
	primary := &x.run.indexes[0].marks
	if !primary.some.Load() {
		return 0
	}
	positions := l.data[l.bound(l.entries):]
	for ; entries != 0; entries &= entries - 1 {
		i := bits.TrailingZeros32(entries)
		position := le.Uint32(positions[i*positionSize:])
		dead |= primary.deadAt(int(position/leafEntries), tick) >> (position % leafEntries) & 1 << i
	}
	if dead == math.MaxUint32 && x.deadSince[number].Load() == 0 {
		x.deadSince[number].Store(tick + 1)
	}
	return dead
}

// allDead reports whether a full leaf is known to have had no live entry at a tick, without reading the leaf.
func (x *Index) allDead(number int, tick uint64) bool {
	pruned := x.knownPruned(number, tick)
	if x.side {
		since := x.deadSince[number].Load()
		return since != 0 && since-1 <= tick || pruned == math.MaxUint32
	}
	return x.marks.deadAt(number, tick)|pruned == math.MaxUint32
}

// marksSpan returns the memory that says which entries of a leaf are dead, if that is in one place.
func (x *Index) marksSpan(number int) mapped.Span {
	if x.side {
		return 0
	}
	return x.marks.span(number)
}

// TrimDeaths frees the undo log up to a tick, and returns how many deaths it still has. No earlier tick may be read
// from now on. It must not be called during a MarkDead.
func (r *Run) TrimDeaths(tick uint64) (kept int) {
	const atOnce = 4096 // the largest page
	for i := range r.indexes {
		m := &r.indexes[i].marks
		from := m.trimmed.Load()
		known := m.deaths[from+1 : m.used+1]
		to := from + uint32(sort.Search(len(known), func(i int) bool { return known[i].tick > tick }))
		// Unsaved deaths stay, unless they are so many that saving all the marks would cost less.
		if saved := m.saved.Load(); m.cut > saved || int(m.used-saved) <= r.indexes[i].leaves {
			to = max(from, min(to, saved))
		}
		m.trimmed.Store(to)
		if from/atOnce < to/atOnce {
			mapped.Discard(bytesOf(m.deaths[max(from/atOnce, 1)*atOnce-atOnce : to+1])) // only whole pages go
		}
		kept += int(m.used - to)
	}
	return kept
}
