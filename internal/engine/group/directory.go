package group

import (
	"math/bits"

	"github.com/levada-sync/levada/internal/ivm/rows"
	"github.com/levada-sync/levada/internal/sys/mapped"
)

// Directory says which of a replica's sets may have a row, in one read of memory. Looking in every set would take twenty.
// It is a hash table of fingerprints, as in a cuckoo filter, at about three bytes for each row.
//
// A set is known by its column, which is its place in the list of sets modulo 64. Large sets are left out, so that the
// memory for a client does not grow with the rows of a view that it shares.
//
// Invariant: each row of each set has an entry, unless the set's column is unlisted or the row's bucket has overflowed.
// The zero Directory is that of an empty replica.
type Directory struct {
	buckets  []bucket
	unlisted uint64 // columns
	// How many rows the listed sets have, and how many buckets have overflowed.
	rows, overflowed int32
}

// bucket is one cache line of 32 entries, in lanes of 16 bits. An entry is a fingerprint above a column, and is never 0.
// The buckets that have overflowed are all ones.
type bucket [8]uint64

const (
	columns = 64
	// A set of more than largestListed rows is not listed, nor are further sets once mostListed rows are.
	largestListed, mostListed = 512, 4096
	// A directory is made with usualLoad entries in a bucket, and made again when that is outside the other two.
	leastLoad, usualLoad, mostLoad = 8, 18, 24

	everyLane  = 0x0001_0001_0001_0001
	overflowed = ^uint64(0)
)

func (d *Directory) bucketOf(hash uint32) *bucket {
	return &d.buckets[uint64(hash)*uint64(len(d.buckets))>>32]
}

// entryOf takes the fingerprint from the hash's low bits, since its high bits choose the bucket. No entry is all ones.
func entryOf(hash uint32, place int) uint64 {
	return uint64(min(max(hash%1024, 1), 1022))*columns + uint64(place%columns)
}

// zeroLanes returns the top bit of each lane of a word that is 0.
func zeroLanes(word uint64) uint64 {
	const low = everyLane * 0x7fff
	return ^(word&low + low | word | low)
}

// exchange replaces one of a bucket's entries by another, and reports whether it had the first.
func (b *bucket) exchange(old, new uint64) bool {
	for i, word := range b {
		if found := zeroLanes(word ^ old*everyLane); found != 0 {
			b[i] ^= (old ^ new) << (bits.TrailingZeros64(found) - 15)
			return true
		}
	}
	return false
}

// find returns the listed columns that may have a row.
func (d *Directory) find(hash uint32) (found uint64) {
	if len(d.buckets) == 0 {
		return 0
	}
	b, wanted := d.bucketOf(hash), entryOf(hash, 0)*everyLane
	if b[0] == overflowed {
		return ^d.unlisted
	}
	for _, word := range b {
		for same := zeroLanes(word&^((columns-1)*everyLane) ^ wanted); same != 0; same &= same - 1 {
			found |= 1 << (word >> (bits.TrailingZeros64(same) - 15) % columns)
		}
	}
	return found
}

func (d *Directory) lists(place int) bool { return d.unlisted&(1<<(place%columns)) == 0 }

func (d *Directory) prefetch(hash uint32) {
	if len(d.buckets) > 0 {
		mapped.Prefetch(d.bucketOf(hash), 1)
	}
}

func (d *Directory) add(hash uint32, place int) {
	d.rows++
	if b := d.bucketOf(hash); b[0] != overflowed && !b.exchange(0, entryOf(hash, place)) {
		for i := range b {
			b[i] = overflowed
		}
		d.overflowed++
	}
}

func (d *Directory) remove(hash uint32, place int) {
	d.rows--
	d.bucketOf(hash).exchange(entryOf(hash, place), 0)
}

// fits reports whether the directory can list so many more rows without being made again.
func (d *Directory) fits(more int) bool {
	count, buckets := int(d.rows)+more, len(d.buckets)
	return buckets > 0 && leastLoad*(buckets-1) <= count && count <= mostLoad*buckets && int(d.overflowed) <= buckets/8
}

func isLarge(set rows.Set) bool { return set.Len() > largestListed }

// List makes the directory of a replica that is the union of some sets. Diff does that by itself when it is needed.
func (m *Maker) List(d *Directory, sets []rows.Set) {
	*d = Directory{}
	count := 0
	for i, set := range sets {
		if isLarge(set) || count+set.Len() > mostListed {
			d.unlisted |= 1 << (i % columns)
		} else {
			count += set.Len()
		}
	}
	d.buckets = make([]bucket, 1+count/usualLoad)
	for i, set := range sets {
		if d.lists(i) {
			for member := range set.All() {
				d.add(uint32(member.Key), i)
			}
		}
	}
	d.overflowed = 0 // making it again would not mend those
	m.count(count/8, 0)
}
