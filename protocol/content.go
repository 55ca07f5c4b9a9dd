package protocol

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"
	"sort"
)

// Fingerprint identifies a row by its table's name and its bytes. It does not depend on any version, table id or
// schema, so it means the same in every history of the database. It is unrelated to Hash, so that a patch's digest
// exposes two rows that were mistaken for each other by chance. Against rows that were made to be mistaken, use a Salt.
//
// It is 64-bit FNV-1a, which a client without 64-bit integers can compute quickly. The two halves are then mixed into
// each other, because FNV leaves the last bytes of its input in only a few bits.
func Fingerprint(table string, row []byte) uint64 {
	const offset, prime = 0xcbf29ce484222325, 0x100000001b3
	h := uint64(offset)
	for i := range len(table) {
		h = (h ^ uint64(table[i])) * prime
	}
	h *= prime // a zero byte ends the name
	for _, b := range row {
		h = (h ^ uint64(b)) * prime
	}
	low := mix(uint32(h) ^ mix(uint32(h>>32)))
	return uint64(mix(uint32(h>>32)+low))<<32 | uint64(low)
}

// Content describes the rows of a replica, so that a node can tell which of them it need not send again. In JSON it is
// base64.
//
// The n rows are put in n buckets by the high half of their fingerprints, and ordered within a bucket by their checks.
// A row's place is its index in that order. The encoding is a varint n; then for each bucket a 1 bit for each of its
// rows and a 0 bit; and then, from the next whole byte on, the n checks, each with its lowest bit first. If the
// fingerprints have a Salt, that comes last, in 8 little-endian bytes.
//
// A check is the low half of the fingerprint, so a row that the replica lacks matches one that it has with a chance of 1
// in 2^32, whatever the size of the replica. A brief content has only the lowest bits of each check, and is less than
// half as long. Rows are then mistaken for others in about one resume of a hundred, so the node must send Verify before
// it sends the patch.
type Content []byte

// checkBits returns how long the checks of n rows are. Brief ones have four to eight values for each row, so that the
// chance of a mistake depends on the share of the rows that differ, and not on their number.
func checkBits(n int, brief bool) int {
	const whole, least, worthShortening = 32, 12, 64
	if !brief || n < worthShortening {
		return whole
	}
	return min(max(bits.Len(uint(n))+2, least), whole)
}

// ContentSize returns about how many bytes describe n rows.
func ContentSize(n int, brief bool) int { return bitmapBytes(2*n) + bitmapBytes(n*checkBits(n, brief)) }

// NewContent describes the rows that have these fingerprints.
func NewContent(fingerprints []uint64, brief bool) Content {
	n := len(fingerprints)
	width, entries := checkBits(n, brief), make([]uint64, n)
	for i, f := range fingerprints {
		entries[i] = uint64(bucketOf(f, n))<<32 | f&(1<<width-1)
	}
	slices.Sort(entries)
	sizes, checks := NewBitmap(2*n), NewBitmap(n*width)
	for place, entry := range entries {
		sizes.Set(place + int(entry>>32)) // each earlier row has taken one bit, and so has each earlier bucket
		for i, rest := place*width/8, uint64(uint32(entry))<<(place*width%8); rest != 0; i, rest = i+1, rest>>8 {
			checks[i] |= byte(rest)
		}
	}
	return slices.Concat[[]byte](binary.AppendUvarint(nil, uint64(n)), sizes, checks)
}

func bucketOf(fingerprint uint64, buckets int) int {
	return int(uint32(fingerprint>>32) % uint32(buckets))
}

// ContentIndex finds rows in a Content.
type ContentIndex struct {
	Salt Salt // of the fingerprints

	starts []uint32 // the place of each bucket's first row, and then the number of rows
	checks []byte
	width  int // of a check, in bits
}

