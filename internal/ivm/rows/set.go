package rows

import (
	"bytes"
	"cmp"
	"iter"
	"math/bits"
	"slices"
	"sync/atomic"

	"github.com/levada-sync/levada/internal/sys/mapped"
)

// Member is a row of a Set, with the number of places in the view that need it. As an argument of Apply, it is a change
// of that number.
type Member struct {
	Row
	Count int32
}

// Set is the rows that one view needs at one version. It has at most one version of each row. The zero Set is empty.
//
// Members are sorted by hash, and divided into buckets by the hash's top bits. Apply copies only the buckets that it
// changes, so a small change of a large set is cheap, and so is the Diff between the two.
type Set struct{ *set }

type set struct {
	hasher  Hasher
	holds   atomic.Int32
	buckets [][]Member // a power of two of them
	tables  uint64     // has the bit of each table id, modulo 64, that a member has or once had
	bytes   int
	members int32
	only    [1][]Member // is the buckets if there is just one, which saves an allocation and a cache miss
	shift   uint8       // a hash shifted right by this is its bucket
}

// A set is built with about bucketSize members in a bucket, and built again when that is far off.
const bucketSize = 24

// Len returns the number of distinct rows.
func (s *set) Len() int {
	if s == nil {
		return 0
	}
	return int(s.members)
}

// Bytes returns the size of the rows' cells.
func (s *set) Bytes() int {
	if s == nil {
		return 0
	}
	return s.bytes
}

// Tables returns a mask that has the TableBit of every member.
func (s *set) Tables() uint64 {
	if s == nil {
		return 0
	}
	return s.tables
}

// TableBit returns a table's bit in a mask of tables.
func TableBit(table uint32) uint64 { return 1 << (table % 64) }

// All yields the members in the order of their hashes.
func (s *set) All() iter.Seq[Member] {
	return func(yield func(Member) bool) {
		if s == nil {
			return
		}
		for _, bucket := range s.buckets {
			for _, m := range bucket {
				if !yield(m) {
					return
				}
			}
		}
	}
}

// Find returns the set's version of the row with some key cells, or the zero Row.
func (s Set) Find(table uint32, key []byte) Row {
	if s.set == nil {
		return Row{}
	}
	return s.find(Key(s.hasher.Key(table, key)), table, key)
}

// Version returns the set's version of a row, or the zero Row.
func (s Set) Version(of Row) Row {
	if s.set == nil {
		return Row{}
	}
	return s.find(of.Key, of.Table(), of.KeyCells())
}

func (s *set) find(hash Key, table uint32, key []byte) Row {
	bucket := s.buckets[uint64(hash)>>s.shift]
	i := s.guess(hash, bucket)
	for i > 0 && bucket[i-1].Key >= hash {
		i--
	}
	for ; i < len(bucket) && bucket[i].Key <= hash; i++ {
		if m := bucket[i]; m.Key == hash && m.Table() == table && bytes.Equal(m.KeyCells(), key) {
			return m.Row
		}
	}
	return Row{}
}

// Has returns the set's version of the row with a key. It is exact only while no two rows have the same Key.
func (s Set) Has(key Key) (Row, bool) {
	if s.set != nil {
		for _, m := range s.buckets[uint64(key)>>s.shift] {
			if m.Key == key {
				return m.Row, true
			}
		}
	}
	return Row{}, false
}

// Hold keeps the set and its rows until a Release, and returns it. The caller must know of another hold.
func (s Set) Hold() Set {
	if s.set != nil {
		s.holds.Add(1)
	}
	return s
}

// Release ends a hold.
func (s Set) Release() {
	if s.set != nil {
		s.holds.Add(-1)
	}
}

// Prefetch starts to fetch the memory that Find will read for a hash, once the set's own fields are at hand.
func (s *set) Prefetch(hash Key) {
	if bucket := s.buckets[uint64(hash)>>s.shift]; len(bucket) > 0 {
		mapped.Prefetch(&bucket[s.guess(hash, bucket)], 1)
	}
}

