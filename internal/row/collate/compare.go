package collate

import (
	"bytes"
	"cmp"
	"unicode/utf8"
)

// Compare orders two texts as their keys do, without making those.
func (t *Order) Compare(a, b []byte) int {
	shared := sharedLen(a, b)
	for x, y := a[shared:], b[shared:]; ; {
		first, n := t.onlyLetter(x)
		second, m := t.onlyLetter(y)
		if n == 0 || m == 0 {
			break
		} else if first != second {
			return cmp.Compare(first, second)
		}
		x, y = x[n:], y[m:]
	}
	if bytes.Equal(a, b) {
		return 0
	}
	for level := range levels {
		if c := t.compareLevel(a, b, level); c != 0 {
			return c
		}
	}
	if isPlain(a) {
		return -1
	} else if isPlain(b) {
		return 1
	}
	return bytes.Compare(a, b)
}

// compareLevel takes texts that tie on the levels before.
func (t *Order) compareLevel(a, b []byte, level int) int {
	var room piece
	var roomX, roomY [4 * len(room)]byte
	var x, y []byte // the weights of what has been taken from a and b, and not yet compared
	var elements []element
	for {
		if len(x)+len(y) == 0 {
			n := sharedLen(a, b)
			a, b = a[n:], b[n:]
		}
		for len(x) == 0 && len(a) > 0 {
			elements, a = t.next(&room, a)
			x = appendWeights(roomX[:0], elements, level)
		}
		for len(y) == 0 && len(b) > 0 {
			elements, b = t.next(&room, b)
			y = appendWeights(roomY[:0], elements, level)
		}
		n := min(len(x), len(y))
		if c := bytes.Compare(x[:n], y[:n]); c != 0 || n == 0 {
			return cmp.Or(c, cmp.Compare(len(x), len(y)))
		}
		x, y = x[n:], y[n:]
	}
}

// sharedLen returns the length of a start that two texts have in common, and whose elements do not depend on what follows.
func sharedLen(a, b []byte) (shared int) {
	const chunk = 64
	for most := min(len(a), len(b)); shared < most && a[shared] == b[shared]; shared++ {
		for shared%chunk == 0 && shared+chunk < most && bytes.Equal(a[shared:][:chunk+1], b[shared:][:chunk+1]) {
			shared += chunk
		}
	}
	for shared > 0 && (shared < len(a) && !utf8.RuneStart(a[shared]) || shared < len(b) && !utf8.RuneStart(b[shared])) {
		shared--
	}
	if last, size := utf8.DecodeLastRune(a[:shared]); isLeadingVowel(last) || last == 'l' || last == 'L' {
		shared -= size
	}
	return shared
}

// onlyLetter returns the letter of a text's first character, and that character's size. The size is 0 unless the
// character is plainly one letter, with or without an accent.
func (t *Order) onlyLetter(text []byte) (letter uint32, size int) {
	c, size := utf8.DecodeRune(text)
	if c >= utf8.RuneError || isLeadingVowel(c) || c == middleDot {
		return 0, 0
	}
	if e := t.of(c); len(e) > 0 && e[0].letter != 0 && (len(e) == 1 || len(e) == 2 && e[1].letter == 0) {
		return e[0].letter, size
	}
	return 0, 0
}
