// Package filter tells, with one memory access, that an index has no key with a certain start.
//
// A filter knows the first column of each key, and in a primary index every run of leading columns. Any goroutines may
// add to a filter while others ask it.
package filter

import (
	"math/bits"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/sys/mapped"
)

// Hash stands for some whole columns at the start of a sort key. Hashes are stored, so they must never change.
type Hash uint64

// Any is the hash that every filter may have.
const Any Hash = 0

// Of returns the hash of whole columns.
func Of(columns []byte) Hash { return Hash(xxhash.Sum64(columns) | 1<<63) }

func knownColumns(x *row.Index) []row.Sort {
	if x.Number == 0 {
		return x.Order
	}
	return x.Order[:1]
}

// OfRange returns the hash of the known columns that all keys between two bounds share, or Any.
func OfRange(x *row.Index, low, high []byte) Hash {
	shared := 0
	for shared < len(low) && shared < len(high) && low[shared] == high[shared] {
		shared++
	}
	end := 0
	for _, s := range knownColumns(x) {
		n := x.Table.Type(s.Column).SortKeyLen(low[end:shared], s.Desc)
		if n == 0 {
			break
		}
		end += n
	}
	if end == 0 {
		return Any
	}
	return Of(low[:end])
}

// AppendAll adds to dst every hash by which a key can be asked for.
func AppendAll(dst []Hash, x *row.Index, key []byte) []Hash {
	end := 0
	for _, s := range knownColumns(x) {
		end += x.Table.Type(s.Column).SortKeyLen(key[end:], s.Desc)
		dst = append(dst, Of(key[:end]))
	}
	return dst
}

// Filter is a Bloom filter that keeps each hash within one word. Its length is a power of two, or 0 for no filter.
type Filter []uint64

// leastWords lets the number of words be told from that of the stored lines.
const leastWords = 8

// New returns a filter with room for a number of hashes.
func New(hashes int) Filter { return make(Filter, max(leastWords, 1<<bits.Len(uint(hashes/5)))) }

func (f Filter) place(h Hash) (word *uint64, mask uint64) {
	return &f[int(h>>24)&(len(f)-1)], h.mask()
}

func (h Hash) mask() uint64 { return 1<<(h&63) | 1<<(h>>6&63) | 1<<(h>>12&63) | 1<<(h>>18&63) }

// Add adds a hash.
func (f Filter) Add(h Hash) {
	if word, mask := f.place(h); atomic.LoadUint64(word)&mask != mask {
		atomic.OrUint64(word, mask)
	}
}

// Span returns what Add or MayHave will read.
func (f Filter) Span(h Hash) mapped.Span {
	if h == Any || len(f) == 0 {
		return 0
	}
	word, _ := f.place(h)
	return mapped.SpanOf(word, 1)
}

// MayHave is false only if the hash was never added.
func (f Filter) MayHave(h Hash) bool {
	if h == Any || len(f) == 0 {
		return true
	}
	word, mask := f.place(h)
	return atomic.LoadUint64(word)&mask == mask
}

// Shrink folds a filter that got fewer distinct hashes than it has room for.
func (f Filter) Shrink() Filter {
	const sparse = 10 // bits set in a word, on average
	for len(f) > leastWords {
		set := 0
		for _, word := range f {
			set += bits.OnesCount64(word)
		}
		if set > sparse*len(f) {
			break
		}
		half := len(f) / 2
		for i, word := range f[half:] {
			f[i] |= word
		}
		f = f[:half]
	}
	return f
}