// guess returns about where in its bucket a hash is. Hashes are spread evenly, so the rest of the hash tells that.
func (s *set) guess(hash Key, bucket []Member) int {
	return int(uint64(hash<<(32-s.shift)) * uint64(len(bucket)) >> 32)
}

// Apply returns the set with some counts changed, and reports whether a row came, went or got other cells. It reorders
// the changes. To replace a row, take the old version away and add the new one.
func (t *Table) Apply(s Set, changes []Member) (_ Set, visible bool) {
	if changes = net(changes); len(changes) == 0 {
		return s, false
	}
	next := &set{shift: 32, hasher: t.hasher}
	if s.set != nil {
		next.buckets, next.tables, next.bytes, next.members, next.only, next.shift = s.buckets, s.tables, s.bytes, s.members, s.only, s.shift
	}
	if len(next.buckets) > 1 {
		next.buckets = slices.Clone(s.buckets)
	} else {
		next.buckets = next.only[:]
	}
	for len(changes) > 0 {
		number, n := uint64(changes[0].Key)>>next.shift, 1
		for n < len(changes) && uint64(changes[n].Key)>>next.shift == number {
			n++
		}
		visible = next.merge(&next.buckets[number], changes[:n]) || visible
		changes = changes[n:]
	}
	switch perBucket := next.Len() / len(next.buckets); {
	case next.members == 0:
		return Set{}, visible
	case perBucket > 2*bucketSize, perBucket < bucketSize/6 && len(next.buckets) > 1:
		next.divide(next.flat())
	}
	return Set{next}, visible
}

// net sorts changes by hash, adds up those of the very same Row, and leaves out those that cancel.
func net(changes []Member) []Member {
	sortByHash(changes, 32-radixBits)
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

// sortByHash is a radix sort in place, from the bit at shift down. Hashes are spread evenly, so it takes linear time.
func sortByHash(members []Member, shift int) {
	const few, piles = 24, 1 << radixBits
	switch {
	case len(members) <= few:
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
			sortByHash(members[start:end[pile]], shift-radixBits)
		}
		start = end[pile]
	}
}

const radixBits = 6

// merge replaces a bucket of a set that is not yet published by a copy with the changes applied.
func (s *set) merge(bucket *[]Member, changes []Member) (visible bool) {
	old, room := *bucket, len(*bucket)
	for i, c := range changes {
		if i == 0 || changes[i-1].Key != c.Key {
			room++
		}
	}
	out := make([]Member, 0, room)
	for len(changes) > 0 {
		n := 0
		for n < len(old) && old[n].Key <= changes[0].Key {
			n++
		}
		out, old = append(out, old[:n]...), old[n:]

		change, added, rest := takeRow(changes)
		changes = rest
		i := len(out) - 1
		for i >= 0 && out[i].Key == change.Key && !out[i].Row.SameKey(change.Row) {
			i--
		}
		switch {
		case i < 0 || out[i].Key != change.Key:
			if change.Count != 0 {
				out, visible = append(out, change), true
				s.count(change.Row, 1)
			}
		case out[i].Count+change.Count == 0:
			s.count(out[i].Row, -1)
			out, visible = slices.Delete(out, i, i+1), true
		default:
			m := &out[i]
			m.Count += change.Count
			if same := m.Row.SameCells(change.Row); added && (!same || change.Row.Version() != m.Row.Version()) {
				s.bytes += int(change.Row.size) - int(m.Row.size)
				m.Row, visible = change.Row, visible || !same
			}
		}
	}
	*bucket = append(out, old...)
	return visible
}

