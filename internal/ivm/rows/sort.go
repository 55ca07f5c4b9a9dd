package rows

import (
	"cmp"
	"slices"

	"github.com/levada-sync/levada/internal/sys/threshold"
)

// net sorts changes by key, adds up those of the very same Row, and leaves out those that cancel.
func net(changes []Member) []Member {
	sortByKey(changes, 32-radixBits)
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

// sortByKey is a radix sort in place, from the bit at shift down. Keys are spread evenly, so it takes linear time.
func sortByKey(members []Member, shift int) {
	const piles = 1 << radixBits
	switch {
	case !fewToSort.ExceededBy(len(members)):
		for i := 1; i < len(members); i++ {
			for j := i; j > 0 && members[j-1].Key > members[j].Key; j-- {
				members[j-1], members[j] = members[j], members[j-1]
			}
		}
		return
	case shift < 0:
		slices.SortFunc(members, func(a, b Member) int { return cmp.Compare(a.Key, b.Key) })
		return
	}
	var next, end [piles]int32
	for _, m := range members {
		end[m.Key>>shift%piles]++
	}
	for pile := 1; pile < piles; pile++ {
		next[pile], end[pile] = end[pile-1], end[pile-1]+end[pile]
	}
	start := int32(0)
	for pile := range piles {
		for next[pile] < end[pile] {
			home := members[next[pile]].Key >> shift % piles
			members[next[pile]], members[next[home]] = members[next[home]], members[next[pile]]
			next[home]++
		}
		if end[pile]-start > 1 {
			sortByKey(members[start:end[pile]], shift-radixBits)
		}
		start = end[pile]
	}
}

const radixBits = 6

var fewToSort = threshold.New("members to sort", 24, 1, 3)
