package run

import (
	"bytes"
	"encoding/binary"
	"math/bits"
)

// A leaf is leafEntries consecutive entries of an index; only the last has fewer. So an entry's position gives its
// leaf, and one 32-bit word says which of a leaf's entries are dead.
//
//	checksum (4), size (4), length of the prefix (4), width of a bound (1), width of a ref (1), least ref (6),
//	the prefix that all keys share, the bounds of their suffixes, their refs less the least, their suffixes;
//	in a side file, then also the position of each entry's row in the primary index (4)
const (
	positionSize = 4
	leafEntries  = 32
	leafHeader   = 20
)

type leaf struct {
	data                   []byte // runs on past the leaf, so that any number in it can be loaded as 8 bytes
	entries                int
	bounds, refs, suffixes int // where these start in data
	boundWidth, refWidth   int
	boundMask, refMask     uint64
	leastRef               Ref
}

func maskOf(width int) uint64 { return 1<<(8*width) - 1 }

func (l *leaf) parse(data []byte, entries int) {
	l.data, l.entries = data, entries
	packed := le.Uint64(data[12:])
	l.boundWidth, l.refWidth, l.leastRef = int(packed&0xff), int(packed>>8&0xff), packed>>16
	l.boundMask, l.refMask = maskOf(l.boundWidth), maskOf(l.refWidth)
	l.bounds = leafHeader + int(le.Uint32(data[8:]))
	l.refs = l.bounds + (entries+1)*l.boundWidth
	l.suffixes = l.refs + entries*l.refWidth
}

func (l *leaf) prefix() []byte { return l.data[leafHeader:l.bounds] }

func (l *leaf) bound(i int) int {
	return l.suffixes + int(le.Uint64(l.data[l.bounds+i*l.boundWidth:])&l.boundMask)
}

func (l *leaf) suffix(i int) []byte { return l.data[l.bound(i):l.bound(i+1)] }

func (l *leaf) ref(i int) Ref { return l.leastRef + le.Uint64(l.data[l.refs+i*l.refWidth:])&l.refMask }

// search returns the first entry that is not less than key, and whether it is equal.
func (l *leaf) search(key []byte) (int, bool) {
	prefix := l.prefix()
	if shared := sharedLen(prefix, key); shared < len(prefix) {
		if shared == len(key) || key[shared] < prefix[shared] {
			return 0, false
		}
		return l.entries, false
	}
	key = key[len(prefix):]
	want := headOf(key)
	low, high := 0, l.entries
	for low < high {
		middle := (low + high) >> 1
		start, end := l.bound(middle), l.bound(middle+1)
		head := binary.BigEndian.Uint64(l.data[start:]) &^ (^uint64(0) >> (8 * uint(end-start)))
		_, less := bits.Sub64(head, want, 0)
		if head == want {
			order := bytes.Compare(l.data[start:end], key)
			if order == 0 {
				return middle, true
			}
			less = uint64(order) >> 63
		}
		// Without a branch, which would be guessed wrong half the time.
		low += (middle + 1 - low) & -int(less)
		high = middle + (high-middle)&-int(less)
	}
	return low, false
}

// headOf returns the first 8 bytes of a key, padded with zeroes. Heads that differ order their keys.
func headOf(key []byte) (head uint64) {
	if len(key) >= 8 {
		return binary.BigEndian.Uint64(key)
	}
	for _, b := range key {
		head = head<<8 | uint64(b)
	}
	return head << (64 - 8*len(key))
}

func sharedLen(a, b []byte) (n int) {
	for n < len(a) && n < len(b) && a[n] == b[n] {
		n++
	}
	return n
}

// leafBuilder collects the entries of one leaf.
type leafBuilder struct {
	keys      []byte
	ends      []int
	refs      []Ref
	positions []byte
}

func (b *leafBuilder) add(key []byte, at Ref) {
	b.keys = append(b.keys, key...)
	b.ends, b.refs = append(b.ends, len(b.keys)), append(b.refs, at)
}

func (b *leafBuilder) key(i int) []byte {
	if i == 0 {
		return b.keys[:b.ends[0]]
	}
	return b.keys[b.ends[i-1]:b.ends[i]]
}

func (b *leafBuilder) reset() {
	b.keys, b.ends, b.refs, b.positions = b.keys[:0], b.ends[:0], b.refs[:0], b.positions[:0]
}

func widthOf(v uint64) int { return (bits.Len64(v) + 7) / 8 }

func appendNarrow(dst []byte, v uint64, width int) []byte {
	return le.AppendUint64(dst, v)[:len(dst)+width]
}

// encode overwrites dst with the leaf, but for its checksum.
func (b *leafBuilder) encode(dst []byte) []byte {
	n := len(b.refs)
	prefix := sharedLen(b.key(0), b.key(n-1))
	least, most := b.refs[0], b.refs[0]
	for _, at := range b.refs {
		least, most = min(least, at), max(most, at)
	}
	boundWidth, refWidth := widthOf(uint64(len(b.keys)-n*prefix)), widthOf(most-least)

	dst = le.AppendUint32(le.AppendUint64(dst[:0], 0), uint32(prefix))
	dst = le.AppendUint64(dst, least<<16|uint64(refWidth)<<8|uint64(boundWidth))
	dst = appendNarrow(append(dst, b.keys[:prefix]...), 0, boundWidth)
	for i, end := range b.ends {
		dst = appendNarrow(dst, uint64(end-(i+1)*prefix), boundWidth)
	}
	for _, at := range b.refs {
		dst = appendNarrow(dst, at-least, refWidth)
	}
	for i := range n {
		dst = append(dst, b.key(i)[prefix:]...)
	}
	dst = append(dst, b.positions...)
	le.PutUint32(dst[4:], uint32(len(dst)))
	return dst
}
