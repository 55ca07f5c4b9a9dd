// Package collate defines Levada's order of text: apple, Banana, Éclair, Zebra. It is a small version of the Unicode
// Collation Algorithm, and no collation of Postgres's. packages/client/src/replica/collate.ts gives exactly the same order.
//
// Each character stands for some letters and accents. Two texts are compared by their letters first, then by their
// accents, then by case and form (as of "ａ" or "ᵃ" for "a"), and last by their bytes, so only identical texts are equal.
//
// Unicode's case mappings and decompositions do most of the work. The rest is table.json. The order is frozen,
// since released clients and stored indexes depend on it: testdata/collation.sha256 pins it.
// Any goroutine may use the package.
package collate

import (
	"bytes"
	"cmp"
	_ "embed"
	"encoding/json"
	"slices"
	"sort"
	"strings"
	"sync"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
)

//go:embed table.json
var tableJSON []byte

// element is a letter or an accent. Digits, spaces and punctuation count as letters.
type element struct {
	letter uint32 // its place among all letters, from 1; 0 for an accent
	accent byte   // its place among the accents, from 1; 0 for a letter
	form   byte   // its place among the cases and forms of its letter, from 0
	// lead is the first byte of a letter in a key. It is even, and the only byte, if ASCII has the letter.
	lead byte
}

// Order has the elements of every character.
type Order struct {
	// A run is letters whose code points are in order. Each lasts until the next one starts.
	starts    []rune   // ascending
	places    []uint32 // of the first letter of each
	accents   []rune
	spellings map[rune]string // of the characters that stand for others, unlike in Unicode's own mappings
	forms     []rune          // ascending characters, each followed by 'A' plus the form that starts there
	ascii     []uint32        // the letters that ASCII has, ascending

	// The elements of the character c, if it is below spelled, are elements[first[c]:first[c+1]].
	first    [spelled + 1]uint32
	elements []element
}

// spelled is the first character from which on each is simply a letter.
const spelled = 0x1f200

// pastAll is the letter of a byte that is not UTF-8. No text in Postgres has one.
const pastAll = unicode.MaxRune + 2

// Root returns the order.
func Root() *Order { return loaded() }

var loaded = sync.OnceValue(load)

func load() *Order {
	var given struct{ Runs, Accents, Spellings, Forms string }
	if err := json.Unmarshal(tableJSON, &given); err != nil {
		panic(err)
	}
	t := &Order{accents: []rune(given.Accents), forms: []rune(given.Forms), spellings: map[rune]string{}}
	for spelling := range strings.SplitSeq(given.Spellings, "|") {
		c, size := utf8.DecodeRuneInString(spelling)
		t.spellings[c] = spelling[size:]
	}
	t.starts = slices.Sorted(slices.Values([]rune(given.Runs)))
	t.places = make([]uint32, len(t.starts))
	ends, next := append(slices.Clone(t.starts[1:]), unicode.MaxRune+1), uint32(1)
	for _, start := range given.Runs {
		run, _ := slices.BinarySearch(t.starts, start)
		t.places[run], next = next, next+uint32(ends[run]-start)
	}
	for c := range rune(utf8.RuneSelf) {
		if !unicode.IsUpper(c) {
			t.ascii = append(t.ascii, t.place(c))
		}
	}
	slices.Sort(t.ascii)
	for c := range rune(spelled) {
		t.elements = t.spell(t.elements, c, false, 0)
		t.first[c+1] = uint32(len(t.elements))
	}
	return t
}

func (t *Order) place(c rune) uint32 {
	run, isStart := slices.BinarySearch(t.starts, c)
	if !isStart {
		run--
	}
	return t.places[run] + uint32(c-t.starts[run])
}

func (t *Order) letter(place uint32, form byte) element {
	below, inASCII := slices.BinarySearch(t.ascii, place)
	if inASCII {
		return element{letter: place, form: form, lead: byte(2*below + 2)}
	}
	return element{letter: place, form: form, lead: byte(2*below + 1)}
}

