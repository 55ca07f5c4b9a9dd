package row

import (
	"bytes"

	"github.com/levada-sync/levada/internal/row/collate"
)

// MaxSortKeyLen returns at most how many bytes AppendSortKey adds for a cell, without making the key.
func (t *Type) MaxSortKeyLen(c Cell) int {
	const spare = 16
	if t.Collated {
		return collate.Root().MaxKeyLen(t.Fold.Apply(c)) + spare
	}
	return 2*len(c) + spare
}

// SortKeyLen returns the length of the value that AppendSortKey put at the start of key, or 0 if key ends inside it.
// It takes any bytes, and its answer depends on none past that length.
func (t *Type) SortKeyLen(key []byte, desc bool) int {
	if len(key) == 0 {
		return 0
	}
	var flip byte
	if desc {
		flip = 0xff
	}
	n, tag := 1, key[0]^flip
	if tag == tagNull || tag == tagLowNull {
		return n
	}
	kind := t.Kind
	if t.Compares == ByOrder {
		kind = Numeric
	}
	switch kind {
	case Int, Date, Time, Timestamp, Enum:
		n = intKeyLen(tag)
	case Float:
		if tag == tagNegative || tag == tagPositive {
			n += 8
		}
	case Numeric:
		if tag == tagNegative {
			flip = ^flip
		}
		if tag == tagNegative || tag == tagPositive {
			if len(key) == 1 {
				return 0
			}
			return lenThrough(key, 1+intKeyLen(key[1]^flip), flip)
		}
	case Bool:
		n++
	case UUID:
		n += 16
	case Bytes:
		return lenThrough(key, 1, flip, flip)
	default:
		return lenThrough(key, 1, flip)
	}
	if n > len(key) {
		return 0
	}
	return n
}

func intKeyLen(tag byte) int { return 1 + max(int(tag)-tagValue+1, tagValue-int(tag)) }

// lenThrough returns the length of key up to the end of the first terminator past from, or 0 if there is none.
func lenThrough(key []byte, from int, terminator ...byte) int {
	if i := bytes.Index(key[min(from, len(key)):], terminator); i >= 0 {
		return from + i + len(terminator)
	}
	return 0
}
