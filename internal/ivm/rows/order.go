package rows

import (
	"bytes"
	"cmp"
	"slices"
)

// A client must not learn how its rows are divided among sets, nor which other rows the node has: both depend on rows that its
// user may not read. So whatever it can observe goes by the blind order, which follows from each row's table and key alone.
// That is the order of Keys, except among rows whose hashes collide.

// CompareBlindly compares two rows in the blind order.
func CompareBlindly(a, b Row) int {
	if !collide(a, b) || a.Key == b.Key {
		return cmp.Compare(a.Key, b.Key)
	}
	return cmp.Or(cmp.Compare(a.Table(), b.Table()), bytes.Compare(a.KeyCells(), b.KeyCells()))
}

func collide(a, b Row) bool {
	differs := a.Key ^ b.Key
	return differs <= mostOwnBits && differs <= tableOf(a.block).ownBits
}

// SortBlindly puts members in the blind order, in linear time.
func SortBlindly(members []Member) {
	sortByKey(members)
	for start, end := 0, 1; start < len(members); start, end = end, end+1 {
		for end < len(members) && collide(members[start].Row, members[end].Row) {
			end++
		}
		if end-start > 1 {
			slices.SortFunc(members[start:end], func(a, b Member) int { return CompareBlindly(a.Row, b.Row) })
		}
	}
}

// Sample returns the first n rows of the union of some sets, in the blind order.
func Sample(sets []Set, n int) (sample []Row) {
	for _, set := range sets {
		taken := 0
		for m := range set.All() {
			if taken++; taken > n && !collide(sample[len(sample)-1], m.Row) {
				break
			}
			sample = append(sample, m.Row)
		}
	}
	slices.SortFunc(sample, CompareBlindly)
	sample = slices.CompactFunc(sample, func(a, b Row) bool { return a.Key == b.Key })
	return sample[:min(n, len(sample))]
}
