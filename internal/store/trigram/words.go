package trigram

import (
	"slices"
	"unicode/utf8"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/row/words"
)

// AppendWords adds the hashes for the words in some columns of a row to dst, repeats included. A word has one for each of
// its prefixes, and a short word also one for its end: "cat" has those of "c", "ca", "cat" and "cat ". Few other words start
// with a longer one, so there the end would only add a seventh to the index.
func AppendWords(dst []Hash, columns []row.Sort, r row.Row) []Hash {
	var room [1024]byte
	return appendPrefixes(dst, words.OfRow(room[:], r, columns))
}

// OfNeedles returns the distinct hashes that a row's words must have to contain all of some words.Needles.
func OfNeedles(needles [][]byte) (hashes []Hash) {
	for _, needle := range needles {
		hashes = appendPrefixes(hashes, needle)
	}
	slices.Sort(hashes)
	return slices.Compact(hashes)
}

// appendPrefixes takes a words.List or a needle, both of which start with a space.
func appendPrefixes(dst []Hash, list []byte) []Hash {
	const seed, multiplier = 0x811c9dc5, 0x9e3779b1
	const longestWithEnd = 3
	sum, length := uint32(seed), 0 // of the word so far, in characters
	for i := 1; i < len(list); i++ {
		sum = (sum ^ sum>>15 + uint32(list[i])) * multiplier
		switch {
		case list[i] == ' ':
			if length <= longestWithEnd {
				dst = append(dst, Hash(sum>>16))
			}
			sum, length = seed, 0
		case i+1 == len(list) || utf8.RuneStart(list[i+1]):
			if dst, length = append(dst, Hash(sum>>16)), length+1; length == 1 {
				// With a single hash, a search for a rare first letter would find the rows of all that shares its bucket.
				dst = append(dst, Hash((sum^sum>>13)*multiplier>>16))
			}
		}
	}
	return dst
}