// isStable reports whether a character has the same case and decomposition in all recent versions of Unicode.
func isStable(c rune) bool {
	return c < 0x1c80 || 0x1c90 <= c && c < 0x2c00 || 0x3000 <= c && c < 0x32ff || 0xac00 <= c && c < 0xd7a4 ||
		0xf900 <= c && c < 0xfff0 || 0x1d400 <= c && c < 0x1d800 || 0x1f110 <= c && c < 0x1f150
}

// casedForms is how many forms have capitals. Those come after all of these, and before any other form.
const casedForms = 5

func (t *Order) formOf(c rune) byte {
	next := sort.Search(len(t.forms)/2, func(i int) bool { return t.forms[2*i] > c })
	return byte(t.forms[2*next-1] - 'A')
}

// spell appends the elements of a character. The first form on the way from a character to its letters is theirs.
func (t *Order) spell(dst []element, c rune, upper bool, form byte) []element {
	parts, listed := t.spellings[c]
	switch {
	case listed:
	case !isStable(c):
		parts = string(c)
	case 0x30a1 <= c && c <= 0x30f6: // katakana is to hiragana as capitals are to small letters
		return t.spell(dst, c-0x60, true, form)
	case unicode.ToLower(c) != c:
		return t.spell(dst, unicode.ToLower(c), true, form)
	default:
		parts = norm.NFKD.String(string(c))
	}
	if form = cmp.Or(form, t.formOf(c)); parts != string(c) {
		for _, part := range parts {
			dst = t.spell(dst, part, upper, form)
		}
		return dst
	}
	if upper && form < casedForms {
		form += casedForms
	}
	if accent := slices.Index(t.accents, c); accent >= 0 {
		return append(dst, element{accent: byte(accent + 1)})
	}
	return append(dst, t.letter(t.place(c), form))
}

// Thai and Lao write some vowels before the consonant that they are spoken, and sorted, after.
func isLeadingVowel(c rune) bool { return 0x0e40 <= c && c <= 0x0e44 || 0x0ec0 <= c && c <= 0x0ec4 }
func isConsonant(c rune) bool    { return 0x0e01 <= c && c <= 0x0e2e || 0x0e81 <= c && c <= 0x0eae }

// middleDot is punctuation, but after an l it is an accent, as in the Catalan "col·legi".
const middleDot = '·'

// isPlain reports whether a text is ASCII without those control characters that are ignored. No two such texts tie.
func isPlain(text []byte) bool {
	return !slices.ContainsFunc(text, func(b byte) bool { return b > '~' || b < ' ' && (b < '\t' || b > '\r') })
}

func (t *Order) of(c rune) []element { return t.elements[t.first[c]:t.first[c+1]] }

// piece has room for the elements of part of a text. No character, or pair that is read as one, has more than half as many.
type piece [96]element

// next returns the elements of the start of a text, and the rest of the text.
func (t *Order) next(room *piece, text []byte) (dst []element, rest []byte) {
	for dst = room[:0]; len(text) > 0 && len(dst) < len(room)/2; {
		c, size := utf8.DecodeRune(text)
		if text = text[size:]; isLeadingVowel(c) {
			if next, size := utf8.DecodeRune(text); isConsonant(next) {
				dst, text = append(dst, t.of(next)...), text[size:]
			}
		}
		if rest, dotted := bytes.CutPrefix(text, []byte(string(middleDot))); dotted && c == 'l' {
			c, text = 'ŀ', rest
		} else if dotted && c == 'L' {
			c, text = 'Ŀ', rest
		}
		switch {
		case c == utf8.RuneError && size == 1:
			dst = append(dst, t.letter(pastAll, 0))
		case c >= spelled:
			dst = append(dst, t.letter(t.place(c), 0))
		default:
			dst = append(dst, t.of(c)...)
		}
	}
	return dst, text
}

// Range returns two texts such that all that start with the prefix are at least low, and less than high.
func Range(prefix []byte) (low, high []byte) {
	low = bytes.TrimRightFunc(prefix, isLeadingVowel)
	return low, append(slices.Clip(low), 0xff)
}
