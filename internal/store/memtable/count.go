package memtable

import (
	"bytes"

	"github.com/levada-sync/levada/internal/store/filter"
)

// Count estimates how many entries of an index in [low, high) are alive at a tick.
//
// Each level of a skip list is a random sample of a quarter of the level below. Count goes down the levels until one
// has at least samples live entries in the range, and scales their number up. It therefore visits a few times samples
// nodes, whatever the size of the range, and is nearly always exact for a range of fewer than twice samples entries.
func (t *Table) Count(number int, low, high []byte, hash filter.Hash, tick uint64, samples int) int {
	a, l := t.arena, &t.lists[number]
	if !l.mayHave(hash) {
		return 0
	}
	var p path
	l.search(&p, low, newest)
	for level := levels - 1; ; level-- {
		alive := 0
		node := a.next(p[level], level)
		for ; node != 0 && bytes.Compare(a.keyOf(node), high) < 0; node = a.next(node, level) {
			if a.aliveAt(a.recordOf(node), tick) {
				alive++
			}
		}
		if alive >= samples || level == 0 {
			return alive << (2 * level)
		}
	}
}
