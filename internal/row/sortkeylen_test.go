package row

import (
	"strings"
	"testing"
)

func TestSortKeyLenFindsTheEndOfEachValue(t *testing.T) {
	for kind, cells := range map[Kind][]Cell{
		Bool:    {{0}, {1}},
		Int:     {AppendInt(nil, 0), AppendInt(nil, -1), AppendInt(nil, 70000), AppendInt(nil, MinusInfinity)},
		Float:   {AppendFloat(nil, 0), AppendFloat(nil, -2.5), AppendFloat(nil, 1e300)},
		Numeric: {Cell("0"), Cell("0.5"), Cell("-0.5"), Cell("-120.03"), Cell("0.001"), Cell("NaN"), Cell("-Infinity")},
		Text:    {{}, Cell("größe")},
		UUID:    {make(Cell, 16)},
		Enum:    {Cell("a"), Cell("b")},
		Bytes:   {{}, {0}, {0, 0, 0xff, 0xff, 0}},
	} {
		typ := Type{Kind: kind, Labels: []string{"a", "b"}}
		for _, cell := range append(cells, nil) {
			for _, desc := range []bool{false, true} {
				key := typ.AppendSortKey(nil, cell, desc)
				if got := typ.SortKeyLen(append(key, 0, 0xff, 0), desc); got != len(key) {
					t.Errorf("%v %q, desc %v: got %d, want %d", kind, cell, desc, got, len(key))
				}
				for cut := range key {
					if got := typ.SortKeyLen(key[:cut], desc); got != 0 {
						t.Errorf("%v %q, desc %v, cut at %d: got %d, want 0", kind, cell, desc, cut, got)
					}
				}
			}
		}
	}
}

func TestNoCharacterHasALongerKeyThanIsAllowedFor(t *testing.T) {
	text := Type{Kind: Text, Collated: true}
	var key []byte
	for c := rune(1); c < 0x21000; c++ {
		cell := Cell(strings.Repeat(string(c), 20) + "A") // a capital at the end keeps the key's cases from being trimmed
		if key = text.AppendSortKey(key[:0], cell, false); len(key) > text.MaxSortKeyLen(cell) {
			t.Fatalf("the key of %+q has %d bytes, not %d", cell, len(key), text.MaxSortKeyLen(cell))
		}
	}
}
