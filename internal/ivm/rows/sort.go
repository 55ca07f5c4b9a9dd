package rows

import (
	"cmp"
	"math/bits"
	"slices"
	"sync"

	"github.com/levada-sync/levada/internal/sys/threshold"
)

// net sorts changes by key, adds up those of the very same Row, and leaves out those that cancel.
func net(changes []Member) []Member {
	sortByKey(changes)
	out := changes[:0]
	for _, c := range changes {
		i := len(out) - 1
		for i >= 0 && out[i].Key == c.Key && out[i].Row != c.Row {
			i--
		}
		if i >= 0 && out[i].Key == c.Key {
			out[i].Count += c.Count
		} else {
			out = append(out, c)
		}
	}
	return slices.DeleteFunc(out, func(m Member) bool { return m.Count == 0 })
}

// sortByKey takes linear time, since keys are spread evenly. It deals the members into about as many piles, by their top bits,
// and then has only a few neighbours to exchange.
func sortByKey(members []Member) {
	if fewToSort.ExceededBy(len(members)) {
		d := dealers.Get().(*dealer)
		const mostKept = 1 << 16
		if d.deal(members); cap(d.hand) <= mostKept {
			dealers.Put(d)
		}
	}
	for i := 1; i < len(members); i++ {
		m, j := members[i], i
		for ; j > 0 && members[j-1].Key > m.Key; j-- {
			members[j] = members[j-1]
		}
		members[j] = m
	}
}

// dealer is the memory of one call of sortByKey.
type dealer struct {
	hand  []Member
	piles []int32 // how many members each has, then where its next one goes, and at last where it ends
}

var dealers = sync.Pool{New: func() any { return new(dealer) }}

// deal leaves the members in order, except within piles of a few.
func (d *dealer) deal(members []Member) {
	width := bits.Len(uint(len(members)))
	shift, piles := (32-width)%32, slices.Grow(d.piles[:0], 1<<width)[:1<<width]
	d.hand, d.piles = append(d.hand[:0], members...), piles
	clear(piles)
	for _, m := range members {
		piles[m.Key>>shift]++
	}
	var start, largest int32
	for i, n := range piles {
		piles[i], start, largest = start, start+n, max(largest, n)
	}
	for _, m := range d.hand {
		next := &piles[m.Key>>shift]
		members[*next], *next = m, *next+1
	}
	if start = 0; !fewToSort.ExceededBy(int(largest)) {
		return
	}
	for _, end := range piles {
		if pile := members[start:end]; fewToSort.ExceededBy(len(pile)) {
			slices.SortFunc(pile, func(a, b Member) int { return cmp.Compare(a.Key, b.Key) })
		}
		start = end
	}
}

var fewToSort = threshold.New("members to sort", 12, 1, 3)
