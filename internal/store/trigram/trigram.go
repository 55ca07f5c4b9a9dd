// Package trigram turns text into the hashes of its trigrams, which are its overlapping pieces of three bytes.
//
// Text is first lower-cased, one character at a time, as ilike does it. So if a text contains a fragment, in
// the same case or in another, then the text has every hash that the fragment has. "Crash" and "CRASHES" both have the
// hashes of "cra", "ras" and "ash". The reverse does not hold, so an index of hashes only finds candidates.
//
// An array or a jsonb value has two hashes for each of its tokens (see row.Type.EachToken) instead.
//
// The package has no state, and any goroutine may call it.
package trigram

import (
	"slices"
	"unicode"
	"unicode/utf8"

	"github.com/cespare/xxhash/v2"

	"github.com/levada-sync/levada/internal/row"
)

// Hash stands for a trigram. Its high bits are the best mixed, so a table with fewer buckets uses those.
// Hashes are stored in files, so a change to them needs a new version of those files.
type Hash uint16

// Bucket returns the place of a hash in a table of 2^bits buckets.
func (h Hash) Bucket(bits uint) int { return int(h >> (16 - bits)) }

// Append adds the hash of each trigram of a text to dst, repeats included.
func Append(dst []Hash, text []byte) []Hash {
	const multiplier = 0x9e3779b1 // 2^32 divided by the golden ratio
	var window uint32             // the latest three bytes
	start := len(dst)
	push := func(b byte) {
		window = window<<8&0xffffff | uint32(b)
		dst = append(dst, Hash(window*multiplier>>16))
	}
	for at := 0; at < len(text); {
		if b := text[at]; b < utf8.RuneSelf {
			push(lowerASCII[b])
			at++
			continue
		}
		r, size := utf8.DecodeRune(text[at:])
		var lower [utf8.UTFMax]byte
		for _, b := range appendLower(lower[:0], r) {
			push(b)
		}
		at += size
	}
	// The first two windows were not yet full.
	return slices.Delete(dst, start, min(start+2, len(dst)))
}

// AppendCell adds the hashes of a row's cell in one column to dst, repeats included.
func AppendCell(dst []Hash, t *row.Table, column int, r row.Row) []Hash {
	if !t.Type(column).HasTokens() {
		return Append(dst, r.Cell(column))
	}
	hashes := dst // so that dst stays off the heap for text
	var started xxhash.Digest
	t.Type(column).EachToken(r.Cell(column), func(start []byte) {
		started.Reset()
		_, _ = started.Write(start) // it cannot fail
	}, func(end []byte) {
		token := started
		_, _ = token.Write(end)
		hashes = appendToken(hashes, token.Sum64())
	})
	return hashes
}

// appendToken adds two hashes, since a table of buckets uses so few bits of each that one would find many other rows.
func appendToken(dst []Hash, sum uint64) []Hash {
	return append(dst, Hash(sum), Hash(sum>>16))
}

// OfTokens returns the distinct hashes of a value that has all of some tokens.
func OfTokens(tokens [][]byte) (hashes []Hash) {
	for _, token := range tokens {
		hashes = appendToken(hashes, xxhash.Sum64(token))
	}
	slices.Sort(hashes)
	return slices.Compact(hashes)
}

// appendLower also removes the two differences between Unicode's simple and full lower case, since a citext column may
// be compared by either: the full one ends a word with another sigma, and turns İ into an i with a combining dot.
func appendLower(dst []byte, r rune) []byte {
	switch r {
	case 'ς':
		r = 'σ'
	case '\u0307':
		return dst
	}
	return utf8.AppendRune(dst, unicode.ToLower(r))
}

var lowerASCII = func() (table [utf8.RuneSelf]byte) {
	for b := range table {
		table[b] = byte(unicode.ToLower(rune(b)))
	}
	return table
}()

// Of returns the distinct hashes that a text must have to contain all of some fragments. Each fragment must consist of
// whole characters. There are no hashes if every fragment is shorter than three bytes.
func Of(fragments [][]byte) (hashes []Hash) {
	for _, fragment := range fragments {
		hashes = Append(hashes, fragment)
	}
	slices.Sort(hashes)
	return slices.Compact(hashes)
}