// takeRow adds up the changes of all versions of the first row, and returns the other changes. If any version is added,
// the sum has that version: a view only ever gains the present version of a row.
func takeRow(changes []Member) (sum Member, added bool, rest []Member) {
	sum, added = changes[0], changes[0].Count > 0
	taken := 1
	for i := 1; i < len(changes) && changes[i].Key == sum.Key; i++ {
		if c := changes[i]; c.Row.SameKey(sum.Row) {
			if sum.Count += c.Count; c.Count > 0 {
				sum.Row, added = c.Row, true
			}
			changes[i] = changes[taken]
			taken++
		}
	}
	return sum, added, changes[taken:]
}

func (s *set) count(r Row, n int) {
	s.members, s.bytes, s.tables = s.members+int32(n), s.bytes+n*int(r.size), s.tables|TableBit(r.Table())
}

func (s *set) flat() []Member {
	if s != nil && len(s.buckets) == 1 {
		return s.buckets[0]
	}
	return slices.AppendSeq(make([]Member, 0, s.Len()), s.All())
}

// divide lays out the members of a set that is not yet published.
func (s *set) divide(members []Member) {
	width := bits.Len(uint(len(members) / (bucketSize + bucketSize/3)))
	if s.only[0], s.buckets, s.shift = nil, s.only[:], uint8(32-width); width > 0 {
		s.buckets = make([][]Member, 1<<width)
	}
	for len(members) > 0 {
		number, n := uint64(members[0].Key)>>s.shift, 1
		for n < len(members) && uint64(members[n].Key)>>s.shift == number {
			n++
		}
		s.buckets[number], members = members[:n:n], members[n:]
	}
}

func differences(from, to Set, yield func(old, new Row) bool) bool {
	goesOn := true
	Diff(from, to, func(old, new Row) { goesOn = goesOn && yield(old, new) })
	return goesOn
}

// Diff calls yield for each row that is not the very same in both sets. Old or new is zero for a row that one set lacks.
// If both are given, they can still have the same cells.
func Diff(from, to Set, yield func(old, new Row)) {
	switch {
	case from == to:
	case from.set == nil:
		for m := range to.All() {
			yield(Row{}, m.Row)
		}
	case to.set == nil:
		for m := range from.All() {
			yield(m.Row, Row{})
		}
	case from.shift != to.shift:
		diffSorted(from.flat(), to.flat(), yield)
	default:
		for i, a := range from.buckets {
			if b := to.buckets[i]; len(a) != len(b) || len(a) > 0 && &a[0] != &b[0] {
				diffSorted(a, b, yield)
			}
		}
	}
}

func diffSorted(from, to []Member, yield func(old, new Row)) {
	for len(from) > 0 || len(to) > 0 {
		switch {
		case len(to) == 0 || len(from) > 0 && from[0].Key < to[0].Key:
			yield(from[0].Row, Row{})
			from = from[1:]
		case len(from) == 0 || to[0].Key < from[0].Key:
			yield(Row{}, to[0].Row)
			to = to[1:]
		case from[0].Row == to[0].Row:
			from, to = from[1:], to[1:]
		default:
			a, b := sameHash(from), sameHash(to)
			diffColliding(a, b, yield)
			from, to = from[len(a):], to[len(b):]
		}
	}
}

// diffColliding compares members that all have one hash. Nearly always there is one on each side.
func diffColliding(from, to []Member, yield func(old, new Row)) {
	for _, old := range from {
		if i := slices.IndexFunc(to, func(m Member) bool { return m.Row.SameKey(old.Row) }); i < 0 {
			yield(old.Row, Row{})
		} else if to[i].Row != old.Row {
			yield(old.Row, to[i].Row)
		}
	}
	for _, added := range to {
		if !slices.ContainsFunc(from, func(m Member) bool { return m.Row.SameKey(added.Row) }) {
			yield(Row{}, added.Row)
		}
	}
}

// sameHash returns the leading members that have the hash of the first.
func sameHash(members []Member) []Member {
	n := 1
	for n < len(members) && members[n].Key == members[0].Key {
		n++
	}
	return members[:n]
}