// Index prepares the content for searching, and reports whether it is well formed. The index points into c.
func (c Content) Index() (ContentIndex, bool) {
	r := reader{rest: c}
	count := r.uvarint()
	if r.bad || count > uint64(len(c)) {
		return ContentIndex{}, false
	}
	n := int(count)
	var salt Salt
	if size := len(r.rest) - saltSize; size == ContentSize(n, false) || size == ContentSize(n, true) {
		salt, r.rest = Salt(binary.LittleEndian.Uint64(r.rest[size:])), r.rest[:size]
	}
	brief := len(r.rest) != ContentSize(n, false)
	if len(r.rest) != ContentSize(n, brief) {
		return ContentIndex{}, false
	}
	sizes := Bitmap(r.take(uint64(bitmapBytes(2 * n))))
	x := ContentIndex{Salt: salt, starts: make([]uint32, 1, n+1), checks: r.rest, width: checkBits(n, brief)}
	rows := uint32(0)
	for bit := range 2 * n {
		if sizes.Has(bit) {
			rows++
		} else {
			x.starts = append(x.starts, rows)
		}
	}
	if len(x.starts) != n+1 || int(x.starts[n]) != n {
		return ContentIndex{}, false
	}
	return x, true
}

// TellsApart reports whether each of the rows that the content was made from can be found in it.
func (c Content) TellsApart(fingerprints []uint64) bool {
	index, _ := c.Index()
	return !slices.ContainsFunc(fingerprints, func(f uint64) bool {
		_, found := index.Find(f)
		return !found
	})
}

// Len returns the number of rows.
func (x ContentIndex) Len() int { return max(len(x.starts)-1, 0) }

// Brief reports whether the checks are so short that what is found by them must be verified.
func (x ContentIndex) Brief() bool { return x.width < checkBits(x.Len(), false) }

// Find returns the place of the row that has this fingerprint. If two of the replica's rows have the same bucket and
// check, it finds neither, so that both are sent again.
func (x ContentIndex) Find(fingerprint uint64) (place int, found bool) {
	if x.Len() == 0 {
		return 0, false
	}
	bucket, check := bucketOf(fingerprint, x.Len()), x.shorten(fingerprint)
	start, end := int(x.starts[bucket]), int(x.starts[bucket+1])
	// A bucket has one row on average, but a hostile client can put all its rows in one.
	place = start + sort.Search(end-start, func(i int) bool { return x.check(start+i) >= check })
	matches := func(place int) bool { return place < end && x.check(place) == check }
	return place, matches(place) && !matches(place+1)
}

func (x ContentIndex) shorten(check uint64) uint32 { return uint32(check & (1<<x.width - 1)) }

func (x ContentIndex) check(place int) uint32 {
	var window [8]byte
	copy(window[:], x.checks[place*x.width/8:])
	return x.shorten(binary.LittleEndian.Uint64(window[:]) >> (place * x.width % 8))
}

// Bitmap is a set of small numbers. Number i is bit i%8 of byte i/8, counted from the least significant.
type Bitmap []byte

func bitmapBytes(n int) int { return (n + 7) / 8 }

// NewBitmap returns an empty set with room for the numbers below n.
func NewBitmap(n int) Bitmap { return make(Bitmap, bitmapBytes(n)) }

// Set adds a number for which there is room.
func (b Bitmap) Set(i int) { b[i/8] |= 1 << (i % 8) }

// Has reports whether a number is in the set.
func (b Bitmap) Has(i int) bool { return i/8 < len(b) && b[i/8]&(1<<(i%8)) != 0 }

// Keeps reports whether a patch by content keeps a row of the replica that sent this content.
func (p *Patch) Keeps(content ContentIndex, fingerprint uint64) bool {
	place, found := content.Find(fingerprint)
	return found && p.Kept.Has(place)
}

// Holds reports whether the rows that a node has matched to a brief content are the replica's own. It takes the
// fingerprints that the content was made from.
func (v *Verify) Holds(fingerprints []uint64) bool {
	content, _ := NewContent(fingerprints, true).Index()
	patch, sum := Patch{Kept: v.Kept}, uint64(0)
	for _, f := range fingerprints {
		if patch.Keeps(content, f) {
			sum ^= f
		}
	}
	return bytes.Equal(v.Sum, binary.BigEndian.AppendUint64(nil, sum))
}
