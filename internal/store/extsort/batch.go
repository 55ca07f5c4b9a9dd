package extsort

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"
)

// Batch is pairs in memory. The zero value is empty.
type Batch struct {
	data  []byte // each pair as the lengths of its key and its value, and then both
	items []item

	// A node sorts while it serves clients, so each spill uses the memory of the last, and leaves the collector nothing.
	spare         []item
	block, packed []byte
}

// item carries eight bytes of its key, which settle most comparisons without a visit to the data.
type item struct {
	head  uint64
	start int
}

const itemBytes = 2 * 16 // in items and in spare

// headOf returns the start of a key, padded with zeroes. Heads that differ order their keys.
func headOf(key []byte) uint64 {
	if len(key) >= 8 {
		return binary.BigEndian.Uint64(key)
	}
	var padded [8]byte
	copy(padded[:], key)
	return binary.BigEndian.Uint64(padded[:])
}

// Add copies a pair into the batch, and returns the memory that this took.
func (b *Batch) Add(key, value []byte) int {
	start := len(b.data)
	b.items, b.data = withRoom(b.items, 1), withRoom(b.data, 2*binary.MaxVarintLen32+len(key)+len(value))
	b.items = append(b.items, item{headOf(key), start})
	b.data = binary.AppendUvarint(binary.AppendUvarint(b.data, uint64(len(key))), uint64(len(value)))
	b.data = append(append(b.data, key...), value...)
	return len(b.data) - start + itemBytes
}

// withRoom doubles a slice that is full. Append grows a large one by a quarter, which allocates five times its final size.
func withRoom[T any](s []T, more int) []T {
	if len(s)+more <= cap(s) {
		return s
	}
	return slices.Grow(s, max(more, len(s)))
}

// split returns where the key of the first pair in some data starts, where its value does, and where that ends.
func split(data []byte) (key, value, end int) {
	if k, v := int(data[0]), int(data[1]); k|v < 0x80 {
		return 2, 2 + k, 2 + k + v
	}
	k, n := binary.Uvarint(data)
	v, m := binary.Uvarint(data[n:])
	return n + m, n + m + int(k), n + m + int(k+v)
}

func (b *Batch) key(it item) []byte {
	key, value, _ := split(b.data[it.start:])
	return b.data[it.start+key : it.start+value]
}

// Drain yields the pairs in the order of their keys, and leaves the batch empty.
func (b *Batch) Drain(yield func(key, value []byte) bool) {
	b.sortAll()
	for _, it := range b.items {
		pair := b.data[it.start:]
		if key, value, end := split(pair); !yield(pair[key:value], pair[value:end]) {
			break
		}
	}
	b.items, b.data = b.items[:0], b.data[:0]
}

func (b *Batch) sortAll() {
	b.spare = withRoom(b.spare[:0], len(b.items))[:len(b.items)]
	b.sort(b.items, 0)
}

const (
	fewItems  = 24
	digitBits = 8
)

// sort is a radix sort from the highest bit that differs. The items' keys agree in depth bytes, and their heads are the next.
func (b *Batch) sort(items []item, depth int) {
	var differing uint64
	ordered := true
	for i := 1; i < len(items); i++ {
		differing |= items[i].head ^ items[0].head
		ordered = ordered && items[i-1].head <= items[i].head
	}
	if ordered || len(items) <= fewItems {
		insertionSort(items)
		b.breakTies(items, depth+8)
		return
	}
	width := min(digitBits, bits.Len(uint(len(items)))-1)
	shift, mask := max(bits.Len64(differing)-width, 0), uint8(1<<width-1)
	var ends [1 << digitBits]uint32
	for _, it := range items {
		ends[uint8(it.head>>shift)&mask]++
	}
	var start uint32
	for digit, count := range ends[:1<<width] {
		ends[digit], start = start, start+count
	}
	for _, it := range items {
		digit := uint8(it.head>>shift) & mask
		b.spare[ends[digit]] = it
		ends[digit]++
	}
	copy(items, b.spare)
	start = 0
	for _, end := range ends[:1<<width] {
		if end-start > 1 {
			b.sort(items[start:end], depth)
		}
		start = end
	}
}

func insertionSort(items []item) {
	for i, it := range items {
		for ; i > 0 && items[i-1].head > it.head; i-- {
			items[i] = items[i-1]
		}
		items[i] = it
	}
}

// breakTies sorts each stretch of equal heads by the bytes from depth on.
func (b *Batch) breakTies(items []item, depth int) {
	for len(items) > 1 {
		n := 1
		for n < len(items) && items[n].head == items[0].head {
			n++
		}
		tied, longest := items[:n], 0
		if items = items[n:]; n == 1 {
			continue
		}
		for i, it := range tied {
			key := b.key(it)
			tied[i].head, longest = headOf(key[min(depth, len(key)):]), max(longest, len(key))
		}
		const deepest = 256 // bounds the stack
		if depth < min(longest, deepest) {
			b.sort(tied, depth)
		} else {
			slices.SortFunc(tied, func(x, y item) int { return bytes.Compare(b.key(x), b.key(y)) })
		}
	}
}
