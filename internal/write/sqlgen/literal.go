package sqlgen

import (
	"bytes"
	"regexp"
	"slices"
	"strconv"

	"github.com/levada-sync/levada/internal/row"
)

// asSpelled returns the text of a timestamp, or of an array of them, for Postgres itself to read. It returns nil for any other value.
func asSpelled(t *row.Type, literal []byte) []byte {
	texts := &row.Type{Kind: row.Text}
	if t.Kind == row.Array {
		t, texts = t.Elem, &row.Type{Kind: row.Array, Elem: texts}
	}
	cell, err := texts.ParseJSON(literal)
	if err != nil || t.Kind != row.Timestamp {
		return nil
	}
	return cellText(texts, cell)
}

var floatParts = regexp.MustCompile(`([\d.]+)(?:[eE][+-]?\d+)?`)

// underflows reports whether a float, or one in an array, would be rounded to zero. Postgres refuses that.
func underflows(t *row.Type, literal []byte) bool {
	if t.Kind == row.Array {
		t = t.Elem
	}
	return t.Kind == row.Float && slices.ContainsFunc(floatParts.FindAllSubmatch(literal, -1), func(parts [][]byte) bool {
		value, _ := strconv.ParseFloat(string(parts[0]), t.FloatBits()) // it has been parsed before
		return value == 0 && bytes.ContainsAny(parts[1], "123456789")
	})
}
