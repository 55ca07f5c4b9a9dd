package route

import (
	"slices"
	"unicode/utf8"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/row/words"
	"github.com/levada-sync/levada/internal/sys/threshold"
)

// A search by words is routed by the start of one of its words. A row has a key for the first 1, 2, 3, 5 and 8 characters
// of each of its words, counting the space that ends a word. A view registers the longest of those that its needle has:
// "crash" for a search for "crashe", and "cat" for one for "cat f".

// routedLengths has a bit for each of those lengths.
const routedLengths = 1<<1 | 1<<2 | 1<<3 | 1<<5 | 1<<8

// mostKeysWithWords bounds the time that one batch spends on words while all else waits. The rows after that many keys,
// as in a bulk update, reach all the searches that have their other columns' values.
var mostKeysWithWords = threshold.New("keys in a batch with words", 1<<16, 1, 4)

// routedPrefixes yields those prefixes of the word at the start of a text, the shortest first.
func routedPrefixes(text []byte, yield func([]byte)) {
	for length, end := 1, 0; routedLengths>>length != 0 && end < len(text) && (end == 0 || text[end-1] != ' '); length++ {
		_, size := utf8.DecodeRune(text[end:])
		if end += size; routedLengths>>length&1 != 0 {
			yield(text[:end])
		}
	}
}

// needleToken returns what a view registers for one of words.Needles.
func needleToken(needle []byte) (longest []byte) {
	routedPrefixes(needle[1:], func(prefix []byte) { longest = prefix })
	return longest
}

// splitByWords replaces the last key, which is that of a template's columns, by one for each prefix of the row's words.
func (k *keyer) splitByWords(keys []changeKey, t *Template, r row.Row) []changeKey {
	size := 0
	for _, s := range t.Inside.Words {
		size += len(r.Cell(s.Column))
	}
	if longestInside.ExceededBy(size) || mostKeysWithWords.ExceededBy(len(keys)) {
		return keys
	}
	last := keys[len(keys)-1]
	list := words.OfRow(k.buffer, r, t.Inside.Words)
	k.buffer, k.wordKeys, keys = list, k.wordKeys[:0], keys[:len(keys)-1]
	for word := range list.Starts {
		routedPrefixes(word, func(prefix []byte) { k.wordKeys = append(k.wordKeys, t.Key(k.batch.Hasher, prefix, last.key)) })
	}
	slices.Sort(k.wordKeys)
	for _, key := range slices.Compact(k.wordKeys) {
		last.key = key
		keys = append(keys, last)
	}
	return keys
}
