package filter

import (
	"math/bits"

	"github.com/levada-sync/levada/internal/sys/mapped"
)

const wordsInLine = 7

// Line is a cache line of a Stored filter.
type Line struct {
	words [wordsInLine]uint64
	sum   uint64
}

// Stored is a filter that is read in place from a file, whose pages can go bad at any time. It may have no lines.
type Stored []Line

// Lines returns how many lines the stored form of a filter has.
func (f Filter) Lines() int { return (len(f) + wordsInLine - 1) / wordsInLine }

// Line returns one of them. The salt tells it from the lines of other files.
func (f Filter) Line(number int, salt uint32) (l Line) {
	copy(l.words[:], f[number*wordsInLine:])
	l.sum = l.checksum(uint(number) + uint(salt))
	return l
}

// checksum changes with any one word, and is not 0 for a line of zeroes.
func (l *Line) checksum(number uint) uint64 {
	sum := uint64(number) + 1
	for _, word := range &l.words {
		sum = bits.RotateLeft64(sum, 9) + word
	}
	return sum
}

// The words fill the lines but for the last, and their number is a power of two.
func (s Stored) place(h Hash) (line, word uint) {
	at := uint(h>>24) & (1<<(bits.Len(uint(len(s))*wordsInLine)-1) - 1)
	return at / wordsInLine, at % wordsInLine
}

// Span returns what MayHave will read.
func (s Stored) Span(h Hash) mapped.Span {
	if h == Any || len(s) == 0 {
		return 0
	}
	line, _ := s.place(h)
	return mapped.SpanOf(&s[line], 1)
}

// MayHave is false only if the hash was never added. It panics rather than say so from a damaged line.
func (s Stored) MayHave(h Hash, salt uint32) bool {
	if h == Any || len(s) == 0 {
		return true
	}
	number, word := s.place(h)
	line := &s[number]
	if mask := h.mask(); line.words[word]&mask == mask {
		return true
	}
	if line.sum != line.checksum(number+uint(salt)) {
		panic("a filter fails its checksum")
	}
	return false
}
