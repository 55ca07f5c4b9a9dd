//go:build cgo

package bridge

import (
	"slices"
	"strconv"

	"github.com/levada-sync/levada/internal/row"
)

// appendValue writes a literal that any parser with 64-bit integers reads exactly, and that a write takes as the same value.
func appendValue(t *row.Type, dst []byte, c row.Cell) []byte {
	switch {
	case c == nil:
		return append(dst, "null"...)
	case t.Kind == row.JSON:
		return append(row.AppendString(append(dst, `{"$json":`...), string(c)), '}')
	case t.Kind == row.Float && c.Float() == 0 && 1/c.Float() < 0:
		return append(dst, "-0.0"...) // without the point, a parser may take it for the integer
	case t.Kind != row.Array:
		return t.AppendJSON(dst, c)
	}
	dims, _ := c.Array()
	element := func(dst []byte, c row.Cell) []byte { return appendValue(t.Elem, dst, c) }
	if !slices.ContainsFunc(dims, func(d row.Dimension) bool { return d.Lower != 1 }) && (t.Elem.Kind != row.JSON || len(dims) < 2) {
		return t.AppendList(dst, c, element)
	}
	dst = append(t.AppendList(append(dst, `{"$array":`...), c, element), `,"lower":`...)
	for i, d := range dims {
		dst = strconv.AppendInt(append(dst, "[,"[min(i, 1)]), int64(d.Lower), 10)
	}
	return append(dst, "]}"...)
}
