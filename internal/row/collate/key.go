package collate

import "math"

// A key has a level of weights for a text's letters, then one for its accents, and then one for its cases and forms.
const (
	letters = iota
	accents
	forms
	levels
)

const (
	separator = 1 // of levels
	plain     = 2 // a letter among the accents, and lower case among the forms
)

func appendWeights(dst []byte, elements []element, level int) []byte {
	for _, e := range elements {
		switch {
		case level == accents:
			dst = append(dst, plain+e.accent)
		case e.letter == 0:
		case level == forms:
			dst = append(dst, plain+e.form)
		case e.lead%2 == 0:
			dst = append(dst, e.lead)
		default:
			dst = append(dst, e.lead, 0x80|byte(e.letter>>14), 0x80|byte(e.letter>>7), 0x80|byte(e.letter))
		}
	}
	return dst
}

// AppendKey adds bytes to dst that sort as the text does. None of them is zero, unless the text has a zero.
// The key of ASCII text in lower case is as long as the text, and that of other text up to 30 times as long.
func (t *Order) AppendKey(dst, text []byte) []byte { return t.AppendKeyStart(dst, text, math.MaxInt) }

// AppendKeyStart is AppendKey, but may stop once it has added enough bytes.
func (t *Order) AppendKeyStart(dst, text []byte, enough int) []byte {
	var room, more piece
	first, afterFirst := t.next(&room, text)
	start := len(dst)
	for level := range levels {
		end := len(dst) // texts with the same letters have equally many plain weights, so those that end a level are left out
		for elements, rest := first, afterFirst; ; elements, rest = t.next(&more, rest) {
			from := len(dst)
			if dst = appendWeights(dst, elements, level); level == letters {
				end = len(dst)
			} else if n := len(trim(dst, from, plain)); n > from {
				end = n
			}
			if end-start-levels >= enough {
				return dst[:start+enough]
			} else if len(rest) == 0 {
				break
			}
		}
		dst = append(dst[:end], separator)
	}
	if !isPlain(text) {
		return append(dst, text[:min(len(text), enough)]...)
	}
	// A plain text comes before any other that it ties with. So it does by its bytes, unless the other has a control.
	return trim(dst, start, separator)
}

// MaxKeyLen returns at most how many bytes AppendKey adds for a text. One character can stand for 18 letters, so no
// small multiple of the text's length will do.
func (t *Order) MaxKeyLen(text []byte) int {
	const separators, forEachElement = 3, 6
	if isPlain(text) { // which has letters and cases but no accents
		return 2*len(text) + separators
	}
	elements := 0
	for _, c := range string(text) {
		if elements++; c < spelled {
			elements += max(len(t.of(c))-1, 0)
		}
	}
	return forEachElement*elements + len(text) + separators
}

func trim(key []byte, start int, weight byte) []byte {
	for len(key) > start && key[len(key)-1] == weight {
		key = key[:len(key)-1]
	}
	return key
}
