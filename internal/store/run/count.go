package run

import (
	"math"
	"math/bits"

	"github.com/levada-sync/levada/internal/store/filter"
	"github.com/levada-sync/levada/internal/sys/pager"
)

// Count estimates how many entries in [low, high) are alive at a tick. Two seeks give the number of entries, dead or
// not, since every leaf but the last is full. The dead are then counted exactly if the range has at most samples whole
// leaves, and otherwise in that many evenly spaced leaves.
func (x *Index) Count(t *pager.Turn, low, high []byte, hash filter.Hash, tick uint64, samples int) int {
	if !x.mayHave(t, low, high, hash) {
		return 0
	}
	var l leaf
	from := x.rank(t, &l, low)
	within, _ := l.search(high) // a short range mostly ends in the leaf that has just been read
	to := from - from%leafEntries + within
	if within == l.entries || from%leafEntries == 0 {
		to = x.rank(t, &l, high)
	}
	if from >= to {
		return 0
	}
	first, last := from/leafEntries, (to-1)/leafEntries
	head, tail := uint32(math.MaxUint32)<<(from%leafEntries), uint32(math.MaxUint32)>>(leafEntries-1-(to-1)%leafEntries)
	if first == last {
		return to - from - x.countDead(t, first, head&tail, tick)
	}
	dead := x.countDead(t, first, head, tick) + x.countDead(t, last, tail, tick)
	whole := last - first - 1
	if samples = min(samples, whole); samples > 0 {
		sampled := 0
		for i := range samples {
			sampled += x.countDead(t, first+1+(2*i+1)*whole/(2*samples), math.MaxUint32, tick)
		}
		dead += sampled * whole / samples
	}
	return to - from - dead
}

// rank returns how many entries, dead or not, come before a key. It reads the key's leaf.
func (x *Index) rank(t *pager.Turn, l *leaf, key []byte) int {
	number := x.locate(t, key)
	i, _ := x.seek(t, l, number, key)
	return number*leafEntries + i
}

// countDead returns how many of a set of entries of a leaf are dead at a tick.
func (x *Index) countDead(t *pager.Turn, number int, entries uint32, tick uint64) int {
	var l leaf
	if x.side && x.run.indexes[0].marks.some.Load() || x.run.Prunes.Any() {
		x.read(t, &l, number)
	}
	return bits.OnesCount32(entries &^ x.unpruned(t, &l, number, entries&^x.deadAmong(&l, number, entries, tick), tick))
}
