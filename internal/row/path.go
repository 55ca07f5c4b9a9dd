package row

import (
	"fmt"
	"math"
	"strconv"
	"strings"
)

// Path is the keys that lead to a part of a jsonb value, in a form that can be compared. The zero Path is none at all, which
// differs from the path of no keys.
type Path string

// NewPath takes keys that have no NUL.
func NewPath(keys []string) Path { return Path(strings.Join(append([]string{"$"}, keys...), "\x00")) }

// String returns the keys as they follow a column's name, such as ".made.in".
func (p Path) String() string {
	return strings.ReplaceAll(strings.TrimPrefix(string(p), "$"), "\x00", ".")
}

// scalarOf returns the Scalar that the path leads to in a cell.
func (p Path) scalarOf(c Cell) Cell { return c.At(strings.Split(string(p), "\x00")[1:]).Scalar() }

// The first bytes of the keys of parts.
const tagNoPart, tagNumberPart, tagStringPart = 0x01, 0x40, 0x50

// appendPartKey adds the sort key of a Scalar. Numbers come first and then strings, and everything else is like NULL. The key
// is short, so values that differ only in their last digits or after 40 bytes can have the same one. It ends at its first 0.
func appendPartKey(dst []byte, scalar Cell) []byte {
	const mostBytes = 40
	switch t, value := Unwrap(scalar); t {
	case plainText:
		return append(append(append(dst, tagStringPart), value[:min(len(value), mostBytes)]...), 0)
	case plainNumeric:
		number, _ := strconv.ParseFloat(string(value), 64) // one that is out of range becomes an infinity
		bits := math.Float64bits(number) | 1<<63
		if number < 0 {
			bits = ^bits
		}
		dst = append(dst, tagNumberPart)
		for shift := 64 - 7; shift >= 0; shift -= 7 {
			dst = append(dst, 1+byte(bits>>shift&0x7f))
		}
		return append(dst, 0)
	}
	return append(dst, tagNull)
}

// PartBounds returns keys of a Sort with a Path between which all parts lie that are at most a Scalar, or else at least that.
// The low key is included, and so is every key that starts with the high one.
func PartBounds(scalar Cell, atMost bool) (low, high []byte) {
	switch key := appendPartKey(nil, scalar); {
	case key[0] == tagNull: // it can be compared with nothing
		return []byte{tagNoPart}, []byte{tagNoPart}
	case atMost:
		return key[:1:1], key
	default:
		return key, key[:1:1]
	}
}

// ParseKeys checks the decoded keys of a path.
func ParseKeys(trees []any) (keys []string, _ error) {
	if len(trees) > MaxPath {
		return nil, fmt.Errorf("a path is a column and then up to %d keys", MaxPath)
	}
	for _, tree := range trees {
		key, isText := tree.(string)
		if !isText || len(key) > MaxKeyBytes || strings.Contains(key, "\x00") {
			return nil, fmt.Errorf("each key of a path must be a text of up to %d bytes", MaxKeyBytes)
		}
		keys = append(keys, key)
	}
	return keys, nil
}
